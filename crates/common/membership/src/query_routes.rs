//! Divides the query nodes among the log partitions, in proportion to the partitions' load. A query
//! node then talks to few leaders, so its requests form large batches. See journal/measurements/separate-machines.md.

use std::{cmp::Reverse, collections::BinaryHeap};

use pagefork_protocol::cluster::{ClusterMap, NodeInfo, NodeRole, PartitionInfo};
use pagefork_types::{NodeId, PartitionId, TenantId, mix_bits};
use rustc_hash::FxHashMap;

pub(crate) const MIN_NODE_COUNT: usize = 2;
/// The load that an idle partition is assumed to have.
const MIN_REQUEST_RATE: u32 = 100;
/// A tenant gets one more of its partition's nodes for this much load on the partition. A node with one
/// core serves a few times as much.
const REQUESTS_PER_NODE: u32 = 250;
/// A node may exceed the mean load by this factor, if that saves a partition further nodes.
const MAX_LOAD_RATIO: f64 = 1.1;

/// A function of the cluster map alone, so that all nodes agree.
pub struct QueryRoutes {
    routes: FxHashMap<PartitionId, PartitionRoute>,
    map: ClusterMap,
}

struct PartitionRoute {
    node_ids: Vec<NodeId>,
    tenant_node_count: usize,
}

impl QueryRoutes {
    pub fn compute(map: &ClusterMap) -> Self {
        let nodes = Vec::from_iter(map.list_nodes(NodeRole::Query).filter(|it| it.is_assignable()));
        let mut partitions = Vec::from_iter(&map.partitions);
        partitions.sort_by_key(|partition| Reverse(get_rate(partition)));
        let total_rate: f64 = partitions.iter().map(|it| f64::from(get_rate(it))).sum();
        let max_load = total_rate / nodes.len() as f64 * MAX_LOAD_RATIO;
        let node_lists = match apportion_nodes(&partitions, nodes.len(), max_load) {
            Some(node_counts) => assign_exclusive_nodes(&partitions, &nodes, &node_counts),
            None => assign_shared_nodes(&partitions, &nodes, max_load),
        };
        let routes = partitions.into_iter().zip(node_lists).map(|(partition, node_ids)| {
            let added_count = (get_rate(partition) / REQUESTS_PER_NODE) as usize;
            (
                partition.id,
                PartitionRoute { node_ids, tenant_node_count: MIN_NODE_COUNT + added_count },
            )
        });
        Self { routes: routes.collect(), map: map.clone() }
    }

    /// Returns the query nodes that should serve the tenant, best first.
    pub fn list_nodes(&self, tenant_id: TenantId) -> Vec<NodeId> {
        let partition_id = self.map.locate_tenant(tenant_id).partition_id;
        let Some(route) = self.routes.get(&partition_id) else { return Vec::new() };
        let mut node_ids = route.node_ids.clone();
        node_ids.sort_by_key(|&node_id| hash_node(mix_bits(tenant_id.0), node_id));
        node_ids.truncate(route.tenant_node_count);
        node_ids
    }
}

pub(crate) fn hash_node(seed: u64, node_id: NodeId) -> u64 {
    mix_bits(seed ^ u64::from(node_id.0))
}

fn get_rate(partition: &PartitionInfo) -> u32 {
    partition.requests_per_second.max(MIN_REQUEST_RATE)
}

/// Orders a partition's own cell first, and otherwise by a rendezvous hash.
fn rank_node(partition: &PartitionInfo, node: &NodeInfo) -> (bool, u64) {
    let hash = hash_node(mix_bits(partition.id.0.into()), node.id);
    (node.assignment.cell_id != partition.cell_id, hash)
}

/// Returns each partition's part of `node_count`, or `None` if partitions must share nodes to stay within `max_load`.
fn apportion_nodes(
    partitions: &[&PartitionInfo],
    node_count: usize,
    max_load: f64,
) -> Option<Vec<usize>> {
    let compute_min_count =
        |&it| MIN_NODE_COUNT.max((f64::from(get_rate(it)) / max_load).ceil() as usize);
    let mut counts = Vec::from_iter(partitions.iter().map(compute_min_count));
    let spare_count = node_count.checked_sub(counts.iter().sum())?;
    let create_entry = |index: usize, count: usize| {
        ((u64::from(get_rate(partitions[index])) << 16) / count as u64, index)
    };
    let mut loads = BinaryHeap::from_iter((0..counts.len()).map(|it| create_entry(it, counts[it])));
    for _ in 0..spare_count {
        let (_, index) = loads.pop()?;
        counts[index] += 1;
        loads.push(create_entry(index, counts[index]));
    }
    Some(counts)
}

