//! Finds, creates and removes timelines, and attaches branches to them.
//!
//! Invariant: a timeline exists while it has a live or restorable branch, a child, an export's lease, or a pending
//! `Deadline::RemoveTimeline`.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::{
    lookup::TimelineEvent,
    record::{Commit, Record},
    retention::TimelineLink,
    tenant::{BranchInfo, Principal, TimelineAttributes},
};
use pagefork_types::{BranchId, Lsn, Result, TimelineId, TokenId, ensure, error};

use crate::{
    Tenant,
    access::Permission,
    branches::timeline::{Branch, ForkPoint, Timeline},
    quotas::storage_account::ReleasedCharge,
    tenant::{ApplyContext, Deadline},
};

/// Bounds the work of one record or deadline. A deadline continues it.
pub(crate) const MAX_REMOVALS_PER_STEP: usize = 256;

impl Tenant {
    /// Returns a timeline that is known to have a branch, and not to be packed.
    pub(crate) fn get_named_timeline(&self, timeline_id: TimelineId) -> (&Timeline, &Branch) {
        #[cfg(test)]
        tests::LOOKUP_COUNT.set(tests::LOOKUP_COUNT.get() + 1);
        let timeline = &self.timelines.get_unpacked()[&timeline_id];
        (timeline, timeline.branch.as_ref().expect("the timeline has a branch"))
    }

    /// Finds a live branch. One that the principal may not see is reported like a missing one.
    pub(crate) fn find_branch(
        &self,
        principal: Principal,
        name: &str,
        permission: Permission,
    ) -> Result<(&Timeline, &Branch)> {
        let (timeline, branch) = (self.names.get_live().get(name))
            .map(|&timeline_id| self.get_named_timeline(timeline_id))
            .filter(|(_, branch)| self.has_permission(principal, branch, Permission::Describe))
            .ok_or_else(|| {
                error!(
                    BranchNotFound,
                    "branch {name:?} does not exist, or the token has no access to it"
                )
            })?;
        self.require_permission(principal, branch, permission)?;
        Ok((timeline, branch))
    }

    pub(crate) fn find_writable_timeline(
        &self,
        principal: Principal,
        timeline_id: TimelineId,
    ) -> Result<&Timeline> {
        let (timeline, branch) = (self.timelines.get_unpacked().get(&timeline_id))
            .and_then(|timeline| {
                Some((timeline, timeline.branch.as_ref().filter(|branch| branch.state.is_live())?))
            })
            .ok_or_else(|| {
                error!(
                    TimelineReplaced,
                    "the branch was reset, deleted or expired during the transaction"
                )
            })?;
        self.require_permission(principal, branch, Permission::Write)?;
        Ok(timeline)
    }

    /// Returns the LSN of the last undelete of the timeline, or of its tenant since the timeline's creation.
    pub(crate) fn get_undelete_lsn(&self, timeline: &Timeline) -> Option<Lsn> {
        let tenant_lsn = Some(self.undelete_lsn).filter(|lsn| lsn.0 > timeline.link.id.0);
        timeline.get_undelete_lsn().max(tenant_lsn)
    }

    /// Fails if `record` writes a timeline that has lost its branch since the writer looked it up, or whose
    /// pinned owner is another node.
    pub(crate) fn check_undelete_lsn(
        &self,
        record: &Record,
        undelete_lsn: Option<Lsn>,
    ) -> Result<()> {
        let timeline_id = match record {
            Record::AcquireOwnership { timeline_id, .. } => Some(timeline_id),
            _ => record.list_commits().next().map(|Commit { timeline_id, .. }| timeline_id),
        };
        if let Some(timeline_id) = timeline_id
            && let Some(timeline) = self.timelines.get_unpacked().get(timeline_id)
        {
            if record.is_commit() && self.is_fenced_by_epoch(timeline) {
                let epoch = timeline.get_owner().map(|owner| owner.epoch);
                // Without an owner, this is an ordinary commit or that of a former owner.
                ensure!(
                    undelete_lsn == epoch.or(self.get_undelete_lsn(timeline))
                        && epoch.is_none_or(|epoch| epoch > self.undelete_lsn),
                    HeadMoved,
                    "the pinned branch's owner changed during the transaction"
                );
                return Ok(());
            }
            ensure!(
                self.get_undelete_lsn(timeline) == undelete_lsn,
                TimelineReplaced,
                "the branch was reset or deleted during the transaction"
            );
        }
        Ok(())
    }

    pub(crate) fn get_logical_bytes(&self, attributes: TimelineAttributes) -> u64 {
        let page_count = self.get_policy().decode_attributes(attributes).used_page_count;
        u64::from(page_count) * u64::from(self.layout.page_size)
    }

