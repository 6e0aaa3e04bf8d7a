//! Finds replicas that hold records which this log did not write, and stops them from serving reads.
//!
//! That happens only after the log has lost acknowledged entries without a forced recovery, so it is a
//! second line of defense. Invariant: a segment with a diverged replica is not trimmed, so both
//! histories are preserved, and every later leader finds the same divergence. A leader delivers no
//! record to a storage node before it has checked all of that node's replicas.

use std::time::Duration;

use pagefork_catalog::Catalog;
use pagefork_membership::Cluster;
use pagefork_protocol::{
    storage::{FenceSegments, MIN_RECOVERED_LSN, SegmentStatus},
    tenant::Principal,
};
use pagefork_types::{Lsn, NodeId, Result, SegmentKey, ensure};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::{Delivery, cursors::Cursors};
use crate::partition::{Partition, PartitionMachine};

/// How long delivery to a checked node waits while several other nodes are unchecked.
const PEER_CHECK_TIMEOUT: Duration = Duration::from_millis(500);
/// How long it waits for the other replicas of a segment with a diverged one.
const DIVERGENCE_CHECK_TIMEOUT: Duration = Duration::from_secs(15);

/// The first complete reports of the storage nodes in a leader's term.
#[derive(Default)]
pub(super) struct InitialChecks {
    completion_times: FxHashMap<NodeId, Instant>,
    diverged_replicas: FxHashMap<SegmentKey, Vec<NodeId>>,
}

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

/// Returns whether the log has lost entries, given which replicas of the segment `key` have diverged.
fn has_lost_entries(
    catalog: &Catalog,
    key: SegmentKey,
    is_diverged: impl Fn(NodeId) -> bool,
) -> bool {
    let (Ok(tenant), Some(segment)) =
        (catalog.find_tenant(key.tenant_id, Principal::Admin), catalog.get_segment(key))
    else {
        return false;
    };
    // A backlog that spans a forced recovery can diverge through a superseded record, and no
    // complete log can return after that recovery.
    let first_record = segment.list_records_after(segment.trimmed_lsn).next();
    let spans_recovery = first_record.is_some_and(|record| tenant.precedes_recovery(record.lsn));
    let node_ids = segment.list_serving_replicas();
    !spans_recovery && 2 * node_ids.iter().filter(|&&id| is_diverged(id)).count() > node_ids.len()
}

impl Delivery {
    /// `cursors` has a report for each replica of `node_id`. A later call only removes the replicas that
    /// are no longer diverged.
    pub(super) fn complete_initial_check(&self, node_id: NodeId, cursors: &Cursors) {
        let mut checks = self.initial_checks.write();
        if checks.completion_times.contains_key(&node_id) {
            checks.diverged_replicas.retain(|key, node_ids| {
                let cursor = cursors.by_segment.get(key);
                let is_diverged = cursor.is_some_and(|cursor| cursor.report.is_diverged);
                node_ids.retain(|&id| id != node_id || is_diverged);
                !node_ids.is_empty()
            });
            return;
        }
        checks.completion_times.insert(node_id, Instant::now());
        for (key, _) in cursors.list_diverged_reports() {
            checks.diverged_replicas.entry(key).or_default().push(node_id);
        }
    }

    /// Returns whether the initial checks allow delivery to `node_id`. The records of a log that has lost
    /// entries would make intact replicas contradict the complete log once that returns.
    pub(super) fn may_start_delivery(&self, catalog: &Catalog, node_id: NodeId) -> bool {
        let node_count = self.queues.read().len();
        let InitialChecks { completion_times, diverged_replicas } = &*self.initial_checks.read();
        let Some(wait_duration) = completion_times.get(&node_id).map(Instant::elapsed) else {
            return false;
        };
        // One node is a minority of any segment's replicas, so its failure causes no delay.
        if node_count > completion_times.len() + 1 && wait_duration < PEER_CHECK_TIMEOUT {
            return false;
        }
        let is_awaited =
            |id| !completion_times.contains_key(&id) && wait_duration < DIVERGENCE_CHECK_TIMEOUT;
        !diverged_replicas.iter().any(|(&key, node_ids)| {
            has_lost_entries(catalog, key, |id| node_ids.contains(&id) || is_awaited(id))
        })
    }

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
            ensure!(
                !has_lost_entries(&state.catalog, key, |id| fenced_replicas.contains(&(key, id))),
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
