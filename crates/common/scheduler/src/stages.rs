//! Divides a request's time between the stages for which it waits.
//!
//! A [`TimedRequest`] alternates between polls, which are [`Stage::Compute`], and waits. A wait belongs to the
//! innermost [`StageFuture`] that was pending until the request is woken, and from then on to [`Stage::Thread`].
//! So the stages add up to the request's duration, and marking one reads no clock.
//!
//! A SQLite call may resume on another thread, so no function that uses the thread's state is inlined.

use std::{
    cell::Cell,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use futures_util::task::AtomicWaker;

use crate::{
    stage_times::{Stage, StageTimes},
    stage_totals::{RequestKind, record_request},
};

/// The progress of a request at the start of a poll.
#[derive(Clone, Copy)]
pub struct StageMark {
    request_start_time: Instant,
    times: StageTimes,
}

thread_local! {
    static POLLED_REQUEST: Cell<Option<StageMark>> = const { Cell::new(None) };
    static PENDING_STAGE: Cell<Option<Stage>> = const { Cell::new(None) };
}

impl StageMark {
    /// Returns `None` outside the poll of a [`TimedRequest`].
    #[inline(never)]
    pub fn get_current() -> Option<Self> {
        POLLED_REQUEST.get()
    }

    /// Divides `duration`, which began at this mark and ends now. Returns `None` if the thread is not polling the
    /// mark's request.
    pub fn divide_duration(&self, duration: Duration) -> Option<StageTimes> {
        let end = Self::get_current()?;
        (end.request_start_time == self.request_start_time).then(|| {
            let mut times = StageTimes(Stage::ALL.map(|it| end.times[it] - self.times[it]));
            times[Stage::Compute] = 0;
            times.add_duration(Stage::Compute, duration.saturating_sub(times.get_total()));
            times
        })
    }
}

pub trait StageFutureExt: Future + Sized {
    /// Attributes this future's waits to `stage`, except those that an inner future attributes.
    fn count_as(self, stage: Stage) -> StageFuture<Self> {
        StageFuture { future: self, stage }
    }

    /// Measures this future from now on. Its times join the process's totals when it completes or is dropped.
    fn time_request(self, kind: RequestKind) -> TimedRequest<Self> {
        let wakeup = Arc::new(Wakeup {
            request_start_time: Instant::now(),
            wake_nanos: AtomicU64::new(0),
            task_waker: AtomicWaker::new(),
        });
        let timer = RequestTimer {
            kind: Some(kind),
            waker: wakeup.clone().into(),
            wakeup,
            times: StageTimes::ZERO,
            pending_stage: Stage::Thread,
            poll_end_nanos: 0,
        };
        TimedRequest { future: self, timer }
    }
}

impl<F: Future> StageFutureExt for F {}

pin_project_lite::pin_project! {
    pub struct StageFuture<F> {
        #[pin]
        future: F,
        stage: Stage,
    }
}

#[inline(never)]
fn record_pending_stage(stage: Stage) {
    PENDING_STAGE.set(PENDING_STAGE.get().or(Some(stage)));
}

impl<F: Future> Future for StageFuture<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let output = this.future.poll(context);
        if output.is_pending() {
            record_pending_stage(*this.stage);
        }
        output
    }
}

/// The request's waker, which records when its wait ends.
struct Wakeup {
    request_start_time: Instant,
    /// From `request_start_time` to the first wake-up since the last poll began, or `u64::MAX`.
    wake_nanos: AtomicU64,
    task_waker: AtomicWaker,
}

impl Wakeup {
    fn get_elapsed_nanos(&self) -> u64 {
        self.request_start_time.elapsed().as_nanos() as u64
    }
}

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.wake_nanos.fetch_min(self.get_elapsed_nanos(), Relaxed);
        self.task_waker.wake();
    }
}

struct RequestTimer {
    /// `None` once the request is recorded.
    kind: Option<RequestKind>,
    wakeup: Arc<Wakeup>,
    /// Wakes `wakeup`.
    waker: Waker,
    times: StageTimes,
    pending_stage: Stage,
    poll_end_nanos: u64,
}

impl RequestTimer {
    /// Returns the time at which the wait has ended.
    fn end_wait(&mut self) -> u64 {
        let now_nanos = self.wakeup.get_elapsed_nanos().max(self.poll_end_nanos);
        let wake_nanos = self.wakeup.wake_nanos.swap(u64::MAX, Relaxed);
        let wake_nanos = wake_nanos.clamp(self.poll_end_nanos, now_nanos);
        self.times[self.pending_stage] += wake_nanos - self.poll_end_nanos;
        self.times[Stage::Thread] += now_nanos - wake_nanos;
        now_nanos
    }

