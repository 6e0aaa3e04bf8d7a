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

use std::{ops::Range, sync::Arc};

use pagefork_protocol::retention::{RetainedTimeline, RetentionSnapshot, TimelineLink};
use pagefork_types::{Lsn, Result, TimelineId, codec, ensure, error};

use crate::{
    Store, has_fault, lineage::validate_link, memory::MemoryCharge, retained_set::RetainedSet,
};

/// A retention snapshot, prepared for collecting any segment of its tenant.
pub struct RetentionRules {
    version: u64,
    pub(crate) retained_set: Arc<RetainedSet>,
    /// The stored size of `retained_set`.
    pub(crate) encoded_bytes: u64,
    timelines: Vec<RetainedTimeline>,
    /// Of `timelines`. A merge searches them for each version, so they should fit the CPU's cache.
    timeline_ids: Vec<TimelineId>,
    /// For each timeline, the start of its entries in `marks`, and then the end of the last one's.
    mark_offsets: Vec<u32>,
    /// For each timeline, the LSNs of its points and deleted children, each with its first point
    /// number, and then `Lsn::MAX` with the end of the timeline's numbers.
    marks: Vec<(Lsn, u32)>,
    _charge: MemoryCharge,
}

impl RetentionRules {
    pub fn new(store: &Store, snapshot: RetentionSnapshot) -> Result<Self> {
        let RetentionSnapshot { version, lsn, timelines, leases } = snapshot;
        ensure!(
            timelines.is_sorted_by(|left, right| left.link.id < right.link.id),
            InvalidArgument,
            "the timelines of retention snapshot version={version} are not sorted"
        );
        let timeline_ids = Vec::from_iter(timelines.iter().map(|timeline| timeline.link.id));
        let find_index = |id: TimelineId| {
            find_timeline(&timeline_ids, id).ok_or_else(|| {
                error!(
                    InvalidArgument,
                    "retention snapshot version={version} lacks timeline_id={id}"
                )
            })
        };

        // Each item is a timeline's index, an LSN on it, and the index of a deleted child or `None`.
        let mut items = Vec::new();
        for (index, RetainedTimeline { link, retained_from }) in timelines.iter().enumerate() {
            validate_link(link)?;
            if let Some(parent_id) = link.parent_id {
                let deleted_child = retained_from.is_none().then_some(index);
                items.push((find_index(parent_id)?, link.fork_lsn, deleted_child));
            }
        }
        for (timeline_id, lsn) in leases {
            items.push((find_index(timeline_id)?, lsn, None));
        }
        items.sort_unstable();
        items.dedup();

        let points = items.iter().filter(|(_, _, deleted_child)| deleted_child.is_none());
        let retained_set = RetainedSet {
            lsn,
            intervals: (timelines.iter())
                .filter_map(|timeline| Some((timeline.link.id, timeline.retained_from?)))
                .collect(),
            points: points.map(|&(index, lsn, _)| (timelines[index].link.id, lsn)).collect(),
            charge: None,
        };
        if has_fault!(IgnoreForkPoint) {
            items.retain(|&(index, ..)| timelines[index].retained_from.is_none());
        }
        let (mark_offsets, marks) = number_points(timelines.len(), &items);
        let account = &store.files.metadata_memory;
        let size_bytes = size_of_val(&*timelines)
            + size_of_val(&*timeline_ids)
            + size_of_val(&*mark_offsets)
            + size_of_val(&*marks);
        Ok(Self {
            version,
            encoded_bytes: codec::encode(&retained_set).len() as u64,
            retained_set: retained_set.share(account),
            timelines,
            timeline_ids,
            mark_offsets,
            marks,
            _charge: account.create_charge(size_bytes),
        })
    }

    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_timeline_count(&self) -> usize {
        self.timelines.len()
    }

    pub(crate) fn get_link(&self, id: TimelineId) -> Option<TimelineLink> {
        Some(self.timelines[find_timeline(&self.timeline_ids, id)?].link)
    }

    /// Returns the links in ID order, so a parent precedes its children.
    pub(crate) fn list_links(&self) -> impl Iterator<Item = TimelineLink> {
        self.timelines.iter().map(|timeline| timeline.link)
    }

    pub(crate) fn is_garbage_timeline(&self, id: TimelineId) -> bool {
        id.0 <= self.retained_set.lsn.0 && find_timeline(&self.timeline_ids, id).is_none()
    }

