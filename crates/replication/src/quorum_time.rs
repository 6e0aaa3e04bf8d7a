//! A time that the wall clocks of a majority have reached, so that one wrong clock cannot advance it.

use std::collections::BTreeMap;

use pagefork_types::Timestamp;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::raft_types::{Membership, ReplicaId};

/// The wall clock that each follower last reported, and when the report arrived.
#[derive(Default)]
pub(crate) struct PeerClocks(Mutex<BTreeMap<ReplicaId, (Timestamp, Instant)>>);

impl PeerClocks {
    pub fn record_time(&self, replica_id: ReplicaId, time: Timestamp) {
        self.0.lock().insert(replica_id, (time, Instant::now()));
    }

    /// Reports advance with the local monotonic clock. A voter without a report counts as zero.
    pub fn compute_quorum_time(
        &self,
        membership: &Membership,
        own_id: ReplicaId,
        own_time: Timestamp,
    ) -> Timestamp {
        let (reports, now) = (self.0.lock(), Instant::now());
        let estimate_time = |replica_id: &ReplicaId| match reports.get(replica_id) {
            _ if *replica_id == own_id => own_time,
            Some((time, arrival)) => *time + now.duration_since(*arrival),
            None => Timestamp(0),
        };
        let majority_times = membership.get_joint_config().iter().filter_map(|voter_ids| {
            let mut times: Vec<_> = voter_ids.iter().map(estimate_time).collect();
            times.sort_unstable_by(|left, right| right.cmp(left));
            times.get(times.len() / 2).copied()
        });
        majority_times.min().unwrap_or_default()
    }
}
