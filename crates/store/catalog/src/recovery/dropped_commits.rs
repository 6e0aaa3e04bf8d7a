//! Drops the staged commits that a forced recovery can neither prove committed nor replay.
//!
//! Their chunks have left the backlog, and if a later leader superseded the commit, storage nodes have
//! discarded them too.
//!
//! Invariant: a leader acknowledges a staged commit, or a later record of its tenant, only after a majority
//! holds the commit's confirmation. To a survivor without that entry, they are among the lost entries.

use std::collections::{BTreeMap, BTreeSet};

use pagefork_protocol::{storage::SegmentChange, tenant::TimelineAttributes};
use pagefork_types::{Lsn, TimelineId};

use crate::Tenant;

/// Each timeline that loses commits: the LSN from which it does, and its attributes before that.
pub(crate) struct DroppedCommits(BTreeMap<TimelineId, (Lsn, TimelineAttributes)>);

impl DroppedCommits {
    /// Returns the attributes that the position has instead, if it contains a dropped commit.
    pub fn find_attributes(&self, timeline_id: TimelineId, lsn: Lsn) -> Option<TimelineAttributes> {
        let &(first_lsn, attributes) = self.0.get(&timeline_id)?;
        (lsn >= first_lsn).then_some(attributes)
    }
}

impl Tenant {
    pub(crate) fn confirm_lsn(&mut self, lsn: Lsn) {
        self.confirmed_lsn = self.confirmed_lsn.max(lsn);
        self.unconfirmed_staged_commits.retain(|commit| commit.lsn > lsn);
    }

    /// Returns the LSN that must be confirmed before a record of the tenant is acknowledged.
    pub fn get_required_confirmation(&self) -> Option<Lsn> {
        (!self.unconfirmed_staged_commits.is_empty()).then_some(self.last_lsn)
    }

    pub(crate) fn list_dropped_lsns(&self, common_lsn: Lsn) -> BTreeSet<Lsn> {
        let dropped = self.find_dropped_commits(common_lsn);
        (self.list_segments().flat_map(|(_, segment)| segment.list_records_after(common_lsn)))
            .filter_map(|record| {
                let SegmentChange::Commit { timeline, .. } = record.change else { return None };
                dropped.find_attributes(timeline.id, record.lsn).map(|_| record.lsn)
            })
            .collect()
    }

    /// Returns the commits whose stages span `common_lsn`, with the commits that build on them.
    pub(crate) fn find_dropped_commits(&self, common_lsn: Lsn) -> DroppedCommits {
        let mut dropped = DroppedCommits(BTreeMap::new());
        for commit in &self.unconfirmed_staged_commits {
            if (Lsn(commit.stage_id.0)..commit.lsn).contains(&common_lsn) {
                dropped.0.entry(commit.timeline_id).or_insert((commit.lsn, commit.base_attributes));
            }
        }
        for (&id, timeline) in self.timelines.get_unpacked().range(TimelineId(common_lsn.0 + 1)..) {
            let link = timeline.link;
            let attributes =
                link.parent_id.and_then(|it| dropped.find_attributes(it, link.fork_lsn));
            dropped.0.extend(attributes.map(|attributes| (id, (Lsn::ZERO, attributes))));
        }
        dropped
    }
}
