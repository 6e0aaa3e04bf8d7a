//! What the catalog stores for billing.

use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::{metering::PerBranchKind, usage_totals::UsageTotals};
use pagefork_types::{TenantId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::UsageUpdate;

/// An export that runs monthly still finds every purged tenant.
const PURGED_USAGE_RETENTION: Duration = Duration::from_secs(35 * 24 * 60 * 60);
/// Bounds a partition's memory for them to about 30 MB.
const MAX_PURGED_USAGE_COUNT: usize = 100_000;
const MAX_REMOVALS_PER_ENTRY: usize = 128;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StorageMeter {
    pub updated_at: Timestamp,
    pub byte_micros: PerBranchKind<u128>,
    /// What the timelines of live throwaway branches were charged.
    pub throwaway_bytes: u64,
}

impl StorageMeter {
    pub fn advance_to(mut self, time: Timestamp, bytes: PerBranchKind<u64>) -> Self {
        let micros = u128::from(time.0.saturating_sub(self.updated_at.0));
        self.byte_micros.throwaway += micros * u128::from(bytes.throwaway);
        self.byte_micros.permanent += micros * u128::from(bytes.permanent);
        Self { updated_at: self.updated_at.max(time), ..self }
    }
}

/// The counters of `TenantUsage` at the end of a restore.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RestoredCounts {
    pub fork_count: u64,
    pub commit_count: u64,
    pub written_bytes: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PurgedUsage {
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub totals: OrdMap<TenantId, Box<UsageTotals>>,
    purge_times: OrdSet<(Timestamp, TenantId)>,
}

impl PurgedUsage {
    pub fn add_tenant(&mut self, totals: UsageTotals, time: Timestamp) {
        self.purge_times.insert((time, totals.id));
        self.totals.insert(totals.id, totals.into());
    }

    /// Query nodes report a tenant's last seconds after its purge.
    pub fn apply_update(&mut self, tenant_id: TenantId, update: &UsageUpdate) {
        if let Some(totals) = self.totals.get_mut(&tenant_id) {
            update.raise_counters(&mut totals.usage.counters, &mut totals.meters);
        }
    }

    pub fn remove_expired_tenants(&mut self, time: Timestamp) {
        for _ in 0..MAX_REMOVALS_PER_ENTRY {
            let Some(&(purged_at, tenant_id)) = self.purge_times.get_min() else { return };
            if time < purged_at + PURGED_USAGE_RETENTION
                && self.totals.len() <= MAX_PURGED_USAGE_COUNT
            {
                return;
            }
            self.purge_times.remove_min();
            self.totals.remove(&tenant_id);
        }
    }
}
