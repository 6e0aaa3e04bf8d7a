//! Chooses the interval at which a query node that is short of CPU sends batches, whether or not the leader is.
//!
//! A paced batch has the records and lookups of a whole interval, and its entry confirms the lookups, so it saves
//! the node packets. See journal/measurements/scale-out.md.

use std::time::Duration;

use pagefork_platform::SchedulingDelay;
use tokio::time::Instant;

const WINDOW_DURATION: Duration = Duration::from_millis(250);
/// Timers have a resolution of 1 ms, so a shorter interval would add more latency than it specifies.
const MIN_INTERVAL: Duration = Duration::from_millis(3);
const MAX_INTERVAL: Duration = Duration::from_millis(10);
const INTERVAL_PER_SCHEDULING_DELAY: u32 = 16;
/// Keeps the wait proportional to the network's own latency. A round trip under 0.75 ms is never paced.
const MAX_INTERVAL_PER_ROUND_TRIP: u32 = 4;
/// Such a round trip prevents pacing for this long. Under load, a single window may have none, and paced windows
/// rarely do, because their batches wait for a sync.
const SHORT_ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(60);
const MIN_REQUESTS_PER_SECOND: f64 = 300.0;
/// A single client has no request to share a batch with, so an interval would only slow it.
const MIN_CONCURRENT_REQUEST_COUNT: u32 = 2;

pub(crate) struct SenderPacing {
    scheduling_delay: SchedulingDelay,
    window: LoadWindow,
    short_round_trip_time: Option<Instant>,
    /// The result of the previous window.
    interval: Option<Duration>,
}

struct LoadWindow {
    start_time: Instant,
    request_count: u32,
    /// The sum over those requests.
    total_latency: Duration,
    min_latency: Duration,
}

impl LoadWindow {
    fn new(start_time: Instant) -> Self {
        Self {
            start_time,
            request_count: 0,
            total_latency: Duration::ZERO,
            min_latency: MAX_INTERVAL,
        }
    }

    fn add_batch(&mut self, request_count: u32, latency: Duration) {
        self.request_count += request_count;
        self.total_latency += latency * request_count;
        self.min_latency = self.min_latency.min(latency);
    }

    /// Returns `None` if the window's requests are not worth pacing.
    fn compute_max_interval(&self, now: Instant) -> Option<Duration> {
        let duration = now - self.start_time;
        let is_busy = f64::from(self.request_count)
            >= MIN_REQUESTS_PER_SECOND * duration.as_secs_f64()
            && self.total_latency >= duration * MIN_CONCURRENT_REQUEST_COUNT;
        let interval = MAX_INTERVAL.min(self.min_latency * MAX_INTERVAL_PER_ROUND_TRIP);
        (is_busy && interval >= MIN_INTERVAL).then_some(interval)
    }
}

impl SenderPacing {
    pub fn new(now: Instant) -> Self {
        Self {
            scheduling_delay: SchedulingDelay::default(),
            window: LoadWindow::new(now),
            short_round_trip_time: None,
            interval: None,
        }
    }

    /// Counts a batch that was answered after `latency`. Returns the interval, or `None` if batches should not wait.
    pub fn record_batch(
        &mut self,
        request_count: u32,
        latency: Duration,
        now: Instant,
    ) -> Option<Duration> {
        self.window.add_batch(request_count, latency);
        if latency * MAX_INTERVAL_PER_ROUND_TRIP < MIN_INTERVAL {
            self.short_round_trip_time = Some(now);
        }
        if now - self.window.start_time >= WINDOW_DURATION {
            let is_leader_distant = self
                .short_round_trip_time
                .is_none_or(|time| now - time >= SHORT_ROUND_TRIP_LIFETIME);
            let max_interval = self.window.compute_max_interval(now).filter(|_| is_leader_distant);
            let interval = max_interval.map(|max_interval| {
                self.scheduling_delay.start_measurement();
                max_interval
                    .min(self.scheduling_delay.get_average() * INTERVAL_PER_SCHEDULING_DELAY)
            });
            self.interval = interval.filter(|&interval| interval >= MIN_INTERVAL);
            self.window = LoadWindow::new(now);
        }
        self.interval
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pace_only_frequent_concurrent_requests_to_a_distant_leader() {
        let compute_interval_millis = |request_count, latency_micros| {
            let mut window = LoadWindow::new(Instant::now());
            window.add_batch(request_count, Duration::from_micros(latency_micros));
            let interval = window.compute_max_interval(window.start_time + WINDOW_DURATION);
            interval.map(|interval| interval.as_millis())
        };
        assert_eq!(compute_interval_millis(200, 3000), Some(10));
        assert_eq!(compute_interval_millis(1000, 1000), Some(4));
        assert_eq!(compute_interval_millis(100_000, 500), None);
        assert_eq!(compute_interval_millis(250, 1000), None);
        assert_eq!(compute_interval_millis(20, 100_000), None);
    }

    /// Records batches of 3 ms for `seconds`, while timers fire only every `step_millis`. Returns the last interval.
    async fn record_batches(
        pacing: &mut SenderPacing,
        step_millis: u64,
        seconds: u64,
    ) -> Option<Duration> {
        let mut interval = None;
        for _ in 0..seconds * 1000 / step_millis {
            tokio::time::advance(Duration::from_millis(step_millis)).await;
            tokio::task::yield_now().await;
            interval = pacing.record_batch(10, Duration::from_millis(3), Instant::now());
        }
        interval
    }

    #[tokio::test(start_paused = true)]
    async fn pace_only_while_timers_are_late() {
        let mut pacing = SenderPacing::new(Instant::now());
        for (step_millis, expected_interval) in [(1, None), (10, Some(MAX_INTERVAL)), (1, None)] {
            let interval = record_batches(&mut pacing, step_millis, 5).await;
            assert_eq!(interval, expected_interval, "step_millis={step_millis}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn pace_nothing_for_a_minute_after_a_short_round_trip() {
        let mut pacing = SenderPacing::new(Instant::now());
        pacing.record_batch(1, Duration::from_micros(300), Instant::now());
        assert_eq!(record_batches(&mut pacing, 10, 55).await, None);
        assert_eq!(record_batches(&mut pacing, 10, 10).await, Some(MAX_INTERVAL));
    }
}
