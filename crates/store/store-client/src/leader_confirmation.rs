//! Sends a batch of lookups to a leader, and confirms that leader with its followers at the same time.
//!
//! Invariant: a response is returned only once the leader or this node has confirmed it.

use std::time::Duration;

use futures_util::future::try_join_all;
use pagefork_membership::Cluster;
use pagefork_protocol::{
    confirmation::{Confirmation, ConfirmingFollower, GetTerm},
    lookup::{OpenHeads, SnapshotResponse},
};
use pagefork_types::{PartitionId, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

/// If the followers respond this much later than the leader, the leader is asked to confirm itself.
const HEDGE_DELAY: Duration = Duration::from_millis(2);
/// After a follower has failed, the leader confirms itself for this long. It may have a link that this
/// node lacks.
const SUSPENSION_DURATION: Duration = Duration::from_millis(500);

enum FollowerSelection {
    Known(Vec<ConfirmingFollower>),
    SuspendedUntil(Instant),
}

pub(crate) struct LeaderConfirmations {
    /// A batch is paced before it is formed, so its write is not.
    cluster: Cluster,
    states: Mutex<FxHashMap<PartitionId, FollowerSelection>>,
}

impl LeaderConfirmations {
    pub fn new(cluster: &Cluster) -> Self {
        let rpc = cluster.get_rpc_client().create_unpaced_client();
        Self { cluster: cluster.with_rpc_client(rpc), states: Mutex::default() }
    }

    pub async fn open_heads(&self, batch: &mut OpenHeads) -> Result<Vec<SnapshotResponse>> {
        let (partition_id, mut term_requests) = (batch.partition_id, Vec::new());
        if let Some(FollowerSelection::Known(followers)) = self.states.lock().get(&partition_id) {
            for ConfirmingFollower { address, key } in followers {
                batch.confirmation_ids.push(key.replica_id);
                let rpc = self.cluster.get_rpc_client();
                term_requests.push(rpc.send_request(address, &GetTerm(*key)));
            }
        }
        let (responses, confirmation) = self.query_leader(batch).await?;
        let Confirmation::Pending { term: leader_term } = confirmation else {
            return Ok(responses);
        };
        let ask_followers = async {
            let terms = try_join_all(term_requests).await;
            terms.is_ok_and(|terms| terms.into_iter().all(|term| term <= leader_term))
        };
        let ask_leader = async {
            time::sleep(HEDGE_DELAY).await;
            // This request may be abandoned, so it has no lookup that could take a lock after its release.
            let request = OpenHeads {
                partition_id,
                requests: Vec::new(),
                confirmation_ids: Vec::new(),
                feed_reader_id: None,
            };
            let result = Box::pin(self.query_leader(&request)).await;
            let state = FollowerSelection::SuspendedUntil(Instant::now() + SUSPENSION_DURATION);
            self.states.lock().insert(partition_id, state);
            // Without `confirmation_ids`, only the sole voter returns `Pending`.
            let (Confirmation::Pending { term } | Confirmation::Complete { term, .. }) = result?.1;
            Result::<bool>::Ok(term == leader_term)
        };
        let is_confirmed = tokio::select! {
            biased;
            true = ask_followers => true,
            result = ask_leader => result?,
        };
        if is_confirmed {
            return Ok(responses);
        }
        batch.confirmation_ids.clear();
        Ok(Box::pin(self.query_leader(batch)).await?.0)
    }

    async fn query_leader(
        &self,
        batch: &OpenHeads,
    ) -> Result<(Vec<SnapshotResponse>, Confirmation)> {
        let mut response = self.cluster.query_partition(batch.partition_id, batch).await?;
        if let (_, Confirmation::Complete { followers, .. }) = &mut response {
            let mut states = self.states.lock();
            let state = states.get(&batch.partition_id);
            if !matches!(state, Some(FollowerSelection::SuspendedUntil(end)) if Instant::now() < *end)
            {
                states.insert(
                    batch.partition_id,
                    FollowerSelection::Known(std::mem::take(followers)),
                );
            }
        }
        Ok(response)
    }
}
