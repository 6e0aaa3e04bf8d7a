//! The route from a leader to one storage node, which passes through other log replicas while the direct link is cut.
//!
//! Searches run in the background, so they never delay a request.

use std::time::Duration;

use pagefork_membership::Cluster;
use pagefork_protocol::cluster::{NodeState, Ping};
use pagefork_types::{NodeId, PartitionId};
use tokio::{task::JoinSet, time::Instant};

/// Also the duration of a failure that starts the first search.
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct NodeRoute {
    partition_id: PartitionId,
    node_id: NodeId,
    pub relayed_address: Option<String>,
    /// At most one task, which returns the next `relayed_address`.
    search: JoinSet<Option<String>>,
    next_search_time: Instant,
}

impl NodeRoute {
    pub fn new(partition_id: PartitionId, node_id: NodeId) -> Self {
        let next_search_time = Instant::now() + SEARCH_INTERVAL;
        Self {
            partition_id,
            node_id,
            relayed_address: None,
            search: JoinSet::new(),
            next_search_time,
        }
    }

    /// `is_failing` describes the last request. No other may be in flight, because two routes have no common order.
    pub fn update_route(&mut self, cluster: &Cluster, is_failing: bool) {
        let now = Instant::now();
        if !is_failing && self.relayed_address.is_none() {
            self.search.detach_all();
            self.next_search_time = now + SEARCH_INTERVAL;
        } else if let Some(result) = self.search.try_join_next() {
            self.relayed_address = result.unwrap_or_default();
            self.next_search_time = now + SEARCH_INTERVAL;
        } else if self.search.is_empty() && now >= self.next_search_time {
            // Without this, a failed relay would take another request's timeout after the search.
            self.relayed_address.take_if(|_| is_failing);
            self.start_search(cluster.clone());
        }
    }

    fn start_search(&mut self, cluster: Cluster) {
        let (map, partition_id) = (cluster.get_map(), self.partition_id);
        let current_route = self.relayed_address.clone();
        let Some(node) = map.get_node(self.node_id) else { return };
        // No relay is likely to reach a node without heartbeats.
        if current_route.is_none() && node.state != NodeState::Healthy {
            return;
        }
        let address = node.descriptor.address.clone();
        self.search.spawn(async move {
            if current_route.is_some() {
                let result = cluster.get_rpc_client().call(&address, &Ping, SEARCH_INTERVAL).await;
                return current_route.filter(|_| result.is_err());
            }
            let route = cluster.find_node_route(address.clone(), partition_id).await;
            (route != address).then_some(route)
        });
    }
}
