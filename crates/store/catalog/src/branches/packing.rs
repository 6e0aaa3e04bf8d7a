//! Decides which timelines are packed, and moves their history between their rows and the tenant's `Retention`.

use std::sync::Arc;

use pagefork_types::{Lsn, TimelineId};

use crate::{
    RulesVersion, Tenant, branches::timeline::Timeline,
    retention::head_index::MAX_BLOCK_ENTRY_COUNT,
};

impl Tenant {
    /// Returns whether the timeline has not been removed.
    pub(crate) fn has_timeline(&self, timeline_id: TimelineId) -> bool {
        self.find_timeline(timeline_id).is_some()
    }

    /// Returns the packed timelines below `end_id` with a commit that has left the retention window since the
    /// cutoff was `old_cutoff_lsn`. Visits only the timelines that were created before the window.
    pub(crate) fn list_packed_ids_with_expired_commits(
        &self,
        old_cutoff_lsn: Lsn,
        end_id: TimelineId,
    ) -> impl Iterator<Item = TimelineId> {
        let cutoff_lsn = self.retention.get_cutoff_lsn();
        let end_id = if old_cutoff_lsn < cutoff_lsn { end_id.0.min(cutoff_lsn.0) } else { 0 };
        (self.timelines.get_packed().list_timelines(TimelineId(0), cutoff_lsn))
            .take_while(move |timeline| timeline.link.id.0 < end_id)
            .filter_map(move |timeline| {
                let id = timeline.link.id;
                (timeline.get_retained_from() > old_cutoff_lsn.max(Lsn(id.0))).then_some(id)
            })
    }

    pub(crate) fn find_timeline(&self, timeline_id: TimelineId) -> Option<Arc<Timeline>> {
        self.timelines.find_timeline(timeline_id, self.retention.get_cutoff_lsn())
    }

    pub(crate) fn list_timelines(
        &self,
        start_id: TimelineId,
    ) -> impl Iterator<Item = Arc<Timeline>> {
        self.timelines.list_timelines(start_id, self.retention.get_cutoff_lsn())
    }

    /// Has no effect unless the timeline is restorable and has no child or export. A history that fills a block of
    /// the `HeadIndex` stays there, because it counts against the storage quota.
    pub(crate) fn pack_timeline(&mut self, timeline_id: TimelineId, rules_version: RulesVersion) {
        let is_restorable_leaf = |timeline: &Arc<Timeline>| {
            timeline.child_count == 0
                && timeline.branch.as_ref().is_some_and(|branch| !branch.state.is_live())
        };
        if !rules_version.packs_restorable_timelines()
            || !self.timelines.get_unpacked().get(&timeline_id).is_some_and(is_restorable_leaf)
        {
            return;
        }
        let history: Vec<_> = self
            .retention
            .list_commits(timeline_id, Lsn::MAX)
            .take(MAX_BLOCK_ENTRY_COUNT)
            .collect();
        if history.len() == MAX_BLOCK_ENTRY_COUNT {
            return;
        }
        self.retention.remove_history(timeline_id);
        self.timelines.pack_timeline(timeline_id, &history);
    }

    /// Has no effect unless the timeline is packed.
    pub(crate) fn unpack_timeline(&mut self, timeline_id: TimelineId) {
        if let Some(history) =
            self.timelines.unpack_timeline(timeline_id, self.retention.get_cutoff_lsn())
        {
            self.retention.insert_history(timeline_id, &history);
            self.record_retention_change(timeline_id);
        }
    }
}
