//! A semaphore whose waiters form a [`FairQueue`].
//!
//! A request is admitted while any permit is free, even if it takes more than are free. A large
//! request therefore never blocks the queue while the resource is idle.
//!
//! Invariants:
//! - The queue is empty while a shared permit is free. Reserved permits are counted separately, so their holders
//!   never stop the queue.
//! - The first waiter is not a light tenant's while a reserved permit is free.

use std::sync::Arc;

use pagefork_types::TenantId;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{FairQueue, Isolation, Priority, QueueFull, QueueLimits};

#[derive(Clone, Copy, Debug)]
pub struct SemaphoreConfig {
    pub isolation: Isolation,
    pub permit_count: u64,
    /// Additional permits for light tenants only, so that those need not wait for a release.
    pub reserved_permit_count: u64,
    /// A tenant is light while it is at most this cost ahead of its share, and has no waiter.
    pub max_light_cost: u64,
    pub queue_limits: QueueLimits,
}

impl SemaphoreConfig {
    /// Returns a configuration without reserved permits.
    pub fn new(isolation: Isolation, permit_count: u64, max_waiter_count: usize) -> Self {
        let queue_limits = QueueLimits::from_item_count(max_waiter_count);
        Self { isolation, permit_count, reserved_permit_count: 0, max_light_cost: 0, queue_limits }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PermitRequest {
    pub tenant_id: TenantId,
    pub priority: Priority,
    /// The part of the cost that is known in advance. [`Permit::add_cost`] charges the rest.
    pub cost: u64,
    pub permit_count: u64,
}

impl PermitRequest {
    /// Returns a request for one permit.
    pub fn new(tenant_id: TenantId, priority: Priority, cost: u64) -> Self {
        Self { tenant_id, priority, cost, permit_count: 1 }
    }
}

#[derive(Clone, Copy)]
enum PermitPool {
    Shared,
    Reserved,
}

struct QueuedRequest {
    permit_count: u64,
    /// Whether the tenant was light when the request arrived.
    is_light: bool,
    sender: oneshot::Sender<PermitPool>,
}

struct State {
    config: SemaphoreConfig,
    /// Indexed by `PermitPool`.
    used_permit_counts: [u64; 2],
    waiters: FairQueue<QueuedRequest>,
}

impl State {
    fn is_light_request(&self, request: PermitRequest) -> bool {
        self.waiters.is_light_tenant(request.tenant_id, request.cost, self.config.max_light_cost)
    }

    fn find_free_pool(&self, is_light: impl FnOnce() -> bool) -> Option<PermitPool> {
        let [shared_count, reserved_count] = self.used_permit_counts;
        if shared_count < self.config.permit_count {
            return Some(PermitPool::Shared);
        }
        (reserved_count < self.config.reserved_permit_count && is_light())
            .then_some(PermitPool::Reserved)
    }

    fn try_admit(&mut self, request: PermitRequest) -> Option<PermitPool> {
        let pool = self.find_free_pool(|| self.is_light_request(request))?;
        match pool {
            PermitPool::Shared => self.waiters.charge_uncontended(request.tenant_id, request.cost),
            PermitPool::Reserved => {
                self.waiters.charge_tenant(request.tenant_id, request.cost.max(1))
            }
        }
        self.used_permit_counts[pool as usize] += request.permit_count;
        Some(pool)
    }

    fn release_permits(&mut self, pool: PermitPool, permit_count: u64) {
        self.used_permit_counts[pool as usize] -= permit_count;
        while let Some(request) = self.waiters.peek_item()
            && let Some(pool) = self.find_free_pool(|| request.is_light)
        {
            let request = self.waiters.pop_item().expect("peek_item returned a request");
            if request.sender.send(pool).is_ok() {
                self.used_permit_counts[pool as usize] += request.permit_count;
            }
        }
    }
}

/// Clones share their permits.
#[derive(Clone)]
pub struct FairSemaphore(Arc<Mutex<State>>);

impl FairSemaphore {
    pub fn new(config: SemaphoreConfig) -> Self {
        assert!(config.permit_count > 0, "permit_count must not be 0");
        let waiters = FairQueue::new(config.isolation, config.queue_limits);
        Self(Arc::new(Mutex::new(State { config, used_permit_counts: [0; 2], waiters })))
    }

    /// Waits for the tenant's turn. Dropping the future loses no permit.
    pub async fn acquire_permit(&self, request: PermitRequest) -> Result<Permit, QueueFull> {
        let PermitRequest { tenant_id, priority, cost, permit_count } = request;
        let receiver = {
            let mut state = self.0.lock();
            if let Some(pool) = state.try_admit(request) {
                return Ok(self.create_permit(request, pool));
            }
            let (sender, receiver) = oneshot::channel();
            let is_light = state.is_light_request(request);
            let queued_request = QueuedRequest { permit_count, is_light, sender };
            state.waiters.push_item(tenant_id, priority, cost, queued_request)?;
            receiver
        };
        let mut waiter = Waiter { semaphore: self, receiver, permit_count };
        let pool = (&mut waiter.receiver).await.expect("the semaphore outlives its waiters");
        Ok(self.create_permit(request, pool))
    }

    /// Returns `None` if the request would have to wait.
    pub fn try_acquire_permit(&self, request: PermitRequest) -> Option<Permit> {
        self.0.lock().try_admit(request).map(|pool| self.create_permit(request, pool))
    }

    /// Charges work that was done without a permit.
    pub fn charge_tenant(&self, tenant_id: TenantId, cost: u64) {
        self.0.lock().waiters.charge_tenant(tenant_id, cost);
    }

    pub fn get_waiter_count(&self) -> usize {
        self.0.lock().waiters.get_item_count()
    }

    fn create_permit(&self, request: PermitRequest, pool: PermitPool) -> Permit {
        let PermitRequest { tenant_id, permit_count, .. } = request;
        Permit { semaphore: self.clone(), tenant_id, pool, permit_count, added_cost: 0 }
    }
}

/// Releases permits that were granted to a future that is dropped before it has seen them.
struct Waiter<'a> {
    semaphore: &'a FairSemaphore,
    receiver: oneshot::Receiver<PermitPool>,
    permit_count: u64,
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.receiver.close();
        if let Ok(pool) = self.receiver.try_recv() {
            self.semaphore.0.lock().release_permits(pool, self.permit_count);
        }
    }
}

