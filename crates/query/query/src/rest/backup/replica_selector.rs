//! Sends a backup's read to further replicas while the earlier ones are slow.

use std::{collections::BTreeMap, time::Duration};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use pagefork_types::{ErrorCode, NodeId, Result, error};
use parking_lot::Mutex;
use tokio::time::{self, Instant};

/// The time without a response after which the next replica is asked too.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// How long a node is asked last after it failed, or responded later than a node that was asked after it.
const PENALTY_DURATION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct ReplicaSelector {
    penalty_deadlines: Mutex<BTreeMap<NodeId, Instant>>,
}

impl ReplicaSelector {
    /// Returns the first response or `TooLarge` error from `replicas`, which are in order of preference.
    pub async fn send_to_any<T, F: Future<Output = Result<T>>>(
        &self,
        mut replicas: Vec<NodeId>,
        send_request: impl Fn(NodeId) -> F,
    ) -> Result<T> {
        {
            let mut deadlines = self.penalty_deadlines.lock();
            deadlines.retain(|_, deadline| Instant::now() < *deadline);
            replicas.sort_by_key(|node_id| deadlines.contains_key(node_id));
        }
        let (mut attempts, mut indexes) = (FuturesUnordered::new(), 0..replicas.len());
        let mut last_error = error!(Unavailable, "the log knows no replica");
        loop {
            if let Some(index) = indexes.next() {
                attempts.push(send_request(replicas[index]).map(move |result| (index, result)));
            }
            let Ok(attempt) = time::timeout(HEDGE_DELAY, attempts.next()).await else { continue };
            match attempt {
                None => return Err(last_error),
                Some((index, Err(error))) if error.code != ErrorCode::TooLarge => {
                    last_error = error.add_context(format_args!("node_id={}", replicas[index]));
                    if last_error.code == ErrorCode::OutcomeUnknown {
                        last_error.code = ErrorCode::Unavailable;
                    }
                }
                Some((index, result)) => {
                    let deadline = Instant::now() + PENALTY_DURATION;
                    let penalties = replicas[..index].iter().map(|&node_id| (node_id, deadline));
                    self.penalty_deadlines.lock().extend(penalties);
                    return result;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the virtual seconds until a response. A node without a delay fails.
    async fn measure_read(
        selector: &ReplicaSelector,
        delay_seconds: [Option<u64>; 3],
    ) -> Result<u64> {
        let start_time = Instant::now();
        let send_request = |node_id: NodeId| async move {
            let seconds = delay_seconds[node_id.0 as usize]
                .ok_or_else(|| error!(OutcomeUnknown, "disconnected"))?;
            time::sleep(Duration::from_secs(seconds)).await;
            Ok(start_time.elapsed().as_secs())
        };
        selector.send_to_any((0..3).map(NodeId).collect(), send_request).await
    }

    #[tokio::test(start_paused = true)]
    async fn bypass_a_slow_replica_and_ask_it_last_afterwards() {
        let selector = ReplicaSelector::default();
        for expected_seconds in [1, 0] {
            assert_eq!(
                measure_read(&selector, [Some(600), None, Some(0)]).await,
                Ok(expected_seconds)
            );
        }
        assert_eq!(measure_read(&selector, [Some(600), None, None]).await, Ok(600));
        assert_eq!(
            measure_read(&selector, [None; 3]).await.unwrap_err().code,
            ErrorCode::Unavailable
        );
    }
}
