//! One tenant's state, and the dispatch of its records.

use std::{sync::Arc, time::Duration};

use arcstr::ArcStr;
use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{
    backup::{PinHistory, PinId, RestoreSource},
    policy::TenantPolicy,
    record::{IdempotencyKey, Record, RecordOutcome, StoredOutcome},
    tenant::{Engine, Principal, TenantInfo, TenantSettings, TenantSettingsUpdate, TenantUsage},
};
use pagefork_types::{
    BranchId, Lsn, MAIN_BRANCH, Result, StageId, TenantId, TenantLayout, TimelineId, Timestamp,
    TokenId, ensure, error,
};
use serde::{Deserialize, Serialize};

use crate::{
    Effects, PartitionSettings, RecordCommand, RulesVersion,
    access::{require_admin, require_tenant_scope},
    deadlines::Deadline,
    idempotency::{IDEMPOTENCY_WINDOW, compute_key},
    name_history::NameHistory,
    nested_names::NameRule,
    packed_timelines::PackedTimelines,
    pins::Pin,
    recovery_stages::StagedCommit,
    restorable_index::RestorableIndex,
    retention::RetentionState,
    segments::Segments,
    stages::Stage,
    storage_account::StorageAccount,
    time_index::TimeIndex,
    timelines::{BranchState, Timeline},
};

/// The longest TTL and retention period: ten years.
const MAX_DURATION_SECONDS: u64 = 10 * 366 * 24 * 60 * 60;

/// What a record or deadline sees of the partition while it is applied.
pub(crate) struct ApplyContext<'a> {
    pub now: Timestamp,
    pub rules_version: RulesVersion,
    pub settings: &'a PartitionSettings,
    pub effects: &'a mut Effects,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Tenant {
    pub(crate) id: TenantId,
    pub(crate) engine: Engine,
    pub(crate) layout: TenantLayout,
    pub(crate) settings: TenantSettings,
    pub(crate) created_at: Timestamp,
    pub(crate) last_lsn: Lsn,
    pub(crate) usage: TenantUsage,
    pub(crate) storage: StorageAccount,
    pub(crate) lifecycle: Lifecycle,
    /// Orders the controller's deletions and restores.
    pub(crate) directory_version: u64,

    /// Lacks `packed_timelines`. `find_timeline` and `list_timelines` cover both.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) timelines: OrdMap<TimelineId, Arc<Timeline>>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) live_branches: OrdMap<ArcStr, TimelineId>,
    /// Empty, except in a snapshot from before format version 5. See `restorable_index`.
    pub(crate) legacy_restorable_branches: OrdSet<(ArcStr, TimelineId)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) stages: OrdMap<StageId, Stage>,
    pub(crate) segments: Segments,
    pub(crate) retention: RetentionState,
    pub(crate) time_index: TimeIndex,
    pub(crate) deadlines: OrdSet<(Timestamp, Deadline)>,
    pub(crate) token_generation: u16,
    pub(crate) revoked_tokens: OrdSet<TokenId>,
    /// The request hash and outcome for each recent idempotency key. Empty since `RulesVersion::PartitionOutcomes`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) idempotent_outcomes: OrdMap<u64, (u64, RecordOutcome)>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) pins: OrdMap<PinId, Pin>,
    /// The source and the attempt of the restore that built the tenant, or is building it.
    pub(crate) last_restore: Option<(RestoreSource, Lsn)>,
    /// The restorable timelines that resets replaced, each with the branch that had it.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub(crate) replaced_timelines: OrdSet<(BranchId, TimelineId)>,
    /// Distinguishes a repeated `CreateTenant` from one that reuses the ID.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub(crate) creation_nonce: Option<u64>,
    /// Like `legacy_restorable_branches`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub(crate) legacy_deletion_order: OrdSet<(ArcStr, Timestamp, TimelineId)>,
    /// Whether it is certain that no forced recovery has lost a rotation since `token_generation` began.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub(crate) is_token_generation_latest: bool,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub(crate) name_history: NameHistory,
    /// No leader can have superseded a record up to this LSN. See `Command::ConfirmLsns`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pub(crate) confirmed_lsn: Lsn,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pub(crate) pin_history: PinHistory,
    /// At least the sum of `CommitState::count_charged_pages`. It is 0 before `RulesVersion::PartitionOutcomes`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pub(crate) charged_page_count: usize,
    /// The staged commits after `confirmed_lsn`, in order. Empty before `RulesVersion::OutageDetection`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<4, _, _>")]
    pub(crate) unconfirmed_staged_commits: Vec<StagedCommit>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    pub(crate) restorable_index: RestorableIndex,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    pub(crate) packed_timelines: PackedTimelines,
    /// The last LSN before the latest forced recovery, or zero. See `recovery.rs`.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<5, _, _>")]
    pub(crate) last_surviving_lsn: Lsn,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lifecycle {
    Live,
    /// It has a `Deadline::PurgeTenant`, unless a forced recovery has left the deletion unconfirmed.
    Restorable {
        until: Timestamp,
    },
    /// The catalog removes the tenant at the end of the command.
    Purged,
}

