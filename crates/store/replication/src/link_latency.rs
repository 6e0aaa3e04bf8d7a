//! The recent probes of the link to one peer.
//!
//! A sample is the time from a tick until the response to a probe that was sent at or after it. It thus includes
//! the link's delay, retransmissions, and the time for which either node did not run.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// It does not divide the usual period of a CPU quota, 100 ms, so the ticks meet every phase of that period.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_millis(90);
/// Applies after a late response. More packets reveal a lossy link sooner.
const SHORT_PROBE_INTERVAL: Duration = Duration::from_millis(30);
const SAMPLE_COUNT: usize = 15;
/// A response is late if it takes this much longer than the fastest. TCP retransmits a lone packet after 200 ms.
const MIN_LATENESS: Duration = Duration::from_millis(150);
/// A report that is older may predate a fault that affects all nodes.
const MAX_REPORT_AGE: Duration = Duration::from_millis(300);

/// What a follower expects as leader.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LeaderEstimate {
    pub latency: Duration,
    /// The node is in a `SlowPeriod`, and `latency` is at least the one that it had as leader.
    pub was_slow_leader: bool,
}

/// Selects a sample by its index in ascending order.
#[derive(Clone, Copy)]
pub(crate) enum Percentile {
    /// A single stall raises it only if it exceeds the election timeout.
    P65 = 9,
    /// It rises before `P65` does, and after fewer losses.
    P85 = 12,
}

#[derive(Default)]
pub(crate) struct Link {
    /// The send and response times of the successful probes, from the last that precedes the samples.
    probes: VecDeque<(Instant, Instant)>,
    /// From the last response. See `ProbeLatency`.
    estimates: BTreeMap<u32, LeaderEstimate>,
}

impl Link {
    pub fn record_response(
        &mut self,
        send_time: Instant,
        estimates: BTreeMap<u32, LeaderEstimate>,
    ) {
        let is_old = |probe: &(Instant, Instant)| {
            probe.0 + PROBE_INTERVAL * SAMPLE_COUNT as u32 <= send_time
        };
        while self.probes.get(1).is_some_and(is_old) {
            self.probes.pop_front();
        }
        self.probes.push_back((send_time, Instant::now()));
        self.estimates = estimates;
    }

    pub fn get_probe_interval(&self) -> Duration {
        let durations =
            self.probes.iter().map(|&(send_time, response_time)| response_time - send_time);
        match durations.clone().max().zip(durations.min()) {
            Some((max, min)) if max >= min + MIN_LATENESS => SHORT_PROBE_INTERVAL,
            _ => PROBE_INTERVAL,
        }
    }

    pub fn get_recent_estimate(&self, group_id: u32) -> Option<LeaderEstimate> {
        self.probes
            .back()
            .filter(|(_, response_time)| response_time.elapsed() <= MAX_REPORT_AGE)?;
        self.estimates.get(&group_id).copied()
    }

    /// Returns `None` if no probe precedes the samples. A sample without a response counts until `now`.
    pub fn compute_latency(
        &self,
        last_tick: Instant,
        now: Instant,
        percentile: Percentile,
    ) -> Option<Duration> {
        let first_tick = last_tick.checked_sub(PROBE_INTERVAL * (SAMPLE_COUNT as u32 - 1))?;
        if self.probes.front()?.0 > first_tick + PROBE_INTERVAL {
            return None;
        }
        let mut samples: [_; SAMPLE_COUNT] = std::array::from_fn(|index| {
            let tick = first_tick + PROBE_INTERVAL * index as u32;
            let probe = self.probes.iter().find(|(send_time, _)| *send_time >= tick);
            probe.map_or(now, |(_, response_time)| *response_time) - tick
        });
        Some(*samples.select_nth_unstable(percentile as usize).1)
    }
}