/// Gives each node to one partition, in the order of the pairs' ranks. That order does not depend on the rates,
/// so a change of load leaves most nodes with the tenants that they have cached.
fn assign_exclusive_nodes(
    partitions: &[&PartitionInfo],
    nodes: &[&NodeInfo],
    node_counts: &[usize],
) -> Vec<Vec<NodeId>> {
    let mut pairs = Vec::with_capacity(partitions.len() * nodes.len());
    for (partition_index, partition) in partitions.iter().enumerate() {
        let ranks = nodes.iter().map(|node| rank_node(partition, node)).enumerate();
        pairs.extend(ranks.map(|(node_index, rank)| Reverse((rank, partition_index, node_index))));
    }
    // Most pairs are never reached, so a heap is cheaper than sorting.
    let mut pairs = BinaryHeap::from(pairs);
    let mut node_lists = vec![Vec::new(); partitions.len()];
    let (mut is_assigned, mut free_count) = (vec![false; nodes.len()], nodes.len());
    while free_count > 0
        && let Some(Reverse((_, partition_index, node_index))) = pairs.pop()
    {
        let node_ids = &mut node_lists[partition_index];
        if !is_assigned[node_index] && node_ids.len() < node_counts[partition_index] {
            node_ids.push(nodes[node_index].id);
            (is_assigned[node_index], free_count) = (true, free_count - 1);
        }
    }
    node_lists
}

/// Each partition, in order, takes as few nodes as have room for it, and leaves its cell only if the whole cell
/// is too small.
fn assign_shared_nodes(
    partitions: &[&PartitionInfo],
    nodes: &[&NodeInfo],
    max_load: f64,
) -> Vec<Vec<NodeId>> {
    let mut loads = Vec::from_iter(nodes.iter().map(|&node| (node, 0.0)));
    let choose_nodes = |partition: &&PartitionInfo| {
        let rate = f64::from(get_rate(partition));
        let is_in_cell = |node: &NodeInfo| node.assignment.cell_id == partition.cell_id;
        let mut candidates: Vec<_> = loads.iter_mut().collect();
        let cell_size = candidates.iter().filter(|it| is_in_cell(it.0)).count();
        if cell_size >= MIN_NODE_COUNT && cell_size as f64 * max_load >= rate {
            candidates.retain(|it| is_in_cell(it.0));
        }
        candidates.sort_by_key(|it| rank_node(partition, it.0));
        add_load(candidates, rate, max_load)
    };
    partitions.iter().map(choose_nodes).collect()
}

/// Adds equal shares of `rate` to the fewest `candidates` that stay within `max_load`, or else closest to
/// it. Prefers the first ones, and returns them.
fn add_load(candidates: Vec<&mut (&NodeInfo, f64)>, rate: f64, max_load: f64) -> Vec<NodeId> {
    let mut loads: Vec<_> = candidates.iter().map(|it| it.1).collect();
    loads.sort_by(f64::total_cmp);
    // Without this minimum, the tolerance of `max_load` would leave nodes unused.
    let min_count = MIN_NODE_COUNT.max((rate * MAX_LOAD_RATIO / max_load + 0.25) as usize);
    let counts = loads.len().clamp(1, min_count)..=loads.len();
    let limits = counts.map(|count| (count, max_load.max(loads[count - 1] + rate / count as f64)));
    let Some((count, limit)) = limits.min_by(|first, second| first.1.total_cmp(&second.1)) else {
        return Vec::new();
    };
    let share = rate / count as f64;
    let nodes = candidates.into_iter().filter(|it| it.1 + share <= limit).take(count);
    let add_share = |(node, load): &mut (&NodeInfo, f64)| {
        *load += share;
        node.id
    };
    nodes.map(add_share).collect()
}

#[cfg(test)]
mod tests {
    use pagefork_protocol::cluster::{NodeDescriptor, NodeState};

    use super::*;

