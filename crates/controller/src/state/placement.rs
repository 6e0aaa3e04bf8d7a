//! Chooses the replicas of a new log partition, and the partition of a new tenant.

use imbl::OrdMap;
use pagefork_protocol::cluster::{ClusterMap, NodeInfo, NodeRole, NodeState, PartitionInfo};
use pagefork_types::{NodeId, PartitionId};
use rustc_hash::FxHashMap;

/// With three or more replicas, the loss of one failure domain leaves a majority.
pub(super) fn get_max_replicas_per_domain(replica_count: u32) -> usize {
    ((replica_count as usize - 1) / 2).max(1)
}

#[derive(Clone, Copy, Default)]
struct NodeLoad {
    leader_count: usize,
    replica_count: usize,
}

/// Places the next partition on healthy log nodes. The preferred leader is the node that leads the
/// fewest partitions. Followers go to the least used failure domain, then to the least loaded node.
pub(super) fn place_partition(map: &ClusterMap, replica_count: u32) -> Option<PartitionInfo> {
    let mut loads = FxHashMap::<NodeId, NodeLoad>::default();
    for (index, &node_id) in
        map.partitions.iter().flat_map(|partition| partition.replicas.iter().enumerate())
    {
        let load = loads.entry(node_id).or_default();
        load.leader_count += usize::from(index == 0);
        load.replica_count += 1;
    }

    let max_replicas_per_domain = get_max_replicas_per_domain(replica_count);
    let mut replicas: Vec<&NodeInfo> = Vec::new();
    for _ in 0..replica_count {
        let count_domain_replicas = |node: &NodeInfo| {
            let domain = &node.descriptor.failure_domain;
            replicas.iter().filter(|replica| replica.descriptor.failure_domain == *domain).count()
        };
        let candidates = map.list_nodes(NodeRole::Log).filter(|node| {
            node.state == NodeState::Healthy
                && replicas.iter().all(|replica| replica.id != node.id)
                && count_domain_replicas(node) < max_replicas_per_domain
        });
        replicas.push(candidates.min_by_key(|node| {
            let load = loads.get(&node.id).copied().unwrap_or_default();
            let rank =
                if replicas.is_empty() { load.leader_count } else { count_domain_replicas(node) };
            (rank, load.replica_count)
        })?);
    }
    Some(PartitionInfo {
        id: PartitionId(map.partitions.last().map_or(0, |partition| partition.id.0) + 1),
        replicas: replicas.iter().map(|node| node.id).collect(),
    })
}

/// Returns the partition with the fewest tenants, preferring those with a healthy majority.
pub(super) fn choose_partition(
    map: &ClusterMap,
    tenant_counts: &OrdMap<PartitionId, u64>,
) -> Option<PartitionId> {
    let is_healthy = |node_id: &&NodeId| {
        map.get_node(**node_id).is_some_and(|node| node.state == NodeState::Healthy)
    };
    let partition = map.partitions.iter().min_by_key(|partition| {
        let healthy_count = partition.replicas.iter().filter(is_healthy).count();
        let lacks_majority = healthy_count * 2 <= partition.replicas.len();
        (lacks_majority, tenant_counts.get(&partition.id).copied().unwrap_or(0))
    })?;
    Some(partition.id)
}
