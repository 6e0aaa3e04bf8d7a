//! The timelines that a branch's resets replaced.
//!
//! Invariant: each stays restorable for the retention period, or until its branch is purged.

use arcstr::ArcStr;
use pagefork_types::{BranchId, TimelineId, Timestamp};

use crate::{
    Tenant,
    branches::{timeline::Branch, timeline_tree::MAX_REMOVALS_PER_STEP},
    tenant::{ApplyContext, Deadline},
};

impl Tenant {
    pub(crate) fn purge_replaced_timelines(
        &mut self,
        name: ArcStr,
        branch_id: BranchId,
        context: &mut ApplyContext,
    ) {
        let includes_former_names = context.rules_version.purges_replaced_timelines_with_branch();
        let mut timeline_ids: Vec<_> = (self.names.get_replaced())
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
            && context.rules_version.restarts_ttls_after_restore()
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
            rules if rules.expires_replaced_timelines_separately() => state.is_live(),
            rules => rules.purges_replaced_timelines_with_branch() && !state.is_replaced(),
        };
        if includes_replaced_timelines {
            self.purge_replaced_timelines(name, id, context);
        }
    }

    /// Returns when the throwaway expires whose reset replaced `replaced`. A throwaway never changes its name.
    pub(crate) fn find_successor_expiry(&self, replaced: &Branch) -> Option<Timestamp> {
        let (_, successor) = self.get_named_timeline(*self.names.get_live().get(&replaced.name)?);
        (successor.state.get_purge_time())
            .filter(|_| successor.id == replaced.id && successor.state.is_throwaway())
    }
}
