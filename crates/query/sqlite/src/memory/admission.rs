//! Suspends statements in a [`MemoryQueue`] while more than half of the node's or their tenant's SQL memory is used.
//!
//! Invariants: a small statement of a tenant that uses little memory does not wait for those that use much, and the
//! holder of a branch lock waits only when it would otherwise risk the memory limit.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::poll_immediate;
use pagefork_scheduler::{
    MemoryQueue, MemoryQueueConfig, MemoryRequestKind, MemoryUsage, ReservationId, Stage,
    StageFutureExt,
};
use pagefork_types::TenantId;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    sync::oneshot,
    time::{self, Instant},
};

use crate::{Limiter, memory::MAX_SMALL_ACCOUNT_BYTES};

/// Most releases of memory do not notify the queue.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A statement releases its reservation once it has run, or waited for its client, a lock or a quota, for this long
/// without growing. Its time without a CPU does not count, because it still needs the memory afterwards.
const MAX_CHARGED_DURATION: Duration = Duration::from_secs(1);

type Queue = MemoryQueue<oneshot::Sender<ReservationId>>;

pub(crate) struct MemoryAdmission {
    limiter: Arc<Limiter>,
    config: MemoryQueueConfig,
    /// The node's SQL memory.
    max_bytes: usize,
    queue: Mutex<Queue>,
    /// Set while a task polls the queue. Changed only under its lock.
    has_waiters: AtomicBool,
}

impl MemoryAdmission {
    pub fn new(limiter: Arc<Limiter>) -> Arc<Self> {
        let limit = limiter.get_limit();
        let large_reservation_bytes = MAX_SMALL_ACCOUNT_BYTES.min(limit.per_node / 24);
        let small_reservation_bytes = (large_reservation_bytes / 8).max(1);
        let config = MemoryQueueConfig {
            max_node_bytes: limit.get_heavy_tenants_limit(),
            max_tenant_bytes: limit.per_tenant,
            heavy_tenant_bytes: limit.get_heavy_tenant_threshold(),
            small_reservation_bytes,
            large_reservation_bytes,
            max_growth_waiter_count: limit.per_node / 16 / small_reservation_bytes,
        };
        let queue = Mutex::new(MemoryQueue::new(config));
        Arc::new(Self {
            limiter,
            config,
            max_bytes: limit.per_node,
            queue,
            has_waiters: false.into(),
        })
    }

    /// `is_small` says whether the statement still fits a small reservation.
    fn needs_reservation(&self, tenant_id: TenantId, has_lock: bool, is_small: bool) -> bool {
        let MemoryQueueConfig { max_node_bytes, max_tenant_bytes, large_reservation_bytes, .. } =
            self.config;
        let node_bytes = self.limiter.get_node_bytes();
        if node_bytes <= max_tenant_bytes / 2 {
            return false;
        }
        // The limiter refuses a growing tenant from 3/4 on, so a burst of unfinished statements must stop before that.
        if !is_small && node_bytes > self.max_bytes / 8 * 5 {
            return true;
        }
        let tenant_bytes = self.limiter.get_tenant_bytes(tenant_id);
        if self.is_light_tenant(tenant_bytes) && node_bytes < self.max_bytes / 8 * 7 {
            return false;
        }
        match has_lock {
            true => {
                node_bytes + large_reservation_bytes > max_node_bytes
                    || tenant_bytes + large_reservation_bytes > max_tenant_bytes
            }
            false => node_bytes > self.max_bytes / 2 || tenant_bytes > max_tenant_bytes / 2,
        }
    }

    /// Prefetching bypasses the queue, so it must leave the memory from which reservations are granted.
    pub fn allows_prefetch(&self, tenant_id: TenantId, size_bytes: usize) -> bool {
        self.limiter.get_node_bytes() + size_bytes <= self.max_bytes / 8 * 5
            || self.is_light_tenant(self.limiter.get_tenant_bytes(tenant_id) + size_bytes)
    }

    fn is_light_tenant(&self, tenant_bytes: usize) -> bool {
        tenant_bytes < self.max_bytes / 64
    }

