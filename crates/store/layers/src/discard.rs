//! Range tombstones.

use std::{collections::BTreeMap, convert::Infallible, iter};

use pagefork_types::{Lsn, PageNumber, PageRange, TimelineId};
use serde::{Deserialize, Serialize};

use crate::lineage::Ancestry;

/// The lengths of the groups of a timeline's discards that a search can skip in one step.
const GROUP_LENGTHS: [usize; 2] = [4096, 64];

/// Makes the pages `start..end` zeros on a timeline, before the writes at the same LSN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Discard {
    pub timeline_id: TimelineId,
    pub lsn: Lsn,
    pub start: PageNumber,
    pub end: PageNumber,
}

/// The union of some discards' pages, as sorted, disjoint ranges.
pub(crate) struct PageSet(Box<[PageRange]>);

impl PageSet {
    pub fn contains_page(&self, page_number: PageNumber) -> bool {
        let index = self.0.partition_point(|range| range.end <= page_number);
        self.0.get(index).is_some_and(|range| range.contains(&page_number))
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

impl FromIterator<PageRange> for PageSet {
    fn from_iter<T: IntoIterator<Item = PageRange>>(ranges: T) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|range, previous| {
            let is_contiguous = range.start <= previous.end;
            if is_contiguous {
                previous.end = previous.end.max(range.end);
            }
            is_contiguous
        });
        Self(ranges.into())
    }
}

/// The discards of one timeline.
#[derive(Default)]
struct DiscardList {
    /// Sorted by LSN.
    entries: Vec<(Lsn, PageRange)>,
    /// For each of `GROUP_LENGTHS`, the pages of each complete group.
    group_pages: [Vec<PageSet>; GROUP_LENGTHS.len()],
}

impl DiscardList {
    fn add_entry(&mut self, lsn: Lsn, pages: PageRange) {
        self.entries.push((lsn, pages));
        for (length, groups) in GROUP_LENGTHS.into_iter().zip(&mut self.group_pages) {
            if self.entries.len().is_multiple_of(length) {
                let group = &self.entries[self.entries.len() - length..];
                groups.push(group.iter().map(|(_, pages)| pages.clone()).collect());
            }
        }
    }

    /// Returns entries up to `max_lsn`, newest first, among them all that contain `page_number`.
    fn list_candidates(
        &self,
        page_number: PageNumber,
        max_lsn: Lsn,
    ) -> impl Iterator<Item = &(Lsn, PageRange)> {
        let mut end = self.entries.partition_point(|&(lsn, _)| lsn <= max_lsn);
        iter::from_fn(move || {
            let entry = self.entries[..end].last()?;
            let skipped_group =
                GROUP_LENGTHS.into_iter().zip(&self.group_pages).find(|&(length, groups)| {
                    end.is_multiple_of(length)
                        && !groups[end / length - 1].contains_page(page_number)
                });
            end -= skipped_group.map_or(1, |(length, _)| length);
            Some(entry)
        })
    }
}

#[derive(Default)]
pub(crate) struct DiscardSet {
    lists: BTreeMap<TimelineId, DiscardList>,
    discard_count: usize,
}

impl DiscardSet {
    /// `discard` must not precede another of its timeline.
    pub fn add_discard(&mut self, Discard { timeline_id, lsn, start, end }: Discard) {
        self.lists.entry(timeline_id).or_default().add_entry(lsn, start..end);
        self.discard_count += 1;
    }

    pub fn len(&self) -> usize {
        self.discard_count
    }

    pub fn is_empty(&self) -> bool {
        self.discard_count == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = Discard> {
        self.lists.iter().flat_map(|(&timeline_id, list)| {
            (list.entries.iter()).map(move |&(lsn, PageRange { start, end })| Discard {
                timeline_id,
                lsn,
                start,
                end,
            })
        })
    }

    /// Assumes that the collections are half full, and that no ranges of a group are contiguous.
    pub fn get_size_bytes(&self) -> usize {
        let entry_bytes =
            2 * size_of::<(Lsn, PageRange)>() + GROUP_LENGTHS.len() * size_of::<PageRange>();
        entry_bytes * self.discard_count
            + 2 * size_of::<(TimelineId, DiscardList)>() * self.lists.len()
    }
}

impl FromIterator<Discard> for DiscardSet {
    fn from_iter<T: IntoIterator<Item = Discard>>(discards: T) -> Self {
        let (mut set, mut discards) = (Self::default(), Vec::from_iter(discards));
        discards.sort_unstable();
        discards.into_iter().for_each(|discard| set.add_discard(discard));
        set
    }
}

/// Returns the LSN of the newest discard of `page_number` that `ancestry` sees in `min_lsn..=max_lsn`.
pub(crate) fn find_discard(
    discards: &DiscardSet,
    ancestry: &Ancestry,
    page_number: PageNumber,
    min_lsn: Lsn,
    mut max_lsn: Lsn,
) -> Option<Lsn> {
    while !discards.is_empty() {
        let Ok(visible) = ancestry.find_visible(max_lsn, |step| {
            let last = discards.lists.range(..=step.timeline_id).next_back();
            Ok::<_, Infallible>(last.map(|(&timeline_id, list)| (timeline_id, list)))
        });
        let (step, list) = visible?;
        for (lsn, pages) in list.list_candidates(page_number, step.max_lsn) {
            if *lsn < min_lsn {
                return None;
            }
            if pages.contains(&page_number) {
                return Some(*lsn);
            }
        }
        max_lsn = Lsn(step.timeline_id.0.checked_sub(1)?);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISCARD_COUNT: u32 = 100_000;

    /// Truncations near page 1,000, and a few discards of earlier pages.
    fn create_list() -> DiscardList {
        let mut list = DiscardList::default();
        for index in 1..=DISCARD_COUNT {
            let pages = match index % 997 {
                0 => index % 89..index % 89 + index % 7,
                _ => 1000 + index % 100..PageNumber::MAX,
            };
            list.add_entry(Lsn(index.into()), pages);
        }
        list
    }

    #[test]
    fn list_every_discard_of_a_page() {
        let list = create_list();
        for page_number in (0..100).chain([999, 1000, 1099]) {
            for max_lsn in [0, 64, 4096, 4097, 8191, 50_000, DISCARD_COUNT] {
                let has_page = |entry: &&(Lsn, PageRange)| entry.1.contains(&page_number);
                let candidates = list.list_candidates(page_number, Lsn(max_lsn.into()));
                let entries = list.entries[..max_lsn as usize].iter().rev();
                assert!(
                    candidates.filter(has_page).eq(entries.filter(has_page)),
                    "page_number={page_number}, max_lsn={max_lsn}"
                );
            }
        }
    }

    #[test]
    fn skip_the_discards_of_other_pages() {
        let candidate_count = create_list().list_candidates(500, Lsn::MAX).count();
        assert!(candidate_count < 200, "candidate_count={candidate_count}");
    }
}
