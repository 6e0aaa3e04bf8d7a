//! Turns the load reports of heartbeats into the few changes that the map publishes.
//!
//! Invariant: a steady load causes no change, also while partitions move. Every threshold has
//! hysteresis.

use std::{collections::BTreeMap, time::Duration};

use futures_util::future::join_all;
use pagefork_protocol::cluster::{ClusterMap, NodeInfo, NodeLoad, NodeRole};
use pagefork_types::{CellId, NodeId, PartitionId};
use tokio::time::{self, Instant};

use crate::{
    Controller,
    state::{Command, LoadChange},
};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const CHECKS_PER_PARTITION_UPDATE: u64 = 5;
/// A partition keeps its published rate through a shorter pause in its load, so that a load in bursts
/// does not move replicas back and forth.
const UPDATES_BEFORE_RATE_DECREASE: u32 = 60;
/// Leaves time to move segments and to delete their old replicas between two steps.
const CHECKS_PER_OFFLOAD_STEP: u64 = 30;
const OFFLOAD_STEP_PERCENT: u8 = 10;
const MAX_OFFLOADED_PERCENT: u8 = 90;
/// A partition with less load is published as idle.
const MIN_PUBLISHED_REQUEST_RATE: f64 = 200.0;
/// The rates divide the query nodes, so the published one must not be far below the measured one.
const MAX_RATE_EXCESS: f64 = 1.15;
const FULL_DISK_SHARE: f64 = 0.85;
const NOT_FULL_DISK_SHARE: f64 = 0.80;
/// A storage node below both limits is never offloaded.
const MIN_OFFLOAD_DISK_SHARE: f64 = 0.5;
const MIN_OFFLOAD_READ_RATE: f64 = 10_000.0;
/// The multiples of its cell's mean above which a node is offloaded, and below which it is reloaded.
const OFFLOAD_RATIO: f64 = 1.4;
const RELOAD_RATIO: f64 = 1.0;

/// The first and the latest value of each counter in the current window.
struct Counters<K>(BTreeMap<K, [(Instant, u64); 2]>);

impl<K> Default for Counters<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Copy + Ord> Counters<K> {
    fn record_count(&mut self, key: K, count: u64, now: Instant) {
        self.0.entry(key).or_insert([(now, count); 2])[1] = (now, count);
    }

    /// Returns the rates per second, and starts the next window.
    fn take_rates(&mut self) -> BTreeMap<K, f64> {
        let mut rates = BTreeMap::new();
        for (&key, [first, latest]) in &mut self.0 {
            // A counter decreases when its node restarts.
            if latest.0 > first.0 && latest.1 >= first.1 {
                rates.insert(key, (latest.1 - first.1) as f64 / (latest.0 - first.0).as_secs_f64());
            }
            *first = *latest;
        }
        rates
    }
}

#[derive(Default)]
pub(crate) struct LoadTracker {
    request_counts: Counters<(PartitionId, NodeId)>,
    /// The consecutive updates in which a partition had less than half of its published rate.
    low_rate_update_counts: BTreeMap<PartitionId, u32>,
    page_read_counts: Counters<NodeId>,
    /// Whether each log or storage node has too little space to be a move's target.
    low_space_flags: BTreeMap<NodeId, bool>,
    disk_shares: BTreeMap<NodeId, f64>,
}

impl LoadTracker {
    pub fn record_load(&mut self, node_id: NodeId, load: NodeLoad, now: Instant) {
        match load {
            NodeLoad::Log { request_counts, is_space_low, .. } => {
                self.low_space_flags.insert(node_id, is_space_low);
                for (partition_id, count) in request_counts {
                    self.request_counts.record_count((partition_id, node_id), count, now);
                }
            }
            NodeLoad::Storage {
                used_bytes,
                available_bytes,
                lacks_move_space,
                page_read_count,
            } => {
                self.low_space_flags.insert(node_id, lacks_move_space);
                let capacity_bytes = used_bytes.saturating_add(available_bytes).max(1);
                self.disk_shares.insert(node_id, used_bytes as f64 / capacity_bytes as f64);
                self.page_read_counts.record_count(node_id, page_read_count, now);
            }
        }
    }

