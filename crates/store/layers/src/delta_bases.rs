//! Tells whether a merge keeps the version to which the first delta of a deleted timeline applies.
//!
//! A base below the merge's input always stays, because the merges of those layers do not see the delta that masks it.

use std::{convert::Infallible, ops::Range};

use pagefork_types::{Lsn, TimelineId};

use crate::{discard::Discard, lineage::Ancestry};

/// For the current page: the positions of parent timelines at which the visible version changes between kept and
/// dropped, with the new state. Sorted by position, and the last entry of a position is valid.
#[derive(Default)]
pub(crate) struct DeltaBases(Vec<(TimelineId, Lsn, bool)>);

impl DeltaBases {
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Timelines must be added in ascending order.
    pub fn add_timeline(&mut self, timeline_id: TimelineId, first_lsn: Lsn) {
        self.0.push((timeline_id, first_lsn, false));
    }

    /// Ignores a timeline other than the last added one.
    pub fn add_kept_version(&mut self, timeline_id: TimelineId, lifetime: Range<Lsn>) {
        if self.0.last().is_none_or(|entry| entry.0 != timeline_id) {
            return;
        }
        self.0.pop_if(|entry| entry.1 == lifetime.start);
        if !matches!(self.0.last(), Some(&(id, _, true)) if id == timeline_id) {
            self.0.push((timeline_id, lifetime.start, true));
        }
        self.0.push((timeline_id, lifetime.end, false));
    }

    /// `lsn` is that of the timeline's first version in the input. A base that is one of the page's `discards`
    /// counts as dropped.
    pub fn is_base_kept(&self, ancestry: &Ancestry, lsn: Lsn, discards: &[Discard]) -> bool {
        let Ok(base) = ancestry.find_visible(Lsn(lsn.0.saturating_sub(1)), |step| {
            let bound = (step.timeline_id, step.max_lsn);
            let entries = &self.0[..self.0.partition_point(|&(id, lsn, _)| (id, lsn) <= bound)];
            let discard_count = discards.partition_point(|it| (it.timeline_id, it.lsn) <= bound);
            // A discard ends a lifetime, so on one timeline the entry decides.
            let entry = entries.last().map(|&(id, _, is_kept)| (id, is_kept));
            let discard = discards[..discard_count].last().map(|it| (it.timeline_id, false));
            Ok::<_, Infallible>(entry.max(discard))
        });
        base.is_none_or(|(_, is_kept)| is_kept)
    }
}
