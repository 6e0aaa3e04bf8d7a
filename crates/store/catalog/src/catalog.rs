//! The state that a partition's tenants share, and the application of commands to it.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{
    directory::LiveTenant,
    ownership::EndedOwnership,
    record::{ForwardedGroup, Record, RecordOutcome, SessionGeneration},
    tenant::Principal,
};
use pagefork_types::{ErrorCode, Lsn, Result, SegmentKey, TenantId, Timestamp, ensure, error};
use serde::{Deserialize, Serialize};

use crate::{
    Command, Effects, PartitionSettings, RecordCommand, RulesVersion, Segment, Tenant,
    access::require_admin,
    idempotency::store::OutcomeStore,
    metering::state::PurgedUsage,
    moves::state::Moves,
    sessions::ClientSessions,
    tenant::{ApplyContext, Lifecycle},
};

/// Bounds the time that one entry takes when many branches expire together.
const MAX_DEADLINES_PER_ENTRY: usize = 128;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Catalog {
    pub(crate) time: Timestamp,
    /// The time before the current entry. No command reads it across entries.
    #[serde(skip)]
    pub(crate) previous_entry_time: Timestamp,
    pub(crate) settings: Arc<PartitionSettings>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(crate) tenants: OrdMap<TenantId, Arc<Tenant>>,
    /// The evidence on which storage nodes delete a tenant's segments.
    pub(crate) purged_tenants: OrdSet<TenantId>,
    /// Each tenant's earliest deadline.
    pub(crate) deadlines: OrdSet<(Timestamp, TenantId)>,
    /// The tenants that are near their storage quota.
    tenants_to_measure: OrdSet<TenantId>,
    /// Purged tenants, whose memory is freed in slices. No command reads them.
    #[serde(skip)]
    pub(crate) discarded_tenants: Vec<Arc<Tenant>>,
    pub(crate) sessions: ClientSessions,
    backlog_bytes: u64,
    /// The number of tenants that have a backlog.
    backlog_tenant_count: u64,
    /// The most segments that any tenant has had.
    pub(crate) max_segment_count: usize,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<2, _, _>")]
    pub(crate) rules_version: RulesVersion,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    pub(crate) outcomes: OutcomeStore,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<6, _, _>")]
    pub(crate) moves: Moves,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<9, _, _>")]
    pub(crate) extensions: CatalogExtensions,
    /// Counts the changes of tenants in this process. No command reads it.
    #[serde(skip)]
    change_number: u64,
    /// The `change_number` at which a tenant last moved or was purged.
    #[serde(skip)]
    removal_change_number: u64,
}

pagefork_types::define_extensions! {
    pub(crate) struct CatalogExtensions {
        0 => pub purged_usage: PurgedUsage,
    }
}

/// What the indexes that span tenants record of one tenant.
#[derive(Default)]
struct IndexedValues {
    deadline: Option<Timestamp>,
    backlog_bytes: u64,
    segment_count: usize,
    needs_measurement: bool,
}

impl IndexedValues {
    fn compute(tenant: &Tenant) -> Self {
        Self {
            deadline: tenant.get_next_deadline(),
            backlog_bytes: tenant.get_backlog_bytes(),
            segment_count: tenant.segments.by_index.len(),
            needs_measurement: tenant.needs_storage_measurement(),
        }
    }
}

impl Catalog {
    /// Starts an entry that does not raise the rules version.
    pub fn advance_time(&mut self, time: Timestamp, effects: &mut Effects) {
        self.start_entry(time, &[], effects);
    }

    /// Moves the time forward, never back, and applies the deadlines that passed. The caller then applies `commands`.
    pub fn start_entry(&mut self, time: Timestamp, commands: &[Command], effects: &mut Effects) {
        self.previous_entry_time = self.time;
        self.time = self.time.max(time);
        if let Some(&Command::SetRulesVersion(version)) = commands.first()
            && version.precedes_overdue_deadlines()
        {
            self.raise_rules_version(version, effects);
        }
        self.outcomes.remove_expired_entries(self.time);
        self.extensions.purged_usage.remove_expired_tenants(self.time);
        if let Some(tenant) = self.discarded_tenants.last_mut()
            && Arc::make_mut(tenant).free_memory_slice()
        {
            self.discarded_tenants.pop();
        }
        // Tenants share the entry equally, so that one tenant's expiries do not delay another's.
        let mut remaining_count = MAX_DEADLINES_PER_ENTRY;
        while remaining_count > 0
            && self.deadlines.get_min().is_some_and(|&(deadline, _)| deadline <= self.time)
        {
            let tenant_ids: Vec<_> = (self.deadlines.iter())
                .take_while(|&&(deadline, _)| deadline <= self.time)
                .take(remaining_count)
                .map(|&(_, tenant_id)| tenant_id)
                .collect();
            remaining_count -= tenant_ids.len();
            for tenant_id in tenant_ids {
                self.modify_tenant(tenant_id, effects, Tenant::apply_next_deadline);
            }
        }
    }

