//! Limits the rate of background work.
//!
//! A segment's replicas flush and merge it at the same time, so a read cannot avoid the resulting burst. The limit
//! therefore starts low, and reaches its maximum after about two seconds of sustained work.

use std::time::Duration;

use pagefork_scheduler::TokenBucket;
use parking_lot::Mutex;
use tokio::time::{self, Instant};

/// Unused time accumulates up to this much, so that small steps need no timer.
pub(crate) const BURST_DURATION: Duration = Duration::from_millis(5);
/// After an idle period, the limit is this fraction of its maximum.
const INITIAL_RATE_DIVISOR: u64 = 4;
/// Between those bounds, the limit is this multiple of the recent mean rate.
const MEAN_RATE_FACTOR: f64 = 3.0;
/// The time constant of that mean.
const MEAN_RATE_SECONDS: f64 = 2.0;

/// The limit on one kind of background work.
pub(crate) struct Pacer(Mutex<PacerState>);

struct PacerState {
    max_bytes_per_second: u64,
    mean_bytes_per_second: f64,
    update_time: Instant,
    bucket: TokenBucket,
}

impl Pacer {
    pub fn new(max_bytes_per_second: u64) -> Self {
        let update_time = Instant::now();
        let bucket = TokenBucket::new(max_bytes_per_second, BURST_DURATION, update_time);
        Self(Mutex::new(PacerState {
            max_bytes_per_second,
            mean_bytes_per_second: 0.0,
            update_time,
            bucket,
        }))
    }

    /// Accounts for `bytes` of finished work, and waits if that exceeds the rate.
    pub async fn pay_for_bytes(&self, bytes: u64) {
        let delay = self.0.lock().charge_bytes(bytes, Instant::now());
        if !delay.is_zero() {
            time::sleep(delay).await;
        }
    }
}

impl PacerState {
    /// Returns the time until `bytes` are paid for.
    fn charge_bytes(&mut self, bytes: u64, now: Instant) -> Duration {
        let seconds = (now - std::mem::replace(&mut self.update_time, now)).as_secs_f64();
        self.mean_bytes_per_second *= (-seconds / MEAN_RATE_SECONDS).exp();
        self.mean_bytes_per_second += bytes as f64 / MEAN_RATE_SECONDS;
        let min_rate = self.max_bytes_per_second.div_ceil(INITIAL_RATE_DIVISOR);
        let rate = (self.mean_bytes_per_second * MEAN_RATE_FACTOR) as u64;
        self.bucket.set_rate(rate.clamp(min_rate, self.max_bytes_per_second), now);
        self.bucket.consume_tokens(bytes, now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reach_the_maximum_rate_only_under_sustained_work() {
        const STEP_BYTES: u64 = 1 << 20;
        let mut state = Pacer::new(400 * STEP_BYTES).0.into_inner();
        let mut now = state.update_time;
        for _ in 0..2 {
            let step_counts = [500, 2500, 500].map(|millis| {
                let (end_time, mut step_count) = (now + Duration::from_millis(millis), 0);
                while now < end_time {
                    now += state.charge_bytes(STEP_BYTES, now);
                    step_count += 1;
                }
                step_count
            });
            assert!(matches!(step_counts, [50..=52, _, 200..=202]), "{step_counts:?}");
            now += Duration::from_secs(15);
        }
    }
}
