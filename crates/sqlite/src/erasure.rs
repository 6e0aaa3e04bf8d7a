//! Zeros the free space of the pages that a transaction has written, just before its commit. Until then
//! the file's page size is not known, because `VACUUM` can change it.
//!
//! `secure_delete` is not enough: it misses the copies that moving a row between pages leaves behind,
//! and the free pages that a rolled-back statement has filled. Also, the SQLite of an extension's host
//! may run without it.

use pagefork_types::{
    PageNumber,
    sqlite_free_space::FreeSpace,
    sqlite_header::{HEADER_BYTES, SqliteHeader},
};
use roaring::RoaringBitmap;

use crate::{SqlResult, coroutine, database_file::Transaction};

/// With `base`, also erases the pages that the transaction has added to that freelist.
pub(crate) fn erase_free_space(
    transaction: &mut Transaction,
    base: Option<&FreeSpace>,
) -> SqlResult<()> {
    if transaction.dirty_pages.is_empty() {
        return Ok(());
    }
    let stored_page_size = transaction.get_page_size() as u64;
    // SQLite adds pages only to the first trunk, and takes them from it, so a new or written leaf
    // follows no unwritten trunk.
    let is_written = |transaction: &Transaction, offset: u64| {
        let page_number = (offset / stored_page_size) as PageNumber;
        transaction.dirty_pages.contains_page(page_number)
    };
    let Some(mut free_space) = read_free_space(transaction, is_written)? else { return Ok(()) };
    let page_size = free_space.get_page_size() as u64;
    let get_offset = |page_number| u64::from(page_number) * stored_page_size;
    // The file's pages that are not within one dirty page.
    let mut other_indexes = RoaringBitmap::new();
    let mut add_offset = |offset| _ = other_indexes.insert((offset / page_size) as u32);
    if let Some(base) = base {
        free_space.list_freed_offsets(base).for_each(&mut add_offset);
    }
    // The exception is auto-vacuum, which takes a specific page from any trunk.
    if free_space.has_pointer_map() {
        read_trunks(transaction, &mut free_space, |_, _| true)?;
    }
    if page_size <= stored_page_size {
        let erase = |number, page: &mut [u8]| free_space.erase_pages(get_offset(number), page);
        transaction.dirty_pages.modify_pages(erase)?;
    } else {
        transaction.dirty_pages.list_page_numbers().map(get_offset).for_each(add_offset);
    }
    let (mut page, page_count) = (Vec::new(), transaction.get_size_bytes() / page_size);
    for index in other_indexes.into_iter().map(u64::from).filter(|&index| index < page_count) {
        coroutine::yield_if_due()?;
        page.resize(page_size as usize, 0);
        transaction.read_at(&mut page, index * page_size)?;
        if free_space.erase_pages(index * page_size, &mut page) {
            transaction.write_at(&page, index * page_size)?;
        }
    }
    Ok(())
}

/// Follows the freelist while `should_read_trunk` accepts the offset of its next trunk. Returns `None`
/// if the file has no header.
pub(crate) fn read_free_space(
    transaction: &mut Transaction,
    should_read_trunk: impl FnMut(&Transaction, u64) -> bool,
) -> SqlResult<Option<FreeSpace>> {
    let mut header = [0; HEADER_BYTES];
    transaction.read_at(&mut header, 0)?;
    let Ok(header) = SqliteHeader::parse(&header) else { return Ok(None) };
    let mut free_space = FreeSpace::new(&header, transaction.get_size_bytes());
    read_trunks(transaction, &mut free_space, should_read_trunk)?;
    Ok(Some(free_space))
}

fn read_trunks(
    transaction: &mut Transaction,
    free_space: &mut FreeSpace,
    mut should_read_trunk: impl FnMut(&Transaction, u64) -> bool,
) -> SqlResult<()> {
    while let Some(offset) = free_space.get_next_trunk_offset()
        && should_read_trunk(transaction, offset)
    {
        let mut page = vec![0; free_space.get_page_size()];
        transaction.read_at(&mut page, offset)?;
        free_space.add_trunk(&page);
    }
    Ok(())
}
