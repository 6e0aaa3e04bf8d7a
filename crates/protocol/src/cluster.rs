//! Membership: requests to the controller leader, and the map that it publishes.

use pagefork_types::{NodeId, PartitionId};
use serde::{Deserialize, Serialize};

use crate::{define_request, keys::TokenKeys};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    Controller,
    Log,
    Storage,
    Query,
}

/// What a node states about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    pub role: NodeRole,
    /// The `host:port` at which other nodes reach it. The address identifies the node, so a node
    /// that returns with an empty disk keeps its `NodeId`.
    pub address: String,
    pub failure_domain: String,
    /// A query node's base URL for clients.
    pub public_url: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Healthy,
    /// Its heartbeats have stopped.
    Unreachable,
    /// It has been unreachable for so long that its replicas are replaced. It may still return.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub descriptor: NodeDescriptor,
    pub state: NodeState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionInfo {
    pub id: PartitionId,
    /// The log nodes that should replicate the partition. The first is the preferred leader.
    pub replicas: Vec<NodeId>,
}

/// The controller's intended state. Every node caches it and converges on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Increases with every change.
    pub version: u64,
    pub storage_replica_count: u32,
    /// Sorted by ID.
    pub nodes: Vec<NodeInfo>,
    /// Sorted by ID.
    pub partitions: Vec<PartitionInfo>,
    pub token_keys: TokenKeys,
}

impl ClusterMap {
    pub fn get_node(&self, node_id: NodeId) -> Option<&NodeInfo> {
        let index = self.nodes.binary_search_by_key(&node_id, |node| node.id).ok()?;
        Some(&self.nodes[index])
    }

    pub fn get_partition(&self, partition_id: PartitionId) -> Option<&PartitionInfo> {
        let index =
            self.partitions.binary_search_by_key(&partition_id, |partition| partition.id).ok()?;
        Some(&self.partitions[index])
    }

    /// Returns the addresses of a partition's replicas, preferred leader first.
    pub fn list_replica_addresses(&self, partition_id: PartitionId) -> Vec<String> {
        let replicas =
            self.get_partition(partition_id).into_iter().flat_map(|partition| &partition.replicas);
        replicas
            .filter_map(|&node_id| Some(self.get_node(node_id)?.descriptor.address.clone()))
            .collect()
    }

    pub fn list_nodes(&self, role: NodeRole) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.iter().filter(move |node| node.descriptor.role == role)
    }
}

/// Registers the node if the controller does not know it, and reports that it is alive.
///
/// If `known_map_version` is current, the controller delays its response until the map changes, for
/// at most [`HEARTBEAT_INTERVAL`]. The node sends the next heartbeat as soon as it has the response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SendHeartbeat {
    pub descriptor: NodeDescriptor,
    pub known_map_version: u64,
}
define_request!(100, SendHeartbeat => HeartbeatResponse);

pub const HEARTBEAT_INTERVAL: std::time::Duration = std::time::Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatResponse {
    pub node_id: NodeId,
    /// Present if it is newer than `known_map_version`. It contains `node_id`.
    pub map: Option<ClusterMap>,
}
