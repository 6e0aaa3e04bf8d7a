//! Divides CPU time between tenants. A *task* is one request, with its decoding and encoding.
//!
//! A task is polled on a foreground thread while it is short. After it has used up a few time slices, it
//! continues on a background thread, which has a lower priority. Both kinds of poll queue by their tenant's
//! cost. journal/decisions/sql-isolation.md has the alternatives.
//!
//! A short task that has begun precedes its tenant's tasks that have not. It may hold a lock, and would otherwise
//! pass through the whole queue once for each page that it reads and each slice that it uses.
//!
//! Invariant: SQLite never runs on a thread that serves connections. Such a thread polls a small request once, to
//! decode it and to send its lookup.

mod executor;
mod task_owner;
mod thread_id;
mod thread_pool;
mod time_slice;

use std::{
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use pagefork_protocol::quota::Rate;
use pagefork_scheduler::{Isolation, RequestKind, StageFutureExt};
use pagefork_store_client::TenantQuota;
use pagefork_types::{Result, TenantId};

use self::{
    executor::{BACKGROUND, Executor, FOREGROUND},
    task_owner::{CancellationGuard, TaskOwner, ThreadKind},
    thread_id::ThreadId,
    time_slice::run_slice,
};
pub use self::{
    task_owner::TaskHandle,
    time_slice::{
        check_expiry, get_current_task, reach_sql_thread, request_background, set_task_priority,
        yield_after_slice,
    },
};

/// A task that has used this much CPU time moves to the background when its slice expires. A typical migration
/// stays below it, because background threads get little time on a saturated node.
const MAX_FOREGROUND_DURATION: Duration = Duration::from_millis(10);

pub struct Scheduler(Arc<Executor>);

impl Drop for Scheduler {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Collects the time of short polls, so that a short task charges its tenant once.
struct CpuAccount {
    quota: TenantQuota,
    uncharged_time: Duration,
}

impl CpuAccount {
    fn take_micros(&mut self) -> u64 {
        std::mem::take(&mut self.uncharged_time).as_micros() as u64
    }
}

impl Drop for CpuAccount {
    fn drop(&mut self) {
        let micros = self.take_micros();
        self.quota.charge_work(Rate::SqlCpuMicros, micros);
    }
}

impl Scheduler {
    /// Requires a Tokio runtime.
    pub fn start(isolation: Isolation, thread_count: usize) -> Result<Self> {
        Executor::start(isolation, thread_count).map(Self)
    }

    pub async fn run_task<F: Future<Output: Send> + Send + 'static>(
        &self,
        tenant_id: TenantId,
        quota: &TenantQuota,
        is_small: bool,
        task: F,
    ) -> F::Output {
        let owner = TaskOwner::new(tenant_id);
        let thread_kind = if is_small { ThreadKind::Caller } else { ThreadKind::Foreground };
        let future = run_slices(owner.clone(), quota.clone(), thread_kind, task);
        let (guard, future) = (CancellationGuard(&owner), future.time_request(RequestKind::Sqlite));
        let output = self.0.spawn_task(owner.clone(), thread_kind, future).await;
        guard.disarm();
        output
    }
}

async fn run_slices<F: Future>(
    owner: Arc<TaskOwner>,
    quota: TenantQuota,
    mut thread_kind: ThreadKind,
    task: F,
) -> F::Output {
    let mut task = pin!(task);
    let mut account = CpuAccount { quota, uncharged_time: Duration::ZERO };
    let (mut total_duration, mut needs_background) = (Duration::ZERO, false);
    let mut has_used_slice = false;
    loop {
        if account.uncharged_time >= FOREGROUND.slice {
            let (micros, priority) = (account.take_micros(), owner.get_priority());
            Box::pin(account.quota.throttle_work(Rate::SqlCpuMicros, micros, priority)).await;
        }
        let is_in_background = owner.is_in_background();
        if is_in_background {
            thread_kind = ThreadKind::Background;
        }
        // Wall time includes preemption, which is frequent in the background and on a saturated node. CPU time
        // costs a system call, so a short task does without it.
        let read_cpu_time = || ThreadId::get_current().read_cpu_time();
        let (start, start_cpu_time) =
            (Instant::now(), (is_in_background || has_used_slice).then(read_cpu_time));
        let deadline = start + if is_in_background { BACKGROUND.slice } else { FOREGROUND.slice };
        let slice = poll_fn(|context| {
            Poll::Ready(run_slice(&owner, deadline, thread_kind, || task.as_mut().poll(context)))
        })
        .await;
        let duration =
            start_cpu_time.map_or_else(|| start.elapsed(), |time| read_cpu_time() - time);
        account.uncharged_time += duration;
        total_duration +=
            if start_cpu_time.is_some() { duration } else { duration.min(FOREGROUND.slice) };
        has_used_slice |= slice.has_yielded;
        if let Poll::Ready(output) = slice.output {
            return output;
        }
        slice.priority.inspect(|&priority| owner.set_priority(priority));
        needs_background |= slice.needs_background;
        owner.set_background(
            needs_background || slice.has_yielded && total_duration >= MAX_FOREGROUND_DURATION,
        );
        owner.set_resuming(
            thread_kind == ThreadKind::Foreground && total_duration < MAX_FOREGROUND_DURATION,
        );
        thread_kind = ThreadKind::Foreground;
        futures_util::pending!();
    }
}
