//! Decides whether a page belongs to a B-tree, by the references from the roots that the schema lists.
//!
//! Invariant: keys only choose the order in which pages are read. If they do not lead to a page, as with an
//! application's collation, all interior pages are read.

use std::{
    cmp::{Ordering, Reverse},
    collections::{BTreeSet, BinaryHeap},
};

use roaring::RoaringBitmap;

use crate::{
    header::MAX_ROW_BYTES,
    record::{Collation, Field, list_fields},
    tree_page::{Cell, LINK_BYTES, TreePage, read_u32},
};

/// The index of `rootpage` in a row of `sqlite_schema`.
const ROOT_PAGE_COLUMN: usize = 3;
/// Exceeds the usual cost of a whole path, so that the trees of earlier results are searched first.
const UNUSED_ROOT_COST: usize = 64;

/// Returns a page without its reserved bytes, or zeros for a number outside the file.
pub(crate) type ReadPage<'a, E> = &'a mut dyn FnMut(u32) -> Result<Vec<u8>, E>;

/// The first column in which a cell's key differs from the target's, and their order in it. Cells with the
/// same value are on the same side of the target, whichever columns descend. `None` gives no side.
type KeyDifference = Option<(usize, Option<Ordering>)>;

#[derive(Default)]
pub(crate) struct TreeSearch {
    /// The roots that are interior pages. `None` until the schema is read.
    roots: Option<Vec<Root>>,
    pub found_pages: RoaringBitmap,
    /// Whether `found_pages` has every B-tree page.
    pub is_complete: bool,
}

#[derive(Clone, Copy)]
struct Root {
    page_number: u32,
    has_rowids: bool,
    cost: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Subtree {
    /// The product of the numbers of candidates on each level above.
    cost: usize,
    root_index: usize,
    page_number: u32,
    collation: Collation,
    bounds: [KeyDifference; 2],
}

struct Key {
    rowid: Option<i64>,
    record: Vec<u8>,
}

impl Key {
    fn read<E>(cell: &Cell, read_page: ReadPage<E>) -> Result<Self, E> {
        let record = if cell.rowid.is_none() { read_payload(cell, read_page)? } else { Vec::new() };
        Ok(Self { rowid: cell.rowid, record })
    }

    fn find_difference(&self, other: &Self, collation: Collation) -> KeyDifference {
        let [fields, other_fields] = [self, other]
            .map(|key| list_fields(&key.record).chain(key.rowid.map(Field::from_integer)));
        let orders =
            fields.zip(other_fields).map(|(left, right)| left.compare_with(right, collation));
        orders.enumerate().find(|&(_, order)| order != Some(Ordering::Equal))
    }
}

fn read_payload<E>(cell: &Cell, read_page: ReadPage<E>) -> Result<Vec<u8>, E> {
    let (mut payload, mut page_number) = (cell.local_payload.to_vec(), cell.first_overflow_page);
    let payload_bytes = payload.len() + cell.overflow_bytes.min(MAX_ROW_BYTES) as usize;
    while payload.len() < payload_bytes && page_number != 0 {
        let page = read_page(page_number)?;
        payload.extend_from_slice(&page[LINK_BYTES..]);
        page_number = read_u32(&page, 0).unwrap_or_default();
    }
    Ok(payload)
}

impl TreeSearch {
    /// Adds `page_number` to `found_pages` if a B-tree contains it. `page` is its content.
    pub fn find_page<E>(
        &mut self,
        page_number: u32,
        page: TreePage,
        read_page: ReadPage<E>,
    ) -> Result<(), E> {
        self.read_schema(read_page)?;
        if self.is_complete
            || self.found_pages.contains(page_number)
            || self.search_by_key(page_number, page, read_page)?
        {
            return Ok(());
        }
        self.find_all_pages(read_page)
    }

