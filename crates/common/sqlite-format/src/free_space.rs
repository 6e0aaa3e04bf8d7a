//! Zeros the parts of a SQLite file that hold no data, and so may hold deleted rows:
//! <https://sqlite.org/fileformat2.html>. See journal/decisions/sqlite-deleted-rows.md.
//!
//! The file can be any bytes. A page or a freelist that contradicts itself is left as it is.

use pagefork_types::{Result, ensure};
use roaring::RoaringBitmap;

use crate::{
    header::SqliteHeader,
    tree_page::{self, MIN_AMBIGUOUS_PAGE_COUNT, TreePage},
    tree_search::TreeSearch,
};

const RESERVED_BYTES_OFFSET: usize = 20;
const FIRST_TRUNK_OFFSET: usize = 32;
const FREE_PAGE_COUNT_OFFSET: usize = 36;
/// The field is nonzero exactly if the file has pointer map pages.
const LARGEST_ROOT_OFFSET: usize = 52;
const LOCK_BYTE_OFFSET: u64 = 1 << 30;

/// What is known about the free space of one version of a file. Page numbers start at 1.
/// The default describes an empty file.
#[derive(Default)]
pub struct FreeSpace {
    page_size: u64,
    usable_bytes: usize,
    page_count: u64,
    has_pointer_map: bool,
    free_page_count: u64,
    /// 0 at the end of the freelist.
    next_trunk: u32,
    trunks: RoaringBitmap,
    leaves: RoaringBitmap,
    tree_search: TreeSearch,
}

/// Verifies that the freelist and the B-trees reference no page twice. Otherwise, erasing free pages or
/// the ends of overflow pages could zero live rows.
pub struct PageReferenceCheck(RoaringBitmap);

impl PageReferenceCheck {
    /// Returns the arguments for [`Self::add_reference`]. It needs no collation or function of the
    /// schema, and `temp` avoids a user's table of the same name.
    pub const QUERY: &str = "SELECT pageno FROM temp.dbstat('main')";

    pub fn add_reference(&mut self, page_number: i64) -> Result<()> {
        ensure!(
            u32::try_from(page_number).is_ok_and(|page_number| self.0.insert(page_number)),
            InvalidArgument,
            "the freelist and the B-trees have two references to page {page_number}"
        );
        Ok(())
    }
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    tree_page::read_u32(bytes, offset).expect("a page has at least 512 bytes")
}

/// Returns whether any byte was not zero.
fn erase_bytes(bytes: &mut [u8]) -> bool {
    let has_content = has_content(bytes);
    if has_content {
        bytes.fill(0);
    }
    has_content
}

/// Returns whether `page`, which is not the first, is a table's leaf without a freeblock, and with only zeros between
/// its cell pointers and its cells.
pub fn is_packed_table_leaf(page: &[u8]) -> bool {
    let [13, 0, 0, count_high, count_low, start_high, start_low, ..] = *page else { return false };
    let pointers_end = 8 + 2 * usize::from(u16::from_be_bytes([count_high, count_low]));
    let cells_start = usize::from(u16::from_be_bytes([start_high, start_low]));
    page.get(pointers_end..cells_start).is_some_and(|gap| !has_content(gap))
}

/// Has no early exit, so that it is vectorized.
pub fn has_content(bytes: &[u8]) -> bool {
    bytes.iter().fold(0, |bits, byte| bits | byte) != 0
}

impl FreeSpace {
    /// Knows no free page until [`Self::add_trunk`] is called.
    pub fn new(header: &SqliteHeader, size_bytes: u64) -> Self {
        let (page_size, bytes) = (header.get_page_size(), header.as_bytes());
        Self {
            page_size,
            usable_bytes: page_size as usize - usize::from(bytes[RESERVED_BYTES_OFFSET]),
            page_count: size_bytes / page_size,
            has_pointer_map: read_u32(bytes, LARGEST_ROOT_OFFSET) != 0,
            free_page_count: read_u32(bytes, FREE_PAGE_COUNT_OFFSET).into(),
            next_trunk: read_u32(bytes, FIRST_TRUNK_OFFSET),
            trunks: RoaringBitmap::new(),
            leaves: RoaringBitmap::new(),
            tree_search: TreeSearch::default(),
        }
    }

