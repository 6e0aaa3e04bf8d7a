//! The table of a partition's quota accounts.

use pagefork_protocol::{metering::Meters, quota::UsageCounters};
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
type InheritedReservations = Mutex<FxHashMap<TenantId, (Vec<(u64, u64)>, Instant)>>;

impl Accounts {
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    pub fn remove_tenant(&self, tenant_id: TenantId) {
        self.0.lock().remove(&tenant_id);
    }

    /// Returns zeros for a tenant without an account.
    pub fn get_counters(&self, tenant_id: TenantId) -> (UsageCounters, Meters) {
        self.0
            .lock()
            .get(&tenant_id)
            .map(|account| (account.counters, account.meters))
            .unwrap_or_default()
    }

    /// Returns pairs of a client's ID and its reserved connections.
    pub fn list_reservations(&self, tenant_id: TenantId) -> Vec<(u64, u64)> {
        let (mut accounts, now) = (self.0.lock(), Instant::now());
        let mut reservations =
            accounts.get_mut(&tenant_id).map(|it| it.list_reservations(now)).unwrap_or_default();
        if let Some((inherited, _)) = self.1.lock().get(&tenant_id).filter(|it| now < it.1) {
            reservations.extend(inherited);
        }
        reservations
    }

    pub fn inherit_reservations(&self, tenant_id: TenantId, reservations: Vec<(u64, u64)>) {
        let (mut tenants, now) = (self.1.lock(), Instant::now());
        tenants.retain(|_, &mut (_, end_time)| now < end_time);
        tenants.insert(tenant_id, (reservations, now + GRANT_TIMEOUT));
    }

    /// Removes the inherited reservation of a client that reports. Returns the sum of the others.
    pub(super) fn claim_reservation(&self, tenant_id: TenantId, client_id: u64) -> u64 {
        let mut tenants = self.1.lock();
        tenants.get_mut(&tenant_id).filter(|it| Instant::now() < it.1).map_or(
            0,
            |(reservations, _)| {
                reservations.retain(|&(id, _)| id != client_id);
                reservations.iter().map(|&(_, count)| count).sum()
            },
        )
    }

    pub(super) fn list_tenant_ids(&self) -> Vec<TenantId> {
        self.0.lock().keys().copied().collect()
    }
}
