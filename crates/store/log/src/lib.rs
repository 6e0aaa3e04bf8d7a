//! The log node: replicates the catalogs of its partitions, answers lookups, orders writers, and
//! delivers committed records to storage nodes.
//!
//! Invariant: everything outside the catalog (locks, change events, delivery cursors) belongs to one
//! term of one leader, and losing it costs time but never a right answer.

mod admin;
mod admission;
mod backups;
mod batches;
mod change_feed;
mod config;
mod confirmations;
mod delivery;
mod ended_ownerships;
mod handlers;
mod leader;
mod lists;
mod locks;
mod moves;
mod node;
mod optimistic_commit;
mod ownership;
mod partition;
mod quotas;
mod replica_status;
mod revocation_fence;
mod revocation_history;
mod snapshots;
mod startup;
mod tenant_loads;
mod tenant_routes;
mod token_keys;

pub use admin::{GetPartitionStatistics, PartitionStatistics};
pub use config::LogConfig;
pub use startup::{LogNodeHandle, start_log_node};
