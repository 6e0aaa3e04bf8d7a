//! Chooses the replicas of a new log partition, and the partition of a new tenant.

use std::collections::BTreeSet;

use imbl::OrdMap;
use pagefork_protocol::cluster::{ClusterMap, NodeInfo, NodeRole, NodeState, PartitionInfo};
use pagefork_types::{NodeId, PartitionId, Result, TenantId, ensure, error};
use rustc_hash::FxHashMap;

/// A partition weighs as much as one more idle partition for this much load.
const REQUESTS_PER_WEIGHT: u32 = 2000;
/// A partition takes no new tenants while its load exceeds twice the mean by this much.
const MIN_HOT_EXCESS_REQUESTS: u64 = 5000;

/// With three or more replicas, the loss of one failure domain leaves a majority.
pub(super) fn get_max_replicas_per_domain(replica_count: u32) -> usize {
    ((replica_count as usize - 1) / 2).max(1)
}

fn count_domain_replicas(node: &NodeInfo, replicas: &[&NodeInfo]) -> usize {
    let domain = &node.descriptor.failure_domain;
    replicas.iter().filter(|replica| replica.descriptor.failure_domain == *domain).count()
}

/// Returns whether `node` may hold a partition together with `replicas`.
pub(crate) fn can_join_replicas(map: &ClusterMap, node: &NodeInfo, replicas: &[&NodeInfo]) -> bool {
    node.is_assignable()
        && replicas.iter().all(|replica| replica.id != node.id)
        && count_domain_replicas(node, replicas)
            < get_max_replicas_per_domain(map.log_replica_count)
}

/// Returns whether too many of `replicas`, which include `node`, are in its failure domain.
pub(crate) fn has_domain_excess(map: &ClusterMap, node: &NodeInfo, replicas: &[&NodeInfo]) -> bool {
    count_domain_replicas(node, replicas) > get_max_replicas_per_domain(map.log_replica_count)
}

/// The summed weights of the partitions that a log node leads, and of those that it holds.
#[derive(Clone, Copy, Default)]
pub(crate) struct LogNodeLoad {
    pub leader_weight: u32,
    pub replica_weight: u32,
    pub replica_count: usize,
}

/// The loads once the moves in progress have finished.
pub(crate) struct LogNodeLoads(FxHashMap<NodeId, LogNodeLoad>);

impl LogNodeLoads {
    pub fn compute(map: &ClusterMap) -> Self {
        let mut loads = FxHashMap::<NodeId, LogNodeLoad>::default();
        for partition in &map.partitions {
            let weight = Self::get_weight(partition);
            let replicas = partition.replicas.iter().take(map.log_replica_count as usize);
            for (index, &node_id) in replicas.enumerate() {
                let load = loads.entry(node_id).or_default();
                load.leader_weight += if index == 0 { weight } else { 0 };
                load.replica_weight += weight;
                load.replica_count += 1;
            }
        }
        Self(loads)
    }

    pub fn get_weight(partition: &PartitionInfo) -> u32 {
        1 + partition.requests_per_second / REQUESTS_PER_WEIGHT
    }

    pub fn get_load(&self, node: &NodeInfo) -> LogNodeLoad {
        self.0.get(&node.id).copied().unwrap_or_default()
    }
}

/// Returns the replicas of the next partition. The first goes to the node that leads the least. Each
/// other one goes to the least used failure domain, and there to the node that holds the least.
pub(super) fn place_partition(
    map: &ClusterMap,
    max_replicas_per_node: usize,
) -> Option<Vec<NodeId>> {
    let (loads, mut replicas) = (LogNodeLoads::compute(map), Vec::new());
    while replicas.len() < map.log_replica_count as usize {
        let candidates = map.list_nodes(NodeRole::Log).filter(|node| {
            can_join_replicas(map, node, &replicas)
                && loads.get_load(node).replica_count < max_replicas_per_node
        });
        replicas.push(candidates.min_by_key(|node| {
            let load = loads.get_load(node);
            let leader_weight = if replicas.is_empty() { load.leader_weight } else { 0 };
            (leader_weight, count_domain_replicas(node, &replicas), load.replica_weight)
        })?);
    }
    Some(replicas.iter().map(|node| node.id).collect())
}

/// Returns the partition with the fewest tenants, preferring those that are available and not hot.
pub(super) fn choose_partition(
    map: &ClusterMap,
    tenant_counts: &OrdMap<PartitionId, u64>,
    excluded_ids: &BTreeSet<PartitionId>,
) -> Option<PartitionId> {
    let total_rate: u64 = map.partitions.iter().map(|it| u64::from(it.requests_per_second)).sum();
    let hot_rate = 2 * total_rate / map.partitions.len().max(1) as u64 + MIN_HOT_EXCESS_REQUESTS;
    let candidates = map.partitions.iter().filter(|it| !excluded_ids.contains(&it.id));
    let partition = candidates.min_by_key(|partition| {
        let tenant_count = tenant_counts.get(&partition.id).copied();
        let replicas = partition.replicas.iter().filter_map(|&node_id| map.get_node(node_id));
        let healthy_count = replicas.filter(|node| node.state == NodeState::Healthy).count();
        (
            healthy_count * 2 <= partition.replicas.len(),
            // Old logs can choose an unfounded partition, whose founding takes every member.
            tenant_count.is_none() && healthy_count < partition.replicas.len(),
            u64::from(partition.requests_per_second) > hot_rate,
            tenant_count.unwrap_or(0),
        )
    })?;
    Some(partition.id)
}

/// Returns whether all of the partition's replicas are healthy, and none is moving or low on space.
pub(crate) fn is_partition_stable(map: &ClusterMap, partition: &PartitionInfo) -> bool {
    let mut nodes = partition.replicas.iter().filter_map(|&node_id| map.get_node(node_id));
    partition.replicas.len() == map.log_replica_count as usize
        && nodes.all(|node| node.is_assignable() && !node.assignment.is_disk_full)
}

/// Validates `requested_id`, or else returns the least loaded partition that does not hold the tenant.
pub(super) fn choose_move_target(
    map: &ClusterMap,
    tenant_counts: &OrdMap<PartitionId, u64>,
    tenant_id: TenantId,
    requested_id: Option<PartitionId>,
) -> Result<PartitionId> {
    if let Some(partition_id) = requested_id {
        ensure!(
            map.list_founded_partitions().any(|partition| partition.id == partition_id),
            InvalidArgument,
            "the cluster has no log partition with partition_id={partition_id}"
        );
        return Ok(partition_id);
    }
    let source_id = map.locate_tenant(tenant_id).partition_id;
    let candidates = map.list_founded_partitions().filter(|partition| partition.id != source_id);
    let target = candidates.min_by_key(|partition| {
        let tenant_count = tenant_counts.get(&partition.id).copied().unwrap_or(0);
        (!is_partition_stable(map, partition), partition.requests_per_second, tenant_count)
    });
    Ok(target.ok_or_else(|| error!(InvalidArgument, "the cluster has only one log partition"))?.id)
}
