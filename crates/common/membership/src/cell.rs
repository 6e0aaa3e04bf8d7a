//! What a node derives from the cells of the cluster map: its partitions and its peers.

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use pagefork_protocol::{
    cluster::{ClusterMap, NodeRole, NodeState, PartitionInfo, Ping},
    define_request,
};
use pagefork_rpc::Router;
use pagefork_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time;

use crate::Cluster;

/// Some networks forget a pair of peers after 30 s of silence, and then delay its next packet.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
pub(crate) const PEER_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the partitions of the cell of the query or storage node at `address`.
pub fn list_cell_partitions<'a>(
    map: &'a ClusterMap,
    address: &str,
) -> impl Iterator<Item = &'a PartitionInfo> + use<'a> {
    let cell_id = map.find_node(address).map(|node| node.assignment.cell_id);
    map.partitions.iter().filter(move |partition| Some(partition.cell_id) == cell_id)
}

/// Returns the nodes that the node at `address` needs without delay after a failure: for an election,
/// a new leader's deliveries, or a hedged read. Their number depends on the size of a cell alone.
fn list_peers(map: &ClusterMap, address: &str) -> BTreeSet<NodeId> {
    let Some(node) = map.find_node(address) else { return BTreeSet::new() };
    let partitions: Vec<_> = match node.descriptor.role {
        NodeRole::Query => list_cell_partitions(map, address).collect(),
        NodeRole::Log => {
            map.partitions.iter().filter(|it| it.replicas.contains(&node.id)).collect()
        }
        NodeRole::Controller => {
            return map.list_nodes(NodeRole::Controller).map(|peer| peer.id).collect();
        }
        // Its responses keep its peers alive.
        NodeRole::Storage => Vec::new(),
    };
    let storage_nodes = map.list_nodes(NodeRole::Storage).filter(|peer| {
        partitions.iter().any(|partition| partition.cell_id == peer.assignment.cell_id)
    });
    let log_node_ids = partitions.iter().flat_map(|partition| partition.replicas.iter().copied());
    storage_nodes.map(|peer| peer.id).chain(log_node_ids).collect()
}

/// Pings the healthy peers of the node at `address`, and returns those that do not respond.
async fn list_unreachable_peers(cluster: &Cluster, address: &str) -> Vec<NodeId> {
    let map = cluster.get_map();
    let peers = (list_peers(&map, address).into_iter().filter_map(|id| map.get_node(id)))
        .filter(|peer| peer.state == NodeState::Healthy && peer.descriptor.address != address);
    let pings = peers.map(async |peer| {
        let result = cluster.get_rpc_client().call(&peer.descriptor.address, &Ping, PEER_TIMEOUT);
        result.await.is_err().then_some(peer.id)
    });
    join_all(pings.collect::<Vec<_>>()).await.into_iter().flatten().collect()
}

pub(crate) async fn keep_peers_alive(cluster: Cluster, address: String) {
    loop {
        time::sleep(KEEPALIVE_INTERVAL).await;
        list_unreachable_peers(&cluster, &address).await;
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListUnreachablePeers;
define_request!(191, ListUnreachablePeers => Vec<NodeId>);

/// Lets the cluster's status ask the node at `address` which of its peers it cannot reach.
pub fn add_reachability_route(router: &mut Router, cluster: Cluster, address: String) {
    router.add_route(
        (cluster, address),
        async |(cluster, address): (Cluster, String), ListUnreachablePeers| {
            Ok(list_unreachable_peers(&cluster, &address).await)
        },
    );
}
