//! The leader's part in uploaded chunks: it names their targets, hastens their trimming, and aborts a stage whose
//! chunk too few replicas hold.
//!
//! Invariant: no replica waits at a missing chunk indefinitely. Either two others can make the chunk durable, after
//! which the trimmed replica is repaired, or the stage is aborted.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures_util::future::join_all;
use pagefork_catalog::{Catalog, Command, RecordCommand};
use pagefork_protocol::{
    record::Record,
    routing::Routed,
    stage::{ListUploadTargets, SYNC_WAIT_DURATION, SyncProgress, SyncSegment, SyncStage},
    storage::MissingChunk,
    tenant::Principal,
};
use pagefork_rpc::Router;
use pagefork_types::{Lsn, NodeId, Result, SegmentKey, StageId, TenantId};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{self, Instant},
};

use super::{Delivery, MIN_DURABLE_REPLICA_COUNT};
use crate::{
    node::LogNode,
    partition::Partition,
    tenant_routes::{Consistency, add_tenant_route},
};

#[derive(Default)]
pub(super) struct UploadTracker {
    awaited_segments: Mutex<BTreeMap<SegmentKey, AwaitedTrim>>,
    lost_stages: Mutex<BTreeSet<(TenantId, StageId)>>,
    stage_lost: Notify,
    pub backlog_trimmed: Notify,
}

#[derive(Clone, Copy)]
pub(super) struct AwaitedTrim {
    lsn: Lsn,
    pub start_time: Instant,
}

impl AwaitedTrim {
    fn is_pending(&self, catalog: &Catalog, key: SegmentKey) -> bool {
        catalog.get_segment(key).is_some_and(|segment| segment.trimmed_lsn < self.lsn)
    }
}

impl UploadTracker {
    /// Has no effect while an earlier wait for the segment is pending.
    fn await_trim(&self, catalog: &Catalog, key: SegmentKey, lsn: Lsn) {
        let mut segments = self.awaited_segments.lock();
        if segments.get(&key).is_none_or(|trim| !trim.is_pending(catalog, key)) {
            segments.insert(key, AwaitedTrim { lsn, start_time: Instant::now() });
        }
    }

    pub fn has_awaited_segments(&self) -> bool {
        !self.awaited_segments.lock().is_empty()
    }

    /// Returns the segments whose uploaded chunks a commit or a replica waits for.
    pub fn list_awaited_segments(&self, catalog: &Catalog) -> BTreeMap<SegmentKey, AwaitedTrim> {
        let mut segments = self.awaited_segments.lock();
        segments.retain(|&key, trim| trim.is_pending(catalog, key));
        segments.clone()
    }
}

impl Delivery {
    /// Returns whether the node can apply the segment's backlog up to `lsn` without a repair, as far as is known.
    fn can_apply_backlog(
        &self,
        catalog: &Catalog,
        node_id: NodeId,
        key: SegmentKey,
        lsn: Lsn,
    ) -> bool {
        let Some(queue) = self.queues.read().get(&node_id).cloned() else { return true };
        let trimmed_lsn = catalog.get_segment(key).map_or(Lsn::ZERO, |it| it.trimmed_lsn);
        let cursors = queue.cursors.lock();
        !queue.is_failing.load(Ordering::Relaxed)
            && !cursors.waiting_repairs.keys.contains(&key)
            && cursors.by_segment.get(&key).is_none_or(|cursor| {
                cursor.sent_lsn >= trimmed_lsn
                    && cursor.missing_chunk_lsn.is_none_or(|missing_lsn| missing_lsn > lsn)
                    && !(cursor.report.is_diverged || cursor.report.status.is_damaged)
            })
    }

    fn list_upload_targets(&self, catalog: &Catalog, key: SegmentKey) -> Option<Vec<NodeId>> {
        let replicas = catalog.predict_replicas(catalog.get_tenant(key.tenant_id)?, key);
        let is_ready = |&node_id: &NodeId| {
            self.can_apply_backlog(catalog, node_id, key, Lsn::MAX)
                && !self.is_node_unwritable(node_id)
        };
        (replicas.len() == catalog.get_settings().storage_replica_count as usize
            && replicas.iter().all(is_ready))
        .then(|| replicas.to_vec())
    }

    /// Returns the time for which too few replicas to trim the segment have made progress.
    fn measure_stall(&self, catalog: &Catalog, key: SegmentKey) -> Duration {
        let replicas = catalog.get_segment(key).into_iter().flat_map(|it| &it.replicas);
        let mut durations = Vec::from_iter(replicas.filter_map(|&node_id| {
            Some(
                self.get_queue(node_id)
                    .cursors
                    .lock()
                    .by_segment
                    .get(&key)?
                    .progressed_at
                    .elapsed(),
            )
        }));
        durations.sort();
        durations.into_iter().take(MIN_DURABLE_REPLICA_COUNT).next_back().unwrap_or_default()
    }

