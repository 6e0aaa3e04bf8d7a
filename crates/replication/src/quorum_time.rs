//! A time that the wall clocks of a majority have reached, so that one wrong clock cannot advance it.

use std::{collections::BTreeMap, time::Duration};

use pagefork_types::Timestamp;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::raft_types::{Membership, ReplicaId};

/// Keeps the drift of the monotonic clock from accumulating.
const MAX_APPLIED_TIME_AGE: Duration = Duration::from_secs(60);
/// A slower response would leave room for a clock that is ahead by the whole delay.
const MAX_REPORT_UNCERTAINTY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct PeerClocks {
    /// The wall clock that each follower last reported. It was read between the two instants, at which
    /// the request was sent and the response arrived.
    reports: Mutex<BTreeMap<ReplicaId, (Timestamp, [Instant; 2])>>,
    /// The time of an applied entry, and when it was applied.
    applied_time: Mutex<Option<(Timestamp, Instant)>>,
}

impl PeerClocks {
    pub fn record_time(&self, replica_id: ReplicaId, time: Timestamp, sent_at: Instant) {
        let now = Instant::now();
        let earliest_time = now - (now - sent_at).min(MAX_REPORT_UNCERTAINTY);
        self.reports.lock().insert(replica_id, (time, [earliest_time, now]));
    }

    pub fn record_applied_time(&self, time: Timestamp) {
        let mut applied_time = self.applied_time.lock();
        // Every entry is applied a little after its time, so following each one would accumulate that lag.
        if applied_time.is_none_or(|(previous_time, instant)| {
            let age = instant.elapsed();
            time > previous_time + age || age > MAX_APPLIED_TIME_AGE
        }) {
            *applied_time = Some((time, Instant::now()));
        }
    }

    /// Returns `own_time` unless the reports contradict it, so that a network delay does not date an
    /// entry before its request. Reports advance with the local monotonic clock. A voter without a
    /// report counts as zero.
    ///
    /// Slow and absent clocks can form a majority. An applied entry's time plus its age has certainly been
    /// reached too, so the result is at least that, as far as any one clock confirms it.
    pub fn compute_quorum_time(
        &self,
        membership: &Membership,
        own_id: ReplicaId,
        own_time: Timestamp,
    ) -> Timestamp {
        let (reports, now) = (self.reports.lock(), Instant::now());
        let [max_time, min_time] = [0, 1].map(|instant_index| {
            let estimate_time = |replica_id: &ReplicaId| match reports.get(replica_id) {
                _ if *replica_id == own_id => own_time,
                Some((time, instants)) => *time + now.duration_since(instants[instant_index]),
                None => Timestamp(0),
            };
            let majority_times = membership.get_joint_config().iter().filter_map(|voter_ids| {
                let mut times: Vec<_> = voter_ids.iter().map(estimate_time).collect();
                times.sort_unstable_by(|left, right| right.cmp(left));
                times.get(times.len() / 2).copied()
            });
            majority_times.min().unwrap_or_default()
        });
        let vouched_time =
            if (min_time..=max_time).contains(&own_time) { own_time } else { min_time };
        let Some((applied_time, applied_at)) = *self.applied_time.lock() else {
            return vouched_time;
        };
        let report_times = reports.values().map(|(time, [_, arrival])| *time + (now - *arrival));
        let latest_clock = report_times.fold(own_time, Timestamp::max);
        vouched_time.max(latest_clock.min(applied_time + (now - applied_at)))
    }
}
