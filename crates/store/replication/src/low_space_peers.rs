//! The followers' reports of low disk space. See `disk_space`.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::raft_types::ReplicaId;

/// The followers that last reported low space, and when each first did.
#[derive(Default)]
pub(crate) struct LowSpacePeers(pub Mutex<BTreeMap<ReplicaId, Instant>>);

impl LowSpacePeers {
    pub fn record_report(&self, replica_id: ReplicaId, is_space_low: bool) {
        let mut start_times = self.0.lock();
        if is_space_low {
            start_times.entry(replica_id).or_insert_with(Instant::now);
        } else {
            start_times.remove(&replica_id);
        }
    }
}
