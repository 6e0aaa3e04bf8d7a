//! The uncommitted changes of one domain.
//!
//! Invariant: the pages in memory stay within the node's budget. The others are in an unnamed file.
//! A page that cannot be written there, as at the disk's reserve, stays in memory as an excess page. At
//! [`MAX_EXCESS_PAGE_COUNT`], writes to temporary files fail, and those of WAL or data wait for a commit.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use bytes::Bytes;
use pagefork_types::{PageNumber, PageRange, check_free_space};

use crate::format::{PAGE_BYTES, PAGE_SIZE, Role};

pub(crate) static ZERO_PAGE: Bytes = Bytes::from_static(&[0; PAGE_SIZE]);

/// One set of changes takes at most this fraction of the budget, so that it cannot displace all others.
const MEMORY_SHARE_DIVISOR: usize = 4;
/// The free space is checked each time a spill file has grown by this many pages.
const SPACE_CHECK_PAGE_COUNT: u32 = 16;
const MAX_EXCESS_PAGE_COUNT: usize = 128;
/// The limit for local files that logins, writes and checkpoints need, such as `pg_subtrans`: 64 MiB.
const MAX_RESERVE_PAGE_COUNT: usize = 8192;

/// The memory for uncommitted pages, shared by all file systems of a node.
pub struct MemoryBudget {
    max_page_count: usize,
    page_count: AtomicUsize,
    spill_directory: PathBuf,
}

impl MemoryBudget {
    pub fn new(max_bytes: u64, spill_directory: PathBuf) -> Self {
        let max_page_count = (max_bytes / PAGE_BYTES) as usize;
        Self { max_page_count, page_count: AtomicUsize::new(0), spill_directory }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.page_count.load(Ordering::Relaxed) as u64 * PAGE_BYTES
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
    excess_page_numbers: BTreeSet<PageNumber>,
    /// One of the pages is the init fork of an unlogged sequence.
    pub(crate) has_sequence_init_fork: bool,
    /// The end of each range by its start. No two ranges overlap or touch.
    discards: BTreeMap<PageNumber, PageNumber>,
    spill_file: Option<File>,
    slot_count: u32,
    free_slots: Vec<u32>,
}

impl DirtyPages {
    pub(crate) fn new(budget: Arc<MemoryBudget>) -> Self {
        Self {
            budget,
            pages: BTreeMap::new(),
            memory_page_count: 0,
            excess_page_numbers: BTreeSet::new(),
            has_sequence_init_fork: false,
            discards: BTreeMap::new(),
            spill_file: None,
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
                let mut page = vec![0; PAGE_SIZE];
                let file = self.spill_file.as_ref().expect("a spilled page has a file");
                file.read_exact_at(&mut page, u64::from(slot) * PAGE_BYTES)?;
                Some(page.into())
            }
            None => (self.discards.range(..=page_number).next_back())
                .filter(|(_, end)| page_number < **end)
                .map(|_| ZERO_PAGE.clone()),
        })
    }

    pub(crate) fn write_page(&mut self, page_number: PageNumber, page: Bytes) {
        if let Some(Location::Memory(old_page)) = self.pages.get_mut(&page_number) {
            *old_page = page;
            return;
        }
        self.remove_page(page_number);
        let location = if self.reserve_memory() {
            Location::Memory(page)
        } else if let Ok(slot) = self.spill_page(&page) {
            Location::Spilled(slot)
        } else {
            self.excess_page_numbers.insert(page_number);
            Location::Excess(page)
        };
        self.pages.insert(page_number, location);
    }

    pub(crate) fn is_full(&self) -> bool {
        self.excess_page_numbers.len() >= MAX_EXCESS_PAGE_COUNT
    }

    /// Returns whether a local file must not be written. What a statement can fill at will has a lower
    /// limit, so that it fails before the server does.
    pub(crate) fn is_full_for_role(&self, role: Role) -> bool {
        let max_page_count = match role {
            Role::Temporary => MAX_EXCESS_PAGE_COUNT,
            Role::NotificationQueue => MAX_RESERVE_PAGE_COUNT / 4,
            _ => MAX_RESERVE_PAGE_COUNT,
        };
        self.excess_page_numbers.len() >= max_page_count
    }

    /// Moves excess pages into the budget or the spill file, until that fails.
    pub(crate) fn relocate_excess_pages(&mut self) {
        while let Some(&page_number) = self.excess_page_numbers.first()
            && let Location::Excess(page) = &self.pages[&page_number]
        {
            self.write_page(page_number, page.clone());
            if self.excess_page_numbers.contains(&page_number) {
                return;
            }
        }
    }

    pub(crate) fn discard_pages(&mut self, mut range: PageRange) {
        while let Some((&page_number, _)) = self.pages.range(range.clone()).next() {
            self.remove_page(page_number);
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
                self.budget.page_count.fetch_sub(1, Ordering::Relaxed);
            }
            Some(Location::Excess(_)) => drop(self.excess_page_numbers.remove(&page_number)),
            Some(Location::Spilled(slot)) => self.free_slots.push(slot),
            None => {}
        }
    }

    fn reserve_memory(&mut self) -> bool {
        let MemoryBudget { max_page_count, page_count, .. } = &*self.budget;
        let increment = |count| (count < *max_page_count).then_some(count + 1);
        let is_reserved = self.memory_page_count < max_page_count / MEMORY_SHARE_DIVISOR
            && page_count.try_update(Ordering::Relaxed, Ordering::Relaxed, increment).is_ok();
        self.memory_page_count += usize::from(is_reserved);
        is_reserved
    }

    fn spill_page(&mut self, page: &[u8]) -> io::Result<u32> {
        let file = match &self.spill_file {
            Some(file) => file,
            None => self.spill_file.insert(tempfile::tempfile_in(&self.budget.spill_directory)?),
        };
        let slot = self.free_slots.last().copied().unwrap_or(self.slot_count);
        if slot == self.slot_count && slot.is_multiple_of(SPACE_CHECK_PAGE_COUNT) {
            let volume = rustix::fs::fstatvfs(file)?;
            let [available_bytes, volume_bytes] =
                [volume.f_bavail, volume.f_blocks].map(|count| count * volume.f_frsize);
            check_free_space(available_bytes, volume_bytes, u64::from(slot) * PAGE_BYTES)?;
        }
        file.write_all_at(page, u64::from(slot) * PAGE_BYTES)?;
        self.free_slots.pop();
        self.slot_count = self.slot_count.max(slot + 1);
        Ok(slot)
    }
}

impl Drop for DirtyPages {
    fn drop(&mut self) {
        self.budget.page_count.fetch_sub(self.memory_page_count, Ordering::Relaxed);
    }
}
