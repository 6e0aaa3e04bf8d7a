//! Accounting of memory that the block cache does not hold.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU64, Ordering},
};

use pagefork_types::TenantId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

#[derive(Default)]
struct AccountState {
    bytes: AtomicU64,
    /// Receives every charge too.
    parent: Option<MemoryAccount>,
}

#[derive(Clone, Default)]
pub(crate) struct MemoryAccount(Arc<AccountState>);

/// One account for each tenant, and their sum.
#[derive(Default)]
pub(crate) struct TenantAccounts {
    pub total: MemoryAccount,
    tenants: Mutex<FxHashMap<TenantId, Weak<AccountState>>>,
}

impl TenantAccounts {
    pub fn open_account(&self, tenant_id: TenantId) -> MemoryAccount {
        let mut tenants = self.tenants.lock();
        // Only before the map grows, so that the cost per call is constant.
        if tenants.len() == tenants.capacity() {
            tenants.retain(|_, account| account.strong_count() > 0);
            let tenant_count = tenants.len();
            tenants.reserve(tenant_count);
        }
        let entry = tenants.entry(tenant_id).or_default();
        let state = entry.upgrade().unwrap_or_else(|| {
            Arc::new(AccountState { bytes: 0.into(), parent: Some(self.total.clone()) })
        });
        *entry = Arc::downgrade(&state);
        MemoryAccount(state)
    }
}

impl MemoryAccount {
    pub fn get_bytes(&self) -> u64 {
        self.0.bytes.load(Ordering::Relaxed)
    }

    fn list_counters(&self) -> impl Iterator<Item = &AtomicU64> {
        std::iter::once(self).chain(&self.0.parent).map(|account| &account.0.bytes)
    }

    pub fn create_charge(&self, bytes: usize) -> MemoryCharge {
        let mut charge = MemoryCharge { account: self.clone(), bytes: 0 };
        charge.add_bytes(bytes);
        charge
    }
}

/// Bytes that count against an account until the charge is dropped.
pub struct MemoryCharge {
    account: MemoryAccount,
    bytes: u64,
}

impl MemoryCharge {
    pub fn get_bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add_bytes(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
        for counter in self.account.list_counters() {
            counter.fetch_add(bytes as u64, Ordering::Relaxed);
        }
    }

    pub fn set_bytes(&mut self, bytes: usize) {
        *self = self.account.create_charge(bytes);
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        for counter in self.account.list_counters() {
            counter.fetch_sub(self.bytes, Ordering::Relaxed);
        }
    }
}
