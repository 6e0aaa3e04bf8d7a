//! The requests with which backups and restores append records.

use pagefork_types::TenantId;
use serde::{Deserialize, Serialize};

use crate::{
    backup::RestoreSource,
    define_request,
    record::{Record, RecordOutcome},
    tenant::Engine,
};

/// Over HTTP: appends a pin's record, a restore step, or a part of a commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubmitRecord {
    pub tenant_id: TenantId,
    pub record: Record,
}
define_request!(452, SubmitRecord => RecordOutcome);

/// Over HTTP: creates the tenant unless it exists, and appends [`RestoreStep::Begin`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginRestore {
    pub name: String,
    pub source: RestoreSource,
    pub engine: Engine,
    pub page_size: u32,
}
define_request!(451, BeginRestore => (TenantId, RecordOutcome));
