//! Identifies a branch's parent, whose name may have passed to an unrelated branch.

use pagefork_types::{BranchId, TimelineId};

use crate::{
    Tenant,
    timelines::{Branch, list_ancestors},
};

/// Bounds the work of inferring one parent.
const MAX_INSPECTED_TIMELINES: usize = 64;

impl Tenant {
    /// Follows live parents only, so an undelete can still close a cycle.
    pub(super) fn has_ancestor(&self, branch: &Branch, ancestor_id: BranchId) -> bool {
        let lineage = std::iter::successors(Some(branch), |child| {
            self.find_parent_by_name(child)
                .filter(|parent| Some(parent.id.0) == child.parent_id.get_value())
        });
        lineage
            .take(self.live_branches.len())
            .any(|child| child.parent_id.get_value() == Some(ancestor_id.0))
    }

    /// Sets `parent_id` where only `parent_name` is known: after `RulesVersion::V1`, and in a backup.
    pub(crate) fn infer_parent_ids(&mut self) {
        let parent_ids: Vec<_> =
            self.timelines.keys().filter_map(|&id| Some((id, self.infer_parent_id(id)?))).collect();
        for (timeline_id, parent_id) in parent_ids {
            let branch = self.get_timeline_mut(timeline_id).branch.as_mut();
            branch.expect("the timeline has a branch").parent_id = Some(parent_id.0).into();
        }
    }

    /// Prefers the branch of the nearest ancestor timeline. A parent that was reset may have lost that
    /// timeline, and is then recognized by its name and age.
    fn infer_parent_id(&self, timeline_id: TimelineId) -> Option<BranchId> {
        let child = self.timelines[&timeline_id].branch.as_ref()?;
        let parent_name = child.parent_name.as_ref()?;
        list_ancestors(&self.timelines, timeline_id)
            .take(MAX_INSPECTED_TIMELINES)
            .find_map(|timeline| timeline.branch.as_ref().filter(|branch| branch.id != child.id))
            .filter(|ancestor| ancestor.name == *parent_name)
            .or_else(|| {
                self.find_parent_by_name(child)
                    .filter(|parent| parent.created_at <= child.created_at)
            })
            .map(|parent| parent.id)
    }

    fn find_parent_by_name(&self, child: &Branch) -> Option<&Branch> {
        let &timeline_id = self.live_branches.get(child.parent_name.as_ref()?)?;
        Some(self.get_named_timeline(timeline_id).1).filter(|parent| parent.id != child.id)
    }
}
