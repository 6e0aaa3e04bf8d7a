//! A token bucket whose rate keeps a queue at its target.
//!
//! The *pressure* is the queue's size divided by that target. The limit is the recent rate of admissions divided by
//! the pressure, so it needs no configured capacity. There is no limit until the pressure has stayed above 1.

use std::time::Duration;

use tokio::time::Instant;

/// The limit starts at this score, which rises while the pressure exceeds 1 and falls otherwise.
const ACTIVATION_SCORE: f64 = 40.0;
const SCORE_PER_SECOND: f64 = 20.0;
/// The most that one update adds, so that a single stall starts no limit.
const MAX_SCORE_INCREMENT: f64 = 8.0;
/// An update whose pressure is at most 1 subtracts this.
const SCORE_DECREMENT: f64 = 4.0;
/// The limit ends after this long without a pressure above [`DEACTIVATION_PRESSURE`].
const DEACTIVATION_DELAY: Duration = Duration::from_secs(4);
/// An active limit keeps the pressure near 1, and can keep it just below.
const DEACTIVATION_PRESSURE: f64 = 0.75;
/// The time constant of the mean rate of admissions.
const MEAN_RATE_SECONDS: f64 = 1.0;
/// Bounds the limit to 4 times the mean rate.
const MIN_PRESSURE: f64 = 0.25;
const BURST_SECONDS: f64 = 0.05;
const MIN_BURST_COUNT: f64 = 8.0;

pub(crate) struct AdaptiveRate {
    min_rate: f64,
    mean_rate: f64,
    /// Since the last update.
    admission_count: f64,
    score: f64,
    /// Since the score was 0.
    max_pressure: f64,
    /// Admissions per second.
    limit: Option<f64>,
    deactivation_time: Instant,
    token_count: f64,
    refill_time: Instant,
}

impl AdaptiveRate {
    pub fn new(min_rate: f64, now: Instant) -> Self {
        Self {
            min_rate,
            mean_rate: 0.0,
            admission_count: 0.0,
            score: 0.0,
            max_pressure: 0.0,
            limit: None,
            deactivation_time: now,
            token_count: 0.0,
            refill_time: now,
        }
    }

    pub fn has_pressure(&self) -> bool {
        self.score > 0.0 || self.limit.is_some()
    }

    /// Returns whether an arrival finds a token beyond `reserved_share` of the bucket.
    pub fn check_arrival(&mut self, now: Instant, reserved_share: f64) -> bool {
        let Some(limit) = self.limit else { return true };
        let burst_count = (self.mean_rate * BURST_SECONDS).max(MIN_BURST_COUNT);
        let seconds = (now - std::mem::replace(&mut self.refill_time, now)).as_secs_f64();
        self.token_count = (self.token_count + seconds * limit).min(1.0 + burst_count);
        self.token_count >= 1.0 + reserved_share * burst_count
    }

    pub fn record_admission(&mut self) {
        self.admission_count += 1.0;
        self.token_count = (self.token_count - 1.0).max(0.0);
    }

    /// `pressure` describes the `seconds` since the last update.
    pub fn update_limit(&mut self, now: Instant, seconds: f64, pressure: f64) {
        let rate = std::mem::take(&mut self.admission_count) / seconds;
        self.mean_rate += (rate - self.mean_rate) * (seconds / MEAN_RATE_SECONDS).min(1.0);
        if pressure > 1.0 {
            // The backlog of an overload grows, whereas that of a stall shrinks.
            let growth_score = if pressure > self.max_pressure { pressure } else { 0.0 };
            self.score += growth_score.max(seconds * SCORE_PER_SECOND).min(MAX_SCORE_INCREMENT);
            self.max_pressure = self.max_pressure.max(pressure);
        } else {
            self.score = (self.score.min(ACTIVATION_SCORE) - SCORE_DECREMENT).max(0.0);
            self.max_pressure = if self.score > 0.0 { self.max_pressure } else { 0.0 };
        }
        if pressure > DEACTIVATION_PRESSURE {
            self.deactivation_time = now + DEACTIVATION_DELAY;
        }
        let is_active =
            self.score >= ACTIVATION_SCORE || self.limit.is_some() && now < self.deactivation_time;
        self.limit =
            is_active.then(|| (self.mean_rate / pressure.max(MIN_PRESSURE)).max(self.min_rate));
    }
}
