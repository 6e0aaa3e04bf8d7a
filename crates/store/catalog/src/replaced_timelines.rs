//! The timelines that a branch's resets replaced.
//!
//! Invariant: each stays restorable for the retention period, or until its branch is purged.

use std::collections::BTreeSet;

use arcstr::ArcStr;
use pagefork_types::{BranchId, TimelineId, Timestamp};

use crate::{
    RulesVersion, Tenant,
    deadlines::Deadline,
    tenant::ApplyContext,
    timelines::{Branch, BranchState, MAX_REMOVALS_PER_STEP},
};

impl Tenant {
    pub(crate) fn purge_replaced_timelines(
        &mut self,
        name: ArcStr,
        branch_id: BranchId,
        context: &mut ApplyContext,
    ) {
        let includes_former_names = context.rules_version >= RulesVersion::V2;
        let mut timeline_ids: Vec<_> = (self.replaced_timelines)
            .range((branch_id, TimelineId(0))..=(branch_id, TimelineId(u64::MAX)))
            .map(|&(_, timeline_id)| timeline_id)
            .filter(|&id| includes_former_names || self.get_named_timeline(id).1.name == name)
            .take(MAX_REMOVALS_PER_STEP + 1)
            .collect();
        if timeline_ids.len() > MAX_REMOVALS_PER_STEP
            && let Some(timeline_id) = timeline_ids.pop()
        {
            self.deadlines.insert((context.now, Deadline::PurgeReplacedTimelines(timeline_id)));
        }
        timeline_ids.into_iter().for_each(|timeline_id| self.purge_branch(timeline_id, context));
    }

    /// Purges a restorable timeline, or deletes a branch whose TTL has ended.
    pub(crate) fn expire_branch(&mut self, timeline_id: TimelineId, context: &mut ApplyContext) {
        self.unpack_timeline(timeline_id);
        let Branch { id, name, state, .. } = self.get_named_timeline(timeline_id).1.clone();
        if state.is_live()
            && self.settings.is_restoring
            && context.rules_version >= RulesVersion::V4
        {
            // The restore's last step starts the TTL again.
            return;
        }
        if state.is_live() && !state.is_purged_on_removal(context.rules_version) {
            let until = context.now + self.get_retention_period();
            return self.retire_branch(timeline_id, false, until, context);
        }
        self.purge_branch(timeline_id, context);
        let includes_replaced_timelines = match context.rules_version {
            RulesVersion::V1 => false,
            RulesVersion::V2 => !state.is_replaced(),
            _ => state.is_live(),
        };
        if includes_replaced_timelines {
            self.purge_replaced_timelines(name, id, context);
        }
    }

    /// Returns when the throwaway expires whose reset replaced `replaced`. A throwaway never changes its name.
    pub(crate) fn find_successor_expiry(&self, replaced: &Branch) -> Option<Timestamp> {
        let (_, successor) = self.get_named_timeline(*self.live_branches.get(&replaced.name)?);
        (successor.state.get_purge_time())
            .filter(|_| successor.id == replaced.id && successor.state.is_throwaway())
    }

    /// Gives the full retention period to the timelines that `RulesVersion::V1` limited to the TTL which
    /// their branch had at the reset.
    pub(crate) fn extend_replaced_timelines(&mut self) {
        if self.replaced_timelines.is_empty() {
            return;
        }
        let branches = self.timelines.values().filter_map(|timeline| timeline.branch.as_ref());
        let branch_ids: BTreeSet<_> =
            branches.filter(|branch| !branch.state.is_replaced()).map(|branch| branch.id).collect();
        for (branch_id, timeline_id) in self.replaced_timelines.clone() {
            if let BranchState::Restorable { was_replaced, deleted_at, until } =
                self.get_named_timeline(timeline_id).1.state
                && branch_ids.contains(&branch_id)
            {
                let until = until.max(deleted_at + self.get_retention_period());
                let state = BranchState::Restorable { was_replaced, deleted_at, until };
                self.set_branch_state(timeline_id, state);
            }
        }
    }
}
