//! Keeps a thread awake between the requests of a client that sends them back to back.
//!
//! Waking an idle core takes longer than a small statement, and such a client waits for several of those in a row.
//! See journal/decisions/postgres-relay.md.
//!
//! Invariant: a thread polls only for [`POLLING_DURATION`] after a request, and only while it has a core to itself.

use std::{
    cell::Cell,
    thread,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime::Handle, task};

/// Outlasts a commit on a local disk.
const POLLING_DURATION: Duration = Duration::from_millis(2);
/// A thread that gets less than [`MIN_CPU_SHARE`] of this much polling time shares its core, or has used up a CPU quota.
const SAMPLE_DURATION: Duration = Duration::from_millis(20);
const MIN_CPU_SHARE: f64 = 0.75;
const SUSPENSION_DURATION: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
enum State {
    Idle,
    PollingUntil(Instant),
    SuspendedUntil(Instant),
}

#[derive(Clone, Copy, Default)]
struct CpuSample {
    elapsed_time: Duration,
    cpu_time: Duration,
}

thread_local! {
    static STATE: Cell<State> = const { Cell::new(State::Idle) };
    static SAMPLE: Cell<CpuSample> = Cell::default();
}

/// Makes the calling task's worker poll its sockets instead of sleeping, for a short time. It has no effect on a runtime
/// with several workers, of which another one would wait for the sockets.
pub fn extend_polling() {
    let now = Instant::now();
    match STATE.get() {
        State::SuspendedUntil(end_time) if now < end_time => return,
        State::PollingUntil(_) => {}
        _ if Handle::current().metrics().num_workers() > 1 => return,
        _ => drop(tokio::spawn(poll_sockets())),
    }
    STATE.set(State::PollingUntil(now + POLLING_DURATION));
}

pub fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

async fn poll_sockets() {
    while matches!(STATE.get(), State::PollingUntil(_)) {
        let (start_time, start_cpu_time) = (Instant::now(), read_thread_cpu_time());
        let is_due =
            || matches!(STATE.get(), State::PollingUntil(end_time) if Instant::now() < end_time);
        while is_due() && start_time.elapsed() < SAMPLE_DURATION {
            // Tokio checks its sockets and timers before it resumes a task that has yielded.
            task::yield_now().await;
            thread::yield_now();
        }
        let mut sample = SAMPLE.get();
        if !sample.add_period(start_time.elapsed(), read_thread_cpu_time() - start_cpu_time) {
            STATE.set(State::SuspendedUntil(Instant::now() + SUSPENSION_DURATION));
        } else if !is_due() {
            STATE.set(State::Idle);
        }
        SAMPLE.set(sample);
    }
}

impl CpuSample {
    /// Returns whether the thread may continue to poll.
    fn add_period(&mut self, elapsed_time: Duration, cpu_time: Duration) -> bool {
        self.elapsed_time += elapsed_time;
        self.cpu_time += cpu_time;
        if self.elapsed_time < SAMPLE_DURATION {
            return true;
        }
        let Self { elapsed_time, cpu_time } = std::mem::take(self);
        cpu_time >= elapsed_time.mul_f64(MIN_CPU_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stop_polling_on_a_shared_core() {
        let (mut sample, period) = (CpuSample::default(), SAMPLE_DURATION / 2);
        let results =
            [period, period, period / 2, period / 2].map(|it| sample.add_period(period, it));
        assert_eq!(results, [true, true, true, false]);
    }

    #[tokio::test]
    async fn end_polling_without_further_requests() {
        extend_polling();
        extend_polling();
        let metrics = Handle::current().metrics();
        assert_eq!(metrics.num_alive_tasks(), 1);
        while metrics.num_alive_tasks() > 0 {
            task::yield_now().await;
        }
        assert!(!matches!(STATE.get(), State::PollingUntil(_)));
    }
}
