//! Moves segment replicas: away from lost and draining storage nodes, and to the nodes that balance
//! the cluster. A move adds a replica, which delivery repairs from a peer like any that is behind.
//!
//! Invariant: a replica is removed only when all that remain are complete. A move's state is in the
//! catalog, so the next leader continues it.

use std::{collections::VecDeque, sync::atomic::Ordering, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_catalog::{Command, PartitionSettings, PlacementChange, Segment};
use pagefork_membership::Cluster;
use pagefork_types::{NodeId, PartitionId, SegmentKey};
use parking_lot::RwLock;
use rustc_hash::FxHashSet;
use tokio::time::{self, Instant};

use super::Delivery;
use crate::partition::Partition;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Finds the segments that the catalog placed with settings that were out of date.
const SCAN_INTERVAL: Duration = Duration::from_secs(60);
/// Storage nodes pace the copies themselves. These limits bound the backlog held for new replicas,
/// and the moves that a repair waits behind on a storage node.
const MAX_CONCURRENT_REPAIRS: usize = 128;
const MAX_CONCURRENT_MOVES: usize = 32;
/// A move that takes longer gives up its slot, and continues after the next scan.
const MOVE_TIMEOUT: Duration = Duration::from_secs(120);

struct Mover<'a> {
    partition: &'a Partition,
    delivery: &'a Delivery,
    /// From this node's map, with the storage nodes of every cell.
    settings: RwLock<PartitionSettings>,
}

pub(super) async fn run_replacements(
    partition: &Partition,
    delivery: &Delivery,
    cluster: &Cluster,
    partition_id: PartitionId,
) {
    let mover = Mover { partition, delivery, settings: RwLock::default() };
    let (mut queue, mut active_keys) = (VecDeque::new(), FxHashSet::default());
    let mut moves = FuturesUnordered::new();
    let mut next_scan_time = Instant::now();
    loop {
        if mover.update_settings(cluster, partition_id)
            || delivery.is_scan_requested.swap(false, Ordering::Relaxed)
            || Instant::now() >= next_scan_time
        {
            queue = mover.list_misplaced_segments().await;
            next_scan_time = Instant::now() + SCAN_INTERVAL;
        }
        while let Some((key, _)) = queue.pop_front_if(|&mut (_, is_repair)| {
            moves.len() < if is_repair { MAX_CONCURRENT_REPAIRS } else { MAX_CONCURRENT_MOVES }
        }) {
            if active_keys.insert(key) {
                moves.push(mover.move_replicas(key));
            }
        }
        tokio::select! {
            biased;
            Some(key) = moves.next() => drop(active_keys.remove(&key)),
            () = time::sleep(POLL_INTERVAL) => {}
        }
    }
}

impl Mover<'_> {
    /// Returns whether the storage nodes have changed.
    fn update_settings(&self, cluster: &Cluster, partition_id: PartitionId) -> bool {
        let (map, mut settings) = (cluster.get_map(), self.settings.write());
        // With an older map than the previous leader's, this one would undo its moves.
        let installed_version = self.partition.machine.0.read().catalog.get_settings().map_version;
        if map.version == settings.map_version || map.version < installed_version {
            return false;
        }
        let new_settings = PartitionSettings::from_map(&map, partition_id);
        !std::mem::replace(&mut *settings, new_settings).has_same_content(&settings)
    }

    /// Returns each segment that needs a change, and whether that is a repair. Repairs come first, then
    /// the moves that have begun.
    async fn list_misplaced_segments(&self) -> VecDeque<(SegmentKey, bool)> {
        let catalog = self.partition.machine.0.read().catalog.clone();
        let mut changes = Vec::new();
        for (key, segment) in catalog.list_segments() {
            if let Some(plan) = self.settings.read().plan_placement_change(key, segment) {
                let is_new = matches!(plan.change, PlacementChange::AddReplica(_));
                changes.push((!plan.is_repair, is_new, key));
            }
            tokio::task::coop::consume_budget().await;
        }
        changes.sort();
        changes.into_iter().map(|(is_optional, _, key)| (key, !is_optional)).collect()
    }

    /// Returns `key`.
    async fn move_replicas(&self, key: SegmentKey) -> SegmentKey {
        let deadline = Instant::now() + MOVE_TIMEOUT;
        let mut involved_ids = Vec::new();
        while Instant::now() < deadline
            && let Some(segment) = self.get_segment(key)
            && let Some(change) = self.plan_change(key, &segment)
        {
            involved_ids.extend(segment.replicas.iter().copied());
            involved_ids.sort();
            involved_ids.dedup();
            let is_ready = match &change {
                PlacementChange::AddReplica(_) => true,
                PlacementChange::KeepReplicas { replicas, .. } => {
                    replicas.iter().for_each(|&node_id| self.pin_cursor(key, &segment, node_id));
                    replicas.iter().all(|&node_id| self.is_replica_complete(key, &segment, node_id))
                }
            };
            let command =
                Command::ChangePlacement { segment: key, epoch: segment.placement_epoch, change };
            if !is_ready || self.partition.group.propose(command).await.is_err() {
                time::sleep(POLL_INTERVAL).await;
            }
        }
        self.release_cursors(key, &involved_ids);
        key
    }

    fn get_segment(&self, key: SegmentKey) -> Option<Segment> {
        self.partition.machine.0.read().catalog.get_segment(key).cloned()
    }

    fn plan_change(&self, key: SegmentKey, segment: &Segment) -> Option<PlacementChange> {
        Some(self.settings.read().plan_placement_change(key, segment)?.change)
    }

    /// Keeps the replica's reports coming.
    fn pin_cursor(&self, key: SegmentKey, segment: &Segment, node_id: NodeId) {
        let queue = self.delivery.get_queue(node_id);
        queue.cursors.lock().track_segment(key, segment.last_write_lsn).is_pinned = true;
    }

    /// Returns whether the replica holds the segment durably, with every record that has left the backlog.
    fn is_replica_complete(&self, key: SegmentKey, segment: &Segment, node_id: NodeId) -> bool {
        let queue = self.delivery.get_queue(node_id);
        let cursors = queue.cursors.lock();
        (cursors.by_segment.get(&key))
            .and_then(|cursor| cursor.report.get_current_status(segment))
            .is_some_and(|status| status.is_complete(segment.trimmed_lsn))
    }

    fn release_cursors(&self, key: SegmentKey, node_ids: &[NodeId]) {
        let state = self.partition.machine.0.read();
        let replicas = state.catalog.get_segment(key).map_or(&[][..], |segment| &segment.replicas);
        for node_id in node_ids {
            let queue = self.delivery.get_queue(*node_id);
            let cursors = &mut queue.cursors.lock().by_segment;
            if replicas.contains(node_id) {
                cursors.entry(key).and_modify(|cursor| cursor.is_pinned = false);
            } else {
                cursors.remove(&key);
            }
        }
    }
}
