//! Bounds the messages that a node exchanges with many busy peers. A message costs about the same
//! whatever it carries, so each peer then sends fewer and larger ones. See journal/separate-machines.md.

use std::time::Duration;

use pagefork_protocol::lookup::SendSchedule;
use parking_lot::Mutex;
use tokio::{runtime::Handle, time::Instant};

/// Each of the node's threads is to handle one batch in this time.
const BATCH_PERIOD: Duration = Duration::from_micros(500);
/// Up to this interval, waiting for the previous response paces a peer enough.
const MIN_INTERVAL: Duration = Duration::from_millis(2);
const MAX_INTERVAL: Duration = Duration::from_millis(10);
const WINDOW: Duration = Duration::from_millis(200);

/// Counts the busy peers without identifying them: each reports the time since its previous batch, so
/// the reports of a window add up to the window once for each.
#[derive(Default)]
pub(crate) struct Pacer(Mutex<PacerState>);

#[derive(Default)]
struct PacerState {
    start: Option<Instant>,
    window_start: Option<Instant>,
    reported_time: Duration,
    interval: Duration,
}

impl Pacer {
    /// All peers get the same send times, so that their records share an entry and a wake-up.
    pub fn record_batch(&self, time_since_previous: Duration) -> Option<SendSchedule> {
        static PERIOD: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| {
            std::env::var("PF_PERIOD").map_or(4, |it| it.parse().unwrap())
        });
        static MAX: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| {
            std::env::var("PF_MAX").map_or(10, |it| it.parse().unwrap())
        });
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        // A peer that sends less often than any pacing would make it counts as a part of a peer.
        state.reported_time += time_since_previous.min(2 * MAX_INTERVAL);
        let window = now - *state.window_start.get_or_insert(now);
        if window >= WINDOW {
            let peer_count = std::mem::take(&mut state.reported_time).div_duration_f64(window);
            let thread_count = Handle::current().metrics().num_workers() as f64;
            let interval = (BATCH_PERIOD * *PERIOD / 2)
                .mul_f64(peer_count / thread_count)
                .min(MAX_INTERVAL * *MAX / 10);
            // Timers have a resolution of a millisecond.
            state.interval =
                Duration::from_millis((interval.as_secs_f64() * 1000.0).round() as u64);
            state.window_start = Some(now);
        }
        let (interval, start) = (state.interval, *state.start.get_or_insert(now));
        let schedule = SendSchedule { delay: Duration::ZERO, interval };
        (interval > MIN_INTERVAL)
            .then(|| SendSchedule { delay: schedule.get_wait(now - start), interval })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pace_only_many_busy_peers() {
        let pacer = Pacer::default();
        // One fast peer, busy peers of any speed, too many of them, and many idle ones.
        for (peer_count, period_ms, expected_ms) in
            [(1, 1, 0), (12, 1, 6), (12, 10, 6), (50, 10, 10), (10, 100, 0)]
        {
            let (period, mut schedule) = (Duration::from_millis(period_ms), None);
            for _ in 0..1000 / period_ms {
                tokio::time::advance(period).await;
                (0..peer_count).for_each(|_| schedule = pacer.record_batch(period));
            }
            let interval_ms = schedule.map_or(0, |it| it.interval.as_millis());
            assert_eq!(interval_ms, expected_ms, "peer_count={peer_count} period={period:?}");
        }
    }
}
