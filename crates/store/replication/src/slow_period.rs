//! Keeps a node that was a slow leader from leading again at once.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Each slow period is `SLOW_PERIOD_FACTOR` times as long as the previous one, unless that ended
/// `MAX_SLOW_PERIOD` ago.
const MIN_SLOW_PERIOD: Duration = Duration::from_secs(10);
const MAX_SLOW_PERIOD: Duration = Duration::from_secs(600);
const SLOW_PERIOD_FACTOR: u32 = 4;

/// The time after a node's handover. A node can be slow because it leads, so during that time it reports the
/// latency that it had as leader. A load that makes every leader slow therefore moves only rarely.
#[derive(Default)]
pub(crate) struct SlowPeriod(Mutex<Option<SlowPeriodState>>);

struct SlowPeriodState {
    duration: Duration,
    end_time: Instant,
    latency: Duration,
}

impl SlowPeriod {
    pub fn get_remembered_latency(&self) -> Option<Duration> {
        let state = self.0.lock();
        state.as_ref().filter(|it| Instant::now() < it.end_time).map(|it| it.latency)
    }

    /// Starts a period unless one is running.
    pub fn record_handover(&self, latency: Duration) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let duration = match state.take_if(|it| it.end_time <= now) {
            Some(previous) if now - previous.end_time < MAX_SLOW_PERIOD => {
                (previous.duration * SLOW_PERIOD_FACTOR).min(MAX_SLOW_PERIOD)
            }
            _ => MIN_SLOW_PERIOD,
        };
        state.get_or_insert(SlowPeriodState { duration, end_time: now + duration, latency });
    }
}
