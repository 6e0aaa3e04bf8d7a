//! Builds a tenant from a backup.
//!
//! Invariant: until the last step, the tenant admits no lookup and no record but those of the restore.
//! Each timeline has a placeholder branch meanwhile, which makes it writable and retains it.

use std::{collections::BTreeSet, time::Duration};

use arcstr::ArcStr;
use pagefork_protocol::{
    backup::{
        BranchDescription, BranchIdentity, MAX_TIMELINES_PER_RESTORE_STEP,
        MAX_TOKENS_PER_RESTORE_STEP, RestoreSource, RestoreStep, TimelineDescriptionExtensions,
    },
    record::RecordOutcome,
    revocations::MIN_RESTORED_BRANCH_ID,
    tenant::{Engine, TenantSettings, TtlOrigin},
};
use pagefork_types::{
    BranchId, Lsn, Result, TimelineId, Timestamp, ensure, error, validate_branch_name,
};

use crate::{
    RulesVersion, Tenant,
    branches::{
        timeline::{Branch, BranchState, ForkPoint, Timeline},
        ttl::create_unprotected_state,
    },
    tenant::{ApplyContext, validate_settings},
};

/// Sorts first, and begins no valid branch name.
const PLACEHOLDER_PREFIX: char = '\0';

impl Tenant {
    pub(crate) fn apply_restore_step(
        &mut self,
        step: RestoreStep,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        match step {
            RestoreStep::Begin { source, engine, page_size } => {
                self.begin_restore(source, engine, page_size, context)
            }
            RestoreStep::CreateTimelines { attempt, parent_id, count } => {
                self.check_restore_step(attempt, count as usize)?;
                self.create_placeholders(parent_id, count, context)
            }
            RestoreStep::CompleteTimelines { attempt, timelines } => {
                self.check_restore_step(attempt, timelines.len())?;
                self.complete_timelines(timelines, context)
            }
            RestoreStep::Finish { attempt, settings } => {
                self.check_restore_step(attempt, 0)?;
                let outcome = self.finish_restore(*settings, context)?;
                if context.rules_version.records_parent_ids() {
                    self.infer_parent_ids(context.rules_version);
                }
                Ok(outcome)
            }
            RestoreStep::SetParents { attempt, branch_parents } => {
                self.check_restore_step(attempt, branch_parents.len())?;
                self.set_parents(&branch_parents)
            }
            RestoreStep::FinishWithKnownParents { attempt, settings } => {
                self.check_restore_step(attempt, 0)?;
                self.finish_restore(*settings, context)
            }
            RestoreStep::ExtendTimelines { attempt, timelines } => {
                self.check_restore_step(attempt, timelines.len())?;
                self.extend_timelines(timelines, context.rules_version)
            }
            RestoreStep::AddRevocations { attempt, revocations } => {
                self.check_restore_step(attempt, 0)?;
                let ids = &revocations.revoked_ids;
                ensure!(
                    ids.len() <= MAX_TOKENS_PER_RESTORE_STEP && ids.is_sorted(),
                    InvalidArgument,
                    "revoked_ids must be ascending, and have at most {MAX_TOKENS_PER_RESTORE_STEP} entries"
                );
                self.extensions.inherited_revocations.push(revocations.into());
                Ok(RecordOutcome::Done)
            }
            RestoreStep::SetPasswordUpgradeTime { attempt, time } => {
                self.check_restore_step(attempt, 0)?;
                self.extensions.password_upgrade_time = Some(time);
                Ok(RecordOutcome::Done)
            }
            RestoreStep::SetInstanceSettings { attempt, settings } => {
                self.check_restore_step(attempt, 0)?;
                self.extensions.instance_settings = *settings;
                Ok(RecordOutcome::Done)
            }
            RestoreStep::AddTokens { attempt, tokens } => {
                self.check_restore_step(attempt, 0)?;
                self.restore_tokens(*tokens)
            }
        }
    }