pub(crate) fn validate_duration(name: &str, seconds: u64, min_seconds: u64) -> Result<()> {
    ensure!(
        (min_seconds..=MAX_DURATION_SECONDS).contains(&seconds),
        InvalidArgument,
        "{name}={seconds} must be from {min_seconds} to {MAX_DURATION_SECONDS}"
    );
    Ok(())
}

pub(crate) fn validate_settings(settings: &TenantSettings) -> Result<()> {
    validate_duration("retention_seconds", settings.retention_seconds, 0)?;
    settings.quota.validate_values()?;
    settings
        .default_ttl_seconds
        .map_or(Ok(()), |seconds| validate_duration("default_ttl_seconds", seconds, 1))
}

impl Tenant {
    pub(crate) fn new(
        id: TenantId,
        engine: Engine,
        layout: TenantLayout,
        settings: TenantSettings,
        context: &mut ApplyContext,
    ) -> Result<Self> {
        layout.validate()?;
        validate_settings(&settings)?;
        let mut tenant = Self {
            id,
            engine,
            layout,
            settings,
            created_at: context.now,
            last_lsn: Lsn::ZERO,
            confirmed_lsn: Lsn::ZERO,
            unconfirmed_staged_commits: Vec::new(),
            usage: TenantUsage::default(),
            storage: StorageAccount::default(),
            lifecycle: Lifecycle::Live,
            directory_version: 0,
            timelines: OrdMap::new(),
            live_branches: OrdMap::new(),
            legacy_restorable_branches: OrdSet::new(),
            restorable_index: RestorableIndex::default(),
            packed_timelines: PackedTimelines::default(),
            last_surviving_lsn: Lsn::ZERO,
            stages: OrdMap::new(),
            segments: Segments::default(),
            retention: RetentionState::new(context.rules_version),
            time_index: TimeIndex::default(),
            deadlines: OrdSet::new(),
            token_generation: 0,
            revoked_tokens: OrdSet::new(),
            idempotent_outcomes: OrdMap::new(),
            pins: OrdMap::new(),
            pin_history: PinHistory::default(),
            charged_page_count: 0,
            last_restore: None,
            replaced_timelines: OrdSet::new(),
            creation_nonce: None,
            name_history: NameHistory::default(),
            legacy_deletion_order: OrdSet::new(),
            is_token_generation_latest: context.rules_version.skips_lost_token_generations(),
        };
        tenant.time_index.add_entry(context.now, Lsn::ZERO);
        if !tenant.settings.is_restoring {
            tenant.create_main_branch(context);
        }
        Ok(tenant)
    }

    pub fn get_info(&self) -> TenantInfo {
        TenantInfo {
            id: self.id,
            engine: self.engine,
            layout: self.layout,
            settings: self.settings.clone(),
            created_at: self.created_at,
            last_lsn: self.last_lsn,
            token_generation: self.token_generation,
            usage: self.usage.clone(),
            storage_bytes: self.get_storage_bytes(),
            connection_count: 0,
            restorable_branch_count: 0,
        }
    }

    pub fn get_policy(&self) -> TenantPolicy {
        self.engine.get_policy()
    }

    pub(crate) fn get_retention_period(&self) -> Duration {
        Duration::from_secs(self.settings.retention_seconds)
    }

    pub(crate) fn allocate_lsn(&mut self) -> Lsn {
        self.retention.increment_version();
        self.last_lsn.0 += 1;
        self.last_lsn
    }

    pub(crate) fn apply_record(
        &mut self,
        command: RecordCommand,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        let RecordCommand { principal, idempotency_key, record, undelete_lsn, .. } = command;
        if matches!(
            record,
            Record::CreateTenant { .. }
                | Record::LegacyCreateTenant { .. }
                | Record::DeleteTenant { .. }
                | Record::RestoreTenant { .. }
        ) || (context.rules_version.renews_leases_of_deleted_tenants()
            && matches!(record, Record::SetLease { .. } | Record::SetExportLease { .. }))
        {
            require_admin(principal)?;
        } else if self.settings.is_restoring && record.is_part_of_restore() {
            self.check_is_live()?;
            require_admin(principal)?;
        } else {
            self.check_admission(principal)?;
        }
        self.check_undelete_lsn(&record, undelete_lsn)?;
        let Some(IdempotencyKey { key_hash, request_hash }) = idempotency_key else {
            return self.dispatch_record(principal, record, context);
        };

        // Only entries from before `RulesVersion::PartitionOutcomes` arrive here with a key.
        let key = compute_key(principal, key_hash);
        if let Some((original_hash, outcome)) = self.idempotent_outcomes.get(&key) {
            let outcome =
                StoredOutcome { request_hash: *original_hash, result: Ok(outcome.clone()) };
            return outcome.replay_result(request_hash);
        }
        let outcome = self.dispatch_record(principal, record, context)?;
        self.idempotent_outcomes.insert(key, (request_hash, outcome.clone()));
        self.deadlines
            .insert((context.now + IDEMPOTENCY_WINDOW, Deadline::ForgetIdempotencyKey(key)));
        Ok(outcome)
    }

