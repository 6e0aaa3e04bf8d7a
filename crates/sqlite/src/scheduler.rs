//! Divides a statement's CPU time into slices, so that a long one delays no other task.
//!
//! A statement starts on the runtime's worker thread. If it uses up that slice, it continues outside
//! the worker pool, where the kernel can preempt it. From its third slice on it queues for a core
//! with the other long statements. journal/sql-execution.md has the alternatives.

use std::{
    future::poll_fn,
    pin::Pin,
    task::Poll,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{sync::Semaphore, task};

const WORKER_SLICE: Duration = Duration::from_millis(1);
const THREAD_SLICE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Tier {
    Worker,
    Thread,
    Queued,
}

/// The scheduling state of one statement.
pub(crate) struct TimeSlice(Mutex<(Tier, Instant)>);

impl TimeSlice {
    pub fn new() -> Self {
        Self(Mutex::new((Tier::Worker, Instant::now())))
    }

    /// Returns whether the statement must yield, and if so moves it to the next tier.
    pub fn check_expiry(&self) -> bool {
        let (tier, start) = &mut *self.0.lock();
        let (duration, next_tier) = match tier {
            Tier::Worker => (WORKER_SLICE, Tier::Thread),
            Tier::Thread | Tier::Queued => (THREAD_SLICE, Tier::Queued),
        };
        let is_expired = start.elapsed() >= duration;
        if is_expired {
            *tier = next_tier;
        }
        is_expired
    }

    /// Continues outside the worker pool. Precedes work that may be long and cannot yield.
    pub async fn leave_worker(&self) {
        let tier = self.0.lock().0;
        if tier == Tier::Worker {
            self.0.lock().0 = Tier::Thread;
            task::yield_now().await;
        }
    }
}

pub(crate) struct Scheduler {
    cores: Semaphore,
}

impl Scheduler {
    pub fn new(core_count: usize) -> Self {
        Self { cores: Semaphore::new(core_count) }
    }

    /// Polls `statement` in the tier that `time_slice` names. `unyielded_time` is the session's run
    /// time since its task last yielded, which bounds a series of short statements too.
    pub async fn run_statement<F: Future>(
        &self,
        time_slice: &TimeSlice,
        unyielded_time: &mut Duration,
        mut statement: Pin<&mut F>,
    ) -> F::Output {
        if *unyielded_time >= WORKER_SLICE {
            *unyielded_time = Duration::ZERO;
            task::yield_now().await;
        }
        loop {
            let tier = time_slice.0.lock().0;
            let permit = match tier {
                Tier::Queued => Some(self.cores.acquire().await),
                Tier::Worker | Tier::Thread => None,
            };
            let start = Instant::now();
            time_slice.0.lock().1 = start;
            let poll = poll_fn(|context| {
                Poll::Ready(match tier {
                    Tier::Worker => statement.as_mut().poll(context),
                    _ => task::block_in_place(|| statement.as_mut().poll(context)),
                })
            });
            if let Poll::Ready(output) = poll.await {
                *unyielded_time += start.elapsed();
                return output;
            }
            *unyielded_time = Duration::ZERO;
            drop(permit);
            futures_util::pending!();
        }
    }
}
