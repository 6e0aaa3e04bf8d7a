//! Chooses the pages of a large transaction that are staged before its commit: those that an appending load has
//! filled, and that SQLite is therefore unlikely to write again.
//!
//! Invariant: the choice affects only speed. A change of a chosen page abandons the stage, and the commit then sends
//! every page.

use pagefork_sqlite_format::free_space::is_packed_table_leaf;
use pagefork_store_client::EarlyStage;
use pagefork_types::{PageNumber, PageRange};
use roaring::RoaringBitmap;

/// The stage begins once this much has been chosen. A smaller one would be slower than the log.
const MIN_CHOSEN_BYTES: u64 = 8 << 20;
/// Each run of consecutive pages takes a record of its own, and so does each page between two runs.
const MIN_RUN_BYTES: usize = 128 << 10;
const MAX_RUN_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct EarlyPages {
    chosen_pages: RoaringBitmap,
    /// The chosen runs that `stage` has not received.
    waiting_runs: Vec<PageRange>,
    /// The latest run, which is chosen once it ends.
    open_run: PageRange,
    stage: Option<EarlyStage>,
    is_abandoned: bool,
}

/// Returns whether `page` is a table's leaf without erasable bytes, or an overflow page of a consecutive chain.
fn is_probably_final(page_number: PageNumber, page: &[u8]) -> bool {
    // SQLite numbers its pages from 1.
    let next_number = page_number.wrapping_add(2).to_be_bytes();
    is_packed_table_leaf(page) || page.starts_with(&next_number) || page.starts_with(&[0; 4])
}

impl EarlyPages {
    /// Considers a page beyond the snapshot's end that has been written to the spill file.
    pub fn add_spilled_page(&mut self, page_number: PageNumber, page: &[u8]) {
        if self.is_abandoned || !is_probably_final(page_number, page) {
            return;
        }
        if page_number != self.open_run.end || self.open_run.len() * page.len() >= MAX_RUN_BYTES {
            let run = std::mem::replace(&mut self.open_run, page_number..page_number);
            if run.len() * page.len() >= MIN_RUN_BYTES {
                self.chosen_pages.insert_range(run.clone());
                self.waiting_runs.push(run);
            }
        }
        self.open_run.end += 1;
    }

    /// Must precede each change or removal of the pages of `range`.
    pub fn invalidate_pages(&mut self, range: PageRange) {
        if range.start < self.open_run.end && self.open_run.start < range.end {
            self.open_run = PageRange::default();
        }
        if !self.chosen_pages.is_empty() && self.chosen_pages.range_cardinality(range) > 0 {
            *self = Self { is_abandoned: true, ..Self::default() };
        }
    }

    /// Passes the chosen runs to the stage, which `start_stage` begins when enough have been chosen.
    pub fn send_runs(&mut self, page_size: usize, start_stage: impl FnOnce() -> EarlyStage) {
        if self.chosen_pages.len() * page_size as u64 >= MIN_CHOSEN_BYTES {
            let stage = self.stage.get_or_insert_with(start_stage);
            self.waiting_runs.drain(..).for_each(|run| stage.add_pages(run));
        }
    }

    /// Returns the stage and its pages.
    pub fn take_stage(&mut self) -> Option<(EarlyStage, RoaringBitmap)> {
        let Self { chosen_pages, waiting_runs, stage, .. } =
            std::mem::replace(self, Self { is_abandoned: true, ..Self::default() });
        let stage = stage?;
        waiting_runs.into_iter().for_each(|run| stage.add_pages(run));
        Some((stage, chosen_pages))
    }
}