    pub(crate) fn dispatch_record(
        &mut self,
        principal: Principal,
        record: Record,
        context: &mut ApplyContext,
    ) -> Result<RecordOutcome> {
        self.check_catalog_limits(principal, &record, context.rules_version)?;
        let name_rule = NameRule::select(self.get_policy(), &record);
        match record {
            Record::CreateTenant { creation_nonce, .. }
                if self.creation_nonce != Some(creation_nonce) =>
            {
                Err(error!(
                    AlreadyExists,
                    "tenant_id={} already belongs to another tenant", self.id
                ))
            }
            Record::CreateTenant { .. } | Record::LegacyCreateTenant { .. } => {
                Ok(RecordOutcome::Tenant(self.get_info().into()))
            }
            Record::UpdateTenant(update) => self.update_settings(principal, update, context),
            Record::DeleteTenant { directory_version, purge } => {
                Ok(self.delete_tenant(directory_version, purge, context.now))
            }
            Record::RestoreTenant { directory_version } => {
                Ok(self.restore_tenant(directory_version))
            }
            Record::Fork(fork) | Record::LegacyFork(fork) => {
                self.fork_branch(principal, fork, name_rule, false, context)
            }
            Record::ReplaceBranch(fork) => self.replace_branch(principal, fork, name_rule, context),
            Record::UpdateBranch { name, ttl_seconds, protected } => {
                self.update_branch(principal, &name, ttl_seconds, protected, context)
            }
            Record::ResetBranch { name, source, position } => {
                self.reset_branch(principal, &name, &source, position, context)
            }
            Record::DeleteBranch { name, purge } => {
                self.delete_branch(principal, &name, purge, context)
            }
            Record::PurgeBranch { name, timeline_id } => {
                self.purge_by_name(principal, &name, timeline_id, context)
            }
            Record::PurgeDeletedBranches(purge) => {
                self.purge_deleted_branches(principal, purge, context)
            }
            Record::RestoreBranch { name, timeline_id, new_name } => {
                let is_main = new_name.as_ref().unwrap_or(&name) == MAIN_BRANCH;
                let state = if is_main { BranchState::Protected } else { BranchState::Permanent };
                let source = (name.as_str(), timeline_id);
                self.restore_branch(principal, source, new_name, state, name_rule, context)
            }
            Record::LegacyRestoreBranch { name, timeline_id, new_name } => {
                let (source, state) = ((name.as_str(), timeline_id), BranchState::Permanent);
                self.restore_branch(principal, source, new_name, state, name_rule, context)
            }
            Record::Commit(commit) => self.apply_commit(principal, commit, context),
            Record::BeginStage { timeline_id, may_use_storage_reserve } => {
                self.begin_stage(principal, timeline_id, may_use_storage_reserve, context.now)
            }
            Record::AddStageChunk { stage_id, pages } => {
                self.add_stage_chunk(principal, stage_id, pages, context)
            }
            Record::RenewStage { stage_id } => self.renew_stage(principal, stage_id, context.now),
            Record::AbortStage { stage_id } => {
                self.abort_stage(stage_id, context);
                Ok(RecordOutcome::Done)
            }
            Record::SetLease { lease_id, timeline_id, lsn, duration_seconds }
            | Record::SetExportLease { lease_id, timeline_id, lsn, duration_seconds } => {
                require_admin(principal)?;
                self.set_lease(
                    lease_id,
                    timeline_id,
                    lsn,
                    Duration::from_secs(duration_seconds.into()),
                    matches!(record, Record::SetExportLease { .. }),
                    context.now,
                )
            }
            Record::AcquireOwnership { timeline_id, previous_epoch, address } => {
                self.acquire_ownership(principal, timeline_id, previous_epoch, address, context)
            }
            Record::ReleaseOwnership { timeline_id, epoch } => {
                self.release_ownership(principal, timeline_id, epoch)
            }
            Record::ChangePin { pin_id, action } => {
                require_admin(principal)?;
                self.change_pin(pin_id, action, context)
            }
            Record::RestoreBackup(step) => {
                require_admin(principal)?;
                self.apply_restore_step(step, context)
            }
            Record::Conditional(conditional) => {
                let (precondition, record) = *conditional;
                self.check_precondition(principal, precondition, &record, context.rules_version)?;
                self.dispatch_record(principal, record, context)
            }
            Record::RevokeAllTokens => {
                require_admin(principal)?;
                self.rotate_tokens(context)?;
                Ok(RecordOutcome::Tenant(self.get_info().into()))
            }
            Record::StoreOutcome(result) => *result,
            Record::AddPredecessors(_) | Record::AddRefusals(_) => {
                Err(error!(InvalidArgument, "only the partition applies this record"))
            }
            Record::RevokeInitialToken { token_id } => {
                self.check_descendants_are_known(token_id, context.rules_version)?;
                self.dispatch_record(principal, Record::RevokeToken { token_id }, context)
            }
            Record::RevokeToken { token_id } => {
                require_tenant_scope(principal)?;
                ensure!(
                    principal.get_creators().list_ids().all(|id| id != token_id),
                    InvalidArgument,
                    "this request's token was created from that token, and would be revoked with it; \
                     if that is intended, send the request with that token or with the admin token"
                );
                self.revoked_tokens.insert(token_id);
                Ok(RecordOutcome::Done)
            }
        }
    }

