//! Reads the cluster map from log nodes while the controller does not respond.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_protocol::cluster::{ClusterMap, GetCachedMap, NodeRole};
use pagefork_rpc::RpcClient;
use pagefork_types::NodeId;
use tokio::time;

use crate::list_cell_partitions;

/// Returns a later version of `known_map` that still lists the node at `own_address`. Has no timeout.
pub(crate) async fn wait_for_newer_map(
    rpc: &RpcClient,
    known_map: &ClusterMap,
    own_address: &str,
) -> ClusterMap {
    let interval = known_map.get_heartbeat_interval();
    let request = GetCachedMap { known_version: Some(known_map.version) };
    let find_own_id = |map: &ClusterMap| map.find_node(own_address).map(|node| node.id);
    loop {
        // A running controller responds within one interval.
        time::sleep(2 * interval).await;
        let mut responses = FuturesUnordered::new();
        for node_id in list_map_sources(known_map, own_address) {
            if let Some(node) = known_map.get_node(node_id) {
                responses.push(rpc.call(&node.descriptor.address, &request, interval));
            }
        }
        while let Some(response) = responses.next().await {
            if let Ok(Some(map)) = response
                && map.version > known_map.version
                && map.bootstrap_id == known_map.bootstrap_id
                && map.can_follow(known_map)
                && find_own_id(&map) == find_own_id(known_map)
            {
                return ClusterMap::clone(&map);
            }
        }
    }
}

/// Returns the replicas of the partitions that the node at `address` replicates, or that are in its cell.
fn list_map_sources(map: &ClusterMap, address: &str) -> BTreeSet<NodeId> {
    let Some(node) = map.find_node(address) else { return BTreeSet::new() };
    let partitions: Vec<_> = match node.descriptor.role {
        NodeRole::Query | NodeRole::Storage => list_cell_partitions(map, address).collect(),
        NodeRole::Log => {
            map.partitions.iter().filter(|it| it.replicas.contains(&node.id)).collect()
        }
        NodeRole::Controller => Vec::new(),
    };
    partitions.iter().flat_map(|partition| partition.replicas.iter().copied()).collect()
}