    fn record_times(&mut self) {
        if let Some(kind) = self.kind.take() {
            record_request(kind, &self.times);
        }
    }
}

impl Drop for RequestTimer {
    /// The requests whose clients have left are among the slowest, so they count too.
    fn drop(&mut self) {
        if self.kind.is_some() {
            self.end_wait();
            self.record_times();
        }
        // Whatever keeps `waker` must not keep the task.
        self.wakeup.task_waker.take();
    }
}

/// Restores the thread's state for an enclosing request, also during unwinding.
struct PollGuard(Option<StageMark>, Option<Stage>);

impl Drop for PollGuard {
    fn drop(&mut self) {
        POLLED_REQUEST.set(self.0);
        PENDING_STAGE.set(self.1);
    }
}

pin_project_lite::pin_project! {
    /// Does not extend to the tasks that `future` spawns.
    pub struct TimedRequest<F> {
        #[pin]
        future: F,
        timer: RequestTimer,
    }
}

impl<F: Future> Future for TimedRequest<F> {
    type Output = F::Output;

    #[inline(never)]
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let timer = this.timer;
        timer.wakeup.task_waker.register(context.waker());
        let poll_start_nanos = timer.end_wait();
        let mark =
            StageMark { request_start_time: timer.wakeup.request_start_time, times: timer.times };
        let _guard = PollGuard(POLLED_REQUEST.replace(Some(mark)), PENDING_STAGE.take());
        let output = this.future.poll(&mut Context::from_waker(&timer.waker));
        timer.pending_stage = PENDING_STAGE.get().unwrap_or(Stage::Other);
        timer.poll_end_nanos = timer.wakeup.get_elapsed_nanos().max(poll_start_nanos);
        timer.times[Stage::Compute] += timer.poll_end_nanos - poll_start_nanos;
        if output.is_ready() {
            timer.record_times();
        }
        output
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, thread::sleep};

    use tokio::sync::oneshot;

    use super::*;
    use crate::list_stage_totals;

    const DELAY: Duration = Duration::from_millis(5);

    fn poll_once<F: Future>(future: Pin<&mut F>) -> Poll<F::Output> {
        future.poll(&mut Context::from_waker(Waker::noop()))
    }

    #[test]
    fn divide_a_request_between_its_innermost_stage_the_thread_and_its_polls() {
        let (sender, receiver) = oneshot::channel();
        let request = async {
            let (mark, start_time) = (StageMark::get_current().unwrap(), Instant::now());
            receiver.count_as(Stage::Lookup).count_as(Stage::Lock).await.unwrap();
            sleep(DELAY);
            (mark, mark.divide_duration(start_time.elapsed()).unwrap())
        };
        let mut request = pin!(request.time_request(RequestKind::Rest));
        assert!(poll_once(request.as_mut()).is_pending());
        sleep(DELAY);
        sender.send(()).unwrap();
        sleep(DELAY);
        let Poll::Ready((mark, times)) = poll_once(request) else { panic!("it is pending") };

        let durations = Vec::from_iter(times.list_durations());
        let stages = Vec::from_iter(durations.iter().map(|(stage, _)| *stage));
        assert_eq!(stages, [Stage::Compute, Stage::Thread, Stage::Lookup]);
        assert!(durations.iter().all(|(_, duration)| *duration >= DELAY), "{durations:?}");
        assert!(mark.divide_duration(DELAY).is_none());
    }

    #[test]
    fn record_the_wait_of_a_cancelled_request() {
        let request = std::future::pending::<()>().count_as(Stage::InstanceStart);
        let mut request = Box::pin(request.time_request(RequestKind::PostgresLogin));
        assert!(poll_once(request.as_mut()).is_pending());
        sleep(DELAY);
        drop(request);

        let totals = list_stage_totals().filter(|it| it.kind == RequestKind::PostgresLogin);
        let [total] = Vec::from_iter(totals)[..] else { panic!("expected one latency class") };
        assert_eq!(total.request_count, 1);
        assert!(total.seconds[Stage::InstanceStart as usize] >= DELAY.as_secs_f64());
        assert!(total.max_seconds >= DELAY.as_secs_f64());
    }
}