    /// Reads every interior page, and one leaf of each B-tree.
    pub fn find_all_pages<E>(&mut self, read_page: ReadPage<E>) -> Result<(), E> {
        self.read_schema(read_page)?;
        let mut visited_pages = RoaringBitmap::new();
        for root in self.roots.iter().flatten() {
            let mut level = RoaringBitmap::from([root.page_number]);
            while !level.is_empty() {
                visited_pages |= &level;
                for page_number in std::mem::take(&mut level) {
                    match TreePage::parse(page_number, &read_page(page_number)?) {
                        Some(page) if page.is_interior() => level.extend(page.list_children()),
                        // All leaves have the same depth.
                        _ => break,
                    }
                }
                level -= &visited_pages;
            }
        }
        self.found_pages |= visited_pages;
        self.is_complete = true;
        Ok(())
    }

    fn read_schema<E>(&mut self, read_page: ReadPage<E>) -> Result<(), E> {
        if self.roots.is_some() {
            return Ok(());
        }
        let (mut pending_pages, mut schema_pages) = (vec![1], RoaringBitmap::from([1]));
        let mut root_pages = RoaringBitmap::new();
        while let Some(page_number) = pending_pages.pop() {
            let bytes = read_page(page_number)?;
            let Some(page) = TreePage::parse(page_number, &bytes) else { continue };
            if page.is_interior() {
                pending_pages.extend(page.list_children().filter(|&it| schema_pages.insert(it)));
                continue;
            }
            for cell in page.list_cells() {
                let row = read_payload(&cell, read_page)?;
                if let Some(Field::Number(_, root @ 1..)) = list_fields(&row).nth(ROOT_PAGE_COLUMN)
                {
                    root_pages.extend(u32::try_from(root));
                }
            }
        }
        let mut roots = Vec::new();
        for page_number in &root_pages {
            if let Some(page) = TreePage::parse(page_number, &read_page(page_number)?)
                && page.is_interior()
            {
                roots.push(Root {
                    page_number,
                    has_rowids: page.has_rowids(),
                    cost: UNUSED_ROOT_COST,
                });
            }
        }
        (self.roots, self.found_pages) = (Some(roots), schema_pages | root_pages);
        Ok(())
    }

    /// A best-first search of all B-trees for the first key of `target`. Returns whether it has reached
    /// `target_number`.
    fn search_by_key<E>(
        &mut self,
        target_number: u32,
        target: TreePage,
        read_page: ReadPage<E>,
    ) -> Result<bool, E> {
        let (Some(cell), Some(roots)) = (target.list_cells().next(), &mut self.roots) else {
            return Ok(false);
        };
        let target_key = Key::read(&cell, read_page)?;
        let (mut subtrees, mut visited_pages) = (BinaryHeap::new(), BTreeSet::new());
        for (root_index, &Root { page_number, has_rowids, cost }) in roots.iter().enumerate() {
            if has_rowids == target.has_rowids() {
                subtrees.extend([Collation::Binary, Collation::NoCase].map(|collation| {
                    Reverse(Subtree { cost, root_index, page_number, collation, bounds: [None; 2] })
                }));
            }
        }
        while let Some(Reverse(subtree)) = subtrees.pop() {
            let bytes = read_page(subtree.page_number)?;
            let page = TreePage::parse(subtree.page_number, &bytes).filter(|page| {
                page.is_interior() && visited_pages.insert((subtree.page_number, subtree.collation))
            });
            let Some(page) = page else { continue };
            self.found_pages.extend(page.list_children());
            if self.found_pages.contains(target_number) {
                roots[subtree.root_index].cost = 1;
                return Ok(true);
            }
            let mut differences = vec![subtree.bounds[0]];
            for cell in page.list_cells() {
                let key = Key::read(&cell, read_page)?;
                differences.push(key.find_difference(&target_key, subtree.collation));
            }
            differences.push(subtree.bounds[1]);
            let children = page.list_children().zip(differences.array_windows().copied());
            let candidates = Vec::from_iter(
                children.filter(|(_, [lower, upper])| lower != upper || lower.is_none()),
            );
            let cost = subtree.cost.saturating_mul(candidates.len());
            subtrees.extend(candidates.into_iter().map(|(page_number, bounds)| {
                Reverse(Subtree { cost, page_number, bounds, ..subtree })
            }));
        }
        Ok(false)
    }
}
