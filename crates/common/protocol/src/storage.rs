//! Requests to a storage node, and its request to delete a replica.

use std::collections::BTreeMap;

use pagefork_types::{
    Error, Lsn, NodeId, PageBatch, PageNumber, PageRange, PartitionId, SegmentKey, StageId,
    TenantId, TenantLayout, codec, compute_page_checksum, error,
};
use serde::{Deserialize, Serialize};

use crate::{
    chunk::ChunkReference, cluster::LeaderPartition, define_request, define_tenant_request,
    retention::TimelineLink,
};

/// A forced recovery continues each tenant's LSNs from the time in microseconds, which exceeds this. A
/// tenant with a lower LSN has had none, so its replicas hold no record that the log has lost.
pub const MIN_RECOVERED_LSN: Lsn = Lsn(1 << 48);

/// The refusal of a read by a replica that lacks records.
pub fn create_lag_error(key: SegmentKey, wait_lsn: Lsn, applied_lsn: Lsn) -> Error {
    error!(
        Unavailable,
        "segment {key} has not reached wait_lsn={wait_lsn}, only applied_lsn={applied_lsn}"
    )
}

/// Returns the `applied_lsn` of an error from [`create_lag_error`].
pub fn parse_applied_lsn(error: &Error) -> Option<Lsn> {
    error.message.rsplit_once(", only applied_lsn=")?.1.parse().ok().map(Lsn)
}

/// The part of a committed log record that concerns one segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentRecord {
    pub segment: SegmentKey,
    pub layout: TenantLayout,
    /// The `lsn` of the segment's previous record. `Lsn::ZERO` creates the segment.
    pub previous_lsn: Lsn,
    pub lsn: Lsn,
    pub change: SegmentChange,
}

impl SegmentRecord {
    /// Distinguishes records that have the same LSN. Manifests store the result, so it must not change.
    pub fn compute_checksum(&self) -> u32 {
        let hash_bytes = |bytes: &[u8]| compute_page_checksum(self.segment.tenant_id, 0, bytes);
        let (commit, stage_id, pages_checksum) = match &self.change {
            SegmentChange::Commit { timeline, discards, stage_id, pages } => {
                (Some((timeline.id, discards)), *stage_id, Some(hash_bytes(pages.as_bytes())))
            }
            SegmentChange::StageChunk { stage_id, pages } => {
                (None, Some(*stage_id), Some(hash_bytes(pages.as_bytes())))
            }
            SegmentChange::AbortStage { stage_id } => (None, Some(*stage_id), None),
            // One LSN can reach the replicas as either of these, and is applied as a `StageChunk`.
            SegmentChange::UploadedChunk(reference) | SegmentChange::AbortedChunk(reference) => {
                (None, Some(reference.stage_id), Some(reference.checksum))
            }
        };
        hash_bytes(&codec::encode(&(self.previous_lsn, commit, stage_id, pages_checksum)))
    }

    /// Returns the approximate memory that the record occupies on a storage node.
    pub fn get_size_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 256;
        let discard_count = match &self.change {
            SegmentChange::Commit { discards, .. } => discards.len(),
            _ => 0,
        };
        OVERHEAD_BYTES + self.change.get_page_bytes() + discard_count * 8
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentChange {
    /// `discards`, clipped to the segment, apply first. `stage_id` is present if the stage has chunks
    /// in this segment; they take this record's timeline and LSN.
    Commit {
        timeline: TimelineLink,
        discards: Vec<PageRange>,
        stage_id: Option<StageId>,
        pages: PageBatch,
    },
    /// Page images that stay invisible until a `Commit` names the stage.
    StageChunk {
        stage_id: StageId,
        pages: PageBatch,
    },
    AbortStage {
        stage_id: StageId,
    },
    /// A `StageChunk` whose pages the replica has received by [`crate::stage::UploadChunk`]. A replica without them
    /// rejects it.
    UploadedChunk(ChunkReference),
    /// Changes nothing. It replaces an `UploadedChunk` in the backlog when its stage is aborted, so that a
    /// replica without the pages can continue.
    AbortedChunk(ChunkReference),
}

impl SegmentChange {
    pub fn get_page_bytes(&self) -> usize {
        match self {
            Self::Commit { pages, .. } | Self::StageChunk { pages, .. } => pages.as_bytes().len(),
            Self::UploadedChunk(reference) => reference.size_bytes as usize,
            Self::AbortStage { .. } | Self::AbortedChunk(_) => 0,
        }
    }
}

/// A random number that identifies one run of a storage node's process. When it changes, every claim
/// that the node made before is void.
pub type Incarnation = u64;

/// Applies records in order. A record at or below its segment's applied LSN is ignored. One that
/// contradicts the replica's last record has the effect of [`FenceSegments`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IngestRecords {
    pub records: Vec<SegmentRecord>,
    pub leader_partition: LeaderPartition,
}
define_request!(300, IngestRecords => IngestResponse);

