//! Moves timelines into and out of the `PackedTimelines`, and finds a timeline in either form.

use std::sync::Arc;

use pagefork_types::{Lsn, TimelineId};

use crate::{
    RulesVersion, Tenant,
    branches::timeline::{CommitState, Timeline},
    retention::head_index::MAX_BLOCK_ENTRY_COUNT,
};

impl Tenant {
    /// Returns whether the timeline has not been removed.
    pub(crate) fn has_timeline(&self, timeline_id: TimelineId) -> bool {
        self.find_timeline(timeline_id).is_some()
    }

    /// Finds any timeline that has not been removed, packed or not.
    pub(crate) fn find_timeline(&self, timeline_id: TimelineId) -> Option<Arc<Timeline>> {
        self.timelines.get(&timeline_id).cloned().or_else(|| {
            self.packed_timelines
                .find_timeline(timeline_id, self.retention.get_cutoff_lsn())
                .map(Arc::new)
        })
    }

    /// Iterates over all timelines from `start_id` on, packed or not, in the order of their IDs.
    pub(crate) fn list_timelines(
        &self,
        start_id: TimelineId,
    ) -> impl Iterator<Item = Arc<Timeline>> {
        let mut packed_timelines = self
            .packed_timelines
            .list_timelines(start_id, self.retention.get_cutoff_lsn())
            .peekable();
        let mut timelines = self.timelines.range(start_id..).peekable();
        std::iter::from_fn(move || {
            match packed_timelines
                .next_if(|packed| timelines.peek().is_none_or(|(id, _)| packed.link.id < **id))
            {
                Some(packed) => Some(packed.into()),
                None => timelines.next().map(|(_, timeline)| timeline.clone()),
            }
        })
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
        (self.packed_timelines.list_timelines(TimelineId(0), cutoff_lsn))
            .take_while(move |timeline| timeline.link.id.0 < end_id)
            .filter_map(move |timeline| {
                let id = timeline.link.id;
                (timeline.get_retained_from() > old_cutoff_lsn.max(Lsn(id.0))).then_some(id)
            })
    }

    /// Has no effect unless the timeline is restorable and has no child or export. A history that fills a block of
    /// the `HeadIndex` stays there, because it counts against the storage quota.
    pub(crate) fn pack_timeline(&mut self, timeline_id: TimelineId, rules_version: RulesVersion) {
        let is_restorable_leaf = |timeline: &Arc<Timeline>| {
            timeline.child_count == 0
                && timeline.branch.as_ref().is_some_and(|branch| !branch.state.is_live())
        };
        if !rules_version.packs_restorable_timelines()
            || !self.timelines.get(&timeline_id).is_some_and(is_restorable_leaf)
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
        let timeline =
            Arc::unwrap_or_clone(self.timelines.remove(&timeline_id).expect("the timeline exists"));
        let page_count = timeline.commits.as_deref().map_or(0, CommitState::count_charged_pages);
        self.charged_page_count = self.charged_page_count.saturating_sub(page_count);
        self.packed_timelines.insert_timeline(timeline, &history);
    }

    /// Moves the timeline into `Tenant::timelines`, if it is packed.
    pub(crate) fn unpack_timeline(&mut self, timeline_id: TimelineId) {
        if !self.timelines.contains_key(&timeline_id)
            && let Some((timeline, history)) =
                self.packed_timelines.remove_timeline(timeline_id, self.retention.get_cutoff_lsn())
        {
            self.retention.insert_history(timeline_id, &history);
            self.timelines.insert(timeline_id, timeline.into());
            self.record_retention_change(timeline_id);
        }
    }
}
