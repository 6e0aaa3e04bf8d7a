//! Zeros the free space of the pages that a transaction has written, just before its commit.
//!
//! `secure_delete` is not enough: it misses the copies that moving a row between pages leaves behind,
//! and the SQLite of an extension's host may run without it.

use pagefork_types::{
    sqlite_free_space::FreeSpace,
    sqlite_header::{HEADER_BYTES, SqliteHeader},
};
use roaring::RoaringBitmap;

use crate::{SqlResult, coroutine, database_file::Transaction};

/// The page size of a file is known only at the commit, because `VACUUM` can change it.
const BLOCK_BYTES: u64 = 4096;

#[derive(Default)]
pub(crate) struct WrittenBlocks(RoaringBitmap);

impl WrittenBlocks {
    pub fn add_write(&mut self, offset: u64, length: usize) {
        let end = (offset + length as u64).div_ceil(BLOCK_BYTES);
        self.0.extend((offset / BLOCK_BYTES..end).map(|index| index as u32));
    }

    /// With `base`, also erases the pages that the transaction has added to that freelist.
    pub fn erase_free_space(
        mut self,
        transaction: &mut Transaction,
        base: Option<&FreeSpace>,
    ) -> SqlResult<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        // SQLite adds pages only to the first trunk, so a new leaf follows no unwritten trunk.
        let is_written = |offset| base.is_some() && self.0.contains((offset / BLOCK_BYTES) as u32);
        let Some(mut free_space) = read_free_space(transaction, is_written)? else { return Ok(()) };
        let page_size = free_space.get_page_size();
        if let Some(base) = base {
            free_space.exclude_leaves(base);
            free_space.list_free_offsets().for_each(|offset| self.add_write(offset, page_size));
        }
        let mut buffer = vec![0; page_size.max(BLOCK_BYTES as usize)];
        let (unit_bytes, mut end) = (buffer.len() as u64, 0);
        for index in self.0 {
            let offset = u64::from(index) * BLOCK_BYTES / unit_bytes * unit_bytes;
            if (end..transaction.get_size_bytes()).contains(&offset) {
                coroutine::yield_if_due()?;
                end = transaction.get_size_bytes().min(offset + unit_bytes);
                let pages = &mut buffer[..(end - offset) as usize];
                transaction.read_at(pages, offset)?;
                if free_space.erase_pages(offset, pages) {
                    transaction.write_at(pages, offset)?;
                }
            }
        }
        Ok(())
    }
}

/// Follows the freelist while `should_read_trunk` accepts the offset of its next trunk. Returns `None`
/// if the file has no header.
pub(crate) fn read_free_space(
    transaction: &mut Transaction,
    mut should_read_trunk: impl FnMut(u64) -> bool,
) -> SqlResult<Option<FreeSpace>> {
    let mut header = [0; HEADER_BYTES];
    transaction.read_at(&mut header, 0)?;
    let Ok(header) = SqliteHeader::parse(&header) else { return Ok(None) };
    let mut free_space = FreeSpace::new(&header, transaction.get_size_bytes());
    while let Some(offset) = free_space.get_next_trunk_offset().filter(|&it| should_read_trunk(it))
    {
        let mut page = vec![0; free_space.get_page_size()];
        transaction.read_at(&mut page, offset)?;
        free_space.add_trunk(&page);
    }
    Ok(Some(free_space))
}
