//! The catalog's refusal of a record whose stage has been aborted. The client recognizes it by equality.

use pagefork_types::{Error, StageId, error};

use crate::record::STAGE_TIMEOUT;

/// The catalog stores this error as a request's outcome, so changing it needs a new rules version.
pub fn create_missing_stage_error(stage_id: StageId) -> Error {
    error!(
        InvalidArgument,
        "stage_id={stage_id} does not exist; a stage is aborted after {STAGE_TIMEOUT:?} without a chunk or a renewal"
    )
}
