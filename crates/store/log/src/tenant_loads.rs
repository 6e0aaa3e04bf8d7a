//! Counts each tenant's requests to a partition, from which the controller chooses the tenants to move.

use pagefork_catalog::Catalog;
use pagefork_protocol::tenant_moves::PartitionLoad;
use pagefork_types::TenantId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

const MAX_LISTED_TENANT_COUNT: usize = 64;
/// Only an operator moves a larger tenant. See journal/decisions/tenant-moves.md for the pause.
const MAX_COPY_BYTES: u64 = 32 << 20;

/// The start of the current window, and the counts since then.
pub(crate) struct TenantLoads(Mutex<(Instant, FxHashMap<TenantId, u64>)>);

impl Default for TenantLoads {
    fn default() -> Self {
        Self(Mutex::new((Instant::now(), FxHashMap::default())))
    }
}

impl TenantLoads {
    pub fn count_requests(&self, tenant_ids: impl Iterator<Item = TenantId>) {
        let (_, counts) = &mut *self.0.lock();
        tenant_ids.for_each(|tenant_id| *counts.entry(tenant_id).or_default() += 1);
    }

    /// Starts a new window. Omits the tenants that have left `catalog`. Visits the timelines of the others.
    pub fn take_load(&self, catalog: &Catalog) -> PartitionLoad {
        let (start_time, counts) =
            std::mem::replace(&mut *self.0.lock(), (Instant::now(), FxHashMap::default()));
        let seconds = start_time.elapsed().as_secs_f64().max(1.0);
        let mut load = PartitionLoad { request_rate: 0.0, tenant_rates: Vec::new() };
        for (tenant_id, count) in counts {
            let Some(copy_bytes) = catalog.estimate_copy_bytes(tenant_id) else { continue };
            let rate = count as f64 / seconds;
            load.request_rate += rate;
            load.tenant_rates.extend((copy_bytes <= MAX_COPY_BYTES).then_some((tenant_id, rate)));
        }
        load.tenant_rates.sort_by(|left, right| right.1.total_cmp(&left.1));
        load.tenant_rates.truncate(MAX_LISTED_TENANT_COUNT);
        load
    }
}
