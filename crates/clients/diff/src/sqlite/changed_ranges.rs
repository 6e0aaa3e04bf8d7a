//! Finds the rowids of a table that can differ between two positions. See journal/decisions/branch-diff.md.
//!
//! A subtree of the base is *intact* if none of its pages, overflow pages included, is among the changed pages. It then
//! has the same rows in the branch. So the rows of an intact subtree are skipped if the same table reaches it on both
//! sides. Nothing is assumed about the other pages: SQLite can move a page to another table without changing it.

use std::{
    collections::{BTreeSet, HashSet},
    ops::RangeInclusive,
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_sqlite_format::{free_space::FreeSpace, tree_page::TreePage};
use tokio::try_join;

use super::database_file::{DatabaseFile, PageSource};
use crate::comparison::Table;

const CONCURRENT_READ_COUNT: usize = 16;
/// SQLite treats a deeper tree as corrupt.
const MAX_TREE_HEIGHT: u32 = 20;
/// Keeps the statements that list the ranges short.
const MAX_RANGE_COUNT: usize = 5000;
/// The subtrees that one comparison holds, at 32 bytes each.
const MAX_SUBTREE_COUNT: usize = 1 << 20;

/// Ascending and disjoint.
pub(super) type RowidRanges = Vec<RangeInclusive<i64>>;

#[derive(Clone)]
struct Subtree {
    page_number: u32,
    /// Unused in a `WITHOUT ROWID` table.
    rowids: RangeInclusive<i64>,
}

pub(super) struct PageChanges<'a> {
    files: [DatabaseFile<'a>; 2],
    /// The changed B-tree pages of the base. One of them begins the chain of each changed overflow page.
    tree_pages: HashSet<u32>,
    /// A rowid of each one that belongs to a table with rowids. A search for it in that table passes through the page.
    rowids: BTreeSet<i64>,
}

impl<'a> PageChanges<'a> {
    /// Fails if a change cannot be attributed to a B-tree page, as when only an overflow page was written.
    pub async fn read(sources: [PageSource<'a>; 2], stored_page_numbers: &[u32]) -> Result<Self> {
        let (base, head) =
            try_join!(DatabaseFile::open(sources[0]), DatabaseFile::open(sources[1]))?;
        ensure!(base.has_same_layout(&head), "the page sizes differ");
        let size_bytes = base.header.get_size_bytes().context("the header has no size")?;
        let mut free_space = FreeSpace::new(&base.header, size_bytes);
        ensure!(!free_space.has_ambiguous_pages(), "an overflow page can look like a B-tree page");
        while let Some(offset) = free_space.get_next_trunk_offset() {
            free_space.add_trunk(&base.read_page(base.find_page_number(offset) as u32).await?);
        }
        ensure!(free_space.has_whole_freelist(), "the freelist is corrupt");
        let page_numbers: BTreeSet<u32> = (stored_page_numbers.iter())
            .flat_map(|&number| base.list_overlapping_pages(number))
            .filter(|&number| free_space.is_tree_or_overflow_page(number))
            .map(|number| number as u32)
            .collect();

        let (mut tree_pages, mut rowids) = (HashSet::new(), BTreeSet::new());
        let (mut overflow_pages, mut chains) = (HashSet::new(), Vec::new());
        let mut pages = read_pages(&base, page_numbers);
        while let Some((page_number, bytes)) = pages.try_next().await? {
            let Some(page) = TreePage::parse(page_number, &bytes) else {
                overflow_pages.insert(page_number);
                continue;
            };
            tree_pages.insert(page_number);
            // Only a root has no cells.
            rowids.extend(page.list_cells().next().and_then(|cell| cell.rowid));
            let cells = page.list_cells().filter(|cell| cell.overflow_bytes > 0);
            chains.extend(cells.map(|cell| (cell.first_overflow_page, cell.overflow_bytes)));
        }
        drop(pages);
        attribute_overflow_pages(&base, overflow_pages, chains).await?;
        Ok(Self { files: [base, head], tree_pages, rowids })
    }

    /// Returns the rowids that each side must read, or `None` for all rows. The tables must decode a record equally.
    pub async fn find_changed_ranges(
        &self,
        [base, head]: [&Table; 2],
    ) -> Result<Option<[RowidRanges; 2]>> {
        let TreeDivision {
            intact_subtrees,
            changed_leaves: mut changed_subtrees,
            has_changed_page,
        } = self.divide_base_tree(base).await?;
        if base.root_page == head.root_page && !has_changed_page {
            return Ok(Some(Default::default()));
        }
        if !base.has_rowids {
            return Ok(None);
        }
        let mut unmatched_pages =
            HashSet::<u32>::from_iter(intact_subtrees.iter().map(|it| it.page_number));
        let mut level = vec![Subtree::create_root(head)];
        for level_height in (0..=measure_height(&self.files[1], head.root_page).await?).rev() {
            level.retain(|subtree| !unmatched_pages.remove(&subtree.page_number));
            if level_height > 0 {
                level = list_children(&self.files[1], &level).await?;
            }
        }
        changed_subtrees.extend(
            intact_subtrees.into_iter().filter(|it| unmatched_pages.contains(&it.page_number)),
        );
        let ranges = [changed_subtrees, level].map(merge_ranges);
        Ok(Some(ranges).filter(|ranges| ranges.iter().all(|it| it.len() <= MAX_RANGE_COUNT)))
    }

    async fn divide_base_tree(&self, table: &Table) -> Result<TreeDivision> {
        let (mut intact_subtrees, mut has_changed_page) = (Vec::new(), false);
        let mut level = vec![Subtree::create_root(table)];
        for level_height in (0..=measure_height(&self.files[0], table.root_page).await?).rev() {
            let is_changed = |subtree: &Subtree| self.tree_pages.contains(&subtree.page_number);
            has_changed_page |= level.iter().any(is_changed);
            // Without rowids, only the whole interior of the tree shows which leaves it has.
            let may_hold_change = |subtree: &Subtree| {
                is_changed(subtree)
                    || level_height > 0
                        && (!table.has_rowids
                            || self.rowids.range(subtree.rowids.clone()).next().is_some())
            };
            intact_subtrees.extend(level.extract_if(.., |subtree| !may_hold_change(subtree)));
            ensure!(intact_subtrees.len() <= MAX_SUBTREE_COUNT, "the table has too many changes");
            if level_height > 0 {
                level = list_children(&self.files[0], &level).await?;
            }
        }
        Ok(TreeDivision { intact_subtrees, changed_leaves: level, has_changed_page })
    }
}

/// Its subtrees together hold all rows of a table with rowids.
struct TreeDivision {
    intact_subtrees: Vec<Subtree>,
    changed_leaves: Vec<Subtree>,
    has_changed_page: bool,
}

impl Subtree {
    fn create_root(table: &Table) -> Self {
        Self { page_number: table.root_page, rowids: i64::MIN..=i64::MAX }
    }
}

fn read_pages<'a>(
    file: &'a DatabaseFile<'_>,
    page_numbers: impl IntoIterator<Item = u32> + 'a,
) -> impl futures_util::Stream<Item = Result<(u32, Vec<u8>)>> + Unpin + 'a {
    let read_page = move |number| async move { Ok((number, file.read_page(number).await?)) };
    stream::iter(page_numbers).map(read_page).buffered(CONCURRENT_READ_COUNT)
}

