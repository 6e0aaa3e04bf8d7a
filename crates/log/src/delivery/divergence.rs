//! Finds replicas that hold records which this log did not write, and stops them from serving reads.
//!
//! That happens only after the log has lost acknowledged entries without a forced recovery, so it is a
//! second line of defense. Invariant: a segment with a diverged replica is not trimmed, so both
//! histories are preserved, and every later leader finds the same divergence.

use pagefork_catalog::Catalog;
use pagefork_membership::Cluster;
use pagefork_protocol::storage::{FenceSegments, MIN_RECOVERED_LSN, SegmentStatus};
use pagefork_types::{Lsn, SegmentKey};

use super::Delivery;
use crate::partition::Partition;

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
                // The next report shows whether the request arrived.
                drop(cluster.send_to_node(node_id, &FenceSegments { segments }));
            }
        }
    }
}
