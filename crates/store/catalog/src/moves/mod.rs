//! Moves a tenant between the catalogs of two partitions, as a two-phase commit that the source's log decides.
//! See docs/internals/tenant-moves.md.
//!
//! Invariants:
//! - At most one catalog holds a tenant. The source removes it before the target activates it.
//! - A frozen tenant answers lookups, and no record, deadline, trim or placement changes it.
//! - A catalog that a tenant has left answers `TenantMoved` for ever. It never creates or purges that tenant,
//!   and keeps a copy only for the loss of the target's log.

mod departed_copies;
mod locations;
pub(crate) mod state;

use pagefork_protocol::{
    quota::UsageCounters,
    tenant_moves::{MoveDecision, RestoreDepartedCopy, StoreTenantChunk, TenantMove},
};
use pagefork_types::{Result, TenantId, TenantLocation, Timestamp, codec, ensure};

use self::state::{IncomingCopy, TenantCopy};
use crate::{
    Catalog, Effects, FORMAT_VERSION, MoveStep, RulesVersion, UsageUpdate, tenant::Lifecycle,
};

const CHUNK_BYTES: usize = 256 << 10;
/// The approximate encoded size of a timeline with its index entries, without names.
const TIMELINE_BYTES: u64 = 96;

impl Catalog {
    pub fn is_frozen(&self, tenant_id: TenantId) -> bool {
        self.moves.outgoing.contains_key(&tenant_id)
    }

    /// Returns whether a move with `epoch` has begun or was cancelled. No further attempt can use that epoch.
    pub fn is_move_epoch_used(&self, tenant_id: TenantId, epoch: u64) -> bool {
        self.get_tenant(tenant_id).is_some_and(|tenant| tenant.directory_version >= epoch)
    }

    pub fn has_incoming_copy(&self, tenant_id: TenantId) -> bool {
        !self.moves.incoming.is_empty()
            && self.list_incoming_moves().any(|it| it.tenant_id == tenant_id)
    }

    pub fn get_incoming_copy(&self, tenant_move: TenantMove) -> Option<IncomingCopy> {
        self.moves.incoming.get(&tenant_move).cloned()
    }

    pub fn list_incoming_moves(&self) -> impl Iterator<Item = TenantMove> {
        self.moves.incoming.keys().copied()
    }

    pub fn list_outgoing_moves(&self) -> impl Iterator<Item = TenantMove> {
        self.moves.outgoing.values().copied()
    }

    /// This catalog must be the source, and must have frozen the tenant for `tenant_move`.
    pub fn get_move_decision(&self, tenant_move: TenantMove) -> MoveDecision {
        let TenantMove { tenant_id, destination, .. } = tenant_move;
        if self.moves.outgoing.get(&tenant_id) == Some(&tenant_move) {
            MoveDecision::Pending
        } else if self.moves.departures.get(&tenant_id) == Some(&destination) {
            MoveDecision::Committed
        } else {
            MoveDecision::Cancelled
        }
    }

    /// Returns `None` if the catalog does not hold the tenant. The estimate omits the backlog, which a move flushes first.
    /// Visits every unpacked timeline.
    pub fn estimate_copy_bytes(&self, tenant_id: TenantId) -> Option<u64> {
        let tenant = self.get_tenant(tenant_id)?;
        let trees = tenant.retention.list_pinned_trees().chain([tenant.timelines.get_unpacked()]);
        let timeline_sizes = trees.flat_map(|tree| tree.values()).map(|timeline| {
            // The index of names has a second copy of the branch's own.
            let name_bytes = timeline.branch.as_ref().map_or(0, |branch| {
                2 * branch.name.len() + branch.parent_name.as_ref().map_or(0, |name| name.len())
            });
            TIMELINE_BYTES + name_bytes as u64
        });
        Some(
            timeline_sizes.sum::<u64>()
                + tenant.timelines.get_packed().count_bytes()
                + tenant.names.get_restorable().count_bytes()
                + tenant.name_history.estimate_bytes()
                + tenant.retention.get_head_index_bytes()
                + self.outcomes.get_tenant_bytes(tenant_id),
        )
    }

