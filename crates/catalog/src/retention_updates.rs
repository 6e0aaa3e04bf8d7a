//! Tells a storage node how the tenant's retention snapshot has changed since the node last asked.
//!
//! New timelines need no bookkeeping, because their IDs follow the caller's cursor. Every other change
//! enters a bounded log. A caller whose cursor is older than that log receives all timelines again.
//! Each replica builds the log as it applies entries, and no snapshot of the catalog contains it.

use std::collections::BTreeSet;

use imbl::OrdSet;
use pagefork_protocol::retention::{
    RetainedTimeline, RetentionCursor, RetentionSnapshot, RetentionUpdate, SnapshotBuilder,
};
use pagefork_types::TimelineId;

use crate::{Tenant, timelines::Timeline};

const MAX_CHANGE_COUNT: usize = 1 << 18;

#[derive(Clone, Default)]
pub(crate) struct ChangeLog {
    /// Each changed timeline, with the retention version at the time of its change.
    changes: OrdSet<(u64, TimelineId)>,
    /// `changes` is complete from this version on. `None` stands for the current version.
    min_version: Option<u64>,
}

impl ChangeLog {
    /// Must precede every increment of `version`.
    pub fn set_initial_version(&mut self, version: u64) {
        self.min_version.get_or_insert(version);
    }
}

impl Timeline {
    pub fn describe_retention(&self) -> RetainedTimeline {
        let retained_from = self.branch.as_ref().map(|_| self.get_retained_from());
        RetainedTimeline { link: self.link, retained_from }
    }
}

impl Tenant {
    fn count_timelines(&self) -> usize {
        self.timelines.len() + self.packed_timelines.get_timeline_count() as usize
    }

    /// Must accompany a timeline's purge, its removal, and each move of its `retained_from`. The same
    /// command must increment the retention version, before or afterwards.
    ///
    /// The exception is a packed timeline: a storage node keeps its lower `retained_from`, which is safe,
    /// until it is unpacked.
    pub(crate) fn record_retention_change(&mut self, timeline_id: TimelineId) {
        // More changes than timelines would cost more to send than all timelines do.
        let max_count = self.count_timelines().min(MAX_CHANGE_COUNT);
        let (version, log) = (self.get_retention_version(), &mut self.retention.change_log);
        log.changes.insert((version, timeline_id));
        while log.changes.len() > max_count
            && let Some((removed_version, _)) = log.changes.remove_min()
        {
            log.min_version = Some(removed_version + 1);
        }
    }

    /// Returns the changes since `cursor` and up to `max_new_count` further timelines, or `None` if the
    /// caller has the current snapshot.
    pub fn create_retention_update(
        &self,
        cursor: RetentionCursor,
        max_new_count: usize,
    ) -> Option<RetentionUpdate> {
        let (version, log) = (self.get_retention_version(), &self.retention.change_log);
        let final_cursor = RetentionCursor { version, end_id: TimelineId(self.last_lsn.0 + 1) };
        if cursor == final_cursor {
            return None;
        }
        let min_version = log.min_version.unwrap_or(version).min(version);
        let is_known = (min_version..=version).contains(&cursor.version)
            && cursor.end_id <= final_cursor.end_id;
        let base_cursor = if is_known { cursor } else { RetentionCursor::default() };
        let mut update = RetentionUpdate {
            base_cursor,
            cursor: final_cursor,
            lsn: self.last_lsn,
            timelines: Vec::new(),
            removed_ids: Vec::new(),
            timeline_count: self.count_timelines() as u64,
            pinned_links: Vec::new(),
            leases: Vec::new(),
        };
        // A change under the cursor's own version may have preceded the next increment.
        let changes = (log.changes.range((base_cursor.version, TimelineId(0))..))
            .take_while(|_| is_known && cursor.version < version);
        let changed_ids = changes.map(|&(_, id)| id).filter(|&id| id < base_cursor.end_id);
        for id in BTreeSet::from_iter(changed_ids) {
            match self.find_timeline(id) {
                Some(timeline) => update.timelines.push(timeline.describe_retention()),
                None => update.removed_ids.push(id),
            }
        }
        let mut new_timelines =
            self.list_timelines(base_cursor.end_id).map(|timeline| timeline.describe_retention());
        update.timelines.extend(new_timelines.by_ref().take(max_new_count));
        if let Some(next_timeline) = new_timelines.next() {
            update.cursor.end_id = next_timeline.link.id;
        } else {
            update.leases = self.list_leased_positions().chain(self.list_replay_bases()).collect();
            self.add_pinned_positions(&mut update);
        }
        Some(update)
    }

    /// Takes time and memory proportional to the number of timelines.
    pub fn create_retention_snapshot(&self) -> RetentionSnapshot {
        let update = self.create_retention_update(RetentionCursor::default(), usize::MAX);
        let snapshot =
            update.and_then(|update| SnapshotBuilder::default().apply_update(update).ok()?);
        snapshot.expect("an update without a limit completes an empty builder")
    }
}