    pub(crate) fn get_rule(&self, timeline_id: TimelineId) -> TimelineRule<'_> {
        if timeline_id.0 > self.retained_set.lsn.0 {
            return TimelineRule::KEEP_ALL;
        }
        let max_lsn = self.retained_set.lsn;
        let (retained_from, marks) = match find_timeline(&self.timeline_ids, timeline_id) {
            Some(index) => {
                let range =
                    self.mark_offsets[index] as usize..self.mark_offsets[index + 1] as usize;
                (self.timelines[index].retained_from, &self.marks[range])
            }
            None => (None, NO_MARKS),
        };
        TimelineRule { timeline_id, max_lsn, retained_from, marks }
    }
}

fn find_timeline(timeline_ids: &[TimelineId], id: TimelineId) -> Option<usize> {
    timeline_ids.binary_search(&id).ok()
}

/// Returns `mark_offsets` and `marks`. `items` is sorted, and a child's index exceeds its parent's.
fn number_points(
    timeline_count: usize,
    items: &[(usize, Lsn, Option<usize>)],
) -> (Vec<u32>, Vec<(Lsn, u32)>) {
    let mut point_counts = vec![0; timeline_count];
    for &(index, _, deleted_child) in items.iter().rev() {
        point_counts[index] += deleted_child.map_or(1, |child| point_counts[child]);
    }
    let mut first_numbers = vec![None; timeline_count];
    let mut mark_offsets = Vec::with_capacity(timeline_count + 1);
    let mut marks = Vec::with_capacity(timeline_count + items.len());
    let (mut items, mut unassigned_number) = (items.iter().peekable(), 0);
    for index in 0..timeline_count {
        let mut number = first_numbers[index].unwrap_or_else(|| {
            unassigned_number += point_counts[index];
            unassigned_number - point_counts[index]
        });
        mark_offsets.push(marks.len() as u32);
        while let Some(&(_, lsn, deleted_child)) = items.next_if(|item| item.0 == index) {
            marks.push((lsn, number));
            if let Some(child) = deleted_child {
                first_numbers[child] = Some(number);
            }
            number += deleted_child.map_or(1, |child| point_counts[child]);
        }
        marks.push((Lsn::MAX, number));
    }
    mark_offsets.push(marks.len() as u32);
    (mark_offsets, marks)
}

const NO_MARKS: &[(Lsn, u32)] = &[(Lsn::MAX, 0)];

/// The point numbers for which a deleted timeline has written or discarded one page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mask {
    start: u32,
    timeline_id: TimelineId,
    end: u32,
}

/// The retained positions of one timeline.
#[derive(Clone, Copy)]
pub(crate) struct TimelineRule<'a> {
    timeline_id: TimelineId,
    /// Later versions are not covered by the snapshot.
    max_lsn: Lsn,
    retained_from: Option<Lsn>,
    marks: &'a [(Lsn, u32)],
}

impl TimelineRule<'_> {
    pub const KEEP_ALL: Self = Self {
        timeline_id: TimelineId(0),
        max_lsn: Lsn::ZERO,
        retained_from: Some(Lsn::ZERO),
        marks: NO_MARKS,
    };

    pub fn is_live(&self) -> bool {
        self.retained_from.is_some()
    }

    /// Returns whether every position from `lsn` on is retained.
    pub fn retains_all_from(&self, lsn: Lsn) -> bool {
        lsn > self.max_lsn || self.retained_from.is_some_and(|retained_from| lsn >= retained_from)
    }

    fn find_point_number(&self, lsn: Lsn) -> u32 {
        self.marks[self.marks.partition_point(|&(mark_lsn, _)| mark_lsn < lsn)].1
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
        if lsns.is_empty() {
            return false;
        }
        if lsns.start > self.max_lsn || self.retained_from.is_some_and(|lsn| lsns.end > lsn) {
            return true;
        }
        let (mut number, end) =
            (self.find_point_number(lsns.start), self.find_point_number(lsns.end));
        while number < end {
            // The first mask here that belongs to a descendant is the widest.
            let index = masks.partition_point(|mask| {
                (mask.start, mask.timeline_id) <= (number, self.timeline_id)
            });
            match masks.get(index).filter(|mask| mask.start == number) {
                Some(mask) => number = mask.end,
                None => return true,
            }
        }
        false
    }
}