    pub fn apply_command(
        &mut self,
        command: Command,
        effects: &mut Effects,
    ) -> Result<RecordOutcome> {
        match command {
            Command::Record(command) => return self.apply_record_once(command, effects),
            Command::LegacyRecord(command) => {
                return self.apply_record_once(command.into(), effects);
            }
            Command::SetRulesVersion(version) => self.raise_rules_version(version, effects),
            Command::AdvanceTime => {}
            Command::ResolveDeletion { tenant_id, directory_version, is_live } => {
                self.modify_tenant(tenant_id, effects, |tenant, _| {
                    tenant.resolve_deletion(directory_version, is_live)
                });
            }
            Command::ConfirmLsns(lsns) => {
                for (tenant_id, lsn) in lsns {
                    // A frozen tenant needs this too, because its move may be cancelled.
                    if let Some(tenant) = self.tenants.get_mut(&tenant_id) {
                        Arc::make_mut(tenant).confirm_lsn(lsn);
                    }
                }
            }
            Command::MoveTenant(step) => self.apply_move_step(step, effects)?,
            Command::Configure(settings) => self.settings = settings.into(),
            Command::ChangePlacement { segment, epoch, change } => {
                self.modify_tenant(segment.tenant_id, effects, |tenant, _| {
                    tenant.change_placement(segment.index, epoch, change)
                });
            }
            Command::UpdateUsage(updates) => {
                for (tenant_id, update) in updates {
                    self.extensions.purged_usage.apply_update(tenant_id, &update);
                    self.modify_tenant(tenant_id, effects, |tenant, context| {
                        tenant.apply_usage_update(update, context.rules_version)
                    });
                }
            }
            Command::TrimBacklog(points) => {
                for point in points {
                    self.modify_tenant(point.segment.tenant_id, effects, |tenant, _| {
                        tenant.trim_backlog(point)
                    });
                }
            }
        }
        Ok(RecordOutcome::Done)
    }

    /// Makes the catalog safe to use after the entries that followed it were lost.
    pub fn start_new_history(&mut self, time: Timestamp, effects: &mut Effects) {
        if self.tenants.values().any(|tenant| tenant.get_required_confirmation().is_some()) {
            self.sessions.discard_outcomes();
        }
        self.recover_moves(time);
        for &tenant_id in self.tenants.clone().keys() {
            self.recover_tenant(tenant_id, time, effects);
        }
    }

    pub(crate) fn recover_tenant(
        &mut self,
        tenant_id: TenantId,
        time: Timestamp,
        effects: &mut Effects,
    ) {
        let dropped_lsns = self.modify_tenant(tenant_id, effects, |tenant, context| {
            tenant.start_new_history(time, context)
        });
        self.outcomes.remove_commit_outcomes(tenant_id, &dropped_lsns.unwrap_or_default());
    }

    pub(crate) fn modify_all_tenants(
        &mut self,
        effects: &mut Effects,
        modify: impl Fn(&mut Tenant, &mut ApplyContext),
    ) {
        for tenant_id in self.tenants.clone().keys() {
            self.modify_tenant(*tenant_id, effects, &modify);
        }
    }

