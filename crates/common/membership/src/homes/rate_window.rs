//! Counts the events of each key in the last half second to second.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

const INTERVAL: Duration = Duration::from_millis(500);

/// Each pair of counts is that of the current interval and of the previous one.
pub(super) struct RateWindow {
    interval_start: Instant,
    counts: FxHashMap<u64, [u32; 2]>,
}

impl Default for RateWindow {
    fn default() -> Self {
        Self { interval_start: Instant::now(), counts: FxHashMap::default() }
    }
}

impl RateWindow {
    /// Returns the count of `key`, including this event.
    pub fn add_event(&mut self, key: u64) -> u32 {
        self.advance_interval();
        let counts = self.counts.entry(key).or_default();
        counts[0] += 1;
        counts[0] + counts[1]
    }

    pub fn get_count(&mut self, key: u64) -> u32 {
        self.advance_interval();
        self.counts.get(&key).map_or(0, |counts| counts[0] + counts[1])
    }

    fn advance_interval(&mut self) {
        let elapsed = self.interval_start.elapsed();
        if elapsed < INTERVAL {
            return;
        }
        self.interval_start += elapsed;
        let shift_counts = |counts: &mut [u32; 2]| {
            *counts = [0, if elapsed < 2 * INTERVAL { counts[0] } else { 0 }];
            counts[1] > 0
        };
        self.counts.retain(|_, counts| shift_counts(counts));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn count_the_events_of_two_intervals() {
        let mut window = RateWindow::default();
        assert_eq!([1, 1, 2].map(|key| window.add_event(key)), [1, 2, 1]);
        tokio::time::advance(INTERVAL).await;
        assert_eq!(window.add_event(1), 3);
        assert_eq!([1, 2, 3].map(|key| window.get_count(key)), [3, 1, 0]);
        tokio::time::advance(INTERVAL * 2).await;
        assert_eq!([1, 2].map(|key| window.get_count(key)), [0, 0]);
        assert!(window.counts.is_empty());
    }
}
