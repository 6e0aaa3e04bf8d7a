//! Finds a tenant's timelines by the names and IDs of their branches.
//!
//! Invariant: a timeline with a branch is in either `live` or `restorable`.

use arcstr::ArcStr;
use imbl::{OrdMap, OrdSet};
use pagefork_types::{BranchId, MAIN_BRANCH, TimelineId};

use crate::branches::{
    restorable_index::RestorableIndex,
    timeline::{Branch, BranchState, TimelineMap},
};

#[derive(Clone, Default)]
pub(crate) struct BranchNames {
    live: OrdMap<ArcStr, TimelineId>,
    /// The live branches whose ID differs from their timeline's. It is not stored.
    live_by_id: OrdMap<BranchId, TimelineId>,
    /// The protected branches other than `main`, which keeps the set empty in most tenants. It is not stored.
    protected_ids: OrdSet<BranchId>,
    restorable: RestorableIndex,
    /// The restorable timelines that resets replaced, each with the branch that had it.
    replaced: OrdSet<(BranchId, TimelineId)>,
}

type StoredNames = (OrdMap<ArcStr, TimelineId>, RestorableIndex, OrdSet<(BranchId, TimelineId)>);

fn get_protected_id(branch: &Branch) -> Option<BranchId> {
    (branch.is_protected() && branch.name != MAIN_BRANCH).then_some(branch.id)
}

impl BranchNames {
    pub fn from_stored((live, restorable, replaced): StoredNames, timelines: &TimelineMap) -> Self {
        let entries = timelines.iter().filter_map(|(&timeline_id, timeline)| {
            let branch = timeline.branch.as_ref()?;
            (branch.state.is_live() && branch.id.0 != timeline_id.0)
                .then_some((branch.id, timeline_id))
        });
        let branches = timelines.values().filter_map(|timeline| timeline.branch.as_ref());
        let protected_ids = branches.filter_map(get_protected_id).collect();
        Self { live, live_by_id: entries.collect(), protected_ids, restorable, replaced }
    }

    pub fn into_stored(self) -> StoredNames {
        (self.live, self.restorable, self.replaced)
    }

    pub fn get_live(&self) -> &OrdMap<ArcStr, TimelineId> {
        &self.live
    }

    /// Returns the timeline that `branch_id` has if it is live.
    pub fn locate_branch(&self, branch_id: BranchId) -> TimelineId {
        self.live_by_id.get(&branch_id).copied().unwrap_or(TimelineId(branch_id.0))
    }

    /// The result omits `main`.
    pub fn get_protected_ids(&self) -> &OrdSet<BranchId> {
        &self.protected_ids
    }

    pub fn get_restorable(&self) -> &RestorableIndex {
        &self.restorable
    }

    pub fn get_replaced(&self) -> &OrdSet<(BranchId, TimelineId)> {
        &self.replaced
    }

    pub fn insert_branch(&mut self, timeline_id: TimelineId, branch: &Branch) {
        if let BranchState::Restorable { was_replaced, deleted_at, until } = branch.state {
            self.restorable.insert_entry(&branch.name, timeline_id, deleted_at, until);
            self.replaced.extend(was_replaced.then_some((branch.id, timeline_id)));
        } else {
            self.live.insert(branch.name.clone(), timeline_id);
            self.protected_ids.extend(get_protected_id(branch));
            if branch.id.0 != timeline_id.0 {
                self.live_by_id.insert(branch.id, timeline_id);
            }
        }
    }

    pub fn remove_branch(&mut self, timeline_id: TimelineId, branch: &Branch) {
        if let BranchState::Restorable { deleted_at, until, .. } = branch.state {
            self.restorable.remove_entry(&branch.name, timeline_id, deleted_at, until);
            self.replaced.remove(&(branch.id, timeline_id));
        } else {
            self.live.remove(&branch.name);
            self.live_by_id.remove(&branch.id);
            self.protected_ids.remove(&branch.id);
        }
    }

    /// Frees a bounded part of a purged tenant's indexes. Returns whether they were empty.
    pub fn free_memory_slice(&mut self) -> bool {
        let name = self.live.get_min().map(|(name, _)| name.clone());
        let branch_id = self.live_by_id.get_min().map(|&(id, _)| id);
        name.and_then(|name| self.live.remove(&name)).is_none()
            & branch_id.and_then(|id| self.live_by_id.remove(&id)).is_none()
            & self.protected_ids.remove_min().is_none()
            & self.replaced.remove_min().is_none()
            & self.restorable.free_memory_slice()
    }
}
