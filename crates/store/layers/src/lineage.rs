//! The part of a tenant's timeline tree that one segment has needed so far.
//!
//! Invariant: a parent's ID is less than its child's, so an ancestry is a sorted list.

use std::{collections::BTreeMap, sync::Arc};

use pagefork_protocol::retention::TimelineLink;
use pagefork_types::{Lsn, Result, TimelineId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    RetentionRules,
    memory::{MemoryAccount, MemoryCharge},
    position::validate_link,
};

/// The memory of a link and of a node, with their hash table slots.
const LINK_BYTES: usize = 64;
const NODE_BYTES: usize = 112;

/// A timeline that has descendants.
struct Node {
    link: TimelineLink,
    depth: u32,
    parent: Option<Arc<Node>>,
    /// An ancestor at a skew-binary distance, which makes a search take O(log depth) steps.
    jump: Option<Arc<Node>>,
}

impl Node {
    fn new(link: TimelineLink, parent: Option<Arc<Node>>) -> Self {
        let find_double_jump = |parent: &Node| {
            let first = parent.jump.as_ref()?;
            let second = first.jump.as_ref()?;
            (parent.depth - first.depth == first.depth - second.depth).then(|| second.clone())
        };
        let jump = parent.as_deref().and_then(find_double_jump).or_else(|| parent.clone());
        Self { link, depth: parent.as_ref().map_or(0, |parent| parent.depth + 1), parent, jump }
    }
}

impl Drop for Node {
    /// Frees the ancestors in a loop, because recursion would overflow the stack on a deep chain.
    fn drop(&mut self) {
        self.jump = None;
        let mut parent = self.parent.take();
        while let Some(mut node) = parent.and_then(Arc::into_inner) {
            node.jump = None;
            parent = node.parent.take();
        }
    }
}

/// The versions of `timeline_id` up to `max_lsn`: what one ancestor contributes to a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct AncestryStep {
    pub timeline_id: TimelineId,
    pub max_lsn: Lsn,
}

/// A timeline and all its ancestors.
pub(crate) struct Ancestry {
    link: TimelineLink,
    parent: Option<Arc<Node>>,
    /// See [`crate::Store::set_naive_ancestor_walk`].
    pub is_naive: bool,
}

impl Ancestry {
    /// Returns the last step whose timeline ID is at most `max_id`, for a read at `max_lsn`.
    pub fn find_step(&self, max_id: TimelineId, max_lsn: Lsn) -> Option<AncestryStep> {
        if self.link.id <= max_id {
            return Some(AncestryStep { timeline_id: self.link.id, max_lsn });
        }
        let (mut node, mut fork_lsn) = (self.parent.as_deref()?, self.link.fork_lsn);
        while node.link.id > max_id {
            match node.jump.as_deref() {
                Some(jump) if jump.link.id > max_id => node = jump,
                _ => (node, fork_lsn) = (node.parent.as_deref()?, node.link.fork_lsn),
            }
        }
        Some(AncestryStep { timeline_id: node.link.id, max_lsn: fork_lsn.min(max_lsn) })
    }

    /// Returns the newest entry at or before `max_lsn` that this ancestry sees in a list sorted by
    /// timeline and LSN. `seek(step)` returns the last entry at or before `step`, with its timeline.
    ///
    /// Each side skips to the other's position, so the number of seeks is bounded by the shorter of
    /// the two lists, and is one or two unless they interleave.
    pub fn find_visible<T, E>(
        &self,
        max_lsn: Lsn,
        mut seek: impl FnMut(AncestryStep) -> Result<Option<(TimelineId, T)>, E>,
    ) -> Result<Option<(AncestryStep, T)>, E> {
        // A timeline's commits all follow the LSN that is its ID.
        let mut max_id = TimelineId(max_lsn.0);
        while let Some(step) = self.find_step(max_id, max_lsn) {
            match seek(step)? {
                Some((timeline_id, entry)) if timeline_id == step.timeline_id => {
                    return Ok(Some((step, entry)));
                }
                _ if self.is_naive && step.timeline_id.0 > 0 => {
                    max_id = TimelineId(step.timeline_id.0 - 1);
                }
                Some((timeline_id, _)) if timeline_id < step.timeline_id => max_id = timeline_id,
                _ => break,
            }
        }
        Ok(None)
    }
}

