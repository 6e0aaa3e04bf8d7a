//! Spaces the batches of small records that one storage node receives.
//!
//! Waking a storage node costs more than applying a record, and a read needs a record only if it misses
//! the cache on a page that has just changed. Such a read ends the pause with a `RequestDelivery`.

use std::time::Duration;

use tokio::time::Instant;

/// The average time between batches under sustained load.
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// After an idle period, this many batches are sent without a pause.
const BURST_BATCH_COUNT: u32 = 16;
/// This many bytes of unsent records end a pause, so a bulk load is not delayed.
pub(super) const MAX_DELAYED_BYTES: usize = 48 * 1024;

pub(super) struct DeliveryPacing {
    /// The time at which a whole burst is available again.
    refill_time: Instant,
}

impl DeliveryPacing {
    pub fn new(now: Instant) -> Self {
        Self { refill_time: now }
    }

    /// Returns the end of the pause that follows a batch at `now`.
    pub fn record_batch(&mut self, now: Instant) -> Instant {
        let burst_duration = BATCH_INTERVAL * BURST_BATCH_COUNT;
        self.refill_time = self.refill_time.clamp(now, now + burst_duration) + BATCH_INTERVAL;
        now + (self.refill_time - now).saturating_sub(burst_duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_for_at_most_one_interval_and_only_after_a_burst() {
        let now = Instant::now();
        let mut pacing = DeliveryPacing::new(now);
        (0..BURST_BATCH_COUNT).for_each(|_| assert_eq!(pacing.record_batch(now), now));
        (0..100).for_each(|_| assert_eq!(pacing.record_batch(now), now + BATCH_INTERVAL));
        let later_time = now + BATCH_INTERVAL * 2;
        assert_eq!(pacing.record_batch(later_time), later_time);
    }
}