    /// Takes time proportional to the tenant's size.
    pub fn encode_frozen_tenant(&self, tenant_move: TenantMove) -> Result<Vec<StoreTenantChunk>> {
        self.check_move_is_pending(tenant_move)?;
        let bytes = codec::encode(&self.copy_tenant(tenant_move.tenant_id));
        let chunk_count = bytes.len().div_ceil(CHUNK_BYTES) as u32;
        let create_chunk = |(index, bytes): (u32, &[u8])| StoreTenantChunk {
            tenant_move,
            format_version: FORMAT_VERSION,
            index,
            chunk_count,
            bytes: bytes.to_vec().into(),
        };
        Ok((0..).zip(bytes.chunks(CHUNK_BYTES)).map(create_chunk).collect())
    }

    fn check_move_is_pending(&self, tenant_move: TenantMove) -> Result<()> {
        let decision = self.get_move_decision(tenant_move);
        ensure!(
            decision == MoveDecision::Pending,
            Unavailable,
            "the move has decision={decision:?}"
        );
        Ok(())
    }

    pub(crate) fn apply_move_step(&mut self, step: MoveStep, effects: &mut Effects) -> Result<()> {
        match step {
            MoveStep::Freeze(tenant_move) => self.freeze_tenant(tenant_move, effects)?,
            MoveStep::Cancel { tenant_id, epoch } => self.cancel_move(tenant_id, epoch, effects),
            MoveStep::Commit(tenant_move) => {
                self.check_move_is_pending(tenant_move)?;
                self.keep_departed_copy(tenant_move.tenant_id);
                self.record_departure(tenant_move.tenant_id, tenant_move.destination, effects);
            }
            MoveStep::StoreChunk(chunk) => {
                let copy = self.moves.incoming.entry(chunk.tenant_move).or_default();
                copy.chunks.insert(chunk.index, chunk);
            }
            MoveStep::LegacyActivate { tenant_move, counters } => {
                let step = MoveStep::Activate { tenant_move, counters, meters: Default::default() };
                self.apply_move_step(step, effects)?;
            }
            MoveStep::Activate { tenant_move, counters, meters } => {
                if let Some(copy) = self.moves.incoming.remove(&tenant_move) {
                    let result = self.activate_tenant(tenant_move, &copy, counters, effects);
                    result.inspect_err(|_| effects.needs_erasure = true)?;
                    self.modify_tenant(tenant_move.tenant_id, effects, |tenant, context| {
                        tenant
                            .apply_usage_update(UsageUpdate::Meters(meters), context.rules_version)
                    });
                }
            }
            MoveStep::Discard(tenant_move) => {
                effects.needs_erasure |= self.moves.incoming.remove(&tenant_move).is_some();
            }
            MoveStep::TrimDepartedCopy { tenant_id, durable_lsn } => {
                self.trim_departed_copy(tenant_id, durable_lsn, effects);
            }
            MoveStep::DropDepartedCopy { tenant_id, location } => {
                if self.get_location(tenant_id) == location {
                    self.drop_departed_copy(tenant_id, effects);
                }
            }
            MoveStep::RestoreDepartedCopy(RestoreDepartedCopy { tenant_id, location }) => {
                self.restore_departed_copy(tenant_id, location, effects)?;
            }
            MoveStep::Reclaim(request) => self.cede_lost_tenant(request, effects)?,
            MoveStep::CorrectLocations { partition_id, locations } => {
                self.correct_locations(partition_id, locations, effects);
            }
            MoveStep::SetLocations { partition_id, locations, needs_check } => {
                self.set_locations(partition_id, locations, needs_check, effects);
            }
        }
        Ok(())
    }

    fn freeze_tenant(&mut self, tenant_move: TenantMove, effects: &mut Effects) -> Result<()> {
        let TenantMove { tenant_id, destination: TenantLocation { epoch, .. }, .. } = tenant_move;
        let may_move = (self.get_tenant(tenant_id))
            .is_some_and(|it| it.lifecycle == Lifecycle::Live && it.directory_version < epoch);
        ensure!(
            may_move
                && !self.is_frozen(tenant_id)
                && tenant_move.destination > self.get_location(tenant_id),
            Unavailable,
            "the move with epoch={epoch} was interrupted, or the tenant is deleted"
        );
        self.use_move_epoch(tenant_id, epoch, effects);
        if let Some(time) = self.tenants[&tenant_id].get_next_deadline() {
            self.deadlines.remove(&(time, tenant_id));
        }
        self.moves.outgoing.insert(tenant_id, tenant_move);
        Ok(())
    }

