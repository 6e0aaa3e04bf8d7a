//! Threads that poll tasks in the order of their tenants' cost. As few as possible are awake, because a
//! wake-up costs more than a short poll.
//!
//! Invariant: only the monitor starts threads, because a thread inherits the priority of the one that starts it.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use pagefork_scheduler::{FairQueue, Isolation, QueueLimits};
use pagefork_types::TenantId;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;

use crate::{task_owner::Task, thread_id::ThreadId};

/// The monitor checks this often whether a long poll is blocked.
const BLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(crate) struct PoolConfig {
    pub thread_name: &'static str,
    pub nice_increment: i32,
    pub slice: Duration,
    /// One more thread wakes when more than this many tasks wait for each thread that is awake.
    pub max_queue_length: usize,
}

pub(crate) struct ThreadPool {
    config: PoolConfig,
    /// Provides the timers and sockets of the tasks.
    runtime: Handle,
    state: Mutex<PoolState>,
    /// One for each worker.
    wake_signals: Box<[Condvar]>,
}

struct PoolState {
    tasks: FairQueue<Task>,
    workers: Vec<Worker>,
    /// The last one wakes first.
    idle_indexes: Vec<usize>,
    awake_count: usize,
    is_closed: bool,
}

#[derive(Default)]
struct Worker {
    is_started: bool,
    thread_id: Option<ThreadId>,
    is_idle: bool,
    poll: Option<RunningPoll>,
}

struct RunningPoll {
    tenant_id: TenantId,
    start_time: Instant,
    /// The thread's CPU time when the monitor first found that the poll had outlasted its slice.
    cpu_time: Option<Duration>,
    block_check_time: Instant,
}

pub(crate) trait TaskRunner: Send + Sync + 'static {
    fn run_task(&self, task: Task);

    /// The thread leaves its pool in the middle of a poll.
    fn begin_overrun(&self, tenant_id: TenantId, thread_id: ThreadId);

    /// Follows the poll of a thread that has left its pool. The thread then ends.
    fn end_overrun(&self, tenant_id: TenantId);
}

impl PoolState {
    fn wake_worker(&mut self) -> Option<usize> {
        let index = self.idle_indexes.pop()?;
        self.workers[index].is_idle = false;
        self.awake_count += 1;
        Some(index)
    }
}

impl ThreadPool {
    /// Requires a Tokio runtime.
    pub fn new(config: PoolConfig, isolation: Isolation, thread_count: usize) -> Arc<Self> {
        let state = PoolState {
            // Requests are charged to their tenant's memory, which bounds the queue.
            tasks: FairQueue::new(isolation, QueueLimits::from_item_count(usize::MAX)),
            workers: (0..thread_count).map(|_| Worker::default()).collect(),
            idle_indexes: Vec::new(),
            awake_count: 0,
            is_closed: false,
        };
        let wake_signals = (0..thread_count).map(|_| Condvar::new()).collect();
        Arc::new(Self {
            config,
            runtime: Handle::current(),
            state: Mutex::new(state),
            wake_signals,
        })
    }

    pub fn add_task(&self, task: Task) {
        let (tenant_id, priority) = (task.metadata().tenant_id, task.metadata().get_priority());
        let mut state = self.state.lock();
        let result = match task.metadata().is_resuming() {
            true => state.tasks.push_first_item(tenant_id, 0, task),
            false => state.tasks.push_item(tenant_id, priority, 0, task),
        };
        result.expect("the queue has no limit");
        if state.tasks.get_item_count() > state.awake_count * self.config.max_queue_length
            && let Some(index) = state.wake_worker()
        {
            drop(state);
            self.wake_signals[index].notify_one();
        }
    }

    pub fn is_idle(&self) -> bool {
        let state = self.state.lock();
        state.awake_count == 0 && state.tasks.is_empty()
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.wake_signals.iter().for_each(|signal| _ = signal.notify_one());
    }

    /// Removes the threads whose poll has used two more slices of CPU time since it was due to yield, or is
    /// blocked, as by a stalled disk. Wall time would also remove those that the kernel has preempted.
    pub fn remove_overrun_threads(&self, runner: &impl TaskRunner) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        for worker in &mut state.workers {
            let (Some(poll), Some(thread_id)) = (&mut worker.poll, worker.thread_id) else {
                continue;
            };
            if now.saturating_duration_since(poll.start_time) <= self.config.slice {
                continue;
            }
            let (tenant_id, cpu_time) = (poll.tenant_id, thread_id.read_cpu_time());
            let is_check_due = now >= poll.block_check_time + BLOCK_CHECK_INTERVAL;
            if is_check_due {
                poll.block_check_time = now;
            }
            if cpu_time - *poll.cpu_time.get_or_insert(cpu_time) > 2 * self.config.slice
                || is_check_due && thread_id.is_blocked()
            {
                runner.begin_overrun(tenant_id, thread_id);
                state.tasks.charge_tenant(tenant_id, (now - poll.start_time).as_micros() as u64);
                state.awake_count -= 1;
                *worker = Worker::default();
            }
        }
    }

    /// Wakes or starts one more thread if a task waits, perhaps behind a long poll.
    pub fn add_thread(self: &Arc<Self>, runner: &Arc<impl TaskRunner>) {
        let mut state = self.state.lock();
        if state.tasks.is_empty() {
            return;
        }
        if let Some(index) = state.wake_worker() {
            self.wake_signals[index].notify_one();
        } else if let Some(index) = state.workers.iter().position(|it| !it.is_started) {
            let (pool, runner) = (self.clone(), runner.clone());
            let builder = thread::Builder::new().name(self.config.thread_name.into());
            // The next check tries again if the process is out of threads.
            if builder.spawn(move || pool.run_worker(index, &*runner)).is_ok() {
                state.workers[index].is_started = true;
                state.awake_count += 1;
            }
        }
    }

    fn run_worker(&self, index: usize, runner: &impl TaskRunner) {
        let _runtime_guard = self.runtime.enter();
        let thread_id = ThreadId::get_current();
        thread_id.lower_priority(self.config.nice_increment);
        let mut state = self.state.lock();
        state.workers[index].thread_id = Some(thread_id);
        let mut start_time = Instant::now();
        while !(state.is_closed && state.tasks.is_empty()) {
            let Some(task) = state.tasks.pop_item() else {
                state.awake_count -= 1;
                state.idle_indexes.push(index);
                state.workers[index].is_idle = true;
                let is_idle =
                    |state: &mut PoolState| state.workers[index].is_idle && !state.is_closed;
                self.wake_signals[index].wait_while(&mut state, is_idle);
                start_time = Instant::now();
                continue;
            };
            let tenant_id = task.metadata().tenant_id;
            state.workers[index].poll = Some(RunningPoll {
                tenant_id,
                start_time,
                cpu_time: None,
                block_check_time: start_time,
            });
            let end_time = MutexGuard::unlocked(&mut state, || {
                runner.run_task(task);
                Instant::now()
            });
            if state.workers[index].thread_id != Some(thread_id) {
                drop(state);
                return runner.end_overrun(tenant_id);
            }
            state.workers[index].poll = None;
            state.tasks.charge_tenant(tenant_id, (end_time - start_time).as_micros() as u64);
            start_time = end_time;
        }
    }
}
