//! Caches the pages of a large persist that the server will probably read again. A commit caches only its first pages.

use pagefork_pagefs::DirtyPages;
use pagefork_store_client::Snapshot;
use pagefork_types::PageNumber;
use tokio::task::coop::consume_budget;

/// This many consecutive pages that were written once are a bulk load's, which would only evict others.
const MIN_BULK_PAGE_COUNT: usize = 512;

/// Returns each page to cache, and whether to compress it. The server will soon replace a page that it has overwritten,
/// and misses it until it is cached, so those are first and stay uncompressed.
fn select_pages(pages: &DirtyPages) -> Vec<(PageNumber, bool)> {
    let (overwritten_numbers, other_numbers): (Vec<_>, Vec<_>) =
        pages.list_page_numbers().partition(|&number| pages.is_overwritten(number));
    let runs = other_numbers.chunk_by(|previous, next| previous + 1 == *next);
    let scattered_numbers = runs.filter(|run| run.len() < MIN_BULK_PAGE_COUNT).flatten();
    let overwritten_pages = overwritten_numbers.into_iter().map(|number| (number, false));
    overwritten_pages.chain(scattered_numbers.map(|&number| (number, true))).collect()
}

/// `head` has the content of `pages`.
pub(crate) async fn cache_persisted_pages(head: &Snapshot, pages: &DirtyPages) {
    for (page_number, compresses_page) in select_pages(pages) {
        if let Ok(Some(page)) = pages.read_page(page_number) {
            head.cache_page(page_number, page, compresses_page);
        }
        consume_budget().await;
    }
}
