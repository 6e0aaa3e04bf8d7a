//! Ancestry and retention: what storage nodes ask the leader of a partition.
//!
//! A read of timeline `T` at `lsn` sees the versions of `T` up to `lsn`, then those of its parent up
//! to `T`'s `fork_lsn`, and so on. A fork never precedes its parent's own fork point, so the
//! ancestors of a timeline own disjoint, ordered LSN intervals.

mod timeline_table;
mod updates;

use pagefork_types::{Lsn, NodeId, PartitionId, SegmentKey, TenantId, TenantLocation, TimelineId};
use serde::{Deserialize, Serialize};

pub use self::{
    timeline_table::TimelineTable,
    updates::{MAX_NEW_TIMELINES_PER_RESPONSE, RetentionCursor, RetentionUpdate, SnapshotBuilder},
};
use crate::{cluster::LeaderPartition, define_request, define_tenant_request};

/// A random number chosen by the holder of a lease.
pub type LeaseId = u64;

/// A timeline's immutable position in the tenant's tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineLink {
    pub id: TimelineId,
    /// `None` for the tenant's first timeline.
    pub parent_id: Option<TimelineId>,
    /// `Lsn::ZERO` for the tenant's first timeline.
    pub fork_lsn: Lsn,
}

/// Returns the links from `timeline_id` up to the root. Fails with `PositionNotRetained` if the
/// catalog has removed the timeline.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAncestry {
    pub tenant_id: TenantId,
    pub timeline_id: TimelineId,
}
define_tenant_request!(220, GetAncestry => Vec<TimelineLink>);

/// A linearizable read of the positions that garbage collection must keep readable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRetention {
    pub partition_id: PartitionId,
    /// Each with the cursor of the caller's [`SnapshotBuilder`].
    pub tenants: Vec<(TenantId, RetentionCursor)>,
}
define_request!(221, GetRetention => (Vec<Retention>, LeaderPartition));

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retention {
    Unchanged,
    Changed(RetentionUpdate),
    /// The tenant existed and can never be read again.
    TenantPurged,
    /// The catalog has no evidence of the tenant. Nothing may be collected.
    TenantUnknown,
    TenantMoved(TenantLocation),
}

/// Every position up to `lsn` that any later read or fork can reach lies in this set, or is the fork
/// point of one of its timelines.
#[derive(Clone, Debug, PartialEq)]
pub struct RetentionSnapshot {
    /// Increases whenever `lsn` or the set changes. Never 0.
    pub version: u64,
    /// The tenant's last LSN. Versions after it, and timelines with a greater ID, are not covered and
    /// must be kept.
    pub lsn: Lsn,
    /// Closed under `parent_id`. A covered timeline that is absent is garbage.
    pub timelines: TimelineTable,
    /// Leased positions on timelines of `timelines`.
    pub leases: Vec<(TimelineId, Lsn)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetainedTimeline {
    pub link: TimelineLink,
    /// Every position from this LSN on is retained, and so is `link.fork_lsn`. It is at most the head.
    /// `None` for a deleted timeline that only descendants and leases read.
    pub retained_from: Option<Lsn>,
}

/// A position stays readable and leasable for this long after it leaves the retention window, so
/// that only a snapshot that stays open longer needs a lease.
pub const RETENTION_GRACE_PERIOD: std::time::Duration = std::time::Duration::from_secs(10);

/// A linearizable read of the segments, among those of one partition, whose replica on `node_id` has
/// been replaced by a complete one elsewhere. The node may delete them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReplacedSegments {
    pub partition_id: PartitionId,
    pub node_id: NodeId,
    pub segments: Vec<SegmentKey>,
}
define_request!(222, ListReplacedSegments => Vec<SegmentKey>);

/// Returns a segment's replicas, also while its tenant is deleted but restorable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReplicas {
    pub segment: SegmentKey,
}
define_tenant_request!(223, ListReplicas => Vec<NodeId>, segment.tenant_id);