#[must_use]
pub struct Permit {
    semaphore: FairSemaphore,
    tenant_id: TenantId,
    pool: PermitPool,
    permit_count: u64,
    added_cost: u64,
}

impl Permit {
    /// Adds a measured cost, which is charged when the permit is dropped.
    pub fn add_cost(&mut self, cost: u64) {
        self.added_cost += cost;
    }

    /// Releases the permits above `max_permit_count`.
    pub fn release_excess(&mut self, max_permit_count: u64) {
        let excess_count = self.permit_count.saturating_sub(max_permit_count);
        self.permit_count -= excess_count;
        self.semaphore.0.lock().release_permits(self.pool, excess_count);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.semaphore.0.lock();
        if self.added_cost > 0 {
            state.waiters.charge_tenant(self.tenant_id, self.added_cost);
        }
        state.release_permits(self.pool, self.permit_count);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn create_request(tenant: u64, cost: u64) -> PermitRequest {
        PermitRequest::new(TenantId(tenant), Priority::Low, cost)
    }

    #[test]
    fn admit_the_tenant_with_the_lower_measured_cost() {
        let semaphore = FairSemaphore::new(SemaphoreConfig::new(Isolation::Enabled, 1, 100));
        let mut permit = semaphore.try_acquire_permit(create_request(1, 0)).unwrap();
        let mut heavy = Box::pin(semaphore.acquire_permit(create_request(1, 0)));
        let mut light = Box::pin(semaphore.acquire_permit(create_request(2, 0)));
        semaphore.charge_tenant(TenantId(2), 10);
        assert!(heavy.as_mut().now_or_never().is_none());
        assert!(light.as_mut().now_or_never().is_none());
        permit.add_cost(1_000);
        drop(permit);
        assert!(heavy.as_mut().now_or_never().is_none());
        drop(light.now_or_never().unwrap().unwrap());
        assert!(heavy.now_or_never().is_some());
    }

    #[test]
    fn lose_no_permit_to_cancelled_waiters() {
        let semaphore = FairSemaphore::new(SemaphoreConfig::new(Isolation::Enabled, 1, 100));
        let permit = semaphore.try_acquire_permit(create_request(1, 1)).unwrap();
        assert!(semaphore.acquire_permit(create_request(2, 1)).now_or_never().is_none());
        let mut granted = Box::pin(semaphore.acquire_permit(create_request(3, 1)));
        assert!(granted.as_mut().now_or_never().is_none());
        drop(permit);
        assert!(semaphore.try_acquire_permit(create_request(4, 1)).is_none());
        drop(granted);
        let _permit = semaphore.try_acquire_permit(create_request(4, 1)).unwrap();
        assert!(semaphore.try_acquire_permit(create_request(5, 1)).is_none());
    }

    fn create_semaphore_with_reserve() -> FairSemaphore {
        FairSemaphore::new(SemaphoreConfig {
            reserved_permit_count: 2,
            max_light_cost: 10,
            ..SemaphoreConfig::new(Isolation::Enabled, 1, 100)
        })
    }

    #[test]
    fn pass_a_reserved_permit_to_a_light_waiter_before_a_later_arrival() {
        let semaphore = create_semaphore_with_reserve();
        let [_shared_permit, _reserved_permit, released_permit] = [1, 2, 3]
            .map(|tenant| semaphore.try_acquire_permit(create_request(tenant, 10)).unwrap());
        let mut heavy_waiter = Box::pin(semaphore.acquire_permit(create_request(1, 10)));
        let mut light_waiter = Box::pin(semaphore.acquire_permit(create_request(4, 1)));
        assert!(heavy_waiter.as_mut().now_or_never().is_none());
        assert!(light_waiter.as_mut().now_or_never().is_none());
        drop(released_permit);
        assert!(semaphore.try_acquire_permit(create_request(5, 1)).is_none());
        drop(light_waiter.now_or_never().unwrap().unwrap());
        assert!(heavy_waiter.now_or_never().is_none());
    }

    #[test]
    fn serve_the_queue_while_reserved_permits_are_in_use() {
        let semaphore = create_semaphore_with_reserve();
        let [shared_permit, _reserved_permit] =
            [1, 2].map(|tenant| semaphore.try_acquire_permit(create_request(tenant, 1)).unwrap());
        let mut waiter = Box::pin(semaphore.acquire_permit(create_request(3, 11)));
        assert!(waiter.as_mut().now_or_never().is_none());
        drop(shared_permit);
        assert!(waiter.now_or_never().is_some());
    }

    #[test]
    fn give_reserved_permits_to_light_tenants_only() {
        let semaphore = create_semaphore_with_reserve();
        let requests = [(1, 100), (1, 1), (2, 11), (2, 6), (2, 6), (3, 1), (4, 1)];
        let permits = requests
            .map(|(tenant, cost)| semaphore.try_acquire_permit(create_request(tenant, cost)));
        let admissions = permits.each_ref().map(Option::is_some);
        assert_eq!(admissions, [true, false, false, true, false, true, false]);
    }
}
