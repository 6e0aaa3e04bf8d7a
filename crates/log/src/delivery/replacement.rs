//! Replaces the segment replicas on lost storage nodes: adds a replica, which delivery repairs from a
//! peer like any that is behind, and removes the lost one once the new one is complete.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use pagefork_catalog::{Command, PlacementChange, Segment};
use pagefork_types::{Lsn, NodeId, SegmentKey};
use tokio::time::{self, Instant};

use super::Delivery;
use crate::partition::Partition;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Storage nodes pace the copies themselves. This only bounds the backlog held for new replicas.
const MAX_CONCURRENT_REPLACEMENTS: usize = 128;
/// A replacement that takes longer gives up its slot, and continues after the next scan.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(120);

pub(super) async fn run_replacements(partition: &Partition, delivery: &Delivery) {
    // The map version for which a scan found nothing to do.
    let mut settled_version = None;
    loop {
        time::sleep(POLL_INTERVAL).await;
        let map_version = partition.machine.0.read().catalog.get_settings().map_version;
        if settled_version == Some(map_version) {
            continue;
        }
        let catalog = partition.machine.0.read().catalog.clone();
        let mut keys = Vec::new();
        for (key, segment) in catalog.list_segments() {
            keys.extend(catalog.get_settings().plan_placement_change(key, segment).map(|_| key));
            tokio::task::coop::consume_budget().await;
        }
        drop(catalog);
        settled_version = keys.is_empty().then_some(map_version);
        stream::iter(keys)
            .for_each_concurrent(MAX_CONCURRENT_REPLACEMENTS, |key| {
                replace_replicas(partition, delivery, key)
            })
            .await;
    }
}

async fn replace_replicas(partition: &Partition, delivery: &Delivery, key: SegmentKey) {
    let deadline = Instant::now() + REPLACEMENT_TIMEOUT;
    let mut pinned_node_ids = Vec::new();
    while Instant::now() < deadline {
        let (segment, change) = {
            let catalog = &partition.machine.0.read().catalog;
            let Some(segment) = catalog.get_segment(key) else { break };
            let Some(change) = catalog.get_settings().plan_placement_change(key, segment) else {
                break;
            };
            (segment.clone(), change)
        };
        pinned_node_ids = segment.replicas.to_vec();
        let is_ready = match &change {
            PlacementChange::AddReplica(_) => true,
            PlacementChange::KeepReplicas(node_ids) => {
                node_ids.iter().for_each(|&node_id| pin_cursor(delivery, key, &segment, node_id));
                node_ids
                    .iter()
                    .all(|&node_id| is_replica_complete(delivery, key, &segment, node_id))
            }
        };
        let command =
            Command::ChangePlacement { segment: key, epoch: segment.placement_epoch, change };
        if !is_ready || partition.group.propose(command).await.is_err() {
            time::sleep(POLL_INTERVAL).await;
        }
    }

    let state = partition.machine.0.read();
    let replicas = state.catalog.get_segment(key).map_or(&[][..], |segment| &segment.replicas);
    for node_id in pinned_node_ids {
        let queue = delivery.get_queue(node_id);
        let cursors = &mut queue.cursors.lock().by_segment;
        if replicas.contains(&node_id) {
            cursors.entry(key).and_modify(|cursor| cursor.is_pinned = false);
        } else {
            cursors.remove(&key);
        }
    }
}

/// Keeps the replica's reports coming.
fn pin_cursor(delivery: &Delivery, key: SegmentKey, segment: &Segment, node_id: NodeId) {
    let queue = delivery.get_queue(node_id);
    queue.cursors.lock().track_segment(key, segment.last_write_lsn).is_pinned = true;
}

/// Returns whether the replica holds the segment durably, with every record that has left the backlog.
fn is_replica_complete(
    delivery: &Delivery,
    key: SegmentKey,
    segment: &Segment,
    node_id: NodeId,
) -> bool {
    let queue = delivery.get_queue(node_id);
    let cursors = queue.cursors.lock();
    let min_durable_lsn = segment.trimmed_lsn.max(Lsn(1));
    cursors.by_segment.get(&key).is_some_and(|cursor| cursor.durable_lsn >= min_durable_lsn)
}
