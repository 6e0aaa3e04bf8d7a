//! Chooses the interval at which query nodes send batches to a busy leader.
//!
//! An interval adds latency, so it grows with the delay that tasks already have on this node. Its bound grows
//! with the number of nodes that send records, because a leader's cost follows its packets. Reads do not
//! count, because an interval slows clients that each wait for their previous read.

use std::time::Duration;

use pagefork_platform::SchedulingDelay;
use pagefork_protocol::batch::BatchSchedule;
use pagefork_types::PartitionId;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;

use crate::config::LogConfig;

const WINDOW_DURATION: Duration = Duration::from_millis(250);
/// Timers have a resolution of 1 ms, so senders cannot keep a shorter common interval.
const MIN_INTERVAL: Duration = Duration::from_millis(3);
const MAX_INTERVAL: Duration = Duration::from_millis(20);
const INTERVAL_PER_SCHEDULING_DELAY: u32 = 8;

pub(crate) struct BatchPacing {
    interval_per_sender: Duration,
    min_records_per_second: f64,
    min_scheduling_delay: Duration,
    /// Measured only while a partition could get a schedule.
    scheduling_delay: SchedulingDelay,
    start_time: Instant,
    windows: Mutex<FxHashMap<PartitionId, LoadWindow>>,
}

struct LoadWindow {
    start_time: Instant,
    sender_ids: FxHashSet<u64>,
    record_count: usize,
    /// The result of the previous window.
    interval: Option<Duration>,
}

impl LoadWindow {
    fn new(start_time: Instant, interval: Option<Duration>) -> Self {
        Self { start_time, sender_ids: FxHashSet::default(), record_count: 0, interval }
    }
}

impl BatchPacing {
    pub fn new(config: &LogConfig, worker_count: usize) -> Self {
        Self {
            interval_per_sender: config.batch_interval_per_sender / worker_count as u32,
            min_records_per_second: config.min_paced_records_per_second.into(),
            min_scheduling_delay: config.min_scheduling_delay,
            scheduling_delay: SchedulingDelay::default(),
            start_time: Instant::now(),
            windows: Mutex::default(),
        }
    }

    /// Returns the partition's interval, or `None` if senders should not wait.
    pub fn record_batch(
        &self,
        partition_id: PartitionId,
        sender_id: u64,
        record_count: usize,
        now: Instant,
    ) -> Option<Duration> {
        let mut windows = self.windows.lock();
        let window = windows.entry(partition_id).or_insert_with(|| LoadWindow::new(now, None));
        let duration = now - window.start_time;
        if duration >= WINDOW_DURATION {
            let is_busy =
                window.record_count as f64 >= self.min_records_per_second * duration.as_secs_f64();
            let max_interval =
                self.interval_per_sender * window.sender_ids.len().saturating_sub(1) as u32;
            if is_busy && max_interval >= MIN_INTERVAL {
                self.scheduling_delay.start_measurement();
            }
            let delay = self.min_scheduling_delay.max(self.scheduling_delay.get_average());
            let interval =
                (delay * INTERVAL_PER_SCHEDULING_DELAY).min(max_interval).min(MAX_INTERVAL);
            *window =
                LoadWindow::new(now, (is_busy && interval >= MIN_INTERVAL).then_some(interval));
        }
        if record_count > 0 {
            window.record_count += record_count;
            window.sender_ids.insert(sender_id);
        }
        window.interval
    }

    pub fn create_schedule(&self, interval: Duration, now: Instant) -> BatchSchedule {
        let phase_nanos = (now - self.start_time).as_nanos() % interval.as_nanos();
        BatchSchedule { interval, next_delay: interval - Duration::from_nanos(phase_nanos as u64) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn pace_only_many_senders_of_many_records_on_a_delayed_node() {
        let compute_interval_millis = |worker_count, sender_count, record_count, delay_millis| {
            let min_scheduling_delay = Duration::from_millis(delay_millis);
            let config = LogConfig { min_scheduling_delay, ..LogConfig::default() };
            let (pacing, now) = (BatchPacing::new(&config, worker_count), Instant::now());
            for sender_id in 0..sender_count {
                assert_eq!(pacing.record_batch(PartitionId(1), sender_id, record_count, now), None);
            }
            let interval = pacing.record_batch(PartitionId(1), 0, 0, now + WINDOW_DURATION);
            assert_eq!(pacing.record_batch(PartitionId(1), 0, 0, now + WINDOW_DURATION * 2), None);
            interval.map(|interval| interval.as_millis())
        };
        assert_eq!(compute_interval_millis(1, 2, 10_000, 5), None);
        assert_eq!(compute_interval_millis(1, 25, 1, 5), None);
        assert_eq!(compute_interval_millis(1, 25, 100, 0), None);
        assert_eq!(compute_interval_millis(1, 25, 100, 1), Some(8));
        assert_eq!(compute_interval_millis(1, 6, 100, 5), Some(10));
        assert_eq!(compute_interval_millis(1, 25, 100, 5), Some(20));
        assert_eq!(compute_interval_millis(4, 25, 100, 5), Some(12));
    }
}
