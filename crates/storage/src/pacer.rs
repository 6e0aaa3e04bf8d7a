//! Runs blocking jobs in steps, at a bounded rate.

use std::time::Duration;

use pagefork_layers::Job;
use pagefork_platform::Environment;
use pagefork_types::Result;
use parking_lot::Mutex;
use tokio::time::{self, Instant};

/// Unused time accumulates up to this much, so that small steps need no timer.
const BURST_DURATION: Duration = Duration::from_millis(5);

pub(crate) struct Pacer {
    bytes_per_second: u64,
    /// The time at which the work so far is paid for.
    paid_until: Mutex<Instant>,
}

impl Pacer {
    pub fn new(bytes_per_second: u64) -> Self {
        assert!(bytes_per_second > 0, "bytes_per_second must not be 0");
        Self { bytes_per_second, paid_until: Mutex::new(Instant::now()) }
    }

    /// Accounts for `bytes` of finished work, and waits if that exceeds the rate.
    pub async fn pay_for_bytes(&self, bytes: u64) {
        let duration = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
        let now = Instant::now();
        let paid_until = {
            let mut paid_until = self.paid_until.lock();
            *paid_until = now.max(*paid_until) + duration;
            *paid_until
        };
        if paid_until > now + BURST_DURATION {
            time::sleep_until(paid_until - BURST_DURATION).await;
        }
    }

    /// Returns the finished job.
    pub async fn run_job<J: Job>(&self, environment: &Environment, mut job: J) -> Result<J> {
        loop {
            let progress;
            let run_step = move || job.run_step().map(|progress| (job, progress));
            (job, progress) = environment.run_blocking(run_step).await?;
            self.pay_for_bytes(progress.cost_bytes).await;
            if progress.is_finished {
                return Ok(job);
            }
        }
    }
}
