//! Turns dirty pages into a commit.

use std::cmp::Reverse;

use pagefork_pagefs::{DirtyPages, Domain};
use pagefork_protocol::tenant::Principal;
use pagefork_store_client::{CommitBuilder, Snapshot};
use pagefork_types::{PageBatchBuilder, PageRange, Result};
use tokio::{sync::watch, task::coop::consume_budget};

use crate::branch::Branch;

/// A shorter range is written as pages of zeros. They take 60 bytes each, whereas every node forgets a
/// timeline's cached pages after some dozens of discards.
const MIN_DISCARD_PAGE_COUNT: usize = 33;
/// The catalog's limit for one commit.
const MAX_DISCARD_COUNT: usize = 4096;

/// Returns a builder that has all of `pages`. Large commits have been staged by then.
pub(crate) async fn build_commit(
    base: Snapshot,
    pages: &DirtyPages,
    is_urgent: watch::Receiver<bool>,
    record_progress: impl Fn(),
) -> Result<CommitBuilder> {
    let mut discards: Vec<PageRange> = pages.list_discards().collect();
    discards.sort_unstable_by_key(|range| Reverse(range.len()));
    let discard_count = discards.partition_point(|range| range.len() >= MIN_DISCARD_PAGE_COUNT);
    let zeroed_ranges = discards.split_off(discard_count.min(MAX_DISCARD_COUNT));
    let mut page_numbers: Vec<_> =
        pages.list_page_numbers().chain(zeroed_ranges.into_iter().flatten()).collect();
    page_numbers.sort();
    page_numbers.dedup();

    let mut builder = CommitBuilder::new(base, Principal::Admin, discards);
    builder.set_urgency(is_urgent);
    builder.set_page_count(page_numbers.len() as u64);
    for page_number in page_numbers {
        let page = pages.read_page(page_number)?.expect("the page is dirty");
        builder.write_page(page_number, page).await?;
        record_progress();
        consume_budget().await;
    }
    // A large commit waits for a flush here, while the other domain can still commit.
    builder.prepare_commit().await?;
    Ok(builder)
}

impl Branch {
    /// Returns whether a commit of the `Data` domain would take at most `max_bytes`.
    pub async fn is_data_within_size(&self, max_bytes: u64) -> bool {
        let (base, mut builder) = (self.get_snapshot(), PageBatchBuilder::default());
        let page_numbers = Vec::from_iter(
            self.state.lock().file_system.get_dirty_pages(Domain::Data).list_page_numbers(),
        );
        for page_number in page_numbers {
            let page =
                self.state.lock().file_system.get_dirty_pages(Domain::Data).read_page(page_number);
            let Ok(Some(page)) = page else { return false };
            let base_page = base.get_cached_page(page_number);
            builder.add_page(self.claim.tenant_id, page_number, &page, base_page.as_deref());
            if builder.get_size_bytes() as u64 > max_bytes {
                return false;
            }
            consume_budget().await;
        }
        true
    }
}
