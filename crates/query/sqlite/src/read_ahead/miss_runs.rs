//! Detects cache misses whose page numbers ascend or descend.

use std::collections::VecDeque;

use pagefork_types::{PageNumber, PageRange};

use super::{
    MISSES_BEFORE_PREFETCH,
    scan::{MIN_WINDOW_PAGES, PageOrder},
};

/// A table's leaves alternate with those of its indexes, so a scan skips pages.
const MAX_SCAN_STRIDE: PageNumber = 16;
/// Lets a scan be recognized between the random reads of a join.
const TRACKED_RUN_COUNT: usize = 4;

/// The most recently extended run is last.
#[derive(Default)]
pub(super) struct MissRuns(VecDeque<MissRun>);

#[derive(Clone, Copy)]
struct MissRun {
    first_page_number: PageNumber,
    last_page_number: PageNumber,
    miss_count: u32,
}

impl MissRuns {
    /// If the miss shows a scan, returns its first window, which contains `page_number`, and the order of the
    /// pages after that.
    pub fn record_miss(&mut self, page_number: PageNumber) -> Option<(PageRange, PageOrder)> {
        let is_near = |run: &MissRun| page_number.abs_diff(run.last_page_number) <= MAX_SCAN_STRIDE;
        let previous_run = self.0.iter().position(is_near).and_then(|index| self.0.remove(index));
        let run = MissRun {
            first_page_number: previous_run.map_or(page_number, |run| run.first_page_number),
            last_page_number: page_number,
            miss_count: previous_run.map_or(1, |run| run.miss_count.saturating_add(1)),
        };
        if self.0.len() == TRACKED_RUN_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(run);
        if run.miss_count < MISSES_BEFORE_PREFETCH {
            return None;
        }
        let end = page_number.saturating_add(MIN_WINDOW_PAGES as PageNumber);
        if page_number >= run.first_page_number {
            return Some((page_number..end, PageOrder::Ascending { start: end }));
        }
        // The overflow pages of a row ascend, also in a descending scan.
        let start = page_number.saturating_sub(MIN_WINDOW_PAGES as PageNumber);
        Some((start..end, PageOrder::Descending { end: start }))
    }
}
