//! Moves the replicas and leaders of log partitions: away from lost and draining nodes, and from
//! nodes with more load for their capacity to nodes with less.
//!
//! A move takes two changes of the map. The first lists the new node before the one that it replaces, which
//! comes last. The partition's leader swaps the two voters, and the second change drops one node. Invariants:
//! - A voter leaves the list only once the leader has confirmed that all the others are voters, and
//!   that each of them with heartbeats has caught up.
//! - A partition has one move at a time, fenced by the version of its entry.

mod lost_moves;

use std::{cmp::Reverse, time::Duration};

use futures_util::future::join_all;
use pagefork_protocol::cluster::{
    ClusterMap, GetPartitionStatus, GroupStatus, NodeInfo, NodeRole, NodeState, PartitionInfo,
};
use pagefork_types::NodeId;
use tokio::time;

use crate::{
    Controller, LogCapacities,
    state::{Command, LogNodeLoad, LogNodeLoads, can_join_replicas, has_domain_excess},
};

const STEP_INTERVAL: Duration = Duration::from_millis(500);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Applies to moves that only balance the load, across the cluster.
const MAX_BALANCING_MOVES: usize = 8;
/// The moves in progress of the partitions that list one node, above which it receives no other.
const MAX_MOVES_PER_NODE: usize = 2;

/// What to do with one partition, if its leader's status allows it.
#[derive(Debug)]
enum Step {
    /// Replaces a replica that cannot stay.
    Replace(Vec<NodeId>),
    /// Moves a replica or the leader of a partition that is in order.
    Balance(Vec<NodeId>),
    Finish,
}

impl Controller {
    /// Runs on the leader.
    pub(crate) async fn move_partitions(&self) {
        tokio::join!(biased; self.perform_moves(), self.restore_lost_moves());
    }

    async fn perform_moves(&self) {
        let mut maps = self.state_machine.subscribe_to_map();
        let mut capacities = self.log_capacities.subscribe();
        loop {
            time::sleep(STEP_INTERVAL).await;
            let map = maps.borrow_and_update().clone();
            let steps = plan_steps(&map, capacities.borrow_and_update().clone());
            if steps.is_empty() {
                tokio::select! {
                    biased;
                    _ = maps.changed() => {}
                    _ = capacities.changed() => {}
                }
            }
            let perform_step =
                |(index, step)| self.perform_step(&map, &map.partitions[index], step);
            join_all(steps.into_iter().map(perform_step)).await;
        }
    }

    /// After a failure, the next round plans the step again.
    async fn perform_step(&self, map: &ClusterMap, partition: &PartitionInfo, step: Step) {
        let PartitionInfo { id: partition_id, version, .. } = *partition;
        let request = GetPartitionStatus { partition_id };
        let response = self.cluster.query_partition(partition_id, &request);
        if let Ok(Ok(status)) = time::timeout(STATUS_TIMEOUT, response).await
            && let Some(replicas) = approve_step(map, partition, step, &status)
        {
            tracing::info!(%partition_id, old = ?partition.replicas, new = ?replicas, "moving a partition");
            let _ =
                self.group.propose(Command::SetReplicas { partition_id, version, replicas }).await;
        }
    }
}

fn list_replicas<'a>(map: &'a ClusterMap, partition: &PartitionInfo) -> Vec<&'a NodeInfo> {
    partition.replicas.iter().filter_map(|&node_id| map.get_node(node_id)).collect()
}

fn is_moving(map: &ClusterMap, partition: &PartitionInfo) -> bool {
    partition.replicas.len() > map.log_replica_count as usize
}

