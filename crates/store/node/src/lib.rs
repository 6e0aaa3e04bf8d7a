//! Assembles a node of any role over an injected environment, and checks that nodes serve.
//!
//! The `pagefork` binary and the simulator start their nodes with the same functions.

mod assembly;
mod config;
mod identity;
mod readiness;
mod version_file;

pub use assembly::{start_controller_node, start_node};
pub use config::NodeConfig;
pub use identity::reset_query_identity;
use pagefork_protocol::cluster::NodeRole;
pub use readiness::{check_cluster_readiness, get_cached_map};

pub const NODE_ROLES: [NodeRole; 4] =
    [NodeRole::Controller, NodeRole::Log, NodeRole::Storage, NodeRole::Query];

/// Returns the role as the command line spells it.
pub fn get_role_name(role: NodeRole) -> &'static str {
    match role {
        NodeRole::Controller => "controller",
        NodeRole::Log => "log",
        NodeRole::Storage => "storage",
        NodeRole::Query => "query",
    }
}
