//! The records that fork, update, reset, delete and restore branches.

mod bulk_purge;
pub(crate) mod name_history;
pub(crate) mod names;
pub(crate) mod nested_names;
mod optional_id;
mod packed_map;
mod packing;
mod parents;
mod passwords;
pub(crate) mod pinned;
mod preconditions;
mod replaced_timelines;
pub(crate) mod restorable_index;
pub(crate) mod timeline;
mod timeline_tree;
pub(crate) mod timelines;
pub(crate) mod ttl;
mod upgrades;

use std::time::Duration;

use arcstr::ArcStr;
use pagefork_protocol::{
    record::{Fork, RecordOutcome, check_has_ttl},
    tenant::{Position, Principal, TokenScope, TtlOrigin},
};
use pagefork_types::{
    BranchId, Lsn, MAIN_BRANCH, Result, TimelineId, Timestamp, ensure, error, validate_branch_name,
};

use crate::{
    Tenant,
    access::{Permission, require_tenant_scope},
    branches::{
        nested_names::NameRule,
        timeline::{Branch, BranchState, ForkPoint},
        ttl::create_unprotected_state,
    },
    tenant::ApplyContext,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ForkKind {
    Child,
    PinnedChild,
    /// A child that deletes the live branch of its name.
    Replacement,
    /// Has its source's pages, but does not record it as the parent.
    Orphan,
    /// Without a major version of PostgreSQL, it has its source's.
    EmptyOrphan(Option<u8>),
}

fn check_is_unprotected(branch: &Branch) -> Result<()> {
    ensure!(
        !branch.is_protected(),
        Protected,
        "branch {:?} is protected; set protected=false first",
        branch.name
    );
    Ok(())
}

impl Tenant {
    pub(crate) fn create_main_branch(&mut self, context: &mut ApplyContext) {
        let timeline_id = self.create_timeline(ForkPoint::default(), context);
        let branch = Branch {
            id: BranchId(timeline_id.0),
            name: MAIN_BRANCH.into(),
            parent_name: None,
            parent_id: None.into(),
            creator: None.into(),
            created_at: context.now,
            state: BranchState::Protected,
        };
        self.attach_branch(timeline_id, branch);
    }

    pub(crate) fn fork_branch(
        &mut self,
        principal: Principal,
        fork: Fork,
        name_rule: NameRule,
        kind: ForkKind,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        fork.name.as_deref().map_or(Ok(()), validate_branch_name)?;
        let ttl_seconds = fork.ttl_seconds.or(self.settings.default_ttl_seconds);
        let is_pinned = kind == ForkKind::PinnedChild;
        ensure!(
            !is_pinned || ttl_seconds.is_some(),
            InvalidArgument,
            "a pinned branch is a throwaway, so it requires a TTL"
        );
        let state = create_unprotected_state(
            ttl_seconds,
            if is_pinned { TtlOrigin::Pinned } else { TtlOrigin::Creation },
            context.now,
            context.rules_version,
        )?;
        if fork.if_not_exists
            && context.rules_version.renews_forks_without_parent()
            && let Some(name) = &fork.name
            && let Ok((timeline, branch)) = self.find_branch(principal, name, Permission::Delete)
            && branch.parent_name.as_deref() == Some(&fork.parent)
        {
            // A renewal does not need the parent, which may have been deleted.
            return self.renew_existing_fork(principal, timeline.link.id, &fork, context);
        }
        let (parent_timeline, parent) =
            self.find_branch(principal, &fork.parent, Permission::Fork)?;
        let name: ArcStr = fork
            .name
            .as_deref()
            .map_or_else(|| self.generate_branch_name(name_rule, context.now).into(), ArcStr::from);
        if kind != ForkKind::Replacement
            && let Some(&timeline_id) = self.names.get_live().get(&name)
        {
            return self.renew_existing_fork(principal, timeline_id, &fork, context);
        }

        self.check_nesting(principal, &name, name_rule)?;
        self.check_name_is_unreserved(&name, context.now)?;
        let mut postgres_version = self.get_engine(parent_timeline).get_postgres_version();
        let fork_point = match kind {
            ForkKind::EmptyOrphan(None) => ForkPoint::default(),
            ForkKind::EmptyOrphan(Some(version)) => {
                ensure!(
                    postgres_version.replace(version).is_some() && version > 0,
                    InvalidArgument,
                    "postgres_version={version} is invalid, or the tenant's engine is not postgres"
                );
                ForkPoint::default()
            }
            _ => self.resolve_position(
                parent_timeline,
                fork.position,
                context.now,
                context.rules_version,
            )?,
        };
        let has_parent = !matches!(kind, ForkKind::Orphan | ForkKind::EmptyOrphan(_));
        let parent_name = has_parent.then(|| parent.name.clone());
        let parent_id = (has_parent && context.rules_version.records_parent_ids())
            .then_some(parent.id.0)
            .into();
        let has_protected_source = parent.is_protected();
        if kind == ForkKind::Replacement {
            self.delete_branch(principal, &name, false, context)?;
        }
        let timeline_id = self.create_timeline(fork_point, context);
        if let ForkKind::EmptyOrphan(_) = kind {
            self.set_postgres_version(timeline_id, postgres_version);
        }
        self.begin_protection_epoch(timeline_id, has_protected_source, context.rules_version);
        let creator = principal.get_token().map(|(id, _)| id.0).into();
        if let Some((_, TokenScope::Run(run_id))) = principal.get_token() {
            self.run_forks.insert(BranchId(timeline_id.0), run_id);
        }
        if let Some((token_id, _)) = principal.get_token()
            && context.rules_version.lists_tokens_with_forks()
        {
            self.token_list.add_fork(token_id, BranchId(timeline_id.0));
        }
        let branch = Branch {
            id: BranchId(timeline_id.0),
            name,
            parent_name,
            parent_id,
            creator,
            created_at: context.now,
            state,
        };
        self.attach_branch(timeline_id, branch);
        self.record_ambiguous_range(
            timeline_id,
            Timestamp(0),
            Lsn(timeline_id.0),
            context.rules_version,
        );
        self.usage.fork_count += 1;
        Ok(self.create_branch_outcome(timeline_id, true, context))
    }

    /// Deletes a branch with a TTL and forks under its name, or fails and changes nothing.
    pub(crate) fn replace_branch(
        &mut self,
        principal: Principal,
        fork: Fork,
        name_rule: NameRule,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        let name = (fork.name.as_deref())
            .filter(|&name| name != fork.parent && !fork.if_not_exists)
            .ok_or_else(|| {
                error!(
                    InvalidArgument,
                    "replace requires a name other than parent, and excludes if_not_exists"
                )
            })?;
        self.find_branch(principal, &fork.parent, Permission::Fork)?;
        let Some(&timeline_id) = self.names.get_live().get(name) else {
            return self.fork_branch(principal, fork, name_rule, ForkKind::Child, context);
        };
        let (_, branch) = self.get_named_timeline(timeline_id);
        ensure!(
            self.has_permission(principal, branch, Permission::Delete),
            AlreadyExists,
            "branch {name:?} already exists"
        );
        check_has_ttl(name, branch.state.get_purge_time())?;
        branch.check_is_unpinned("be replaced")?;
        // The set of names stays the same, so no nesting arises.
        self.fork_branch(principal, fork, NameRule::AllowNesting, ForkKind::Replacement, context)
    }

    fn generate_branch_name(&self, name_rule: NameRule, now: Timestamp) -> String {
        let mut name = format!("branch-{}", self.last_lsn.0 + 1);
        for suffix in 2.. {
            if !self.names.get_live().contains_key(name.as_str())
                && self.check_nesting(Principal::Admin, &name, name_rule).is_ok()
                && self.find_name_reservation(&name, now).is_none()
            {
                break;
            }
            name = format!("branch-{}-{suffix}", self.last_lsn.0 + 1);
        }
        name
    }

    /// A branch without a TTL does not get one, because that would delete data meant to stay.
    fn renew_existing_fork(
        &mut self,
        principal: Principal,
        timeline_id: TimelineId,
        fork: &Fork,
        context: &ApplyContext,
    ) -> Result<RecordOutcome> {
        let (_, branch) = self.get_named_timeline(timeline_id);
        let name = &branch.name;
        ensure!(
            fork.if_not_exists && self.has_permission(principal, branch, Permission::Delete),
            AlreadyExists,
            "branch {name:?} already exists"
        );
        ensure!(
            branch.parent_name.as_deref() == Some(&fork.parent),
            AlreadyExists,
            "branch {name:?} already exists, and its parent is not {:?}",
            fork.parent
        );
        if let BranchState::Expiring { ttl_seconds, origin, .. } = branch.state {
            let ttl_seconds = fork.ttl_seconds.or(Some(ttl_seconds.into()));
            let state =
                create_unprotected_state(ttl_seconds, origin, context.now, context.rules_version)?;
            self.set_branch_state(timeline_id, state);
        }
        Ok(self.create_branch_outcome(timeline_id, false, context))
    }

    /// Protection and a TTL exclude each other: protecting a branch removes its TTL.
    pub(crate) fn update_branch(
        &mut self,
        principal: Principal,
        name: &str,
        ttl_seconds: Option<Option<u64>>,
        protected: Option<bool>,
        context: &ApplyContext,
    ) -> Result<RecordOutcome> {
        let (timeline, branch) = self.find_branch(principal, name, Permission::Delete)?;
        if protected.is_some() {
            self.require_permission(principal, branch, Permission::Manage)?;
        }
        if protected == Some(true) || ttl_seconds == Some(None) {
            branch.check_is_unpinned("lose its TTL")?;
        }
        let was_protected = branch.is_protected();
        let state = match (protected.unwrap_or(was_protected), ttl_seconds) {
            (true, Some(Some(_))) => {
                return Err(error!(
                    Protected,
                    "protected branch {name:?} cannot have a TTL; set protected=false too"
                ));
            }
            (true, _) => BranchState::Protected,
            (false, None) if !was_protected => branch.state,
            (false, ttl_seconds) => create_unprotected_state(
                ttl_seconds.flatten(),
                branch.state.get_ttl_origin().unwrap_or(TtlOrigin::Update),
                context.now,
                context.rules_version,
            )?,
        };
        let timeline_id = timeline.link.id;
        self.set_branch_state(timeline_id, state);
        Ok(self.create_branch_outcome(timeline_id, false, context))
    }

    pub(crate) fn reset_branch(
        &mut self,
        principal: Principal,
        name: &str,
        source: &str,
        position: Position,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        let (timeline, branch) = self.find_branch(principal, name, Permission::Reset)?;
        check_is_unprotected(branch)?;
        branch.check_is_unpinned("be reset")?;
        let (source_timeline, source_branch) =
            self.find_branch(principal, source, Permission::Fork)?;
        let has_protected_source = source_branch.is_protected();
        let fork_point =
            self.resolve_position(source_timeline, position, context.now, context.rules_version)?;

        let (replaced_timeline_id, mut branch) = (timeline.link.id, branch.clone());
        if source != name {
            branch = self.update_parent(timeline, source_timeline, context.rules_version);
            self.restored_copies.remove(&branch.id);
        }
        let new_epoch = (source != name).then_some(has_protected_source);
        Ok(self.replace_timeline(replaced_timeline_id, branch, fork_point, new_epoch, context))
    }

    /// Continues `branch` at `fork_point`. With `has_protected_source`, the pages are another branch's.
    fn replace_timeline(
        &mut self,
        replaced_timeline_id: TimelineId,
        branch: Branch,
        fork_point: ForkPoint,
        has_protected_source: Option<bool>,
        context: &mut ApplyContext,
    ) -> RecordOutcome {
        let mut restorable_until = context.now + self.get_retention_period();
        if let BranchState::Expiring { expires_at, .. } = branch.state
            && !context.rules_version.purges_replaced_timelines_with_branch()
        {
            restorable_until = restorable_until.min(expires_at);
        }
        let timeline_id = self.create_timeline(fork_point, context);
        if let Some(has_protected_source) = has_protected_source {
            self.begin_protection_epoch(timeline_id, has_protected_source, context.rules_version);
        }
        // Without a retention period the replaced timeline is purged here, although its branch continues.
        self.keep_branch_references(|tenant| {
            tenant.retire_branch(replaced_timeline_id, true, restorable_until, context)
        });
        self.attach_branch(timeline_id, branch);
        self.record_ambiguous_range(
            timeline_id,
            Timestamp(0),
            Lsn(timeline_id.0),
            context.rules_version,
        );
        self.create_branch_outcome(timeline_id, false, context)
    }

    pub(crate) fn delete_branch(
        &mut self,
        principal: Principal,
        name: &str,
        purge: bool,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        let (timeline, branch) = self.find_branch(principal, name, Permission::Delete)?;
        check_is_unprotected(branch)?;
        let was_throwaway = branch.state.is_purged_on_removal(context.rules_version);
        let is_restorable = !purge && !was_throwaway;
        let restorable_period =
            if is_restorable { self.get_retention_period() } else { Duration::ZERO };
        let (timeline_id, branch_id, name) = (timeline.link.id, branch.id, branch.name.clone());
        self.retire_branch(timeline_id, false, context.now + restorable_period, context);
        if !is_restorable {
            self.purge_replaced_timelines(name, branch_id, context);
        }
        Ok(RecordOutcome::BranchDeleted { was_throwaway })
    }

    pub(crate) fn purge_by_name(
        &mut self,
        principal: Principal,
        name: &str,
        timeline_id: Option<TimelineId>,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        // A token that cannot list deleted branches must not learn of them here.
        let is_live_branch_meant =
            self.names.get_live().contains_key(name) || require_tenant_scope(principal).is_err();
        if timeline_id.is_none() && is_live_branch_meant {
            return self.delete_branch(principal, name, true, context);
        }
        require_tenant_scope(principal)?;
        let (timeline_id, branch) =
            self.find_restorable_timeline(name, timeline_id).ok_or_else(|| {
                error!(BranchNotFound, "branch {name:?} does not exist, or is already purged")
            })?;
        self.purge_branch(timeline_id, context);
        if !branch.state.is_replaced() {
            self.purge_replaced_timelines(branch.name, branch.id, context);
        }
        Ok(RecordOutcome::BranchDeleted { was_throwaway: false })
    }

    /// Returns `timeline_id` or else the last timeline that lost `name`, with its branch.
    fn find_restorable_timeline(
        &self,
        name: &str,
        timeline_id: Option<TimelineId>,
    ) -> Option<(TimelineId, Branch)> {
        let timeline_id =
            timeline_id.or_else(|| self.names.get_restorable().find_last_deleted(name))?;
        let branch = self.find_timeline(timeline_id)?.branch.clone()?;
        (branch.name == name && !branch.state.is_live()).then_some((timeline_id, branch))
    }

    /// Frees the branch's name, and keeps the branch restorable until `until`.
    pub(crate) fn retire_branch(
        &mut self,
        timeline_id: TimelineId,
        was_replaced: bool,
        until: Timestamp,
        context: &mut ApplyContext,
    ) {
        if until > context.now {
            self.report_ended_ownership(timeline_id, context);
            self.record_name_release(timeline_id, context);
            self.set_branch_state(
                timeline_id,
                BranchState::Restorable { was_replaced, deleted_at: context.now, until },
            );
            self.pack_timeline(timeline_id, context.rules_version);
        } else {
            self.purge_branch(timeline_id, context);
        }
    }

    pub(crate) fn restore_branch(
        &mut self,
        principal: Principal,
        (name, timeline_id): (&str, Option<TimelineId>),
        new_name: Option<String>,
        state: BranchState,
        name_rule: NameRule,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        require_tenant_scope(principal)?;
        let new_name = new_name.as_deref().unwrap_or(name);
        validate_branch_name(new_name)?;
        let (timeline_id, _) =
            self.find_restorable_timeline(name, timeline_id).ok_or_else(|| {
                error!(BranchNotFound, "no deleted or replaced branch {name:?} can be restored")
            })?;
        ensure!(
            !self.names.get_live().contains_key(new_name),
            AlreadyExists,
            "branch {new_name:?} already exists; restore it under another name"
        );
        self.check_nesting(principal, new_name, name_rule)?;
        self.check_name_is_unreserved(new_name, context.now)?;

        self.unpack_timeline(timeline_id);
        let timeline_id = self.complete_recovery(timeline_id, context);
        let lsn = self.allocate_lsn();
        if context.rules_version.fences_undeleted_timelines() {
            let commits = self.timelines.get_timeline_mut(timeline_id).get_commits_mut();
            (commits.undelete_lsn, commits.owner) = (Some(lsn), None);
        }
        let mut branch = self.detach_branch(timeline_id);
        let BranchState::Restorable { was_replaced, deleted_at, .. } = branch.state else {
            unreachable!("timeline_id={timeline_id} is restorable")
        };
        (branch.name, branch.state) = (new_name.into(), state);
        if was_replaced {
            // The reset passed the branch's identity, and with it its tokens, to another timeline.
            let original_id = std::mem::replace(&mut branch.id, BranchId(lsn.0));
            if context.rules_version.keeps_parents_acyclic() {
                self.restored_copies.insert(branch.id, original_id);
            }
        }
        self.attach_branch(timeline_id, branch);
        self.record_ambiguous_range(timeline_id, deleted_at, lsn, context.rules_version);
        Ok(self.create_branch_outcome(timeline_id, false, context))
    }

    pub(crate) fn set_branch_state(&mut self, timeline_id: TimelineId, state: BranchState) {
        let branch = self.detach_branch(timeline_id);
        self.attach_branch(timeline_id, Branch { state, ..branch });
    }

    fn create_branch_outcome(
        &self,
        timeline_id: TimelineId,
        created: bool,
        context: &ApplyContext,
    ) -> RecordOutcome {
        let (timeline, branch) = self.get_named_timeline(timeline_id);
        let mut branch = Box::new(self.describe_branch(timeline, branch));
        branch.ttl_origin.take_if(|_| !context.rules_version.keeps_permanent_branches());
        RecordOutcome::Branch { branch, created }
    }
}
