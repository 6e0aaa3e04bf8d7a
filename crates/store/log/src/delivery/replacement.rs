//! Moves segment replicas: away from lost and draining storage nodes, and to the nodes that balance
//! the cluster. A move adds a replica, which delivery repairs from a peer like any that is behind.
//!
//! Invariant: a replica is removed only when all that remain are complete. A move's state is in the
//! catalog, so the next leader continues it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::atomic::Ordering,
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use pagefork_catalog::{Command, PartitionSettings, PlacementChange, Segment};
use pagefork_membership::Cluster;
use pagefork_protocol::{
    cluster::{NodeState, Ping},
    storage::SegmentStatus,
};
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
const MAX_CONCURRENT_REPAIRS: usize = 2048;
const MAX_CONCURRENT_MOVES: usize = 32;
/// A move that takes longer gives up its slot, and continues after those that are queued.
const MOVE_TIMEOUT: Duration = Duration::from_secs(120);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// A storage node that has heartbeats, but does not respond to this leader for this long, counts as lost.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(5 * 60);

struct Mover<'a> {
    partition: &'a Partition,
    delivery: &'a Delivery,
    /// From this node's map, with the storage nodes of every cell.
    settings: RwLock<PartitionSettings>,
    /// The nodes that have exceeded `DISCONNECTION_TIMEOUT`.
    disconnected_ids: RwLock<BTreeSet<NodeId>>,
}

pub(super) async fn run_replacements(
    partition: &Partition,
    delivery: &Delivery,
    cluster: &Cluster,
    partition_id: PartitionId,
) {
    let mover = Mover {
        partition,
        delivery,
        settings: RwLock::default(),
        disconnected_ids: RwLock::default(),
    };
    tokio::join!(biased; run_moves(&mover, cluster, partition_id), mover.probe_failing_nodes(cluster));
}

async fn run_moves(mover: &Mover<'_>, cluster: &Cluster, partition_id: PartitionId) {
    let (mut queue, mut active_keys) = (VecDeque::new(), FxHashSet::default());
    let mut moves = FuturesUnordered::new();
    let mut next_scan_time = Instant::now();
    loop {
        if mover.update_settings(cluster, partition_id)
            || mover.delivery.is_scan_requested.swap(false, Ordering::Relaxed)
            || Instant::now() >= next_scan_time
        {
            queue = mover.list_misplaced_segments().await;
            next_scan_time = Instant::now() + SCAN_INTERVAL;
        }
        while let Some((key, is_repair)) = queue.pop_front_if(|&mut (_, is_repair)| {
            moves.len() < if is_repair { MAX_CONCURRENT_REPAIRS } else { MAX_CONCURRENT_MOVES }
        }) {
            if active_keys.insert(key) {
                moves.push(async move { (key, is_repair, mover.move_replicas(key).await) });
            }
        }
        tokio::select! {
            biased;
            Some((key, is_repair, is_finished)) = moves.next() => {
                active_keys.remove(&key);
                queue.extend((!is_finished).then_some((key, is_repair)));
            }
            () = time::sleep(POLL_INTERVAL) => {}
        }
    }
}

