//! Branch names: which timeline had which name when, and the outcome that each record must have.
//!
//! Invariant: the workload changes one tenant's names one record at a time, and learns each outcome.
//! Only deadlines make the state uncertain.

use std::{ops::Not, time::Duration};

use pagefork_protocol::{
    record::{BulkPurge, Fork, OrphanContent, Record, RecordOutcome},
    retention::TimelineLink,
    tenant::{BranchInfo, Position, Principal, TtlOrigin},
};
use pagefork_types::{BranchId, ErrorCode, Result, TimelineId, Timestamp};

use super::{END_OF_TIME, Interval, Lookup, ResolvedPosition, TenantModel, TimelineModel};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Certainty {
    No,
    Maybe,
    Yes,
}

impl Not for Certainty {
    type Output = Self;

    fn not(self) -> Self {
        [Self::Yes, Self::Maybe, Self::No][self as usize]
    }
}

impl From<bool> for Certainty {
    fn from(value: bool) -> Self {
        if value { Self::Yes } else { Self::No }
    }
}

/// A period in which a name pointed at a timeline.
#[derive(Clone, Debug)]
pub struct Binding {
    pub name: String,
    pub branch_id: BranchId,
    parent_id: Option<BranchId>,
    /// The branch from whose replaced timeline this one was undeleted.
    original_id: Option<BranchId>,
    pub creator: Principal,
    pub timeline_id: TimelineId,
    pub creation: Interval,
    /// The LSNs after the timeline's head and before the fork, reset or undelete that created the binding.
    pub absent_lsns: std::ops::Range<u64>,
    /// The name has certainly existed since this time. A reset keeps it.
    pub name_created_at: Timestamp,
    pub removal: Option<Interval>,
    pub expires_at: Option<Timestamp>,
    /// The branch has had a TTL since its creation.
    is_throwaway: bool,
    pub is_protected: bool,
    /// When the removed or expired binding stops being restorable. `None` if it is not restorable.
    pub purge: Option<Interval>,
    /// When the retention period of the removed binding ends. Its branch's TTL may end first.
    retention_end: Option<Interval>,
}

impl Binding {
    /// Returns when the binding ends, by a record or by expiry.
    pub fn get_end(&self) -> Interval {
        let expires_at = self.expires_at.unwrap_or(END_OF_TIME);
        self.removal.unwrap_or(Interval { start: expires_at, end: expires_at })
    }

    /// Returns when an expiry purges the timelines that the branch's resets replaced.
    fn get_throwaway_expiry(&self) -> Timestamp {
        self.expires_at.filter(|_| self.is_throwaway).unwrap_or(END_OF_TIME)
    }
}

impl TenantModel {
    pub fn list_live_bindings(&self) -> impl Iterator<Item = &Binding> {
        self.bindings.iter().filter(|binding| binding.removal.is_none())
    }

    pub fn find_binding(&self, name: &str) -> Option<&Binding> {
        self.list_live_bindings().find(|binding| binding.name == name)
    }

    fn get_binding_mut(&mut self, name: &str) -> Option<&mut Binding> {
        self.bindings.iter_mut().find(|binding| binding.removal.is_none() && binding.name == name)
    }

    pub fn has_branch(&self, name: &str, interval: Interval) -> Certainty {
        let binding = self.find_binding(name);
        binding.map_or(Certainty::No, |binding| !self.has_passed(binding.get_end(), interval))
    }

    fn is_protected(&self, name: &str) -> Certainty {
        self.find_binding(name).is_some_and(|binding| binding.is_protected).into()
    }

    /// Lists the indexes of the bindings that a restore could select, the last removed one first.
    fn list_restorable_bindings(
        &self,
        name: &str,
        timeline_id: Option<TimelineId>,
        interval: Interval,
    ) -> impl Iterator<Item = (usize, Certainty)> {
        self.bindings.iter().enumerate().rev().filter_map(move |(index, binding)| {
            let is_selected =
                binding.name == name && timeline_id.is_none_or(|id| id == binding.timeline_id);
            is_selected.then(|| (index, self.is_restorable(binding, interval)))
        })
    }

