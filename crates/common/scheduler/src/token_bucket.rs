//! A token bucket whose balance can be negative, so that a cost may be charged after the work, and
//! may exceed the burst.

use std::time::Duration;

use tokio::time::Instant;

/// Bounds a delay, so that adding one to an `Instant` cannot overflow.
const MAX_DELAY_SECONDS: f64 = 1e9;

#[derive(Clone, Debug)]
pub struct TokenBucket {
    tokens_per_second: f64,
    burst_seconds: f64,
    /// At most `tokens_per_second * burst_seconds`.
    balance: f64,
    updated_at: Instant,
}

impl TokenBucket {
    /// Creates a full bucket that holds the tokens of `burst_duration`.
    pub fn new(tokens_per_second: u64, burst_duration: Duration, now: Instant) -> Self {
        assert!(tokens_per_second > 0, "tokens_per_second must not be 0");
        let tokens_per_second = tokens_per_second as f64;
        let burst_seconds = burst_duration.as_secs_f64();
        let balance = tokens_per_second * burst_seconds;
        Self { tokens_per_second, burst_seconds, balance, updated_at: now }
    }

    /// Returns the tokens per second.
    pub fn get_rate(&self) -> u64 {
        self.tokens_per_second as u64
    }

    /// Changes the rate. The balance is scaled, so that it is worth the same time as before, except
    /// that a higher rate repays a debt sooner.
    pub fn set_rate(&mut self, tokens_per_second: u64, now: Instant) {
        assert!(tokens_per_second > 0, "tokens_per_second must not be 0");
        let ratio = tokens_per_second as f64 / self.tokens_per_second;
        if self.get_balance(now) > 0.0 || ratio < 1.0 {
            self.balance *= ratio;
        }
        self.tokens_per_second = tokens_per_second as f64;
    }

    /// Returns the available tokens, or the debt as a negative number.
    pub fn get_balance(&mut self, now: Instant) -> f64 {
        if now > self.updated_at {
            self.add_tokens((now - self.updated_at).as_secs_f64() * self.tokens_per_second);
            self.updated_at = now;
        }
        self.balance
    }

    /// Replaces the balance, as far as the burst allows.
    pub fn set_balance(&mut self, balance: f64, now: Instant) {
        (self.balance, self.updated_at) = (0.0, now);
        self.add_tokens(balance);
    }

    /// Returns the time until the debt is repaid.
    pub fn get_delay(&mut self, now: Instant) -> Duration {
        let seconds = -self.get_balance(now) / self.tokens_per_second;
        if seconds > 0.0 {
            Duration::from_secs_f64(seconds.min(MAX_DELAY_SECONDS))
        } else {
            Duration::ZERO
        }
    }

    pub fn is_full(&mut self, now: Instant) -> bool {
        self.get_balance(now) >= self.tokens_per_second * self.burst_seconds
    }

    /// Subtracts `cost` unconditionally. Returns the time until the debt is repaid.
    pub fn consume_tokens(&mut self, cost: u64, now: Instant) -> Duration {
        self.balance = self.get_balance(now) - cost as f64;
        self.get_delay(now)
    }

    /// Subtracts `cost`, and returns how long the work must wait for the debt of earlier work. If
    /// that is longer than `max_delay`, subtracts nothing and returns it as the error.
    pub fn try_reserve(
        &mut self,
        cost: u64,
        max_delay: Duration,
        now: Instant,
    ) -> Result<Duration, Duration> {
        let delay = self.get_delay(now);
        if delay > max_delay {
            return Err(delay);
        }
        self.balance -= cost as f64;
        Ok(delay)
    }

    /// Returns tokens that were charged and not used.
    pub fn refund(&mut self, cost: u64) {
        self.add_tokens(cost as f64);
    }

    fn add_tokens(&mut self, token_count: f64) {
        self.balance =
            (self.balance + token_count).min(self.tokens_per_second * self.burst_seconds);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn admit_the_burst_and_the_rate_of_a_tenfold_load() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(100, SECOND, start);
        let admitted_count = (0..10_000)
            .map(|index| start + Duration::from_millis(index))
            .filter(|&now| bucket.try_reserve(1, Duration::ZERO, now).is_ok())
            .count();
        assert!((1099..=1101).contains(&admitted_count), "admitted_count={admitted_count}");
    }

    #[test]
    fn delay_later_work_after_a_cost_above_the_burst() {
        let now = Instant::now();
        let mut bucket = TokenBucket::new(100, SECOND, now);
        assert_eq!(bucket.try_reserve(400, SECOND, now), Ok(Duration::ZERO));
        assert_eq!(bucket.try_reserve(1, SECOND, now), Err(3 * SECOND));
        assert_eq!(bucket.try_reserve(100, SECOND, now + 2 * SECOND), Ok(SECOND));
        bucket.refund(1_000);
        assert_eq!(bucket.get_balance(now + 2 * SECOND), 100.0);
    }

    #[test]
    fn never_lengthen_a_delay_by_changing_the_rate() {
        let now = Instant::now();
        let mut bucket = TokenBucket::new(1_000, SECOND, now);
        assert_eq!(bucket.consume_tokens(3_000, now), 2 * SECOND);
        bucket.set_rate(250, now);
        assert_eq!(bucket.get_delay(now), 2 * SECOND);
        bucket.set_rate(500, now);
        assert_eq!(bucket.get_delay(now), SECOND);
    }
}
