//! Chooses the replicas of a log partition, and the partition of a new tenant.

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

/// Places the next partition on healthy log nodes.
pub(super) fn place_partition(map: &ClusterMap, replica_count: u32) -> Option<PartitionInfo> {
    Some(PartitionInfo {
        id: PartitionId(map.partitions.last().map_or(0, |partition| partition.id.0) + 1),
        replicas: add_replicas(map, Vec::new(), replica_count)?,
    })
}

/// Returns the partition's replicas with one lost node replaced, if a spare node exists. Without a
/// healthy majority the group cannot change its members, and it needs the old ones to return.
pub(super) fn replace_lost_replica(
    map: &ClusterMap,
    partition: &PartitionInfo,
) -> Option<Vec<NodeId>> {
    let mut replicas: Vec<_> =
        partition.replicas.iter().filter_map(|&id| map.get_node(id)).collect();
    replicas.remove(replicas.iter().position(|node| node.state == NodeState::Lost)?);
    if !has_healthy_majority(map, partition) {
        return None;
    }
    add_replicas(map, replicas, partition.replicas.len() as u32)
}

/// The first replica goes to the node that leads the fewest partitions. Each other one goes to the
/// least used failure domain, and there to the node with the fewest replicas.
fn add_replicas<'a>(
    map: &'a ClusterMap,
    mut replicas: Vec<&'a NodeInfo>,
    replica_count: u32,
) -> Option<Vec<NodeId>> {
    let mut loads = FxHashMap::<NodeId, NodeLoad>::default();
    for (index, &node_id) in
        map.partitions.iter().flat_map(|partition| partition.replicas.iter().enumerate())
    {
        let load = loads.entry(node_id).or_default();
        load.leader_count += usize::from(index == 0);
        load.replica_count += 1;
    }

    let max_replicas_per_domain = get_max_replicas_per_domain(replica_count);
    while replicas.len() < replica_count as usize {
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
    Some(replicas.iter().map(|node| node.id).collect())
}

fn has_healthy_majority(map: &ClusterMap, partition: &PartitionInfo) -> bool {
    let replicas = partition.replicas.iter().filter_map(|&node_id| map.get_node(node_id));
    replicas.filter(|node| node.state == NodeState::Healthy).count() * 2 > partition.replicas.len()
}

/// Returns the partition with the fewest tenants, preferring those with a healthy majority.
pub(super) fn choose_partition(
    map: &ClusterMap,
    tenant_counts: &OrdMap<PartitionId, u64>,
) -> Option<PartitionId> {
    let partition = map.partitions.iter().min_by_key(|partition| {
        (
            !has_healthy_majority(map, partition),
            tenant_counts.get(&partition.id).copied().unwrap_or(0),
        )
    })?;
    Some(partition.id)
}
