//! Chooses the nodes for a tenant's requests that belong to no fork's home, which clients find in `query_urls`.

use std::sync::Arc;

use pagefork_types::{NodeId, TenantId};

use super::{Homes, QueryLoad};
use crate::query_routes::MIN_NODE_COUNT;

/// A node lists all of a tenant's nodes if it receives this many of its requests in a
/// [`super::rate_window::RateWindow`].
const MIN_SPREAD_REQUEST_COUNT: u32 = 100;
/// This many further nodes can replace slow ones.
const SPARE_NODE_COUNT: usize = 2;
/// A node is slow if its [`QueryLoad::machine_level`] exceeds the median by this. A client keeps its list for
/// long, so the other levels, which change within a second, do not count.
const MAX_LEVEL_EXCESS: f32 = 0.8;
/// A [`QueryLoad::read_level`] beyond this does count. Such a node gets few forks, so the requests that these lists send
/// to it are the cause, and the machine level cannot show that among saturated nodes.
const MAX_TRANSIENT_READ_LEVEL: f32 = 1.5;

impl Homes {
    /// Returns the nodes that should serve the tenant, best first.
    pub fn list_tenant_nodes(self: &Arc<Self>, tenant_id: TenantId) -> Vec<NodeId> {
        let routes = self.get_routes();
        let mut count = routes.routes.count_tenant_nodes(tenant_id);
        // The other nodes take a quiet tenant's forks only when these are loaded, so their caches are cold.
        if self.requests.lock().get_count(tenant_id.0) < MIN_SPREAD_REQUEST_COUNT {
            count = count.min(MIN_NODE_COUNT);
        }
        let order = routes.routes.order_nodes(tenant_id);
        let nodes = (0..order.count_nodes().min(count + SPARE_NODE_COUNT)).map(|index| {
            let node_id = order.get_node(index);
            let load = match Some(node_id) == routes.own_id {
                true => self.local_node.measure_load(),
                false => self.poll_peer_load(node_id),
            };
            (node_id, load.map(compute_lasting_level))
        });
        select_fast_nodes(&Vec::from_iter(nodes), count)
    }
}

fn compute_lasting_level(load: QueryLoad) -> f32 {
    load.machine_level + (load.read_level - MAX_TRANSIENT_READ_LEVEL).max(0.0)
}

/// Returns the first `count` of `nodes` that are not known to be slow. Slow ones fill up [`MIN_NODE_COUNT`].
fn select_fast_nodes(nodes: &[(NodeId, Option<f32>)], count: usize) -> Vec<NodeId> {
    let mut levels = Vec::from_iter(nodes.iter().filter_map(|&(_, level)| level));
    levels.sort_by(f32::total_cmp);
    let max_level = levels.get(levels.len().saturating_sub(1) / 2).map(|it| it + MAX_LEVEL_EXCESS);
    let (slow_nodes, fast_nodes): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|&&(_, level)| level > max_level);
    let count = count.min(fast_nodes.len().max(MIN_NODE_COUNT));
    fast_nodes.into_iter().chain(slow_nodes).take(count).map(|&(node_id, _)| node_id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replace_a_saturated_node_only_if_its_reads_queue_far_longer() {
        let select_nodes = |first_read_level| {
            let levels = [first_read_level, 1.0, 1.0, 1.0].map(|read_level| {
                let load = QueryLoad { machine_level: 4.0, read_level, ..QueryLoad::default() };
                Some(compute_lasting_level(load))
            });
            select_fast_nodes(&Vec::from_iter((0..).map(NodeId).zip(levels)), 2)
        };
        assert_eq!(select_nodes(2.0), [0, 1].map(NodeId));
        assert_eq!(select_nodes(4.0), [1, 2].map(NodeId));
    }

    #[test]
    fn replace_only_the_nodes_that_are_slower_than_most() {
        let select_indexes = |levels: &[Option<f32>], count| {
            let nodes = Vec::from_iter((0..).map(NodeId).zip(levels.iter().copied()));
            Vec::from_iter(select_fast_nodes(&nodes, count).into_iter().map(|id| id.0))
        };
        assert_eq!(select_indexes(&[None; 4], 2), [0, 1]);
        assert_eq!(select_indexes(&[Some(4.0), None, None, None], 2), [0, 1]);
        assert_eq!(select_indexes(&[4.0, 4.0, 3.5, 0.0].map(Some), 2), [0, 1]);
        assert_eq!(select_indexes(&[Some(3.0), None, Some(1.0), None], 2), [1, 2]);
        assert_eq!(select_indexes(&[3.0, 1.0].map(Some), 2), [1, 0]);
        assert_eq!(select_indexes(&[3.0, 1.0, 3.0, 1.0, 3.0, 1.0].map(Some), 4), [1, 3, 5]);
        assert!(select_indexes(&[], 0).is_empty());
    }
}
