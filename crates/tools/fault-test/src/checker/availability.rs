//! The rules for errors and stalls that only a fault or another writer may cause.

use super::{BranchHistory, ViolationKind::Stall, Violations};
use crate::history::{History, Operation, Request};

pub const CONNECTION_FAILURE: &str = "08006";
/// How long the cluster may take to serve again after a fault. It covers an election, the 10 s for
/// which a vanished client keeps a write lock, and PostgreSQL's takeover and recovery.
const MAX_RECOVERY_US: u64 = 30_000_000;
/// Failed commits that are further apart say nothing about the time between them.
const MAX_ATTEMPT_INTERVAL_US: u64 = 10_000_000;

/// Returns whether a fault or a concurrent writer explains that `operation` failed with `code`.
pub fn is_error_explained(
    history: &History,
    branch: &BranchHistory,
    operation: &Operation,
    code: &str,
) -> bool {
    let is_near_fault = || {
        history.list_fault_periods().any(|period| {
            period.start <= operation.end_us && operation.start_us < period.end + MAX_RECOVERY_US
        })
    };
    match code {
        // Retries after a fault can reach a quota, and abandoned sessions
        // can cause 53300, too_many_connections.
        "no_response"
        | "unavailable"
        | "outcome_unknown"
        | "TRANSACTION_ABORTED"
        | "STREAM_EXPIRED"
        | CONNECTION_FAILURE
        | "quota_exceeded"
        | "53300" => is_near_fault(),
        // 53100 is disk_full. The test's own faults fill no disk.
        "storage_full" | "53100" => history.has_external_faults() && is_near_fault(),
        // 40001 is serialization_failure.
        "SQLITE_BUSY" | "40001" => {
            is_append(operation) && (is_near_fault() || has_concurrent_writer(branch, operation))
        }
        _ => false,
    }
}

fn is_append(operation: &Operation) -> bool {
    matches!(operation.request, Request::Append { .. })
}

fn has_concurrent_writer(branch: &BranchHistory, operation: &Operation) -> bool {
    branch.operations.iter().any(|other| {
        is_append(other)
            && !other.is_refused()
            && other.start_us <= operation.end_us
            && operation.start_us <= other.end_us
    })
}

/// Reports a branch on which every commit fails for [`MAX_RECOVERY_US`] without a fault. The periods
/// between faults add up, because each is shorter than that.
pub fn check_stalls(history: &History, branch: &BranchHistory, violations: &mut Violations) {
    let mut failing_period = None;
    for &operation in branch.operations.iter().filter(|operation| is_append(operation)) {
        if operation.is_acknowledged() {
            failing_period = None;
            continue;
        }
        let start_us = match failing_period {
            Some((start_us, end_us)) if operation.start_us <= end_us + MAX_ATTEMPT_INTERVAL_US => {
                start_us
            }
            _ => operation.start_us,
        };
        let end_us = operation.end_us;
        failing_period = Some((start_us, end_us));
        let overlaps = history
            .list_fault_periods()
            .map(|period| period.end.min(end_us).saturating_sub(period.start.max(start_us)));
        let stall_us = end_us.saturating_sub(start_us).saturating_sub(overlaps.sum());
        if stall_us > MAX_RECOVERY_US {
            let reason = format_args!(
                "every commit failed for {stall_us} us without a fault; last_error={:?}",
                operation.reply.error
            );
            return violations.add_operation(Stall, operation, reason);
        }
    }
}
