//! Limits the rate of background work.

use std::time::Duration;

use pagefork_scheduler::TokenBucket;
use parking_lot::Mutex;
use tokio::time::{self, Instant};

/// Unused time accumulates up to this much, so that small steps need no timer.
pub(crate) const BURST_DURATION: Duration = Duration::from_millis(5);

/// The fixed limit on one kind of background work.
pub(crate) struct Pacer(Mutex<TokenBucket>);

impl Pacer {
    pub fn new(bytes_per_second: u64) -> Self {
        Self(Mutex::new(TokenBucket::new(bytes_per_second, BURST_DURATION, Instant::now())))
    }

    /// Accounts for `bytes` of finished work, and waits if that exceeds the rate.
    pub async fn pay_for_bytes(&self, bytes: u64) {
        let delay = self.0.lock().consume_tokens(bytes, Instant::now());
        if !delay.is_zero() {
            time::sleep(delay).await;
        }
    }
}
