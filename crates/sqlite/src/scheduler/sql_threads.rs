//! Polls long tasks on threads of low priority, one time slice at a time.
//!
//! Some SQLite calls cannot yield, such as one `LIKE` on a large value. A slice that overruns passes
//! its core to the next task, but keeps one of its tenant's threads until it ends.

use std::{
    pin::Pin,
    sync::{Arc, LazyLock, Weak},
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use pagefork_client::TenantQuota;
use pagefork_protocol::quota::Rate;
use pagefork_scheduler::{FairSemaphore, Isolation, PermitRequest, Priority, SemaphoreConfig};
use pagefork_types::TenantId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    sync::{Notify, oneshot},
    time,
};

use super::time_slice::{SliceResult, run_slice};

const THREAD_SLICE: Duration = Duration::from_millis(4);
const OVERRUN_TIMEOUT: Duration = Duration::from_millis(20);
/// Charged before each slice, for the two thread switches.
const SWITCH_COST_MICROS: u64 = 100;
/// A tenant at most this far ahead of its share may use a reserved core.
const MAX_LIGHT_COST_MICROS: u64 = 2_000;
/// A runtime's thread has about nine times the weight of a thread with this value.
const NICE_INCREMENT: i32 = 10;
const MAX_THREAD_COUNT: usize = 2048;
/// Requests are charged to their tenant's memory, which bounds the waiters well below this.
const MAX_WAITER_COUNT: usize = 1 << 24;

/// Only its pool of blocking threads is used.
static THREAD_POOL: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .thread_name("sql")
        .max_blocking_threads(MAX_THREAD_COUNT)
        // On Linux this affects the calling thread only, and lowering a priority needs no privilege.
        .on_thread_start(|| _ = rustix::process::nice(NICE_INCREMENT))
        .build()
        .expect("a runtime without drivers needs no resource")
});

pub(super) struct SqlThreads {
    /// Runs what the tasks spawn, such as prefetches, so that those do not delay a shard.
    runtime: Handle,
    cores: FairSemaphore,
    tenant_thread_config: SemaphoreConfig,
    tenant_threads: Mutex<FxHashMap<TenantId, Weak<FairSemaphore>>>,
}

/// Keeps a wake that arrives before the task has returned from its thread.
#[derive(Default)]
pub(super) struct Wakeup(Notify);

impl Wakeup {
    pub async fn wait_for_wake(&self) {
        self.0.notified().await;
    }
}

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

fn read_thread_cpu_micros() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

impl SqlThreads {
    pub fn new(isolation: Isolation, core_count: usize) -> Self {
        let config = SemaphoreConfig {
            reserved_permit_count: core_count.div_ceil(4) as u64,
            max_light_cost: MAX_LIGHT_COST_MICROS,
            ..SemaphoreConfig::new(isolation, core_count as u64, MAX_WAITER_COUNT)
        };
        // One more than the cores, so that a tenant keeps its position in their queue.
        let thread_count = if isolation.is_enabled() { core_count + 1 } else { MAX_WAITER_COUNT };
        Self {
            runtime: Handle::current(),
            cores: FairSemaphore::new(config),
            tenant_thread_config: SemaphoreConfig::new(
                isolation,
                thread_count as u64,
                MAX_WAITER_COUNT,
            ),
            tenant_threads: Mutex::default(),
        }
    }

    fn get_tenant_threads(&self, tenant_id: TenantId) -> Arc<FairSemaphore> {
        let mut semaphores = self.tenant_threads.lock();
        if let Some(semaphore) = semaphores.get(&tenant_id).and_then(Weak::upgrade) {
            return semaphore;
        }
        if semaphores.len() == semaphores.capacity() {
            semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
        }
        let semaphore = Arc::new(FairSemaphore::new(self.tenant_thread_config));
        semaphores.insert(tenant_id, Arc::downgrade(&semaphore));
        semaphore
    }

    /// If this future is dropped during the slice, the SQL thread drops `task` after it.
    pub async fn poll_task<F: Future<Output: Send> + Send + 'static>(
        &self,
        tenant_id: TenantId,
        priority: Priority,
        quota: &TenantQuota,
        mut task: Pin<Box<F>>,
    ) -> (Pin<Box<F>>, SliceResult<Poll<F::Output>>, Arc<Wakeup>) {
        let request = PermitRequest::new(tenant_id, priority, SWITCH_COST_MICROS);
        let threads = self.get_tenant_threads(tenant_id);
        let thread_permit = threads.acquire_permit(request).await;
        let core_permit = self.cores.acquire_permit(request).await;
        let (runtime, quota, cores) = (self.runtime.clone(), quota.clone(), self.cores.clone());
        let (sender, mut receiver) = oneshot::channel();
        THREAD_POOL.spawn_blocking(move || {
            let _runtime_guard = runtime.enter();
            let wakeup = Arc::<Wakeup>::default();
            let waker = Waker::from(wakeup.clone());
            let start_micros = read_thread_cpu_micros();
            let poll_task = || task.as_mut().poll(&mut Context::from_waker(&waker));
            let slice = run_slice(Instant::now() + THREAD_SLICE, false, poll_task);
            let used_micros = read_thread_cpu_micros() - start_micros;
            quota.charge_work(Rate::SqlCpuMicros, used_micros);
            // An overrun ran beside the other tenants' slices, and not in their place.
            cores.charge_tenant(tenant_id, used_micros.min(OVERRUN_TIMEOUT.as_micros() as u64));
            drop((thread_permit, threads));
            let _ = sender.send((task, slice, wakeup));
        });
        let result = time::timeout(OVERRUN_TIMEOUT, &mut receiver).await;
        drop(core_permit);
        match result {
            Ok(result) => result,
            Err(_) => receiver.await,
        }
        .expect("the task panicked on a SQL thread")
    }
}
