//! Detects cache misses that follow the keys of a B-tree, and lists the next pages from its interior pages.
//!
//! A page can be any bytes, and a transaction may have changed the tree. Both only waste a prefetch.

use std::collections::VecDeque;

use pagefork_protocol::storage::MAX_PAGES_PER_SMALL_READ;
use pagefork_sqlite_format::tree_page::TreePage;
use pagefork_store_client::Snapshot;
use pagefork_types::PageNumber;

use super::MISSES_BEFORE_PREFETCH;
use crate::{SqlResult, coroutine};

/// Includes the grandparent of a leaf, unless that has so many children that each is a large window too.
const TRACKED_INTERIOR_COUNT: usize = 32;
/// The parent of a missing page is among this many of the last interior pages, also in a join.
const PARENT_CANDIDATE_COUNT: usize = 4;
const TRACKED_MISS_COUNT: usize = 8;
/// The root of `sqlite_schema`.
const SCHEMA_PAGE_NUMBER: PageNumber = 0;

/// SQLite numbers pages from 1.
fn parse_interior_page(page_number: PageNumber, page: &[u8]) -> Option<TreePage<'_>> {
    TreePage::parse(page_number.saturating_add(1), page).filter(|page| page.is_interior())
}

/// Returns at least one child, in key order, or `None` if `page` is not an interior page.
fn list_children(page_number: PageNumber, page: &[u8]) -> Option<Vec<PageNumber>> {
    let children = parse_interior_page(page_number, page)?.list_children();
    Some(children.map(|child| child.saturating_sub(1)).collect())
}

/// The last interior pages and misses of a transaction, the newest first.
#[derive(Default)]
pub(super) struct TreeHistory {
    interior_pages: VecDeque<PageNumber>,
    misses: VecDeque<PageNumber>,
}

impl TreeHistory {
    pub fn record_page(&mut self, page_number: PageNumber, page: &[u8]) {
        if parse_interior_page(page_number, page).is_some() {
            self.interior_pages.truncate(TRACKED_INTERIOR_COUNT - 1);
            self.interior_pages.push_front(page_number);
        }
    }

    /// If the miss shows a scan, returns its pages from `page_number` on.
    pub fn record_miss(
        &mut self,
        snapshot: &Snapshot,
        page_number: PageNumber,
    ) -> Option<TreeOrder> {
        self.misses.truncate(TRACKED_MISS_COUNT - 1);
        self.misses.push_front(page_number);
        let run_length = MISSES_BEFORE_PREFETCH as usize;
        if self.misses.len() < run_length
            && self.interior_pages.front() != Some(&SCHEMA_PAGE_NUMBER)
        {
            return None;
        }
        // Returns the page's number, its children and the index of `child` among them.
        let find_child = |parent: PageNumber, child: PageNumber| {
            let children = list_children(parent, &snapshot.get_cached_page(parent)?)?;
            let index = children.iter().position(|&number| number == child)?;
            Some((parent, children, index))
        };
        let mut candidates = self.interior_pages.iter().copied();
        let (mut parent, siblings, index) = (candidates.by_ref().take(PARENT_CANDIDATE_COUNT))
            .find_map(|parent| find_child(parent, page_number))?;
        let is_run = |pages: Option<&[PageNumber]>| {
            pages.is_some_and(|pages| pages.iter().all(|number| self.misses.contains(number)))
        };
        // SQLite reads the whole schema before a connection's first statement.
        let is_ascending = parent == SCHEMA_PAGE_NUMBER
            || is_run(siblings[..=index].rchunks_exact(run_length).next());
        if !is_ascending && !is_run(siblings[index..].get(..run_length)) {
            return None;
        }
        let list_remainder = |pages: &[PageNumber], index: usize| match is_ascending {
            true => VecDeque::from_iter(pages[index + 1..].iter().copied()),
            false => pages[..index].iter().rev().copied().collect(),
        };
        let mut levels = vec![list_remainder(&siblings, index)];
        levels[0].push_front(page_number);
        for candidate in candidates {
            if let Some((grandparent, children, index)) = find_child(candidate, parent) {
                levels.push(list_remainder(&children, index));
                parent = grandparent;
            }
        }
        Some(TreeOrder { levels, is_ascending, fan_out: siblings.len() })
    }
}

/// The remaining pages of one level of a B-tree.
pub(super) struct TreeOrder {
    /// The known pages of that level and of each above it, in the order of the scan. The children of a page
    /// follow the pages of the level below it.
    levels: Vec<VecDeque<PageNumber>>,
    is_ascending: bool,
    fan_out: usize,
}

impl TreeOrder {
    /// Returns fewer than `max_count` pages only at the end. Waits for the interior pages that name them.
    pub fn take_pages(
        &mut self,
        snapshot: &Snapshot,
        max_count: usize,
    ) -> SqlResult<Vec<PageNumber>> {
        self.take_from_level(snapshot, 0, max_count)
    }

    fn take_from_level(
        &mut self,
        snapshot: &Snapshot,
        level: usize,
        max_count: usize,
    ) -> SqlResult<Vec<PageNumber>> {
        while level + 1 < self.levels.len()
            && let missing_count @ 1.. = max_count.saturating_sub(self.levels[level].len())
        {
            let parent_count = missing_count.div_ceil(self.fan_out).min(MAX_PAGES_PER_SMALL_READ);
            let parents = self.take_from_level(snapshot, level + 1, parent_count)?;
            match self.read_children(snapshot, &parents)? {
                Some(children) if !children.is_empty() => self.levels[level].extend(children),
                _ => self.levels.truncate(level + 1),
            }
        }
        let pages = &mut self.levels[level];
        Ok(pages.drain(..max_count.min(pages.len())).collect())
    }

    /// Returns `None` if one of `parents` cannot be read or is not an interior page.
    fn read_children(
        &self,
        snapshot: &Snapshot,
        parents: &[PageNumber],
    ) -> SqlResult<Option<Vec<PageNumber>>> {
        let mut page_numbers = parents.to_vec();
        page_numbers.sort_unstable();
        let Ok(pages) = coroutine::block_on(snapshot.read_pages(page_numbers.clone()))? else {
            return Ok(None);
        };
        let list_in_order = |&parent: &PageNumber| {
            let page = &pages[page_numbers.binary_search(&parent).ok()?];
            let mut children = list_children(parent, page)?;
            if !self.is_ascending {
                children.reverse();
            }
            Some(children)
        };
        Ok(parents.iter().map(list_in_order).collect::<Option<Vec<_>>>().map(|it| it.concat()))
    }
}
