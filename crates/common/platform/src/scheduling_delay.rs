//! Measures how long a runtime's tasks wait for a CPU.
//!
//! Unlike the process's CPU time, the lateness of timers includes the kernel's work and stolen time.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{self, Instant};

const PROBE_INTERVAL: Duration = Duration::from_millis(7);
const PROBES_PER_MEASUREMENT: u32 = 20;
/// A timer is this late on an idle node.
const TIMER_SLACK: Duration = Duration::from_micros(1250);
/// Bounds the weight of a single stall.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(8);

#[derive(Default)]
pub struct SchedulingDelay(Arc<Mutex<Duration>>);

impl SchedulingDelay {
    /// Returns the moving average of the completed measurements.
    pub fn get_average(&self) -> Duration {
        *self.0.lock()
    }

    /// Spawns a task that takes about 160 ms.
    pub fn start_measurement(&self) {
        let average_delay = self.0.clone();
        tokio::spawn(async move {
            let mut total_delay = Duration::ZERO;
            for _ in 0..PROBES_PER_MEASUREMENT {
                let deadline = Instant::now() + PROBE_INTERVAL;
                time::sleep_until(deadline).await;
                total_delay += deadline.elapsed().min(MAX_PROBE_DELAY);
            }
            let delay = (total_delay / PROBES_PER_MEASUREMENT).saturating_sub(TIMER_SLACK);
            let mut average_delay = average_delay.lock();
            *average_delay = (*average_delay * 3 + delay) / 4;
        });
    }
}