    fn extend_timelines(
        &mut self,
        timelines: Vec<(TimelineId, TimelineDescriptionExtensions)>,
        rules_version: RulesVersion,
    ) -> Result<RecordOutcome> {
        let mut branch_ids = BTreeSet::new();
        for (timeline_id, extensions) in &timelines {
            let timeline = self.timelines.get_unpacked().get(timeline_id);
            ensure!(
                timeline.is_some_and(|it| it.branch.is_none() || extensions.successor_id.is_none()),
                InvalidArgument,
                "timeline_id={timeline_id} does not exist, or has both a branch and a successor"
            );
            if let Some(BranchIdentity { id, .. }) = extensions.identity {
                let holder_id = self.names.locate_branch(id);
                ensure!(
                    timeline.is_some_and(|it| it.branch.is_some())
                        && id.0 >= MIN_RESTORED_BRANCH_ID
                        && (holder_id.0 == id.0 || holder_id == *timeline_id)
                        && branch_ids.insert(id),
                    InvalidArgument,
                    "timeline_id={timeline_id} has no branch, or branch_id={id} may be in use"
                );
            }
        }
        for (timeline_id, extensions) in timelines {
            let TimelineDescriptionExtensions {
                protection_epoch,
                postgres_version,
                successor_id,
                has_lost_fork_point,
                identity,
                instance_settings,
            } = extensions;
            if let Some(identity) = identity {
                self.restore_identity(timeline_id, identity);
            }
            self.set_own_instance_settings(
                self.get_restored_branch_id(timeline_id),
                instance_settings,
            );
            self.timelines.get_timeline_mut(timeline_id).extensions.epoch = protection_epoch;
            self.set_postgres_version(timeline_id, postgres_version.map(Into::into));
            self.recovered_timelines.extend(has_lost_fork_point.then_some(timeline_id));
            if let Some(successor_id) = successor_id {
                let branch_id = self.get_restored_branch_id(successor_id);
                self.record_former_branch(timeline_id, branch_id, rules_version);
            }
        }
        Ok(RecordOutcome::Done)
    }

    /// A restored branch has the ID of its timeline, unless it has received an identity.
    fn get_restored_branch_id(&self, timeline_id: TimelineId) -> BranchId {
        let timeline = self.timelines.get_unpacked().get(&timeline_id);
        timeline.and_then(|it| it.branch.as_ref()).map_or(BranchId(timeline_id.0), |it| it.id)
    }

    /// Returns `None` unless a restore has begun and is incomplete.
    pub fn get_restore_source(&self) -> Option<RestoreSource> {
        self.last_restore.filter(|_| self.settings.is_restoring).map(|(source, _)| source)
    }

    fn set_parents(
        &mut self,
        branch_parents: &[(TimelineId, TimelineId)],
    ) -> Result<RecordOutcome> {
        for timeline_id in branch_parents.iter().flat_map(|&(id, parent_id)| [id, parent_id]) {
            ensure!(
                self.timelines
                    .get_unpacked()
                    .get(&timeline_id)
                    .is_some_and(|timeline| timeline.branch.is_some()),
                InvalidArgument,
                "timeline_id={timeline_id} has no branch"
            );
        }
        for &(timeline_id, parent_id) in branch_parents {
            let parent_id = self.get_restored_branch_id(parent_id);
            let branch = self.timelines.get_timeline_mut(timeline_id).branch.as_mut();
            branch.expect("the timeline has a branch").parent_id = Some(parent_id.0).into();
        }
        Ok(RecordOutcome::Done)
    }

    fn begin_restore(
        &mut self,
        source: RestoreSource,
        engine: Engine,
        page_size: u32,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        if !self.settings.is_restoring {
            ensure!(
                self.last_restore.is_some_and(|(last_source, _)| last_source == source),
                AlreadyExists,
                "the tenant already exists, and a restore never overwrites one"
            );
            return Ok(RecordOutcome::Done);
        }
        ensure!(
            (engine, page_size) == (self.engine, self.layout.page_size),
            InvalidArgument,
            "the backup has engine={engine:?} and page_size={page_size}, but the incomplete tenant \
             has engine={:?} and page_size={}; delete it first",
            self.engine,
            self.layout.page_size
        );
        for &stage_id in self.stages.clone().keys() {
            self.abort_stage(stage_id, context);
        }
        for &timeline_id in self.names.get_live().clone().values() {
            self.purge_branch(timeline_id, context);
        }
        self.remove_restored_tokens(context.rules_version);
        self.extensions.inherited_revocations.clear();
        self.extensions.password_upgrade_time = None;
        self.extensions.instance_settings = Default::default();
        let attempt = self.allocate_lsn();
        self.last_restore = Some((source, attempt));
        Ok(RecordOutcome::RestoreBegun { attempt, layout: self.layout })
    }

    fn check_restore_step(&self, attempt: Lsn, timeline_count: usize) -> Result<()> {
        ensure!(
            self.settings.is_restoring
                && self.last_restore.is_some_and(|(_, last_attempt)| last_attempt == attempt),
            TimelineReplaced,
            "another restore of the tenant has started"
        );
        ensure!(
            timeline_count <= MAX_TIMELINES_PER_RESTORE_STEP,
            TooLarge,
            "timeline_count={timeline_count} exceeds {MAX_TIMELINES_PER_RESTORE_STEP}"
        );
        Ok(())
    }

    fn find_placeholder(&self, timeline_id: TimelineId) -> Result<&Timeline> {
        let is_placeholder = |branch: &Branch| branch.name.starts_with(PLACEHOLDER_PREFIX);
        (self.timelines.get_unpacked().get(&timeline_id).map(AsRef::as_ref))
            .filter(|timeline: &&Timeline| timeline.branch.as_ref().is_some_and(is_placeholder))
            .ok_or_else(|| {
                error!(InvalidArgument, "timeline_id={timeline_id} is not being restored")
            })
    }

