//! Queues long scans and growing statements while SQL memory is short, so that they do not fail midway.
//!
//! Invariants:
//! - Only one statement per tenant reserves memory beyond the first half of the node's.
//! - A light tenant's statement waits only for statements of its own tenant.
//! - A wait ends after `WAIT_TIMEOUT` in which the tenant's queue has not advanced.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::FutureExt;
use pagefork_types::{Result, TenantId, ensure};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{OwnedMutexGuard, OwnedSemaphorePermit, Semaphore},
    time::{self, Instant},
};

use crate::{Permit, memory::MemoryBudget};

/// For a scan's prefetched pages, or for a statement's next allocations.
pub(crate) const RESERVED_BYTES: usize = 4 << 20;
/// The slot may belong to an endless statement.
const WAIT_TIMEOUT: Duration = Duration::from_secs(10);
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A tenant with more memory than this also needs a node slot.
const MAX_LIGHT_TENANT_BYTES: usize = 2 * RESERVED_BYTES;
/// The holders of all node slots take an eighth of the budget if each uses `2 * RESERVED_BYTES`.
const BUDGET_BYTES_PER_NODE_SLOT: usize = 16 * RESERVED_BYTES;
/// A tenant with this many waiting statements is overloaded.
const MIN_OVERLOAD_WAITER_COUNT: usize = 4;
/// It starts no transaction above this many sixteenths of the node's memory limit, or of its own.
const MAX_TRANSACTION_START_SIXTEENTHS: usize = 9;

pub(crate) struct ScanAdmission {
    tenant_slots: Mutex<FxHashMap<TenantId, Arc<TenantSlot>>>,
    node_slots: Arc<Semaphore>,
    /// The sum of all tenants' `waiter_count`.
    waiter_count: AtomicUsize,
}

/// Its holder runs however short memory is.
#[derive(Default)]
struct TenantSlot {
    lock: Arc<tokio::sync::Mutex<()>>,
    admission_time: Mutex<Option<Instant>>,
    waiter_count: AtomicUsize,
}

struct SlotGuard {
    _slot: Arc<TenantSlot>,
    _tenant_guard: OwnedMutexGuard<()>,
    _node_permit: Option<OwnedSemaphorePermit>,
}

/// Adds 1 to a counter for its lifetime.
struct CounterGuard<'a>(&'a AtomicUsize);

impl<'a> CounterGuard<'a> {
    fn new(counter: &'a AtomicUsize) -> Self {
        counter.fetch_add(1, Relaxed);
        Self(counter)
    }
}

impl Drop for CounterGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// The default is the result of a wait that timed out.
#[derive(Default)]
pub(crate) struct ScanPermit {
    memory_permit: Option<Permit>,
    slot_guard: Option<SlotGuard>,
}

impl ScanPermit {
    /// For a statement that holds its tenant's slot through another permit.
    pub fn reserve_spare_bytes(budget: &MemoryBudget, tenant_id: TenantId) -> Self {
        Self {
            memory_permit: budget.acquire_spare_bytes(tenant_id, RESERVED_BYTES),
            slot_guard: None,
        }
    }

    pub fn has_slot(&self) -> bool {
        self.slot_guard.is_some()
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.memory_permit.as_ref().map_or(0, Permit::get_amount)
    }

    pub fn shrink_reservation(&mut self, reserved_bytes: usize) {
        self.memory_permit.iter_mut().for_each(|permit| permit.shrink_to(reserved_bytes));
    }
}

impl ScanAdmission {
    pub fn new(budget: &MemoryBudget) -> Self {
        let slot_count = budget.get_max_bytes().div_ceil(BUDGET_BYTES_PER_NODE_SLOT);
        let (tenant_slots, waiter_count) = Default::default();
        Self { tenant_slots, node_slots: Arc::new(Semaphore::new(slot_count)), waiter_count }
    }

    pub fn is_tenant_overloaded(&self, tenant_id: TenantId) -> bool {
        self.waiter_count.load(Relaxed) >= MIN_OVERLOAD_WAITER_COUNT
            && (self.tenant_slots.lock().get(&tenant_id))
                .is_some_and(|slot| slot.waiter_count.load(Relaxed) >= MIN_OVERLOAD_WAITER_COUNT)
    }

