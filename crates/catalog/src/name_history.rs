//! The names that timelines have lost, from which `RulesVersion::V2` derived the positions to refuse.
//!
//! Only the replay of that version's entries uses it, because a refusal decides the LSNs of later records.

use imbl::{OrdMap, OrdSet};
use pagefork_types::{Lsn, TimelineId, Timestamp, mix_bits};
use serde::{Deserialize, Serialize};

use crate::{RulesVersion, Tenant, absent_positions::NameRelease, tenant::ApplyContext};

const MAX_RELEASE_COUNT: usize = 1024;
const MAX_EVICTED_NAME_COUNT: usize = 4096;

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
    pub last_unrecorded_release: NameRelease,
}

fn hash_name(name: &str) -> u64 {
    name.bytes().fold(0, |hash, byte| mix_bits(hash ^ u64::from(byte)))
}

impl Tenant {
    /// Records that any name may have had another timeline until `time`.
    pub(crate) fn invalidate_name_history(&mut self, time: Timestamp) {
        self.name_history.last_unrecorded_release = NameRelease { lsn: self.last_lsn, time };
    }

    /// Precedes the removal of the timeline's branch. Has no effect unless that branch is live.
    pub(crate) fn record_name_release(&mut self, timeline_id: TimelineId, context: &ApplyContext) {
        let (_, branch) = self.get_named_timeline(timeline_id);
        if !branch.state.is_live() || context.rules_version != RulesVersion::V2 {
            return;
        }
        let hash = hash_name(&branch.name);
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
    ) {
        let (timeline, branch) = self.get_named_timeline(timeline_id);
        let (history, hash) = (&self.name_history, hash_name(&branch.name));
        let mut end = match history.releases.get(&hash) {
            Some(&(_, previous_timeline_id)) if previous_timeline_id == timeline_id => return,
            Some(&(release, _)) => release,
            None if history.evicted_hashes.contains(&hash) => history.last_evicted_release,
            None => history.last_overflow_release,
        };
        end.lsn = end.lsn.min(Lsn(record_lsn.0 - 1));
        if end.lsn >= timeline.get_head_lsn() && end != NameRelease::default() {
            self.add_ambiguous_range(timeline_id, start_time, end);
        }
    }
}
