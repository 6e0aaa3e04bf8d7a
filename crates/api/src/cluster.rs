use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The answering query node's copy of the cluster map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// Increases with every change.
    pub version: u64,
    pub storage_replica_count: u32,
    pub nodes: Vec<Node>,
    pub partitions: Vec<Partition>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Node {
    pub id: u32,
    /// `controller`, `log`, `storage` or `query`.
    pub role: String,
    /// `healthy` or `unreachable`.
    pub state: String,
    pub address: String,
    pub failure_domain: String,
    /// A query node's base URL.
    pub url: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Partition {
    pub id: u32,
    /// The IDs of its log nodes. The first is the preferred leader.
    pub replicas: Vec<u32>,
}
