//! Looks up the heads that are requested while an earlier lookup is in progress in one batch. The
//! leader is confirmed once for each batch, so the cost of a lookup falls as the load rises.
//!
//! Invariant: a batch is sent after its last lookup was requested, so each lookup is linearizable.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use pagefork_membership::Cluster;
use pagefork_protocol::{
    lookup::{LockRequest, OpenHeads, OpenSnapshot, SnapshotInfo},
    tenant::Position,
};
use pagefork_types::{PartitionId, Result, error};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{
    sync::oneshot,
    time::{self, Instant},
};

use crate::{
    BranchAddress, Client, Snapshot, client::lock::LockState,
    leader_confirmation::LeaderConfirmations, tenant_view::SharedTenantView,
};

/// The next batch waits for the previous one, whose leader may have failed, at most this long for each
/// unanswered batch. An overloaded leader therefore gets fewer and larger batches.
const DELAY_PER_PENDING_BATCH: Duration = Duration::from_millis(5);
const MAX_BATCH_DELAY: Duration = Duration::from_millis(40);
/// Bounds the time for which a batch holds the leader's catalog.
const MAX_BATCH_LENGTH: usize = 256;
/// With this many pending appends the partition is busy, and gets one batch per millisecond. Lookups do
/// not count, because a pause would slow clients that only read and each wait for their previous lookup.
const MIN_BUSY_APPEND_COUNT: usize = 3;

struct Waiter {
    view: SharedTenantView,
    /// Its release must not overtake the request for it, even if the caller stops waiting.
    _lock: Option<Arc<LockState>>,
    sender: oneshot::Sender<Result<SnapshotInfo>>,
}

pub(crate) struct HeadLookups {
    leader_confirmations: LeaderConfirmations,
    /// A partition has an entry exactly while a task sends its batches.
    queues: Mutex<FxHashMap<PartitionId, Vec<(OpenSnapshot, Waiter)>>>,
    pending_batches: PendingBatches,
    feed_reader_id: OnceLock<u64>,
}

impl HeadLookups {
    pub fn new(cluster: &Cluster) -> Self {
        let (queues, pending_batches, feed_reader_id) = Default::default();
        Self {
            leader_confirmations: LeaderConfirmations::new(cluster),
            queues,
            pending_batches,
            feed_reader_id,
        }
    }
}

/// Counts each partition's unanswered batches.
#[derive(Default)]
struct PendingBatches(Mutex<FxHashMap<PartitionId, u32>>);

impl PendingBatches {
    /// Returns how long the next batch waits for this one.
    fn begin_batch(&self, partition_id: PartitionId) -> Duration {
        let mut counts = self.0.lock();
        let count = counts.entry(partition_id).or_default();
        *count += 1;
        MAX_BATCH_DELAY.min(DELAY_PER_PENDING_BATCH * *count)
    }

    fn end_batch(&self, partition_id: PartitionId) {
        self.0.lock().entry(partition_id).and_modify(|count| *count -= 1);
    }
}

impl Client {
    /// Fails with `LockTimeout` unless `lock` is free.
    pub(crate) async fn look_up_head(
        &self,
        branch: &BranchAddress,
        lock: Option<Arc<LockState>>,
    ) -> Result<Snapshot> {
        let BranchAddress { tenant_id, principal, name } = branch.clone();
        let request = OpenSnapshot {
            tenant_id,
            principal,
            branch: name,
            position: Position::Head,
            lock: lock.as_ref().map(|it| LockRequest { owner: it.owner, timeout: Duration::ZERO }),
            known_lsn: None,
        };
        let (partition_id, view) = (tenant_id.get_partition_id(), self.0.views.get_view(tenant_id));
        let (sender, receiver) = oneshot::channel();
        let start_sender = || {
            self.0.runtime.spawn(self.clone().send_batches(partition_id));
            Vec::new()
        };
        let lookup = (request, Waiter { view: view.clone(), _lock: lock, sender });
        let queues = &self.0.head_lookups.queues;
        queues.lock().entry(partition_id).or_insert_with(start_sender).push(lookup);
        let response =
            async { receiver.await.map_err(|_| error!(Unavailable, "the node is shutting down"))? };
        self.create_snapshot(tenant_id, view, response).await
    }

    async fn send_batches(self, partition_id: PartitionId) {
        loop {
            let (requests, waiters): (Vec<_>, Vec<_>) = {
                let mut queues = self.0.head_lookups.queues.lock();
                let queue =
                    queues.get_mut(&partition_id).expect("only this task removes the queue");
                if queue.is_empty() {
                    queues.remove(&partition_id);
                    return;
                }
                queue.drain(..queue.len().min(MAX_BATCH_LENGTH)).unzip()
            };
            let (start, is_full) = (Instant::now(), requests.len() == MAX_BATCH_LENGTH);
            let max_delay = self.0.head_lookups.pending_batches.begin_batch(partition_id);
            let has_earlier_batches = max_delay > 2 * DELAY_PER_PENDING_BATCH;
            let feed_reader_id = has_earlier_batches.then(|| {
                *self
                    .0
                    .head_lookups
                    .feed_reader_id
                    .get_or_init(|| self.0.environment.random.generate_u64())
            });
            let request =
                OpenHeads { partition_id, requests, confirmation_ids: Vec::new(), feed_reader_id };
            let mut batch = Box::pin(self.clone().send_batch(request, waiters));
            if is_full || time::timeout(max_delay, &mut batch).await.is_err() {
                tokio::spawn(batch);
            } else if self.count_pending_appends(partition_id) >= MIN_BUSY_APPEND_COUNT {
                // The timer rounds this up to its next tick.
                time::sleep_until(start + Duration::from_nanos(1 + 1000 * pagefork_types::get_setting(4))).await;
            }
        }
    }

    async fn send_batch(self, mut batch: OpenHeads, waiters: Vec<Waiter>) {
        // The update that a tenant's first lookup receives serves the others too.
        let mut tenant_ids = FxHashSet::default();
        for (request, waiter) in batch.requests.iter_mut().zip(&waiters) {
            let is_first = tenant_ids.insert(request.tenant_id);
            request.known_lsn = is_first.then(|| waiter.view.read().known_lsn);
        }
        let result = self.0.head_lookups.leader_confirmations.open_heads(&mut batch).await;
        self.0.head_lookups.pending_batches.end_batch(batch.partition_id);
        match result {
            Ok(responses) => {
                for ((request, waiter), response) in
                    batch.requests.iter().zip(waiters).zip(responses)
                {
                    let result = self.apply_response(request.tenant_id, &waiter.view, response);
                    let _ = waiter.sender.send(result);
                }
            }
            Err(error) => {
                waiters.into_iter().for_each(|waiter| _ = waiter.sender.send(Err(error.clone())))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengthen_the_delay_only_while_a_partition_has_unanswered_batches() {
        let batches = PendingBatches::default();
        let begin_batch = |id| batches.begin_batch(PartitionId(id)).as_millis();
        assert_eq!([1; 9].map(begin_batch), [5, 10, 15, 20, 25, 30, 35, 40, 40]);
        assert_eq!(begin_batch(2), 5);
        (0..9).for_each(|_| batches.end_batch(PartitionId(1)));
        assert_eq!(begin_batch(1), 5);
    }
}
