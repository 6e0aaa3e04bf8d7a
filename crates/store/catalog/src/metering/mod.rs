//! Integrates each tenant's storage over time, and keeps the usage of purged tenants.
//!
//! Invariant: `Catalog::modify_tenant` advances the integral at each change of the storage. So that is constant
//! between two steps, and an idle tenant needs no entry.

pub(crate) mod state;

use pagefork_protocol::{
    metering::PerBranchKind,
    usage_totals::{TenantState, UsageTotals},
};
use pagefork_types::{TenantId, TimelineId, Timestamp};

use self::state::{RestoredCounts, StorageMeter};
use crate::{Catalog, Tenant, tenant::Lifecycle};

impl Catalog {
    /// Returns the usage until the catalog's time of up to `limit` tenants, from `start` on.
    pub fn list_usage_totals(&self, start: TenantId, limit: usize) -> Vec<UsageTotals> {
        let tenants = self.tenants.range(start..).take(limit);
        let purged_totals = self.extensions.purged_usage.totals.range(start..).take(limit);
        let mut totals = Vec::from_iter(tenants.map(|(_, it)| it.compute_usage_totals(self.time)));
        totals.extend(purged_totals.map(|(_, totals)| UsageTotals::clone(totals)));
        totals.sort_by_key(|totals| totals.id);
        totals.truncate(limit);
        totals
    }

    pub fn find_purged_usage(&self, tenant_id: TenantId) -> Option<&UsageTotals> {
        self.extensions.purged_usage.totals.get(&tenant_id).map(Box::as_ref)
    }
}

impl Tenant {
    pub(crate) fn start_storage_meter(&mut self, time: Timestamp) {
        self.extensions.storage_meter =
            Some(StorageMeter { updated_at: time, ..Default::default() });
        self.recount_throwaway_bytes();
    }

    pub(crate) fn divide_storage_bytes(&self) -> PerBranchKind<u64> {
        let total_bytes = self.get_storage_bytes();
        let throwaway =
            self.extensions.storage_meter.map_or(0, |it| it.throwaway_bytes.min(total_bytes));
        PerBranchKind { throwaway, permanent: total_bytes - throwaway }
    }

    /// Follows a command or a deadline, before which the tenant had `previous_bytes`.
    pub(crate) fn advance_storage_meter(
        &mut self,
        time: Timestamp,
        previous_bytes: PerBranchKind<u64>,
    ) {
        if previous_bytes != self.divide_storage_bytes() {
            let meter = &mut self.extensions.storage_meter;
            *meter = meter.map(|meter| meter.advance_to(time, previous_bytes));
        }
    }

    /// Returns the timeline's part of `StorageMeter::throwaway_bytes`.
    pub(crate) fn get_throwaway_bytes(&self, timeline_id: TimelineId) -> u64 {
        let Some(timeline) = self.timelines.get_unpacked().get(&timeline_id) else { return 0 };
        let is_throwaway = timeline.branch.as_ref().is_some_and(|it| it.state.is_throwaway());
        timeline.commits.as_ref().filter(|_| is_throwaway).map_or(0, |it| it.written_bytes)
    }

    pub(crate) fn count_throwaway_bytes(&self) -> u64 {
        self.names.get_live().values().map(|&id| self.get_throwaway_bytes(id)).sum()
    }

    /// Visits every live branch.
    pub(crate) fn recount_throwaway_bytes(&mut self) {
        self.extensions.storage_meter = (self.extensions.storage_meter)
            .map(|meter| StorageMeter { throwaway_bytes: self.count_throwaway_bytes(), ..meter });
    }

    pub(crate) fn change_throwaway_bytes(&mut self, operation: fn(u64, u64) -> u64, bytes: u64) {
        if let Some(meter) = &mut self.extensions.storage_meter {
            meter.throwaway_bytes = operation(meter.throwaway_bytes, bytes);
        }
    }

    pub(crate) fn copy_counts(&self) -> RestoredCounts {
        RestoredCounts {
            fork_count: self.usage.fork_count,
            commit_count: self.usage.commit_count,
            written_bytes: self.usage.written_bytes,
        }
    }

    pub(crate) fn compute_usage_totals(&self, time: Timestamp) -> UsageTotals {
        let restored_counts = match self.settings.is_restoring {
            true => self.copy_counts(),
            false => self.extensions.restored_counts,
        };
        let (mut usage, storage_bytes) = (self.usage.clone(), self.get_storage_bytes());
        usage.fork_count -= restored_counts.fork_count;
        usage.commit_count -= restored_counts.commit_count;
        usage.written_bytes -= restored_counts.written_bytes;
        let storage_meter = self
            .extensions
            .storage_meter
            .map(|it| it.advance_to(time, self.divide_storage_bytes()));
        let (state, storage_bytes) = match self.lifecycle {
            Lifecycle::Live => (TenantState::Live, storage_bytes),
            Lifecycle::Restorable { .. } => (TenantState::Deleted, storage_bytes),
            Lifecycle::Purged => (TenantState::Purged, 0),
        };
        UsageTotals {
            id: self.id,
            name: self.name.as_ref().map(ToString::to_string),
            engine: self.engine,
            state,
            created_at: self.created_at,
            storage_bytes,
            usage,
            meters: self.extensions.meters,
            storage_byte_micros: storage_meter.unwrap_or_default().byte_micros,
        }
    }
}
