//! The positions at which a backup divides a tenant's timelines: each live head, and each fork point.
//!
//! Storage retains the heads and fork points of live branches. The fork point of a deleted branch is
//! not readable, but its descendants show every page of it that matters. Every leaf is readable.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
};

use anyhow::{Result, ensure};
use pagefork_protocol::{
    backup::{PagePosition, TenantDescription, TimelineDescription},
    retention::TimelineLink,
    tenant::TimelineAttributes,
    verification::DigestRange,
};
use pagefork_types::{Lsn, TimelineId};

#[derive(Clone)]
pub struct TreePosition {
    pub link: TimelineLink,
    pub lsn: Lsn,
    /// `None` for an unreadable position. Only a live branch has reliable attributes: a timeline that a
    /// forced recovery created for its replay has `page_count` 0, whatever its size.
    pub attributes: Option<TimelineAttributes>,
    /// The timeline's preceding position, or else its fork point. It has a smaller index.
    pub predecessor_index: Option<usize>,
    /// The timelines that fork here.
    pub child_ids: Vec<TimelineId>,
}

impl TreePosition {
    pub fn is_readable(&self) -> bool {
        self.attributes.is_some()
    }
}

#[derive(Clone)]
pub struct Tree {
    /// Sorted by timeline and LSN.
    pub positions: Vec<TreePosition>,
    /// The indexes in depth-first order. A position's largest subtree comes last, so a traversal holds the
    /// state of only a logarithmic number of ancestors.
    pub preorder: Vec<usize>,
}

pub fn find_timeline(
    description: &TenantDescription,
    id: TimelineId,
) -> Option<&TimelineDescription> {
    let index = description.timelines.binary_search_by_key(&id, |timeline| timeline.link.id);
    description.timelines.get(index.ok()?)
}

impl Tree {
    pub fn new(description: &TenantDescription) -> Result<Self> {
        let mut positions = BTreeMap::new();
        for timeline in &description.timelines {
            let (link, is_live) = (timeline.link, timeline.branch.is_some());
            let mut add_position = |link: TimelineLink, lsn, attributes, child_id| {
                let position = positions.entry((link.id, lsn)).or_insert_with(|| TreePosition {
                    link,
                    lsn,
                    attributes: None,
                    predecessor_index: None,
                    child_ids: Vec::new(),
                });
                position.attributes = position.attributes.or(is_live.then_some(attributes));
                position.child_ids.extend::<Option<_>>(child_id);
            };
            if is_live {
                add_position(link, timeline.head_lsn, timeline.head_attributes, None);
            }
            let parent = link.parent_id.and_then(|id| find_timeline(description, id));
            ensure!(
                parent.is_some() == link.parent_id.is_some() && link.parent_id < Some(link.id),
                "timeline_id={} has an invalid parent",
                link.id
            );
            if let Some(parent) = parent {
                add_position(parent.link, link.fork_lsn, timeline.fork_attributes, Some(link.id));
            }
        }
        let mut tree = Self { positions: positions.into_values().collect(), preorder: Vec::new() };
        tree.link_positions()?;
        Ok(tree)
    }

    /// Sets `predecessor_index` and `preorder`.
    fn link_positions(&mut self) -> Result<()> {
        let mut subtree_sizes = vec![1; self.positions.len()];
        for index in (0..self.positions.len()).rev() {
            for &id in &self.positions[index].child_ids {
                ensure!(
                    !self.find_positions(id).is_empty(),
                    "timeline_id={id} has no branch and no child"
                );
            }
            for successor_index in Vec::from_iter(self.list_successors(index)) {
                self.positions[successor_index].predecessor_index = Some(index);
                subtree_sizes[index] += subtree_sizes[successor_index];
            }
        }
        let mut stack: Vec<_> = (0..self.positions.len())
            .filter(|&index| self.positions[index].predecessor_index.is_none())
            .collect();
        while let Some(index) = stack.pop() {
            self.preorder.push(index);
            let start = stack.len();
            stack.extend(self.list_successors(index));
            stack[start..].sort_by_key(|&index| std::cmp::Reverse((subtree_sizes[index], index)));
        }
        Ok(())
    }

