//! Keeps the last space on the disks for the commands that free space.
//!
//! A node is low on space while its volume has less than `min_free_disk_bytes`. Even if another process
//! then takes the rest, the WAL has at least half a preallocated segment left.
//!
//! Invariant: only commands for which `StateMachine::may_use_disk_reserve` holds are proposed while the
//! leader is low on space, or while the voters that are not are no quorum.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pagefork_types::{Result, ensure};
use parking_lot::Mutex;

use crate::{
    group::GroupState,
    host::Node,
    raft_types::{ReplicaId, is_quorum},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The followers that last reported low space.
#[derive(Default)]
pub(crate) struct LowSpacePeers(Mutex<BTreeSet<ReplicaId>>);

impl LowSpacePeers {
    pub fn record_report(&self, replica_id: ReplicaId, is_space_low: bool) {
        let mut replica_ids = self.0.lock();
        if is_space_low {
            replica_ids.insert(replica_id);
        } else {
            replica_ids.remove(&replica_id);
        }
    }
}

impl Node {
    pub fn is_space_low(&self) -> bool {
        self.low_space_flag.load(Ordering::Relaxed)
    }

    pub async fn monitor_disk_space(self: Arc<Self>) {
        loop {
            let node = self.clone();
            let measure =
                move || node.environment.file_system.get_available_bytes(&node.config.directory);
            // A disk that fails here also fails the WAL's writes, which report it.
            if let Ok(available_bytes) = self.environment.run_blocking(measure).await {
                let is_space_low = available_bytes < self.config.min_free_disk_bytes;
                if self.low_space_flag.swap(is_space_low, Ordering::Relaxed) != is_space_low {
                    tracing::warn!(
                        available_bytes,
                        is_space_low,
                        "free disk space crossed its limit"
                    );
                }
            }
            tokio::time::sleep_until(self.get_next_tick(POLL_INTERVAL)).await;
        }
    }
}

impl GroupState {
    /// Fails with `StorageFull` if no quorum has space, and with `Unavailable` if only this leader lacks
    /// it and is about to transfer leadership.
    pub fn check_disk_space(&self) -> Result<()> {
        let replica = self.get_replica()?;
        let mut low_ids = replica.low_space_peers.0.lock().clone();
        low_ids.extend(self.node.is_space_low().then_some(replica.id));
        let has_quorum = low_ids.is_empty()
            || (replica.get_active_membership()).is_none_or(|membership| {
                is_quorum(membership.membership(), |id| !low_ids.contains(&id))
            });
        let (group_id, min_free_bytes) = (self.id, self.node.config.min_free_disk_bytes);
        ensure!(
            has_quorum,
            StorageFull,
            "the disks of group {group_id} are full, with less than {min_free_bytes} bytes free; reads and deletions still work"
        );
        ensure!(
            !low_ids.contains(&replica.id),
            Unavailable,
            "the disk of the leader of group {group_id} has less than {min_free_bytes} bytes free"
        );
        Ok(())
    }
}
