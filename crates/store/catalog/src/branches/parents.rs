//! Identifies a branch's parent, whose name may have passed to an unrelated branch.

use std::collections::HashMap;

use pagefork_protocol::tenant::Principal;
use pagefork_types::{BranchId, Result, TimelineId, error};

use crate::{RulesVersion, Tenant, access::Permission, branches::timeline::Branch};

/// Bounds the work of a reset. A chain of parents can be as long as `max_branches`, or cyclic.
const MAX_INSPECTED_ANCESTORS: usize = 64;

impl Tenant {
    /// Returns the current name of the live parent of the branch `name`, which `principal` may reset.
    pub(crate) fn resolve_parent_name(&self, principal: Principal, name: &str) -> Result<String> {
        let (timeline, branch) = self.find_branch(principal, name, Permission::Reset)?;
        let parent_name = branch.parent_name.as_ref().ok_or_else(|| {
            error!(
                InvalidArgument,
                "branch {name:?} has no parent, so its reset needs a source or a position"
            )
        })?;
        // This finds a parent that was reset before the fork, and undeleted under another name after it.
        let forked_branch = (timeline.link.parent_id)
            .and_then(|id| self.find_timeline(id)?.branch.clone())
            .filter(|parent| Some(parent.id.0) == branch.parent_id.get_value());
        let mut candidates = self.find_parent(branch).into_iter().chain(forked_branch);
        let parent = candidates.find(|parent| parent.state.is_live()).ok_or_else(|| {
            error!(
                BranchNotFound,
                "the parent of branch {name:?}, which was named {parent_name:?}, is deleted or cannot be \
                 identified; give the reset a source"
            )
        })?;
        Ok(parent.name.to_string())
    }

    /// Follows live and deleted parents, up to `MAX_INSPECTED_ANCESTORS`.
    pub(super) fn has_ancestor(&self, branch: &Branch, ancestor_id: BranchId) -> bool {
        std::iter::successors(Some(branch.clone()), |child| self.find_parent(child))
            .take(MAX_INSPECTED_ANCESTORS)
            .any(|child| child.parent_id.get_value() == Some(ancestor_id.0))
    }

    /// Branches have no index by ID. This tries the live branch with the parent's name, the parent's
    /// first timeline, and the newest restorable timeline with that name.
    fn find_parent(&self, child: &Branch) -> Option<Branch> {
        let (name, parent_id) = (child.parent_name.as_ref()?, child.parent_id.get_value()?);
        let match_parent = |timeline_id: &TimelineId| {
            let branch = self.find_timeline(*timeline_id)?.branch.clone();
            branch.filter(|branch| branch.id.0 == parent_id && !branch.state.is_replaced())
        };
        (self.names.get_live().get(name).and_then(match_parent))
            .or_else(|| match_parent(&TimelineId(parent_id)))
            .or_else(|| match_parent(&self.names.get_restorable().find_last_created(name)?))
    }

    /// Sets `parent_id` where only `parent_name` is known: after `RulesVersion::Initial`, and in a backup.
    pub(crate) fn infer_parent_ids(&mut self, rules_version: RulesVersion) {
        let requires_proof = rules_version.requires_proven_parents();
        // The nearest two distinct branches at or above each timeline that has children. A timeline's
        // ID is greater than its parent's, so one pass suffices.
        let mut nearest_branches: HashMap<TimelineId, [Option<&Branch>; 2]> = HashMap::new();
        let mut parent_ids = Vec::new();
        for (&timeline_id, timeline) in self.timelines.get_unpacked() {
            let inherited = timeline.link.parent_id.and_then(|id| nearest_branches.get(&id));
            let mut branches = inherited.copied().unwrap_or_default();
            if let Some(child) = &timeline.branch {
                let ancestor = (branches.into_iter().flatten())
                    .find(|branch| branch.id != child.id)
                    // An undelete after the fork has given the ancestor timeline to another branch.
                    .filter(|branch| !requires_proof || branch.id.0 < timeline_id.0);
                let parent = ancestor
                    .filter(|ancestor| child.parent_name.as_ref() == Some(&ancestor.name))
                    .or_else(|| {
                        self.find_parent_by_name_and_age(child).filter(|_| !requires_proof)
                    });
                parent_ids.extend(parent.map(|parent| (timeline_id, parent.id)));
                branches = [Some(child), ancestor];
            } else if requires_proof {
                // Any branch may have had this timeline.
                branches = [None; 2];
            }
            if timeline.child_count > 0 {
                nearest_branches.insert(timeline_id, branches);
            }
        }
        for (timeline_id, parent_id) in parent_ids {
            let branch = self.timelines.get_timeline_mut(timeline_id).branch.as_mut();
            branch.expect("the timeline has a branch").parent_id = Some(parent_id.0).into();
        }
    }

    /// Can return an unrelated branch. Only the replay of entries under the rules before `PackedTimelines` uses it.
    fn find_parent_by_name_and_age(&self, child: &Branch) -> Option<&Branch> {
        let &timeline_id = self.names.get_live().get(child.parent_name.as_ref()?)?;
        Some(self.get_named_timeline(timeline_id).1)
            .filter(|parent| parent.id != child.id && parent.created_at <= child.created_at)
    }
}
