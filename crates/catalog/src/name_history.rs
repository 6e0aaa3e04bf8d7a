//! The positions of a timeline at which its name may have selected another timeline.
//!
//! A timeline has no commits between its fork point and its creation, or while it is deleted. Such a
//! position resolves unless another timeline may have answered for it under the same name.

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::tenant::Position;
use pagefork_types::{Lsn, TimelineId, Timestamp, mix_bits};
use serde::{Deserialize, Serialize};

use crate::{RulesVersion, Tenant, tenant::ApplyContext, timelines::Timeline};

const MAX_RELEASE_COUNT: usize = 1024;
/// Further ranges before a timeline's next commit extend the last one, and refuse the times in between.
const MAX_RANGES_PER_HEAD: usize = 16;
const MAX_EVICTED_NAME_COUNT: usize = 4096;

/// The tenant's last LSN and the time at which a timeline lost a name.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct NameRelease {
    lsn: Lsn,
    time: Timestamp,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NameHistory {
    /// The last release of each name, by the name's hash.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    releases: OrdMap<u64, (NameRelease, TimelineId)>,
    release_order: OrdSet<(NameRelease, u64)>,
    evicted_hashes: OrdSet<u64>,
    /// An upper bound for each name of `evicted_hashes`.
    last_evicted_release: NameRelease,
    /// An upper bound for every other name: `last_evicted_release` when `evicted_hashes` last overflowed.
    last_overflow_release: NameRelease,
    /// An upper bound for the releases under `RulesVersion::V1`, and those that a forced recovery lost.
    last_unrecorded_release: NameRelease,
    /// An upper bound for the releases of every name that the catalog can still generate.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<3, _, _>")]
    last_generatable_release: NameRelease,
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

fn hash_name(name: &str) -> u64 {
    name.bytes().fold(0, |hash, byte| mix_bits(hash ^ u64::from(byte)))
}

/// Returns the LSN of the only fork for which the catalog can generate `name`.
fn parse_generation_lsn(name: &str) -> Option<Lsn> {
    name.strip_prefix("branch-")?.split('-').next()?.parse().ok().map(Lsn)
}

impl Tenant {
    /// Records that a client may have chosen and released any generatable name until `time`.
    pub(crate) fn invalidate_generatable_names(&mut self, time: Timestamp) {
        self.name_history.last_generatable_release = NameRelease { lsn: self.last_lsn, time };
    }

    /// Records that any name may have had another timeline until `time`.
    pub(crate) fn invalidate_name_history(&mut self, time: Timestamp) {
        self.name_history.last_unrecorded_release = NameRelease { lsn: self.last_lsn, time };
    }

    /// Precedes the removal of the timeline's branch. Has no effect unless that branch is live.
    pub(crate) fn record_name_release(&mut self, timeline_id: TimelineId, context: &ApplyContext) {
        let (_, branch) = self.get_named_timeline(timeline_id);
        if !branch.state.is_live() || context.rules_version < RulesVersion::V2 {
            return;
        }
        let hash = hash_name(&branch.name);
        if context.rules_version >= RulesVersion::V3
            && parse_generation_lsn(&branch.name) > Some(self.last_lsn)
        {
            self.invalidate_generatable_names(context.now);
        }
        let release = NameRelease { lsn: self.last_lsn, time: context.now };
        let history = &mut self.name_history;
        if let Some((previous_release, _)) = history.releases.insert(hash, (release, timeline_id)) {
            history.release_order.remove(&(previous_release, hash));
        }
        history.release_order.insert((release, hash));
        self.evict_name_releases(context.now);
    }

    /// Evicts the releases that have left the retention period, and the oldest above the maximum count.
    pub(crate) fn evict_name_releases(&mut self, now: Timestamp) {
        let (retention_period, history) = (self.get_retention_period(), &mut self.name_history);
        while let Some(&(release, hash)) = history.release_order.get_min()
            && (release.time + retention_period < now || history.releases.len() > MAX_RELEASE_COUNT)
        {
            history.release_order.remove_min();
            history.releases.remove(&hash);
            history.last_evicted_release = release;
            history.evicted_hashes.insert(hash);
            if history.evicted_hashes.len() > MAX_EVICTED_NAME_COUNT {
                history.evicted_hashes.clear();
                history.last_overflow_release = release;
            }
        }
    }

    /// Follows the fork, reset or undelete at `record_lsn` of a timeline without a name since `start_time`.
    pub(crate) fn record_ambiguous_range(
        &mut self,
        timeline_id: TimelineId,
        start_time: Timestamp,
        record_lsn: Lsn,
        rules_version: RulesVersion,
    ) {
        let (timeline, branch) = self.get_named_timeline(timeline_id);
        let (history, hash) = (&self.name_history, hash_name(&branch.name));
        let mut end = match history.releases.get(&hash) {
            Some(&(_, previous_timeline_id)) if previous_timeline_id == timeline_id => return,
            Some(&(release, _)) => release,
            None if history.evicted_hashes.contains(&hash) => history.last_evicted_release,
            None if rules_version >= RulesVersion::V3
                && parse_generation_lsn(&branch.name) == Some(record_lsn) =>
            {
                history.last_overflow_release.min(history.last_generatable_release)
            }
            None => history.last_overflow_release,
        };
        end.lsn = end.lsn.min(Lsn(record_lsn.0 - 1));
        let (head_lsn, retained_from) = (timeline.get_head_lsn(), timeline.get_retained_from());
        if end.lsn < head_lsn || end == NameRelease::default() {
            return;
        }
        let ranges = &mut self.get_timeline_mut(timeline_id).get_commits_mut().ambiguous_ranges;
        ranges.retain(|range| range.end.lsn >= retained_from);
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
    ) -> Option<AmbiguousRange> {
        let mut end = NameRelease { lsn: Lsn(timeline.link.id.0 - 1), time: timeline.created_at };
        let is_reset =
            timeline.branch.as_ref().is_some_and(|branch| branch.created_at < timeline.created_at);
        if !is_reset {
            end = end.min(self.name_history.last_unrecorded_release);
        }
        let initial_range =
            AmbiguousRange { head_lsn: timeline.link.fork_lsn, start_time: Timestamp(0), end };
        (timeline.list_ambiguous_ranges().iter().copied())
            .chain([initial_range])
            .find(|range| range.contains_position(position))
    }
}