    pub fn get_page_size(&self) -> usize {
        self.page_size as usize
    }

    fn get_offset(&self, page_number: u32) -> u64 {
        u64::from(page_number - 1) * self.page_size
    }

    fn can_be_free(&self, page_number: u32) -> bool {
        (2..=self.page_count).contains(&page_number.into())
            && !self.trunks.contains(page_number)
            && !self.leaves.contains(page_number)
    }

    /// Returns the offset of the page that [`Self::add_trunk`] expects.
    pub fn get_next_trunk_offset(&self) -> Option<u64> {
        self.can_be_free(self.next_trunk).then(|| self.get_offset(self.next_trunk))
    }

    /// Returns whether the whole freelist is known, and consistent.
    pub fn has_whole_freelist(&self) -> bool {
        self.trunks.len() + self.leaves.len() == self.free_page_count
    }

    pub fn add_trunk(&mut self, page: &[u8]) {
        self.trunks.insert(std::mem::replace(&mut self.next_trunk, read_u32(page, 0)));
        let leaf_count = read_u32(page, 4) as usize;
        let mut leaves = (0..leaf_count).map(|index| read_u32(page, 8 + 4 * index));
        let is_consistent = leaf_count <= self.usable_bytes / 4 - 2
            && leaves.all(|leaf| self.can_be_free(leaf) && self.leaves.insert(leaf))
            && match self.next_trunk {
                0 => self.trunks.len() + self.leaves.len() == self.free_page_count,
                next_trunk => self.can_be_free(next_trunk),
            };
        if !is_consistent {
            (self.next_trunk, self.trunks, self.leaves) = Default::default();
        }
    }

    /// Like [`Self::list_free_offsets`], without the leaves of an `earlier` version of the file.
    pub fn list_freed_offsets(&self, earlier: &Self) -> impl Iterator<Item = u64> {
        let mut leaves = self.leaves.clone();
        if self.page_size == earlier.page_size {
            leaves -= &earlier.leaves;
        }
        (leaves | &self.trunks).into_iter().map(|page_number| self.get_offset(page_number))
    }

    /// Requires the whole freelist.
    pub fn create_reference_check(&self) -> PageReferenceCheck {
        PageReferenceCheck(&self.trunks | &self.leaves)
    }

    /// Returns the offsets of the known free pages, in ascending order.
    pub fn list_free_offsets(&self) -> impl Iterator<Item = u64> {
        (&self.trunks | &self.leaves).into_iter().map(|page_number| self.get_offset(page_number))
    }

    /// Requires the whole freelist.
    pub fn is_tree_or_overflow_page(&self, page_number: u64) -> bool {
        (1..=self.page_count).contains(&page_number)
            && (page_number == 1 || self.can_be_free(page_number as u32))
            && !self.is_pointer_map(page_number)
            && self.get_offset(page_number as u32) != LOCK_BYTE_OFFSET
    }

    /// Overflow and trunk pages begin with a page number, and a B-tree page with its type.
    fn may_begin_with_link(&self, page_number: u64, page: &[u8]) -> bool {
        page_number > 1 && u64::from(read_u32(page, 0)) <= self.page_count
    }

    /// Returns whether the file is so large that a B-tree page and an overflow page can have the same bytes.
    /// Such a page is erased only after [`Self::classify_page`] or [`Self::classify_all_pages`].
    pub fn has_ambiguous_pages(&self) -> bool {
        self.page_count >= MIN_AMBIGUOUS_PAGE_COUNT
    }

    /// Finds out whether the page at `offset` belongs to a B-tree, if its bytes do not show that and it would
    /// then have unused bytes that are not zeros, or overflow pages. `read_at` fills a buffer from an offset.
    pub fn classify_page<E>(
        &mut self,
        offset: u64,
        read_at: impl FnMut(&mut [u8], u64) -> Result<(), E>,
    ) -> Result<(), E> {
        let number = (offset / self.page_size + 1) as u32;
        let mut read_page = self.create_page_reader(read_at);
        let bytes = read_page(number)?;
        if self.may_begin_with_link(number.into(), &bytes)
            && let Some(page) = TreePage::parse(number, &bytes)
            && (erase_tree_page(number, &mut bytes.clone())
                || page.list_cells().any(|cell| cell.overflow_bytes > 0))
            && page.is_consistent()
        {
            self.tree_search.find_page(number, page, &mut read_page)?;
        }
        Ok(())
    }

