//! Prefetches the pages of one scan in windows of growing size.
//!
//! Prefetched pages are kept here until the scan has passed them, so a small cache cannot evict
//! them before they are used.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures_util::future::poll_immediate;
use pagefork_protocol::storage::MAX_PAGES_PER_READ;
use pagefork_scheduler::{Stage, StageFutureExt};
use pagefork_store_client::Snapshot;
use pagefork_types::{PageNumber, Result};
use tokio_util::task::AbortOnDropHandle;

use super::tree_order::TreeOrder;
use crate::{Permit, SqlResult, coroutine, scan_admission::ScanPermit, spill_file::ScratchSpace};

pub(super) const MIN_WINDOW_PAGES: usize = 8;
const MAX_PREFETCH_DISTANCE: usize = 4 * MAX_PAGES_PER_READ;
/// A scan needs a [`ScanPermit`] to continue past this many pages.
const ADMISSION_DISTANCE: usize = 32;

/// The pages that a scan is expected to read.
pub(super) enum PageOrder {
    Ascending { start: PageNumber },
    Descending { end: PageNumber },
    Tree(TreeOrder),
}

impl PageOrder {
    /// Returns up to `max_count` pages, and none at the end.
    fn take_pages(&mut self, snapshot: &Snapshot, max_count: usize) -> SqlResult<Vec<PageNumber>> {
        let range = match self {
            Self::Ascending { start } => {
                let page_count = snapshot.get_info().attributes.page_count;
                let end = start.saturating_add(max_count as PageNumber).min(page_count);
                std::mem::replace(start, end)..end
            }
            Self::Descending { end } => {
                let start = end.saturating_sub(max_count as PageNumber);
                start..std::mem::replace(end, start)
            }
            Self::Tree(order) => return order.take_pages(snapshot, max_count),
        };
        Ok(range.collect())
    }
}

/// The memory of one transaction's windows.
pub(super) struct ScanMemory {
    pub space: Arc<ScratchSpace>,
    scan_permit: Option<ScanPermit>,
    /// The part of the reservation of `scan_permit` that windows use.
    covered_bytes: usize,
}

enum WindowMemory {
    Covered { size_bytes: usize },
    Separate { _permit: Permit },
}

impl ScanMemory {
    pub fn new(space: Arc<ScratchSpace>) -> Self {
        Self { space, scan_permit: None, covered_bytes: 0 }
    }

    pub fn has_scan_slot(&self) -> bool {
        self.scan_permit.as_ref().is_some_and(ScanPermit::has_slot)
    }

    fn admit_scan(&mut self, snapshot: &Snapshot) -> SqlResult<()> {
        if self.scan_permit.is_none() {
            let ScratchSpace { scan_admission, memory_budget, .. } = &*self.space;
            let admit_scan = scan_admission.admit_scan(memory_budget, snapshot.get_tenant_id());
            // The holder of the scan slot may be waiting for this statement's reservation.
            self.scan_permit = match coroutine::has_memory_reservation() {
                true => coroutine::block_on(poll_immediate(admit_scan))?,
                false => Some(coroutine::block_on(admit_scan.count_as(Stage::Quota))?),
            };
        }
        Ok(())
    }

    /// Returns `None` if the tenant is short of memory.
    fn reserve_pages(&mut self, snapshot: &Snapshot, page_count: usize) -> Option<WindowMemory> {
        let size_bytes = page_count * snapshot.get_info().layout.page_size as usize;
        let reserved_bytes = self.scan_permit.as_ref().map_or(0, ScanPermit::get_reserved_bytes);
        if self.covered_bytes + size_bytes <= reserved_bytes {
            self.covered_bytes += size_bytes;
            return Some(WindowMemory::Covered { size_bytes });
        }
        let (budget, tenant_id) = (&self.space.memory_budget, snapshot.get_tenant_id());
        let permit = match reserved_bytes {
            0 => budget.acquire_prefetch_bytes(tenant_id, size_bytes),
            _ => budget.acquire_uncontended_bytes(tenant_id, size_bytes),
        };
        Some(WindowMemory::Separate { _permit: permit? })
    }

    fn release_windows(&mut self, windows: impl Iterator<Item = Window>) {
        for window in windows {
            if let WindowMemory::Covered { size_bytes } = window.memory {
                self.covered_bytes -= size_bytes;
            }
        }
    }
}