    fn is_restorable(&self, binding: &Binding, interval: Interval) -> Certainty {
        let Some(purge) = binding.purge else { return Certainty::No };
        let is_removed = match binding.removal {
            Some(_) => Certainty::Yes,
            None => self.has_passed(binding.get_end(), interval),
        };
        is_removed.min(!self.has_passed(purge, interval))
    }

    /// Lists each reason for which `record` can be refused, except its position.
    fn list_refusals(&self, record: &Record, interval: Interval) -> Vec<(ErrorCode, Certainty)> {
        use ErrorCode::*;
        let require_branch = |name| (BranchNotFound, !self.has_branch(name, interval));
        match record {
            Record::Fork(Fork { name: Some(name), parent, .. })
            | Record::CreateOrphan { fork: Fork { name: Some(name), parent, .. }, .. } => {
                vec![require_branch(parent), (AlreadyExists, self.has_branch(name, interval))]
            }
            Record::UpdateBranch { name, .. } => vec![require_branch(name)],
            Record::ResetBranch { name, source, .. } => {
                vec![
                    require_branch(name),
                    require_branch(source),
                    (Protected, self.is_protected(name)),
                ]
            }
            Record::ResetToParent { name } => {
                let is_orphan = self.find_binding(name).is_some_and(|it| it.parent_id.is_none());
                vec![
                    require_branch(name),
                    (if is_orphan { InvalidArgument } else { BranchNotFound }, Certainty::Yes),
                ]
            }
            Record::DeleteBranch { name, .. } => {
                vec![require_branch(name), (Protected, self.is_protected(name))]
            }
            Record::RestoreBranch { name, timeline_id, new_name } => {
                let candidates = self.list_restorable_bindings(name, *timeline_id, interval);
                let exists = candidates.map(|(_, exists)| exists).max().unwrap_or(Certainty::No);
                let is_name_used = self.has_branch(new_name.as_ref().unwrap_or(name), interval);
                vec![(BranchNotFound, !exists), (AlreadyExists, is_name_used)]
            }
            Record::PurgeDeletedBranches(_) => Vec::new(),
            _ => unreachable!("{record:?} is not a branch record of the workload"),
        }
    }

    /// Returns the `ResetBranch` that a `ResetToParent` with a live parent equals.
    fn resolve_reset_to_parent(&self, record: &Record) -> Option<Record> {
        let Record::ResetToParent { name } = record else { return None };
        let parent_id = self.find_binding(name)?.parent_id?;
        let source = self.list_live_bindings().find(|it| it.branch_id == parent_id)?.name.clone();
        Some(Record::ResetBranch { name: name.clone(), source, position: Position::Head })
    }

    /// Returns the parent that `branch_id` gets from a reset to `source`, unless it keeps its own.
    fn find_new_parent(&self, branch_id: BranchId, source: &str) -> Option<BranchId> {
        let source = self.find_binding(source)?;
        let is_undo = source.original_id == Some(branch_id);
        if is_undo { source.parent_id } else { Some(source.branch_id) }
    }

