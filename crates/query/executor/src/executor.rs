//! The foreground and background threads, and the monitor that preempts the polls that do not yield.
//!
//! A poll *overruns* if it goes on long after its slice, as one `LIKE` on a large value or a write to a stalled
//! disk does. Its thread then gets a low priority and is replaced, so the kernel preempts it. While a tenant has several such
//! threads, all of its tasks run in the background. One is no evidence, because a hypervisor's stall can count as CPU time.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, Thread},
    time::Duration,
};

use async_task::Builder;
use pagefork_scheduler::Isolation;
use pagefork_types::{Result, TenantId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{
    task_owner::{Task, TaskOwner, ThreadKind},
    thread_id::ThreadId,
    thread_pool::{PoolConfig, TaskRunner, ThreadPool},
};

pub(crate) const FOREGROUND: PoolConfig = PoolConfig {
    thread_name: "sql",
    nice_increment: 0,
    slice: Duration::from_millis(1),
    max_queue_length: 16,
};
/// A foreground thread has about nine times the weight of one of these.
pub(crate) const BACKGROUND: PoolConfig = PoolConfig {
    thread_name: "sql-background",
    nice_increment: 10,
    slice: Duration::from_millis(4),
    max_queue_length: 0,
};
const CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// The monitor sleeps until the next task after this many checks that found no work.
const MAX_IDLE_CHECK_COUNT: u32 = 10;
/// With this many overrunning polls, a tenant's tasks wait for one of them to end.
const MAX_TENANT_OVERRUN_COUNT: usize = 64;
/// With this many, only foreground threads are replaced.
const MAX_OVERRUN_COUNT: usize = 2048;

pub(crate) struct Executor {
    foreground: Arc<ThreadPool>,
    background: Arc<ThreadPool>,
    overruns: Mutex<FxHashMap<TenantId, TenantOverruns>>,
    /// The sum of the counts in `overruns`.
    overrun_count: AtomicUsize,
    monitor: OnceLock<Thread>,
    is_monitor_parked: AtomicBool,
    is_closed: AtomicBool,
}

#[derive(Default)]
struct TenantOverruns {
    count: usize,
    waiting_tasks: Vec<Task>,
}

impl Executor {
    /// Each pool has up to `thread_count` threads. Requires a Tokio runtime.
    pub fn start(isolation: Isolation, thread_count: usize) -> Result<Arc<Self>> {
        let executor = Arc::new(Self {
            foreground: ThreadPool::new(FOREGROUND, isolation, thread_count),
            background: ThreadPool::new(BACKGROUND, isolation, thread_count),
            overruns: Mutex::default(),
            overrun_count: 0.into(),
            monitor: OnceLock::new(),
            is_monitor_parked: false.into(),
            is_closed: false.into(),
        });
        let (builder, monitor) =
            (thread::Builder::new().name("sql-monitor".into()), executor.clone());
        let monitor = builder.spawn(move || monitor.run_monitor(isolation))?;
        executor.monitor.get_or_init(|| monitor.thread().clone());
        Ok(executor)
    }

    /// The threads end when they have no more tasks.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
        self.wake_monitor();
    }

    /// Dropping the result cancels the task. With `ThreadKind::Caller`, this call makes its first poll.
    pub fn spawn_task<F: Future<Output: Send> + Send + 'static>(
        self: &Arc<Self>,
        owner: Arc<TaskOwner>,
        thread_kind: ThreadKind,
        future: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let executor = self.clone();
        let schedule_task = move |task| executor.schedule_task(task);
        let (runnable, task) = Builder::new().metadata(owner).spawn(|_| future, schedule_task);
        match thread_kind {
            ThreadKind::Caller => _ = runnable.run(),
            _ => self.schedule_task(runnable),
        }
        task
    }

    fn schedule_task(&self, task: Task) {
        let pool =
            if task.metadata().is_in_background() { &self.background } else { &self.foreground };
        pool.add_task(task);
        // The pool's lock orders this after the monitor's last look at the pool.
        if self.is_monitor_parked.load(Relaxed) {
            self.wake_monitor();
        }
    }

    fn wake_monitor(&self) {
        self.monitor.get().expect("it is set before the executor is shared").unpark();
    }

    fn run_monitor(self: Arc<Self>, isolation: Isolation) {
        let pools = [&self.foreground, &self.background];
        let is_idle = || pools.iter().all(|pool| pool.is_idle());
        let mut idle_check_count = 0;
        while !(self.is_closed.load(Relaxed) && is_idle()) {
            if isolation.is_enabled() {
                self.foreground.remove_overrun_threads(&*self);
                if self.overrun_count.load(Relaxed) < MAX_OVERRUN_COUNT {
                    self.background.remove_overrun_threads(&*self);
                }
            }
            pools.iter().for_each(|pool| pool.add_thread(&self));
            idle_check_count = if is_idle() { idle_check_count + 1 } else { 0 };
            if idle_check_count < MAX_IDLE_CHECK_COUNT {
                thread::sleep(CHECK_INTERVAL);
                continue;
            }
            self.is_monitor_parked.store(true, Relaxed);
            if is_idle() {
                thread::park();
            }
            self.is_monitor_parked.store(false, Relaxed);
            idle_check_count = 0;
        }
        pools.iter().for_each(|pool| pool.close());
    }
}

impl TaskRunner for Executor {
    fn run_task(&self, task: Task) {
        if self.overrun_count.load(Relaxed) > 0 {
            let (owner, mut overruns) = (task.metadata(), self.overruns.lock());
            match overruns.get_mut(&owner.tenant_id) {
                Some(tenant) if tenant.count >= MAX_TENANT_OVERRUN_COUNT => {
                    return tenant.waiting_tasks.push(task);
                }
                Some(tenant) if tenant.count > 1 && !owner.is_in_background() => {
                    drop(overruns);
                    owner.set_background(true);
                    return self.schedule_task(task);
                }
                _ => {}
            }
        }
        task.run();
    }

    fn begin_overrun(&self, tenant_id: TenantId, thread_id: ThreadId) {
        let mut overruns = self.overruns.lock();
        let count = &mut overruns.entry(tenant_id).or_default().count;
        // All of a tenant's overrunning threads together get about the weight of one foreground thread.
        thread_id.lower_priority(BACKGROUND.nice_increment + *count as i32);
        *count += 1;
        self.overrun_count.fetch_add(1, Relaxed);
    }

    fn end_overrun(&self, tenant_id: TenantId) {
        let mut overruns = self.overruns.lock();
        let TenantOverruns { count, waiting_tasks } =
            overruns.remove(&tenant_id).expect("the overrun was counted");
        if count > 1 {
            overruns.entry(tenant_id).or_default().count = count - 1;
        }
        self.overrun_count.fetch_sub(1, Relaxed);
        drop(overruns);
        waiting_tasks.into_iter().for_each(|task| self.schedule_task(task));
    }
}
