//! Reads the pages of one snapshot, and prefetches once its cache misses ascend or descend.
//!
//! Prefetched pages are kept here until the scan has passed them, so a small cache cannot evict
//! them before they are used.

use std::collections::VecDeque;

use bytes::Bytes;
use pagefork_client::Snapshot;
use pagefork_types::{PageNumber, PageRange, Result};
use tokio_util::task::AbortOnDropHandle;

use crate::{SqlResult, coroutine};

/// A table's leaves alternate with those of its indexes, so a scan skips pages.
const MAX_SCAN_STRIDE: PageNumber = 16;
const MISSES_BEFORE_PREFETCH: u32 = 3;
/// Lets a scan be recognized between the random reads of a join.
const TRACKED_RUN_COUNT: usize = 4;
const MAX_WINDOW_PAGES: PageNumber = 256;
const MAX_WINDOW_COUNT: usize = 4;

#[derive(Default)]
pub(crate) struct ReadAhead {
    /// The most recently extended run is last.
    runs: VecDeque<MissRun>,
    /// Adjacent ranges, in the direction of the scan.
    windows: VecDeque<Window>,
    is_descending: bool,
}

#[derive(Clone, Copy)]
struct MissRun {
    first_page_number: PageNumber,
    last_page_number: PageNumber,
    miss_count: u32,
}

struct Window {
    range: PageRange,
    /// `None` once the scan has reached the window.
    task: Option<AbortOnDropHandle<Result<Vec<Bytes>>>>,
    /// Empty if the prefetch failed.
    pages: Vec<Bytes>,
}

impl ReadAhead {
    /// Every call must pass the same `snapshot`.
    pub fn read_page(&mut self, snapshot: &Snapshot, page_number: PageNumber) -> SqlResult<Bytes> {
        if let Some(page) = self.read_from_window(snapshot, page_number)? {
            return Ok(page);
        }
        if let Some(page) = snapshot.get_cached_page(page_number) {
            return Ok(page);
        }
        let run = self.record_miss(page_number);
        if run.miss_count >= MISSES_BEFORE_PREFETCH {
            self.windows.clear();
            self.is_descending = page_number < run.first_page_number;
            // The overflow pages of a row ascend, also in a descending scan.
            let start = match self.is_descending {
                true => page_number.saturating_sub(MAX_SCAN_STRIDE),
                false => page_number + 1,
            };
            self.add_window(snapshot, start..page_number.saturating_add(MAX_SCAN_STRIDE + 1));
        }
        Ok(coroutine::block_on(snapshot.read_page(page_number))??)
    }

    /// Returns the run that the miss extends or starts.
    fn record_miss(&mut self, page_number: PageNumber) -> MissRun {
        let is_near = |run: &MissRun| page_number.abs_diff(run.last_page_number) <= MAX_SCAN_STRIDE;
        let previous_run =
            self.runs.iter().position(is_near).and_then(|index| self.runs.remove(index));
        let run = MissRun {
            first_page_number: previous_run.map_or(page_number, |run| run.first_page_number),
            last_page_number: page_number,
            miss_count: previous_run.map_or(1, |run| run.miss_count.saturating_add(1)),
        };
        if self.runs.len() == TRACKED_RUN_COUNT {
            self.runs.pop_front();
        }
        self.runs.push_back(run);
        run
    }

    fn read_from_window(
        &mut self,
        snapshot: &Snapshot,
        page_number: PageNumber,
    ) -> SqlResult<Option<Bytes>> {
        let Some(index) =
            self.windows.iter().position(|window| window.range.contains(&page_number))
        else {
            return Ok(None);
        };
        if let Some(task) = self.windows[index].task.take() {
            // Each window that the scan reaches starts two more, each twice as large as the last.
            for _ in 0..(MAX_WINDOW_COUNT + index).saturating_sub(self.windows.len()).min(2) {
                let last = self.windows.back().expect("a window was found").range.clone();
                let page_count = (last.len() as PageNumber * 2).min(MAX_WINDOW_PAGES);
                let range = match self.is_descending {
                    true => last.start.saturating_sub(page_count)..last.start,
                    false => last.end..last.end.saturating_add(page_count),
                };
                self.add_window(snapshot, range);
            }
            if let Ok(Ok(pages)) = coroutine::block_on(task)? {
                self.windows[index].pages = pages;
            }
        }
        let window = &self.windows[index];
        let page = window.pages.get((page_number - window.range.start) as usize).cloned();
        // The preceding window stays, because a B-tree's leaves are only roughly in order.
        self.windows.drain(..index.saturating_sub(1));
        Ok(page)
    }

    // Never inlined: spawning uses thread-local storage.
    #[inline(never)]
    fn add_window(&mut self, snapshot: &Snapshot, range: PageRange) {
        let (start, end) = (range.start, range.end.min(snapshot.get_info().attributes.page_count));
        if start < end {
            let snapshot = snapshot.clone();
            let task = tokio::spawn(async move { snapshot.read_pages(start..end).await });
            let task = Some(AbortOnDropHandle::new(task));
            self.windows.push_back(Window { range: start..end, task, pages: Vec::new() });
        }
    }
}