    fn list_changes(&mut self, map: &ClusterMap, check_count: u64) -> Vec<LoadChange> {
        let mut changes = Vec::new();
        if check_count.is_multiple_of(CHECKS_PER_PARTITION_UPDATE) {
            changes = self.list_partition_changes(map);
        }
        let mut offloaded_percents = BTreeMap::new();
        if check_count.is_multiple_of(CHECKS_PER_OFFLOAD_STEP) {
            offloaded_percents = self.plan_offloading(map);
        }
        // A storage node that has refused a large copy may be the only possible target of smaller ones.
        let other_targets = map.list_nodes(NodeRole::Storage).filter(|node| {
            node.is_assignable()
                && !node.assignment.is_disk_full
                && self.low_space_flags.get(&node.id) != Some(&true)
        });
        let has_other_targets = other_targets.count() >= map.storage_replica_count as usize;
        for NodeInfo { id: node_id, assignment, descriptor, .. } in &map.nodes {
            let Some(&is_space_low) = self.low_space_flags.get(node_id) else { continue };
            let is_space_low =
                is_space_low && (has_other_targets || descriptor.role == NodeRole::Log);
            let disk_share = self.disk_shares.get(node_id).copied().unwrap_or_default();
            let limit = if assignment.is_disk_full { NOT_FULL_DISK_SHARE } else { FULL_DISK_SHARE };
            let old_values = (assignment.is_disk_full, assignment.offloaded_percent);
            let new_values @ (is_disk_full, offloaded_percent) = (
                is_space_low || disk_share > limit,
                *offloaded_percents.get(node_id).unwrap_or(&old_values.1),
            );
            if new_values != old_values {
                let node_id = *node_id;
                changes.push(LoadChange::StorageNode { node_id, is_disk_full, offloaded_percent });
            }
        }
        changes
    }

    fn list_partition_changes(&mut self, map: &ClusterMap) -> Vec<LoadChange> {
        let mut rates = BTreeMap::<PartitionId, f64>::new();
        for ((partition_id, _), rate) in self.request_counts.take_rates() {
            // Successive leaders measure the same load, each in its part of the window.
            let max_rate = rates.entry(partition_id).or_default();
            *max_rate = max_rate.max(rate);
        }
        let create_change = |(partition_id, rate): (PartitionId, f64)| {
            let old_rate = f64::from(map.get_partition(partition_id)?.requests_per_second);
            let new_rate = if rate < MIN_PUBLISHED_REQUEST_RATE { 0.0 } else { rate };
            let requests_per_second = new_rate as u32;
            let low_count = self.low_rate_update_counts.entry(partition_id).or_default();
            *low_count = if rate < old_rate / 2.0 { *low_count + 1 } else { 0 };
            (new_rate > old_rate * MAX_RATE_EXCESS || *low_count >= UPDATES_BEFORE_RATE_DECREASE)
                .then_some(LoadChange::Partition { partition_id, requests_per_second })
        };
        rates.into_iter().filter_map(create_change).collect()
    }

    /// Returns the next `offloaded_percent` of each storage node that has reported its load.
    fn plan_offloading(&mut self, map: &ClusterMap) -> BTreeMap<NodeId, u8> {
        let read_rates = self.page_read_counts.take_rates();
        let mut cells = BTreeMap::<CellId, Vec<(&NodeInfo, [f64; 2])>>::new();
        for node in map.list_nodes(NodeRole::Storage).filter(|node| node.is_assignable()) {
            if let Some((&share, &rate)) =
                self.disk_shares.get(&node.id).zip(read_rates.get(&node.id))
            {
                cells.entry(node.assignment.cell_id).or_default().push((node, [share, rate]));
            }
        }
        let mut percents = BTreeMap::new();
        for nodes in cells.values().filter(|it| it.len() > map.storage_replica_count as usize) {
            let get_mean =
                |index: usize| nodes.iter().map(|it| it.1[index]).sum::<f64>() / nodes.len() as f64;
            let (mean_share, mean_rate) = (get_mean(0), get_mean(1));
            let max_share =
                (mean_share * OFFLOAD_RATIO).clamp(MIN_OFFLOAD_DISK_SHARE, FULL_DISK_SHARE);
            let max_rate = (mean_rate * OFFLOAD_RATIO).max(MIN_OFFLOAD_READ_RATE);
            for &(node, [share, rate]) in nodes {
                let percent = node.assignment.offloaded_percent;
                let has_room = share
                    < (mean_share * RELOAD_RATIO).max(MIN_OFFLOAD_DISK_SHARE / 2.0)
                    && rate < (mean_rate * RELOAD_RATIO).max(MIN_OFFLOAD_READ_RATE / 2.0);
                if share > max_share.max(mean_share * 1.1) || rate > max_rate {
                    let percent = (percent + OFFLOAD_STEP_PERCENT).min(MAX_OFFLOADED_PERCENT);
                    percents.insert(node.id, percent);
                } else if has_room {
                    percents.insert(node.id, percent.saturating_sub(OFFLOAD_STEP_PERCENT));
                }
            }
        }
        percents
    }
}

