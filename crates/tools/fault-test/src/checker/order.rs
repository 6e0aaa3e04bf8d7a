//! Strict serializability of each branch, and exact forks.
//!
//! A branch's longest list consists of an inherited prefix and its own commits. Every other list
//! that it showed must lie between the two. The inherited prefix then counts as a read of the parent
//! by the fork operation, so the same rules make a fork exact.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};

use super::{
    BranchHistory, TenantHistory,
    ViolationKind::*,
    Violations,
    lists::{ListTree, NO_VALUE, get_last_value},
};
use crate::history::{Operation, Request};

/// The last value of the list at each `(branch, lsn)` that an operation saw.
pub type LastValues = FxHashMap<(u64, u64), u64>;

/// A list that an operation read or produced.
#[derive(Clone, Copy)]
struct Observation<'a> {
    operation: &'a Operation,
    access: Access,
    last_value: u64,
    length: u64,
    lsn: Option<u64>,
    end_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Access {
    HeadRead,
    PositionRead,
    Commit,
    /// An acknowledged commit that no list contains. It can only follow the longest list, and has
    /// that list's length plus one.
    UnobservedCommit,
}

impl<'a> Observation<'a> {
    fn from_read(operation: &'a Operation, last_value: u64, lists: &ListTree) -> Option<Self> {
        let (access, lsn) = match operation.request {
            Request::Read { lsn: Some(lsn) } | Request::Fork { lsn: Some(lsn), .. } => {
                (Access::PositionRead, Some(lsn))
            }
            Request::Append { .. } => (Access::HeadRead, None),
            _ => (Access::HeadRead, operation.reply.lsn),
        };
        let end_us = match operation.request {
            Request::Fork { .. } => operation.get_effect_deadline_us(),
            _ => operation.end_us,
        };
        let length = lists.get_length(last_value)?;
        Some(Self { operation, access, last_value, length, lsn, end_us })
    }

    fn can_follow(&self, earlier: &Self) -> bool {
        self.length >= earlier.length + u64::from(self.access == Access::Commit)
    }

    fn describe_conflict(&self, other: &Self) -> String {
        let [this, that] = [self, other].map(|Self { access, length, last_value, lsn, .. }| {
            format!("{access:?} with length={length} last_value={last_value} lsn={lsn:?}")
        });
        format!("{this} conflicts with operation {}: {that}", other.operation.id)
    }
}

pub fn check_order(
    branches: &TenantHistory,
    lists: &ListTree,
    violations: &mut Violations,
) -> LastValues {
    let mut last_values = LastValues::default();
    let mut fork_reads = BTreeMap::<u64, Vec<Observation>>::new();
    for (&number, branch) in branches.iter().rev() {
        let mut observations = fork_reads.remove(&number).unwrap_or_default();
        for &operation in &branch.operations {
            let snapshots = &operation.reply.snapshots;
            let mut values = snapshots.iter().map(get_last_value);
            let Some(last_value) = values.next() else { continue };
            if values.any(|value| value != last_value) {
                let reason = format_args!("one transaction read {snapshots:?}");
                violations.add_operation(DivergentHistory, operation, reason);
            }
            observations.extend(Observation::from_read(operation, last_value, lists));
        }
        add_commits(branch, lists, &mut observations);
        let Some(inherited_value) = check_prefixes(number, lists, &observations, violations) else {
            continue;
        };
        if let Some(fork) = branch.fork {
            let read = Observation::from_read(fork, inherited_value, lists);
            fork_reads.entry(fork.branch).or_default().extend(read);
        } else if let Some(entry) = lists.get_entry(inherited_value) {
            let reason = "its value is on a branch that does not descend from this one";
            violations.add_operation(InexactFork, entry.append, reason);
        }
        check_real_time_order(&mut observations, violations);
        check_lsn_order(&observations, violations);
        last_values.extend(
            observations.iter().filter_map(|observation| {
                Some(((number, observation.lsn?), observation.last_value))
            }),
        );
    }
    last_values
}

fn add_commits<'a>(
    branch: &BranchHistory<'a>,
    lists: &ListTree,
    observations: &mut Vec<Observation<'a>>,
) {
    for &operation in &branch.operations {
        let (access, length) = match (lists.get_length(operation.id), operation.request) {
            (Some(length), _) => (Access::Commit, length),
            (None, Request::Append { .. }) if operation.is_acknowledged() => {
                (Access::UnobservedCommit, 0)
            }
            _ => continue,
        };
        let (last_value, lsn) = (operation.id, operation.reply.lsn);
        let end_us = operation.get_effect_deadline_us();
        observations.push(Observation { operation, access, last_value, length, lsn, end_us });
    }
    let max_length = observations.iter().map(|observation| observation.length).max().unwrap_or(0);
    for observation in observations {
        if observation.access == Access::UnobservedCommit {
            observation.length = max_length + 1;
        }
    }
}

/// Returns the last value of the inherited prefix, or `None` if no list of the branch was seen.
fn check_prefixes(
    branch_number: u64,
    lists: &ListTree,
    observations: &[Observation],
    violations: &mut Violations,
) -> Option<u64> {
    let observations =
        observations.iter().filter(|observation| observation.access != Access::UnobservedCommit);
    let longest = observations.clone().max_by_key(|observation| observation.length)?;
    let mut value = longest.last_value;
    let mut prefixes = FxHashSet::from_iter([value]);
    while value != NO_VALUE
        && let Some(entry) = lists.get_entry(value)
        && entry.append.branch == branch_number
    {
        value = entry.previous_value;
        prefixes.insert(value);
    }
    for observation in observations.filter(|other| !prefixes.contains(&other.last_value)) {
        let reason = observation.describe_conflict(longest);
        violations.add_operation(DivergentHistory, observation.operation, reason);
    }
    Some(value)
}

fn check_real_time_order(observations: &mut [Observation], violations: &mut Violations) {
    let mut by_end_time = observations.to_vec();
    by_end_time.sort_by_key(|observation| observation.end_us);
    let mut ended = by_end_time.iter().peekable();
    observations.sort_by_key(|observation| observation.operation.start_us);
    let mut longest: Option<&Observation> = None;
    for observation in observations.iter().filter(|other| other.access != Access::PositionRead) {
        let start_us = observation.operation.start_us;
        while let Some(earlier) = ended.next_if(|earlier| earlier.end_us < start_us) {
            longest = longest.filter(|longest| longest.length > earlier.length).or(Some(earlier));
        }
        if let Some(longest) = longest.filter(|longest| !observation.can_follow(longest)) {
            let reason = observation.describe_conflict(longest);
            violations.add_operation(RealTimeOrder, observation.operation, reason);
        }
    }
}

fn check_lsn_order(observations: &[Observation], violations: &mut Violations) {
    let mut by_lsn: Vec<_> = observations.iter().filter(|other| other.lsn.is_some()).collect();
    by_lsn.sort_by_key(|observation| (observation.lsn, observation.access != Access::Commit));
    for (earlier, later) in by_lsn.iter().zip(by_lsn.iter().skip(1)) {
        let is_same_lsn = earlier.lsn == later.lsn;
        if !later.can_follow(earlier) || (is_same_lsn && earlier.last_value != later.last_value) {
            violations.add_operation(LsnOrder, later.operation, later.describe_conflict(earlier));
        }
    }
}