pub(crate) struct Lineage {
    links: FxHashMap<TimelineId, TimelineLink>,
    nodes: FxHashMap<TimelineId, Arc<Node>>,
    charge: MemoryCharge,
    /// Whether `links` includes those in the segment's layer files.
    pub is_loaded: bool,
}

impl Lineage {
    pub fn new(account: &MemoryAccount) -> Self {
        let (links, nodes) = Default::default();
        Self { links, nodes, charge: account.create_charge(0), is_loaded: false }
    }

    pub fn add_link(&mut self, link: TimelineLink) -> Result<()> {
        validate_link(&link)?;
        if self.links.insert(link.id, link).is_none() {
            self.charge.add_bytes(LINK_BYTES);
        }
        Ok(())
    }

    pub fn get_link(&self, id: TimelineId, rules: Option<&RetentionRules>) -> Option<TimelineLink> {
        self.links.get(&id).copied().or_else(|| rules?.get_link(id))
    }

    /// Returns `None` unless [`Self::build_ancestry`] has seen a timeline with the same parent.
    pub fn get_ancestry(&self, link: TimelineLink) -> Option<Ancestry> {
        let parent = match link.parent_id {
            Some(parent_id) => Some(self.nodes.get(&parent_id)?.clone()),
            None => None,
        };
        Some(Ancestry { link, parent, is_naive: false })
    }

    /// Fails with the ID of the nearest ancestor that neither this lineage nor `rules` knows.
    pub fn build_ancestry(
        &mut self,
        link: TimelineLink,
        rules: Option<&RetentionRules>,
    ) -> Result<Ancestry, TimelineId> {
        let (mut new_links, mut next_id) = (Vec::new(), link.parent_id);
        while let Some(id) = next_id.filter(|id| !self.nodes.contains_key(id)) {
            let ancestor_link = self.get_link(id, rules).ok_or(id)?;
            new_links.push(ancestor_link);
            next_id = ancestor_link.parent_id;
        }
        self.charge.add_bytes(new_links.len() * (LINK_BYTES + NODE_BYTES));
        let mut parent = next_id.map(|id| self.nodes[&id].clone());
        for new_link in new_links.into_iter().rev() {
            let node = Arc::new(Node::new(new_link, parent));
            self.links.insert(new_link.id, new_link);
            self.nodes.insert(new_link.id, node.clone());
            parent = Some(node);
        }
        Ok(Ancestry { link, parent, is_naive: false })
    }

    /// Returns the known links of `timeline_ids` and of their ancestors, sorted by ID.
    pub fn list_links(
        &self,
        timeline_ids: impl Iterator<Item = TimelineId>,
        rules: Option<&RetentionRules>,
    ) -> Vec<TimelineLink> {
        let mut links = BTreeMap::new();
        for timeline_id in timeline_ids {
            let mut next_id = Some(timeline_id);
            while let Some(link) = next_id.and_then(|id| self.get_link(id, rules)) {
                let is_new = links.insert(link.id, link).is_none();
                next_id = link.parent_id.filter(|_| is_new);
            }
        }
        links.into_values().collect()
    }

    pub fn list_parent_ids(&self) -> FxHashSet<TimelineId> {
        self.links.values().filter_map(|link| link.parent_id).collect()
    }

    /// Removes the timelines that `rules` no longer has. Of those that it has and that are no known
    /// timeline's ancestors, keeps only the newest `max_leaf_count`.
    pub fn remove_links(&mut self, rules: &RetentionRules, max_leaf_count: usize) {
        self.links.retain(|&id, _| !rules.is_garbage_timeline(id));
        let parent_ids = self.list_parent_ids();
        let is_leaf = |id: &TimelineId| {
            id.0 <= rules.lsn.0 && !parent_ids.contains(id) && !self.nodes.contains_key(id)
        };
        let mut leaf_ids = Vec::from_iter(self.links.keys().copied().filter(is_leaf));
        leaf_ids.sort_unstable();
        for id in leaf_ids.iter().rev().skip(max_leaf_count) {
            self.links.remove(id);
        }
        self.nodes.retain(|id, _| self.links.contains_key(id));
        self.links.shrink_to(2 * self.links.len());
        self.nodes.shrink_to(2 * self.nodes.len());
        self.charge.set_bytes(self.links.len() * LINK_BYTES + self.nodes.len() * NODE_BYTES);
    }
}
