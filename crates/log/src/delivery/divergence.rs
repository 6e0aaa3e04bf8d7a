//! Finds replicas that hold records which this log did not write, and stops them from serving reads.
//!
//! That happens only after the log has lost acknowledged entries without a forced recovery, so it is a
//! second line of defense. Invariant: a segment with a diverged replica is not trimmed, so both
//! histories are preserved, and every later leader finds the same divergence.

use pagefork_catalog::Catalog;
use pagefork_membership::Cluster;
use pagefork_protocol::{
    storage::{FenceSegments, MIN_RECOVERED_LSN, SegmentStatus},
    tenant::Principal,
};
use pagefork_types::{Lsn, NodeId, Result, SegmentKey, ensure};

use super::Delivery;
use crate::partition::{Partition, PartitionMachine};

/// Returns whether the replica's last record contradicts `catalog`. A record that is newer than
/// `catalog` does, so the result is final only if leadership was confirmed after `status` was received.
pub(crate) fn is_diverged(catalog: &Catalog, key: SegmentKey, status: &SegmentStatus) -> bool {
    let (Some(tenant), Some(segment)) =
        (catalog.get_tenant(key.tenant_id), catalog.get_segment(key))
    else {
        return false;
    };
    if status.is_fenced || status.applied_lsn <= segment.trimmed_lsn {
        return status.is_fenced;
    }
    match segment.list_records_after(Lsn(status.applied_lsn.0 - 1)).next() {
        Some(record) if record.lsn == status.applied_lsn => {
            status.applied_checksum.is_some_and(|checksum| checksum != record.compute_checksum())
        }
        // Only a forced recovery skips the LSN of a record.
        next_record => {
            let next_lsn = next_record.map_or(tenant.get_last_lsn(), |record| record.lsn);
            next_lsn < status.applied_lsn.max(MIN_RECOVERED_LSN)
        }
    }
}

impl Delivery {
    pub fn record_fence(&self, key: SegmentKey, node_id: NodeId, is_fenced: bool) {
        if is_fenced {
            self.fenced_replicas.write().insert((key, node_id));
        } else if self.fenced_replicas.read().contains(&(key, node_id)) {
            self.fenced_replicas.write().remove(&(key, node_id));
        }
    }
}

impl PartitionMachine {
    /// Fails if most replicas of a live tenant's segment are fenced. This log has then lost entries, and
    /// pages that any tenant wrote through it would contradict the complete log once that returns.
    pub fn check_divergence(&self) -> Result<()> {
        let state = self.0.read();
        let Some(leader) = &state.leader else { return Ok(()) };
        let fenced_replicas = leader.delivery.fenced_replicas.read();
        for &(key, _) in fenced_replicas.iter() {
            let Some(segment) = state.catalog.get_segment(key) else { continue };
            // A backlog that spans a forced recovery can diverge through a superseded record, and no
            // complete log can return after that recovery.
            let first_record = segment.list_records_after(segment.trimmed_lsn).next();
            if first_record.is_some_and(|record| record.lsn < MIN_RECOVERED_LSN)
                && (state.catalog.get_tenant(key.tenant_id))
                    .is_some_and(|tenant| tenant.get_last_lsn() >= MIN_RECOVERED_LSN)
            {
                continue;
            }
            let node_ids = segment.list_serving_replicas();
            let fenced_ids = node_ids.iter().filter(|&&id| fenced_replicas.contains(&(key, id)));
            ensure!(
                2 * fenced_ids.count() <= node_ids.len()
                    || state.catalog.find_tenant(key.tenant_id, Principal::Admin).is_err(),
                Unavailable,
                "the partition accepts no commit, because segment {key} has diverged from its log; \
                 restore the log's current disks, or delete the tenant with tenant_id={}",
                key.tenant_id
            );
        }
        Ok(())
    }
}

pub(super) async fn run_fencing(partition: &Partition, delivery: &Delivery, cluster: &Cluster) {
    loop {
        delivery.divergence_reported.notified().await;
        let mut suspects = Vec::new();
        for (&node_id, queue) in delivery.queues.read().iter() {
            suspects.push((node_id, queue.cursors.lock().list_diverged_reports()));
        }
        if partition.group.confirm_leadership().await.is_err() {
            continue;
        }
        let catalog = partition.machine.0.read().catalog.clone();
        for (node_id, reports) in suspects {
            let segments: Vec<_> = (reports.iter())
                .filter(|(key, status)| !status.is_fenced && is_diverged(&catalog, *key, status))
                .map(|&(key, _)| key)
                .collect();
            if !segments.is_empty() {
                tracing::error!(%node_id, ?segments, "a storage node holds records that this log did not write");
                segments.iter().for_each(|&key| delivery.record_fence(key, node_id, true));
                // The next report shows whether the request arrived.
                drop(cluster.send_to_node(node_id, &FenceSegments { segments }));
            }
        }
    }
}