/// Asks the leader of the tenant's partition to send its records for `node_id` now, because a read waits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestDelivery {
    pub tenant_id: TenantId,
    pub node_id: NodeId,
}
define_tenant_request!(280, RequestDelivery => ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IngestResponse {
    pub incarnation: Incarnation,
    /// The segments for which a record was not applied, because of a gap, a fence, a missing chunk or a lack of
    /// memory, each with its applied LSN.
    pub rejected: Vec<(SegmentKey, Lsn)>,
    /// The rejected `UploadedChunk` records whose pages the node lacks.
    pub missing_chunks: Vec<MissingChunk>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MissingChunk {
    pub segment: SegmentKey,
    pub lsn: Lsn,
    pub stage_id: StageId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSegmentStatus {
    pub segments: Vec<SegmentKey>,
    /// Asks the node to start making these segments durable now, because the log's backlog is large.
    pub request_flush: bool,
}
define_request!(301, GetSegmentStatus => SegmentStatusResponse);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentStatusResponse {
    pub incarnation: Incarnation,
    /// In request order. All zeros for a segment that the node lacks.
    pub statuses: Vec<SegmentStatus>,
    pub disk_space: DiskSpaceStatus,
    pub limits: IngestLimits,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IngestLimits {
    /// The records that the node can hold in memory, and so serve, while its flushes fail.
    pub backlog_capacity_bytes: u64,
    /// The bytes per second of each tenant whose writes outrun garbage collection or a repair.
    pub write_rates: BTreeMap<TenantId, u64>,
}

impl Default for IngestLimits {
    fn default() -> Self {
        Self { backlog_capacity_bytes: u64::MAX, write_rates: BTreeMap::new() }
    }
}

/// The page writes that a storage node has space for, from the most to the fewest. A *deletion* is a
/// transaction that may use the storage reserve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WriteRestriction {
    #[default]
    Unrestricted,
    DeletionsOnly,
    /// Deletions of up to [`MAX_SMALL_DELETION_BYTES`].
    SmallDeletionsOnly,
    ReadOnly,
}

/// Suffices for the WAL of a PostgreSQL `DROP` or start.
pub const MAX_SMALL_DELETION_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpaceStatus {
    /// Applies to every tenant.
    pub restriction: WriteRestriction,
    /// The stricter restrictions of the tenants that would fill the disk if they kept growing.
    pub tenant_restrictions: BTreeMap<TenantId, WriteRestriction>,
    /// The cause of a flush that failed despite free space, and awaits its retry.
    pub flush_error: Option<Error>,
}

impl DiskSpaceStatus {
    pub fn get_restriction(&self, tenant_id: TenantId) -> WriteRestriction {
        self.restriction.max(self.tenant_restrictions.get(&tenant_id).copied().unwrap_or_default())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentStatus {
    /// The replica is complete up to this LSN.
    pub applied_lsn: Lsn,
    /// The checksum of the record at `applied_lsn`. `None` if there is none, or an earlier release applied it.
    pub applied_checksum: Option<u32>,
    /// The replica stays complete up to this LSN through a power loss, and through every removal or
    /// repair that has begun.
    pub durable_lsn: Lsn,
    /// The segment's bytes in layer files, plus its bytes in memory that await a flush.
    pub physical_bytes: u64,
    /// The part of `physical_bytes` in layer files, less the garbage that the last scan left there.
    pub file_bytes: u64,
    /// The replica has a corrupt block.
    pub is_damaged: bool,
    /// See [`FenceSegments`].
    pub is_fenced: bool,
}

impl SegmentStatus {
    /// Returns whether the replica is intact and durable, with every record that has left the backlog.
    pub fn is_complete(&self, trimmed_lsn: Lsn) -> bool {
        self.durable_lsn > Lsn::ZERO && self.can_catch_up(trimmed_lsn)
    }

    /// Returns whether the replica is intact, and needs only the backlog after a power loss.
    pub fn can_catch_up(&self, trimmed_lsn: Lsn) -> bool {
        self.durable_lsn >= trimmed_lsn && !self.is_damaged && !self.is_fenced
    }
}

/// Marks replicas that hold records which the log did not write. Until the node restarts, they accept
/// no record and serve no read or copy, and are neither collected nor replaced.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceSegments {
    pub segments: Vec<SegmentKey>,
}
define_request!(306, FenceSegments => ());

/// Asks a partition's leader which of its unlisted `copies` the node may delete: those whose serving
/// replicas all report themselves complete now. If no replica holds a segment, the leader lists the node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ApproveRemovals {
    pub partition_id: PartitionId,
    pub node_id: NodeId,
    pub copies: Vec<(SegmentKey, SegmentStatus)>,
    /// The partition's replicas in the node's map. A leader whose map has others approves nothing.
    pub partition_addresses: Vec<String>,
}
define_request!(307, ApproveRemovals => Vec<SegmentKey>);

/// Starts each of `repairs`, which are of one partition. Responds without waiting for the copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RepairSegments {
    pub repairs: Vec<SegmentRepair>,
    pub leader_partition: LeaderPartition,
}
define_request!(302, RepairSegments => ());

/// Copies a whole segment from one of `sources`, unless the replica is complete up to `min_lsn` or a
/// copy is in progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentRepair {
    pub segment: SegmentKey,
    pub min_lsn: Lsn,
    pub sources: Vec<NodeId>,
    /// The node is the target of a move, and declines a copy that would take the last tenth of its space.
    pub is_move: bool,
}

/// The start of a part of an object, such as a layer, that a repair copies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExportPosition {
    pub key: SegmentKey,
    /// Among the objects of the segment's manifest.
    pub object_index: usize,
    pub offset: u64,
}

