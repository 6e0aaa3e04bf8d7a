//! Accounting of memory that the block cache does not hold.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

#[derive(Clone, Default)]
pub(crate) struct MemoryAccount(Arc<AtomicU64>);

impl MemoryAccount {
    pub fn get_bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn create_charge(&self, bytes: usize) -> MemoryCharge {
        let mut charge = MemoryCharge { account: self.clone(), bytes: 0 };
        charge.add_bytes(bytes);
        charge
    }
}

/// Bytes that count against an account until the charge is dropped.
pub(crate) struct MemoryCharge {
    account: MemoryAccount,
    bytes: u64,
}

impl MemoryCharge {
    pub fn get_bytes(&self) -> u64 {
        self.bytes
    }

    pub fn add_bytes(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
        self.account.0.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    pub fn set_bytes(&mut self, bytes: usize) {
        *self = self.account.create_charge(bytes);
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.account.0.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}
