//! Finds a file's oversized rows, and the deleted data after the end of its long rows, in one ascending
//! pass: <https://sqlite.org/fileformat2.html#cell_payload_overflow_pages>.
//!
//! Only a row's cell tells how much of its last overflow page is in use, and either can come first in
//! the file. The file can be any bytes.

use std::collections::BTreeMap;

use pagefork_sqlite_format::{
    free_space::{FreeSpace, has_content},
    header::{MAX_ROW_BYTES, SqliteHeader},
    tree_page::{LINK_BYTES, TreePage, read_u32},
};
use roaring::RoaringBitmap;

use crate::SqlResult;

const RESERVED_BYTES_OFFSET: usize = 20;
/// An upper bound for an element of a vector or a map, with its unused capacity.
const ENTRY_BYTES: usize = 32;

/// A cell with overflow pages. Page numbers start at 1.
#[derive(Clone, Copy)]
pub struct LongRow {
    pub page_number: u32,
    pub size_bytes: u32,
    overflow_bytes: u32,
    first_overflow_page: u32,
}

pub struct OverflowScan {
    page_size: usize,
    usable_bytes: usize,
    page_count: u64,
    rows: Vec<LongRow>,
    /// The pages that link to their successor in the file.
    sequential_pages: RoaringBitmap,
    other_links: BTreeMap<u32, u32>,
    last_pages: RoaringBitmap,
    /// For those of `last_pages` that have a nonzero byte, the offset of the last one.
    last_nonzero_offsets: BTreeMap<u32, u16>,
}

impl OverflowScan {
    pub fn new(header: &SqliteHeader, size_bytes: u64) -> Self {
        let page_size = header.get_page_size() as usize;
        Self {
            page_size,
            usable_bytes: page_size - usize::from(header.as_bytes()[RESERVED_BYTES_OFFSET]),
            page_count: size_bytes / page_size as u64,
            rows: Vec::new(),
            sequential_pages: RoaringBitmap::new(),
            other_links: BTreeMap::new(),
            last_pages: RoaringBitmap::new(),
            last_nonzero_offsets: BTreeMap::new(),
        }
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        (self.rows.len() + self.other_links.len() + self.last_nonzero_offsets.len()) * ENTRY_BYTES
    }

    /// `offset` is the start of a page.
    pub fn add_pages(&mut self, offset: u64, pages: &[u8]) {
        let page_numbers = offset / self.page_size as u64 + 1..=self.page_count;
        for (number, page) in page_numbers.zip(pages.chunks_exact(self.page_size)) {
            let (number, page) = (number as u32, &page[..self.usable_bytes]);
            self.add_long_rows(number, page);
            match read_u32(page, 0).unwrap_or_default() {
                link if number == 1 || u64::from(link) > self.page_count => {}
                0 => {
                    self.last_pages.insert(number);
                    let offset = page.iter().rposition(|&byte| byte != 0);
                    self.last_nonzero_offsets.extend(offset.map(|offset| (number, offset as u16)));
                }
                link if link - 1 == number => _ = self.sequential_pages.insert(number),
                link => _ = self.other_links.insert(number, link),
            }
        }
    }

    /// A pointer map page would have no cells. In a large file, an overflow page can have the bytes of a B-tree
    /// page, so a row counts only if [`FreeSpace::is_outside_trees`] is false for its page.
    fn add_long_rows(&mut self, page_number: u32, bytes: &[u8]) {
        let Some(page) = TreePage::parse(page_number, bytes) else { return };
        let link = read_u32(bytes, 0).unwrap_or_default();
        if u64::from(link) > self.page_count || page.is_consistent() {
            let cells = page.list_cells().filter(|cell| cell.overflow_bytes > 0);
            self.rows.extend(cells.map(|cell| LongRow {
                page_number,
                size_bytes: cell.local_payload.len() as u32 + cell.overflow_bytes,
                overflow_bytes: cell.overflow_bytes,
                first_overflow_page: cell.first_overflow_page,
            }));
        }
    }

    /// Returns `None` unless the row's list of pages has the right length and avoids `visited_pages`.
    fn find_last_page(&self, row: &LongRow, visited_pages: &mut RoaringBitmap) -> Option<u32> {
        let mut number = row.first_overflow_page;
        for _ in 1..self.count_overflow_pages(row) {
            visited_pages.insert(number).then_some(())?;
            number = match self.sequential_pages.contains(number) {
                true => number + 1,
                false => *self.other_links.get(&number)?,
            };
        }
        (self.last_pages.contains(number) && visited_pages.insert(number)).then_some(number)
    }

