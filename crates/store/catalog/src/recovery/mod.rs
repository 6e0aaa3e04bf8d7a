//! Continues a tenant after the operator has accepted the loss of the log's last entries.
//!
//! Storage nodes and caches may hold what those entries wrote. To keep it invisible, no LSN of theirs
//! is used again, and no timeline that they could have written is read past its surviving head.
//! Each branch therefore moves to a new timeline. A packed timeline, which nobody reads, moves at its undelete.

mod backup_restore;
mod backup_tokens;
mod dropped_commits;
mod tail;

use std::collections::BTreeSet;

use pagefork_protocol::storage::MIN_RECOVERED_LSN;
use pagefork_types::{Lsn, TimelineId, Timestamp};

use crate::{
    Tenant,
    branches::timeline::ForkPoint,
    tenant::{ApplyContext, Deadline, Lifecycle},
};

impl Tenant {
    /// LSNs continue from `time` in microseconds plus `lsn_offset`, which exceeds every LSN of a lost entry, also of one
    /// that followed an earlier recovery from the same copy. Returns the LSNs of the dropped commits.
    pub(crate) fn start_new_history(
        &mut self,
        time: Timestamp,
        context: &mut ApplyContext,
    ) -> BTreeSet<Lsn> {
        let surviving_lsn = self.last_lsn;
        self.last_lsn = self.last_lsn.max(Lsn(time.0 + self.lsn_offset));
        let mut common_lsn = surviving_lsn;
        if context.rules_version.replays_recovery_tail() {
            self.invalidate_name_history(time);
            common_lsn = self.find_common_lsn(time, context.rules_version).min(surviving_lsn);
            if let Lifecycle::Restorable { until } = self.lifecycle {
                self.deadlines.remove(&(until, Deadline::PurgeTenant));
            }
        }
        if context.rules_version.packs_restorable_timelines() {
            self.last_surviving_lsn = surviving_lsn;
            self.unpack_timelines_after(common_lsn);
        }
        let dropped_lsns = self.list_dropped_lsns(common_lsn);
        let tail = self.replay_tail(common_lsn, surviving_lsn, context);
        self.unconfirmed_staged_commits.clear();
        self.retention.skip_versions(time.0);
        self.tokens.record_forced_recovery();
        self.mark_all_segments_changed();
        for &stage_id in self.stages.clone().keys() {
            self.abort_stage(stage_id, context);
        }
        let throwaway_ids: BTreeSet<_> = (self.timelines.get_unpacked().values())
            .filter_map(|timeline| timeline.branch.as_ref())
            .filter(|branch| branch.state.is_purged_on_removal(context.rules_version))
            .map(|branch| branch.id)
            .collect();
        for (branch_id, timeline_id) in self.names.get_replaced().clone() {
            if throwaway_ids.contains(&branch_id) {
                self.unpack_timeline(timeline_id);
            }
        }
        for (&timeline_id, timeline) in &self.timelines.get_unpacked().clone() {
            let Some(branch) = &timeline.branch else { continue };
            // A lost entry may have deleted a throwaway branch, whose pages are collected at once,
            // with those of the timelines that its resets replaced.
            if throwaway_ids.contains(&branch.id)
                && (branch.state.is_live()
                    || context.rules_version.purges_replaced_timelines_with_branch())
            {
                self.purge_branch(timeline_id, context);
                continue;
            }
            let (head_timeline_id, lsn) = tail.map_position(timeline_id, timeline.get_head_lsn());
            let head = ForkPoint {
                timeline_id: Some(head_timeline_id),
                lsn,
                attributes: (tail.dropped_commits)
                    .find_attributes(timeline_id, timeline.get_head_lsn())
                    .unwrap_or(timeline.get_head_attributes()),
            };
            self.move_branch(timeline_id, head, context);
        }
        for timeline_id in tail.list_copy_ids() {
            self.remove_unread_timelines(timeline_id, context);
        }
        self.recount_throwaway_bytes();
        dropped_lsns
    }

    /// Returns whether the record at `lsn` precedes a forced recovery. Under the rules before
    /// `packs_restorable_timelines`, only the first recovery counts.
    pub fn precedes_recovery(&self, lsn: Lsn) -> bool {
        lsn <= self.last_surviving_lsn
            || (lsn < MIN_RECOVERED_LSN && self.last_lsn >= MIN_RECOVERED_LSN)
    }

    /// Unpacks the timelines that were created or written after `lsn`.
    fn unpack_timelines_after(&mut self, lsn: Lsn) {
        let timeline_ids: Vec<_> = (self.list_timelines(TimelineId(0)))
            .filter(|timeline| timeline.get_head_lsn() > lsn || timeline.link.id.0 > lsn.0)
            .map(|timeline| timeline.link.id)
            .collect();
        timeline_ids.into_iter().for_each(|timeline_id| self.unpack_timeline(timeline_id));
    }

    /// Gives the timeline's branch to a new timeline that starts at `head`, and returns that.
    fn move_branch(
        &mut self,
        timeline_id: TimelineId,
        head: ForkPoint,
        context: &mut ApplyContext,
    ) -> TimelineId {
        let branch = self.get_named_timeline(timeline_id).1.clone();
        let new_timeline_id = self.create_timeline(head, context);
        self.keep_branch_references(|tenant| tenant.purge_branch(timeline_id, context));
        self.attach_branch(new_timeline_id, branch);
        if context.rules_version.marks_recovered_timelines() {
            self.recovered_timelines.insert(new_timeline_id);
        }
        new_timeline_id
    }

    /// Returns the timeline that an undelete of `timeline_id` restores. It is a new one if a forced recovery
    /// left `timeline_id` packed, because lost entries may have undeleted and written it.
    pub(crate) fn complete_recovery(
        &mut self,
        timeline_id: TimelineId,
        context: &mut ApplyContext,
    ) -> TimelineId {
        if timeline_id.0 > self.last_surviving_lsn.0 {
            return timeline_id;
        }
        let timeline = &self.timelines.get_unpacked()[&timeline_id];
        let head = ForkPoint {
            timeline_id: Some(timeline_id),
            lsn: timeline.get_head_lsn(),
            attributes: timeline.get_head_attributes(),
        };
        self.move_branch(timeline_id, head, context)
    }

    /// Returns the `directory_version` of a deletion that a lost entry may have undone.
    pub(crate) fn get_unconfirmed_deletion(&self) -> Option<u64> {
        let Lifecycle::Restorable { until } = self.lifecycle else { return None };
        (!self.deadlines.contains(&(until, Deadline::PurgeTenant)))
            .then_some(self.directory_version)
    }

    pub(crate) fn resolve_deletion(&mut self, directory_version: u64, is_live: bool) {
        if let Lifecycle::Restorable { until } = self.lifecycle
            && self.get_unconfirmed_deletion() == Some(directory_version)
        {
            if is_live {
                self.lifecycle = Lifecycle::Live;
            } else {
                self.deadlines.insert((until, Deadline::PurgeTenant));
            }
        }
    }
}
