//! Assembles a node of any role over an injected environment, and checks that nodes serve.

mod readiness;

use pagefork_protocol::cluster::NodeRole;
pub use readiness::{check_cluster_readiness, get_cached_map};

/// Returns the role as the command line spells it.
pub fn get_role_name(role: NodeRole) -> &'static str {
    match role {
        NodeRole::Controller => "controller",
        NodeRole::Log => "log",
        NodeRole::Storage => "storage",
        NodeRole::Query => "query",
    }
}
