//! Identifies a branch's parent, whose name may have passed to an unrelated branch.

use std::collections::HashMap;

use pagefork_protocol::tenant::Principal;
use pagefork_types::{BranchId, Result, TimelineId, error};

use crate::{RulesVersion, Tenant, access::Permission, branches::timeline::Branch};

/// Bounds the work of a reset. A chain of parents can be as long as `max_branches`, or cyclic.
const MAX_INSPECTED_ANCESTORS: usize = 64;

impl Tenant {
    /// Returns the current name of the live parent of the branch `name`, which `principal` may reset.
    pub(crate) fn resolve_parent_name(
        &self,
        principal: Principal,
        name: &str,
        rules_version: RulesVersion,
    ) -> Result<String> {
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
        let mut candidates =
            self.find_parent(branch, rules_version).into_iter().chain(forked_branch);
        let parent = candidates.find(|parent| parent.state.is_live()).ok_or_else(|| {
            error!(
                BranchNotFound,
                "the parent of branch {name:?}, which was named {parent_name:?}, is deleted or cannot be \
                 identified; give the reset a source"
            )
        })?;
        Ok(parent.name.to_string())
    }

    /// Updates the parent of `branch`, which is being reset from another branch, `source`.
    pub(super) fn update_parent(
        &self,
        branch: &mut Branch,
        source: &Branch,
        rules_version: RulesVersion,
    ) {
        let records_parent_id = rules_version.records_parent_ids();
        if self.restored_copies.get(&source.id) == Some(&branch.id) {
            // The reset undoes an earlier one, which may have changed the parent.
            if !self.may_descend_from(source, branch, rules_version) {
                (branch.parent_name, branch.parent_id) =
                    (source.parent_name.clone(), source.parent_id);
            }
            return;
        }
        let keeps_parent = if rules_version.keeps_parents_acyclic() {
            self.may_descend_from(source, branch, rules_version)
        } else {
            records_parent_id
                && self
                    .list_lineage(source, rules_version)
                    .any(|it| it.parent_id.get_value() == Some(branch.id.0))
        };
        if !keeps_parent {
            branch.parent_name = Some(source.name.clone());
            branch.parent_id = records_parent_id.then_some(source.id.0).into();
        }
    }

    /// Returns false only if the parents of `source` lead to a root or to an ancestor of `branch`, without
    /// passing `branch` or a restored copy of it.
    fn may_descend_from(
        &self,
        source: &Branch,
        branch: &Branch,
        rules_version: RulesVersion,
    ) -> bool {
        let ancestors = self.list_lineage(branch, rules_version);
        let ancestor_ids = Vec::from_iter(ancestors.filter_map(|it| it.parent_id.get_value()));
        if ancestor_ids.contains(&source.id.0) {
            return false;
        }
        for child in self.list_lineage(source, rules_version) {
            let Some(parent_id) = child.parent_id.get_value().map(BranchId) else {
                return child.parent_name.is_some();
            };
            if parent_id == branch.id || self.restored_copies.get(&parent_id) == Some(&branch.id) {
                return true;
            }
            if ancestor_ids.contains(&parent_id.0) {
                return false;
            }
        }
        true
    }

    /// Lists `branch` and its live and deleted ancestors, up to `MAX_INSPECTED_ANCESTORS`.
    fn list_lineage(
        &self,
        branch: &Branch,
        rules_version: RulesVersion,
    ) -> impl Iterator<Item = Branch> {
        std::iter::successors(Some(branch.clone()), move |child| {
            self.find_parent(child, rules_version)
        })
        .take(MAX_INSPECTED_ANCESTORS)
    }

    /// Deleted branches have no index by ID. Of those, this tries the parent's first timeline, and the newest
    /// restorable timeline with its name.
    fn find_parent(&self, child: &Branch, rules_version: RulesVersion) -> Option<Branch> {
        let (name, parent_id) = (child.parent_name.as_ref()?, child.parent_id.get_value()?);
        let match_parent = |timeline_id: &TimelineId| {
            let branch = self.find_timeline(*timeline_id)?.branch.clone();
            branch.filter(|branch| branch.id.0 == parent_id && !branch.state.is_replaced())
        };
        let timeline_id = match rules_version.keeps_parents_acyclic() {
            true => self.names.locate_branch(BranchId(parent_id)),
            false => TimelineId(parent_id),
        };
        (self.names.get_live().get(name).and_then(match_parent))
            .or_else(|| match_parent(&timeline_id))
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
