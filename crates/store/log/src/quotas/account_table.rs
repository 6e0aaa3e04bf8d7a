//! The table of a partition's quota accounts.

use pagefork_protocol::quota::UsageCounters;
use pagefork_types::TenantId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::account::{Account, GRANT_TIMEOUT};

/// The accounts of a partition's recently active tenants.
#[derive(Default)]
pub(crate) struct Accounts(
    pub(super) Mutex<FxHashMap<TenantId, Box<Account>>>,
    InheritedReservations,
);

/// For each tenant that has just arrived, the connections that its former partition had reserved for query nodes
/// which have not reported here yet, and when those lapse. Its lock is taken last.
type InheritedReservations = Mutex<FxHashMap<TenantId, (u64, Instant)>>;

impl Accounts {
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    pub fn remove_tenant(&self, tenant_id: TenantId) {
        self.0.lock().remove(&tenant_id);
    }

    /// Returns zeros for a tenant without an account.
    pub fn get_counters(&self, tenant_id: TenantId) -> UsageCounters {
        self.0.lock().get(&tenant_id).map(|account| account.counters).unwrap_or_default()
    }

    pub fn count_reservations(&self, tenant_id: TenantId) -> u64 {
        let count =
            self.0.lock().get_mut(&tenant_id).map(|it| it.count_reservations(Instant::now()));
        count.unwrap_or(0).saturating_add(self.claim_reservations(tenant_id, 0))
    }

    pub fn inherit_reservations(&self, tenant_id: TenantId, connection_count: u64) {
        let (mut reservations, now) = (self.1.lock(), Instant::now());
        reservations.retain(|_, &mut (_, end_time)| now < end_time);
        reservations.insert(tenant_id, (connection_count, now + GRANT_TIMEOUT));
    }

    /// Subtracts the connections in a query node's first report from the inherited reservations. Returns the rest.
    pub(super) fn claim_reservations(&self, tenant_id: TenantId, connection_count: u64) -> u64 {
        let mut reservations = self.1.lock();
        let reservation = reservations.get_mut(&tenant_id).filter(|it| Instant::now() < it.1);
        reservation.map_or(0, |(count, _)| {
            *count = count.saturating_sub(connection_count);
            *count
        })
    }

    pub(super) fn list_tenant_ids(&self) -> Vec<TenantId> {
        self.0.lock().keys().copied().collect()
    }
}
