//! What a catalog knows about the location of a tenant, and its correction after the loss of a move.
//!
//! Invariants:
//! - Only a tenant's initial partition, or one to which it has moved, reports that the tenant does not exist.
//! - Of the copies of one tenant, the one that was activated last has the greatest location.

use pagefork_protocol::tenant_moves::{MoveState, ReclaimTenant, TenantResidence};
use pagefork_types::{
    Error, ErrorCode, Lsn, PartitionId, Result, TenantId, TenantLocation, ensure,
};

use crate::{Catalog, Effects, Segment};

impl Catalog {
    /// Fails with `TenantMoved` if another partition answers for the tenant. The absence of a tenant means
    /// nothing unless this succeeds.
    pub fn check_residence(&self, tenant_id: TenantId) -> Result<()> {
        let is_unknown = || {
            self.moves.partition_id.is_some_and(|id| id != tenant_id.get_initial_partition_id())
                && !self.moves.arrivals.contains_key(&tenant_id)
        };
        let is_elsewhere = || {
            (self.has_incoming_copy(tenant_id) || is_unknown())
                && self.get_tenant(tenant_id).is_none()
        };
        let location = (self.moves.departures.get(&tenant_id).copied())
            .or_else(|| is_elsewhere().then(|| tenant_id.get_initial_location()));
        location.map_or(Ok(()), |location| {
            let code = ErrorCode::TenantMoved { tenant_id, location };
            Err(Error::new(code, format!("tenant_id={tenant_id} is in another log partition")))
        })
    }

    /// Returns the first tenant ID after `start_id` for which another partition than `own_id` may answer.
    pub fn find_residence_end(&self, own_id: PartitionId, start_id: TenantId) -> Result<TenantId> {
        self.check_residence(start_id)?;
        if start_id.get_initial_partition_id() != own_id {
            return Ok(TenantId(start_id.0.saturating_add(1)));
        }
        let end_id = TenantId::new(PartitionId(own_id.0 + 1), 0);
        Ok(self.moves.departures.range(start_id..end_id).next().map_or(end_id, |(&id, _)| id))
    }

    pub fn list_tenant_locations(&self) -> impl Iterator<Item = (TenantId, TenantLocation)> {
        let entries = self.moves.arrivals.iter().chain(&self.moves.departures);
        entries.map(|(&tenant_id, &location)| (tenant_id, location))
    }

    /// Returns the last location of the tenant that this catalog knows.
    pub fn get_location(&self, tenant_id: TenantId) -> TenantLocation {
        let location =
            self.moves.arrivals.get(&tenant_id).or(self.moves.departures.get(&tenant_id));
        location.copied().unwrap_or(tenant_id.get_initial_location())
    }

    /// `own_id` is this catalog's partition.
    pub fn get_residence(&self, own_id: PartitionId, tenant_id: TenantId) -> TenantResidence {
        let location = self.get_location(tenant_id);
        TenantResidence {
            location,
            is_resident: location.partition_id == own_id
                && (self.get_tenant(tenant_id).is_some() || self.is_purged(tenant_id)),
            has_incoming_copy: self.has_incoming_copy(tenant_id),
            is_purged: self.is_purged(tenant_id),
            durable_lsn: self.get_tenant(tenant_id).map(|tenant| {
                let get_first_record = |(_, segment): (_, &Segment)| {
                    segment.list_records_after(Lsn::ZERO).next().map(|record| Lsn(record.lsn.0 - 1))
                };
                tenant.list_segments().filter_map(get_first_record).min().unwrap_or(tenant.last_lsn)
            }),
            departed_epoch: (self.moves.departed_copies.get(&tenant_id))
                .map(|copy| copy.tenant.directory_version),
        }
    }

    /// Takes time proportional to the number of tenants that have arrived or left.
    pub fn compute_move_state(&self) -> MoveState {
        let mut state =
            MoveState { has_incoming_copy: !self.moves.incoming.is_empty(), ..Default::default() };
        for (_, location) in self.list_tenant_locations() {
            state.epoch_sum += u128::from(location.epoch) + u128::from(location.reclaim_count);
            state.partition_ids.insert(location.partition_id);
        }
        state
    }

    /// Returns whether the tenant has moved here, and no partition has kept a copy of it.
    pub(crate) fn has_lost_tenant(&self, tenant_id: TenantId) -> bool {
        self.moves.arrivals.contains_key(&tenant_id)
            && self.get_tenant(tenant_id).is_none()
            && !self.is_purged(tenant_id)
    }

    /// Returns `None` until the first `MoveStep::SetLocations`.
    pub fn get_partition_id(&self) -> Option<PartitionId> {
        self.moves.partition_id
    }

    /// Returns whether the leader must propose `MoveStep::SetLocations` before it serves or delivers.
    pub fn needs_location_check(&self) -> bool {
        self.moves.needs_location_check
    }

    pub(super) fn cede_lost_tenant(
        &mut self,
        ReclaimTenant { tenant_id, location, holder_id }: ReclaimTenant,
        effects: &mut Effects,
    ) -> Result<()> {
        ensure!(
            !self.has_incoming_copy(tenant_id),
            Unavailable,
            "a move of tenant_id={tenant_id} awaits its decision"
        );
        if location < self.get_location(tenant_id) {
            return Ok(());
        }
        if self.get_tenant(tenant_id).is_some() || self.is_purged(tenant_id) {
            // The caller now drops its copy, so no earlier location may drop this one.
            self.moves.arrivals.insert(tenant_id, location);
        } else {
            let reclaim_count = location.reclaim_count + 1;
            self.record_departure(
                tenant_id,
                TenantLocation { reclaim_count, partition_id: holder_id, ..location },
                effects,
            );
        }
        Ok(())
    }

    pub(super) fn correct_locations(
        &mut self,
        own_id: PartitionId,
        locations: Vec<(TenantId, TenantLocation)>,
        effects: &mut Effects,
    ) {
        for (tenant_id, location) in locations {
            if location <= self.get_location(tenant_id) {
                continue;
            }
            if location.partition_id != own_id {
                self.record_departure(tenant_id, location, effects);
            } else {
                // The arrival is lost. Two tombstones would redirect to each other.
                self.moves.departures.remove(&tenant_id);
                self.moves.arrivals.insert(tenant_id, location);
            }
        }
        self.moves.needs_location_check = false;
    }

    pub(super) fn set_locations(
        &mut self,
        own_id: PartitionId,
        locations: Vec<(TenantId, TenantLocation)>,
        needs_check: bool,
        effects: &mut Effects,
    ) {
        for &(tenant_id, location) in &locations {
            if location.partition_id != own_id && location > self.get_location(tenant_id) {
                // The purge of an outdated copy must not prevent the tenant's return.
                self.purged_tenants.remove(&tenant_id);
            }
        }
        self.correct_locations(own_id, locations, effects);
        (self.moves.partition_id, self.moves.needs_location_check) = (Some(own_id), needs_check);
    }
}
