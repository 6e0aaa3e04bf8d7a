//! Maps a read position to the oldest position at which the page is known to have the same content.
//!
//! Reads that resolve to the same position share a cache entry. That is how an entry stays valid
//! across commits, and how a fork starts with its parent's pages.

use pagefork_protocol::{
    lookup::{TimelineEvent, WrittenPages},
    retention::TimelineLink,
};
use pagefork_types::{Lsn, PageNumber, PageRange, TimelineId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// Bounds the cost of a lookup. Beyond this depth, a page is cached at an intermediate ancestor.
const MAX_ANCESTOR_VISITS: usize = 64;
/// Range changes are searched linearly, so a timeline with more of them starts a new interval.
const MAX_RANGE_CHANGES: usize = 64;
/// A committer records a shorter range as single pages.
const MIN_NARROWED_RANGE_PAGES: usize = 1024;
/// It keeps the log's ranges of a commit that would add more.
const MAX_NARROWED_PAGES: usize = 65_536;
const MAX_SEARCHED_PAGES: usize = 16_384;
const TIMELINE_SIZE_BYTES: usize = 320;
const PAGE_CHANGE_SIZE_BYTES: usize = 48;
const SHORTCUT_FILTER_BITS: usize = 4096;
/// A shortcut skips timelines that changed at most this many pages together.
const MAX_SHORTCUT_PAGE_COUNT: usize = SHORTCUT_FILTER_BITS / 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct PagePosition {
    pub timeline_id: TimelineId,
    pub lsn: Lsn,
    pub page_number: PageNumber,
}

/// The changes of one tenant that this node has been told about. Any timeline may be forgotten.
#[derive(Default)]
pub(crate) struct ChangeIndex {
    timelines: FxHashMap<TimelineId, TimelineChanges>,
    size_bytes: usize,
}

/// Every change to one timeline in `(start_lsn, end_lsn]`.
#[derive(Default)]
struct TimelineChanges {
    start_lsn: Lsn,
    end_lsn: Lsn,
    /// The timeline has no commit between `end_lsn` and this LSN.
    unchanged_until: Lsn,
    earlier_changes: EarlierChanges,
    /// Each page's LSNs ascend. Most lookups miss, which in a hash map touches one cache line.
    pages: FxHashMap<PageNumber, SmallVec<[Lsn; 2]>>,
    page_change_count: usize,
    /// In LSN order.
    ranges: Vec<(PageRange, Lsn)>,
    /// Set once the timeline has a child, so that a throwaway leaf does not pay for it.
    shortcut: Option<Box<Shortcut>>,
}

/// Skips the ancestors that changed few pages. A page that is not in the filter is the same at the
/// timeline's fork point as at `(timeline_id, lsn)`.
#[derive(Clone)]
struct Shortcut {
    timeline_id: TimelineId,
    lsn: Lsn,
    /// One bit for each page number modulo the filter's size.
    filter: [u8; SHORTCUT_FILTER_BITS / 8],
    page_count: usize,
}

impl Shortcut {
    fn add_page(&mut self, page_number: PageNumber) {
        self.page_count += usize::from(!self.may_contain(page_number));
        self.filter[page_number as usize % SHORTCUT_FILTER_BITS / 8] |= 1 << (page_number % 8);
    }

    fn may_contain(&self, page_number: PageNumber) -> bool {
        self.filter[page_number as usize % SHORTCUT_FILTER_BITS / 8] & 1 << (page_number % 8) != 0
    }
}

/// What changed on a timeline between its fork point and `start_lsn`.
#[derive(Default)]
enum EarlierChanges {
    #[default]
    Unknown,
    AnyPage,
    /// At most these pages, ascending. The others are the parent's.
    Pages {
        page_numbers: Vec<PageNumber>,
        parent_id: TimelineId,
        fork_lsn: Lsn,
    },
}

impl EarlierChanges {
    fn new(link: TimelineLink, page_numbers: Option<Vec<PageNumber>>) -> Self {
        link.parent_id.zip(page_numbers).map_or(Self::AnyPage, |(parent_id, page_numbers)| {
            Self::Pages { page_numbers, parent_id, fork_lsn: link.fork_lsn }
        })
    }
}

/// The result of [`ChangeIndex::resolve_position`].
pub(crate) struct Resolution {
    pub position: PagePosition,
    /// The written pages of the position's timeline could lead to an older position.
    pub needs_written_pages: bool,
}

impl TimelineChanges {
    fn new(start_lsn: Lsn, earlier_changes: EarlierChanges) -> Self {
        Self { start_lsn, end_lsn: start_lsn, earlier_changes, ..Self::default() }
    }

    fn find_last_change(&self, page_number: PageNumber, max_lsn: Lsn) -> Option<Lsn> {
        let page_change = (self.pages.get(&page_number))
            .and_then(|lsns| lsns[..lsns.partition_point(|&lsn| lsn <= max_lsn)].last().copied());
        let range_change = self
            .ranges
            .iter()
            .rfind(|(range, lsn)| *lsn <= max_lsn && range.contains(&page_number));
        page_change.max(range_change.map(|&(_, lsn)| lsn))
    }

    fn is_known_at(&self, lsn: Lsn) -> bool {
        lsn <= self.end_lsn.max(self.unchanged_until)
    }

    /// Returns a shortcut from this timeline at `lsn`, unless it has changed too many pages.
    fn extend_shortcut(&self, lsn: Lsn) -> Option<Box<Shortcut>> {
        let EarlierChanges::Pages { page_numbers, parent_id, fork_lsn } = &self.earlier_changes
        else {
            return None;
        };
        let page_count = page_numbers.len() + self.pages.len();
        if !self.is_known_at(lsn) || !self.ranges.is_empty() || page_count > MAX_SHORTCUT_PAGE_COUNT
        {
            return None;
        }
        let has_room =
            |shortcut: &Shortcut| shortcut.page_count + page_count <= MAX_SHORTCUT_PAGE_COUNT;
        let mut shortcut =
            self.shortcut.clone().filter(|shortcut| has_room(shortcut)).unwrap_or_else(|| {
                let filter = [0; SHORTCUT_FILTER_BITS / 8];
                Box::new(Shortcut {
                    timeline_id: *parent_id,
                    lsn: *fork_lsn,
                    filter,
                    page_count: 0,
                })
            });
        let changed_pages =
            self.pages.iter().filter(|(_, lsns)| lsns[0] <= lsn).map(|(number, _)| number);
        page_numbers.iter().chain(changed_pages).for_each(|&number| shortcut.add_page(number));
        Some(shortcut)
    }

    fn get_size_bytes(&self) -> usize {
        let earlier_bytes = match &self.earlier_changes {
            EarlierChanges::Pages { page_numbers, .. } => size_of_val(&page_numbers[..]),
            EarlierChanges::Unknown | EarlierChanges::AnyPage => 0,
        };
        TIMELINE_SIZE_BYTES
            + earlier_bytes
            + self.shortcut.as_deref().map_or(0, size_of_val)
            + (self.page_change_count + self.ranges.len()) * PAGE_CHANGE_SIZE_BYTES
    }
}

impl ChangeIndex {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Events may be missing or repeated. Calls `evict_page` for the pages of a removed timeline.
    pub fn apply_event(&mut self, event: TimelineEvent, mut evict_page: impl FnMut(PagePosition)) {
        let (timeline_id, changes) = match event {
            TimelineEvent::Created(link) => {
                self.add_parent_shortcut(link);
                let changes = self.remove_timeline(link.id);
                (
                    link.id,
                    changes.unwrap_or_else(|| {
                        TimelineChanges::new(
                            link.fork_lsn,
                            EarlierChanges::new(link, Some(Vec::new())),
                        )
                    }),
                )
            }
            TimelineEvent::Committed { timeline_id, base_lsn, lsn, pages, ranges, .. } => {
                if self.timelines.get(&timeline_id).is_some_and(|changes| changes.end_lsn >= lsn) {
                    return;
                }
                let mut changes = self
                    .remove_timeline(timeline_id)
                    .filter(|changes| {
                        changes.end_lsn == base_lsn && changes.ranges.len() < MAX_RANGE_CHANGES
                    })
                    .unwrap_or_else(|| TimelineChanges::new(base_lsn, EarlierChanges::Unknown));
                changes.end_lsn = lsn;
                changes.page_change_count += pages.len();
                for page_number in pages {
                    changes.pages.entry(page_number).or_default().push(lsn);
                }
                changes.ranges.extend(ranges.into_iter().map(|range| (range, lsn)));
                (timeline_id, changes)
            }
            TimelineEvent::Removed(timeline_id) => {
                let pages =
                    self.remove_timeline(timeline_id).into_iter().flat_map(|changes| changes.pages);
                for (page_number, lsns) in pages {
                    lsns.into_iter()
                        .for_each(|lsn| evict_page(PagePosition { timeline_id, lsn, page_number }));
                }
                return;
            }
        };
        self.insert_timeline(timeline_id, changes);
    }

    /// Replaces the ranges of the commit at `lsn` with `ranges`, which must contain every page that it has changed. Does
    /// nothing unless that is the timeline's last known commit.
    pub fn narrow_last_commit(&mut self, timeline_id: TimelineId, lsn: Lsn, ranges: &[PageRange]) {
        let (long_ranges, short_ranges): (Vec<_>, Vec<_>) =
            ranges.iter().cloned().partition(|range| range.len() >= MIN_NARROWED_RANGE_PAGES);
        let is_last = |changes: &TimelineChanges| changes.start_lsn < lsn && changes.end_lsn == lsn;
        if !self.timelines.get(&timeline_id).is_some_and(is_last)
            || short_ranges.iter().map(PageRange::len).sum::<usize>() > MAX_NARROWED_PAGES
        {
            return;
        }
        let mut changes = self.remove_timeline(timeline_id).expect("the timeline is known");
        changes.ranges.retain(|(_, range_lsn)| *range_lsn != lsn);
        changes.ranges.extend(long_ranges.into_iter().map(|range| (range, lsn)));
        for page_number in short_ranges.into_iter().flatten() {
            let lsns = changes.pages.entry(page_number).or_default();
            if lsns.last() != Some(&lsn) {
                lsns.push(lsn);
                changes.page_change_count += 1;
            }
        }
        self.insert_timeline(timeline_id, changes);
    }

    /// `written_pages` may be older or newer than the events applied so far. Ancestors should come first.
    pub fn add_written_pages(&mut self, written_pages: WrittenPages) {
        let WrittenPages { link, head_lsn, last_lsn, page_numbers } = written_pages;
        self.add_parent_shortcut(link);
        let mut changes = (self.remove_timeline(link.id))
            .filter(|changes| changes.end_lsn >= head_lsn)
            .unwrap_or_else(|| TimelineChanges::new(head_lsn, EarlierChanges::Unknown));
        if matches!(changes.earlier_changes, EarlierChanges::Unknown)
            && head_lsn >= changes.start_lsn
        {
            changes.earlier_changes = EarlierChanges::new(link, page_numbers);
        }
        if changes.end_lsn == head_lsn {
            changes.unchanged_until = changes.unchanged_until.max(last_lsn);
        }
        self.insert_timeline(link.id, changes);
    }

    pub fn get_last_change_lsn(&self, timeline_id: TimelineId) -> Option<Lsn> {
        Some(self.timelines.get(&timeline_id)?.end_lsn)
    }

    fn add_parent_shortcut(&mut self, link: TimelineLink) {
        let create_shortcut = || {
            let parent =
                self.timelines.get(&link.parent_id?).filter(|parent| parent.shortcut.is_none())?;
            let EarlierChanges::Pages { parent_id, fork_lsn, .. } = parent.earlier_changes else {
                return None;
            };
            self.timelines.get(&parent_id)?.extend_shortcut(fork_lsn)
        };
        if let Some(shortcut) = create_shortcut()
            && let Some(parent) = link.parent_id.and_then(|id| self.timelines.get_mut(&id))
        {
            self.size_bytes += size_of::<Shortcut>();
            parent.shortcut = Some(shortcut);
        }
    }

    fn insert_timeline(&mut self, timeline_id: TimelineId, changes: TimelineChanges) {
        self.size_bytes += changes.get_size_bytes();
        self.timelines.insert(timeline_id, changes);
    }

    fn remove_timeline(&mut self, timeline_id: TimelineId) -> Option<TimelineChanges> {
        let changes = self.timelines.remove(&timeline_id)?;
        self.size_bytes -= changes.get_size_bytes();
        Some(changes)
    }

    /// Returns the pages that a fork has changed, ascending, if they are known and at most `max_count`.
    pub fn list_fork_pages(
        &self,
        timeline_id: TimelineId,
        max_count: usize,
    ) -> Option<Vec<PageNumber>> {
        let changes = self.timelines.get(&timeline_id)?;
        let EarlierChanges::Pages { page_numbers, .. } = &changes.earlier_changes else {
            return None;
        };
        (page_numbers.len() + changes.pages.len() <= max_count).then(|| {
            let mut page_numbers: Vec<_> =
                page_numbers.iter().chain(changes.pages.keys()).copied().collect();
            page_numbers.sort_unstable();
            page_numbers.dedup();
            page_numbers
        })
    }

    /// Returns at least the pages that changed after `start_lsn` and up to `end_lsn`, if they are known
    /// and the search is short.
    pub fn list_changed_pages(
        &self,
        timeline_id: TimelineId,
        start_lsn: Lsn,
        end_lsn: Lsn,
    ) -> Option<Vec<PageRange>> {
        let changes = self.timelines.get(&timeline_id).filter(|changes| {
            changes.start_lsn <= start_lsn
                && changes.is_known_at(end_lsn)
                && changes.pages.len() <= MAX_SEARCHED_PAGES
        })?;
        let pages = (changes.pages.iter())
            .filter(|(_, lsns)| lsns.last() > Some(&start_lsn))
            .map(|(&page_number, _)| page_number..page_number + 1);
        let ranges = changes.ranges.iter().filter(|(_, lsn)| *lsn > start_lsn);
        Some(pages.chain(ranges.map(|(range, _)| range.clone())).collect())
    }

    pub fn resolve_position(
        &self,
        timeline: &TimelineLink,
        lsn: Lsn,
        page_number: PageNumber,
    ) -> Resolution {
        let timeline_id =
            timeline.parent_id.filter(|_| lsn == timeline.fork_lsn).unwrap_or(timeline.id);
        self.find_oldest_position(PagePosition { timeline_id, lsn, page_number })
    }

    /// Resolves the version that the commit at `position` has replaced.
    pub fn find_previous_position(&self, position: PagePosition) -> PagePosition {
        self.find_oldest_position(PagePosition { lsn: Lsn(position.lsn.0 - 1), ..position })
            .position
    }

    fn find_oldest_position(&self, position: PagePosition) -> Resolution {
        let PagePosition { mut timeline_id, mut lsn, page_number } = position;
        let (mut needs_written_pages, mut tries_shortcut) = (false, true);
        for _ in 0..MAX_ANCESTOR_VISITS {
            let changes = self.timelines.get(&timeline_id);
            let Some(changes) = changes.filter(|changes| changes.is_known_at(lsn)) else {
                needs_written_pages = true;
                break;
            };
            if let Some(change_lsn) = changes.find_last_change(page_number, lsn) {
                lsn = change_lsn;
                break;
            }
            lsn = lsn.min(changes.start_lsn);
            match &changes.earlier_changes {
                EarlierChanges::Pages { page_numbers, parent_id, fork_lsn }
                    if page_numbers.binary_search(&page_number).is_err() =>
                {
                    (timeline_id, lsn) = (*parent_id, *fork_lsn);
                    if let Some(shortcut) = changes.shortcut.as_ref().filter(|_| tries_shortcut) {
                        // The page is then in the filters of the nearest ancestors too.
                        tries_shortcut = !shortcut.may_contain(page_number);
                        if tries_shortcut {
                            (timeline_id, lsn) = (shortcut.timeline_id, shortcut.lsn);
                        }
                    }
                }
                earlier_changes => {
                    needs_written_pages = matches!(earlier_changes, EarlierChanges::Unknown);
                    break;
                }
            }
        }
        Resolution { position: PagePosition { timeline_id, lsn, page_number }, needs_written_pages }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    const PAGE_COUNT: usize = 6;
    const ROOT: TimelineLink =
        TimelineLink { id: TimelineId(1), parent_id: None, fork_lsn: Lsn::ZERO };

    /// A timeline's link, and for each of its positions the LSN that last wrote each page.
    struct ModelTimeline {
        link: TimelineLink,
        states: Vec<(Lsn, [Lsn; PAGE_COUNT])>,
    }

    impl ModelTimeline {
        fn read_page(&self, lsn: Lsn, page_number: PageNumber) -> Lsn {
            self.states.iter().rfind(|(state_lsn, _)| *state_lsn <= lsn).unwrap().1
                [page_number as usize]
        }
    }

    #[test]
    fn share_unchanged_page_between_forks_whose_events_were_missed() {
        let child = TimelineLink { id: TimelineId(5), parent_id: Some(ROOT.id), fork_lsn: Lsn(4) };
        let mut index = ChangeIndex::default();
        assert!(index.resolve_position(&child, Lsn(6), 0).needs_written_pages);
        index.add_written_pages(WrittenPages {
            link: child,
            head_lsn: Lsn(6),
            last_lsn: Lsn(6),
            page_numbers: Some(vec![1]),
        });
        index.add_written_pages(WrittenPages {
            link: ROOT,
            head_lsn: Lsn(4),
            last_lsn: Lsn(6),
            page_numbers: None,
        });
        for (page_number, timeline_id, lsn) in [(0, ROOT.id, Lsn(4)), (1, child.id, Lsn(6))] {
            let resolution = index.resolve_position(&child, Lsn(6), page_number);
            assert_eq!(resolution.position, PagePosition { timeline_id, lsn, page_number });
            assert!(!resolution.needs_written_pages);
        }
    }

    #[test]
    fn resolve_past_the_visit_limit_through_shortcuts() {
        let (mut index, mut link, mut lsn) = (ChangeIndex::default(), ROOT, Lsn(2));
        for page_number in 0..4 * MAX_ANCESTOR_VISITS as PageNumber {
            index.apply_event(TimelineEvent::Created(link), |_| ());
            let (base_lsn, pages) = (link.fork_lsn, [page_number][..].into());
            index.apply_event(
                TimelineEvent::Committed {
                    timeline_id: link.id,
                    base_lsn,
                    lsn,
                    pages,
                    ranges: vec![],
                    writes: Default::default(),
                },
                |_| (),
            );
            link =
                TimelineLink { id: TimelineId(lsn.0 + 1), parent_id: Some(link.id), fork_lsn: lsn };
            lsn.0 += 2;
        }
        let position = index.resolve_position(&link, link.fork_lsn, 0).position;
        assert_eq!(position, PagePosition { timeline_id: ROOT.id, lsn: Lsn(2), page_number: 0 });
    }

    proptest! {
        /// With any events missing or repeated, and written pages of any age, a resolved position has the content of the requested
        /// one. With none missing, it is the write that produced that content.
        #[test]
        fn resolve_to_position_with_equal_content(
            operations in vec((any::<(Index, Index)>(), 0..4, 0..PAGE_COUNT as u32, 0..8usize), 1..60),
            has_missing_events: bool,
        ) {
            let mut timelines = vec![ModelTimeline { link: ROOT, states: vec![Default::default()] }];
            let mut events = vec![TimelineEvent::Created(ROOT)];
            let (mut index, mut reports) = (ChangeIndex::default(), Vec::new());
            index.apply_event(events[0].clone(), |_| ());

            for (lsn, ((timeline_index, other_index), kind, page_number, delivery)) in (2..).map(Lsn).zip(operations) {
                let timeline = timeline_index.get_mut(&mut timelines);
                if kind == 0 {
                    let state = *other_index.get(&timeline.states);
                    let link = TimelineLink { id: TimelineId(lsn.0), parent_id: Some(timeline.link.id), fork_lsn: state.0 };
                    timelines.push(ModelTimeline { link, states: vec![state] });
                    events.push(TimelineEvent::Created(link));
                } else {
                    let (base_lsn, mut state) = *timeline.states.last().unwrap();
                    let range = page_number..if kind == 1 { PAGE_COUNT as u32 } else { page_number + 1 };
                    state[range.start as usize..range.end as usize].fill(lsn);
                    timeline.states.push((lsn, state));
                    // The log reports a large commit imprecisely, and its writer corrects that.
                    let is_large = kind == 3 && delivery > 0;
                    let (pages, ranges) = match kind {
                        1 => (Default::default(), vec![range.clone()]),
                        _ if is_large => (Default::default(), Vec::from_iter(Some(0..PAGE_COUNT as u32))),
                        _ => (range.clone().collect(), vec![]),
                    };
                    events.push(TimelineEvent::Committed { timeline_id: timeline.link.id, base_lsn, lsn, pages, ranges, writes: Default::default() });
                    if is_large {
                        index.apply_event(events.last().unwrap().clone(), |_| ());
                        index.narrow_last_commit(timeline.link.id, lsn, &[range]);
                    }
                }
                if !(has_missing_events && delivery == 0) {
                    index.apply_event(events.last().unwrap().clone(), |_| ());
                }
                index.apply_event(other_index.get(&events).clone(), |_| ());
                let ModelTimeline { link, states } = timeline_index.get(&timelines);
                let (head_lsn, head_state) = *states.last().unwrap();
                let page_numbers = (0..).zip(head_state).filter(|(_, lsn)| *lsn > link.fork_lsn).map(|(number, _)| number);
                reports.push(WrittenPages { link: *link, head_lsn, last_lsn: lsn, page_numbers: Some(page_numbers.collect()) });
                if delivery > 4 {
                    index.add_written_pages(other_index.get(&reports).clone());
                }
            }

            for timeline in &timelines {
                for (lsn, state) in &timeline.states {
                    for (page_number, expected_lsn) in (0..).zip(*state) {
                        let position = index.resolve_position(&timeline.link, *lsn, page_number).position;
                        let owner = timelines.iter().find(|other| other.link.id == position.timeline_id).unwrap();
                        prop_assert_eq!(owner.read_page(position.lsn, page_number), expected_lsn);
                        prop_assert!(has_missing_events || position.lsn == expected_lsn);
                    }
                }
            }
        }
    }
}
