//! The positions at which a timeline had no live branch. See journal/bug-fork-positions-refused.md.
//!
//! They lie between its fork point and its creation, and between its last commit or deletion and an
//! undelete. Its name may have selected other data there, so they never resolve. No data is lost by that:
//! the timeline has no commit in such a range, and the position that precedes the range resolves.

use pagefork_protocol::tenant::Position;
use pagefork_types::{Lsn, TimelineId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{RulesVersion, Tenant, timelines::Timeline};

/// Further ranges before a timeline's next commit extend the last one, and refuse the times in between.
const MAX_RANGES_PER_HEAD: usize = 16;

/// The last LSN, and the time until which, a name may have had another timeline.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct NameRelease {
    pub lsn: Lsn,
    pub time: Timestamp,
}

/// The positions after `head_lsn` and from `start_time` on, up to `end`. The timeline has no commit in it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct AmbiguousRange {
    pub head_lsn: Lsn,
    start_time: Timestamp,
    end: NameRelease,
}

impl AmbiguousRange {
    fn contains_position(&self, position: Position) -> bool {
        match position {
            Position::Head => false,
            Position::Lsn(lsn) => self.head_lsn < lsn && lsn <= self.end.lsn,
            Position::Timestamp(time) => (self.start_time..self.end.time).contains(&time),
        }
    }
}

impl Tenant {
    /// Refuses the LSNs after the timeline's head, and the times from `start_time` on, up to `end`.
    pub(crate) fn add_ambiguous_range(
        &mut self,
        timeline_id: TimelineId,
        start_time: Timestamp,
        end: NameRelease,
    ) {
        let commits = self.get_timeline_mut(timeline_id).get_commits_mut();
        let (head_lsn, ranges) = (commits.head_lsn, &mut commits.ambiguous_ranges);
        ranges.retain(|range| range.end.lsn >= commits.retained_from);
        let range_count = ranges.iter().rev().take_while(|it| it.head_lsn == head_lsn).count();
        match ranges.last_mut() {
            Some(range) if range_count >= MAX_RANGES_PER_HEAD => range.end = range.end.max(end),
            _ => {
                ranges.reserve_exact(1);
                ranges.push(AmbiguousRange { head_lsn, start_time, end });
            }
        }
    }

    pub(crate) fn find_ambiguous_range(
        &self,
        timeline: &Timeline,
        position: Position,
        rules_version: RulesVersion,
    ) -> Option<AmbiguousRange> {
        let mut end = NameRelease { lsn: Lsn(timeline.link.id.0 - 1), time: timeline.created_at };
        let is_reset =
            timeline.branch.as_ref().is_some_and(|branch| branch.created_at < timeline.created_at);
        if !is_reset && rules_version < RulesVersion::V3 {
            end = end.min(self.name_history.last_unrecorded_release);
        }
        let initial_range =
            AmbiguousRange { head_lsn: timeline.link.fork_lsn, start_time: Timestamp(0), end };
        (timeline.list_ambiguous_ranges().iter().copied())
            .chain([initial_range])
            .find(|range| range.contains_position(position))
    }
}
