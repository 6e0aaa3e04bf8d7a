//! The table of a partition's quota accounts.

use pagefork_protocol::quota::UsageCounters;
use pagefork_types::TenantId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::account::Account;

/// The accounts of a partition's recently active tenants.
#[derive(Default)]
pub(crate) struct Accounts(pub(super) Mutex<FxHashMap<TenantId, Box<Account>>>);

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

    pub(super) fn list_tenant_ids(&self) -> Vec<TenantId> {
        self.0.lock().keys().copied().collect()
    }
}