    /// A free page keeps its cells, but freeing a row this long overwrites some of its links, unless
    /// pages have 32 KiB or more. `free_space` need therefore not know the freelist.
    pub fn find_oversized_row(&self, free_space: &FreeSpace) -> Option<LongRow> {
        let mut visited_pages = RoaringBitmap::new();
        self.list_live_rows(free_space).copied().find(|row| {
            row.size_bytes > MAX_ROW_BYTES && self.find_last_page(row, &mut visited_pages).is_some()
        })
    }

    /// Returns the start and the length of each unused end of an overflow page that is not zeros, or none
    /// if the rows contradict each other. `free_space` must know the whole freelist.
    pub fn find_stale_tails(&self, free_space: &FreeSpace) -> BTreeMap<u64, usize> {
        let (mut tails, mut visited_pages) = (BTreeMap::new(), RoaringBitmap::new());
        for row in self.list_live_rows(free_space) {
            let Some(number) = self.find_last_page(row, &mut visited_pages) else {
                return BTreeMap::new();
            };
            let start = self.get_tail_start(row);
            if self.last_nonzero_offsets.get(&number).is_some_and(|&it| usize::from(it) >= start) {
                let page_offset = u64::from(number - 1) * self.page_size as u64;
                tails.insert(page_offset + start as u64, self.usable_bytes - start);
            }
        }
        tails
    }

    fn count_overflow_pages(&self, row: &LongRow) -> u32 {
        row.overflow_bytes.div_ceil((self.usable_bytes - LINK_BYTES) as u32)
    }

    /// Returns the offset at which the row ends in its last overflow page.
    fn get_tail_start(&self, row: &LongRow) -> usize {
        LINK_BYTES + (row.overflow_bytes as usize - 1) % (self.usable_bytes - LINK_BYTES) + 1
    }

    /// Returns the long rows of one page, for a caller that reads pages on demand and adds none.
    pub(crate) fn list_long_rows(&mut self, number: u32, page: &[u8]) -> Vec<LongRow> {
        self.add_long_rows(number, &page[..self.usable_bytes]);
        std::mem::take(&mut self.rows)
    }

    /// Like [`Self::find_stale_tails`], for one row. Returns `None` if `read_page` does.
    pub(crate) fn read_stale_tail(
        &self,
        row: &LongRow,
        mut read_page: impl FnMut(u32) -> SqlResult<Option<Vec<u8>>>,
    ) -> SqlResult<Option<(u64, usize)>> {
        let mut number = row.first_overflow_page;
        for _ in 1..self.count_overflow_pages(row) {
            let Some(page) = read_page(number)? else { return Ok(None) };
            number = read_u32(&page, 0).unwrap_or_default();
        }
        let tail = self.get_tail_start(row)..self.usable_bytes;
        let is_stale = read_page(number)?
            .is_some_and(|page| read_u32(&page, 0) == Some(0) && has_content(&page[tail.clone()]));
        Ok(is_stale.then(|| {
            (u64::from(number - 1) * self.page_size as u64 + tail.start as u64, tail.len())
        }))
    }

    fn list_live_rows(&self, free_space: &FreeSpace) -> impl Iterator<Item = &LongRow> {
        let get_number = |offset| (offset / self.page_size as u64 + 1) as u32;
        let free_pages = RoaringBitmap::from_iter(free_space.list_free_offsets().map(get_number));
        self.rows.iter().filter(move |row| {
            !free_pages.contains(row.page_number) && !free_space.is_outside_trees(row.page_number)
        })
    }
}

pub(crate) fn may_be_last_overflow_page(page: &[u8]) -> bool {
    read_u32(page, 0) == Some(0) && has_content(page)
}

/// Zeros those of `tails` that are in `pages`, which start at `offset`. Returns whether there was one.
pub fn erase_tails(tails: &BTreeMap<u64, usize>, offset: u64, pages: &mut [u8]) -> bool {
    let tails = tails.range(offset..offset + pages.len() as u64);
    tails.clone().for_each(|(start, &length)| pages[(start - offset) as usize..][..length].fill(0));
    tails.count() > 0
}
