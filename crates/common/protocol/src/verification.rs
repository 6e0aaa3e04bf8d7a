//! Requests that check the replicas of segments, for an operator.

use std::collections::BTreeMap;

use pagefork_types::{Lsn, NodeId, PartitionId, SegmentKey, TenantId};
use serde::{Deserialize, Serialize};

use crate::{define_request, retention::TimelineLink, tenant_moves::MoveState};

/// A linearizable read of a partition's segments from `start` on, in key order. It includes those of
/// restorable tenants. Fails with `TenantMoved` if another partition answers for the tenant of `start`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSegments {
    pub partition_id: PartitionId,
    pub start: SegmentKey,
    pub limit: u16,
}
define_request!(231, ListSegments => SegmentListing);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentListing {
    /// The cluster's first `limit` segments between `start` and `end_tenant_id`.
    pub segments: Vec<SegmentPlacement>,
    /// Exclusive. Another partition may answer for this tenant.
    pub end_tenant_id: TenantId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentPlacement {
    pub key: SegmentKey,
    pub last_write_lsn: Lsn,
    /// The replicas that serve reads.
    pub replicas: Vec<NodeId>,
}

/// Answered by the partition's leader, which asks the storage node of every replica. A sum over the partitions
/// can miss a moving tenant, so it must come from `Cluster::count_segments`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountSegments {
    pub partition_id: PartitionId,
}
define_request!(232, CountSegments => SegmentCounts);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SegmentCounts {
    pub total_count: u64,
    /// Segments with a serving replica that does not respond, awaits a copy, is damaged or has diverged.
    pub degraded_count: u64,
    /// Segments that have no complete replica, or only one of three or more.
    pub critical_count: u64,
    /// Segments with a replica that holds records which the log did not write.
    pub diverged_count: u64,
    /// Segments that are not yet on the nodes that should hold them.
    pub moving_count: u64,
    /// Lists the storage nodes that hold a replica, and those on which the catalog may place one.
    pub nodes: BTreeMap<NodeId, ReplicaCounts>,
    /// The error message of each storage node whose flushes fail despite free space.
    pub flush_errors: BTreeMap<NodeId, String>,
    /// That of the catalog whose segments were counted.
    pub move_state: MoveState,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaCounts {
    pub total_count: u64,
    /// Complete replicas without which their segment would have too few to be read and written.
    pub required_count: u64,
}

/// Verifies the node's manifest, and every block in the segment's layer files. A failure with `Corrupt`
/// also starts a repair.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScrubSegment {
    pub segment: SegmentKey,
}
define_request!(304, ScrubSegment => ());

pub const MAX_RANGES_PER_DIGEST_REQUEST: usize = 16_384;

/// Fails with `Unavailable` if the replica does not reach `wait_lsn` soon.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComputeDigests {
    pub segment: SegmentKey,
    pub wait_lsn: Lsn,
    /// Sorted by timeline ID and `lsn`, and disjoint. At most [`MAX_RANGES_PER_DIGEST_REQUEST`].
    pub ranges: Vec<DigestRange>,
}
define_request!(305, ComputeDigests => ReplicaDigests);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaDigests {
    /// The digest of each range, or `None` if the replica no longer retains it.
    Computed(Vec<Option<u64>>),
    /// The replica is fenced, because it holds records that the log did not write.
    Diverged,
}

/// The digest of a position is the wrapping sum of the checksums of its nonzero pages. That of a range
/// is the digest at `lsn` minus the digest at `base_lsn`, so only the pages that changed are read.
/// Neither depends on how a replica has flushed, merged or collected its layers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DigestRange {
    pub timeline: TimelineLink,
    /// `None` subtracts nothing.
    pub base_lsn: Option<Lsn>,
    pub lsn: Lsn,
}
