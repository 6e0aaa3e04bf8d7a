//! Parses B-tree pages: <https://sqlite.org/fileformat2.html#b_tree_pages>. A page can be any bytes.

use std::ops::Range;

use crate::{header::HEADER_BYTES, varint::split_varint};

const INDEX_INTERIOR_PAGE: u8 = 2;
const TABLE_INTERIOR_PAGE: u8 = 5;
const INDEX_LEAF_PAGE: u8 = 10;
const TABLE_LEAF_PAGE: u8 = 13;
/// An overflow page begins with the number of the next one, which is 0 in the last.
pub const LINK_BYTES: usize = 4;
/// From this size on, the first four bytes of a B-tree page can also be the link of an overflow page.
pub(crate) const MIN_AMBIGUOUS_PAGE_COUNT: u64 = (INDEX_INTERIOR_PAGE as u64) << 24;
/// A cell is never smaller, so that it can become a freeblock.
const FREEBLOCK_HEADER_BYTES: usize = 4;

#[derive(Clone, Copy)]
pub struct TreePage<'a> {
    bytes: &'a [u8],
    header_offset: usize,
}

#[derive(Default)]
pub struct Cell<'a> {
    pub(crate) left_child: u32,
    pub rowid: Option<i64>,
    pub local_payload: &'a [u8],
    /// The size of the payload after `local_payload`.
    pub overflow_bytes: u32,
    pub first_overflow_page: u32,
    encoded_bytes: usize,
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}

pub fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

impl<'a> TreePage<'a> {
    /// `bytes` excludes the page's reserved bytes. Checks only the page's type.
    pub fn parse(page_number: u32, bytes: &'a [u8]) -> Option<Self> {
        let page = Self { bytes, header_offset: if page_number == 1 { HEADER_BYTES } else { 0 } };
        (page.is_interior() || matches!(page.get_type(), INDEX_LEAF_PAGE | TABLE_LEAF_PAGE))
            .then_some(page)
    }

    fn get_type(self) -> u8 {
        self.bytes[self.header_offset]
    }

    pub fn is_interior(self) -> bool {
        matches!(self.get_type(), INDEX_INTERIOR_PAGE | TABLE_INTERIOR_PAGE)
    }

    pub(crate) fn has_rowids(self) -> bool {
        matches!(self.get_type(), TABLE_INTERIOR_PAGE | TABLE_LEAF_PAGE)
    }

    fn read_header_field(self, offset: usize) -> usize {
        read_u16(self.bytes, self.header_offset + offset).unwrap_or_default()
    }

    fn get_pointer_range(self) -> Range<usize> {
        let start = self.header_offset + if self.is_interior() { 12 } else { 8 };
        start..start + 2 * self.read_header_field(3)
    }

    pub(crate) fn list_cell_offsets(self) -> impl Iterator<Item = usize> {
        self.get_pointer_range().step_by(2).map_while(move |offset| read_u16(self.bytes, offset))
    }

    /// Stops at a malformed cell.
    pub fn list_cells(self) -> impl Iterator<Item = Cell<'a>> {
        self.list_cell_offsets().map_while(move |offset| self.parse_cell(offset))
    }

    /// The page must be an interior one.
    pub fn list_children(self) -> impl Iterator<Item = u32> {
        let right_child = read_u32(self.bytes, self.header_offset + 8);
        self.list_cells().map(|cell| cell.left_child).chain(right_child)
    }

    fn parse_cell(self, offset: usize) -> Option<Cell<'a>> {
        let (mut cell, mut payload_bytes) = (Cell::default(), 0);
        let mut remainder = self.bytes.get(offset..)?;
        if self.is_interior() {
            (cell.left_child, remainder) = (read_u32(remainder, 0)?, &remainder[LINK_BYTES..]);
        }
        if self.get_type() != TABLE_INTERIOR_PAGE {
            (payload_bytes, remainder) = split_varint(remainder)?;
        }
        if self.has_rowids() {
            let (rowid, payload) = split_varint(remainder)?;
            (cell.rowid, remainder) = (Some(rowid as i64), payload);
        }
        let payload_bytes = u32::try_from(payload_bytes).ok()? as usize;
        (cell.local_payload, remainder) =
            remainder.split_at_checked(self.compute_local_bytes(payload_bytes))?;
        cell.overflow_bytes = (payload_bytes - cell.local_payload.len()) as u32;
        if cell.overflow_bytes > 0 {
            cell.first_overflow_page = read_u32(remainder, 0)?;
            remainder = &remainder[LINK_BYTES..];
        }
        cell.encoded_bytes = self.bytes.len() - offset - remainder.len();
        Some(cell)
    }

    fn compute_local_bytes(self, payload_bytes: usize) -> usize {
        let usable_bytes = self.bytes.len();
        let get_limit = |fraction: usize| (usable_bytes - 12) * fraction / 255 - 23;
        let max_bytes =
            if self.get_type() == TABLE_LEAF_PAGE { usable_bytes - 35 } else { get_limit(64) };
        if payload_bytes <= max_bytes {
            return payload_bytes;
        }
        let min_bytes = get_limit(32);
        let local_bytes = min_bytes + (payload_bytes - min_bytes) % (usable_bytes - LINK_BYTES);
        if local_bytes <= max_bytes { local_bytes } else { min_bytes }
    }

    /// Passes the unallocated region, and then each freeblock without its header, to `visit_range`. Returns
    /// `None` if they overlap or exceed the page.
    pub(crate) fn visit_unused_ranges(
        self,
        mut visit_range: impl FnMut(Range<usize>),
    ) -> Option<()> {
        let content_start = Some(self.read_header_field(5)).filter(|&it| it > 0).unwrap_or(65_536);
        let mut range = self.get_pointer_range().end..content_start;
        let mut next_freeblock = self.read_header_field(1);
        loop {
            self.bytes.get(range.clone())?;
            visit_range(range.clone());
            match next_freeblock {
                0 => return Some(()),
                offset if offset < range.end => return None,
                offset => {
                    let end = offset + read_u16(self.bytes, offset + 2)?;
                    range = offset + FREEBLOCK_HEADER_BYTES..end;
                    next_freeblock = read_u16(self.bytes, offset)?;
                }
            }
        }
    }

    /// Returns whether the sizes of the page's parts add up to its own, as in each page that SQLite writes.
    pub fn is_consistent(self) -> bool {
        let fragment_bytes = usize::from(self.bytes[self.header_offset + 7]);
        // The unallocated region has no header.
        let mut total_bytes =
            self.get_pointer_range().end + fragment_bytes - FREEBLOCK_HEADER_BYTES;
        let add_range = |range: Range<usize>| total_bytes += FREEBLOCK_HEADER_BYTES + range.len();
        let cell_sizes =
            self.list_cells().map(|cell| cell.encoded_bytes.max(FREEBLOCK_HEADER_BYTES));
        self.visit_unused_ranges(add_range).is_some()
            && total_bytes + cell_sizes.sum::<usize>() == self.bytes.len()
    }
}
