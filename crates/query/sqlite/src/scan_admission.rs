//! Queues long scans while SQL memory is short, so that they do not fail after most of their reads.
//!
//! Invariants:
//! - A scan waits only while another scan of its own tenant runs, and for `WAIT_TIMEOUT` at most.
//! - Only one scan per tenant reserves memory beyond the first half of the node's.

use std::{pin::pin, sync::Arc, time::Duration};

use pagefork_types::TenantId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{sync::OwnedMutexGuard, time};

use crate::{Permit, memory::MemoryBudget};

/// For prefetched pages. The scan's pager cache later grows to half as much.
const RESERVED_BYTES: usize = 4 << 20;
/// The running scan may belong to an endless statement, or to an unread cursor.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Each tenant has one slot, whose holder runs however short memory is.
#[derive(Default)]
pub(crate) struct ScanAdmission(Mutex<FxHashMap<TenantId, Arc<tokio::sync::Mutex<()>>>>);

pub(crate) struct ScanPermit {
    memory_permit: Option<Permit>,
    slot_guard: Option<OwnedMutexGuard<()>>,
}

impl ScanPermit {
    pub fn has_slot(&self) -> bool {
        self.slot_guard.is_some()
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.memory_permit.as_ref().map_or(0, Permit::get_amount)
    }
}

impl ScanAdmission {
    pub async fn admit_scan(&self, budget: &MemoryBudget, tenant_id: TenantId) -> ScanPermit {
        let mut lock_slot = pin!(async { self.get_slot(tenant_id).lock_owned().await });
        let deadline = time::Instant::now() + WAIT_TIMEOUT;
        loop {
            let memory_permit = budget.acquire_uncontended_bytes(tenant_id, RESERVED_BYTES);
            if memory_permit.is_some() || time::Instant::now() >= deadline {
                return ScanPermit { memory_permit, slot_guard: None };
            }
            if let Ok(guard) = time::timeout(MEMORY_POLL_INTERVAL, &mut lock_slot).await {
                let memory_permit = budget.acquire_prefetch_bytes(tenant_id, RESERVED_BYTES);
                return ScanPermit { memory_permit, slot_guard: Some(guard) };
            }
        }
    }

    fn get_slot(&self, tenant_id: TenantId) -> Arc<tokio::sync::Mutex<()>> {
        let mut slots = self.0.lock();
        if slots.len() == slots.capacity() {
            slots.retain(|_, slot| Arc::strong_count(slot) > 1);
        }
        slots.entry(tenant_id).or_default().clone()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn queue_scans_only_behind_their_own_tenant() {
        let budget = MemoryBudget::new(16 * RESERVED_BYTES, usize::MAX);
        let admission = ScanAdmission::default();
        let admit_scan = |id| admission.admit_scan(&budget, TenantId(id));
        let admit_at_once = |id| admit_scan(id).now_or_never().unwrap();
        let mut uncontended_permits = Vec::from([1, 1, 1, 1, 2, 2, 2, 2].map(admit_at_once));
        let slot_permit = admit_at_once(1);
        let mut waiter = pin!(admit_scan(1));
        assert!(waiter.as_mut().now_or_never().is_none());
        assert_eq!(admit_at_once(3).get_reserved_bytes(), RESERVED_BYTES);
        drop(slot_permit);
        let slot_permit = waiter.now_or_never().unwrap();
        assert_eq!(slot_permit.get_reserved_bytes(), RESERVED_BYTES);

        let start = time::Instant::now();
        assert_eq!(admit_scan(1).await.get_reserved_bytes(), 0);
        assert!(start.elapsed() >= WAIT_TIMEOUT);

        let mut waiter = pin!(admit_scan(1));
        assert!(waiter.as_mut().now_or_never().is_none());
        uncontended_permits.clear();
        assert_eq!(waiter.await.get_reserved_bytes(), RESERVED_BYTES);
    }
}
