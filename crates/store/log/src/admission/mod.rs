//! Bounds the records that a partition has proposed and not yet applied, and admits the others in
//! fair order. A light tenant's record therefore follows a few milliseconds of other work at most.

mod semaphore;

use std::time::Duration;

use pagefork_catalog::RecordCommand;
use pagefork_protocol::record::Record;
use pagefork_scheduler::{Permit, PermitRequest, Priority};
use pagefork_types::{Error, ErrorCode, Result};
use tokio::time;

pub(crate) use self::semaphore::Admission;
use crate::partition::Partition;

/// Applying a record takes about as long as replicating this many bytes.
const RECORD_COST_BYTES: u64 = 2 << 10;
const WAIT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(crate) enum AdmissionMode {
    Wait,
    /// Refuses a record that would wait with `Unavailable`, so that it does not delay the rest of its batch.
    Immediate,
}

fn create_permit_request(command: &RecordCommand, priority: Priority) -> PermitRequest {
    let record = &command.record;
    let record_count = record.list_commits().count().max(1) as u64;
    let size_bytes = record.get_inline_page_bytes() + record.get_result_bytes();
    let cost = record_count * RECORD_COST_BYTES + size_bytes as u64;
    PermitRequest { tenant_id: command.tenant_id, priority, cost, permit_count: cost }
}

impl Partition {
    pub fn try_admit_record(&self, command: &RecordCommand) -> Option<Permit> {
        self.admission.0.try_acquire_permit(create_permit_request(command, Priority::Low))
    }

    /// Refuses new work with `Overloaded`. So it does a record that continues a stage, which the client repeats
    /// without a timeout. The rest gets `Unavailable`, which the client retries.
    pub async fn admit_record(&self, command: &RecordCommand) -> Result<Permit> {
        if let Some(permit) = self.try_admit_record(command) {
            return Ok(permit);
        }
        let RecordCommand { tenant_id, ref record, .. } = *command;
        let (is_protected, tolerates_io_errors) =
            self.machine.0.read().catalog.get_tenant(tenant_id).map_or((false, true), |tenant| {
                (tenant.is_protected_write(record), tenant.get_policy().tolerates_io_errors)
            });
        let request = create_permit_request(command, Priority::from_protection(is_protected));
        let message =
            match Box::pin(time::timeout(WAIT_TIMEOUT, self.admission.0.acquire_permit(request)))
                .await
            {
                Ok(Ok(permit)) => return Ok(permit),
                Ok(Err(cause)) => Error::from(cause).message,
                Err(_) => format!("the log is overloaded, and the record waited {WAIT_TIMEOUT:?}"),
            };
        let is_new_work = match record {
            Record::BeginStage { .. } => tolerates_io_errors,
            record if record.is_commit() => tolerates_io_errors,
            record => record.is_branch_operation(),
        };
        let code = if is_new_work || record.continues_stage() {
            ErrorCode::Overloaded
        } else {
            ErrorCode::Unavailable
        };
        Err(Error::new(code, message))
    }
}