    pub(crate) fn describe_branch(&self, timeline: &Timeline, branch: &Branch) -> BranchInfo {
        BranchInfo {
            tenant_id: self.id,
            id: branch.id,
            name: branch.name.to_string(),
            engine: self.get_engine(timeline),
            timeline_id: timeline.link.id,
            parent: branch.parent_name.as_deref().map(str::to_owned),
            fork_lsn: timeline.link.fork_lsn,
            head_lsn: timeline.get_head_lsn(),
            logical_bytes: self.get_logical_bytes(timeline.get_head_attributes()),
            created_at: branch.created_at,
            expires_at: branch.state.get_purge_time().filter(|_| branch.state.is_live()),
            protected: branch.is_protected(),
            parent_id: branch.parent_id.get_value().map(BranchId),
            is_deletion_denied: false,
            has_nested_name: false,
            undelete_lsn: None,
            ttl_origin: branch.state.get_ttl_origin(),
        }
    }

    /// Creates a timeline at the next LSN, with the protection epoch and the engine of its parent. The caller attaches a branch to it.
    pub(crate) fn create_timeline(
        &mut self,
        fork_point: ForkPoint,
        context: &mut ApplyContext,
    ) -> TimelineId {
        let lsn = self.allocate_lsn();
        debug_assert!(!self.has_timeline(TimelineId(lsn.0)), "lsn={lsn} already has a timeline");
        let link = TimelineLink {
            id: TimelineId(lsn.0),
            parent_id: fork_point.timeline_id,
            fork_lsn: fork_point.lsn,
        };
        let parent = link.parent_id.map(|parent_id| &self.timelines.get_unpacked()[&parent_id]);
        let timeline = Timeline {
            extensions: parent.map(|parent| parent.extensions.clone()).unwrap_or_default(),
            link,
            created_at: context.now,
            fork_attributes: fork_point.attributes,
            child_count: 0,
            commits: None,
            branch: None,
        };
        self.timelines.insert_timeline(timeline);
        context.effects.events.push((self.id, lsn, TimelineEvent::Created(link)));
        link.id
    }

    /// Gives a timeline its branch, and enters the branch in every index.
    pub(crate) fn attach_branch(&mut self, timeline_id: TimelineId, branch: Branch) {
        let state = branch.state;
        self.names.insert_branch(timeline_id, &branch);
        let timeline = self.timelines.get_timeline_mut(timeline_id);
        timeline.branch = Some(branch);
        let attributes = timeline.get_head_attributes();
        if state.is_live() {
            self.deadlines.extend(
                state.get_purge_time().map(|time| (time, Deadline::PurgeBranch(timeline_id))),
            );
            self.change_throwaway_bytes(u64::saturating_add, self.get_throwaway_bytes(timeline_id));
            self.usage.branch_count += 1;
            self.usage.logical_bytes += self.get_logical_bytes(attributes);
        }
    }

    /// The inverse of [`Self::attach_branch`].
    pub(crate) fn detach_branch(&mut self, timeline_id: TimelineId) -> Branch {
        self.change_throwaway_bytes(u64::saturating_sub, self.get_throwaway_bytes(timeline_id));
        let timeline = self.timelines.get_timeline_mut(timeline_id);
        let (branch, attributes) = (
            timeline.branch.take().expect("the timeline has a branch"),
            timeline.get_head_attributes(),
        );
        self.names.remove_branch(timeline_id, &branch);
        if branch.state.is_live() {
            if let Some(time) = branch.state.get_purge_time() {
                self.deadlines.remove(&(time, Deadline::PurgeBranch(timeline_id)));
            }
            self.usage.branch_count -= 1;
            self.usage.logical_bytes -= self.get_logical_bytes(attributes);
        }
        branch
    }

    /// Runs `purge` for a timeline whose branch continues on another one, with its tokens and its run.
    pub(crate) fn keep_branch_references(&mut self, purge: impl FnOnce(&mut Self)) {
        let references =
            (self.run_forks.clone(), self.restored_copies.clone(), self.token_list.clone());
        let instance_settings = self.extensions.branch_instance_settings.clone();
        purge(self);
        self.extensions.branch_instance_settings = instance_settings;
        (self.run_forks, self.restored_copies, self.token_list) = references;
    }

    /// Removes a branch for good, and every timeline that nothing else reads.
    pub(crate) fn purge_branch(&mut self, timeline_id: TimelineId, context: &mut ApplyContext) {
        self.report_ended_ownership(timeline_id, context);
        self.unpack_timeline(timeline_id);
        self.reserve_pinned_name(timeline_id, context.now);
        self.record_name_release(timeline_id, context);
        let branch = self.detach_branch(timeline_id);
        self.record_former_branch(timeline_id, branch.id, context.rules_version);
        if !branch.state.is_replaced() {
            self.run_forks.remove(&branch.id);
            self.extensions.branch_instance_settings.remove(&branch.id);
            self.restored_copies.remove(&branch.id);
            self.token_list
                .remove_tokens_of_branch(branch.id, branch.creator.get_value().map(TokenId));
            self.remove_ended_tokens(context);
        }
        self.recovered_timelines.remove(&timeline_id);
        self.retention.remove_history(timeline_id);
        self.remove_unread_timelines(timeline_id, context);
        self.record_retention_change(timeline_id);
    }

