//! Reads the pages of one snapshot, and prefetches once its cache misses ascend or descend.
//!
//! Prefetched pages are kept here until the scan has passed them, so a small cache cannot evict
//! them before they are used.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures_util::future::poll_immediate;
use pagefork_scheduler::{Stage, StageFutureExt};
use pagefork_store_client::Snapshot;
use pagefork_types::{PageNumber, PageRange, Result};
use tokio_util::task::AbortOnDropHandle;

use crate::{Permit, SqlResult, coroutine, scan_admission::ScanPermit, spill_file::ScratchSpace};

/// A table's leaves alternate with those of its indexes, so a scan skips pages.
const MAX_SCAN_STRIDE: PageNumber = 16;
const MISSES_BEFORE_PREFETCH: u32 = 4;
const MIN_WINDOW_PAGES: PageNumber = 8;
/// Lets a scan be recognized between the random reads of a join.
const TRACKED_RUN_COUNT: usize = 4;
const MAX_WINDOW_PAGES: PageNumber = 256;
const MAX_PREFETCH_DISTANCE: PageNumber = 4 * MAX_WINDOW_PAGES;
/// A scan needs a [`ScanPermit`] to continue past this many pages.
const ADMISSION_DISTANCE: PageNumber = 32;

pub(crate) struct ReadAhead {
    space: Arc<ScratchSpace>,
    /// The most recently extended run is last.
    runs: VecDeque<MissRun>,
    /// Adjacent ranges, in the direction of the scan.
    windows: VecDeque<Window>,
    is_descending: bool,
    /// The page after which the first window began.
    start_page_number: PageNumber,
    scan_permit: Option<ScanPermit>,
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
    /// `None` if the scan's permit covers the pages.
    memory_permit: Option<Permit>,
}

impl ReadAhead {
    pub fn new(space: Arc<ScratchSpace>) -> Self {
        let (runs, windows) = Default::default();
        Self { space, runs, windows, is_descending: false, start_page_number: 0, scan_permit: None }
    }

    /// Precedes a change of snapshot.
    pub fn clear(&mut self) {
        self.runs.clear();
        self.scan_permit = None;
        self.windows.clear();
    }

    /// Ends a scan for which the tenant's other scans wait, because its transaction may now stay idle.
    pub fn finish_statement(&mut self) {
        if self.scan_permit.as_ref().is_some_and(ScanPermit::has_slot) {
            self.clear();
        }
    }

    /// Every call must pass the same `snapshot`.
    pub fn read_page(&mut self, snapshot: &Snapshot, page_number: PageNumber) -> SqlResult<Bytes> {
        if let Some(page) = self.read_from_window(snapshot, page_number)? {
            return Ok(page);
        }
        let miss = match snapshot.find_cached_page(page_number) {
            Ok(page) => return Ok(page),
            Err(miss) => miss,
        };
        let run = self.record_miss(page_number);
        if run.miss_count >= MISSES_BEFORE_PREFETCH {
            self.windows.clear();
            self.start_page_number = page_number;
            self.is_descending = page_number < run.first_page_number;
            // The overflow pages of a row ascend, also in a descending scan.
            let start = match self.is_descending {
                true => page_number.saturating_sub(MIN_WINDOW_PAGES),
                false => page_number + 1,
            };
            self.add_window(snapshot, start..page_number.saturating_add(MIN_WINDOW_PAGES + 1));
        }
        Ok(coroutine::block_on(snapshot.read_missing_page(miss))??)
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
        if self.scan_permit.is_none()
            && page_number.abs_diff(self.start_page_number) >= ADMISSION_DISTANCE
        {
            let ScratchSpace { scan_admission, memory_budget, .. } = &*self.space;
            let admit_scan = scan_admission.admit_scan(memory_budget, snapshot.get_tenant_id());
            // The holder of the scan slot may be waiting for this statement's reservation.
            self.scan_permit = match coroutine::has_memory_reservation() {
                true => coroutine::block_on(poll_immediate(admit_scan))?,
                false => Some(coroutine::block_on(admit_scan.count_as(Stage::Quota))?),
            };
        }
        self.extend_windows(snapshot, page_number);
        if let Some(task) = self.windows[index].task.take()
            && let Ok(Ok(pages)) = coroutine::block_on(task.count_as(Stage::PageRead))?
        {
            self.windows[index].pages = pages;
        }
        let window = &self.windows[index];
        let page = window.pages.get((page_number - window.range.start) as usize).cloned();
        // The preceding window stays, because a B-tree's leaves are only roughly in order.
        self.windows.drain(..index.saturating_sub(1));
        Ok(page)
    }

    /// Prefetches as far past `page_number` as the scan has come, so that a short scan wastes little.
    fn extend_windows(&mut self, snapshot: &Snapshot, page_number: PageNumber) {
        let distance = page_number.abs_diff(self.start_page_number).min(MAX_PREFETCH_DISTANCE);
        let page_count = distance.clamp(MIN_WINDOW_PAGES, MAX_WINDOW_PAGES);
        loop {
            let last = self.windows.back().expect("a window was found").range.clone();
            let (prefetched_count, range) = match self.is_descending {
                true => {
                    (page_number - last.start, last.start.saturating_sub(page_count)..last.start)
                }
                false => (last.end - page_number, last.end..last.end.saturating_add(page_count)),
            };
            if prefetched_count >= distance || !self.add_window(snapshot, range) {
                return;
            }
        }
    }

    /// Returns `false` if `range` has no page of the database, or the tenant is short of memory.
    // Never inlined: spawning uses thread-local storage.
    #[inline(never)]
    fn add_window(&mut self, snapshot: &Snapshot, range: PageRange) -> bool {
        let (start, end) = (range.start, range.end.min(snapshot.get_info().attributes.page_count));
        if start >= end {
            return false;
        }
        let page_size = snapshot.get_info().layout.page_size as usize;
        let size_bytes = (end - start) as usize * page_size;
        let covered_windows = self.windows.iter().filter(|window| window.memory_permit.is_none());
        let covered_bytes: usize =
            covered_windows.map(|window| window.range.len() * page_size).sum();
        let reserved_bytes = self.scan_permit.as_ref().map_or(0, ScanPermit::get_reserved_bytes);
        let is_covered = covered_bytes + size_bytes <= reserved_bytes;
        let (budget, tenant_id) = (&self.space.memory_budget, snapshot.get_tenant_id());
        let memory_permit = match (is_covered, reserved_bytes) {
            (true, _) => None,
            (false, 0) => budget.acquire_prefetch_bytes(tenant_id, size_bytes),
            (false, _) => budget.acquire_uncontended_bytes(tenant_id, size_bytes),
        };
        if !is_covered && memory_permit.is_none() {
            return false;
        }
        let snapshot = snapshot.clone();
        let task = tokio::spawn(async move { snapshot.read_pages(start..end).await });
        let task = Some(AbortOnDropHandle::new(task));
        self.windows.push_back(Window {
            range: start..end,
            task,
            pages: Vec::new(),
            memory_permit,
        });
        true
    }
}
