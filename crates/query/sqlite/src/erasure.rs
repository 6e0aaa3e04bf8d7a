//! Zeros the free space of the pages that a transaction has written, just before its commit. Until then
//! the file's page size is not known, because `VACUUM` can change it.
//!
//! `secure_delete` is not enough: it misses the copies that moving a row between pages leaves behind,
//! and the free pages that a rolled-back statement has filled, which can become overflow pages. Also, the SQLite of an extension's host
//! may run without it.

use std::cell::Cell;

use pagefork_sqlite_format::free_space::FreeSpace;
use pagefork_types::PageNumber;
use roaring::RoaringBitmap;

use crate::{
    OverflowScan, SqlResult, coroutine, database_file::Transaction,
    overflow_scan::may_be_last_overflow_page,
};

/// The type of a free page's pointer map entry.
const PTRMAP_FREEPAGE: u8 = 2;

/// With `base`, also erases the pages that the transaction has added to that freelist.
pub(crate) fn erase_free_space(
    transaction: &mut Transaction,
    base: Option<&FreeSpace>,
) -> SqlResult<()> {
    if transaction.dirty_pages.is_empty() {
        return Ok(());
    }
    let stored_page_size = transaction.get_page_size() as u64;
    // The rest of the last stored page can hold pages of an undone statement. Their cells are not live, and
    // their overflow pages may belong to other rows.
    let size_bytes = transaction.read_database_size()?;
    if !size_bytes.is_multiple_of(stored_page_size) && is_written(transaction, size_bytes) {
        let tail = vec![0; (size_bytes.next_multiple_of(stored_page_size) - size_bytes) as usize];
        transaction.write_at(&tail, size_bytes)?;
    }
    // SQLite adds pages only to the first trunk, and takes them from it, so a new or written leaf
    // follows no unwritten trunk.
    let Some(mut free_space) = read_free_space(transaction, is_written)? else { return Ok(()) };
    let page_size = free_space.get_page_size() as u64;
    let get_offset = |page_number| u64::from(page_number) * stored_page_size;
    let get_index = |offset: u64| (offset / page_size) as u32;
    // The file's pages that are not within one dirty page.
    let mut other_indexes = RoaringBitmap::new();
    if let Some(base) = base {
        other_indexes.extend(free_space.list_freed_offsets(base).map(get_index));
    }
    let mut written_indexes = RoaringBitmap::new();
    for offset in transaction.dirty_pages.list_page_numbers().map(get_offset) {
        written_indexes.insert_range(get_index(offset)..=get_index(offset + stored_page_size - 1));
    }
    written_indexes.remove_range(get_index(size_bytes)..);
    let mut free_indexes = RoaringBitmap::from_iter(free_space.list_free_offsets().map(get_index));
    // The exception is auto-vacuum, which takes a specific page from any trunk.
    if has_changed_free_page(transaction, &free_space, &written_indexes - &free_indexes)? {
        read_trunks(transaction, &mut free_space, |_, _| true)?;
        free_indexes.extend(free_space.list_free_offsets().map(get_index));
    }
    if free_space.has_ambiguous_pages() {
        for index in &written_indexes - &free_indexes {
            free_space.classify_page(u64::from(index) * page_size, create_reader(transaction))?;
        }
    }
    let candidate_indexes = (free_indexes & &written_indexes) - &other_indexes;
    let retained_indexes = find_possibly_live_pages(transaction, &free_space, candidate_indexes)?;
    let has_overflow_page = Cell::new(false);
    if page_size <= stored_page_size {
        let erase = |number, stored_page: &mut [u8]| {
            let offsets = (get_offset(number)..).step_by(page_size as usize);
            let mut is_changed = false;
            for (offset, page) in offsets.zip(stored_page.chunks_exact_mut(page_size as usize)) {
                is_changed |= !retained_indexes.contains(get_index(offset))
                    && free_space.erase_pages(offset, page);
                has_overflow_page.update(|flag| flag || may_be_last_overflow_page(page));
            }
            is_changed
        };
        transaction.dirty_pages.modify_pages(erase)?;
    } else {
        other_indexes |= &written_indexes - retained_indexes;
    }
    let (mut page, page_count) = (Vec::new(), size_bytes / page_size);
    for index in other_indexes.into_iter().map(u64::from).filter(|&index| index < page_count) {
        coroutine::yield_if_due()?;
        page.resize(page_size as usize, 0);
        transaction.read_at(&mut page, index * page_size)?;
        if free_space.erase_pages(index * page_size, &mut page) {
            transaction.write_at(&page, index * page_size)?;
        }
        has_overflow_page.update(|flag| flag || may_be_last_overflow_page(&page));
    }
    if has_overflow_page.get() {
        erase_overflow_tails(transaction, &mut free_space, &written_indexes)?;
    }
    Ok(())
}

