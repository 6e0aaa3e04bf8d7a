//! The positions that can no longer be read from a segment, because a collection has dropped a version
//! or a discard that they saw.
//!
//! The set lists ranges of positions, and only on the timelines that a collection of this segment has
//! affected. For example, a fork that never wrote the segment is not listed, whether it is live or not.
//!
//! Invariants:
//! - The ranges of a listed timeline contain all of its unreadable positions, also those that lack a
//!   version of an ancestor. Every position of an unlisted timeline is as readable as its fork point.
//!   So the newest listed timeline in a read's ancestry decides.
//! - A range contains no position that was retained when the range was added.
//! - A position that a set refuses is refused by all of its successors, whatever the catalog says later.
//!
//! Format: one block with `FORMAT_MARKER` and a `Vec<EncodedRange>`. A block without the marker has the
//! format of `legacy_formats::retained_set`.

use std::{collections::BTreeMap, sync::Arc};

use pagefork_protocol::retention::TimelineLink;
use pagefork_types::{Lsn, Result, TimelineId, codec, ensure};
use rustc_hash::FxHashMap;

use crate::{
    RetentionRules, has_fault,
    legacy_formats::retained_set::decode_legacy_ranges,
    lineage::Ancestry,
    memory::{MemoryAccount, MemoryCharge},
    position::{Position, PositionRange},
    search::find_partition_point,
};

/// No legacy block starts with these bytes, because they are not a valid encoding of its LSN.
const FORMAT_MARKER: [u8; 10] = [0xff; 10];

/// The first ID minus the previous range's last ID, the first LSN, the last ID minus the first ID, and
/// the last LSN plus one, which wraps to 0 for `Lsn::MAX`.
type EncodedRange = (u64, Lsn, u64, u64);

#[derive(Default)]
pub(crate) struct CollectedSet {
    /// Sorted and disjoint.
    ranges: Box<[PositionRange]>,
    charge: Option<MemoryCharge>,
}

impl CollectedSet {
    pub fn decode_block(block: &[u8]) -> Result<Self> {
        let mut last_id = 0u64;
        let decode_range = |(id_offset, first_lsn, id_span, end_lsn): EncodedRange| {
            let first_id = last_id.wrapping_add(id_offset);
            last_id = first_id.wrapping_add(id_span);
            let last = (TimelineId(last_id), Lsn(end_lsn.wrapping_sub(1)));
            PositionRange { first: (TimelineId(first_id), first_lsn), last }
        };
        let ranges: Vec<_> = match block.strip_prefix(&FORMAT_MARKER) {
            Some(bytes) => codec::decode::<Vec<_>>(bytes)?.into_iter().map(decode_range).collect(),
            None => decode_legacy_ranges(block)?,
        };
        ensure!(
            ranges.iter().all(|range| range.first <= range.last)
                && ranges.is_sorted_by(|left, right| left.last < right.first),
            Corrupt,
            "the {} ranges of a collected set are not sorted",
            ranges.len()
        );
        Ok(Self { ranges: ranges.into(), charge: None })
    }