/// Fails unless `chains` contain all of `page_numbers`.
async fn attribute_overflow_pages(
    file: &DatabaseFile<'_>,
    mut page_numbers: HashSet<u32>,
    chains: Vec<(u32, u32)>,
) -> Result<()> {
    let list_pages = |chain| async move {
        let mut numbers = Vec::new();
        file.read_overflow_pages(chain, |number, _| numbers.push(number)).await.map(|()| numbers)
    };
    let mut chain_pages = stream::iter(chains).map(list_pages).buffered(CONCURRENT_READ_COUNT);
    while !page_numbers.is_empty() {
        let numbers = chain_pages
            .try_next()
            .await?
            .context("a changed overflow page has an unchanged row")?;
        numbers.iter().for_each(|number| _ = page_numbers.remove(number));
    }
    Ok(())
}

fn parse_tree_page(page_number: u32, bytes: &[u8]) -> Result<TreePage<'_>> {
    TreePage::parse(page_number, bytes)
        .with_context(|| format!("the table is corrupt: page_number={page_number}"))
}

/// All leaves of a B-tree have the same depth. The height of a leaf is 0.
async fn measure_height(file: &DatabaseFile<'_>, mut page_number: u32) -> Result<u32> {
    for height in 0..MAX_TREE_HEIGHT {
        let bytes = file.read_page(page_number).await?;
        let page = parse_tree_page(page_number, &bytes)?;
        match page.list_children().next().filter(|_| page.is_interior()) {
            Some(child) => page_number = child,
            None => return Ok(height),
        }
    }
    anyhow::bail!("the table is corrupt: its height exceeds {MAX_TREE_HEIGHT}")
}

/// A cell's child has the rowids up to the cell's own, and the last child has the rest.
async fn list_children(file: &DatabaseFile<'_>, parents: &[Subtree]) -> Result<Vec<Subtree>> {
    let mut children = Vec::new();
    let mut pages = read_pages(file, parents.iter().map(|parent| parent.page_number));
    for parent in parents {
        let (page_number, bytes) = pages.try_next().await?.expect("each parent has a page");
        let page = parse_tree_page(page_number, &bytes)?;
        ensure!(page.is_interior(), "the table is corrupt: the leaf {page_number} is above others");
        let (mut start, end) = parent.rowids.clone().into_inner();
        let ends = page.list_cells().map(|cell| cell.rowid).chain([None]);
        for (page_number, last_rowid) in page.list_children().zip(ends) {
            let rowids = start..=last_rowid.unwrap_or(end);
            ensure!(
                !rowids.is_empty(),
                "the table is corrupt: the rowids of page {page_number} are unordered"
            );
            children.push(Subtree { page_number, rowids });
            start = last_rowid
                .map_or(Some(start), |rowid| rowid.checked_add(1))
                .context("a rowid is too large")?;
        }
        ensure!(children.len() <= MAX_SUBTREE_COUNT, "the table has too many changes");
    }
    Ok(children)
}

fn merge_ranges(mut subtrees: Vec<Subtree>) -> RowidRanges {
    subtrees.sort_unstable_by_key(|subtree| *subtree.rowids.start());
    let mut ranges = RowidRanges::new();
    for Subtree { rowids, .. } in subtrees {
        match ranges.last_mut() {
            Some(last) if last.end().checked_add(1) == Some(*rowids.start()) => {
                *last = *last.start()..=*rowids.end()
            }
            _ => ranges.push(rowids),
        }
    }
    ranges
}
