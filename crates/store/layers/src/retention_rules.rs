//! Decides which versions a retention snapshot needs.
//!
//! A version is needed if a retained position sees it. Those positions are each live timeline's
//! interval, and *points*: leases, and the fork points of live timelines. The fork point of a deleted
//! timeline is not itself retained; it only passes on what the points below that timeline see.
//!
//! The points are numbered in depth-first order, each timeline's by LSN, with the points below a
//! deleted child in place of its fork point. The points at or after any position then have
//! consecutive numbers. A write on a deleted timeline *masks* its range of numbers for the versions
//! of its ancestors, and a version is needed if its own range is not wholly masked. The test costs a
//! few binary searches at any depth.

use std::ops::Range;

use pagefork_protocol::retention::{
    RetainedTimeline, RetentionSnapshot, TimelineLink, TimelineTable,
};
use pagefork_types::{Lsn, Result, TimelineId, error};
use roaring::RoaringTreemap;

use crate::{
    has_fault,
    memory::{MemoryAccount, MemoryCharge},
    position::{Position, PositionRange, validate_link},
};

/// A retention snapshot, prepared for collecting any segment of its tenant.
pub struct RetentionRules {
    version: u64,
    /// Later versions, and timelines with a greater ID, are not covered by the snapshot.
    pub(crate) lsn: Lsn,
    /// Shares its memory with the caller's `SnapshotBuilder`, so the caller accounts for it.
    timelines: TimelineTable,
    live_ids: RoaringTreemap,
    parent_ids: RoaringTreemap,
    /// Ascending.
    deleted_ids: Vec<TimelineId>,
    index: PointIndex,
    _charge: MemoryCharge,
}

/// A point, or the fork point of a deleted child with that child's ID.
type IndexItem = (Position, Option<TimelineId>);

/// The points outside the intervals of their timelines. The others keep no further version.
#[derive(Default)]
struct PointIndex {
    /// Sorted.
    points: Vec<Position>,
    points_by_number: Vec<Position>,
    /// For each timeline with a point or a deleted child, the positions of those, each with its first
    /// point number, and then `Lsn::MAX` with the end of the timeline's numbers. Sorted.
    marks: Vec<(Position, u32)>,
}

impl PointIndex {
    /// `items` is sorted, and a child's ID exceeds its parent's.
    fn new(items: &[IndexItem]) -> Self {
        let groups = Vec::from_iter(items.chunk_by(|(left, _), (right, _)| left.0 == right.0));
        let get_timeline_id = |group: &&[IndexItem]| group[0].0.0;
        let find_group = |id| groups.binary_search_by_key(&id, get_timeline_id).ok();
        let count_points = |point_counts: &[u32], deleted_child: Option<TimelineId>| {
            deleted_child.map_or(1, |id| find_group(id).map_or(0, |index| point_counts[index]))
        };
        let mut point_counts = vec![0; groups.len()];
        for (index, group) in groups.iter().enumerate().rev() {
            point_counts[index] =
                group.iter().map(|item| count_points(&point_counts, item.1)).sum();
        }

        let points = items.iter().filter(|(_, deleted_child)| deleted_child.is_none());
        let points = Vec::from_iter(points.map(|&(position, _)| position));
        let mut points_by_number = points.clone();
        let mut marks = Vec::with_capacity(groups.len() + items.len());
        let (mut first_numbers, mut unassigned_number) = (vec![None; groups.len()], 0);
        for (index, group) in groups.iter().enumerate() {
            let mut number = first_numbers[index].unwrap_or_else(|| {
                unassigned_number += point_counts[index];
                unassigned_number - point_counts[index]
            });
            for &(position, deleted_child) in *group {
                marks.push((position, number));
                match deleted_child.map(find_group) {
                    None => points_by_number[number as usize] = position,
                    Some(Some(child_index)) => first_numbers[child_index] = Some(number),
                    Some(None) => {}
                }
                number += count_points(&point_counts, deleted_child);
            }
            marks.push(((get_timeline_id(group), Lsn::MAX), number));
        }
        Self { points, points_by_number, marks }
    }
}

