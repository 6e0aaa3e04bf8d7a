//! The positions of a timeline at which its name may have selected another timeline.
//!
//! A timeline has no commits between its fork point and its creation, or while it is deleted. Such a
//! position resolves unless another timeline may have answered for it under the same name.

mod archive;
pub(crate) mod state;

use pagefork_protocol::tenant::Position;
use pagefork_types::{Lsn, TimelineId, Timestamp, mix_bits};

use crate::{
    RulesVersion, Tenant,
    branches::{
        name_history::{
            archive::{ArchiveLimits, NameRelease},
            state::{AmbiguousRange, MAX_EVICTED_NAME_COUNT},
        },
        timeline::Timeline,
    },
    tenant::{ApplyContext, Deadline},
};

const MAX_RELEASE_COUNT: usize = 1024;
/// Further ranges before a timeline's next commit extend the last one, and refuse the times in between.
const MAX_RANGES_PER_HEAD: usize = 16;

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
        if !branch.state.is_live() || !context.rules_version.tracks_name_history() {
            return;
        }
        let hash = hash_name(&branch.name);
        if context.rules_version.tracks_generatable_names()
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
        if self.name_history.releases.len() > MAX_RELEASE_COUNT {
            self.evict_oldest_release(context);
        }
    }

    fn get_archive_limits(&self) -> ArchiveLimits {
        ArchiveLimits {
            retention_period: self.get_retention_period(),
            release_count: self.get_packed_timeline_limit(),
        }
    }

    fn evict_oldest_release(&mut self, context: &ApplyContext) {
        let (limits, history) = (self.get_archive_limits(), &mut self.name_history);
        let (_, hash) = history.release_order.remove_min().expect("a release exists");
        let (release, timeline_id) = history.releases.remove(&hash).expect("the release exists");
        if !context.rules_version.archives_name_releases() {
            history.add_evicted_hash(hash, release);
        } else if hash == hash_name(&format!("branch-{timeline_id}")) {
            history.last_generated_release = release;
        } else {
            let was_empty = history.archive.get_next_expiry(limits.retention_period).is_none();
            history.archive.add_release(hash, release, timeline_id, limits);
            if was_empty {
                self.expire_archived_releases(context.now);
            }
        }
    }

    /// Applies `Deadline::EvictNameReleases`, and schedules the next one.
    pub(crate) fn expire_archived_releases(&mut self, now: Timestamp) {
        self.evict_name_releases(now);
        let time = self.name_history.archive.get_next_expiry(self.get_retention_period());
        self.deadlines.extend(time.map(|time| (time, Deadline::EvictNameReleases)));
    }

    /// Evicts the releases that have left the retention period, or exceed the archive's capacity.
    pub(crate) fn evict_name_releases(&mut self, now: Timestamp) {
        let (limits, history) = (self.get_archive_limits(), &mut self.name_history);
        while let Some(generation) = history.archive.evict_generation(now, limits) {
            let mut hashes = generation.list_hashes();
            for hash in hashes.by_ref().take(MAX_EVICTED_NAME_COUNT) {
                history.add_evicted_hash(hash, generation.last_release);
            }
            if hashes.next().is_some() {
                history.clear_evicted_hashes();
            }
        }
        while let Some(&(release, hash)) = history.release_order.get_min()
            && release.time + limits.retention_period < now
        {
            history.release_order.remove_min();
            history.releases.remove(&hash);
            history.add_evicted_hash(hash, release);
        }
    }

    /// Returns an upper bound for the last release of the branch's name by another timeline, or `None` if
    /// `timeline` was the last to release it.
    fn find_last_release(
        &self,
        timeline: &Timeline,
        name: &str,
        record_lsn: Lsn,
        rules_version: RulesVersion,
    ) -> Option<NameRelease> {
        let (history, hash, timeline_id) = (&self.name_history, hash_name(name), timeline.link.id);
        if let Some(&(release, previous_timeline_id)) = history.releases.get(&hash) {
            return (previous_timeline_id != timeline_id).then_some(release);
        }
        let generation_lsn = parse_generation_lsn(name);
        let evicted_release = if history.evicted_hashes.contains(&hash) {
            history.last_evicted_release
        } else if rules_version.tracks_generatable_names() && generation_lsn == Some(record_lsn) {
            history.last_overflow_release.min(history.last_generatable_release)
        } else {
            history.last_overflow_release
        };
        let archived_release = (history.archive.find_release(hash, timeline.get_head_lsn()))
            .and_then(|(release, previous_timeline_id)| {
                (previous_timeline_id != timeline_id).then_some(release)
            });
        let generated_release = generation_lsn
            .filter(|&lsn| lsn.0 != timeline_id.0 && lsn <= history.last_generated_release.lsn)
            .map(|_| history.last_generated_release);
        Some(evicted_release).max(archived_release).max(generated_release)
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
        let Some(mut end) =
            self.find_last_release(timeline, &branch.name, record_lsn, rules_version)
        else {
            return;
        };
        end.lsn = end.lsn.min(Lsn(record_lsn.0 - 1));
        let (head_lsn, retained_from) = (timeline.get_head_lsn(), timeline.get_retained_from());
        if end.lsn < head_lsn || end == NameRelease::default() {
            return;
        }
        let ranges =
            &mut self.timelines.get_timeline_mut(timeline_id).get_commits_mut().ambiguous_ranges;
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
