//! Keeps the last space on the disks for the commands that free space.
//!
//! A node is low on space while its volume has less than `min_free_disk_bytes`. Even if another process
//! then takes the rest, the WAL has at least half a preallocated segment left.
//!
//! While the others are a quorum, a follower also keeps space for a snapshot, by refusing entries.
//! See journal/bug-backlog-fills-one-log-disk.md.
//!
//! Invariant: only commands for which `StateMachine::may_use_disk_reserve` holds are proposed while the
//! leader is low on space, or while the voters that are not are no quorum.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use openraft::async_runtime::WatchReceiver;
use pagefork_types::{Result, ensure};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    group::GroupState,
    host::Node,
    raft_types::{LogId, ReplicaId, is_quorum},
    replica::Replica,
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A peer's space can have returned for this long before its report arrives: a poll and a heartbeat.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(300);
/// A group that commits nothing for this long needs its full follower.
const COMMIT_STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The followers that last reported low space, and when each first did.
#[derive(Default)]
pub(crate) struct LowSpacePeers(Mutex<BTreeMap<ReplicaId, Instant>>);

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

impl Node {
    pub fn is_space_low(&self) -> bool {
        self.low_space_start_time.lock().is_some()
    }

    pub async fn monitor_disk_space(self: Arc<Self>) {
        loop {
            let node = self.clone();
            let measure =
                move || node.environment.file_system.get_available_bytes(&node.config.directory);
            // A disk that fails here also fails the WAL's writes, which report it.
            if let Ok(available_bytes) = self.environment.run_blocking(measure).await {
                let is_space_low = available_bytes < self.config.min_free_disk_bytes;
                if self.is_space_low() != is_space_low {
                    *self.low_space_start_time.lock() = is_space_low.then(Instant::now);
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

impl Replica {
    /// Returns whether the group cannot commit unless `follower_id` gives up its space for a snapshot.
    pub fn needs_snapshot_reserve(&self, follower_id: ReplicaId) -> bool {
        let is_space_low = self.low_space_peers.0.lock().contains_key(&follower_id);
        is_space_low && (!self.has_quorum_with_space(Duration::ZERO) || self.detect_commit_stall())
    }

    fn detect_commit_stall(&self) -> bool {
        let Ok(raft) = self.get_raft() else { return false };
        let committed = raft.metrics().borrow_watched().local_committed;
        let (term, has_pending_entry) =
            (self.log.get_term(), self.log.get_last_log_id() > committed);
        let mut pending_commit = self.pending_commit.lock();
        pending_commit.take_if(|it| (it.0, it.1) != (term, committed));
        has_pending_entry
            && pending_commit.get_or_insert((term, committed, Instant::now())).2.elapsed()
                >= COMMIT_STALL_TIMEOUT
    }

    /// Counts a voter that has been low on space for less than `min_low_duration` as having space.
    fn has_quorum_with_space(&self, min_low_duration: Duration) -> bool {
        let mut start_times = self.low_space_peers.0.lock().clone();
        start_times.extend(self.node.low_space_start_time.lock().map(|time| (self.id, time)));
        let has_space =
            |id| start_times.get(&id).is_none_or(|time| time.elapsed() < min_low_duration);
        start_times.is_empty()
            || (self.get_active_membership())
                .is_none_or(|membership| is_quorum(membership.membership(), has_space))
    }

    /// Returns a follower that is low on space and lacks applied entries, with the last entry that it has.
    pub fn find_lagging_low_space_peer(&self) -> Option<(ReplicaId, Option<LogId>)> {
        let peer_ids: Vec<_> = self.low_space_peers.0.lock().keys().copied().collect();
        let metrics = self.get_raft().ok()?.metrics();
        let metrics = metrics.borrow_watched();
        let matched_log_ids = metrics.replication.as_ref()?;
        (peer_ids.into_iter().filter_map(|id| Some((id, *matched_log_ids.get(&id)?))))
            .find(|(_, matched)| *matched < metrics.last_applied)
    }
}

impl GroupState {
    /// Fails with `StorageFull` if no quorum has space. Fails with `Unavailable` if that may rest on an
    /// outdated report, or if this leader lacks space and is about to transfer leadership.
    pub fn check_disk_space(&self) -> Result<()> {
        let replica = self.get_replica()?;
        let (group_id, min_free_bytes) = (self.id, self.node.config.min_free_disk_bytes);
        ensure!(
            replica.has_quorum_with_space(MAX_REPORT_DELAY),
            StorageFull,
            "the disks of group {group_id} are full, with less than {min_free_bytes} bytes free; reads and deletions still work"
        );
        ensure!(
            replica.has_quorum_with_space(Duration::ZERO) && !self.node.is_space_low(),
            Unavailable,
            "a disk of group {group_id} has less than {min_free_bytes} bytes free"
        );
        Ok(())
    }
}
