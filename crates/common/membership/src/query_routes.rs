//! Divides the query nodes among the log partitions, in proportion to the partitions' load. A query
//! node then talks to few leaders, so its requests form large batches. See journal/measurements/separate-machines.md.

use std::cmp::Reverse;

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
    /// The other assignable nodes, those of the partition's cell first.
    foreign_node_ids: Vec<NodeId>,
}

/// All query nodes, in the order in which a tenant uses them as its load grows.
#[derive(Default)]
pub(crate) struct NodeOrder<'a> {
    pub partition_node_ids: Vec<NodeId>,
    /// The same for all tenants of a partition, so that its leader gets few further peers.
    pub foreign_node_ids: &'a [NodeId],
}

impl NodeOrder<'_> {
    pub fn count_nodes(&self) -> usize {
        self.partition_node_ids.len() + self.foreign_node_ids.len()
    }

    pub fn get_node(&self, index: usize) -> NodeId {
        match index.checked_sub(self.partition_node_ids.len()) {
            Some(foreign_index) => self.foreign_node_ids[foreign_index],
            None => self.partition_node_ids[index],
        }
    }
}

impl QueryRoutes {
    /// Places the busiest partition first. Each takes as few nodes as have room for it, in the order of
    /// a rendezvous hash, and leaves its cell only if the whole cell is too small.
    pub fn compute(map: &ClusterMap) -> Self {
        let nodes = map.list_nodes(NodeRole::Query).filter(|node| node.is_assignable());
        let mut loads: Vec<(&NodeInfo, f64)> = nodes.map(|node| (node, 0.0)).collect();
        let mut partitions: Vec<_> = (map.partitions.iter())
            .map(|it| (it, it.requests_per_second.max(MIN_REQUEST_RATE)))
            .collect();
        partitions.sort_by_key(|&(_, rate)| Reverse(rate));
        let total_rate: f64 = partitions.iter().map(|&(_, rate)| f64::from(rate)).sum();
        let max_load = total_rate / loads.len() as f64 * MAX_LOAD_RATIO;

        let create_route = |&(partition, rate): &(&PartitionInfo, u32)| {
            let is_in_cell = |node: &NodeInfo| node.assignment.cell_id == partition.cell_id;
            let mut candidates: Vec<_> = loads.iter_mut().collect();
            let hash = mix_bits(partition.id.0.into());
            candidates.sort_by_cached_key(|it| (!is_in_cell(it.0), hash_node(hash, it.0.id)));
            let foreign_node_ids = candidates.iter().map(|it| it.0.id).collect();
            let cell_size = candidates.iter().filter(|it| is_in_cell(it.0)).count();
            if cell_size >= MIN_NODE_COUNT && cell_size as f64 * max_load >= rate.into() {
                candidates.truncate(cell_size);
            }
            PartitionRoute {
                node_ids: add_load(candidates, rate.into(), max_load),
                tenant_node_count: MIN_NODE_COUNT + (rate / REQUESTS_PER_NODE) as usize,
                foreign_node_ids,
            }
        };
        let mut routes: Vec<_> = partitions.iter().map(create_route).collect();
        // Each node that is left over joins the partition with the most load for each node.
        for (node, _) in loads.iter().filter(|(_, load)| *load == 0.0) {
            let busiest_route = routes.iter_mut().zip(&partitions).max_by_key(|(route, it)| {
                (it.0.cell_id == node.assignment.cell_id, it.1 / route.node_ids.len() as u32)
            });
            busiest_route.into_iter().for_each(|(route, _)| route.node_ids.push(node.id));
        }
        for PartitionRoute { node_ids, foreign_node_ids, .. } in &mut routes {
            node_ids.sort_unstable();
            foreign_node_ids.retain(|id| node_ids.binary_search(id).is_err());
        }
        Self { routes: partitions.iter().map(|it| it.0.id).zip(routes).collect(), map: map.clone() }
    }

    /// Returns the query nodes that should serve the tenant, best first.
    pub fn list_nodes(&self, tenant_id: TenantId) -> Vec<NodeId> {
        let mut node_ids = self.order_nodes(tenant_id).partition_node_ids;
        node_ids.truncate(self.count_tenant_nodes(tenant_id));
        node_ids
    }

    pub(crate) fn count_tenant_nodes(&self, tenant_id: TenantId) -> usize {
        self.find_route(tenant_id).map_or(0, |it| it.tenant_node_count.min(it.node_ids.len()))
    }

    pub(crate) fn order_nodes(&self, tenant_id: TenantId) -> NodeOrder<'_> {
        let Some(route) = self.find_route(tenant_id) else { return NodeOrder::default() };
        let mut partition_node_ids = route.node_ids.clone();
        partition_node_ids.sort_by_cached_key(|&id| hash_node(mix_bits(tenant_id.0), id));
        NodeOrder { partition_node_ids, foreign_node_ids: &route.foreign_node_ids }
    }

    fn find_route(&self, tenant_id: TenantId) -> Option<&PartitionRoute> {
        self.routes.get(&self.map.locate_tenant(tenant_id).partition_id)
    }
}

pub(crate) fn hash_node(seed: u64, node_id: NodeId) -> u64 {
    mix_bits(seed ^ u64::from(node_id.0))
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
pub(crate) mod tests {
    use pagefork_protocol::cluster::{NodeDescriptor, NodeState};

    use super::*;

    pub fn create_map(node_count: u32, rates: &[u32]) -> ClusterMap {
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
    fn give_every_node_a_partition() {
        let map = create_map(330, &Vec::from_iter((1..=24).map(|rank| 1500 + 30_000 / rank)));
        let routes = QueryRoutes::compute(&map);
        let mut used_node_ids = rustc_hash::FxHashSet::default();
        for partition in &map.partitions {
            let order = routes.order_nodes(TenantId::new(partition.id, 7));
            assert_eq!(order.count_nodes(), 330);
            used_node_ids.extend(order.partition_node_ids);
        }
        assert_eq!(used_node_ids.len(), 330);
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
