//! Runs a cluster on this machine, one `pagefork node` process per node.
//!
//! Invariants:
//! - A node that the launcher started never outlives the launcher's process.
//! - A node's `command` is self-contained: it needs nothing from the environment, contains no secret,
//!   and also works without the launcher and on an emptied data directory.
//! - A node keeps its address for the life of the data directory, because the address is its identity.
//!
//! The data directory holds `cluster.json`, `topology.json`, `join-secret`, `admin-token`, one
//! subdirectory per node (such as `log-2`), and the nodes' output in `logs/`.

mod cluster;
mod config;
mod corrupt_inodes;
mod credentials;
mod description;
mod files;
mod marks;
mod ports;
mod process;
mod secret_rotation;
mod topology;

pub use cluster::{LocalCluster, NodeExit};
pub use config::{LocalClusterConfig, RoleConfig};
pub use corrupt_inodes::replace_corrupt_inodes;
pub use credentials::{Credentials, read_join_secret};
pub use description::{ClusterDescription, NodeDescription};
pub use files::DirectoryLock;
pub use marks::{ClusterDirectory, create_mark_directory, list_mark_directories};
pub use pagefork_protocol::cluster::NodeRole;
pub use ports::PortReservations;
pub use process::ResourceUsage;
pub use secret_rotation::{connect_to_controllers, create_node_network, rotate_join_secret};