impl Controller {
    /// Runs on the leader.
    pub(crate) async fn publish_loads(&self) {
        *self.load_tracker.lock() = LoadTracker::default();
        for check_count in 1.. {
            time::sleep(CHECK_INTERVAL).await;
            let changes =
                self.load_tracker.lock().list_changes(&self.cluster.get_map(), check_count);
            // After an error, a later check finds the same difference.
            join_all(changes.into_iter().map(|it| self.group.propose(Command::ChangeLoad(it))))
                .await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::tests::Fixture;

    /// Log node 1 leads partition 1. Storage nodes 2 to 5 have disks of 100 bytes.
    struct Trial {
        fixture: Fixture,
        tracker: LoadTracker,
        start: Instant,
        check_count: u64,
        counts: [u64; 2],
        /// Returns the node that reports the partition in a check.
        get_leader_id: fn(u64) -> u32,
    }

    impl Trial {
        fn new() -> Self {
            let mut fixture = Fixture::new(1, None);
            fixture.add_log_nodes(&["a"]);
            for name in ["a", "b", "c", "d"] {
                fixture.register_node(NodeRole::Storage, name, name).unwrap();
            }
            let (tracker, start) = (LoadTracker::default(), Instant::now());
            Self { fixture, tracker, start, check_count: 0, counts: [0; 2], get_leader_id: |_| 1 }
        }

        /// The arguments apply to the partition and to node 2. Returns the number of changes.
        fn run_minute(&mut self, request_rate: u64, read_rate: u64, used_bytes: u64) -> usize {
            let mut change_count = 0;
            for _ in 0..60 {
                self.check_count += 1;
                self.counts = [self.counts[0] + request_rate, self.counts[1] + read_rate];
                let now = self.start + CHECK_INTERVAL * self.check_count as u32;
                let request_counts = vec![(PartitionId(1), self.counts[0])];
                let leader_id = NodeId((self.get_leader_id)(self.check_count));
                self.tracker.record_load(
                    leader_id,
                    NodeLoad::Log { request_counts, is_space_low: false, worker_count: 1 },
                    now,
                );
                for id in 2..=5 {
                    let (used_bytes, page_read_count) =
                        if id == 2 { (used_bytes, self.counts[1]) } else { (30, 0) };
                    let available_bytes = 100 - used_bytes;
                    let load = NodeLoad::Storage {
                        used_bytes,
                        available_bytes,
                        lacks_move_space: false,
                        page_read_count,
                    };
                    self.tracker.record_load(NodeId(id), load, now);
                }
                for change in self.tracker.list_changes(self.fixture.get_map(), self.check_count) {
                    change_count += 1;
                    self.fixture.apply_command(Command::ChangeLoad(change)).unwrap();
                }
            }
            change_count
        }

        fn get_published_load(&self) -> (u32, bool, u8) {
            let map = self.fixture.get_map();
            let assignment = map.nodes[1].assignment;
            let rate = map.partitions[0].requests_per_second;
            (rate, assignment.is_disk_full, assignment.offloaded_percent)
        }
    }

    #[test]
    fn publish_only_large_changes_of_a_partition() {
        let mut trial = Trial::new();
        let change_counts = [150, 9000, 10_000, 6000].map(|it| trial.run_minute(it, 100, 30));
        assert_eq!(change_counts, [0, 1, 0, 0]);
        assert_eq!([100; 5].map(|it| trial.run_minute(it, 100, 30)), [0, 0, 0, 0, 1]);
        assert_eq!(trial.get_published_load().0, 0);
    }

    #[test]
    fn keep_the_rate_of_a_partition_whose_leader_changes() {
        let mut trial = Trial::new();
        trial.get_leader_id = |check_count| [1, 6, 7][(check_count / 13 % 3) as usize];
        assert_eq!([9000; 10].map(|it| trial.run_minute(it, 100, 30)).iter().sum::<usize>(), 1);
        assert_eq!(trial.get_published_load().0, 9000);
    }

    #[test]
    fn keep_the_rate_of_a_partition_between_bursts() {
        let mut trial = Trial::new();
        let change_counts = [9000, 0, 0, 0, 9000, 0, 0, 0].map(|it| trial.run_minute(it, 100, 30));
        assert_eq!(change_counts, [1, 0, 0, 0, 0, 0, 0, 0]);
    }

    #[test]
    fn offload_a_storage_node_while_it_is_fuller_or_busier_than_its_cell() {
        let mut trial = Trial::new();
        for (read_rate, used_bytes, expected_load) in [
            (0, 90, (0, true, 20)),
            (0, 82, (0, true, 40)),
            (0, 40, (0, false, 40)),
            (50_000, 20, (0, false, 60)),
            (0, 20, (0, false, 40)),
        ] {
            trial.run_minute(0, read_rate, used_bytes);
            assert_eq!(trial.get_published_load(), expected_load, "used_bytes={used_bytes}");
        }
    }
}
