//! The rules for errors, the existence of branches, tenant isolation, page reads and progress.

use std::collections::hash_map::Entry;

use pagefork_sdk::Engine;
use rustc_hash::FxHashMap;

use super::{
    BranchHistory, TenantHistory,
    ViolationKind::*,
    Violations,
    availability::{CONNECTION_FAILURE, is_error_explained},
    order::LastValues,
};
use crate::history::{History, Operation, Request};

/// The SQLSTATE for a tenant or branch that does not exist, or that the token cannot see.
const INVALID_CATALOG_NAME: &str = "3D000";
/// The SQLSTATE with which PostgreSQL ends its sessions on `SIGTERM`.
const ADMIN_SHUTDOWN: &str = "57P01";
/// A query node closes its listener at most 15 s before it stops its instances, and exits at most 30 s later.
const MAX_SHUTDOWN_US: u64 = 30_000_000;

impl BranchHistory<'_> {
    /// Returns the deletion that was, or may have been, applied.
    fn find_deletion(&self) -> Option<&Operation> {
        let mut operations = self.operations.iter().copied();
        operations
            .find(|other| matches!(other.request, Request::Delete { .. }) && !other.is_refused())
    }

    fn is_created(&self) -> bool {
        self.fork.is_none_or(Operation::is_acknowledged)
    }

    /// A position is retained if it is the fork point, or if it or an earlier one was the head within
    /// the last `retention_seconds`.
    fn is_retained(&self, lsn: u64, time_us: u64, retention_seconds: u64) -> bool {
        let cutoff_us = time_us.saturating_sub(retention_seconds.saturating_mul(1_000_000));
        self.fork.is_some_and(|fork| fork.reply.lsn == Some(lsn))
            || self.operations.iter().any(|other| {
                get_requested_lsn(other).is_none()
                    && other.start_us >= cutoff_us
                    && other.reply.lsn.is_some_and(|head_lsn| head_lsn <= lsn)
            })
    }
}

fn get_requested_lsn(operation: &Operation) -> Option<u64> {
    match operation.request {
        Request::Read { lsn } | Request::Fork { lsn, .. } => lsn,
        Request::ReadPage { lsn, .. } => Some(lsn),
        _ => None,
    }
}

/// A history does not record the faults that are injected from outside, but a query node that stops
/// leaves a request unanswered. The test's own faults include no `SIGTERM`.
fn is_near_node_outage(history: &History, operation: &Operation) -> bool {
    history.has_external_faults()
        && operation.start_us < history.faults_ended_us
        && history.operations.iter().any(|other| {
            other.end_us.abs_diff(operation.end_us) <= MAX_SHUTDOWN_US
                && other.reply.error.as_ref().is_some_and(|error| error.code == "no_response")
        })
}

pub fn check_replies(history: &History, branch: &BranchHistory, violations: &mut Violations) {
    let (header, deletion) = (&history.header, branch.find_deletion());
    for &operation in &branch.operations {
        let reply = &operation.reply;
        let mut report = |kind, reason: &str| violations.add_operation(kind, operation, reason);
        let own_marker = &header.markers[operation.tenant_index];
        if let Some(marker) = reply.markers.iter().find(|&marker| marker != own_marker) {
            report(ForeignData, &format!("marker {marker:?}, expected {own_marker:?}"));
        }
        if let Some(result) = reply.integrity_result.as_ref().filter(|&result| result != "ok") {
            report(IntegrityCheckFailed, result);
        }
        if operation.is_acknowledged() || !reply.snapshots.is_empty() {
            if branch.fork.is_some_and(Operation::is_refused) {
                report(RefusedOperationApplied, "the fork of this branch was refused");
            }
            if deletion
                .is_some_and(|deletion| deletion.get_effect_deadline_us() < operation.start_us)
            {
                report(DeletedBranchAccessible, "the deletion had been acknowledged");
            }
        }
        let Some(error) = &reply.error else {
            match operation.request {
                Request::ReadWithForeignToken => report(ForeignData, "the token was accepted"),
                Request::Fork { lsn: Some(lsn), .. } if reply.lsn != Some(lsn) => {
                    report(InexactFork, &format!("fork_lsn={:?}", reply.lsn));
                }
                // PostgreSQL's protocol has no position for a commit.
                Request::Append { .. }
                    if header.engines[operation.tenant_index] == Engine::Postgres => {}
                Request::Append { .. } | Request::Read { .. } if reply.lsn.is_none() => {
                    report(LsnOrder, "the response has no Pagefork-Lsn");
                }
                _ => {}
            }
            continue;
        };
        let may_be_deleted = deletion.is_some_and(|deletion| deletion.start_us <= operation.end_us);
        let may_be_absent = !branch.is_created() || may_be_deleted;
        let is_purged_meanwhile = deletion.is_some_and(|deletion| {
            let restorable_seconds = match deletion.request {
                Request::Delete { purge: true } => 0,
                _ => header.retention_seconds,
            };
            deletion.start_us.saturating_add(restorable_seconds.saturating_mul(1_000_000))
                <= operation.end_us
                && operation.start_us <= deletion.get_effect_deadline_us()
        });
        let violation = match (error.code.as_str(), get_requested_lsn(operation)) {
            (code, _) if is_error_explained(history, branch, operation, code) => None,
            ("tenant_not_found" | INVALID_CATALOG_NAME, _)
                if operation.request == Request::ReadWithForeignToken =>
            {
                None
            }
            ("branch_not_found" | "timeline_replaced" | INVALID_CATALOG_NAME, _)
                if may_be_absent =>
            {
                None
            }
            (
                "branch_not_found" | "timeline_replaced" | "tenant_not_found"
                | INVALID_CATALOG_NAME,
                _,
            ) => Some(LostBranch),
            ("position_not_retained", Some(lsn)) => (!may_be_absent
                && branch.is_retained(lsn, operation.end_us, header.retention_seconds))
            .then_some(RetainedPositionRefused),
            // A deletion ends the branch's PostgreSQL sessions.
            (CONNECTION_FAILURE, _) if may_be_deleted => None,
            (ADMIN_SHUTDOWN, _) if is_near_node_outage(history, operation) => None,
            // A purge during a transaction removes the history that its snapshot reads. A deleted branch is
            // purged when its retention ends.
            ("position_not_retained", None) if is_purged_meanwhile => None,
            _ => Some(UnexpectedError),
        };
        if let Some(kind) = violation {
            report(kind, &format!("{}: {}", error.code, error.message));
        }
    }
}