/// Returns each step with the index of its partition. Each assumes that the earlier ones succeed.
fn plan_steps(map: &ClusterMap, capacities: LogCapacities) -> Vec<(usize, Step)> {
    let mut planner = Planner { map: map.clone(), loads: LogNodeLoads::compute(map), capacities };
    let (moving_indexes, mut idle_indexes): (Vec<_>, Vec<_>) =
        (0..map.partitions.len()).partition(|&index| is_moving(map, &map.partitions[index]));
    let mut steps: Vec<_> = moving_indexes.into_iter().map(|index| (index, Step::Finish)).collect();
    idle_indexes.retain(|&index| {
        let Some(replicas) = planner.plan_replacement(&map.partitions[index]) else { return true };
        planner.assume_replicas(index, &replicas);
        steps.push((index, Step::Replace(replicas)));
        false
    });
    for index in idle_indexes {
        if steps.len() < MAX_BALANCING_MOVES
            && let Some(replicas) = planner.plan_balancing(&map.partitions[index])
        {
            planner.assume_replicas(index, &replicas);
            steps.push((index, Step::Balance(replicas)));
        }
    }
    steps
}

struct Planner {
    map: ClusterMap,
    loads: LogNodeLoads,
    capacities: LogCapacities,
}

impl Planner {
    fn assume_replicas(&mut self, index: usize, replicas: &[NodeId]) {
        self.map.partitions[index].replicas = replicas.to_vec();
        self.loads = LogNodeLoads::compute(&self.map);
    }

    fn plan_replacement(&self, partition: &PartitionInfo) -> Option<Vec<NodeId>> {
        let replicas = list_replicas(&self.map, partition);
        let mut old_nodes = replicas.clone();
        old_nodes.retain(|node| {
            node.state == NodeState::Lost
                || node.assignment.is_draining
                || has_domain_excess(&self.map, node, &replicas)
        });
        old_nodes.sort_by_key(|node| node.state == NodeState::Healthy);
        old_nodes.into_iter().find_map(|old_node| self.plan_move(&replicas, old_node, None))
    }

    /// Returns whether moving `weight` lowers the sum over all nodes of the squared weight divided by the capacity.
    /// That sum is lowest when the weights are proportional to the capacities.
    fn is_improvement(
        &self,
        weight: u32,
        nodes: [&NodeInfo; 2],
        get_weight: fn(LogNodeLoad) -> u32,
    ) -> bool {
        let [old_weight, new_weight] = nodes.map(|node| get_weight(self.loads.get_load(node)));
        let [Some(old_capacity), Some(new_capacity)] =
            nodes.map(|node| self.capacities.get(&node.id))
        else {
            return false;
        };
        (2 * new_weight + weight) * old_capacity < (2 * old_weight - weight) * new_capacity
    }

    /// Scales `weight` to that of a node with one worker thread, in thousandths.
    fn scale_weight(&self, node: &NodeInfo, weight: u32) -> u32 {
        weight * 1000 / self.capacities.get(&node.id).unwrap_or(&1)
    }

    /// Every step improves the replica weights, or keeps them and improves the leader weights, so balancing ends.
    fn plan_balancing(&self, partition: &PartitionInfo) -> Option<Vec<NodeId>> {
        let replicas = list_replicas(&self.map, partition);
        if !replicas.iter().all(|node| node.is_assignable()) {
            return None;
        }
        let weight = LogNodeLoads::get_weight(partition);
        let get_load = |node| self.loads.get_load(node);
        let move_replica = || {
            // Among equally loaded nodes, a follower moves before the leader.
            let mut old_nodes: Vec<_> = replicas.iter().copied().rev().collect();
            old_nodes.sort_by_key(|node| {
                Reverse(self.scale_weight(node, get_load(node).replica_weight))
            });
            old_nodes
                .into_iter()
                .find_map(|old_node| self.plan_move(&replicas, old_node, Some(weight)))
        };
        let move_leader = || {
            let (index, _) = (replicas.iter().enumerate())
                .filter(|(_, node)| {
                    self.is_improvement(weight, [replicas[0], node], |it| it.leader_weight)
                })
                .min_by_key(|(_, node)| {
                    self.scale_weight(node, get_load(node).leader_weight + weight)
                })?;
            let mut node_ids = partition.replicas.clone();
            node_ids.swap(0, index);
            Some(node_ids)
        };
        move_replica().or_else(move_leader)
    }