impl Mover<'_> {
    /// The controller judges the nodes that it does not list as healthy.
    async fn probe_failing_nodes(&self, cluster: &Cluster) {
        let mut failure_times = BTreeMap::new();
        loop {
            time::sleep(PROBE_INTERVAL).await;
            for (&node_id, queue) in self.delivery.queues.read().iter() {
                if queue.is_failing.load(Ordering::Relaxed) {
                    failure_times.entry(node_id).or_insert_with(Instant::now);
                }
            }
            let map = cluster.get_map();
            failure_times
                .retain(|&id, _| map.get_node(id).is_some_and(|it| it.state == NodeState::Healthy));
            let probe_node = async |(node_id, failure_time): (NodeId, Instant)| {
                let response = time::timeout(PROBE_INTERVAL, cluster.send_to_node(node_id, &Ping));
                (!matches!(response.await, Ok(Ok(_)))).then_some((node_id, failure_time))
            };
            let failures = join_all(failure_times.into_iter().map(probe_node)).await;
            failure_times = failures.into_iter().flatten().collect();
            let disconnected_ids: BTreeSet<_> = (failure_times.iter())
                .filter_map(|(&id, time)| (time.elapsed() >= DISCONNECTION_TIMEOUT).then_some(id))
                .collect();
            if *self.disconnected_ids.read() != disconnected_ids {
                tracing::warn!(
                    ?disconnected_ids,
                    "the storage nodes that only the log cannot reach have changed"
                );
                *self.disconnected_ids.write() = disconnected_ids;
                // Makes `update_settings` read the map again.
                self.settings.write().map_version = 0;
            }
        }
    }

    /// Returns whether the storage nodes have changed.
    fn update_settings(&self, cluster: &Cluster, partition_id: PartitionId) -> bool {
        let (map, mut settings) = (cluster.get_map(), self.settings.write());
        // With an older map than the previous leader's, this one would undo its moves.
        let installed_version = self.partition.machine.0.read().catalog.get_settings().map_version;
        if map.version == settings.map_version || map.version < installed_version {
            return false;
        }
        let mut new_settings = PartitionSettings::from_map(&map, partition_id);
        for node in &mut new_settings.storage_nodes {
            if self.disconnected_ids.read().contains(&node.id) {
                node.state = NodeState::Lost;
            }
        }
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

    /// Returns `false` after `MOVE_TIMEOUT`.
    async fn move_replicas(&self, key: SegmentKey) -> bool {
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
        Instant::now() < deadline
    }

    fn get_segment(&self, key: SegmentKey) -> Option<Segment> {
        self.partition.machine.0.read().catalog.get_segment(key).cloned()
    }

    fn plan_change(&self, key: SegmentKey, segment: &Segment) -> Option<PlacementChange> {
        let change = self.settings.read().plan_placement_change(key, segment)?.change;
        let PlacementChange::KeepReplicas { replicas, .. } = &change else { return Some(change) };
        Some(self.plan_without_stuck_replicas(key, segment, replicas).unwrap_or(change))
    }

    /// A removal waits for all of `kept_ids`, but an incomplete replica on a disk that accepts no write
    /// stays incomplete. Returns the step that moves such replicas too, as if their nodes were draining,
    /// unless that would reduce the segment's failure domains.
    fn plan_without_stuck_replicas(
        &self,
        key: SegmentKey,
        segment: &Segment,
        kept_ids: &[NodeId],
    ) -> Option<PlacementChange> {
        let (stuck_ids, other_ids): (Vec<NodeId>, Vec<_>) =
            kept_ids.iter().partition(|&&node_id| {
                self.delivery.is_node_unwritable(node_id)
                    && segment.list_serving_replicas().contains(&node_id)
                    && (self.get_status(key, segment, node_id))
                        .is_some_and(|status| !status.is_complete(segment.trimmed_lsn))
            });
        if stuck_ids.is_empty() {
            return None;
        }
        let (mut settings, mut is_optional) = (self.settings.read().clone(), false);
        for node in settings.storage_nodes.iter_mut().filter(|node| stuck_ids.contains(&node.id)) {
            is_optional |= !node.assignment.is_draining;
            (node.assignment.is_draining, node.assignment.is_disk_full) = (true, true);
        }
        let count_domains = |node_ids: &[NodeId]| {
            let nodes = settings.storage_nodes.iter().filter(|node| node_ids.contains(&node.id));
            BTreeSet::from_iter(nodes.map(|node| &node.failure_domain)).len()
        };
        let change = settings.plan_placement_change(key, segment)?.change;
        let keeps_domains = match &change {
            PlacementChange::AddReplica(new_id) => {
                count_domains(&[&other_ids[..], &[*new_id]].concat()) > count_domains(&other_ids)
            }
            PlacementChange::KeepReplicas { replicas, .. } => {
                count_domains(replicas) >= count_domains(kept_ids)
            }
        };
        (keeps_domains || !is_optional).then_some(change)
    }

    /// Keeps the replica's reports coming.
    fn pin_cursor(&self, key: SegmentKey, segment: &Segment, node_id: NodeId) {
        let queue = self.delivery.get_queue(node_id);
        queue.cursors.lock().track_segment(key, segment.last_write_lsn).is_pinned = true;
    }

    /// Returns whether the replica holds the segment durably, with every record that has left the backlog.
    fn is_replica_complete(&self, key: SegmentKey, segment: &Segment, node_id: NodeId) -> bool {
        self.get_status(key, segment, node_id)
            .is_some_and(|status| status.is_complete(segment.trimmed_lsn))
    }

    /// Returns the replica's last report, if it is evidence for the segment's current placement.
    fn get_status(
        &self,
        key: SegmentKey,
        segment: &Segment,
        node_id: NodeId,
    ) -> Option<SegmentStatus> {
        let queue = self.delivery.get_queue(node_id);
        let cursors = queue.cursors.lock();
        cursors.by_segment.get(&key)?.report.get_current_status(segment)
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