pub(crate) fn create_reader(
    transaction: &mut Transaction,
) -> impl FnMut(&mut [u8], u64) -> SqlResult<()> {
    |buffer, offset| {
        coroutine::yield_if_due()?;
        transaction.read_at(buffer, offset)
    }
}

/// Zeros the unused end of each written last overflow page.
fn erase_overflow_tails(
    transaction: &mut Transaction,
    free_space: &mut FreeSpace,
    written_indexes: &RoaringBitmap,
) -> SqlResult<()> {
    if find_written_tails(transaction, free_space, written_indexes)?
        .is_some_and(|tails| tails.is_empty())
    {
        return Ok(());
    }
    // A free page can keep cells whose overflow pages now belong to another row.
    read_trunks(transaction, free_space, |_, _| true)?;
    if free_space.has_whole_freelist() {
        let tails = find_written_tails(transaction, free_space, written_indexes)?;
        for (offset, length) in tails.unwrap_or_default() {
            coroutine::yield_if_due()?;
            transaction.write_at(&vec![0; length], offset)?;
        }
    }
    Ok(())
}

/// Returns the offsets and lengths of the nonzero tails of the rows whose pages were all written, or `None`
/// if two rows share a page.
fn find_written_tails(
    transaction: &mut Transaction,
    free_space: &FreeSpace,
    written_indexes: &RoaringBitmap,
) -> SqlResult<Option<Vec<(u64, usize)>>> {
    let Some(header) = transaction.read_header()? else { return Ok(None) };
    let page_size = header.get_page_size();
    let mut scan = OverflowScan::new(&header, transaction.read_database_size()?);
    let free_indexes = free_space.list_free_offsets().map(|offset| (offset / page_size) as u32);
    let live_indexes = written_indexes - RoaringBitmap::from_iter(free_indexes);
    let mut read_page = |index: u32| -> SqlResult<_> {
        coroutine::yield_if_due()?;
        let mut page = vec![0; page_size as usize];
        transaction.read_at(&mut page, u64::from(index) * page_size)?;
        Ok(page)
    };
    let (mut tails, mut visited_indexes, mut has_shared_page) =
        (Vec::new(), RoaringBitmap::new(), false);
    for index in live_indexes.iter().filter(|index| !free_space.is_outside_trees(index + 1)) {
        for row in scan.list_long_rows(index + 1, &read_page(index)?) {
            let read_overflow_page = |page_number: u32| {
                let index =
                    page_number.checked_sub(1).filter(|&index| live_indexes.contains(index));
                has_shared_page |= index.is_some_and(|index| !visited_indexes.insert(index));
                index.filter(|_| !has_shared_page).map(&mut read_page).transpose()
            };
            tails.extend(scan.read_stale_tail(&row, read_overflow_page)?);
        }
    }
    Ok((!has_shared_page).then_some(tails))
}

fn is_written(transaction: &Transaction, offset: u64) -> bool {
    let page_number = (offset / transaction.get_page_size() as u64) as PageNumber;
    transaction.dirty_pages.contains_page(page_number)
}

