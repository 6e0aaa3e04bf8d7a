//! The timeout of a run, and polling with a timeout.

use std::time::Duration;

use pagefork_types::Result;
use tokio::time::{self, Instant};

/// Ends a run in which an operation never completes.
pub const RUN_TIMEOUT: Duration = Duration::from_secs(1200);

/// Longer than a stage's timeout, a lease and the grace period together.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Polls `check` in virtual time, and panics with its last error after a timeout.
pub async fn wait_until<T, F: Future<Output = Result<T>>>(goal: &str, check: impl Fn() -> F) -> T {
    let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
    loop {
        match check().await {
            Ok(value) => return value,
            Err(error) => {
                assert!(Instant::now() < deadline, "timeout waiting until {goal}: {error:?}")
            }
        }
        time::sleep(POLL_INTERVAL).await;
    }
}