    fn check_is_live(&self) -> Result<()> {
        ensure!(self.lifecycle == Lifecycle::Live, TenantNotFound, "the tenant does not exist");
        Ok(())
    }

    /// Fails unless the tenant is live and complete, and the principal's token has not been revoked.
    pub(crate) fn check_admission(&self, principal: Principal) -> Result<()> {
        self.check_is_live()?;
        ensure!(
            !self.settings.is_restoring,
            InvalidArgument,
            "the tenant's restore from a backup is incomplete; wait for it, run it again, or delete \
             the tenant"
        );
        let Some((id, _)) = principal.get_token() else { return Ok(()) };
        let is_revoked = id.get_generation() < self.token_generation
            || (id.get_generation() > self.token_generation
                && id.get_generation() != self.get_issuing_generation()
                && (self.is_token_generation_latest || self.last_restore.is_some()))
            || self.revoked_tokens.contains(&id);
        ensure!(!is_revoked, Unauthenticated, "the token has been revoked");
        ensure!(
            !principal.get_creators().list_ids().any(|id| self.revoked_tokens.contains(&id)),
            Unauthenticated,
            "the token has been revoked, together with a token that it was created from"
        );
        Ok(())
    }

    fn update_settings(
        &mut self,
        principal: Principal,
        update: TenantSettingsUpdate,
        context: &ApplyContext,
    ) -> Result<RecordOutcome> {
        require_admin(principal)?;
        let settings = TenantSettings {
            retention_seconds: update.retention_seconds.unwrap_or(self.settings.retention_seconds),
            default_ttl_seconds: update
                .default_ttl_seconds
                .unwrap_or(self.settings.default_ttl_seconds),
            quota: self.settings.quota.apply_update(&update.quota),
            is_restoring: false,
        };
        validate_settings(&settings)?;
        if settings.retention_seconds < self.settings.retention_seconds {
            self.postpone_expiries(context.now);
        }
        self.settings = settings;
        self.advance_retention(context.now);
        Ok(RecordOutcome::Tenant(self.get_info().into()))
    }

    fn delete_tenant(
        &mut self,
        directory_version: u64,
        purge: bool,
        now: Timestamp,
    ) -> RecordOutcome {
        if directory_version > self.directory_version {
            self.directory_version = directory_version;
            if purge || self.settings.retention_seconds == 0 {
                self.lifecycle = Lifecycle::Purged;
            } else if self.lifecycle == Lifecycle::Live || self.get_unconfirmed_deletion().is_some()
            {
                let until = now + self.get_retention_period();
                self.lifecycle = Lifecycle::Restorable { until };
                self.deadlines.insert((until, Deadline::PurgeTenant));
            }
        }
        let restorable_until = match self.lifecycle {
            Lifecycle::Restorable { until } => Some(until),
            Lifecycle::Live | Lifecycle::Purged => None,
        };
        RecordOutcome::TenantDeleted { restorable_until }
    }

    fn restore_tenant(&mut self, directory_version: u64) -> RecordOutcome {
        if directory_version > self.directory_version {
            self.directory_version = directory_version;
            if let Lifecycle::Restorable { until } =
                std::mem::replace(&mut self.lifecycle, Lifecycle::Live)
            {
                self.deadlines.remove(&(until, Deadline::PurgeTenant));
            }
        }
        RecordOutcome::Tenant(self.get_info().into())
    }
}
