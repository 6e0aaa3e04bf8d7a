//! Measures the node's disk space, and tells the log which writes it has space for.

mod ledger;
mod rationing;
mod state;

use std::{sync::Arc, time::Duration};

use pagefork_protocol::storage::{DiskSpaceStatus, WriteRestriction};
use pagefork_types::ErrorCode;
use tokio::time;

pub(crate) use self::ledger::{Balance, Reservation, SpaceLedger, SpaceLimitedJob, SpaceUse};
pub(crate) use self::state::DiskSpace;
use self::{ledger::MAX_SMALL_RATIONED_BYTES, rationing::Rationing};
use crate::{node::Node, rewrite::RewriteKind};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The interval below `MAX_SMALL_RATIONED_BYTES` of free space, which a bulk load uses up in seconds.
const URGENT_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Node {
    pub fn get_disk_space_status(&self) -> DiskSpaceStatus {
        let mut status = self.disk_space.status.lock().clone();
        // After a failure without free space, writes resume when space returns, before the retry.
        status.flush_error =
            self.disk_space.failed_flush_keys.lock().values().find_map(Clone::clone);
        let lacks_inodes =
            status.flush_error.as_ref().is_some_and(|error| error.code == ErrorCode::StorageFull);
        if lacks_inodes || self.ledger.get_free_bytes() == 0 {
            status.restriction = status.restriction.max(WriteRestriction::DeletionsOnly);
        }
        status
    }

    /// Returns the memory that records may take while flushes fail, if the node holds no metadata.
    pub fn get_backlog_capacity_bytes(&self) -> u64 {
        self.max_unflushed_bytes + self.store.get_max_reclaimable_cache_bytes()
    }

    /// Frees the dead space in shared files, if space is short for `added_bytes`.
    pub async fn reclaim_space(&self, added_bytes: u64) -> Balance {
        match self.ledger.compute_balance() {
            balance if balance.is_short(added_bytes) => {
                self.measure_and_reclaim_space(added_bytes).await
            }
            balance => balance,
        }
    }

    /// Like [`Self::reclaim_space`], but does not rely on the last measurement.
    pub async fn measure_and_reclaim_space(&self, added_bytes: u64) -> Balance {
        let (ledger, store) = (self.ledger.clone(), self.store.clone());
        let punch_holes = move || {
            let balance = ledger.measure_balance();
            if !balance.is_short(added_bytes) {
                return (balance, Ok(()));
            }
            store.release_resources();
            let result = store.punch_dead_space();
            (ledger.measure_balance(), result)
        };
        let (balance, result) = self.environment.run_blocking(punch_holes).await;
        if let Err(error) = result {
            self.report_rewrite_error(RewriteKind::Collection, None, &error);
        }
        balance
    }

    pub async fn monitor_disk_space(self: Arc<Self>) {
        let mut rationing = Rationing::default();
        loop {
            let node = self.clone();
            let update_status = move || {
                let is_isolating = node.config.store.isolation.is_enabled();
                let status = rationing.update_status(
                    node.ledger.measure_balance(),
                    &node.store,
                    is_isolating,
                );
                *node.disk_space.status.lock() = status;
                // The flush of a segment that was removed or repaired is not retried.
                node.disk_space.failed_flush_keys.lock().retain(|&key, _| {
                    let summary = node.store.get_segment(key).map(|segment| segment.get_summary());
                    summary.is_some_and(|summary| summary.durable_lsn < summary.applied_lsn)
                });
                rationing
            };
            rationing = self.environment.run_blocking(update_status).await;
            let is_urgent = (1..MAX_SMALL_RATIONED_BYTES).contains(&self.ledger.get_free_bytes());
            time::sleep(if is_urgent { URGENT_POLL_INTERVAL } else { POLL_INTERVAL }).await;
        }
    }
}