    fn cancel_move(&mut self, tenant_id: TenantId, epoch: u64, effects: &mut Effects) {
        if self.moves.outgoing.get(&tenant_id).is_some_and(|it| it.destination.epoch <= epoch) {
            self.unfreeze_tenant(tenant_id);
        }
        self.use_move_epoch(tenant_id, epoch, effects);
    }

    fn use_move_epoch(&mut self, tenant_id: TenantId, epoch: u64, effects: &mut Effects) {
        self.modify_tenant(tenant_id, effects, |tenant, context| {
            tenant.has_only_move_versions |= tenant.directory_version == 0
                && context.rules_version.separates_moves_from_undeletes();
            tenant.directory_version = tenant.directory_version.max(epoch);
        });
    }

    fn unfreeze_tenant(&mut self, tenant_id: TenantId) {
        if self.moves.outgoing.remove(&tenant_id).is_some() {
            let deadline = self.tenants[&tenant_id].get_next_deadline();
            self.deadlines.extend(deadline.map(|time| (time, tenant_id)));
        }
    }

    fn record_departure(
        &mut self,
        tenant_id: TenantId,
        location: TenantLocation,
        effects: &mut Effects,
    ) {
        self.moves.outgoing.remove(&tenant_id);
        self.remove_tenant(tenant_id, effects);
        self.outcomes.remove_tenant(tenant_id);
        self.moves.arrivals.remove(&tenant_id);
        self.moves.departures.insert(tenant_id, location);
    }

    fn activate_tenant(
        &mut self,
        TenantMove { tenant_id, destination, .. }: TenantMove,
        copy: &IncomingCopy,
        counters: UsageCounters,
        effects: &mut Effects,
    ) -> Result<()> {
        // Delayed duplicates of the chunks can form a second copy.
        ensure!(
            destination > self.get_location(tenant_id) && !self.is_purged(tenant_id),
            AlreadyExists,
            "tenant_id={tenant_id} has already reached {destination:?}"
        );
        self.install_copy(copy.decode_copy()?, destination, counters, effects);
        if let Some(time) = copy.recovery_time {
            self.recover_tenant(tenant_id, time, effects);
        }
        Ok(())
    }

    fn install_copy(
        &mut self,
        TenantCopy { time, tenant, outcomes, rules_version }: &TenantCopy,
        destination: TenantLocation,
        counters: UsageCounters,
        effects: &mut Effects,
    ) {
        let tenant_id = tenant.id;
        self.time = self.time.max(*time);
        self.drop_departed_copy(tenant_id, effects);
        self.moves.departures.remove(&tenant_id);
        self.moves.arrivals.insert(tenant_id, destination);
        self.insert_tenant(tenant.clone(), effects);
        self.outcomes.insert_tenant(tenant_id, outcomes);
        self.modify_tenant(tenant_id, effects, |tenant, context| {
            tenant.upgrade_rules(rules_version.unwrap_or(RulesVersion::PackedTimelines), context);
            tenant.confirm_lsn(tenant.last_lsn);
            tenant.apply_usage_update(UsageUpdate::Counters(counters), context.rules_version);
            for (_, segment) in tenant.list_segments() {
                let records = segment.list_records_after(segment.trimmed_lsn);
                let deliveries = records.map(|record| (record.clone(), segment.replicas.clone()));
                context.effects.segment_records.extend(deliveries);
            }
        });
    }

    pub(crate) fn cancel_outgoing_moves(&mut self) {
        for tenant_move in Vec::from_iter(self.list_outgoing_moves()) {
            self.unfreeze_tenant(tenant_move.tenant_id);
        }
    }

    /// Cancels the outgoing moves, and marks the incoming ones.
    pub(crate) fn recover_moves(&mut self, time: Timestamp) {
        self.cancel_outgoing_moves();
        for tenant_move in Vec::from_iter(self.list_incoming_moves()) {
            self.moves.incoming[&tenant_move].recovery_time = Some(time);
        }
        self.moves.needs_location_check = true;
    }
}
