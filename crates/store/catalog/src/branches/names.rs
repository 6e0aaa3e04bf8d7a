//! Finds a tenant's timelines by the names and IDs of their branches.
//!
//! Invariant: a timeline with a branch is in either `live` or `restorable`.

use arcstr::ArcStr;
use imbl::{OrdMap, OrdSet};
use pagefork_types::{BranchId, TimelineId};

use crate::branches::{
    restorable_index::RestorableIndex,
    timeline::{Branch, BranchState},
};

#[derive(Clone, Default)]
pub(crate) struct BranchNames {
    live: OrdMap<ArcStr, TimelineId>,
    restorable: RestorableIndex,
    /// The restorable timelines that resets replaced, each with the branch that had it.
    replaced: OrdSet<(BranchId, TimelineId)>,
}

type StoredNames = (OrdMap<ArcStr, TimelineId>, RestorableIndex, OrdSet<(BranchId, TimelineId)>);

impl BranchNames {
    pub fn from_stored((live, restorable, replaced): StoredNames) -> Self {
        Self { live, restorable, replaced }
    }

    pub fn into_stored(self) -> StoredNames {
        (self.live, self.restorable, self.replaced)
    }

    pub fn get_live(&self) -> &OrdMap<ArcStr, TimelineId> {
        &self.live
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
        }
    }

    pub fn remove_branch(&mut self, timeline_id: TimelineId, branch: &Branch) {
        if let BranchState::Restorable { deleted_at, until, .. } = branch.state {
            self.restorable.remove_entry(&branch.name, timeline_id, deleted_at, until);
            self.replaced.remove(&(branch.id, timeline_id));
        } else {
            self.live.remove(&branch.name);
        }
    }

    /// Frees a bounded part of a purged tenant's indexes. Returns whether they were empty.
    pub fn free_memory_slice(&mut self) -> bool {
        let name = self.live.get_min().map(|(name, _)| name.clone());
        name.and_then(|name| self.live.remove(&name)).is_none()
            & self.replaced.remove_min().is_none()
            & self.restorable.free_memory_slice()
    }
}
