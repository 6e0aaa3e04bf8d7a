//! Reads the pages of one snapshot, and prefetches once its cache misses show a scan or a cold database.
//! See journal/decisions/cold-reads.md.
//!
//! Invariant: what is prefetched never affects a result. After a failed prefetch, each page is read by itself.

mod miss_runs;
mod scan;
mod tree_order;

use std::sync::Arc;

use bytes::Bytes;
use pagefork_protocol::storage::MAX_PAGES_PER_SMALL_READ;
use pagefork_store_client::Snapshot;
use pagefork_types::{PageNumber, PageRange};

use self::{
    miss_runs::MissRuns,
    scan::{PageOrder, Scan, ScanMemory},
    tree_order::TreeHistory,
};
use crate::{SqlResult, coroutine, spill_file::ScratchSpace};

/// A lookup of one row misses fewer pages.
const MISSES_BEFORE_PREFETCH: u32 = 4;
/// A cold database of up to this size is read whole, which costs as much as about 20 single pages.
const MAX_SMALL_DATABASE_BYTES: u32 = 1 << 20;
/// The aligned pages of a larger database that a miss reads while the cache has room.
const GROUP_PAGE_COUNT: PageNumber = 8;

pub(crate) struct ReadAhead {
    memory: ScanMemory,
    miss_count: u32,
    miss_runs: MissRuns,
    tree_history: TreeHistory,
    /// Follows page numbers, and so also covers overflow pages and indexes.
    sequential_scan: Scan,
    /// Follows the keys of a B-tree whose leaves are scattered.
    tree_scan: Scan,
}

impl ReadAhead {
    pub fn new(space: Arc<ScratchSpace>) -> Self {
        Self {
            memory: ScanMemory::new(space),
            miss_count: 0,
            miss_runs: MissRuns::default(),
            tree_history: TreeHistory::default(),
            sequential_scan: Scan::default(),
            tree_scan: Scan::default(),
        }
    }

    /// Precedes a change of snapshot.
    pub fn clear(&mut self) {
        *self = Self::new(self.memory.space.clone());
    }

    /// Ends a scan for which the tenant's other scans wait, because its transaction may now stay idle.
    pub fn finish_statement(&mut self) {
        if self.memory.has_scan_slot() {
            self.clear();
        }
    }

    /// Every call must pass the same `snapshot`.
    pub fn read_page(&mut self, snapshot: &Snapshot, page_number: PageNumber) -> SqlResult<Bytes> {
        let page = self.find_page(snapshot, page_number)?;
        self.tree_history.record_page(page_number, &page);
        Ok(page)
    }

    fn find_page(&mut self, snapshot: &Snapshot, page_number: PageNumber) -> SqlResult<Bytes> {
        if let Some(page) = self.read_prefetched_page(snapshot, page_number)? {
            return Ok(page);
        }
        let miss = match snapshot.find_cached_page(page_number) {
            Ok(page) => return Ok(page),
            Err(miss) => miss,
        };
        if self.start_scan(snapshot, page_number)?
            && let Some(page) = self.read_prefetched_page(snapshot, page_number)?
        {
            return Ok(page);
        }
        let start = page_number - page_number % GROUP_PAGE_COUNT;
        let group = get_small_database_pages(snapshot)
            .unwrap_or(start..start.saturating_add(GROUP_PAGE_COUNT));
        Ok(coroutine::block_on(snapshot.read_missing_page_in_group(miss, group))??)
    }

    fn read_prefetched_page(
        &mut self,
        snapshot: &Snapshot,
        page_number: PageNumber,
    ) -> SqlResult<Option<Bytes>> {
        match self.sequential_scan.read_page(snapshot, &mut self.memory, page_number)? {
            None => self.tree_scan.read_page(snapshot, &mut self.memory, page_number),
            page => Ok(page),
        }
    }

    /// Records a miss. Returns whether it starts a scan.
    fn start_scan(&mut self, snapshot: &Snapshot, page_number: PageNumber) -> SqlResult<bool> {
        self.miss_count = self.miss_count.saturating_add(1);
        if self.miss_count == MISSES_BEFORE_PREFETCH
            && let Some(range) = get_small_database_pages(snapshot)
            && snapshot.has_spare_read_quota(range.len())
        {
            self.sequential_scan.start(snapshot, &mut self.memory, range.collect(), None);
        } else if let Some((range, order)) = self.miss_runs.record_miss(page_number) {
            self.sequential_scan.start(snapshot, &mut self.memory, range.collect(), Some(order));
        } else if let Some(mut order) = self.tree_history.record_miss(snapshot, page_number) {
            let page_numbers = order.take_pages(snapshot, MAX_PAGES_PER_SMALL_READ)?;
            self.tree_scan.start(
                snapshot,
                &mut self.memory,
                page_numbers,
                Some(PageOrder::Tree(order)),
            );
        } else {
            return Ok(false);
        }
        Ok(true)
    }
}

fn get_small_database_pages(snapshot: &Snapshot) -> Option<PageRange> {
    let info = snapshot.get_info();
    let page_count = info.attributes.page_count;
    (page_count <= MAX_SMALL_DATABASE_BYTES / info.layout.page_size).then_some(0..page_count)
}
