//! The uncommitted changes of one domain.
//!
//! Invariant: the pages in memory stay within the node's budget. The others are in an unnamed file.
//! Until a [`SpillBatch`] has written it there, a page stays in memory as an excess page. If that fails, as at
//! the disk's reserve, and there are [`MAX_EXCESS_PAGE_COUNT`], writes to temporary files fail, and those of WAL or data wait for a commit.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;
use pagefork_scheduler::{MemoryClass, MemoryShare};
use pagefork_types::{PageNumber, PageRange};
use rustc_hash::FxHashSet;

use crate::{
    format::{PAGE_BYTES, PAGE_SIZE, Role},
    spill_file::{SpillBatch, SpillFile},
};

pub(crate) static ZERO_PAGE: Bytes = Bytes::from_static(&[0; PAGE_SIZE]);

/// One set of changes takes at most this fraction of the budget, so that it cannot displace all others.
const MEMORY_SHARE_DIVISOR: usize = 4;
const SPILL_BATCH_PAGE_COUNT: usize = 32;
const MAX_EXCESS_PAGE_COUNT: usize = 128;
/// The limit for local files that logins, writes and checkpoints need, such as `pg_subtrans`: 64 MiB.
const MAX_RESERVE_PAGE_COUNT: usize = 8192;

/// The memory for uncommitted pages, shared by all file systems of a node.
pub struct MemoryBudget {
    max_page_count: usize,
    share: Arc<MemoryShare>,
    spill_directory: PathBuf,
}

impl MemoryBudget {
    pub fn new(max_bytes: u64, spill_directory: PathBuf) -> Self {
        let max_page_count = (max_bytes / PAGE_BYTES) as usize;
        Self { max_page_count, share: Arc::default(), spill_directory }
    }

    /// Pages then also spill while the share's account is short of memory.
    pub fn with_share(self, share: Arc<MemoryShare>) -> Self {
        Self { share, ..self }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.share.get_used_bytes() as u64
    }
}

enum Location {
    Memory(Bytes),
    /// In memory, but outside the budget.
    Excess(Bytes),
    /// The index of a page in the spill file.
    Spilled(u32),
}

/// Discards apply before pages.
pub struct DirtyPages {
    budget: Arc<MemoryBudget>,
    pages: BTreeMap<PageNumber, Location>,
    memory_page_count: usize,
    overwritten_page_numbers: FxHashSet<PageNumber>,
    excess_page_numbers: BTreeSet<PageNumber>,
    /// The end of each range by its start. No two ranges overlap or touch.
    discards: BTreeMap<PageNumber, PageNumber>,
    spill_file: Option<Arc<SpillFile>>,
    has_spill_failed: bool,
    slot_count: u32,
    free_slots: Vec<u32>,
}

