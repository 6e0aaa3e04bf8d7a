//! Divides CPU time between tenants. A *task* is one request, with its decoding and encoding.
//!
//! A task is polled on its runtime's own thread while each poll is short. A poll that uses up its time
//! slice continues on a SQL thread, where the kernel prefers the runtime's threads to it. Both kinds of
//! poll queue by their tenant's cost. journal/sql-isolation.md has the alternatives.
//!
//! Invariant: a runtime's thread never waits for a SQL thread, not even to cancel a task.

mod runtime_gate;
mod sql_threads;
mod time_slice;

use std::{
    future::poll_fn,
    task::Poll,
    time::{Duration, Instant},
};

use pagefork_client::TenantQuota;
use pagefork_protocol::quota::Rate;
use pagefork_scheduler::{Isolation, Priority};
use pagefork_types::TenantId;

pub use self::time_slice::yield_before_work;
pub(crate) use self::time_slice::{
    check_expiry, leave_runtime_thread, request_sql_thread, set_task_priority,
};
use self::{runtime_gate::RuntimeGate, sql_threads::SqlThreads, time_slice::run_slice};

const RUNTIME_SLICE: Duration = Duration::from_millis(1);
/// Requests are charged to their tenant's memory, which bounds the waiters well below this.
const MAX_WAITER_COUNT: usize = 1 << 24;

pub(crate) struct Scheduler {
    isolation: Isolation,
    sql_threads: SqlThreads,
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
    pub fn new(isolation: Isolation, core_count: usize) -> Self {
        Self { isolation, sql_threads: SqlThreads::new(isolation, core_count) }
    }

    pub async fn run_task<F: Future<Output: Send> + Send + 'static>(
        &self,
        tenant_id: TenantId,
        quota: &TenantQuota,
        mut task: std::pin::Pin<Box<F>>,
    ) -> F::Output {
        let mut account = CpuAccount { quota, uncharged_time: Duration::ZERO };
        let (mut uses_sql_thread, mut needs_sql_thread) = (false, false);
        // Whether the branch is protected is known only after its lookup.
        let mut priority = Priority::High;
        loop {
            if uses_sql_thread || account.uncharged_time >= RUNTIME_SLICE {
                let micros = account.take_micros();
                Box::pin(quota.throttle_work(Rate::SqlCpuMicros, micros, priority)).await;
            }
            let (slice, wakeup) = if uses_sql_thread {
                let (returned_task, slice, wakeup) =
                    Box::pin(self.sql_threads.poll_task(tenant_id, priority, quota, task)).await;
                task = returned_task;
                (slice, Some(wakeup))
            } else {
                let turn = RuntimeGate::wait_for_turn(self.isolation, tenant_id, priority).await;
                let start = Instant::now();
                let slice = poll_fn(|context| {
                    let poll_task = || task.as_mut().poll(context);
                    Poll::Ready(run_slice(start + RUNTIME_SLICE, true, poll_task))
                })
                .await;
                let duration = start.elapsed();
                turn.finish_poll(duration);
                account.uncharged_time += duration;
                (slice, None)
            };
            if let Poll::Ready(output) = slice.output {
                return output;
            }
            priority = slice.priority.unwrap_or(priority);
            needs_sql_thread |= slice.needs_sql_thread;
            uses_sql_thread = needs_sql_thread || slice.has_yielded;
            match wakeup {
                _ if slice.has_yielded => {}
                Some(wakeup) => wakeup.wait_for_wake().await,
                None => futures_util::pending!(),
            }
        }
    }
}
