//! The records that continue a stage, and the catalog's refusal of one whose stage has been aborted. The client
//! recognizes that by equality.

use pagefork_types::{Error, StageId, error};

use crate::record::{Record, STAGE_TIMEOUT};

/// The catalog stores this error as a request's outcome, so changing it needs a new rules version.
pub fn create_missing_stage_error(stage_id: StageId) -> Error {
    error!(
        InvalidArgument,
        "stage_id={stage_id} does not exist; a stage is aborted after {STAGE_TIMEOUT:?} without a chunk or a renewal"
    )
}

impl Record {
    /// Returns whether the record adds to a stage or commits one.
    pub fn continues_stage(&self) -> bool {
        matches!(self, Self::AddStageChunk { .. })
            || self.list_commits().any(|commit| commit.stage_id.is_some())
    }
}