    /// Checks the definite `result` of a branch record, and applies the record if it succeeded.
    pub fn apply_branch_record(
        &mut self,
        principal: Principal,
        record: &Record,
        interval: Interval,
        result: &Result<RecordOutcome>,
    ) {
        let reset = self.resolve_reset_to_parent(record);
        let record = reset.as_ref().unwrap_or(record);
        let mut refusals = self.list_refusals(record, interval);
        let denials = self.list_denials(principal, record);
        refusals.extend(denials.into_iter().map(|code| (code, Certainty::Yes)));
        let code = result.as_ref().err().map(|error| &error.code);
        self.accesses.push((interval, code != Some(&ErrorCode::TenantNotFound)));
        let is_expected = match (result, get_source(record)) {
            (Ok(_), _) => refusals.iter().all(|(_, certainty)| *certainty != Certainty::Yes),
            (Err(error), _) if error.code == ErrorCode::TenantNotFound => true,
            (Err(error), Some((name, position)))
                if matches!(
                    error.code,
                    ErrorCode::PositionNotRetained | ErrorCode::InvalidArgument
                ) =>
            {
                let (name, result) = (name.to_owned(), Err(error.clone()));
                self.lookups.push(Lookup { name, position, interval, result });
                true
            }
            (Err(error), _) => (refusals.iter())
                .any(|(code, certainty)| *code == error.code && *certainty != Certainty::No),
        };
        assert!(
            is_expected,
            "tenant_id={}: {record:?} of {principal:?} in {interval:?} returned {result:?}, \
             expected refusals {refusals:?}",
            self.id
        );
        match (record, result) {
            (_, Err(_)) => {}
            (Record::DeleteBranch { name, purge }, Ok(RecordOutcome::BranchDeleted { .. })) => {
                let is_throwaway = self.find_binding(name).is_some_and(|old| old.is_throwaway);
                self.remove_binding(name, interval, !purge && !is_throwaway);
            }
            (
                Record::PurgeDeletedBranches(purge),
                Ok(RecordOutcome::BranchesPurged { purged_count, remainder }),
            ) => self.apply_bulk_purge(purge, remainder.as_deref(), *purged_count, interval),
            (_, Ok(RecordOutcome::Branch { branch, .. })) => {
                self.apply_branch_outcome(principal, record, interval, branch);
                let binding = self.find_binding(&branch.name).expect("the branch exists");
                assert_eq!(
                    branch.ttl_origin == Some(TtlOrigin::Creation),
                    binding.is_throwaway,
                    "{record:?} returned {branch:?}"
                );
            }
            (_, Ok(outcome)) => panic!("{record:?} returned {outcome:?}"),
        }
    }

    /// The workload's `purge` has no start and no limit on the deletion time.
    fn apply_bulk_purge(
        &mut self,
        purge: &BulkPurge,
        remainder: Option<&BulkPurge>,
        purged_count: u64,
        interval: Interval,
    ) {
        let (mut min_count, mut max_count) = (0, 0);
        for index in 0..self.bindings.len() {
            let binding = &self.bindings[index];
            let is_restorable = self.is_restorable(binding, interval);
            if is_restorable != Certainty::No
                && binding.name.starts_with(&purge.name_prefix)
                && remainder
                    .is_none_or(|next| (binding.name.clone(), binding.timeline_id) < next.start)
            {
                min_count += u64::from(is_restorable == Certainty::Yes);
                max_count += 1;
                // A branch whose TTL was ending may still have been live.
                let may_be_live = binding.removal.is_none();
                self.bindings[index].purge = (binding.purge.filter(|_| may_be_live))
                    .map(|purge| Interval { start: purge.start.min(interval.start), ..purge });
            }
        }
        assert!(
            (min_count..=max_count).contains(&purged_count),
            "{purge:?} returned purged_count={purged_count}, expected {min_count} to {max_count}"
        );
    }

