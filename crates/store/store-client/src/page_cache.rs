//! The pages that a node caches for all its tenants.

use bytes::Bytes;
use pagefork_platform::prefetch_for_read;
use pagefork_protocol::tenant::Engine;
use pagefork_scheduler::TenantCache;
use pagefork_types::{PageBatch, TenantId, compress_page, decompress_page};

use crate::change_index::PagePosition;

/// The key, the cache's own entry and the buffer's reference count.
pub(crate) const ENTRY_OVERHEAD_BYTES: u32 = 192;
/// One part in this many of the capacity is for page writes.
const WRITE_CAPACITY_DIVISOR: u64 = 32;
/// The CPU continues a longer sequential read by itself.
const PREFETCHED_BYTES: usize = 2048;

pub(crate) type PageKey = (TenantId, PagePosition);

pub struct CachedPage {
    content: Bytes,
    page_size: u32,
}

impl Clone for CachedPage {
    /// The cache clones a page for a reader. The misses of its content then overlap with that of its reference count.
    fn clone(&self) -> Self {
        prefetch_for_read(self.content.as_ptr(), self.content.len().min(PREFETCHED_BYTES));
        Self { content: self.content.clone(), page_size: self.page_size }
    }
}

impl CachedPage {
    /// `compressed_page` is `page` as an LZ4 block that is shorter, if the caller has one.
    pub(crate) fn new(engine: Engine, page: &Bytes, compressed_page: Option<&[u8]>) -> Self {
        let block = match compressed_page {
            _ if !engine.get_policy().caches_compressed_pages => None,
            Some(block) => Some(Bytes::copy_from_slice(block)),
            None => compress_page(page).as_deref().map(Bytes::copy_from_slice),
        };
        Self { content: block.unwrap_or_else(|| page.clone()), page_size: page.len() as u32 }
    }

    pub(crate) fn from_uncompressed(page: Bytes) -> Self {
        Self { page_size: page.len() as u32, content: page }
    }

    /// Returns the page, or an LZ4 block that is shorter.
    pub fn into_content(self) -> Bytes {
        self.content
    }

    pub(crate) fn decode_page(self) -> Bytes {
        if self.content.len() == self.page_size as usize {
            return self.content;
        }
        let mut page = vec![0; self.page_size as usize];
        decompress_page(&self.content, &mut page)
            .expect("this node has verified or created the block");
        page.into()
    }
}

pub(crate) struct PageCache {
    pages: TenantCache<PagePosition, CachedPage>,
    /// Each value has one write.
    pub writes: TenantCache<PagePosition, PageBatch>,
}

pub(crate) fn create_page_cache(capacity_bytes: u64) -> PageCache {
    let write_bytes = capacity_bytes / WRITE_CAPACITY_DIVISOR;
    PageCache {
        pages: TenantCache::new(capacity_bytes - write_bytes),
        writes: TenantCache::new(write_bytes),
    }
}

impl PageCache {
    pub fn get_entry(&self, key: &PageKey) -> Option<CachedPage> {
        self.pages.get(key)
    }

    pub fn get(&self, key: &PageKey) -> Option<Bytes> {
        self.get_entry(key).map(CachedPage::decode_page)
    }

    pub fn insert(&self, key: PageKey, page: CachedPage) {
        let size_bytes = page.content.len() as u32 + ENTRY_OVERHEAD_BYTES;
        self.pages.insert(key, page, size_bytes);
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        let write_bytes = capacity_bytes / WRITE_CAPACITY_DIVISOR;
        self.pages.set_capacity(capacity_bytes - write_bytes);
        self.writes.set_capacity(write_bytes);
    }

    pub fn estimate_free_bytes(&self) -> u64 {
        self.pages.estimate_free_bytes()
    }

    pub fn remove(&self, key: &PageKey) {
        self.pages.remove(key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compress_only_the_compressible_pages_of_postgres() {
        let postgres = Engine::Postgres { major_version: 18 };
        let hashes = (0..2048u32).map(|index| index.wrapping_mul(index).wrapping_mul(0x9e37_79b1));
        let random_page = Bytes::from_iter(hashes.flat_map(u32::to_le_bytes));
        let sparse_page = Bytes::from([&random_page[..100], &[0; 8092]].concat());
        for (engine, page, is_compressed) in [
            (postgres, &sparse_page, true),
            (postgres, &random_page, false),
            (Engine::Sqlite, &sparse_page, false),
        ] {
            for block in [None, compress_page(page)] {
                let entry = CachedPage::new(engine, page, block.as_deref());
                assert_eq!(entry.content.len() < 200, is_compressed);
                assert!(entry.decode_page() == page);
            }
        }
    }
}
