//! The settings that every role of node shares.

use std::path::PathBuf;

use pagefork_protocol::{cluster::NodeDescriptor, cluster_version::Release};
use pagefork_scheduler::Isolation;

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub descriptor: NodeDescriptor,
    pub release: Release,
    /// Addresses of controllers.
    pub join_addresses: Vec<String>,
    /// The same on all nodes of a cluster. A data directory of another cluster is refused.
    pub cluster_id: u64,
    pub data_directory: PathBuf,
    pub memory_budget_bytes: u64,
    pub isolation: Isolation,
}