    /// Returns `None` after the queue's timeout.
    async fn acquire_reservation(
        self: &Arc<Self>,
        tenant_id: TenantId,
        kind: MemoryRequestKind,
    ) -> Option<ReservationId> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            queue.push_waiter(Instant::now(), tenant_id, kind, sender);
            self.grant_reservations(&mut queue);
            if queue.has_waiters() && !self.has_waiters.swap(true, Relaxed) {
                tokio::spawn(self.clone().poll_queue());
            }
        }
        receiver.count_as(Stage::Quota).await.ok()
    }

    fn release_reservation(&self, id: ReservationId) {
        let mut queue = self.queue.lock();
        queue.release_reservation(id);
        self.grant_reservations(&mut queue);
    }

    fn grant_reservations(&self, queue: &mut Queue) {
        let now = Instant::now();
        queue.release_expired_reservations(now);
        while let Some((sender, id)) = queue.grant_reservation(now, &*self.limiter) {
            if sender.send(id).is_err() {
                queue.release_reservation(id);
            }
        }
    }

    async fn poll_queue(self: Arc<Self>) {
        loop {
            time::sleep(POLL_INTERVAL).await;
            let mut queue = self.queue.lock();
            self.grant_reservations(&mut queue);
            drop(queue.remove_stalled_waiters(Instant::now()));
            if !queue.has_waiters() {
                return self.has_waiters.store(false, Relaxed);
            }
        }
    }
}

/// The reservation of one statement.
pub(crate) struct StatementMemory {
    admission: Arc<MemoryAdmission>,
    tenant_id: TenantId,
    pub has_lock: bool,
    /// The connection's memory at the first call of [`Self::find_needed_request`].
    initial_bytes: Option<usize>,
    /// The largest growth of the connection since then.
    growth_bytes: usize,
    last_request: Option<MemoryRequestKind>,
    reservation_id: Option<ReservationId>,
    /// Since the reservation was granted or renewed.
    charged_duration: Duration,
}

impl StatementMemory {
    pub fn new(admission: Arc<MemoryAdmission>, tenant_id: TenantId, has_lock: bool) -> Self {
        Self {
            admission,
            tenant_id,
            has_lock,
            initial_bytes: None,
            growth_bytes: 0,
            last_request: None,
            reservation_id: None,
            charged_duration: Duration::ZERO,
        }
    }

    pub fn has_reservation(&self) -> bool {
        self.reservation_id.is_some() && self.charged_duration < MAX_CHARGED_DURATION
    }

    fn charge_duration(&mut self, duration: Duration) {
        self.charged_duration += duration;
        if let Some(id) = self.reservation_id.filter(|_| !self.has_reservation()) {
            self.admission.release_reservation(id);
        }
    }

    /// Returns the argument for [`Self::charge_cpu_time`], or `None` without a reservation.
    pub fn start_cpu_timer(&self) -> Option<Duration> {
        self.has_reservation().then(read_thread_cpu_time)
    }

    /// Must run on the thread that has read `start_time`.
    pub fn charge_cpu_time(&mut self, start_time: Duration) {
        self.charge_duration(read_thread_cpu_time().saturating_sub(start_time));
    }

    /// Waits while memory is short, unless the statement has already waited.
    pub async fn wait_for_start(&mut self, is_first_statement: bool) {
        if self.last_request.is_none()
            && self.admission.needs_reservation(self.tenant_id, self.has_lock, true)
        {
            let kind = match is_first_statement {
                true => MemoryRequestKind::Transaction,
                false => MemoryRequestKind::Statement,
            };
            Box::pin(self.wait_for_reservation(kind)).await;
        }
    }

    /// Returns what the running statement must wait for before its connection grows by `added_bytes`.
    pub fn find_needed_request(
        &mut self,
        allocated_bytes: usize,
        added_bytes: usize,
    ) -> Option<MemoryRequestKind> {
        let initial_bytes = *self.initial_bytes.get_or_insert(allocated_bytes);
        let growth_bytes = (allocated_bytes + added_bytes).saturating_sub(initial_bytes);
        if growth_bytes > self.growth_bytes {
            self.growth_bytes = growth_bytes;
            self.renew_large_reservation();
        }
        let is_small = growth_bytes <= self.admission.config.small_reservation_bytes;
        let kind = match self.last_request {
            None if is_small => MemoryRequestKind::Statement,
            Some(kind) if is_small || kind == MemoryRequestKind::Growth => return None,
            _ => MemoryRequestKind::Growth,
        };
        self.admission.needs_reservation(self.tenant_id, self.has_lock, is_small).then_some(kind)
    }

