//! Keeps the last space on the disks for the commands that free space.
//!
//! A node is low on space while its volume has less than `min_free_disk_bytes`. Even if another process
//! then takes the rest, the WAL has at least half a preallocated segment left.
//!
//! Invariant: only commands for which `StateMachine::may_use_disk_reserve` holds are proposed while the
//! leader is low on space, or while the voters that are not are no quorum.

use std::{sync::Arc, time::Duration};

use pagefork_types::{Result, ensure};
use tokio::time::Instant;

use crate::{group_state::GroupState, node::Node, raft_types::is_quorum};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A peer's space can have returned for this long before its report arrives: a poll and a heartbeat.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(300);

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

impl GroupState {
    /// Fails with `StorageFull` if no quorum has space. Fails with `Unavailable` if that may rest on an
    /// outdated report, or if this leader lacks space and is about to transfer leadership.
    pub fn check_disk_space(&self) -> Result<()> {
        let replica = self.get_replica()?;
        let mut start_times = replica.low_space_peers.0.lock().clone();
        start_times.extend(self.node.low_space_start_time.lock().map(|time| (replica.id, time)));
        if start_times.is_empty() {
            return Ok(());
        }
        let has_quorum = |min_low_duration| {
            let has_space =
                |id| start_times.get(&id).is_none_or(|time| time.elapsed() < min_low_duration);
            (replica.get_active_membership())
                .is_none_or(|membership| is_quorum(membership.membership(), has_space))
        };
        let (group_id, min_free_bytes) = (self.id, self.node.config.min_free_disk_bytes);
        ensure!(
            has_quorum(MAX_REPORT_DELAY),
            StorageFull,
            "the disks of group {group_id} are full, with less than {min_free_bytes} bytes free; reads and deletions still work"
        );
        ensure!(
            has_quorum(Duration::ZERO) && !start_times.contains_key(&replica.id),
            Unavailable,
            "a disk of group {group_id} has less than {min_free_bytes} bytes free"
        );
        Ok(())
    }
}