    /// Removes a batch of the tokens whose creator is revoked or whose branch is purged.
    pub(crate) fn remove_ended_tokens(&mut self, context: &ApplyContext) {
        let is_batched = context.rules_version.removes_tokens_in_batches();
        let max_count = if is_batched { MAX_REMOVALS_PER_STEP } else { usize::MAX };
        if !self.token_list.remove_ended_tokens(max_count) {
            // A later time keeps the entry that applies this deadline from also applying its successors.
            let time = context.now + Duration::from_micros(1);
            self.deadlines.insert((time, Deadline::RemoveEndedTokens));
        }
    }

    /// Removes the timeline and its ancestors, up to the first with a branch or another child.
    pub(crate) fn remove_unread_timelines(
        &mut self,
        mut timeline_id: TimelineId,
        context: &mut ApplyContext,
    ) {
        let lsn = self.allocate_lsn();
        for _ in 0..MAX_REMOVALS_PER_STEP {
            let Some(Timeline { branch: None, child_count: 0, link, commits, .. }) =
                self.timelines.get_unpacked().get(&timeline_id).map(Arc::as_ref)
            else {
                return;
            };
            let parent_id = link.parent_id;
            let charge = commits.as_ref().map(|commits| ReleasedCharge {
                written_bytes: commits.written_bytes,
                initial_collected_bytes: commits.initial_collected_bytes,
                has_expired_history: commits.retained_from > link.fork_lsn,
            });
            if let Some(charge) = charge {
                self.release_storage(charge, context);
            }
            self.timelines.remove_timeline(timeline_id);
            self.record_retention_change(timeline_id);
            context.effects.events.push((self.id, lsn, TimelineEvent::Removed(timeline_id)));
            let Some(parent_id) = parent_id else { return };
            self.pack_timeline(parent_id, context.rules_version);
            timeline_id = parent_id;
        }
        self.deadlines.insert((context.now, Deadline::RemoveTimeline(timeline_id)));
    }

    /// Frees a bounded part of a purged tenant. Returns whether little remains.
    pub(crate) fn free_memory_slice(&mut self) -> bool {
        (0..MAX_REMOVALS_PER_STEP).any(|_| {
            let key = self.idempotent_outcomes.get_min().map(|&(key, _)| key);
            key.and_then(|key| self.idempotent_outcomes.remove(&key));
            self.names.free_memory_slice()
                & self.timelines.free_memory_slice()
                & self.deadlines.remove_min().is_none()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use pagefork_protocol::{
        record::Fork,
        tenant::{Engine, Position, TenantSettings},
    };
    use pagefork_types::{TenantId, TenantLayout, Timestamp};

    use super::*;
    use crate::{RecordCommand, RulesVersion};

    thread_local! {
        /// The number of calls of `Tenant::get_named_timeline`.
        pub(super) static LOOKUP_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    /// Counts the lookups of an undelete and of a purge of a name with `restorable_count` deleted branches.
    fn count_timeline_lookups(restorable_count: usize) -> [usize; 2] {
        let context = &mut ApplyContext {
            now: Timestamp(1),
            rules_version: RulesVersion::CURRENT,
            settings: &Default::default(),
            effects: &mut Default::default(),
        };
        let (tenant_id, layout) =
            (TenantId(1), TenantLayout { page_size: 64, pages_per_segment: 10 });
        let settings = TenantSettings { retention_seconds: 60, ..Default::default() };
        let mut tenant = Tenant::new(tenant_id, Engine::Sqlite, layout, settings, context).unwrap();
        let mut apply_record = |record| {
            let command = RecordCommand {
                tenant_id,
                principal: Principal::Admin,
                request_id: None,
                idempotency_key: None,
                record,
                undelete_lsn: None,
            };
            tenant.apply_record(command, context).unwrap();
            LOOKUP_COUNT.take()
        };
        for _ in 0..restorable_count {
            apply_record(Record::Fork(Fork {
                name: Some("a".into()),
                parent: "main".into(),
                position: Position::Head,
                ttl_seconds: None,
                if_not_exists: false,
            }));
            apply_record(Record::DeleteBranch { name: "a".into(), purge: false });
        }
        [
            Record::RestoreBranch { name: "a".into(), timeline_id: None, new_name: None },
            Record::DeleteBranch { name: "a".into(), purge: true },
        ]
        .map(apply_record)
    }

    #[test]
    fn undelete_and_purge_a_reused_name_with_constant_lookups() {
        assert_eq!(count_timeline_lookups(500), count_timeline_lookups(2));
    }

    /// With its reference counts, a timeline fills the allocator's 160-byte size class.
    #[test]
    fn keep_idle_timeline_small() {
        assert!(size_of::<super::Timeline>() <= 144, "{} bytes", size_of::<super::Timeline>());
    }
}