    // Never inlined: the clock and a contended lock use thread-local storage.
    #[inline(never)]
    fn renew_large_reservation(&mut self) {
        if let (Some(kind @ MemoryRequestKind::Growth), Some(id)) =
            (self.last_request, &mut self.reservation_id)
            && self.growth_bytes <= self.admission.config.large_reservation_bytes
        {
            let mut queue = self.admission.queue.lock();
            queue.release_reservation(*id);
            *id = queue.add_reservation(Instant::now(), self.tenant_id, kind);
            self.charged_duration = Duration::ZERO;
        }
    }

    pub async fn wait_for_reservation(&mut self, kind: MemoryRequestKind) {
        // Grants nothing, so that the new request competes for the released memory.
        if let Some(id) = self.reservation_id.take() {
            self.admission.queue.lock().release_reservation(id);
        }
        (self.last_request, self.charged_duration) = (Some(kind), Duration::ZERO);
        self.reservation_id = self.admission.acquire_reservation(self.tenant_id, kind).await;
    }
}

impl Drop for StatementMemory {
    fn drop(&mut self) {
        if let Some(id) = self.reservation_id {
            self.admission.release_reservation(id);
        }
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// Awaits `future`, which a client or another writer can delay, and charges that time to `memory`.
pub(crate) async fn charge_wait<F: Future + Unpin>(
    memory: Option<&mut StatementMemory>,
    mut future: F,
) -> F::Output {
    if let Some(memory) = memory.filter(|memory| memory.has_reservation()) {
        if let Some(output) = poll_immediate(&mut future).await {
            return output;
        }
        let (start_time, timeout) =
            (Instant::now(), MAX_CHARGED_DURATION - memory.charged_duration);
        let result = Box::pin(time::timeout(timeout, &mut future)).await;
        memory.charge_duration(start_time.elapsed());
        if let Ok(output) = result {
            return output;
        }
    }
    future.await
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use super::*;
    use crate::Limit;

    async fn create_reserved_memory() -> StatementMemory {
        let limiter = Limiter::new(Limit { unit: "bytes", per_tenant: 1 << 30, per_node: 1 << 31 });
        let mut memory = StatementMemory::new(MemoryAdmission::new(limiter), TenantId(1), false);
        memory.wait_for_reservation(MemoryRequestKind::Growth).await;
        memory
    }

    #[test]
    fn queue_only_the_large_statements_of_a_light_tenant_before_the_limiter_refuses_them() {
        const MIB: usize = 1 << 20;
        let limiter =
            Limiter::new(Limit { unit: "bytes", per_tenant: 48 * MIB, per_node: 96 * MIB });
        let _permits = [1, 2].map(|id| limiter.acquire_permit(TenantId(id), 32 * MIB).unwrap());
        let mut memory = StatementMemory::new(MemoryAdmission::new(limiter), TenantId(3), true);
        assert_eq!(memory.find_needed_request(0, MIB / 4), None);
        assert_eq!(memory.find_needed_request(0, MIB), Some(MemoryRequestKind::Growth));
    }

    #[tokio::test(start_paused = true)]
    async fn release_a_reservation_after_the_sum_of_its_waits() {
        let mut memory = create_reserved_memory().await;
        time::advance(2 * MAX_CHARGED_DURATION).await;
        for has_reservation in [true, false] {
            charge_wait(Some(&mut memory), pin!(time::sleep(MAX_CHARGED_DURATION * 2 / 3))).await;
            assert_eq!(memory.has_reservation(), has_reservation);
        }
    }

    #[tokio::test]
    async fn charge_no_time_in_which_the_thread_does_not_run() {
        let mut memory = create_reserved_memory().await;
        let start_time = memory.start_cpu_timer().unwrap();
        std::thread::sleep(MAX_CHARGED_DURATION);
        memory.charge_cpu_time(start_time);
        assert!(memory.has_reservation());
        while read_thread_cpu_time() < start_time + MAX_CHARGED_DURATION {}
        memory.charge_cpu_time(start_time);
        assert!(!memory.has_reservation());
    }
}
