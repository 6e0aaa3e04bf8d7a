//! Reads the cluster map from other nodes while the controller does not respond.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering},
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_protocol::cluster::{ClusterMap, GetCachedMap, NodeRole};
use pagefork_rpc::RpcClient;
use pagefork_types::NodeId;
use tokio::time;

use crate::list_cell_partitions;

/// Bounds the requests of a log node in each round.
const MAX_SAMPLED_NODES: usize = 8;

/// Returns a later version of `known_map` that still lists the node at `own_address`. Has no timeout.
/// `round_count` counts the rounds of all of this node's calls.
pub(crate) async fn wait_for_newer_map(
    rpc: &RpcClient,
    known_map: &ClusterMap,
    own_address: &str,
    round_count: &AtomicUsize,
) -> ClusterMap {
    let interval = known_map.get_heartbeat_interval();
    let request = GetCachedMap { known_version: Some(known_map.version) };
    let find_own_id = |map: &ClusterMap| map.find_node(own_address).map(|node| node.id);
    loop {
        // A running controller responds within one interval.
        time::sleep(2 * interval).await;
        let mut responses = FuturesUnordered::new();
        let round_index = round_count.fetch_add(1, Ordering::Relaxed);
        for node_id in list_map_sources(known_map, own_address, round_index) {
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
///
/// A log node also asks all other nodes in turn. Its partition confirms the token keys for query nodes, so it
/// must learn of a retired key from any node that still reaches a controller.
fn list_map_sources(map: &ClusterMap, address: &str, round_index: usize) -> BTreeSet<NodeId> {
    let Some(node) = map.find_node(address) else { return BTreeSet::new() };
    let partitions: Vec<_> = match node.descriptor.role {
        NodeRole::Query | NodeRole::Storage => list_cell_partitions(map, address).collect(),
        NodeRole::Log => {
            map.partitions.iter().filter(|it| it.replicas.contains(&node.id)).collect()
        }
        NodeRole::Controller => Vec::new(),
    };
    let mut node_ids = BTreeSet::from_iter(
        partitions.iter().flat_map(|partition| partition.replicas.iter().copied()),
    );
    if node.descriptor.role == NodeRole::Log {
        let nodes = Vec::from_iter(
            [NodeRole::Query, NodeRole::Storage, NodeRole::Log]
                .into_iter()
                .flat_map(|role| map.list_nodes(role)),
        );
        let sample = nodes
            .chunks(MAX_SAMPLED_NODES)
            .nth(round_index % nodes.len().div_ceil(MAX_SAMPLED_NODES));
        node_ids.extend(sample.into_iter().flatten().map(|node| node.id));
    }
    node_ids
}