impl RetentionRules {
    pub(crate) fn new(account: &MemoryAccount, snapshot: RetentionSnapshot) -> Result<Self> {
        let RetentionSnapshot { version, lsn, timelines, leases } = snapshot;
        let (mut items, mut last_timeline) = (Vec::new(), None::<RetainedTimeline>);
        let mut add_item = |item @ ((id, lsn), _): IndexItem| -> Result<()> {
            // Consecutive forks mostly have the same parent.
            if last_timeline.is_none_or(|timeline| timeline.link.id != id) {
                last_timeline = timelines.get_timeline(id);
            }
            let RetainedTimeline { retained_from, .. } = last_timeline.ok_or_else(|| {
                error!(
                    InvalidArgument,
                    "retention snapshot version={version} lacks timeline_id={id}"
                )
            })?;
            let is_in_interval =
                retained_from.is_some_and(|min_lsn| lsn >= min_lsn || has_fault!(IgnoreForkPoint));
            if !is_in_interval && items.last() != Some(&item) {
                items.push(item);
            }
            Ok(())
        };
        let (mut deleted_ids, mut parent_ids) = (Vec::new(), RoaringTreemap::new());
        for RetainedTimeline { link, retained_from } in timelines.iter() {
            validate_link(&link)?;
            let deleted_id = retained_from.is_none().then_some(link.id);
            deleted_ids.extend(deleted_id);
            if let Some(parent_id) = link.parent_id {
                parent_ids.insert(parent_id.0);
                add_item(((parent_id, link.fork_lsn), deleted_id))?;
            }
        }
        for position in leases {
            add_item((position, None))?;
        }
        items.sort_unstable();
        items.dedup();
        let index = PointIndex::new(&items);

        let live_timelines = timelines.iter().filter(|timeline| timeline.retained_from.is_some());
        let live_ids = RoaringTreemap::from_sorted_iter(live_timelines.map(|it| it.link.id.0))
            .map_err(|_| {
                error!(InvalidArgument, "retention snapshot version={version} repeats an ID")
            })?;
        let size_bytes = live_ids.serialized_size()
            + parent_ids.serialized_size()
            + size_of_val(&*deleted_ids)
            + 2 * size_of_val(&*index.points)
            + size_of_val(&*index.marks);
        let _charge = account.create_charge(size_bytes);
        Ok(Self { version, lsn, timelines, live_ids, parent_ids, deleted_ids, index, _charge })
    }

    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_timeline_count(&self) -> usize {
        self.timelines.len()
    }

    /// Counts the timelines and points, which separate the ranges of a collected set.
    pub(crate) fn count_boundaries(&self) -> usize {
        self.timelines.len() + self.index.points.len()
    }

    /// Returns whether `earlier` retains every position that these rules do, so that a merge under `earlier` has
    /// dropped nothing that they need. That holds for two snapshots of one history, but not after the log has lost entries.
    pub fn is_successor_of(&self, earlier: &Self) -> bool {
        let was_retained = |position @ (id, lsn): Position| {
            let rule = earlier.get_rule(id);
            // The LSNs up to a timeline's ID equal its fork point.
            (rule.is_live() && (rule.retains_all_from(lsn) || lsn.0 <= id.0))
                || earlier.is_point(position)
        };
        let is_covered = |RetainedTimeline { link, retained_from }| {
            if link.id.0 > earlier.lsn.0 {
                return link.parent_id.is_none_or(|id| was_retained((id, link.fork_lsn)));
            }
            earlier.timelines.get_timeline(link.id).is_some_and(|timeline| {
                let min_lsn = timeline.retained_from;
                timeline.link == link
                    && retained_from.is_none_or(|lsn| min_lsn.is_some_and(|min_lsn| min_lsn <= lsn))
            })
        };
        self.version >= earlier.version
            && self.lsn >= earlier.lsn
            && self.timelines.iter().all(is_covered)
            && self.index.points.iter().copied().all(was_retained)
    }

    pub fn get_link(&self, id: TimelineId) -> Option<TimelineLink> {
        Some(self.timelines.get_timeline(id)?.link)
    }

    /// Returns the links in ID order, so a parent precedes its children.
    pub(crate) fn list_deleted_links(&self) -> impl Iterator<Item = TimelineLink> {
        self.deleted_ids.iter().filter_map(|&id| self.get_link(id))
    }

    pub(crate) fn is_garbage_timeline(&self, id: TimelineId) -> bool {
        id.0 <= self.lsn.0 && self.timelines.get_timeline(id).is_none()
    }

