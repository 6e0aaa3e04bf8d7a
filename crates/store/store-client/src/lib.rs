//! The page store as an engine sees it: snapshots, cached page reads, branch locks and commits.
//!
//! Invariant: a cache key names an immutable position, so the cache is never invalidated, and a
//! missed change notification costs a cache miss but never a stale page.

mod branch_identity;
mod bulk_tasks;
mod change_index;
mod client;
mod commit;
mod head_lookups;
mod hedge_policy;
mod leader_confirmation;
mod lock;
mod metrics;
mod moved_replicas;
mod node_lease;
mod ownership;
mod page_cache;
mod quota;
mod recent_heads;
mod renewal;
mod request_ids;
mod snapshot;
mod storage_monitor;
mod storage_reader;
mod tenant_view;

pub use client::{BranchAddress, Client};
pub use commit::CommitBuilder;
pub use lock::BranchLock;
pub use node_lease::NodeLease;
pub use quota::{ConnectionPermit, ListPermit, TenantQuota};
pub use snapshot::Snapshot;
