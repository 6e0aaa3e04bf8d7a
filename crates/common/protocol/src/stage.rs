//! Stages, which hold the pages of a transaction that is too large for one record.
//!
//! A chunk reaches storage nodes inside a record, or is uploaded to them before the log orders a reference to it.
//! Invariant: the catalog commits a stage only after its references have left the backlog. See docs/internals/large-commits.md.

use std::time::Duration;

use pagefork_types::{
    Error, Lsn, NodeId, PageBatch, SegmentKey, StageId, TenantId, TenantLayout, error,
};
use serde::{Deserialize, Serialize};

use crate::{
    define_request, define_tenant_request,
    record::{Record, STAGE_TIMEOUT},
};

/// The longest time for which [`SyncStage`] and [`SyncSegment`] delay their responses.
pub const SYNC_WAIT_DURATION: Duration = Duration::from_secs(3);

/// Returns the nodes that must all accept an [`UploadChunk`] for the segment, which may not exist yet. Returns none
/// while a replica is unreachable, behind, being replaced or short of space. Chunks then pass through the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListUploadTargets {
    pub segment: SegmentKey,
}
define_tenant_request!(267, ListUploadTargets => Vec<NodeId>, segment.tenant_id);

/// Keeps a chunk in a storage node's memory until the log delivers its reference.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadChunk {
    pub tenant_id: TenantId,
    pub layout: TenantLayout,
    pub stage_id: StageId,
    pub pages: PageBatch,
}
define_request!(345, UploadChunk => ());

/// Makes the stage's uploaded chunks durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncStage {
    pub tenant_id: TenantId,
    pub stage_id: StageId,
}
define_tenant_request!(268, SyncStage => SyncProgress);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SyncProgress {
    /// The stage's references have left the backlog.
    Durable,
    /// For `stall_duration`, fewer than two replicas of one segment have applied or flushed anything.
    Pending { stall_duration: Duration },
}

/// Flushes a replica once it has applied `lsn`, and responds when that is durable. The response proves nothing:
/// the log trims by its status reports. It also postpones the expiry of the stage's uploaded chunks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SyncSegment {
    pub segment: SegmentKey,
    pub lsn: Lsn,
    pub stage_id: StageId,
}
define_request!(346, SyncSegment => ());

/// The client recognizes this refusal by equality. The catalog stores it as a request's outcome, so changing it needs
/// a new rules version.
pub fn create_missing_stage_error(stage_id: StageId) -> Error {
    error!(
        InvalidArgument,
        "stage_id={stage_id} does not exist; a stage is aborted after {STAGE_TIMEOUT:?} without a chunk or a renewal"
    )
}

impl Record {
    /// Returns whether the record adds to a stage or commits one.
    pub fn continues_stage(&self) -> bool {
        self.get_chunk_stage_id().is_some()
            || self.list_commits().any(|commit| commit.stage_id.is_some())
    }

    /// Returns the stage to which the record adds a chunk.
    pub fn get_chunk_stage_id(&self) -> Option<StageId> {
        match self {
            Self::AddStageChunk { stage_id, .. } => Some(*stage_id),
            Self::AddUploadedChunk(reference) => Some(reference.stage_id),
            _ => None,
        }
    }
}
