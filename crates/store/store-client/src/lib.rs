//! The page store as an engine sees it: snapshots, cached page reads, branch locks and commits.
//!
//! Invariant: a cache key names an immutable position, so the cache is never invalidated, and a
//! missed change notification costs a cache miss but never a stale page.

mod batch_timing;
mod branch_identity;
mod bulk_tasks;
mod chain_position;
mod change_index;
mod client;
mod commit;
mod completion;
mod early_stage;
mod hedge_policy;
mod leader_confirmation;
mod metrics;
mod moved_replicas;
mod owner_writer;
mod ownership;
mod page_cache;
mod quota;
mod request_ids;
mod stage_writer;
mod storage_monitor;
mod storage_reader;
mod tenant_view;
mod write_cache;

pub use batch_timing::BatchPacing;
pub use client::lock::{BranchLock, forwarding::ForwardingOutcome};
pub use client::node_lease::NodeLease;
pub use client::snapshot::{PageMiss, Snapshot};
pub use client::{BranchAddress, Client};
pub use commit::CommitBuilder;
pub use early_stage::EarlyStage;
pub use owner_writer::OwnerWriter;
pub use page_cache::CachedPage;
pub use quota::{ConnectionPermit, ListPermit, TenantQuota};
pub use stage_writer::{ChunkRoute, StageWriter};
