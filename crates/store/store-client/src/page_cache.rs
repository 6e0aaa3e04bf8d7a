//! The pages that a node caches for all its tenants.

use bytes::Bytes;
use pagefork_scheduler::TenantCache;
use pagefork_types::TenantId;

use crate::change_index::PagePosition;

/// The key, the cache's own entry and the buffer's reference count.
const ENTRY_OVERHEAD_BYTES: u32 = 192;

pub(crate) type PageKey = (TenantId, PagePosition);

pub(crate) struct PageCache(TenantCache<PagePosition, Bytes>);

pub(crate) fn create_page_cache(capacity_bytes: u64) -> PageCache {
    PageCache(TenantCache::new(capacity_bytes))
}

impl PageCache {
    pub fn get(&self, key: &PageKey) -> Option<Bytes> {
        self.0.get(key)
    }

    pub fn insert(&self, key: PageKey, page: Bytes) {
        let size_bytes = page.len() as u32 + ENTRY_OVERHEAD_BYTES;
        self.0.insert(key, page, size_bytes);
    }

    pub fn remove(&self, key: &PageKey) {
        self.0.remove(key);
    }
}
