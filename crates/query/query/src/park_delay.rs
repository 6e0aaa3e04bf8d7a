//! Makes a busy node's Tokio threads sleep briefly before they wait for events, like a network card's interrupt
//! moderation. They then handle more events for each wake-up. See journal/decisions/query-cpu-budget.md.
//!
//! Invariant: no thread sleeps unless requests are both frequent and concurrent, so neither a few fast clients
//! nor many long requests cause a delay.

use std::{
    cell::Cell,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

const PARK_DELAY: Duration = Duration::from_micros(400);
const MIN_PENDING_REQUESTS_PER_THREAD: usize = 8;
const MIN_REQUESTS_PER_THREAD_SECOND: f64 = 2000.0;
const RATE_WINDOW: Duration = Duration::from_millis(20);

static STARTED_REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);
static PENDING_REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static RATE: Cell<RequestRate> = Cell::new(RequestRate::new(Instant::now(), STARTED_REQUEST_COUNT.load(Relaxed)));
}

/// Counts an HTTP request until it is dropped.
pub(crate) struct PendingRequest(());

impl PendingRequest {
    pub fn new() -> Self {
        STARTED_REQUEST_COUNT.fetch_add(1, Relaxed);
        PENDING_REQUEST_COUNT.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        PENDING_REQUEST_COUNT.fetch_sub(1, Relaxed);
    }
}

#[derive(Clone, Copy)]
struct RequestRate {
    window_start: Instant,
    count_at_start: usize,
    /// Of the previous window.
    requests_per_second: f64,
}

impl RequestRate {
    fn new(now: Instant, started_count: usize) -> Self {
        Self { window_start: now, count_at_start: started_count, requests_per_second: 0.0 }
    }

    fn advance_window(self, now: Instant, started_count: usize) -> Self {
        let duration = now - self.window_start;
        if duration < RATE_WINDOW {
            return self;
        }
        let requests_per_second =
            (started_count - self.count_at_start) as f64 / duration.as_secs_f64();
        Self { requests_per_second, ..Self::new(now, started_count) }
    }

    fn is_busy(self, pending_count: usize, thread_count: usize) -> bool {
        pending_count >= MIN_PENDING_REQUESTS_PER_THREAD * thread_count
            && self.requests_per_second >= MIN_REQUESTS_PER_THREAD_SECOND * thread_count as f64
    }
}

/// The `on_thread_park` hook of the runtime that serves HTTP, which has `thread_count` workers.
pub fn delay_park_if_busy(thread_count: usize) {
    let rate = RATE.get().advance_window(Instant::now(), STARTED_REQUEST_COUNT.load(Relaxed));
    RATE.set(rate);
    if rate.is_busy(PENDING_REQUEST_COUNT.load(Relaxed), thread_count) {
        std::thread::sleep(PARK_DELAY);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_as_busy_only_with_frequent_and_concurrent_requests() {
        let start = Instant::now();
        let rate = RequestRate::new(start, 0).advance_window(start + RATE_WINDOW, 200);
        assert!(rate.is_busy(32, 4));
        assert!(!rate.is_busy(31, 4));
        assert!(!rate.is_busy(1000, 8));
        assert!(!rate.advance_window(start + 2 * RATE_WINDOW, 210).is_busy(1000, 4));
    }
}