    /// The node reports the chunk again after each status poll, so the other replicas are examined again too.
    pub(super) fn handle_missing_chunk(
        &self,
        catalog: &Catalog,
        node_id: NodeId,
        chunk: MissingChunk,
    ) {
        let MissingChunk { segment: key, lsn, stage_id } = chunk;
        if let Some(cursor) = self.get_queue(node_id).cursors.lock().by_segment.get_mut(&key) {
            cursor.missing_chunk_lsn = Some(lsn);
        }
        let Some(segment) = catalog.get_segment(key).filter(|it| it.trimmed_lsn < lsn) else {
            return;
        };
        let holders =
            segment.replicas.iter().filter(|&&id| self.can_apply_backlog(catalog, id, key, lsn));
        if holders.count() >= MIN_DURABLE_REPLICA_COUNT {
            self.uploads.await_trim(catalog, key, lsn);
        } else {
            self.uploads.lost_stages.lock().insert((key.tenant_id, stage_id));
            self.uploads.stage_lost.notify_one();
        }
    }
}

/// Runs until its future is dropped. After a failure, the next report of the chunk repeats the abort.
pub(super) async fn run_aborts(partition: &Partition, delivery: &Delivery) {
    loop {
        delivery.uploads.stage_lost.notified().await;
        let stages = std::mem::take(&mut *delivery.uploads.lost_stages.lock());
        for (tenant_id, stage_id) in stages {
            let command = Command::Record(RecordCommand {
                tenant_id,
                principal: Principal::Admin,
                request_id: None,
                idempotency_key: None,
                record: Record::AbortStage { stage_id },
                undelete_lsn: None,
            });
            if let Ok(Ok(_)) = partition.group.propose(command).await {
                tracing::warn!(%tenant_id, %stage_id, "aborted a large transaction, because too few storage nodes hold one of its chunks");
                delivery.uploads.backlog_trimmed.notify_waiters();
            }
        }
    }
}

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    add_tenant_route(
        node,
        router,
        Consistency::Local,
        |_, state, ListUploadTargets { segment }| {
            let delivery = state.leader.as_ref().map(|leader| &leader.delivery);
            Ok(delivery
                .and_then(|it| it.list_upload_targets(&state.catalog, segment))
                .unwrap_or_default())
        },
    );
    router.add_route(node.clone(), sync_stage);
}

async fn sync_stage(node: Arc<LogNode>, routed: Routed<SyncStage>) -> Result<SyncProgress> {
    let SyncStage { tenant_id, stage_id } = routed.request;
    let partition = node.confirm_partition(routed.partition_id).await?;
    let delivery = partition.machine.0.read().leader.as_ref().map(|it| it.delivery.clone());
    let Some(delivery) = delivery else {
        return Ok(SyncProgress::Pending { stall_duration: Duration::ZERO });
    };
    // Another commit's earlier wait for one of the segments may have ended, so each call renews the waits.
    let await_chunks = || -> Result<_> {
        let catalog = &partition.machine.0.read().catalog;
        let chunks = catalog.require_tenant(tenant_id)?.list_unsynced_chunks(stage_id)?;
        let mut requests = Vec::new();
        for (segment, lsn) in chunks {
            delivery.uploads.await_trim(catalog, segment, lsn);
            let replicas = catalog.get_segment(segment).into_iter().flat_map(|it| &it.replicas);
            requests
                .extend(replicas.map(|&node_id| (node_id, SyncSegment { segment, lsn, stage_id })));
        }
        Ok(requests)
    };
    let sync_replica = async |(node_id, request): (NodeId, SyncSegment)| {
        delivery.request_delivery(node_id);
        // After a failure, the sender's polls request the flush.
        if node.context.cluster.send_to_node(node_id, &request).await.is_ok() {
            delivery.get_queue(node_id).request_status();
        }
    };
    let requests = await_chunks()?;
    let sync_replicas = async {
        join_all(requests.into_iter().map(sync_replica)).await;
        std::future::pending().await
    };
    let wait_for_trim = async {
        loop {
            let trim = delivery.uploads.backlog_trimmed.notified();
            if await_chunks()?.is_empty() {
                return Ok(SyncProgress::Durable);
            }
            trim.await;
        }
    };
    tokio::select! {
        biased;
        result = wait_for_trim => result,
        result = sync_replicas => result,
        () = time::sleep(SYNC_WAIT_DURATION) => {
            let catalog = &partition.machine.0.read().catalog;
            let chunks = catalog.require_tenant(tenant_id)?.list_unsynced_chunks(stage_id)?;
            let durations = chunks.iter().map(|&(key, _)| delivery.measure_stall(catalog, key));
            Ok(SyncProgress::Pending { stall_duration: durations.max().unwrap_or_default() })
        }
    }
}