    /// Delays a new transaction of an overloaded tenant while waiting statements hold so much memory that
    /// more of them could make the running ones fail. Fails with `Unavailable` after `WAIT_TIMEOUT`.
    pub async fn admit_transaction(
        &self,
        budget: &MemoryBudget,
        tenant_id: TenantId,
    ) -> Result<()> {
        let (permit, start_time) = (budget.create_permit(tenant_id), Instant::now());
        let max_node_bytes = budget.get_max_bytes() / 16 * MAX_TRANSACTION_START_SIXTEENTHS;
        while self.is_tenant_overloaded(tenant_id)
            && (permit.get_node_usage() > max_node_bytes
                || permit.get_tenant_usage() > max_node_bytes / 2)
        {
            ensure!(
                start_time.elapsed() < WAIT_TIMEOUT,
                Unavailable,
                "this query node is overloaded, and the transaction waited {WAIT_TIMEOUT:?} for SQL memory"
            );
            time::sleep(MEMORY_POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub async fn admit_scan(&self, budget: &MemoryBudget, tenant_id: TenantId) -> ScanPermit {
        let reserve_memory = || budget.acquire_uncontended_bytes(tenant_id, RESERVED_BYTES);
        if let memory_permit @ Some(_) = reserve_memory() {
            return ScanPermit { memory_permit, slot_guard: None };
        }
        let (slot, start_time) = (self.get_slot(tenant_id), Instant::now());
        let _waiter_guards = [&self.waiter_count, &slot.waiter_count].map(CounterGuard::new);
        let mut lock_slot = pin!(self.lock_slot(budget, tenant_id, &slot).map(Some));
        loop {
            if let Ok(slot_guard) = time::timeout(MEMORY_POLL_INTERVAL, &mut lock_slot).await {
                return ScanPermit {
                    slot_guard,
                    ..ScanPermit::reserve_spare_bytes(budget, tenant_id)
                };
            }
            let progress_time = slot.admission_time.lock().unwrap_or(start_time).max(start_time);
            let memory_permit = reserve_memory();
            if memory_permit.is_some() || progress_time.elapsed() >= WAIT_TIMEOUT {
                return ScanPermit { memory_permit, slot_guard: None };
            }
        }
    }

    async fn lock_slot(
        &self,
        budget: &MemoryBudget,
        tenant_id: TenantId,
        slot: &Arc<TenantSlot>,
    ) -> SlotGuard {
        let _tenant_guard = slot.lock.clone().lock_owned().await;
        let is_light = budget.create_permit(tenant_id).get_tenant_usage() <= MAX_LIGHT_TENANT_BYTES
            && !self.is_tenant_overloaded(tenant_id);
        let _node_permit =
            if is_light { None } else { self.node_slots.clone().acquire_owned().await.ok() };
        *slot.admission_time.lock() = Some(Instant::now());
        SlotGuard { _slot: slot.clone(), _tenant_guard, _node_permit }
    }

    fn get_slot(&self, tenant_id: TenantId) -> Arc<TenantSlot> {
        let mut slots = self.tenant_slots.lock();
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
        let admission = ScanAdmission::new(&budget);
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

    #[tokio::test(start_paused = true)]
    async fn wait_past_the_timeout_while_the_tenants_queue_advances() {
        let budget = MemoryBudget::new(RESERVED_BYTES, usize::MAX);
        let admission = ScanAdmission::new(&budget);
        let statements = [(); 8].map(async |()| {
            let permit = admission.admit_scan(&budget, TenantId(1)).await;
            assert!(permit.has_slot());
            time::sleep(WAIT_TIMEOUT / 2).await;
        });
        futures_util::future::join_all(statements).await;
        assert!(!admission.is_tenant_overloaded(TenantId(1)));
    }

    #[tokio::test(start_paused = true)]
    async fn limit_the_slots_of_heavy_tenants_together() {
        let budget = MemoryBudget::new(BUDGET_BYTES_PER_NODE_SLOT, usize::MAX);
        let admission = ScanAdmission::new(&budget);
        let admit_scan = |id| admission.admit_scan(&budget, TenantId(id));
        let _permits = [1, 1, 1, 1, 2, 2, 2, 2].map(|id| admit_scan(id).now_or_never().unwrap());
        let slot_permit = admit_scan(1).now_or_never().unwrap();
        let mut waiter = pin!(admit_scan(2));
        assert!(waiter.as_mut().now_or_never().is_none());
        assert!(admit_scan(3).now_or_never().unwrap().has_slot());
        drop(slot_permit);
        assert!(waiter.now_or_never().unwrap().has_slot());
    }

    #[tokio::test(start_paused = true)]
    async fn refuse_new_transactions_only_of_an_overloaded_tenant() {
        let budget = MemoryBudget::new(BUDGET_BYTES_PER_NODE_SLOT, usize::MAX);
        let admission = ScanAdmission::new(&budget);
        let admit_transaction = |id| admission.admit_transaction(&budget, TenantId(id));
        let memory_permit = budget.acquire_spare_bytes(TenantId(1), 5 * RESERVED_BYTES).unwrap();
        let _slot_permit = admission.admit_scan(&budget, TenantId(1)).await;
        admit_transaction(1).now_or_never().unwrap().unwrap();
        let mut waiters = [1; MIN_OVERLOAD_WAITER_COUNT]
            .map(|id| Box::pin(admission.admit_scan(&budget, TenantId(id))));
        assert!(waiters.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        admit_transaction(2).now_or_never().unwrap().unwrap();
        assert!(admit_transaction(1).await.is_err());
        drop(memory_permit);
        admit_transaction(1).now_or_never().unwrap().unwrap();
    }
}