    /// Returns whether the snapshot covers all of `ids`, and contains none of them.
    pub(crate) fn are_timelines_removed(&self, ids: Range<TimelineId>) -> bool {
        let next_timeline = self.timelines.find_first_timeline(ids.start);
        ids.end.0 <= next_timeline.map_or(self.lsn.0, |timeline| timeline.link.id.0)
    }

    pub(crate) fn has_child(&self, id: TimelineId) -> bool {
        self.parent_ids.contains(id.0)
    }

    pub(crate) fn is_point(&self, position: Position) -> bool {
        self.index.points.binary_search(&position).is_ok()
    }

    pub(crate) fn are_timelines_live(&self, ids: &RoaringTreemap) -> bool {
        ids.is_subset(&self.live_ids)
    }

    /// Extends both ends of `range` up to the nearest retained positions on their timelines.
    pub(crate) fn widen_range(
        &self,
        PositionRange { first, last }: PositionRange,
    ) -> PositionRange {
        PositionRange {
            first: (first.0, self.get_rule(first.0).find_gap_start(first.1)),
            last: (last.0, self.get_rule(last.0).find_gap_end(last.1)),
        }
    }

    pub(crate) fn get_rule(&self, timeline_id: TimelineId) -> TimelineRule<'_> {
        if timeline_id.0 > self.lsn.0 {
            return TimelineRule { timeline_id, ..TimelineRule::KEEP_ALL };
        }
        let timeline = self.timelines.get_timeline(timeline_id);
        TimelineRule {
            timeline_id,
            max_lsn: self.lsn,
            is_removed: timeline.is_none(),
            retained_from: timeline.and_then(|timeline| timeline.retained_from),
            marks: select_entries(&self.index.marks, timeline_id, |&((id, _), _)| id),
            index: &self.index,
        }
    }
}

/// Returns those of the sorted `entries` that belong to `timeline_id`.
fn select_entries<T>(
    entries: &[T],
    timeline_id: TimelineId,
    get_id: impl Fn(&T) -> TimelineId,
) -> &[T] {
    let entries = &entries[entries.partition_point(|entry| get_id(entry) < timeline_id)..];
    &entries[..entries.partition_point(|entry| get_id(entry) == timeline_id)]
}

/// The reason why a version is needed.
pub(crate) enum Witness {
    /// The snapshot does not cover the version.
    Uncovered,
    /// The head of its live timeline sees it.
    Head,
    /// This LSN in the interval of its live timeline sees it.
    Window(Lsn),
    /// This point sees it.
    Point(Position),
    /// No deleted descendant masks it, so every point at or below this position sees it.
    Subtree(Position),
}

/// The point numbers for which a deleted timeline has written or discarded one page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mask {
    start: u32,
    timeline_id: TimelineId,
    end: u32,
}

/// Sorts `masks`, and counts those that contain no other.
pub(crate) fn count_disjoint_masks(masks: &mut [Mask]) -> usize {
    masks.sort_unstable();
    masks.chunk_by(|left, right| right.start < left.end).count()
}

/// The retained positions of one timeline.
#[derive(Clone, Copy)]
pub(crate) struct TimelineRule<'a> {
    pub timeline_id: TimelineId,
    /// Later versions are not covered by the snapshot.
    max_lsn: Lsn,
    is_removed: bool,
    retained_from: Option<Lsn>,
    /// The timeline's part of `index.marks`.
    marks: &'a [(Position, u32)],
    index: &'a PointIndex,
}