    fn apply_branch_outcome(
        &mut self,
        principal: Principal,
        record: &Record,
        interval: Interval,
        branch: &BranchInfo,
    ) {
        let source_id =
            get_source(record).and_then(|(source, _)| Some(self.find_binding(source)?.branch_id));
        if let Some((source, position)) = get_source(record) {
            let parent_id = self.find_binding(source).expect("the source exists").timeline_id;
            self.add_timeline(branch, Some(parent_id), interval);
            let link = self.timelines[&parent_id].link;
            let result = Ok(ResolvedPosition { link, lsn: branch.fork_lsn, tag: None });
            self.lookups.push(Lookup { name: source.to_owned(), position, interval, result });
        } else if let Record::CreateOrphan { .. } = record {
            assert_eq!(branch.logical_bytes, 0, "{record:?}");
            self.add_timeline(branch, None, interval);
        }
        match record {
            Record::Fork(Fork { name: Some(name), ttl_seconds, .. })
            | Record::CreateOrphan { fork: Fork { name: Some(name), ttl_seconds, .. }, .. } => {
                self.check_expiry(branch, *ttl_seconds, interval);
                assert_eq!(
                    branch.parent_id,
                    source_id.filter(|_| matches!(record, Record::Fork(_)))
                );
                let binding = self.add_binding(name, branch, interval);
                (binding.is_throwaway, binding.creator) = (ttl_seconds.is_some(), principal);
            }
            Record::UpdateBranch { name, ttl_seconds: Some(ttl_seconds), protected } => {
                self.check_expiry(branch, *ttl_seconds, interval);
                let binding = self.get_binding_mut(name).expect("the branch exists");
                assert_eq!(
                    (branch.timeline_id, Some(branch.protected)),
                    (binding.timeline_id, *protected)
                );
                (binding.expires_at, binding.is_protected) = (branch.expires_at, branch.protected);
                binding.is_throwaway &= ttl_seconds.is_some();
                let purge_time = binding.get_throwaway_expiry();
                self.update_purge_times(branch.id, purge_time);
                self.schedule_retention_after_expiry(name);
            }
            Record::ResetBranch { name, source, .. } => {
                let new_parent_id = self.find_new_parent(branch.id, source);
                let replaced = self.remove_binding(name, interval, true);
                assert_eq!(branch.expires_at, replaced.expires_at, "a reset keeps the TTL");
                assert!(
                    [new_parent_id, replaced.parent_id].contains(&branch.parent_id),
                    "{branch:?}"
                );
                let binding = self.add_binding(name, branch, interval);
                binding.name_created_at = replaced.name_created_at;
                binding.creator = replaced.creator;
                binding.original_id = replaced.original_id.filter(|_| source == name);
                binding.is_throwaway = replaced.is_throwaway;
                self.schedule_retention_after_expiry(name);
            }
            Record::RestoreBranch { name, timeline_id, new_name } => {
                let (index, _) = (self.list_restorable_bindings(name, *timeline_id, interval))
                    .find(|&(index, exists)| {
                        exists == Certainty::Yes
                            || exists == Certainty::Maybe
                                && self.bindings[index].timeline_id == branch.timeline_id
                    })
                    .unwrap_or_else(|| panic!("{record:?} restored the purged {branch:?}"));
                assert_eq!(branch.timeline_id, self.bindings[index].timeline_id, "{record:?}");
                let restored = &mut self.bindings[index];
                let expiry = Interval { start: restored.get_end().start, end: interval.end };
                (restored.purge, restored.removal) = (None, restored.removal.or(Some(expiry)));
                // A timeline that a reset replaced becomes a new branch.
                let (creator, original_id) = if restored.branch_id == branch.id {
                    (restored.creator, restored.original_id)
                } else {
                    (Principal::Admin, Some(restored.branch_id))
                };
                self.check_expiry(branch, None, interval);
                let binding = self.add_binding(new_name.as_ref().unwrap_or(name), branch, interval);
                (binding.creator, binding.original_id) = (creator, original_id);
            }
            _ => panic!("{record:?} returned {branch:?}"),
        }
    }

    fn check_expiry(&self, branch: &BranchInfo, ttl_seconds: Option<u64>, interval: Interval) {
        let expected = ttl_seconds.map(|ttl| self.get_deadline(interval, Duration::from_secs(ttl)));
        let is_expected = match (branch.expires_at, expected) {
            (Some(time), Some(expected)) => (expected.start..=expected.end).contains(&time),
            (time, expected) => time.is_none() && expected.is_none(),
        };
        assert!(is_expected, "{branch:?} must expire in {expected:?}");
    }