pub const MAX_PAGES_PER_READ: usize = 256;
pub const MAX_PAGES_PER_SMALL_READ: usize = 16;

/// Reads pages of one segment as of `lsn` on `timeline`.
///
/// The response holds one image for each page that is not all zeros by virtue of being unwritten or
/// discarded. Fails with `Unavailable` if the replica does not reach `wait_lsn` soon, and with
/// `PositionNotRetained` if garbage collection may have removed a version that the read needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPages {
    pub segment: SegmentKey,
    pub timeline: TimelineLink,
    pub lsn: Lsn,
    /// The replica answers only when it is complete up to this LSN. The sender knows that no visible
    /// change to these pages lies after it. Never `Lsn::ZERO`.
    pub wait_lsn: Lsn,
    /// Ascending, at most [`MAX_PAGES_PER_READ`].
    pub page_numbers: Vec<PageNumber>,
    /// Empty, or one for each of `page_numbers`.
    pub fork_point_pages: Vec<ForkPointPage>,
    /// The segment's reads usually go to another replica, so this one should spend little cache on them.
    pub is_fallback: bool,
}
define_request!(303, ReadPages => PageBatch);

/// Passes the response to a [`crate::retention::GetAncestry`] to the reads that wait for one, because their node
/// may have no route to the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProvideAncestry {
    pub tenant_id: TenantId,
    pub links: Vec<TimelineLink>,
}
define_request!(309, ProvideAncestry => ());

/// What a reader knows about a page as of its timeline's fork point.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ForkPointPage {
    /// No visible change lies between this LSN and the fork point.
    pub last_change_lsn: Lsn,
    /// The reader has that content, so the response may hold a delta against it instead of an image.
    pub is_cached: bool,
}

impl ReadPages {
    /// A bulk read has a connection of its own, and shares a storage node's time with background work.
    pub fn is_bulk(&self) -> bool {
        self.page_numbers.len() > MAX_PAGES_PER_SMALL_READ
    }
}
