//! Maps the changed pages of a SQLite file to the rowids that they hold.
//!
//! Invariant: a row that differs is in one of the ranges. Its leaf has changed, or has entered or left the file's
//! pages in use, unless only an overflow page has changed. Then there is no result.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use tokio::try_join;

use super::pages::{INDEX_INTERIOR, INDEX_LEAF, PageReader, Snapshot, TABLE_LEAF, read_u32};

/// Bounds the pages in memory.
const MAX_CHANGED_PAGE_COUNT: usize = 32_768;

#[derive(Default)]
pub(crate) struct ChangedRowids {
    /// The first and last rowids of disjoint ranges.
    pub ranges_by_root: HashMap<u32, Vec<[i64; 2]>>,
    /// Whether a page of an index or of a `WITHOUT ROWID` table has changed.
    pub has_index_page: bool,
}

/// `page_indexes` count from 0. Returns `None` if the tables must be compared in full.
pub(crate) async fn find_changed_rowids(
    [base, head]: [Snapshot<'_>; 2],
    page_indexes: &[u32],
    root_pages: Vec<u32>,
) -> Result<Option<ChangedRowids>> {
    let (Some(mut base), Some(mut head)) =
        try_join!(PageReader::open_snapshot(base), PageReader::open_snapshot(head))?
    else {
        return Ok(None);
    };
    let resized_range =
        base.page_count.min(head.page_count) + 1..=base.page_count.max(head.page_count);
    let mut page_numbers = BTreeSet::from_iter(page_indexes.iter().map(|index| index + 1));
    page_numbers.extend(resized_range.take(MAX_CHANGED_PAGE_COUNT + 1));
    page_numbers.extend(base.free_pages.symmetric_difference(&head.free_pages));
    if page_numbers.len() > MAX_CHANGED_PAGE_COUNT {
        return Ok(None);
    }
    let ((mut changes, _), (head_changes, overflow_chains)) = try_join!(
        inspect_pages(&mut base, &page_numbers, root_pages.clone()),
        inspect_pages(&mut head, &page_numbers, root_pages)
    )?;
    if has_other_overflow_change([&mut base, &mut head], &page_numbers, overflow_chains).await? {
        return Ok(None);
    }
    changes.has_index_page |= head_changes.has_index_page;
    for (root_page, ranges) in head_changes.ranges_by_root {
        changes.ranges_by_root.entry(root_page).or_default().extend(ranges);
    }
    changes.ranges_by_root.values_mut().for_each(merge_ranges);
    Ok(Some(changes))
}

/// Returns the rowids of one side, and the first overflow page of each of those rows that has one.
async fn inspect_pages(
    reader: &mut PageReader<'_>,
    page_numbers: &BTreeSet<u32>,
    mut root_pages: Vec<u32>,
) -> Result<(ChangedRowids, Vec<u32>)> {
    reader.prefetch_pages(page_numbers.iter().chain(&root_pages).copied()).await?;
    let (mut changes, mut overflow_chains) = (ChangedRowids::default(), Vec::new());
    for &page_number in page_numbers {
        if !reader.is_in_use(page_number) {
            continue;
        }
        let page_type = reader.read_page(page_number).await?[0];
        changes.has_index_page |= matches!(page_type, INDEX_INTERIOR | INDEX_LEAF);
        if page_type != TABLE_LEAF {
            continue;
        }
        let cells = reader.list_leaf_cells(page_number).await?;
        let Some((first_cell, last_cell)) = cells.first().zip(cells.last()) else { continue };
        overflow_chains.extend(
            cells.iter().map(|cell| cell.first_overflow_page).filter(|&number| number != 0),
        );
        for index in 0..root_pages.len() {
            if reader.find_leaf(root_pages[index], first_cell.rowid).await? == page_number {
                let ranges = changes.ranges_by_root.entry(root_pages[index]).or_default();
                ranges.push([first_cell.rowid, last_cell.rowid]);
                // The next leaf probably belongs to the same table.
                root_pages[..=index].rotate_right(1);
                break;
            }
        }
    }
    Ok((changes, overflow_chains))
}

/// Returns whether an overflow page of both sides differs, and is in none of the head's `overflow_chains`.
async fn has_other_overflow_change(
    [base, head]: [&mut PageReader<'_>; 2],
    page_numbers: &BTreeSet<u32>,
    overflow_chains: Vec<u32>,
) -> Result<bool> {
    let mut changed_pages = BTreeSet::new();
    for &number in page_numbers {
        if base.is_in_use(number) && head.is_in_use(number) {
            let (base_page, head_page) =
                (base.read_page(number).await?, head.read_page(number).await?);
            if base_page[0].max(head_page[0]) < INDEX_INTERIOR && base_page != head_page {
                changed_pages.insert(number);
            }
        }
    }
    let mut visited_pages = BTreeSet::new();
    for mut page_number in overflow_chains {
        while page_number != 0 && !changed_pages.is_empty() && visited_pages.insert(page_number) {
            changed_pages.remove(&page_number);
            page_number = read_u32(head.read_page(page_number).await?, 0)?;
        }
    }
    Ok(!changed_pages.is_empty())
}

fn merge_ranges(ranges: &mut Vec<[i64; 2]>) {
    ranges.sort_unstable();
    ranges.dedup_by(|&mut [first_rowid, last_rowid], [_, previous_last_rowid]| {
        let overlaps = first_rowid <= *previous_last_rowid;
        if overlaps {
            *previous_last_rowid = last_rowid.max(*previous_last_rowid);
        }
        overlaps
    });
}
