//! A node's view of the cluster: the cached cluster map, and routing of requests to leaders.
//!
//! Invariant: a node that has joined once starts and serves without the controller.

mod bootstrap_id;
mod cell;
mod cluster;
mod congestion_window;
mod controller_backoff;
mod health;
mod heartbeat;
mod homes;
mod inbound_check;
mod leader_route;
mod peer_map;
mod query_routes;
mod readiness;
mod relay;
mod route_search;
mod segment_counts;
mod segment_statuses;
mod tenant_routing;
mod token_keys;
mod upgrade;
mod wait_reasons;

use std::path::PathBuf;

pub use bootstrap_id::SharedBootstrapId;
pub use cell::{add_reachability_route, list_cell_partitions};
pub use cluster::Cluster;
pub use congestion_window::LargeRecord;
pub use controller_backoff::add_probe_route;
pub use health::{ClusterHealth, NodeHealth, PartitionHealth, ProblemKind};
pub use heartbeat::{MAP_FILE_NAME, join_cluster};
pub use homes::{ForkHome, ForkWork, Homes, LocalNode, QueryLoad};
use pagefork_platform::Environment;
pub use pagefork_rpc::{Attempts, Outcome};
use pagefork_scheduler::Isolation;
pub use query_routes::QueryRoutes;
pub use readiness::check_node_readiness;
pub use relay::RelayListener;
pub use segment_counts::ClusterSegmentCounts;
pub use segment_statuses::fetch_segment_statuses;
pub use tenant_routing::Redirects;

/// What a log, storage or query node starts from.
///
/// Nodes are crash-only: they have no shutdown path, and stop when their runtime is dropped.
#[derive(Clone)]
pub struct NodeContext {
    pub environment: Environment,
    pub cluster: Cluster,
    /// The address at which other nodes reach this one.
    pub address: String,
    pub data_directory: PathBuf,
    pub memory_budget_bytes: u64,
    pub isolation: Isolation,
}
