//! Checks a history against the guarantees.
//!
//! Every commit appends a unique value to its branch's list, so the lists of a tenant form a tree
//! (`lists`), and a list's length is its position in the branch's serial order. Checking strict
//! serializability therefore needs no search (`order`). `availability` requires a cause for each
//! error and stall, and `replies` checks the remaining rules.

mod availability;
mod lists;
mod order;
mod replies;
mod statistics;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, fmt::Display};

use pagefork_sdk::Engine;
use serde::Serialize;

use self::statistics::Statistics;
use crate::history::{History, Operation, Request};

const MAX_EXAMPLES_PER_KIND: usize = 5;

#[derive(Serialize)]
pub struct Report {
    pub statistics: Statistics,
    pub violations: BTreeMap<ViolationKind, ViolationSummary>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A value has two positions or predecessors, or no client appended it.
    InvalidList,
    /// The rows are not those that the list's commits produce.
    WrongChecksum,
    /// Two lists of one branch are not prefixes of each other, or one transaction saw two lists.
    DivergentHistory,
    /// An operation misses a commit that was acknowledged or seen before it started.
    RealTimeOrder,
    /// The content at an LSN is not the commits up to that LSN.
    LsnOrder,
    /// A branch has a write of a branch that is not its ancestor, or another `fork_lsn` than requested.
    InexactFork,
    RefusedOperationApplied,
    LostBranch,
    DeletedBranchAccessible,
    PageChanged,
    RetainedPositionRefused,
    ForeignData,
    IntegrityCheckFailed,
    UnexpectedError,
    /// Commits fail for longer than the faults explain.
    Stall,
    NoProgress,
    NodeExit,
}

#[derive(Default, Serialize)]
pub struct ViolationSummary {
    pub count: usize,
    pub examples: Vec<String>,
}

#[derive(Default)]
struct Violations(BTreeMap<ViolationKind, ViolationSummary>);

impl Violations {
    fn add_description(&mut self, kind: ViolationKind, description: impl Display) {
        let summary = self.0.entry(kind).or_default();
        summary.count += 1;
        if summary.examples.len() < MAX_EXAMPLES_PER_KIND {
            summary.examples.push(description.to_string());
        }
    }

    fn add_operation(&mut self, kind: ViolationKind, operation: &Operation, reason: impl Display) {
        let Operation { id, tenant_index, branch, start_us, request, .. } = operation;
        let context =
            format_args!("tenant_index={tenant_index} branch={branch} start_us={start_us}");
        self.add_description(
            kind,
            format_args!("operation {id} ({context} {request:?}): {reason}"),
        );
    }
}

#[derive(Default)]
struct BranchHistory<'a> {
    /// The operation on the parent that created it. `None` for `main`.
    fork: Option<&'a Operation>,
    operations: Vec<&'a Operation>,
}

/// By branch number, so parents precede their children.
type TenantHistory<'a> = BTreeMap<u64, BranchHistory<'a>>;

pub fn check_history(history: &History) -> Report {
    let mut tenants: Vec<TenantHistory> =
        history.header.markers.iter().map(|_| [(0, BranchHistory::default())].into()).collect();
    for operation in &history.operations {
        let branches = &mut tenants[operation.tenant_index];
        branches.entry(operation.branch).or_default().operations.push(operation);
        if let Request::Fork { child, .. } = operation.request {
            branches.entry(child).or_default().fork = Some(operation);
        }
    }

    let mut violations = Violations::default();
    let mut statistics = Statistics::count_operations(history, &tenants);
    for (tenant_index, branches) in tenants.iter().enumerate() {
        let lists = lists::ListTree::build_and_check(branches, &mut violations);
        let mut last_values = order::check_order(branches, &lists, &mut violations);
        if history.header.engines[tenant_index] == Engine::Postgres {
            // A checkpoint changes pages and not the list, so only reads of one LSN must be equal.
            last_values.clear();
        }
        statistics.applied_unknown_commit_count += lists.count_unacknowledged_values();
        statistics.compared_page_count +=
            replies::check_pages(branches, &last_values, &mut violations);
        for (&number, branch) in branches {
            replies::check_replies(history, branch, &mut violations);
            availability::check_stalls(history, branch, &mut violations);
            replies::check_progress(history, tenant_index, number, branch, &mut violations);
        }
    }
    for description in &history.node_exits {
        violations.add_description(ViolationKind::NodeExit, description);
    }
    Report { statistics, violations: violations.0 }
}