    fn create_map(node_count: u32, rates: &[u32]) -> ClusterMap {
        let create_node = |id: u32| {
            let (address, failure_domain) = (id.to_string(), id.to_string());
            let role = NodeRole::Query;
            let descriptor = NodeDescriptor { role, address, failure_domain, public_url: None };
            NodeInfo::new(NodeId(id), descriptor)
        };
        let create_partition = |(&requests_per_second, id)| PartitionInfo {
            requests_per_second,
            ..PartitionInfo::new(PartitionId(id), Vec::new())
        };
        let partitions = rates.iter().zip(1..).map(create_partition).collect();
        let nodes = (1..=node_count).map(create_node).collect();
        ClusterMap { nodes, partitions, ..ClusterMap::default() }
    }

    fn list_tenant_nodes(map: &ClusterMap) -> Vec<Vec<NodeId>> {
        let routes = QueryRoutes::compute(map);
        map.partitions.iter().map(|it| routes.list_nodes(TenantId::new(it.id, 7))).collect()
    }

    #[test]
    fn balance_skewed_partitions_with_few_partitions_per_node() {
        for (node_count, partition_count) in [(7, 3), (8, 1), (56, 6), (56, 18), (10, 30)] {
            let rates: Vec<_> = (1..=partition_count).map(|rank| 1500 + 15_000 / rank).collect();
            let mut loads = vec![0.0; node_count as usize];
            let node_lists = list_tenant_nodes(&create_map(node_count, &rates));
            for (node_ids, &rate) in node_lists.iter().zip(&rates) {
                assert!(node_ids.len() >= MIN_NODE_COUNT, "{node_ids:?}");
                let share = f64::from(rate) / node_ids.len() as f64;
                node_ids.iter().for_each(|id| loads[id.0 as usize - 1] += share);
            }
            let mean_load = loads.iter().sum::<f64>() / f64::from(node_count);
            assert!(loads.iter().all(|&load| load < mean_load * 1.2), "{loads:?}");
            let pair_count = node_lists.concat().len() as u32;
            assert!(pair_count <= node_count * 5 / 4 + 2 * partition_count, "{node_lists:?}");
        }
    }

    #[test]
    fn use_every_node_of_unequally_loaded_cells() {
        for (node_count, partition_count, cell_count) in [(67, 5, 1), (700, 48, 12)] {
            let rates: Vec<_> = (1..=partition_count).map(|rank| 10_000 + 25_000 / rank).collect();
            let mut map = create_map(node_count, &rates);
            let get_cell_id = |id| pagefork_types::CellId(id % cell_count);
            map.nodes.iter_mut().for_each(|it| it.assignment.cell_id = get_cell_id(it.id.0));
            map.partitions.iter_mut().for_each(|it| it.cell_id = get_cell_id(it.id.0));
            let node_lists = list_tenant_nodes(&map);
            let mut node_ids = node_lists.concat();
            node_ids.sort();
            assert_eq!(node_ids, Vec::from_iter((1..=node_count).map(NodeId)));
            let max_load = rates.iter().sum::<u32>() / node_count * 11 / 10;
            for (node_ids, rate) in node_lists.iter().zip(rates) {
                assert!(rate / node_ids.len() as u32 <= max_load, "rate={rate}: {node_ids:?}");
            }
        }
    }

    #[test]
    fn keep_most_nodes_when_the_order_of_the_rates_changes() {
        let [old_lists, new_lists] =
            [[9000, 9200, 9400, 9600, 9800], [9800, 9600, 9400, 9200, 9000]]
                .map(|rates| list_tenant_nodes(&create_map(67, &rates)));
        let count_added_nodes = |(old_ids, new_ids): (&Vec<_>, &Vec<_>)| {
            new_ids.iter().filter(|&id| !old_ids.contains(id)).count()
        };
        let moved_count: usize = old_lists.iter().zip(&new_lists).map(count_added_nodes).sum();
        assert!(moved_count <= 7, "moved_count={moved_count}");
    }

    #[test]
    fn give_an_idle_tenant_two_healthy_nodes() {
        let mut map = create_map(20, &[0, 0]);
        let node_ids = list_tenant_nodes(&map).remove(0);
        assert_eq!(node_ids.len(), MIN_NODE_COUNT);
        map.nodes[node_ids[0].0 as usize - 1].state = NodeState::Unreachable;
        assert!(!list_tenant_nodes(&map)[0].contains(&node_ids[0]));
        assert_eq!(list_tenant_nodes(&create_map(1, &[0])), [[NodeId(1)]]);
        assert_eq!(list_tenant_nodes(&create_map(0, &[0])), [[]]);
    }
}