impl TimelineRule<'_> {
    pub const KEEP_ALL: Self = Self {
        timeline_id: TimelineId(0),
        max_lsn: Lsn::ZERO,
        is_removed: false,
        retained_from: Some(Lsn::ZERO),
        marks: &[],
        index: &PointIndex { points: Vec::new(), points_by_number: Vec::new(), marks: Vec::new() },
    };

    pub fn is_live(&self) -> bool {
        self.retained_from.is_some()
    }

    /// Returns whether every position from `lsn` on is retained.
    pub fn retains_all_from(&self, lsn: Lsn) -> bool {
        lsn > self.max_lsn || self.retained_from.is_some_and(|retained_from| lsn >= retained_from)
    }

    /// Returns the LSN after the last retained position that precedes `lsn`. The gap includes the
    /// timeline's fork point only if the timeline is removed.
    fn find_gap_start(&self, lsn: Lsn) -> Lsn {
        if self.is_removed {
            return Lsn::ZERO;
        }
        if self.retained_from.is_some_and(|min_lsn| lsn > min_lsn) {
            return lsn;
        }
        let points = select_entries(&self.index.points, self.timeline_id, |&(id, _)| id);
        let previous_point = points[..points.partition_point(|point| point.1 < lsn)].last();
        let previous_lsn = previous_point.map_or(0, |point| point.1.0).max(self.timeline_id.0);
        lsn.min(Lsn(previous_lsn.saturating_add(1)))
    }

    /// Returns the LSN before the first retained position that follows `lsn`, or `Lsn::MAX`.
    fn find_gap_end(&self, lsn: Lsn) -> Lsn {
        // The LSNs up to a timeline's ID equal its fork point, which is retained while the timeline is live.
        if self.is_live() && lsn.0 <= self.timeline_id.0 {
            return lsn;
        }
        let points = select_entries(&self.index.points, self.timeline_id, |&(id, _)| id);
        let next_point = points.get(points.partition_point(|point| point.1 <= lsn));
        let next_lsn = next_point.map(|point| point.1).or(self.retained_from);
        next_lsn.map_or(Lsn::MAX, |next_lsn| lsn.max(Lsn(next_lsn.0.saturating_sub(1))))
    }

    /// Returns the positions between the two retained ones around `lsn`, or `None` if `lsn` is retained.
    pub fn find_gap(&self, lsn: Lsn) -> Option<PositionRange> {
        let id = self.timeline_id;
        let is_retained =
            self.retains_all_from(lsn) || self.index.points.binary_search(&(id, lsn)).is_ok();
        (!is_retained).then(|| PositionRange {
            first: (id, self.find_gap_start(lsn)),
            last: (id, self.find_gap_end(lsn)),
        })
    }

    fn find_point_number(&self, lsn: Lsn) -> u32 {
        let index = self.marks.partition_point(|&((_, mark_lsn), _)| mark_lsn < lsn);
        self.marks.get(index).map_or(0, |&(_, number)| number)
    }

    /// Returns the mask of a page that the timeline first changes at `lsn`. A live timeline masks
    /// nothing, because its fork point is retained.
    pub fn create_mask(&self, lsn: Lsn) -> Option<Mask> {
        if self.is_live() {
            return None;
        }
        let (start, end) = (self.find_point_number(lsn), self.find_point_number(Lsn::MAX));
        (start < end).then_some(Mask { start, timeline_id: self.timeline_id, end })
    }

    /// Returns whether a retained position sees the content that a page has on this timeline during
    /// `lsns`. `masks` are those of the page, sorted.
    pub fn is_needed(&self, lsns: Range<Lsn>, masks: &[Mask]) -> bool {
        self.find_witness(lsns, masks).is_some()
    }

    /// Like [`Self::is_needed`]. Prefers the last position, which is likely to be retained longest.
    pub fn find_witness(&self, lsns: Range<Lsn>, masks: &[Mask]) -> Option<Witness> {
        if lsns.is_empty() {
            return None;
        }
        if lsns.start > self.max_lsn {
            return Some(Witness::Uncovered);
        }
        if self.retained_from.is_some_and(|lsn| lsns.end > lsn) {
            let is_current = lsns.end == Lsn::MAX;
            return Some(if is_current {
                Witness::Head
            } else {
                Witness::Window(Lsn(lsns.end.0 - 1))
            });
        }
        let (mut number, end) =
            (self.find_point_number(lsns.start), self.find_point_number(lsns.end));
        // The masks of descendants that start at `number`, or at a later one of this timeline's numbers.
        let list_masks_from = |number| {
            let is_before =
                |mask: &Mask| (mask.start, mask.timeline_id) <= (number, self.timeline_id);
            &masks[masks.partition_point(is_before)..]
        };
        if number < end && masks.iter().rev().all(|mask| mask.timeline_id <= self.timeline_id) {
            let mark_count = self.marks.partition_point(|&(_, first_number)| first_number < end);
            return Some(Witness::Subtree(self.marks[mark_count - 1].0));
        }
        if number < end && list_masks_from(number).first().is_none_or(|mask| mask.start >= end) {
            number = end - 1;
        }
        while number < end {
            // The first mask here that belongs to a descendant is the widest.
            match list_masks_from(number).first().filter(|mask| mask.start == number) {
                Some(mask) => number = mask.end,
                None => return Some(Witness::Point(self.index.points_by_number[number as usize])),
            }
        }
        None
    }
}
