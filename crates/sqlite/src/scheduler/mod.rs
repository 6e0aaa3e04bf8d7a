//! Divides CPU time between tenants. A *task* is one request, with its decoding and encoding.
//!
//! A task is polled on its runtime's own threads while it is short. After it has used up a few time
//! slices, it continues on a SQL thread, where the kernel prefers the runtime's threads to it. Both kinds of
//! poll queue by their tenant's cost. journal/sql-isolation.md has the alternatives.
//!
//! Invariant: a runtime's thread never waits for a SQL thread, not even to cancel a task.

mod run_queue;
mod sql_threads;
mod time_slice;

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use pagefork_client::TenantQuota;
use pagefork_protocol::quota::Rate;
use pagefork_scheduler::Isolation;
use pagefork_types::TenantId;

pub use self::time_slice::yield_before_work;
pub(crate) use self::time_slice::{
    check_expiry, leave_runtime_thread, request_sql_thread, set_task_priority,
};
use self::{
    run_queue::{RunQueues, TaskOwner},
    sql_threads::SqlThreads,
    time_slice::run_slice,
};

const RUNTIME_SLICE: Duration = Duration::from_millis(1);
/// A task whose polls have taken this long moves to a SQL thread when its slice expires. For a typical
/// migration or schema parse, the two thread switches would cost more than they protect.
const MAX_RUNTIME_DURATION: Duration = Duration::from_millis(4);

pub(crate) struct Scheduler {
    run_queues: RunQueues,
    sql_threads: Arc<SqlThreads>,
}

/// Collects the time of short polls, so that a short task charges its tenant once.
struct CpuAccount<'a> {
    quota: &'a TenantQuota,
    uncharged_time: Duration,
}

impl CpuAccount<'_> {
    fn take_micros(&mut self) -> u64 {
        std::mem::take(&mut self.uncharged_time).as_micros() as u64
    }
}

impl Drop for CpuAccount<'_> {
    fn drop(&mut self) {
        self.quota.charge_work(Rate::SqlCpuMicros, self.take_micros());
    }
}

impl Scheduler {
    /// Requires a Tokio runtime.
    pub fn new(isolation: Isolation, core_count: usize) -> Self {
        Self {
            run_queues: RunQueues::start(isolation),
            sql_threads: Arc::new(SqlThreads::new(isolation, core_count)),
        }
    }

    pub async fn run_task<F: Future<Output: Send> + Send + 'static>(
        &self,
        tenant_id: TenantId,
        quota: &TenantQuota,
        task: Pin<Box<F>>,
    ) -> F::Output {
        let owner = TaskOwner::new(tenant_id);
        let future = run_slices(self.sql_threads.clone(), owner.clone(), quota.clone(), task);
        self.run_queues.spawn_task(owner, future).await
    }
}

async fn run_slices<F: Future<Output: Send> + Send + 'static>(
    sql_threads: Arc<SqlThreads>,
    owner: Arc<TaskOwner>,
    quota: TenantQuota,
    mut task: Pin<Box<F>>,
) -> F::Output {
    let mut account = CpuAccount { quota: &quota, uncharged_time: Duration::ZERO };
    let (mut uses_sql_thread, mut needs_sql_thread) = (false, false);
    let mut runtime_duration = Duration::ZERO;
    loop {
        let priority = owner.get_priority();
        if uses_sql_thread || account.uncharged_time >= RUNTIME_SLICE {
            let micros = account.take_micros();
            Box::pin(quota.throttle_work(Rate::SqlCpuMicros, micros, priority)).await;
        }
        let (slice, wakeup) = if uses_sql_thread {
            let (returned_task, slice, wakeup) =
                Box::pin(sql_threads.poll_task(owner.tenant_id, priority, &quota, task)).await;
            task = returned_task;
            (slice, Some(wakeup))
        } else {
            let start = Instant::now();
            let slice = poll_fn(|context| {
                let poll_task = || task.as_mut().poll(context);
                Poll::Ready(run_slice(start + RUNTIME_SLICE, true, poll_task))
            })
            .await;
            let duration = start.elapsed();
            account.uncharged_time += duration;
            runtime_duration += duration;
            (slice, None)
        };
        if let Poll::Ready(output) = slice.output {
            return output;
        }
        owner.set_priority(slice.priority.unwrap_or(priority));
        needs_sql_thread |= slice.needs_sql_thread;
        uses_sql_thread =
            needs_sql_thread || slice.has_yielded && runtime_duration >= MAX_RUNTIME_DURATION;
        match wakeup {
            _ if slice.has_yielded && uses_sql_thread => {}
            Some(wakeup) => wakeup.wait_for_wake().await,
            None => futures_util::pending!(),
        }
    }
}