impl DirtyPages {
    pub(crate) fn new(budget: Arc<MemoryBudget>) -> Self {
        Self {
            budget,
            pages: BTreeMap::new(),
            memory_page_count: 0,
            overwritten_page_numbers: FxHashSet::default(),
            excess_page_numbers: BTreeSet::new(),
            discards: BTreeMap::new(),
            spill_file: None,
            has_spill_failed: false,
            slot_count: 0,
            free_slots: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty() && self.discards.is_empty()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.pages.len() as u64 * PAGE_BYTES
    }

    /// Returns the size of the pages that have been written more than once.
    pub fn get_overwritten_bytes(&self) -> u64 {
        self.overwritten_page_numbers.len() as u64 * PAGE_BYTES
    }

    pub fn is_overwritten(&self, page_number: PageNumber) -> bool {
        self.overwritten_page_numbers.contains(&page_number)
    }

    /// Ascending.
    pub fn list_page_numbers(&self) -> impl Iterator<Item = PageNumber> {
        self.pages.keys().copied()
    }

    /// Ascending.
    pub fn list_discards(&self) -> impl Iterator<Item = PageRange> {
        self.discards.iter().map(|(&start, &end)| start..end)
    }

    /// Returns `None` if the page was neither written nor discarded.
    pub fn read_page(&self, page_number: PageNumber) -> io::Result<Option<Bytes>> {
        Ok(match self.pages.get(&page_number) {
            Some(Location::Memory(page) | Location::Excess(page)) => Some(page.clone()),
            Some(&Location::Spilled(slot)) => {
                Some(self.spill_file.as_ref().expect("a spilled page has a file").read_page(slot)?)
            }
            None => self.is_discarded(page_number).then(|| ZERO_PAGE.clone()),
        })
    }

    fn is_discarded(&self, page_number: PageNumber) -> bool {
        self.discards.range(..=page_number).next_back().is_some_and(|(_, &end)| page_number < end)
    }

    pub(crate) fn has_page(&self, page_number: PageNumber) -> bool {
        self.pages.contains_key(&page_number) || self.is_discarded(page_number)
    }

    pub(crate) fn write_page(&mut self, page_number: PageNumber, page: Bytes) {
        let old_location = self.pages.get_mut(&page_number);
        if old_location.is_some() {
            self.overwritten_page_numbers.insert(page_number);
        }
        if let Some(Location::Memory(old_page)) = old_location {
            *old_page = page;
            return;
        }
        self.remove_page(page_number);
        let location = if self.reserve_memory() {
            Location::Memory(page)
        } else {
            self.excess_page_numbers.insert(page_number);
            Location::Excess(page)
        };
        self.pages.insert(page_number, location);
    }

    pub(crate) fn is_full(&self) -> bool {
        self.has_spill_failed && self.excess_page_numbers.len() >= MAX_EXCESS_PAGE_COUNT
    }

    /// Returns whether a local file must not be written. What a statement can fill at will has a lower
    /// limit, so that it fails before the server does.
    pub(crate) fn is_full_for_role(&self, role: Role) -> bool {
        let max_page_count = match role {
            Role::Temporary => MAX_EXCESS_PAGE_COUNT,
            Role::NotificationQueue => MAX_RESERVE_PAGE_COUNT / 4,
            _ => MAX_RESERVE_PAGE_COUNT,
        };
        self.has_spill_failed && self.excess_page_numbers.len() >= max_page_count
    }

    pub(crate) fn needs_spill(&self) -> bool {
        self.excess_page_numbers.len() >= SPILL_BATCH_PAGE_COUNT
    }

    /// Moves excess pages into the budget, and assigns slots to some of the others.
    pub(crate) fn begin_spill(&mut self) -> Option<SpillBatch> {
        while let Some(&page_number) = self.excess_page_numbers.first()
            && self.reserve_memory()
        {
            self.excess_page_numbers.pop_first();
            self.pages.insert(page_number, Location::Memory(self.get_excess_page(page_number)));
        }
        if !self.needs_spill() {
            return None;
        }
        let page_numbers = self.excess_page_numbers.iter().take(SPILL_BATCH_PAGE_COUNT);
        let pages = Vec::from_iter(page_numbers.map(|&it| (it, self.get_excess_page(it))));
        let assign_slot = |(page_number, page)| {
            let slot = self.free_slots.pop().unwrap_or(self.slot_count);
            self.slot_count = self.slot_count.max(slot + 1);
            (page_number, page, slot)
        };
        let pages = pages.into_iter().map(assign_slot).collect();
        let create_file = || SpillFile::new(self.budget.spill_directory.clone()).into();
        Some(SpillBatch {
            file: self.spill_file.get_or_insert_with(create_file).clone(),
            pages,
            is_written: false,
        })
    }

    fn get_excess_page(&self, page_number: PageNumber) -> Bytes {
        match &self.pages[&page_number] {
            Location::Excess(page) => page.clone(),
            _ => unreachable!("page_number={page_number} is not that of an excess page"),
        }
    }

    /// Ignores a batch of other changes, and the pages that were written again meanwhile.
    pub(crate) fn end_spill(&mut self, batch: SpillBatch) {
        if !self.spill_file.as_ref().is_some_and(|file| Arc::ptr_eq(file, &batch.file)) {
            return;
        }
        self.has_spill_failed = !batch.is_written;
        for (page_number, page, slot) in batch.pages {
            // The batch holds `page`, so no other content has its address.
            if batch.is_written
                && let Some(Location::Excess(current_page)) = self.pages.get(&page_number)
                && current_page.as_ptr() == page.as_ptr()
            {
                self.excess_page_numbers.remove(&page_number);
                self.pages.insert(page_number, Location::Spilled(slot));
            } else {
                self.free_slots.push(slot);
            }
        }
    }

    pub(crate) fn discard_pages(&mut self, mut range: PageRange) {
        while let Some((&page_number, _)) = self.pages.range(range.clone()).next() {
            self.remove_page(page_number);
            self.overwritten_page_numbers.remove(&page_number);
        }
        if self.free_slots.len() == self.slot_count as usize {
            (self.spill_file, self.slot_count, self.free_slots) = (None, 0, Vec::new());
        }
        while let Some((&start, &end)) = self.discards.range(..=range.end).next_back()
            && end >= range.start
        {
            self.discards.remove(&start);
            range = start.min(range.start)..end.max(range.end);
        }
        self.discards.insert(range.start, range.end);
    }

    fn remove_page(&mut self, page_number: PageNumber) {
        match self.pages.remove(&page_number) {
            Some(Location::Memory(_)) => {
                self.memory_page_count -= 1;
                self.budget.share.remove_bytes(PAGE_SIZE);
            }
            Some(Location::Excess(_)) => drop(self.excess_page_numbers.remove(&page_number)),
            Some(Location::Spilled(slot)) => self.free_slots.push(slot),
            None => {}
        }
    }

    fn reserve_memory(&mut self) -> bool {
        let MemoryBudget { max_page_count, share, .. } = &*self.budget;
        let is_reserved = self.memory_page_count < max_page_count / MEMORY_SHARE_DIVISOR
            && share
                .try_add_bytes(PAGE_SIZE, max_page_count * PAGE_SIZE, MemoryClass::Spillable)
                .is_ok();
        self.memory_page_count += usize::from(is_reserved);
        is_reserved
    }
}

impl Drop for DirtyPages {
    fn drop(&mut self) {
        self.budget.share.remove_bytes(self.memory_page_count * PAGE_SIZE);
    }
}
