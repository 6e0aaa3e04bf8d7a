//! A time that the wall clocks of a majority have reached, so that one wrong clock cannot advance it.

use std::collections::BTreeMap;

use pagefork_types::Timestamp;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::raft_types::{Membership, ReplicaId};

/// The wall clock that each follower last reported. It was read between the two instants, at which
/// the request was sent and the response arrived.
#[derive(Default)]
pub(crate) struct PeerClocks(Mutex<BTreeMap<ReplicaId, (Timestamp, [Instant; 2])>>);

impl PeerClocks {
    pub fn record_time(&self, replica_id: ReplicaId, time: Timestamp, sent_at: Instant) {
        self.0.lock().insert(replica_id, (time, [sent_at, Instant::now()]));
    }

    /// Returns `own_time` unless the reports contradict it, so that a network delay does not date an
    /// entry before its request. Reports advance with the local monotonic clock. A voter without a
    /// report counts as zero.
    pub fn compute_quorum_time(
        &self,
        membership: &Membership,
        own_id: ReplicaId,
        own_time: Timestamp,
    ) -> Timestamp {
        let (reports, now) = (self.0.lock(), Instant::now());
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
        if (min_time..=max_time).contains(&own_time) { own_time } else { min_time }
    }
}
