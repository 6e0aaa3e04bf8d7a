//! Admits a tenant's records, and dispatches them. Those that change the tenant's settings or lifecycle apply here.

use std::time::Duration;

use pagefork_protocol::{
    keys::AdminRole,
    record::{IdempotencyKey, OrphanContent, Record, RecordOutcome, StoredOutcome},
    tenant::{Position, Principal, TenantSettings, TenantSettingsUpdate},
};
use pagefork_types::{MAIN_BRANCH, Result, Timestamp, ensure, error};

use crate::{
    RecordCommand, Tenant,
    access::{Permission, require_admin, require_tenant_scope},
    branches::{ForkKind, nested_names::NameRule, timeline::BranchState},
    idempotency::store::{IDEMPOTENCY_WINDOW, compute_legacy_key},
    tenant::{ApplyContext, Deadline, Lifecycle, validate_settings},
};

impl Tenant {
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
                | Record::SetTenantName(_)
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
        if let Principal::AdminToken { role: AdminRole::Backup, .. } = principal {
            // Each `RestoreStep` checks `is_restoring` itself.
            ensure!(
                matches!(record, Record::ChangePin { .. } | Record::RestoreBackup(_))
                    || (self.settings.is_restoring && record.is_part_of_restore()),
                PermissionDenied,
                "a restore never writes to a complete tenant; another restore may have completed it"
            );
        }
        self.check_undelete_lsn(&record, undelete_lsn)?;
        let Some(IdempotencyKey { key_hash, request_hash }) = idempotency_key else {
            return self.dispatch_record(principal, record, context);
        };

        // Only entries from before `RulesVersion::PartitionOutcomes` arrive here with a key.
        let key = compute_legacy_key(principal, key_hash);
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
                Ok(self.restore_tenant(directory_version, context))
            }
            Record::Fork(fork) | Record::LegacyFork(fork) => {
                self.fork_branch(principal, fork, name_rule, ForkKind::Child, context)
            }
            Record::PinnedFork(fork) => {
                self.fork_branch(principal, fork, name_rule, ForkKind::PinnedChild, context)
            }
            Record::CreateOrphan { fork, content } => {
                let kind = match content {
                    OrphanContent::ParentPages => ForkKind::Orphan,
                    OrphanContent::Empty => ForkKind::EmptyOrphan(None),
                    OrphanContent::EmptyPostgres(version) => ForkKind::EmptyOrphan(Some(version)),
                };
                self.fork_branch(principal, fork, name_rule, kind, context)
            }
            Record::ReplaceBranch(fork) => self.replace_branch(principal, fork, name_rule, context),
            Record::UpdateBranch { name, ttl_seconds, protected } => {
                self.update_branch(principal, &name, ttl_seconds, protected, context)
            }
            Record::ResetBranch { name, source, position } => {
                self.reset_branch(principal, &name, &source, position, context)
            }
            Record::UpgradeBranch { name, source, head_lsn } => {
                self.upgrade_branch(principal, &name, &source, head_lsn, context)
            }
            Record::ResetToParent { name } => {
                let source = self.resolve_parent_name(principal, &name, context.rules_version)?;
                self.reset_branch(principal, &name, &source, Position::Head, context)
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
            Record::CommitGroup(commits) => self.apply_commit_group(commits, context),
            Record::BeginStage { timeline_id, may_use_storage_reserve } => {
                self.begin_stage(principal, timeline_id, may_use_storage_reserve, context.now)
            }
            Record::AddUploadedChunk(reference) => {
                self.add_uploaded_chunk(principal, reference, context)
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
                self.check_precondition(
                    principal,
                    precondition,
                    &record,
                    context.rules_version,
                    context.now,
                )?;
                self.dispatch_record(principal, record, context)
            }
            Record::RevokeAllTokens => {
                require_admin(principal)?;
                self.tokens.rotate_tokens(context.now, context.rules_version)?;
                self.token_list = Default::default();
                Ok(RecordOutcome::Tenant(self.get_info().into()))
            }
            Record::RegisterToken(token) => {
                require_tenant_scope(principal)?;
                let outcome = token.create_outcome(self.id);
                // A rotation or a deletion can follow the lookups that chose the token's ID and scope.
                let holder = Principal::from_token(token.id, token.scope, token.creators);
                if let Some(name) = &token.branch_name {
                    self.find_branch(holder, name, Permission::Describe)?;
                }
                if self.tokens.check_token(holder, self.get_origin()).is_ok() {
                    let branch_count =
                        self.usage.branch_count + self.names.get_restorable().get_entry_count();
                    self.token_list.add_token(*token, branch_count, context.now)?;
                }
                Ok(outcome)
            }
            Record::ConfigureInstances { branch, update } => {
                self.configure_instances(principal, branch.as_deref(), *update)
            }
            Record::SetTenantName(name) => {
                self.name = Some(name.into());
                Ok(RecordOutcome::Done)
            }
            Record::StoreOutcome(result) => *result,
            Record::AddPredecessors(_)
            | Record::AddRefusals(_)
            | Record::ForwardedGroup(_)
            | Record::CancelForwardedWrite => {
                Err(error!(InvalidArgument, "only the partition applies this record"))
            }
            Record::RevokeInitialToken { token_id } => {
                self.tokens.check_descendants_are_known(
                    token_id,
                    self.get_origin(),
                    context.rules_version,
                )?;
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
                self.tokens.revoke_token(token_id);
                self.token_list.remove_token_with_descendants(token_id);
                self.remove_ended_tokens(context);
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
        self.tokens.check_token(principal, self.get_origin())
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
            (self.directory_version, self.has_only_move_versions) = (directory_version, false);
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

    fn restore_tenant(&mut self, directory_version: u64, context: &ApplyContext) -> RecordOutcome {
        if directory_version > self.directory_version {
            (self.directory_version, self.has_only_move_versions) = (directory_version, false);
            if let Lifecycle::Restorable { until } =
                std::mem::replace(&mut self.lifecycle, Lifecycle::Live)
            {
                self.deadlines.remove(&(until, Deadline::PurgeTenant));
                if context.rules_version.fences_undeleted_tenants() && !self.settings.is_restoring {
                    self.undelete_lsn = self.allocate_lsn();
                }
            }
        }
        RecordOutcome::Tenant(self.get_info().into())
    }
}
