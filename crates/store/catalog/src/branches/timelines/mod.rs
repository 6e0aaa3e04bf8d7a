//! Holds a tenant's timelines.
//!
//! Invariant: a timeline is either packed or unpacked, and its parent is always unpacked.

pub(crate) mod packed;
mod written_pages;

use std::sync::Arc;

use pagefork_types::{Lsn, TimelineId};

use crate::{
    branches::{
        timeline::{CommitState, Timeline, TimelineMap},
        timelines::packed::PackedTimelines,
    },
    retention::head_index::HeadEntry,
};

#[derive(Clone, Default)]
pub(crate) struct Timelines {
    unpacked: TimelineMap,
    packed: PackedTimelines,
    /// At least the sum of `CommitState::count_charged_pages`. It is 0 before `RulesVersion::PartitionOutcomes`.
    charged_page_count: usize,
}

type StoredTimelines = (TimelineMap, PackedTimelines, usize);

impl Timelines {
    pub fn from_stored((unpacked, packed, charged_page_count): StoredTimelines) -> Self {
        Self { unpacked, packed, charged_page_count }
    }

    pub fn into_stored(self) -> StoredTimelines {
        (self.unpacked, self.packed, self.charged_page_count)
    }

    /// The result contains every timeline that has a live branch or a child.
    pub fn get_unpacked(&self) -> &TimelineMap {
        &self.unpacked
    }

    pub fn get_packed(&self) -> &PackedTimelines {
        &self.packed
    }

    pub fn get_packed_count(&self) -> u64 {
        self.packed.get_timeline_count()
    }

    pub fn count_timelines(&self) -> usize {
        self.unpacked.len() + self.get_packed_count() as usize
    }

    /// The timeline must exist, and must not be packed.
    pub fn get_timeline_mut(&mut self, timeline_id: TimelineId) -> &mut Timeline {
        Arc::make_mut(self.unpacked.get_mut(&timeline_id).expect("the timeline exists"))
    }

    /// Finds any timeline that has not been removed, packed or not.
    pub fn find_timeline(&self, timeline_id: TimelineId, cutoff_lsn: Lsn) -> Option<Arc<Timeline>> {
        self.unpacked
            .get(&timeline_id)
            .cloned()
            .or_else(|| self.packed.find_timeline(timeline_id, cutoff_lsn).map(Arc::new))
    }

    /// Iterates over all timelines from `start_id` on, packed or not, in the order of their IDs.
    pub fn list_timelines(
        &self,
        start_id: TimelineId,
        cutoff_lsn: Lsn,
    ) -> impl Iterator<Item = Arc<Timeline>> {
        let mut packed_timelines = self.packed.list_timelines(start_id, cutoff_lsn).peekable();
        let mut timelines = self.unpacked.range(start_id..).peekable();
        std::iter::from_fn(move || {
            match packed_timelines
                .next_if(|packed| timelines.peek().is_none_or(|(id, _)| packed.link.id < **id))
            {
                Some(packed) => Some(packed.into()),
                None => timelines.next().map(|(_, timeline)| timeline.clone()),
            }
        })
    }

    /// Also increments the parent's `child_count`.
    pub fn insert_timeline(&mut self, timeline: Timeline) {
        if let Some(parent_id) = timeline.link.parent_id {
            self.get_timeline_mut(parent_id).child_count += 1;
        }
        self.unpacked.insert(timeline.link.id, timeline.into());
    }

    /// The inverse of [`Self::insert_timeline`]. The timeline must not be packed.
    pub fn remove_timeline(&mut self, timeline_id: TimelineId) {
        if let Some(parent_id) = self.take_unpacked(timeline_id).link.parent_id {
            self.get_timeline_mut(parent_id).child_count -= 1;
        }
    }

    /// The timeline must be restorable, and must have no child.
    pub fn pack_timeline(&mut self, timeline_id: TimelineId, history: &[HeadEntry]) {
        let timeline = Arc::unwrap_or_clone(self.take_unpacked(timeline_id));
        self.packed.insert_timeline(timeline, history);
    }

    /// Returns the timeline's history after `cutoff_lsn`, or `None` if the timeline was not packed.
    pub fn unpack_timeline(
        &mut self,
        timeline_id: TimelineId,
        cutoff_lsn: Lsn,
    ) -> Option<Vec<HeadEntry>> {
        if self.unpacked.contains_key(&timeline_id) {
            return None;
        }
        let (timeline, history) = self.packed.remove_timeline(timeline_id, cutoff_lsn)?;
        self.unpacked.insert(timeline_id, timeline.into());
        Some(history)
    }

    fn take_unpacked(&mut self, timeline_id: TimelineId) -> Arc<Timeline> {
        let timeline = self.unpacked.remove(&timeline_id).expect("the timeline exists");
        let page_count = timeline.commits.as_deref().map_or(0, CommitState::count_charged_pages);
        self.charged_page_count = self.charged_page_count.saturating_sub(page_count);
        timeline
    }

    /// Frees a bounded part of a purged tenant's timelines. Returns whether there were none.
    pub fn free_memory_slice(&mut self) -> bool {
        let timeline_id = self.unpacked.get_min().map(|&(timeline_id, _)| timeline_id);
        timeline_id.and_then(|timeline_id| self.unpacked.remove(&timeline_id));
        self.packed.free_memory_slice() && timeline_id.is_none()
    }
}
