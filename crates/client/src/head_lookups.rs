//! Looks up the heads that are requested while an earlier lookup is in progress in one batch. The
//! leader confirms its leadership once for each batch, so the cost of a lookup falls as the load rises.
//!
//! Invariant: a batch is sent after its last lookup was requested, so each lookup is linearizable.

use std::{sync::Arc, time::Duration};

use pagefork_platform::ShardLocal;
use pagefork_protocol::lookup::{OpenHeads, OpenSnapshot, SnapshotInfo};
use pagefork_types::{Lsn, PartitionId, Result, error};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{sync::oneshot, time};

use crate::{Client, tenant_view::SharedTenantView};

/// The next batch waits at most this long for the previous one, whose leader may have failed.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(5);
/// Bounds the time for which a batch holds the leader's catalog.
const MAX_BATCH_LENGTH: usize = 256;

struct Lookup {
    request: OpenSnapshot,
    view: SharedTenantView,
    sender: oneshot::Sender<Result<SnapshotInfo>>,
}

/// A partition has an entry exactly while a task sends its batches.
type Queues = Arc<Mutex<FxHashMap<PartitionId, Vec<Lookup>>>>;

pub(crate) struct HeadLookups {
    queues: ShardLocal<Queues>,
    pub mode: u64,
    pace: usize,
}

impl HeadLookups {
    pub fn new() -> Self {
        Self { queues: Default::default(), mode: pagefork_types::experiment("LOOKUP", 0), pace: pagefork_types::experiment("LPACE", 100000) as usize }
    }
}

impl Client {
    /// Updates `view` up to the head, and returns the head.
    pub(crate) async fn look_up_head(
        &self,
        request: OpenSnapshot,
        view: SharedTenantView,
    ) -> Result<SnapshotInfo> {
        let partition_id = request.tenant_id.get_partition_id();
        let lookups = &self.0.head_lookups;
        let queues = if lookups.mode == 1 { lookups.queues.get_value() } else { lookups.queues.get_shared_value() };
        let (sender, receiver) = oneshot::channel();
        let start_sender = || {
            tokio::spawn(self.clone().send_batches(partition_id, queues.clone()));
            Vec::new()
        };
        let lookup = Lookup { request, view, sender };
        queues.lock().entry(partition_id).or_insert_with(start_sender).push(lookup);
        receiver.await.map_err(|_| error!(Unavailable, "the node is shutting down"))?
    }

    async fn send_batches(self, partition_id: PartitionId, queues: Queues) {
        loop {
            let lookups: Vec<_> = {
                let mut queues = queues.lock();
                let queue = queues.get_mut(&partition_id).expect("only this task removes the queue");
                if queue.is_empty() {
                    queues.remove(&partition_id);
                    return;
                }
                queue.drain(..queue.len().min(MAX_BATCH_LENGTH)).collect()
            };
            let (start, length) = (time::Instant::now(), lookups.len());
            let mut batch = Box::pin(self.clone().send_batch(partition_id, lookups));
            if length == MAX_BATCH_LENGTH || time::timeout(MAX_BATCH_DELAY, &mut batch).await.is_err() {
                tokio::spawn(batch);
            } else if length >= self.0.head_lookups.pace {
                time::sleep_until(start + Duration::from_micros(500)).await;
            }
        }
    }

    async fn send_batch(self, partition_id: PartitionId, lookups: Vec<Lookup>) {
        let mut tenant_ids = FxHashSet::default();
        let (requests, waiters): (Vec<_>, Vec<_>) = (lookups.into_iter())
            .map(|Lookup { mut request, view, sender }| {
                // The update that the tenant's first lookup receives serves the others too.
                let is_first = tenant_ids.insert(request.tenant_id);
                request.known_lsn = if is_first { view.read().known_lsn } else { Lsn::MAX };
                let tenant_id = request.tenant_id;
                (request, (tenant_id, is_first.then_some(view), sender))
            })
            .unzip();
        let request = OpenHeads { partition_id, requests };
        match self.0.cluster.query_partition(partition_id, &request).await {
            Ok(results) => {
                for ((tenant_id, view, sender), (result, update)) in waiters.into_iter().zip(results) {
                    if let Some(view) = view {
                        self.0.views.apply_update(tenant_id, &view, update, &self.0.cache);
                    }
                    let _ = sender.send(result);
                }
            }
            Err(error) => waiters.into_iter().for_each(|(.., sender)| _ = sender.send(Err(error.clone()))),
        }
    }
}