    /// Reads nothing unless [`Self::has_ambiguous_pages`].
    pub fn classify_all_pages<E>(
        &mut self,
        read_at: impl FnMut(&mut [u8], u64) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.has_ambiguous_pages() {
            self.tree_search.find_all_pages(&mut self.create_page_reader(read_at))?;
        }
        Ok(())
    }

    /// Returns whether a classification has shown that no B-tree contains the page.
    pub fn is_outside_trees(&self, page_number: u32) -> bool {
        self.tree_search.is_complete && !self.tree_search.found_pages.contains(page_number)
    }

    fn create_page_reader<E, F: FnMut(&mut [u8], u64) -> Result<(), E>>(
        &self,
        mut read_at: F,
    ) -> impl FnMut(u32) -> Result<Vec<u8>, E> + use<E, F> {
        let &Self { page_size, usable_bytes, page_count, .. } = self;
        move |page_number| {
            let mut page = vec![0; usable_bytes];
            if (1..=page_count).contains(&page_number.into()) {
                read_at(&mut page, u64::from(page_number - 1) * page_size)?;
            }
            Ok(page)
        }
    }

    /// `offset` is the start of a page. Ignores an incomplete last page. Returns whether a byte changed.
    pub fn erase_pages(&self, offset: u64, pages: &mut [u8]) -> bool {
        let mut is_changed = false;
        let page_numbers = offset / self.page_size + 1..=u32::MAX.into();
        for (number, page) in page_numbers.zip(pages.chunks_exact_mut(self.page_size as usize)) {
            let page = &mut page[..self.usable_bytes];
            is_changed |= if self.leaves.contains(number as u32) {
                erase_bytes(page)
            } else if self.trunks.contains(number as u32) {
                let used_bytes = 8 + 4 * read_u32(page, 4) as usize;
                page.get_mut(used_bytes..).is_some_and(erase_bytes)
            } else {
                (!self.may_begin_with_link(number, page)
                    || self.tree_search.found_pages.contains(number as u32))
                    && !self.is_pointer_map(number)
                    && erase_tree_page(number as u32, page)
            };
        }
        is_changed
    }

    /// Returns the offset of the pointer map entry that describes the page at `offset`.
    pub fn find_pointer_map_entry(&self, offset: u64) -> Option<u64> {
        let page_number = offset / self.page_size + 1;
        if !self.has_pointer_map || page_number < 2 {
            return None;
        }
        let map_number = self.get_pointer_map_number(page_number);
        Some((map_number - 1) * self.page_size + 5 * page_number.checked_sub(map_number + 1)?)
    }

    fn is_pointer_map(&self, page_number: u64) -> bool {
        self.has_pointer_map
            && page_number > 1
            && page_number == self.get_pointer_map_number(page_number)
    }

    fn get_pointer_map_number(&self, page_number: u64) -> u64 {
        let interval = self.usable_bytes as u64 / 5 + 1;
        let map_number = (page_number - 2) / interval * interval + 2;
        let is_lock_page = map_number == LOCK_BYTE_OFFSET / self.page_size + 1;
        map_number + u64::from(is_lock_page)
    }
}

/// Zeros the unallocated region and the freeblocks. Returns whether a byte changed.
fn erase_tree_page(page_number: u32, bytes: &mut [u8]) -> bool {
    let Some(page) = TreePage::parse(page_number, bytes) else { return false };
    let mut ranges = Vec::new();
    let result = page.visit_unused_ranges(|range| {
        if has_content(&bytes[range.clone()]) {
            ranges.push(range);
        }
    });
    let is_in_range = |offset| {
        let index = ranges.partition_point(|range| range.end <= offset);
        ranges.get(index).is_some_and(|range| range.contains(&offset))
    };
    if result.is_none() || ranges.is_empty() || page.list_cell_offsets().any(is_in_range) {
        return false;
    }
    ranges.into_iter().for_each(|range| bytes[range].fill(0));
    true
}
