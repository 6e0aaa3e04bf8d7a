//! The pages that each fork has changed. A query node uses them to tell which pages a fork still
//! shares with its parent.

use pagefork_protocol::lookup::WrittenPages;
use pagefork_types::{Lsn, PageNumber, PageRange, TimelineId};

use crate::{
    RulesVersion,
    branches::{
        timeline::{CommitState, list_ancestors},
        timelines::Timelines,
    },
};

/// A timeline that has changed more pages is treated as having changed all.
const MAX_PAGE_COUNT: usize = 65_536;
const MAX_LISTED_TIMELINE_COUNT: usize = 64;
const MAX_LISTED_PAGE_COUNT: usize = 16 * MAX_PAGE_COUNT;
/// A list of this length is about as large as its timeline, which `max_branches` limits.
const UNCHARGED_PAGE_COUNT: usize = 64;
/// The limit on a tenant's further entries. A list that would exceed it is dropped.
const MAX_CHARGED_PAGE_COUNT: usize = 32 * MAX_PAGE_COUNT;

impl CommitState {
    pub(super) fn count_charged_pages(&self) -> usize {
        self.written_pages.as_ref().map_or(0, Vec::len).saturating_sub(UNCHARGED_PAGE_COUNT)
    }

    fn add_written_pages(&mut self, page_numbers: &[PageNumber], ranges: &[PageRange]) {
        let Some(written_pages) = &mut self.written_pages else { return };
        let range_page_count: usize = ranges.iter().map(PageRange::len).sum();
        if written_pages.len() + page_numbers.len() + range_page_count > MAX_PAGE_COUNT {
            self.written_pages = None;
        } else if ranges.is_empty() {
            for &page_number in page_numbers {
                if let Err(index) = written_pages.binary_search(&page_number) {
                    written_pages.insert(index, page_number);
                }
            }
        } else {
            written_pages
                .extend(ranges.iter().cloned().flatten().chain(page_numbers.iter().copied()));
            written_pages.sort();
            written_pages.dedup();
        }
    }
}

impl Timelines {
    pub(crate) fn add_written_pages(
        &mut self,
        timeline_id: TimelineId,
        page_numbers: &[PageNumber],
        ranges: &[PageRange],
        rules_version: RulesVersion,
    ) {
        let commits = self.get_timeline_mut(timeline_id).get_commits_mut();
        let previous_count = commits.count_charged_pages();
        commits.add_written_pages(page_numbers, ranges);
        let page_count = commits.count_charged_pages();
        if rules_version.limits_written_page_lists() {
            self.charged_page_count = self.charged_page_count.saturating_sub(previous_count);
            self.charge_page_list(timeline_id, page_count);
        }
    }

    /// Recomputes `charged_page_count`, and drops the lists that exceed its limit.
    pub(crate) fn charge_all_page_lists(&mut self) {
        self.charged_page_count = 0;
        for (&timeline_id, timeline) in &self.unpacked.clone() {
            let page_count = timeline.get_written_pages().map_or(0, <[_]>::len);
            self.charge_page_list(timeline_id, page_count.saturating_sub(UNCHARGED_PAGE_COUNT));
        }
    }

    fn charge_page_list(&mut self, timeline_id: TimelineId, page_count: usize) {
        if self.charged_page_count + page_count <= MAX_CHARGED_PAGE_COUNT {
            self.charged_page_count += page_count;
        } else {
            self.get_timeline_mut(timeline_id).get_commits_mut().written_pages = None;
        }
    }

    pub fn list_written_pages(&self, timeline_id: TimelineId, last_lsn: Lsn) -> Vec<WrittenPages> {
        let mut page_count = 0;
        list_ancestors(&self.unpacked, timeline_id)
            .take(MAX_LISTED_TIMELINE_COUNT)
            .take_while(|timeline| {
                page_count += timeline.get_written_pages().map_or(0, <[_]>::len);
                page_count <= MAX_LISTED_PAGE_COUNT
            })
            .map(|timeline| WrittenPages {
                link: timeline.link,
                head_lsn: timeline.get_head_lsn(),
                last_lsn,
                page_numbers: timeline.get_written_pages().map(Vec::from),
            })
            .collect()
    }
}
