//! Zeros the parts of a SQLite file that hold no data, and so may hold deleted rows:
//! <https://sqlite.org/fileformat2.html>. See journal/decisions/sqlite-deleted-rows.md.
//!
//! The file can be any bytes. A page or a freelist that contradicts itself is left as it is.

use std::ops::Range;

use pagefork_types::{Result, ensure};
use roaring::RoaringBitmap;

use crate::header::{HEADER_BYTES, SqliteHeader};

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

fn read_u16(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(*bytes[offset..].first_chunk().expect("a page has at least 512 bytes"))
}

/// Returns whether any byte was not zero.
fn erase_bytes(bytes: &mut [u8]) -> bool {
    let has_content = has_content(bytes);
    if has_content {
        bytes.fill(0);
    }
    has_content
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
            } else if number == 1 {
                erase_tree_page(page, HEADER_BYTES)
            } else {
                // Overflow and trunk pages begin with a page number, and a B-tree page with its type.
                u64::from(read_u32(page, 0)) > self.page_count
                    && !self.is_pointer_map(number)
                    && erase_tree_page(page, 0)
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

    /// `page_number` is at least 2.
    fn is_pointer_map(&self, page_number: u64) -> bool {
        self.has_pointer_map && page_number == self.get_pointer_map_number(page_number)
    }

    fn get_pointer_map_number(&self, page_number: u64) -> u64 {
        let interval = self.usable_bytes as u64 / 5 + 1;
        let map_number = (page_number - 2) / interval * interval + 2;
        let is_lock_page = map_number == LOCK_BYTE_OFFSET / self.page_size + 1;
        map_number + u64::from(is_lock_page)
    }
}

/// Returns whether a byte changed. `start` is the offset of the B-tree header.
fn erase_tree_page(page: &mut [u8], start: usize) -> bool {
    let ranges = find_stale_ranges(page, start).unwrap_or_default();
    ranges.iter().for_each(|range| page[range.clone()].fill(0));
    !ranges.is_empty()
}

/// Returns those of the unallocated region and the freeblocks that are not all zeros.
fn find_stale_ranges(page: &[u8], start: usize) -> Option<Vec<Range<usize>>> {
    let pointers_start = match page[start] {
        2 | 5 => start + 12,
        10 | 13 => start + 8,
        _ => return None,
    };
    let pointers_end = pointers_start + 2 * read_u16(page, start + 3)?;
    let content_start = Some(read_u16(page, start + 5)?).filter(|&it| it > 0).unwrap_or(65_536);
    let (mut range, mut next_freeblock) = (pointers_end..content_start, read_u16(page, start + 1)?);
    let mut ranges = Vec::new();
    loop {
        if has_content(page.get(range.clone())?) {
            ranges.push(range.clone());
        }
        match next_freeblock {
            0 => break,
            offset if offset < range.end => return None,
            offset => {
                range = offset + 4..offset + read_u16(page, offset + 2)?;
                next_freeblock = read_u16(page, offset)?;
            }
        }
    }
    let is_in_range = |offset| {
        let index = ranges.partition_point(|range| range.end <= offset);
        ranges.get(index).is_some_and(|range| range.contains(&offset))
    };
    let mut cell_offsets =
        (pointers_start..pointers_end).step_by(2).filter_map(|offset| read_u16(page, offset));
    (ranges.is_empty() || !cell_offsets.any(is_in_range)).then_some(ranges)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether a stale byte of an interior index page is erased in a file of `page_count` pages.
    fn erase_interior_index_page(page_count: u64) -> bool {
        let mut page = [0; 512];
        // The header with right child 4, and the pointer to one cell with left child 3.
        page[..14].copy_from_slice(&[2, 0, 0, 0, 1, 1, 248, 0, 0, 0, 0, 4, 1, 248]);
        page[504..].copy_from_slice(&[0, 0, 0, 3, 3, 3, 9, 9]);
        page[100] = b'x';
        let free_space =
            FreeSpace { page_size: 512, usable_bytes: 512, page_count, ..FreeSpace::default() };
        free_space.erase_pages(512, &mut page);
        page[100] == 0
    }

    #[test]
    fn erase_interior_index_page_below_ambiguous_page_count() {
        assert!(erase_interior_index_page((1 << 25) - 1));
    }

    /// An open bug: see journal/bugs/sqlite/suspected-sqlite-bugs.md.
    #[test]
    #[should_panic(expected = "the interior index page keeps its stale byte")]
    fn expect_failure_to_erase_interior_index_page_of_large_file() {
        assert!(erase_interior_index_page(1 << 25), "the interior index page keeps its stale byte");
    }
}