    /// Returns the list that replaces `old_node` with the least loaded node. With `balancing_weight`, the move must
    /// be an improvement. A node that is low on space is the last choice, and only without `balancing_weight`.
    fn plan_move(
        &self,
        replicas: &[&NodeInfo],
        old_node: &NodeInfo,
        balancing_weight: Option<u32>,
    ) -> Option<Vec<NodeId>> {
        let map = &self.map;
        let mut nodes: Vec<_> =
            replicas.iter().copied().filter(|it| it.id != old_node.id).collect();
        let count_moves = |node: &NodeInfo| {
            let moving_partitions = map.partitions.iter().filter(|it| is_moving(map, it));
            moving_partitions.filter(|partition| partition.replicas.contains(&node.id)).count()
        };
        let candidates = map.list_nodes(NodeRole::Log).filter(|node| {
            balancing_weight.is_none_or(|weight| {
                !node.assignment.is_disk_full
                    && self.is_improvement(weight, [old_node, node], |it| it.replica_weight)
            }) && node.id != old_node.id
                && can_join_replicas(map, node, &nodes)
                && count_moves(node) < MAX_MOVES_PER_NODE
        });
        nodes.extend([
            candidates.min_by_key(|it| {
                let weight = self.loads.get_load(it).replica_weight + balancing_weight.unwrap_or(1);
                (it.assignment.is_disk_full, self.scale_weight(it, weight))
            })?,
            old_node,
        ]);
        Some(nodes.iter().map(|node| node.id).collect())
    }
}

/// Returns the partition's next list of replicas, if the step is safe now.
fn approve_step(
    map: &ClusterMap,
    partition: &PartitionInfo,
    step: Step,
    status: &GroupStatus,
) -> Option<Vec<NodeId>> {
    let mut replicas = list_replicas(map, partition);
    let is_voter = |node: &NodeInfo| status.voters.contains(&node.descriptor.address);
    let is_ready = |node: &NodeInfo| status.ready_voters.contains(&node.descriptor.address);
    // The node that the previous move dropped has left the group.
    let has_converged =
        replicas.iter().filter(|node| is_voter(node)).count() == status.voters.len();
    match step {
        Step::Replace(node_ids) => {
            // If a move is cancelled just as its swap commits, a failed node never becomes a voter again.
            let old_node = map.get_node(*node_ids.last()?)?;
            (has_converged || (!is_voter(old_node) && old_node.state != NodeState::Healthy))
                .then_some(node_ids)
        }
        Step::Balance(node_ids) => {
            (has_converged && replicas.iter().all(|node| is_ready(node))).then_some(node_ids)
        }
        Step::Finish => {
            let (old_node, new_nodes) = replicas.split_last()?;
            if !is_voter(old_node) && new_nodes.iter().all(|node| is_voter(node)) {
                return Some(new_nodes.iter().map(|node| node.id).collect());
            }
            let (target, staying_nodes) = new_nodes.split_last()?;
            let has_alternative = map.list_nodes(NodeRole::Log).any(|node| {
                node.id != old_node.id
                    && !node.assignment.is_disk_full
                    && can_join_replicas(map, node, staying_nodes)
            });
            let has_failed = |node: &NodeInfo| {
                let is_unusable_target = node.id == target.id
                    && (node.assignment.is_draining
                        || (node.assignment.is_disk_full && has_alternative));
                (node.state != NodeState::Healthy || is_unusable_target) && !is_ready(node)
            };
            // The last of several equal nodes is the one that the move set out to replace.
            let (index, _) = (replicas.iter().enumerate())
                .max_by_key(|(_, node)| (has_failed(node), has_failed(node) && !is_voter(node)))?;
            let dropped_node = replicas.remove(index);
            let is_safe = (has_failed(dropped_node) && !is_voter(dropped_node))
                || (replicas.iter().all(|it| is_ready(it) || (is_voter(it) && has_failed(it)))
                    && replicas.iter().filter(|node| is_ready(node)).count() * 2 > replicas.len());
            is_safe.then(|| replicas.iter().map(|node| node.id).collect())
        }
    }
}

#[cfg(test)]
mod tests;
