use bytes::Bytes;
use pagefork_types::TenantId;
use quick_cache::{Weighter, sync::Cache};

use crate::change_index::PagePosition;

/// The key, the cache's own entry and the buffer's reference count.
const ENTRY_OVERHEAD_BYTES: u64 = 160;
const TYPICAL_PAGE_BYTES: u64 = 4096;

pub(crate) type PageKey = (TenantId, PagePosition);
pub(crate) type PageCache = Cache<PageKey, Bytes, PageWeighter>;

#[derive(Clone)]
pub(crate) struct PageWeighter;

impl Weighter<PageKey, Bytes> for PageWeighter {
    fn weight(&self, _key: &PageKey, page: &Bytes) -> u64 {
        page.len() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

pub(crate) fn create_page_cache(capacity_bytes: u64) -> PageCache {
    Cache::with_weighter(
        (capacity_bytes / TYPICAL_PAGE_BYTES) as usize,
        capacity_bytes,
        PageWeighter,
    )
}