    fn create_placeholders(
        &mut self,
        parent_id: Option<TimelineId>,
        count: u32,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        let parent = parent_id.map(|parent_id| self.find_placeholder(parent_id)).transpose()?;
        let fork_point = parent.map_or_else(ForkPoint::default, |parent| ForkPoint {
            timeline_id: parent_id,
            lsn: parent.get_head_lsn(),
            attributes: parent.get_head_attributes(),
        });
        let create_placeholder = |_| {
            let timeline_id = self.create_timeline(fork_point, context);
            let branch = Branch {
                id: BranchId(timeline_id.0),
                name: format!("{PLACEHOLDER_PREFIX}{timeline_id}").into(),
                parent_name: None,
                parent_id: None.into(),
                creator: None.into(),
                created_at: context.now,
                state: BranchState::Permanent,
            };
            self.attach_branch(timeline_id, branch);
            timeline_id
        };
        Ok(RecordOutcome::TimelinesCreated((0..count).map(create_placeholder).collect()))
    }

    fn complete_timelines(
        &mut self,
        timelines: Vec<(TimelineId, Option<BranchDescription>)>,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        let (mut timeline_ids, mut names) = (BTreeSet::new(), BTreeSet::new());
        let mut branches = Vec::new();
        for (timeline_id, description) in &timelines {
            self.find_placeholder(*timeline_id)?;
            ensure!(
                timeline_ids.insert(timeline_id),
                InvalidArgument,
                "timeline_id={timeline_id} is repeated"
            );
            let Some(description) = description else { continue };
            let name = description.name.as_str();
            validate_branch_name(name)?;
            ensure!(
                !self.names.get_live().contains_key(name) && names.insert(name),
                AlreadyExists,
                "branch {name:?} already exists"
            );
            let state = if description.is_protected {
                BranchState::Protected
            } else {
                create_unprotected_state(
                    description.ttl_seconds.map(u64::from),
                    TtlOrigin::Unknown,
                    context.now,
                    context.rules_version,
                )?
            };
            let branch = Branch {
                id: BranchId(timeline_id.0),
                name: name.into(),
                parent_name: description.parent_name.as_deref().map(ArcStr::from),
                parent_id: None.into(),
                creator: None.into(),
                created_at: description.created_at,
                state,
            };
            branches.push((*timeline_id, branch));
        }

        for (timeline_id, branch) in branches {
            self.detach_branch(timeline_id);
            // The positions between the fork point and the head are partial copies.
            self.retention.remove_history(timeline_id);
            self.record_retention_change(timeline_id);
            let timeline = self.timelines.get_timeline_mut(timeline_id);
            let head_lsn = timeline.get_head_lsn();
            if head_lsn > timeline.link.fork_lsn {
                timeline.get_commits_mut().retained_from = head_lsn;
            }
            timeline.created_at = branch.created_at;
            self.attach_branch(timeline_id, branch);
        }
        for (timeline_id, _) in timelines.iter().filter(|(_, description)| description.is_none()) {
            self.purge_branch(*timeline_id, context);
        }
        self.retention.increment_version();
        Ok(RecordOutcome::Done)
    }

    fn restart_ttls(&mut self, now: Timestamp) {
        for &timeline_id in self.names.get_live().clone().values() {
            if let BranchState::Expiring { ttl_seconds, origin, .. } =
                self.get_named_timeline(timeline_id).1.state
            {
                let expires_at = now + Duration::from_secs(ttl_seconds.into());
                let state = BranchState::Expiring { ttl_seconds, expires_at, origin };
                let branch = Branch { state, ..self.detach_branch(timeline_id) };
                self.attach_branch(timeline_id, branch);
            }
        }
    }

    fn finish_restore(
        &mut self,
        settings: TenantSettings,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        validate_settings(&settings)?;
        ensure!(
            (self.names.get_live().get_min())
                .is_none_or(|(name, _)| !name.starts_with(PLACEHOLDER_PREFIX)),
            InvalidArgument,
            "a timeline of the restore is incomplete"
        );
        self.settings = TenantSettings { is_restoring: false, ..settings };
        if context.rules_version.meters_usage() {
            self.extensions.restored_counts = self.copy_counts();
        }
        if context.rules_version.restarts_ttls_after_restore() {
            self.restart_ttls(context.now);
        }
        if self.extensions.token_origins.is_empty() {
            self.tokens.randomize_generation(context.now);
        }
        // Closes the epoch, so that each branch's next commit records the head that it supersedes.
        self.advance_retention(context.now);
        // No earlier time resolves, because the tenant was incomplete then.
        self.retention.restart_time_index(context.now, self.last_lsn);
        Ok(RecordOutcome::Done)
    }
}
