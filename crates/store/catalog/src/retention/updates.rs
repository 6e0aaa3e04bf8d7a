//! Tells a storage node how the tenant's retention snapshot has changed since the node last asked.
//!
//! New timelines need no bookkeeping, because their IDs follow the caller's cursor. Nor does the history of
//! packed timelines, which depends only on the cutoff. Every other change enters a bounded log. A caller
//! whose cursor is older than that log receives all timelines again.
//! Each replica builds the log as it applies entries, and no snapshot of the catalog contains it.

use std::collections::BTreeSet;

use pagefork_protocol::retention::{
    RetainedTimeline, RetentionCursor, RetentionSnapshot, RetentionUpdate, SnapshotBuilder,
};
use pagefork_types::TimelineId;

use crate::{Tenant, branches::timeline::Timeline};

const MAX_CHANGE_COUNT: usize = 1 << 18;

impl Timeline {
    pub fn describe_retention(&self) -> RetainedTimeline {
        let retained_from = self.branch.as_ref().map(|_| self.get_retained_from());
        RetainedTimeline { link: self.link, retained_from }
    }
}

impl Tenant {
    /// Must accompany a timeline's purge, its removal, and each move of its `retained_from`. The same
    /// command must increment the retention version, before or afterwards.
    ///
    /// The exception is a move of the cutoff past the commits of a packed timeline.
    pub(crate) fn record_retention_change(&mut self, timeline_id: TimelineId) {
        // More changes than timelines would cost more to send than all timelines do.
        let max_count = self.timelines.count_timelines().min(MAX_CHANGE_COUNT);
        let (version, log) = (self.get_retention_version(), &mut self.retention.change_log);
        log.changes.insert((version, timeline_id));
        while log.changes.len() > max_count
            && let Some((removed_version, _)) = log.changes.remove_min()
        {
            log.min_version = Some(removed_version + 1);
        }
    }

    /// Returns the timelines of `cursor` that have changed, or `None` if they are unknown or too many.
    fn list_changed_ids(&self, cursor: RetentionCursor) -> Option<BTreeSet<TimelineId>> {
        let (version, log) = (self.get_retention_version(), &self.retention.change_log);
        if cursor.version == version {
            return Some(BTreeSet::new());
        }
        if !(log.min_version?..version).contains(&cursor.version) {
            return None;
        }
        // A change under the cursor's own version may have preceded the next increment.
        let changes = log.changes.range((cursor.version, TimelineId(0))..);
        let ids: Vec<_> = (changes.map(|&(_, id)| id).filter(|&id| id < cursor.end_id))
            .chain(self.list_packed_ids_with_expired_commits(cursor.cutoff_lsn, cursor.end_id))
            .take(MAX_CHANGE_COUNT + 1)
            .collect();
        (ids.len() <= MAX_CHANGE_COUNT).then(|| ids.into_iter().collect())
    }

    /// Returns the changes since `cursor` and up to `max_new_count` further timelines, or `None` if the
    /// caller has the current snapshot. `cursor` is the default one, or was issued in this log's history.
    pub fn create_retention_update(
        &self,
        cursor: RetentionCursor,
        max_new_count: usize,
    ) -> Option<RetentionUpdate> {
        let final_cursor = RetentionCursor {
            version: self.get_retention_version(),
            end_id: TimelineId(self.last_lsn.0 + 1),
            cutoff_lsn: self.retention.get_cutoff_lsn(),
            ..cursor
        };
        if cursor == final_cursor {
            return None;
        }
        let (base_cursor, changed_ids) =
            self.list_changed_ids(cursor).map(|ids| (cursor, ids)).unwrap_or_default();
        let mut update = RetentionUpdate {
            base_cursor,
            cursor: final_cursor,
            lsn: self.last_lsn,
            timelines: Vec::new(),
            removed_ids: Vec::new(),
            timeline_count: self.timelines.count_timelines() as u64,
            pinned_links: Vec::new(),
            leases: Vec::new(),
        };
        for id in changed_ids {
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
