//! The part of a retention snapshot on which the result of a garbage scan depends.
//!
//! For each version that it finds needed, a scan records one *witness*: a retained position that sees
//! the version. While every witness is retained, another scan of the same layers finds no more garbage.
//! Forks, commits and deletions that concern only other segments remove no witness.

use std::{collections::BTreeSet, ops::Range};

use pagefork_types::{Lsn, TimelineId};
use roaring::RoaringTreemap;

use crate::{
    RetentionRules,
    position::Position,
    retention_rules::{Mask, TimelineRule, Witness},
};

/// A tenant has one cutoff for all timelines, so the witnesses with the lowest LSNs leave the retention
/// window first, and the others need not be kept.
const MAX_WINDOW_POSITIONS: usize = 256;

#[derive(Default)]
struct WindowPositions(BTreeSet<(Lsn, TimelineId)>);

impl WindowPositions {
    fn add_position(&mut self, timeline_id: TimelineId, lsn: Lsn) {
        self.0.insert((lsn, timeline_id));
        if self.0.len() > MAX_WINDOW_POSITIONS {
            self.0.pop_last();
        }
    }

    fn are_retained(&self, rules: &RetentionRules) -> bool {
        self.0.iter().all(|&(lsn, id)| rules.get_rule(id).retains_all_from(lsn))
    }
}

#[derive(Default)]
pub struct ScanDependencies {
    /// The live timelines with a version or discard in the segment. Their heads are witnesses, and
    /// their writes mask those of their ancestors once they are deleted.
    live_ids: RoaringTreemap,
    /// The witnesses of superseded versions inside the retention window.
    window_positions: WindowPositions,
    /// The first positions of the runs inside that window. However low its LSN, one stays retained until its
    /// timeline's next commit leaves the window, so these must not displace `window_positions`.
    run_starts: WindowPositions,
    /// The witnesses that are leases or fork points.
    points: BTreeSet<Position>,
    /// The positions at or below which any lease or fork point is a witness.
    subtrees: BTreeSet<Position>,
    /// Whether a version is newer than the snapshot, and so has no witness.
    has_uncovered_version: bool,
}

impl ScanDependencies {
    /// Returns whether a scan of the same layers under `rules` could find more garbage.
    pub fn is_outdated(&self, rules: &RetentionRules) -> bool {
        let has_point =
            |&(id, lsn): &Position| rules.get_rule(id).is_needed(lsn..Lsn(lsn.0 + 1), &[]);
        self.has_uncovered_version
            || !rules.are_timelines_live(&self.live_ids)
            || !self.window_positions.are_retained(rules)
            || !self.run_starts.are_retained(rules)
            || !self.points.iter().all(|&position| rules.is_point(position))
            || !self.subtrees.iter().all(has_point)
    }

    /// Evaluates [`TimelineRule::is_needed`], and records what its result depends on.
    pub(crate) fn is_needed(
        &mut self,
        rule: &TimelineRule,
        lsns: Range<Lsn>,
        masks: &[Mask],
    ) -> bool {
        if rule.is_live() {
            self.live_ids.insert(rule.timeline_id.0);
        }
        let Some(witness) = rule.find_witness(lsns, masks) else { return false };
        match witness {
            Witness::Uncovered => self.has_uncovered_version = true,
            Witness::Head => {}
            Witness::Window(lsn) => self.window_positions.add_position(rule.timeline_id, lsn),
            Witness::Subtree(position) => drop(self.subtrees.insert(position)),
            Witness::Point(position) => drop(self.points.insert(position)),
        }
        true
    }

    pub(crate) fn add_run_start(&mut self, timeline_id: TimelineId, lsn: Lsn) {
        self.run_starts.add_position(timeline_id, lsn);
    }
}