/// Returns whether one of the pages at `indexes` has changed, although the pointer map marks it as free.
/// Allocating a page writes its entry, so an unwritten map page describes no rolled-back allocation.
fn has_changed_free_page(
    transaction: &mut Transaction,
    free_space: &FreeSpace,
    indexes: RoaringBitmap,
) -> SqlResult<bool> {
    let page_size = free_space.get_page_size();
    for offset in indexes.iter().map(|index| u64::from(index) * page_size as u64) {
        let mut entry_type = [0];
        if let Some(entry_offset) = free_space.find_pointer_map_entry(offset)
            && is_written(transaction, entry_offset)
        {
            coroutine::yield_if_due()?;
            transaction.read_at(&mut entry_type, entry_offset)?;
        }
        if entry_type == [PTRMAP_FREEPAGE] {
            // A dirty page can contain several of the file's pages.
            let (mut page, mut snapshot_page) = (vec![0; page_size], vec![0; page_size]);
            transaction.read_at(&mut page, offset)?;
            transaction.read_snapshot_at(&mut snapshot_page, offset)?;
            if page != snapshot_page {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Returns those of the free pages at `indexes` that have content both before and after the transaction.
/// A page that a rollback returns to the freelist was zeros before, whereas a corrupt freelist can
/// reference a page with rows.
fn find_possibly_live_pages(
    transaction: &mut Transaction,
    free_space: &FreeSpace,
    indexes: RoaringBitmap,
) -> SqlResult<RoaringBitmap> {
    let (mut page, mut live_indexes) = (Vec::new(), RoaringBitmap::new());
    for index in indexes {
        coroutine::yield_if_due()?;
        page.resize(free_space.get_page_size(), 0);
        let offset = u64::from(index) * page.len() as u64;
        transaction.read_at(&mut page, offset)?;
        if free_space.erase_pages(offset, &mut page) {
            transaction.read_snapshot_at(&mut page, offset)?;
            if free_space.erase_pages(offset, &mut page) {
                live_indexes.insert(index);
            }
        }
    }
    Ok(live_indexes)
}

/// Extends `base`, which has the first trunk of the snapshot's freelist, by each next one that the
/// transaction has written. Their leaves are not newly freed pages. Returns `None` if that freelist is
/// inconsistent, because its leaves are then unknown, and may hold rows.
pub(crate) fn read_base_free_space(
    transaction: &mut Transaction,
    mut base: FreeSpace,
) -> SqlResult<Option<FreeSpace>> {
    let mut page = vec![0; base.get_page_size()];
    while let Some(offset) = base.get_next_trunk_offset()
        && is_written(transaction, offset)
    {
        coroutine::yield_if_due()?;
        transaction.read_snapshot_at(&mut page, offset)?;
        base.add_trunk(&page);
    }
    Ok((base.has_whole_freelist() || base.get_next_trunk_offset().is_some()).then_some(base))
}

/// Follows the freelist while `should_read_trunk` accepts the offset of its next trunk. Returns `None`
/// if the file has no header.
pub(crate) fn read_free_space(
    transaction: &mut Transaction,
    should_read_trunk: impl FnMut(&Transaction, u64) -> bool,
) -> SqlResult<Option<FreeSpace>> {
    let Some(header) = transaction.read_header()? else { return Ok(None) };
    let mut free_space = FreeSpace::new(&header, transaction.read_database_size()?);
    read_trunks(transaction, &mut free_space, should_read_trunk)?;
    Ok(Some(free_space))
}

pub(crate) fn read_trunks(
    transaction: &mut Transaction,
    free_space: &mut FreeSpace,
    mut should_read_trunk: impl FnMut(&Transaction, u64) -> bool,
) -> SqlResult<()> {
    while let Some(offset) = free_space.get_next_trunk_offset()
        && should_read_trunk(transaction, offset)
    {
        coroutine::yield_if_due()?;
        let mut page = vec![0; free_space.get_page_size()];
        transaction.read_at(&mut page, offset)?;
        free_space.add_trunk(&page);
    }
    Ok(())
}
