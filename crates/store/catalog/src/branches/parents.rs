//! Identifies a branch's parent, whose name may have passed to an unrelated branch.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use pagefork_protocol::tenant::Principal;
use pagefork_types::{BranchId, Result, TimelineId, error};

use crate::{
    RulesVersion, Tenant,
    access::Permission,
    branches::timeline::{Branch, Timeline},
};

/// Bounds the work of a reset. A chain of parents can be as long as `max_branches`, or cyclic.
const MAX_INSPECTED_ANCESTORS: usize = 1024;
/// The bound under the rules before `AcyclicParents`.
const LEGACY_MAX_INSPECTED_ANCESTORS: usize = 64;

struct Lineage {
    /// A branch and its ancestors, nearest first.
    branch_ids: Vec<BranchId>,
    /// Whether the search has ended at `MAX_INSPECTED_ANCESTORS`.
    is_truncated: bool,
}

fn get_branch(timeline: &Timeline) -> &Branch {
    timeline.branch.as_ref().expect("the timeline has a branch")
}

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

    /// Returns the branch of `timeline` with the parent that it has after a reset from another branch, that of
    /// `source_timeline`.
    pub(super) fn update_parent(
        &self,
        timeline: &Timeline,
        source_timeline: &Timeline,
        rules_version: RulesVersion,
    ) -> Branch {
        let (mut branch, source) = (get_branch(timeline).clone(), get_branch(source_timeline));
        let records_parent_id = rules_version.records_parent_ids();
        let keeps_parent = if rules_version.keeps_parents_acyclic() {
            self.is_descendant(source_timeline, timeline, rules_version)
        } else {
            let find_parent = |child: &Branch| self.find_parent(child, rules_version);
            records_parent_id
                && std::iter::successors(Some(source.clone()), find_parent)
                    .take(LEGACY_MAX_INSPECTED_ANCESTORS)
                    .any(|it| it.parent_id.get_value() == Some(branch.id.0))
        };
        if keeps_parent {
            return branch;
        }
        if self.restored_copies.get(&source.id) == Some(&branch.id) {
            // The reset undoes an earlier one, which may have changed the parent.
            (branch.parent_name, branch.parent_id) = (source.parent_name.clone(), source.parent_id);
        } else {
            branch.parent_name = Some(source.name.clone());
            branch.parent_id = records_parent_id.then_some(source.id.0).into();
        }
        branch
    }

    /// Returns whether the branch of `source` descends from that of `timeline`, or from a restored copy of it.
    /// A search that is truncated before a common ancestor also gives true.
    fn is_descendant(
        &self,
        source: &Timeline,
        timeline: &Timeline,
        rules_version: RulesVersion,
    ) -> bool {
        let branch_id = get_branch(timeline).id;
        let is_branch =
            |id: &BranchId| *id == branch_id || self.restored_copies.get(id) == Some(&branch_id);
        let lineage_ids: HashSet<_> =
            self.list_lineage(timeline, rules_version).branch_ids.into_iter().collect();
        if lineage_ids.contains(&get_branch(source).id) {
            return false;
        }
        let Lineage { branch_ids, is_truncated } = self.list_lineage(source, rules_version);
        let mut ancestor_ids = branch_ids.iter().skip(1);
        ancestor_ids
            .find(|id| is_branch(id) || lineage_ids.contains(id))
            .map_or(is_truncated, is_branch)
    }

    /// Follows the parents of the branch of `timeline`. If one cannot be found, as after its purge, the search
    /// continues with the ancestors of its child's timeline.
    fn list_lineage(&self, timeline: &Timeline, rules_version: RulesVersion) -> Lineage {
        let mut branch_ids = vec![get_branch(timeline).id];
        let mut visited_ids = HashSet::from([branch_ids[0]]);
        let (mut child, mut base_id) = (timeline.branch.clone(), timeline.link.parent_id);
        for _ in 0..MAX_INSPECTED_ANCESTORS {
            let (ancestor_id, ancestor) = if let Some(child) = child.take() {
                if child.parent_name.is_none() {
                    return Lineage { branch_ids, is_truncated: false };
                }
                let Some(parent_id) = child.parent_id.get_value() else { continue };
                (BranchId(parent_id), self.find_parent_timeline(&child, rules_version))
            } else {
                let Some(base) = base_id.and_then(|id| self.find_timeline(id)) else {
                    return Lineage { branch_ids, is_truncated: false };
                };
                base_id = base.link.parent_id;
                // A branch has the ID of its first timeline.
                let id = base.branch.as_ref().map_or(BranchId(base.link.id.0), |it| it.id);
                let current = self.find_branch_timeline(self.names.locate_branch(id), id);
                (id, current.or(Some(base)))
            };
            if visited_ids.insert(ancestor_id) {
                branch_ids.push(ancestor_id);
                if let Some(ancestor) = ancestor {
                    (child, base_id) = (ancestor.branch.clone(), ancestor.link.parent_id);
                }
            }
        }
        Lineage { branch_ids, is_truncated: true }
    }

    fn find_parent(&self, child: &Branch, rules_version: RulesVersion) -> Option<Branch> {
        self.find_parent_timeline(child, rules_version)?.branch.clone()
    }

    /// Deleted branches have no index by ID. Of those, this tries the parent's first timeline, and the newest
    /// restorable timeline with its name.
    fn find_parent_timeline(
        &self,
        child: &Branch,
        rules_version: RulesVersion,
    ) -> Option<Arc<Timeline>> {
        let (name, parent_id) = (child.parent_name.as_ref()?, child.parent_id.get_value()?);
        let match_parent =
            |timeline_id: &TimelineId| self.find_branch_timeline(*timeline_id, BranchId(parent_id));
        let timeline_id = match rules_version.keeps_parents_acyclic() {
            true => self.names.locate_branch(BranchId(parent_id)),
            false => TimelineId(parent_id),
        };
        (self.names.get_live().get(name).and_then(match_parent))
            .or_else(|| match_parent(&timeline_id))
            .or_else(|| match_parent(&self.names.get_restorable().find_last_created(name)?))
    }

    /// Returns the timeline if it is the current one of the live or deleted branch `branch_id`.
    fn find_branch_timeline(
        &self,
        timeline_id: TimelineId,
        branch_id: BranchId,
    ) -> Option<Arc<Timeline>> {
        self.find_timeline(timeline_id).filter(|timeline| {
            timeline.branch.as_ref().is_some_and(|it| it.id == branch_id && !it.state.is_replaced())
        })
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