    pub fn add_timeline(
        &mut self,
        branch: &BranchInfo,
        parent_id: Option<TimelineId>,
        creation: Interval,
    ) {
        let link = TimelineLink { id: branch.timeline_id, parent_id, fork_lsn: branch.fork_lsn };
        let previous = self.timelines.insert(link.id, TimelineModel { link, creation });
        assert!(
            previous.is_none(),
            "tenant_id={}: {link:?} reuses the ID of {previous:?}",
            self.id
        );
        self.max_known_lsn = self.max_known_lsn.max(pagefork_types::Lsn(link.id.0));
    }

    pub fn add_binding(
        &mut self,
        name: &str,
        branch: &BranchInfo,
        creation: Interval,
    ) -> &mut Binding {
        assert_eq!(branch.name, name);
        if let Some(expired) = self.get_binding_mut(name) {
            expired.removal = Some(Interval { start: expired.get_end().start, end: creation.end });
        }
        self.bindings.push_mut(Binding {
            name: name.to_owned(),
            branch_id: branch.id,
            parent_id: branch.parent_id,
            original_id: None,
            creator: Principal::Admin,
            timeline_id: branch.timeline_id,
            creation,
            absent_lsns: branch.head_lsn.0 + 1
                ..branch.undelete_lsn.map_or(branch.timeline_id.0, |lsn| lsn.0),
            name_created_at: creation.end,
            removal: None,
            expires_at: branch.expires_at,
            is_throwaway: false,
            is_protected: branch.protected,
            purge: None,
            retention_end: None,
        })
    }

    fn remove_binding(&mut self, name: &str, interval: Interval, is_restorable: bool) -> Binding {
        let purge = (is_restorable && !self.retention.is_zero())
            .then(|| self.get_deadline(interval, self.retention));
        let binding = self.get_binding_mut(name).expect("the branch exists");
        let expires_at = binding.get_throwaway_expiry();
        binding.removal = Some(interval);
        (binding.purge, binding.retention_end) = (purge, purge);
        let removed = binding.clone();
        self.update_purge_times(removed.branch_id, expires_at);
        if !is_restorable {
            let is_replaced = |other: &&mut Binding| other.branch_id == removed.branch_id;
            self.bindings.iter_mut().filter(is_replaced).for_each(|other| other.purge = None);
        }
        removed
    }

    /// Makes a branch with a TTL restorable from its expiry on, unless it is a throwaway.
    fn schedule_retention_after_expiry(&mut self, name: &str) {
        let retention = self.retention;
        let binding = self.get_binding_mut(name).expect("the branch exists");
        // The period starts with the first entry after the expiry, which an outage of the log can delay.
        let purge = (binding.expires_at.filter(|_| !binding.is_throwaway && !retention.is_zero()))
            .map(|expires_at| Interval { start: expires_at + retention, end: END_OF_TIME });
        (binding.purge, binding.retention_end) = (purge, purge);
    }

    /// Makes the restorable bindings of a branch end with it, at `expires_at`.
    fn update_purge_times(&mut self, branch_id: BranchId, expires_at: Timestamp) {
        for binding in self.bindings.iter_mut().filter(|binding| binding.branch_id == branch_id) {
            binding.purge = binding.purge.and(binding.retention_end).map(|purge| Interval {
                start: purge.start.min(expires_at),
                end: purge.end.min(expires_at),
            });
        }
    }
}

/// Returns the branch and position from which `record` creates a timeline.
fn get_source(record: &Record) -> Option<(&str, Position)> {
    match record {
        Record::Fork(fork) | Record::CreateOrphan { fork, content: OrphanContent::ParentPages } => {
            Some((&fork.parent, fork.position))
        }
        Record::ResetBranch { source, position, .. } => Some((source, *position)),
        _ => None,
    }
}
