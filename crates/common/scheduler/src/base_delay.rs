//! Finds the *base delay*: the part of the reads' delay that refusing forks does not remove, such as that of a slow disk or a
//! contended host. See journal/decisions/overload-admission.md.
//!
//! In an overload, refusals shorten the queue and the rate of reads stays at the capacity. With a base delay, the rate falls
//! and the delay stays.

use std::time::Duration;

use tokio::time::Instant;

const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// Below this share of the peak rate of reads, the node has spare capacity.
const SATURATED_RATE_SHARE: f64 = 0.85;
/// The time constant with which the peak rate decays, because the capacity depends on the queries.
const PEAK_DECAY_SECONDS: f64 = 60.0;
/// After this many consecutive windows with a refusal, the base delay is assumed to have been a queue.
const MAX_REFUSING_WINDOW_COUNT: u32 = 6;

#[derive(Default)]
struct Window {
    read_count: f64,
    delay_sum_seconds: f64,
    has_refusal: bool,
}

pub(crate) struct BaseDelay {
    /// While more reads than this wait, the limit on forks has not had its full effect.
    max_queue_length: f64,
    seconds: f64,
    window: Window,
    window_start: Instant,
    peak_reads_per_second: f64,
    /// The previous window's delay if forks were refused in it despite spare capacity, and otherwise 0.
    candidate_seconds: f64,
    /// Since `seconds` was last raised.
    refusing_window_count: u32,
}

impl BaseDelay {
    pub fn new(max_queue_length: f64, now: Instant) -> Self {
        Self {
            max_queue_length,
            seconds: 0.0,
            window: Window::default(),
            window_start: now,
            peak_reads_per_second: 0.0,
            candidate_seconds: 0.0,
            refusing_window_count: 0,
        }
    }

    pub fn get_seconds(&self) -> f64 {
        self.seconds
    }

    pub fn record_refusal(&mut self) {
        self.window.has_refusal = true;
    }

    /// Records `read_count` reads that typically waited for `delay_seconds`.
    pub fn record_reads(&mut self, now: Instant, read_count: f64, delay_seconds: f64) {
        self.window.read_count += read_count;
        self.window.delay_sum_seconds += read_count * delay_seconds;
        let duration = now - self.window_start;
        if duration >= WINDOW_DURATION && self.window.read_count > 0.0 {
            self.window_start = now;
            self.finish_window(duration.as_secs_f64());
        }
    }

    fn finish_window(&mut self, window_seconds: f64) {
        let Window { read_count, delay_sum_seconds, has_refusal } =
            std::mem::take(&mut self.window);
        let delay_seconds = delay_sum_seconds / read_count;
        let reads_per_second = read_count / window_seconds;
        let decay_factor = (-window_seconds / PEAK_DECAY_SECONDS).exp();
        self.peak_reads_per_second =
            reads_per_second.max(self.peak_reads_per_second * decay_factor);

        self.refusing_window_count = if has_refusal { self.refusing_window_count + 1 } else { 0 };
        let is_overloaded = self.refusing_window_count >= MAX_REFUSING_WINDOW_COUNT;
        self.seconds = if is_overloaded { 0.0 } else { self.seconds.min(delay_seconds) };

        let is_candidate = has_refusal
            && reads_per_second < SATURATED_RATE_SHARE * self.peak_reads_per_second
            && delay_sum_seconds / window_seconds <= self.max_queue_length;
        let candidate_seconds = if is_candidate { delay_seconds } else { 0.0 };
        let confirmed_seconds = candidate_seconds.min(self.candidate_seconds);
        self.candidate_seconds = candidate_seconds;
        if confirmed_seconds > self.seconds {
            (self.seconds, self.refusing_window_count) = (confirmed_seconds, 0);
            // If the capacity has fallen instead, the rate does not recover, so this is not repeated.
            self.peak_reads_per_second = reads_per_second;
        }
    }
}