    fn apply_record_once(
        &mut self,
        command: RecordCommand,
        effects: &mut Effects,
    ) -> Result<RecordOutcome> {
        let Some(request_id) = command.request_id else {
            return self.apply_resident_record(command, effects);
        };
        if let Some(outcome) = self.sessions.get_outcome(&request_id) {
            return outcome;
        }
        // `TenantMoved` is stored too, so a delayed copy does not apply after the tenant has returned.
        let outcome = self.apply_resident_record(command, effects);
        // A client retries after `Unavailable` with the same request ID, and that retry may succeed.
        if !outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Unavailable) {
            self.sessions.add_outcome(&request_id, outcome.clone(), self.time, self.rules_version);
        }
        outcome
    }

    fn apply_resident_record(
        &mut self,
        command: RecordCommand,
        effects: &mut Effects,
    ) -> Result<RecordOutcome> {
        // Its stored outcome is its whole effect, wherever the tenant is.
        if matches!(command.record, Record::CancelForwardedWrite) {
            return Ok(RecordOutcome::Done);
        }
        self.check_residence(command.tenant_id)?;
        ensure!(
            !self.is_frozen(command.tenant_id),
            Unavailable,
            "the tenant is moving to another log partition"
        );
        match command.record {
            Record::ForwardedGroup(ForwardedGroup { commits, results }) => {
                let command = RecordCommand { record: Record::CommitGroup(commits), ..command };
                self.apply_forwarded_group(command, results, effects)
            }
            _ => self.apply_record_idempotently(command, effects),
        }
    }

    pub(crate) fn apply_record(
        &mut self,
        command: RecordCommand,
        effects: &mut Effects,
    ) -> Result<RecordOutcome> {
        let tenant_id = command.tenant_id;
        match &command.record {
            Record::CreateTenant { engine, layout, settings, .. }
            | Record::LegacyCreateTenant { engine, layout, settings }
                if !self.tenants.contains_key(&tenant_id) && !self.is_purged(tenant_id) =>
            {
                require_admin(command.principal)?;
                let mut context = ApplyContext {
                    now: self.time,
                    rules_version: self.rules_version,
                    settings: &self.settings,
                    effects,
                };
                let mut tenant =
                    Tenant::new(tenant_id, *engine, *layout, settings.clone(), &mut context)?;
                if let Record::CreateTenant { creation_nonce, .. } = command.record {
                    tenant.creation_nonce = Some(creation_nonce);
                }
                self.tenants.insert(tenant_id, tenant.into());
            }
            // This also fences a delayed CreateTenant for a tenant whose creation was abandoned.
            Record::DeleteTenant { purge, .. } if !self.tenants.contains_key(&tenant_id) => {
                require_admin(command.principal)?;
                ensure!(
                    *purge
                        || !self.has_lost_tenant(tenant_id)
                        || !self.rules_version.keeps_pages_of_lost_tenants(),
                    InvalidArgument,
                    "a forced recovery lost the move of tenant_id={tenant_id} to this log partition, so \
                     its deletion could not be undone; delete it with purge=true, and restore a backup"
                );
                self.purged_tenants.insert(tenant_id);
                return Ok(RecordOutcome::TenantDeleted { restorable_until: None });
            }
            record => ensure!(
                record.get_page_bytes().is_none() || self.get_backlog_share(tenant_id) < 1.0,
                QuotaExceeded,
                "storage nodes have not caught up: the log's backlog is full of writes that too few storage \
                 replicas have flushed, because storage nodes are down, unreachable or slow. No quota \
                 setting causes this; retry later, and check `pagefork cluster status`"
            ),
        }
        self.modify_tenant(tenant_id, effects, |tenant, context| {
            tenant.apply_record(command, context)
        })
        .unwrap_or_else(|| Err(error!(TenantNotFound, "the tenant does not exist")))
    }

    /// Runs `modify` on a tenant, if it exists and is not frozen, and updates the indexes that span tenants.
    pub(crate) fn modify_tenant<T>(
        &mut self,
        tenant_id: TenantId,
        effects: &mut Effects,
        modify: impl FnOnce(&mut Tenant, &mut ApplyContext) -> T,
    ) -> Option<T> {
        if self.is_frozen(tenant_id) {
            return None;
        }
        let tenant = Arc::make_mut(self.tenants.get_mut(&tenant_id)?);
        self.change_number += 1;
        tenant.change_number = self.change_number;
        let (old_values, was_serving) = (IndexedValues::compute(tenant), tenant.is_serving());
        let (now, rules_version, settings) = (self.time, self.rules_version, &self.settings);
        let old_storage_bytes = tenant.divide_storage_bytes();
        let output = modify(tenant, &mut ApplyContext { now, rules_version, settings, effects });
        tenant.advance_storage_meter(now, old_storage_bytes);
        if was_serving && !tenant.is_serving() {
            effects.ended_ownerships.push(EndedOwnership { tenant_id, timeline_id: None });
        }
        if tenant.lifecycle == Lifecycle::Purged && rules_version.meters_usage() {
            self.extensions.purged_usage.add_tenant(tenant.compute_usage_totals(now), now);
        }
        let (new_values, lifecycle) = (IndexedValues::compute(tenant), tenant.lifecycle);
        self.update_indexes(tenant_id, old_values, new_values);
        if lifecycle == Lifecycle::Purged {
            self.remove_tenant(tenant_id, effects);
            self.purged_tenants.insert(tenant_id);
        }
        Some(output)
    }

    /// Replaces a tenant with the same ID.
    pub(crate) fn insert_tenant(&mut self, tenant: Arc<Tenant>, effects: &mut Effects) {
        self.remove_tenant(tenant.id, effects);
        self.update_indexes(tenant.id, IndexedValues::default(), IndexedValues::compute(&tenant));
        self.tenants.insert(tenant.id, tenant);
    }

    pub(crate) fn remove_tenant(&mut self, tenant_id: TenantId, effects: &mut Effects) {
        self.change_number += 1;
        self.removal_change_number = self.change_number;
        let Some(tenant) = self.tenants.remove(&tenant_id) else { return };
        self.update_indexes(tenant_id, IndexedValues::compute(&tenant), IndexedValues::default());
        if tenant.is_serving() {
            // The owners then check their claims, and so learn of the move.
            effects.ended_ownerships.push(EndedOwnership { tenant_id, timeline_id: None });
        }
        self.discarded_tenants.push(tenant);
        effects.removed_tenants.push(tenant_id);
        effects.needs_erasure = true;
    }

    fn update_indexes(&mut self, tenant_id: TenantId, old: IndexedValues, new: IndexedValues) {
        self.max_segment_count = self.max_segment_count.max(new.segment_count);
        if new.needs_measurement && !old.needs_measurement {
            self.tenants_to_measure.insert(tenant_id);
        } else if old.needs_measurement && !new.needs_measurement {
            self.tenants_to_measure.remove(&tenant_id);
        }
        if new.deadline != old.deadline {
            if let Some(time) = old.deadline {
                self.deadlines.remove(&(time, tenant_id));
            }
            self.deadlines.extend(new.deadline.map(|time| (time, tenant_id)));
        }
        self.backlog_bytes = self.backlog_bytes + new.backlog_bytes - old.backlog_bytes;
        self.backlog_tenant_count = self.backlog_tenant_count + u64::from(new.backlog_bytes > 0)
            - u64::from(old.backlog_bytes > 0);
    }

    /// Returns how much of its allowed backlog the tenant uses. Its writes are refused from 1.0 on.
    ///
    /// One tenant may fill three quarters of the partition's backlog. Once the partition's is full,
    /// only tenants below an equal share may still write.
    pub fn get_backlog_share(&self, tenant_id: TenantId) -> f64 {
        let Some(tenant) = self.tenants.get(&tenant_id) else { return 0.0 };
        let max_bytes = self.settings.max_backlog_bytes.max(1) as f64;
        let tenant_share = tenant.segments.backlog_bytes as f64 / max_bytes;
        let partition_share = self.backlog_bytes as f64 / max_bytes;
        (tenant_share / 0.75)
            .max(partition_share.min(tenant_share * self.backlog_tenant_count as f64))
    }

    pub fn get_backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    pub fn get_change_number(&self) -> u64 {
        self.change_number
    }

    /// Returns the tenants that may have changed after `change_number`, or `None` if one has moved or has been
    /// purged since then. Visits every tenant.
    pub fn list_changed_tenants(
        &self,
        change_number: u64,
    ) -> Option<impl Iterator<Item = (&TenantId, &Arc<Tenant>)>> {
        let tenants =
            self.tenants.iter().filter(move |(_, tenant)| tenant.change_number > change_number);
        (self.removal_change_number <= change_number).then_some(tenants)
    }

    pub fn get_rules_version(&self) -> RulesVersion {
        self.rules_version
    }

    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    pub fn get_session_generation(&self) -> SessionGeneration {
        self.sessions.generation
    }

    pub fn get_next_deadline(&self) -> Option<Timestamp> {
        let deadline = self.deadlines.get_min().map(|&(time, _)| time);
        let deadline = deadline.into_iter().chain(self.outcomes.get_next_expiry()).min();
        if self.discarded_tenants.is_empty() { deadline } else { Some(self.time) }
    }

    pub fn list_tenant_ids(&self) -> impl Iterator<Item = TenantId> {
        self.tenants.keys().copied()
    }

    pub fn list_tenants_to_measure(&self) -> OrdSet<TenantId> {
        self.tenants_to_measure.clone()
    }

    /// Returns the tenants that await `Command::ResolveDeletion`, each with its `directory_version`.
    pub fn list_unconfirmed_deletions(&self) -> impl Iterator<Item = (TenantId, u64)> {
        let tenants = self.tenants.iter();
        tenants.filter_map(|(&id, tenant)| Some((id, tenant.get_unconfirmed_deletion()?)))
    }

    /// Returns the last LSN of each tenant for which no `Command::ConfirmLsns` covers it.
    pub fn list_unconfirmed_lsns(&self) -> impl Iterator<Item = (TenantId, Lsn)> {
        let tenants = self.tenants.values().filter(|tenant| tenant.confirmed_lsn < tenant.last_lsn);
        tenants.map(|tenant| (tenant.id, tenant.last_lsn))
    }

    pub fn list_live_tenants(&self) -> Vec<LiveTenant> {
        self.tenants.values().filter_map(|tenant| tenant.describe_live_tenant()).collect()
    }

    /// Returns whether a forced recovery may have lost the deletion of a tenant. Visits every tenant.
    pub fn has_recovered_tenant(&self) -> bool {
        self.tenants.values().any(|tenant| tenant.last_surviving_lsn > Lsn::ZERO)
    }

    pub fn get_settings(&self) -> &PartitionSettings {
        &self.settings
    }

    pub fn has_had_tenants(&self) -> bool {
        !self.tenants.is_empty() || !self.purged_tenants.is_empty()
    }

    pub fn is_purged(&self, tenant_id: TenantId) -> bool {
        self.purged_tenants.contains(&tenant_id)
    }

    /// Returns whether the tenant is restorable or purged.
    pub fn is_deleted(&self, tenant_id: TenantId) -> bool {
        self.is_purged(tenant_id)
            || self.get_tenant(tenant_id).is_some_and(|tenant| tenant.lifecycle != Lifecycle::Live)
    }

    /// Fails while the tenant awaits `Command::ResolveDeletion`, which may make it live.
    pub fn check_deletion_is_confirmed(&self, tenant_id: TenantId) -> Result<()> {
        ensure!(
            self.get_tenant(tenant_id).is_none_or(|it| it.get_unconfirmed_deletion().is_none()),
            Unavailable,
            "after a forced recovery, the controller has not confirmed the deletion of tenant_id={tenant_id}"
        );
        Ok(())
    }

    /// Returns a live or restorable tenant.
    pub fn get_tenant(&self, tenant_id: TenantId) -> Option<&Arc<Tenant>> {
        self.tenants.get(&tenant_id)
    }

    /// Like [`Self::get_tenant`], and fails with `TenantMoved` or `TenantNotFound`.
    pub fn require_tenant(&self, tenant_id: TenantId) -> Result<&Arc<Tenant>> {
        self.get_tenant(tenant_id).ok_or_else(|| {
            let redirect = self.check_residence(tenant_id).err();
            redirect.unwrap_or_else(|| error!(TenantNotFound, "the tenant does not exist"))
        })
    }

    /// Returns a live tenant on behalf of `principal`.
    pub fn find_tenant(&self, tenant_id: TenantId, principal: Principal) -> Result<&Arc<Tenant>> {
        let tenant = self.require_tenant(tenant_id)?;
        tenant.check_admission(principal)?;
        Ok(tenant)
    }

    pub fn get_segment(&self, key: SegmentKey) -> Option<&Segment> {
        self.tenants.get(&key.tenant_id)?.segments.by_index.get(&key.index)
    }

    pub fn list_segments_from(
        &self,
        start: SegmentKey,
    ) -> impl Iterator<Item = (SegmentKey, &Segment)> {
        let tenants = self.tenants.range(start.tenant_id..);
        tenants
            .flat_map(|(_, tenant)| tenant.list_segments())
            .skip_while(move |(key, _)| *key < start)
    }

    pub fn list_segments(&self) -> impl Iterator<Item = (SegmentKey, &Segment)> {
        self.tenants.values().flat_map(|tenant| tenant.list_segments())
    }
}