/// The same list has the same pages, on every branch. Returns the number of comparisons.
pub fn check_pages(
    branches: &TenantHistory,
    last_values: &LastValues,
    violations: &mut Violations,
) -> usize {
    #[derive(PartialEq, Eq, Hash)]
    enum Version {
        LastValue(u64),
        Position((u64, u64)),
    }
    let mut first_reads = FxHashMap::<_, &Operation>::default();
    let mut comparison_count = 0;
    for &operation in branches.values().flat_map(|branch| &branch.operations) {
        let (Request::ReadPage { page_number, lsn }, Some(hash)) =
            (operation.request, operation.reply.page_hash)
        else {
            continue;
        };
        let position = (operation.branch, lsn);
        let last_value = last_values.get(&position).copied();
        let version = last_value.map_or(Version::Position(position), Version::LastValue);
        match first_reads.entry((version, page_number)) {
            Entry::Vacant(entry) => drop(entry.insert(operation)),
            Entry::Occupied(entry) => {
                comparison_count += 1;
                if entry.get().reply.page_hash != Some(hash) {
                    let reason = format_args!("operation {} read other bytes", entry.get().id);
                    violations.add_operation(PageChanged, operation, reason);
                }
            }
        }
    }
    comparison_count
}

/// After the faults, a branch must accept a commit, a fork and an integrity check, and a read through
/// each query node. Those reads also show that its acknowledged commits have survived.
pub fn check_progress(
    history: &History,
    tenant_index: usize,
    number: u64,
    branch: &BranchHistory,
    violations: &mut Violations,
) {
    let is_after_faults = |operation: &Operation| operation.start_us >= history.faults_ended_us;
    if !branch.is_created()
        || branch.find_deletion().is_some()
        || branch.fork.is_some_and(is_after_faults)
    {
        return;
    }
    let operations = branch.operations.iter().copied();
    let successes = operations.filter(|other| is_after_faults(other) && other.is_acknowledged());
    let mut require_success = |description: &str, is_match: &dyn Fn(&Operation) -> bool| {
        if !successes.clone().any(is_match) {
            let last_error =
                branch.operations.iter().rev().find_map(|other| other.reply.error.as_ref());
            let description = format_args!(
                "tenant_index={tenant_index} branch={number}: no {description} succeeded after the \
                 faults; last_error={last_error:?}"
            );
            violations.add_description(NoProgress, description);
        }
    };
    require_success("commit", &|other| matches!(other.request, Request::Append { .. }));
    require_success("fork", &|other| matches!(other.request, Request::Fork { .. }));
    require_success("integrity check", &|other| other.request == Request::CheckIntegrity);
    for (url_index, url) in history.header.urls.iter().enumerate() {
        require_success(&format!("read through {url}"), &|other| {
            other.request == Request::Read { lsn: None } && other.url_index == url_index
        });
    }
}
