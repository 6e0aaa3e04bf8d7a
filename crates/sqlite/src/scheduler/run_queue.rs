//! Polls tasks on the runtime's threads, in the order of their tenants' cost.
//!
//! Each queue has one task of the runtime, which lets the runtime poll its sockets after each
//! [`IO_INTERVAL`]. I/O and a light tenant therefore wait for one slice, however many tasks are runnable.
//! A task that waits for the log or for a page resumes here, without a poll of its HTTP connection.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use async_task::{Builder, Runnable};
use pagefork_scheduler::{FairQueue, Isolation, Priority, QueueLimits};
use pagefork_types::TenantId;
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Notify};

const IO_INTERVAL: Duration = Duration::from_micros(500);
/// A shorter queue takes a task before an empty one does, so that a light load keeps few threads awake.
const SHORT_QUEUE_LENGTH: usize = 3;

/// The part of a task's state that its wakers need.
pub(super) struct TaskOwner {
    pub tenant_id: TenantId,
    has_high_priority: AtomicBool,
}

impl TaskOwner {
    /// Whether the task's branch is protected is known only after its lookup.
    pub fn new(tenant_id: TenantId) -> Arc<Self> {
        Arc::new(Self { tenant_id, has_high_priority: true.into() })
    }

    pub fn get_priority(&self) -> Priority {
        if self.has_high_priority.load(Relaxed) { Priority::High } else { Priority::Low }
    }

    pub fn set_priority(&self, priority: Priority) {
        self.has_high_priority.store(priority == Priority::High, Relaxed);
    }
}

/// One queue for each thread of the runtime. A task chooses one whenever it is woken, because a batch of
/// responses wakes many at once.
pub(super) struct RunQueues(Arc<[Arc<RunQueue>]>);

impl RunQueues {
    /// Requires a Tokio runtime, on which the tasks then run.
    pub fn start(isolation: Isolation) -> Self {
        let thread_count = Handle::current().metrics().num_workers();
        Self((0..thread_count).map(|_| RunQueue::start(isolation)).collect())
    }

    /// Dropping the result cancels the task.
    pub fn spawn_task<F: Future<Output: Send> + Send + 'static>(
        &self,
        owner: Arc<TaskOwner>,
        future: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let queues = self.0.clone();
        let schedule_task = move |task| {
            let short_queue = queues.iter().find(|queue| queue.get_length() < SHORT_QUEUE_LENGTH);
            let find_shortest = || queues.iter().min_by_key(|queue| queue.get_length());
            short_queue.or_else(find_shortest).expect("a runtime has a thread").add_task(task);
        };
        let (runnable, task) = Builder::new().metadata(owner).spawn(|_| future, schedule_task);
        runnable.schedule();
        task
    }
}

struct RunQueue {
    tasks: Mutex<FairQueue<Runnable<Arc<TaskOwner>>>>,
    /// Counts the running task too.
    length: AtomicUsize,
    task_added: Notify,
}

impl RunQueue {
    fn start(isolation: Isolation) -> Arc<Self> {
        // Requests are charged to their tenant's memory, which bounds the queue.
        let tasks = FairQueue::new(isolation, QueueLimits::from_item_count(usize::MAX));
        let queue = Arc::new(Self {
            tasks: Mutex::new(tasks),
            length: 0.into(),
            task_added: Notify::new(),
        });
        // The tasks have time slices instead of Tokio's budget.
        tokio::spawn(tokio::task::unconstrained(queue.clone().poll_tasks()));
        queue
    }

    fn get_length(&self) -> usize {
        self.length.load(Relaxed)
    }

    fn add_task(&self, task: Runnable<Arc<TaskOwner>>) {
        let (tenant_id, priority) = (task.metadata().tenant_id, task.metadata().get_priority());
        let mut tasks = self.tasks.lock();
        let was_empty = tasks.is_empty();
        tasks.push_item(tenant_id, priority, 0, task).expect("the queue has no limit");
        self.length.fetch_add(1, Relaxed);
        drop(tasks);
        if was_empty {
            self.task_added.notify_one();
        }
    }

    async fn poll_tasks(self: Arc<Self>) {
        loop {
            let mut time = Instant::now();
            let deadline = time + IO_INTERVAL;
            while time < deadline
                && let Some(task) = { self.tasks.lock().pop_item() }
            {
                let tenant_id = task.metadata().tenant_id;
                task.run();
                self.length.fetch_sub(1, Relaxed);
                let start = std::mem::replace(&mut time, Instant::now());
                self.tasks.lock().charge_tenant(tenant_id, (time - start).as_micros() as u64);
            }
            if time < deadline {
                self.task_added.notified().await;
            } else {
                // Tokio polls its sockets and timers before it resumes a task that yielded.
                tokio::task::yield_now().await;
            }
        }
    }
}
