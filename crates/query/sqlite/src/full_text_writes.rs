//! Detects a write to a full-text index from the pages that a client has written.
//!
//! Every change of such an index updates its list of segments. FTS3 and FTS4 store that list in the table
//! `%_segdir`, and FTS5 in the first rows of `%_data`. Either takes a few pages at any size of the index.

use pagefork_sqlite_format::header::{HEADER_BYTES, SqliteHeader};
use roaring::{RoaringBitmap, RoaringTreemap};

use crate::{SqlResult, coroutine, database_file::Transaction};

const MIN_PAGE_BYTES: u64 = 512;
const INTERIOR_TABLE_PAGE: u8 = 5;
const INTERIOR_HEADER_BYTES: usize = 12;
/// A key up to this value is one byte, and every other key begins with a greater byte.
const FTS5_STRUCTURE_ROWID: u8 = 10;

pub(crate) struct FullTextTable {
    pub name: String,
    /// Of `%_data` or `%_segdir`.
    pub root_page_number: u32,
    pub is_fts5: bool,
}

/// In units of SQLite's smallest page, because a transaction's dirty page can hold several of the file's pages.
#[derive(Default)]
pub(crate) struct WrittenRanges(RoaringTreemap);

impl WrittenRanges {
    pub fn add_write(&mut self, offset: u64, length: usize) {
        let end = offset + length as u64;
        self.0.insert_range(offset / MIN_PAGE_BYTES..end.div_ceil(MIN_PAGE_BYTES));
    }

    /// Each of `tables` must exist in the snapshot of `transaction`.
    pub fn find_written_table<'a>(
        &self,
        transaction: &mut Transaction,
        tables: &'a [FullTextTable],
    ) -> SqlResult<Option<&'a FullTextTable>> {
        let (mut header, mut snapshot_header) = ([0; HEADER_BYTES], [0; HEADER_BYTES]);
        transaction.read_at(&mut header, 0)?;
        transaction.read_snapshot_at(&mut snapshot_header, 0)?;
        let [page_size, snapshot_page_size] = [header, snapshot_header]
            .map(|bytes| SqliteHeader::parse(&bytes).ok().map(|header| header.get_page_size()));
        // Another page size rewrites every table.
        let Some(page_size) = page_size.filter(|_| page_size == snapshot_page_size) else {
            return Ok(tables.first());
        };
        let (mut page, mut visited_numbers) = (vec![0; page_size as usize], RoaringBitmap::new());
        for table in tables {
            let mut pending_numbers = vec![table.root_page_number];
            while let Some(page_number) = pending_numbers.pop() {
                coroutine::yield_if_due()?;
                let offset = u64::from(page_number.wrapping_sub(1)) * page_size;
                if self.0.contains(offset / MIN_PAGE_BYTES)
                    || offset >= transaction.get_size_bytes()
                {
                    return Ok(Some(table));
                }
                transaction.read_snapshot_at(&mut page, offset)?;
                let children = list_children(&page, table.is_fts5).into_iter().flatten();
                pending_numbers.extend(children.filter(|&number| visited_numbers.insert(number)));
            }
        }
        Ok(None)
    }
}

/// Returns the children that can hold a part of the list of segments, or `None` for a leaf or a corrupt page.
fn list_children(page: &[u8], is_fts5: bool) -> Option<Vec<u32>> {
    if page[0] != INTERIOR_TABLE_PAGE {
        return None;
    }
    let read_u16 =
        |offset| Some(usize::from(u16::from_be_bytes(*page.get(offset..)?.first_chunk()?)));
    let read_u32 = |offset| Some(u32::from_be_bytes(*page.get(offset..)?.first_chunk()?));
    let mut children = Vec::new();
    for cell_index in 0..read_u16(3)? {
        let cell_offset = read_u16(INTERIOR_HEADER_BYTES + 2 * cell_index)?;
        children.push(read_u32(cell_offset)?);
        if is_fts5 && *page.get(cell_offset + 4)? >= FTS5_STRUCTURE_ROWID {
            return Some(children);
        }
    }
    children.push(read_u32(8)?);
    Some(children)
}
