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
const SAMPLE_COUNT: usize = 15;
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
    /// The send and response times of the last `SAMPLE_COUNT` successful probes.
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
        if self.probes.len() == SAMPLE_COUNT {
            self.probes.pop_front();
        }
        self.probes.push_back((send_time, Instant::now()));
        self.estimates = estimates;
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