    pub fn get_page_position(&self, index: usize) -> PagePosition {
        PagePosition { timeline: self.positions[index].link, lsn: self.positions[index].lsn }
    }

    /// Returns the LSN of the timeline's position before the one at `index`.
    pub fn find_preceding_lsn(&self, index: usize) -> Option<Lsn> {
        let predecessor = &self.positions[self.positions[index].predecessor_index?];
        (predecessor.link == self.positions[index].link).then_some(predecessor.lsn)
    }

    /// Returns the range that contains the commits between the position at `index` and its predecessor.
    pub fn get_interval(&self, index: usize) -> DigestRange {
        let PagePosition { timeline, lsn } = self.get_page_position(index);
        // A timeline's ID is the LSN of its creation.
        let base_lsn = self.find_preceding_lsn(index).max(Some(Lsn(timeline.id.0)));
        DigestRange { timeline, base_lsn, lsn }
    }

    /// Returns the keys of `SegmentContent::intervals` between the position at `index` and its predecessor.
    pub fn get_interval_keys(&self, index: usize) -> RangeInclusive<(TimelineId, Lsn)> {
        let PagePosition { timeline, lsn } = self.get_page_position(index);
        let start_lsn = self.find_preceding_lsn(index).map_or(Lsn::ZERO, |lsn| Lsn(lsn.0 + 1));
        (timeline.id, start_lsn)..=(timeline.id, lsn)
    }

    pub fn find_readable_position(&self, timeline_id: TimelineId, lsn: Lsn) -> Option<usize> {
        let index =
            self.positions.binary_search_by_key(&(timeline_id, lsn), |it| (it.link.id, it.lsn));
        index.ok().filter(|&index| self.positions[index].is_readable())
    }

    pub fn find_last_lsn(&self, timeline_id: TimelineId) -> Option<Lsn> {
        Some(self.positions[self.find_positions(timeline_id)].last()?.lsn)
    }

    /// Returns the indexes of a timeline's positions.
    pub fn find_positions(&self, timeline_id: TimelineId) -> Range<usize> {
        self.positions.partition_point(|position| position.link.id < timeline_id)
            ..self.positions.partition_point(|position| position.link.id <= timeline_id)
    }

    /// Returns the indexes of the positions that directly follow the one at `index`.
    pub fn list_successors(&self, index: usize) -> impl Iterator<Item = usize> {
        let position = &self.positions[index];
        let next_index = self.positions.get(index + 1).filter(|next| next.link == position.link);
        let child_indexes = position.child_ids.iter().map(|&id| self.find_positions(id).start);
        child_indexes.chain(next_index.map(|_| index + 1))
    }

    /// Returns whether, in a segment without a write after `earlier_lsn`, each readable position has
    /// the pages of a readable position of the earlier backup. A fork into history is the usual exception.
    pub fn is_covered_by(
        &self,
        description: &TenantDescription,
        earlier_lsn: Lsn,
        earlier_description: &TenantDescription,
        earlier_tree: &Self,
    ) -> bool {
        let is_covered = |timeline_id: TimelineId, lsn| {
            // The fork point of a newer timeline is checked in its place.
            timeline_id.0 > earlier_lsn.0
                || earlier_tree.find_readable_position(timeline_id, lsn).is_some()
                || find_timeline(earlier_description, timeline_id)
                    .is_some_and(|timeline| timeline.branch.is_some() && lsn >= timeline.head_lsn)
        };
        let new_links = description.timelines.iter().map(|timeline| timeline.link);
        let fork_points = (new_links.filter(|link| link.id.0 > earlier_lsn.0))
            .filter_map(|link| Some((link.parent_id?, link.fork_lsn)));
        let readable_positions = self.positions.iter().filter(|position| position.is_readable());
        (readable_positions.map(|position| (position.link.id, position.lsn)))
            .chain(fork_points)
            .all(|(timeline_id, lsn)| is_covered(timeline_id, lsn))
    }
}