#[derive(Default)]
pub(super) struct Scan {
    /// Of the pages after the last window.
    order: Option<PageOrder>,
    /// In the order of the scan.
    windows: VecDeque<Window>,
    /// The pages of all windows so far.
    requested_count: usize,
}

struct Window {
    /// Ascending.
    page_numbers: Vec<PageNumber>,
    /// The pages of all earlier windows.
    start_distance: usize,
    read_count: usize,
    /// `None` once the scan has reached the window.
    task: Option<AbortOnDropHandle<Result<Vec<Bytes>>>>,
    /// Empty if the prefetch failed.
    pages: Vec<Bytes>,
    memory: WindowMemory,
}

impl Scan {
    /// Replaces the scan with one that reads `page_numbers`, and then the pages of `order`.
    pub fn start(
        &mut self,
        snapshot: &Snapshot,
        memory: &mut ScanMemory,
        page_numbers: Vec<PageNumber>,
        order: Option<PageOrder>,
    ) {
        memory.release_windows(self.windows.drain(..));
        (self.order, self.requested_count) = (order, 0);
        if let Some(window_memory) = memory.reserve_pages(snapshot, page_numbers.len()) {
            self.add_window(snapshot, page_numbers, window_memory);
        }
    }

    /// Returns `None` if no window has the page, or its prefetch has failed.
    pub fn read_page(
        &mut self,
        snapshot: &Snapshot,
        memory: &mut ScanMemory,
        page_number: PageNumber,
    ) -> SqlResult<Option<Bytes>> {
        let find_page = |(window_index, window): (usize, &Window)| {
            Some((window_index, window.page_numbers.binary_search(&page_number).ok()?))
        };
        let Some((window_index, page_index)) = self.windows.iter().enumerate().find_map(find_page)
        else {
            return Ok(None);
        };
        let Window { start_distance, read_count, page_numbers, .. } = &self.windows[window_index];
        let passed_count = match self.order {
            Some(PageOrder::Ascending { .. }) => page_index,
            Some(PageOrder::Descending { .. }) => page_numbers.len() - 1 - page_index,
            _ => page_numbers.len().min(*read_count),
        };
        self.extend_windows(snapshot, memory, start_distance + passed_count)?;
        let window = &mut self.windows[window_index];
        window.read_count += 1;
        if let Some(task) = window.task.take()
            && let Ok(Ok(pages)) = coroutine::block_on(task.count_as(Stage::PageRead))?
        {
            window.pages = pages;
        }
        let page = window.pages.get(page_index).cloned();
        // The preceding window stays, because a B-tree's leaves are only roughly in order.
        memory.release_windows(self.windows.drain(..window_index.saturating_sub(1)));
        Ok(page)
    }

    /// Prefetches as far ahead as the scan has come, so that a short scan wastes little.
    fn extend_windows(
        &mut self,
        snapshot: &Snapshot,
        memory: &mut ScanMemory,
        distance: usize,
    ) -> SqlResult<()> {
        if self.order.is_some() && distance >= ADMISSION_DISTANCE {
            memory.admit_scan(snapshot)?;
        }
        let page_count = distance.clamp(MIN_WINDOW_PAGES, MAX_PAGES_PER_READ);
        while self.requested_count < distance + distance.min(MAX_PREFETCH_DISTANCE)
            && let Some(order) = &mut self.order
            && let Some(window_memory) = memory.reserve_pages(snapshot, page_count)
        {
            let page_numbers = order.take_pages(snapshot, page_count)?;
            if page_numbers.len() < page_count {
                self.order = None;
            }
            self.add_window(snapshot, page_numbers, window_memory);
        }
        Ok(())
    }

    // Never inlined: spawning uses thread-local storage.
    #[inline(never)]
    fn add_window(
        &mut self,
        snapshot: &Snapshot,
        mut page_numbers: Vec<PageNumber>,
        memory: WindowMemory,
    ) {
        page_numbers.sort_unstable();
        let (snapshot, task_numbers) = (snapshot.clone(), page_numbers.clone());
        let task = tokio::spawn(async move { snapshot.read_pages(task_numbers).await });
        let start_distance = self.requested_count;
        self.requested_count += page_numbers.len();
        let task = Some(AbortOnDropHandle::new(task));
        self.windows.push_back(Window {
            page_numbers,
            start_distance,
            read_count: 0,
            task,
            pages: Vec::new(),
            memory,
        });
    }
}
