//! The positions at which a backup divides a tenant's timelines: each live head, and each fork point.
//!
//! Storage retains the heads and fork points of live branches. The fork point of a deleted branch is
//! not readable, but its descendants show every page of it that matters. Every leaf is readable.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Result, ensure};
use pagefork_protocol::{
    backup::{TenantDescription, TimelineDescription},
    retention::TimelineLink,
    tenant::TimelineAttributes,
};
use pagefork_types::{Lsn, TimelineId};

pub struct TreePosition {
    pub link: TimelineLink,
    pub lsn: Lsn,
    pub attributes: TimelineAttributes,
    pub is_readable: bool,
    /// The timelines that fork here.
    pub child_ids: Vec<TimelineId>,
}

pub struct Tree {
    /// Sorted by timeline and LSN.
    pub positions: Vec<TreePosition>,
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
                    attributes,
                    is_readable: false,
                    child_ids: Vec::new(),
                });
                position.is_readable |= is_live;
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
        Ok(Self { positions: positions.into_values().collect() })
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
    /// the pages of a readable position of `earlier`. A fork into history is the usual exception.
    pub fn is_covered_by(
        &self,
        description: &TenantDescription,
        earlier: &TenantDescription,
        earlier_lsn: Lsn,
    ) -> Result<bool> {
        let earlier_positions = Self::new(earlier)?.positions;
        let is_covered = |timeline_id: TimelineId, lsn| {
            // The fork point of a newer timeline is checked in its place.
            let index = earlier_positions
                .binary_search_by_key(&(timeline_id, lsn), |it| (it.link.id, it.lsn));
            timeline_id.0 > earlier_lsn.0
                || index.is_ok_and(|index| earlier_positions[index].is_readable)
                || find_timeline(earlier, timeline_id)
                    .is_some_and(|timeline| timeline.branch.is_some() && lsn >= timeline.head_lsn)
        };
        let new_links = description.timelines.iter().map(|timeline| timeline.link);
        let fork_points = (new_links.filter(|link| link.id.0 > earlier_lsn.0))
            .filter_map(|link| Some((link.parent_id?, link.fork_lsn)));
        let readable_positions = self.positions.iter().filter(|position| position.is_readable);
        Ok((readable_positions.map(|position| (position.link.id, position.lsn)))
            .chain(fork_points)
            .all(|(timeline_id, lsn)| is_covered(timeline_id, lsn)))
    }
}