    pub fn encode_block(&self) -> Vec<u8> {
        let mut last_id = 0;
        let encode_range = |&PositionRange { first, last }| -> EncodedRange {
            let id_offset = first.0.0 - std::mem::replace(&mut last_id, last.0.0);
            (id_offset, first.1, last.0.0 - first.0.0, last.1.0.wrapping_add(1))
        };
        let mut block = FORMAT_MARKER.to_vec();
        codec::encode_into(&Vec::from_iter(self.ranges.iter().map(encode_range)), &mut block);
        block
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.ranges)
    }

    pub fn share_set(mut self, account: &MemoryAccount) -> Arc<Self> {
        self.charge = Some(account.create_charge(self.get_size_bytes()));
        Arc::new(self)
    }

    /// Returns the greatest listed ID that is at most `max_id`.
    fn find_listed_id(&self, max_id: TimelineId) -> Option<TimelineId> {
        let range_count = find_partition_point(&self.ranges, |range| range.first.0 <= max_id);
        Some(self.ranges[..range_count].last()?.last.0.min(max_id))
    }

    fn is_listed(&self, id: TimelineId) -> bool {
        self.find_listed_id(id) == Some(id)
    }

    /// Fails unless the segment still has everything that a read of `ancestry` at `lsn` sees.
    pub fn check_read(&self, ancestry: &Ancestry, lsn: Lsn) -> Result<()> {
        // The ancestry and the set each skip to the other's position.
        let mut max_id = TimelineId(u64::MAX);
        while let Some(step) = ancestry.find_step(max_id, lsn)
            && let Some(listed_id) = self.find_listed_id(step.timeline_id)
        {
            if listed_id == step.timeline_id {
                ensure!(
                    !contains_position(&self.ranges, (listed_id, step.max_lsn))
                        || has_fault!(SkipCollectedSetCheck),
                    PositionNotRetained,
                    "lsn={} of timeline_id={listed_id} is no longer retained",
                    step.max_lsn
                );
                break;
            }
            max_id = listed_id;
        }
        Ok(())
    }

    /// Returns the successor of this set after a merge under `rules` has dropped what `new_ranges` saw.
    /// `rules` may be older than those of this set.
    pub fn add_ranges(&self, new_ranges: &[PositionRange], rules: &RetentionRules) -> Self {
        let old_ranges = self.ranges.iter().map(|&range| rules.widen_range(range));
        let mut ranges = Vec::from_iter(old_ranges.chain(new_ranges.iter().copied()));

        // An unlisted timeline whose fork point is collected must stay unreadable once it is listed.
        // Older rules, or those after a forced recovery, can claim that it is retained.
        let mut checker = PositionChecker::new(self, |id| rules.get_link(id));
        let mut is_wholly_collected = |id| {
            !self.is_listed(id)
                && checker.is_collected((id, Lsn::ZERO))
                && !has_fault!(ReviveCollectedTimeline)
        };
        for range in &mut ranges[self.ranges.len()..] {
            if is_wholly_collected(range.first.0) {
                (range.first.1, range.last.1) = (Lsn::ZERO, Lsn::MAX);
            }
        }
        coalesce_ranges(&mut ranges, rules);

        // A deleted timeline whose fork point is collected is readable from its first point on: that
        // point is retained, and later positions see no other version of an ancestor than it does.
        let mut inherited_lsns = BTreeMap::new();
        for link in rules.list_deleted_links().filter(|_| !has_fault!(SkipDeletedDescendants)) {
            let Some(parent_id) = link.parent_id else { continue };
            if contains_position(&ranges, (parent_id, link.fork_lsn))
                || inherited_lsns.get(&parent_id).is_some_and(|&lsn| link.fork_lsn <= lsn)
            {
                if is_wholly_collected(link.id) {
                    inherited_lsns.insert(link.id, Lsn::MAX);
                } else if let Some(gap) = rules.get_rule(link.id).find_gap(Lsn::ZERO) {
                    inherited_lsns.insert(link.id, gap.last.1);
                }
            }
        }
        let create_range = |(id, lsn)| PositionRange { first: (id, Lsn::ZERO), last: (id, lsn) };
        ranges.extend(inherited_lsns.into_iter().map(create_range));
        coalesce_ranges(&mut ranges, rules);
        Self { ranges: ranges.into(), charge: None }
    }
}

/// `ranges` is sorted and disjoint. They never contain LSN 0, at which no version is visible. A timeline
/// with a point at LSN 0 has no gap before it, so it can be unlisted although its parent is collected.
fn contains_position(ranges: &[PositionRange], position: Position) -> bool {
    let index = find_partition_point(ranges, |range| range.last < position);
    position.1 > Lsn::ZERO && ranges.get(index).is_some_and(|range| range.first <= position)
}

/// Sorts `ranges`, and joins those that overlap or have only removed timelines between them.
fn coalesce_ranges(ranges: &mut Vec<PositionRange>, rules: &RetentionRules) {
    ranges.sort();
    ranges.dedup_by(|range, previous| {
        let ((last_id, last_lsn), (next_id, next_lsn)) = (previous.last, range.first);
        let is_contiguous = range.first <= previous.last
            || ((last_lsn, next_lsn) == (Lsn::MAX, Lsn::ZERO)
                && rules.are_timelines_removed(TimelineId(last_id.0 + 1)..next_id));
        if is_contiguous {
            previous.last = previous.last.max(range.last);
        }
        is_contiguous
    });
}

/// Applies [`CollectedSet::check_read`] to many positions, and visits each ancestor only once.
pub(crate) struct PositionChecker<'a, F> {
    set: &'a CollectedSet,
    get_link: F,
    /// Whether the fork point of each visited, unlisted timeline is collected.
    results: FxHashMap<TimelineId, bool>,
}

impl<'a, F: Fn(TimelineId) -> Option<TimelineLink>> PositionChecker<'a, F> {
    pub fn new(set: &'a CollectedSet, get_link: F) -> Self {
        Self { set, get_link, results: FxHashMap::default() }
    }

    /// A position counts as collected if the result depends on a link that `get_link` lacks.
    pub fn is_collected(&mut self, (mut id, mut lsn): Position) -> bool {
        let mut unlisted_ids = Vec::new();
        let is_collected = loop {
            if self.set.find_listed_id(id).is_none_or(|listed_id| listed_id == id) {
                break contains_position(&self.set.ranges, (id, lsn));
            }
            if let Some(&result) = self.results.get(&id) {
                break result;
            }
            let link = (self.get_link)(id).filter(|link| link.parent_id < Some(id));
            let Some(link) = link else { break true };
            unlisted_ids.push(id);
            let Some(parent_id) = link.parent_id else { break false };
            (id, lsn) = (parent_id, link.fork_lsn);
        };
        self.results.extend(unlisted_ids.into_iter().map(|id| (id, is_collected)));
        is_collected
    }
}
