//! The pages that a node caches for all its tenants.
//!
//! A full cache evicts the pages of idle tenants, and then those of the tenant that has the most. One
//! tenant can therefore fill the cache, but cannot reduce an active tenant below an equal share.
//! Among one tenant's pages, those that were read again outlast a scan.
//!
//! Invariant: a shard's `eviction_order` has one key for each of its partitions, none is empty, and
//! `size_bytes` is their sum.

use std::{
    collections::BTreeSet,
    hash::BuildHasher,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use hashlink::LinkedHashMap;
use pagefork_types::TenantId;
use parking_lot::RwLock;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::time::Instant;

use crate::change_index::PagePosition;

/// The key, the cache's own entry and the buffer's reference count.
const ENTRY_OVERHEAD_BYTES: u64 = 160;
const MIN_SHARD_BYTES: u64 = 1 << 20;
const MAX_SHARD_COUNT: u64 = 128;
/// A partition that is not accessed for one whole interval is idle.
const ACTIVITY_INTERVAL: Duration = Duration::from_secs(60);
/// While most pages are protected, one in this many eviction steps examines a protected page, so that
/// an old working set ages out.
const PROTECTED_STEP_PERIOD: u32 = 8;

pub(crate) type PageKey = (TenantId, PagePosition);

pub(crate) struct PageCache {
    shards: Box<[AlignedShard]>,
    shard_capacity_bytes: u64,
}

#[repr(align(128))]
struct AlignedShard(RwLock<Shard>);

struct Shard {
    partitions: FxHashMap<TenantId, Partition>,
    /// The last partition is evicted from first.
    eviction_order: BTreeSet<EvictionKey>,
    size_bytes: u64,
    interval_start: Instant,
}

/// Whether the partition is idle, its size, and its tenant.
type EvictionKey = (bool, u64, TenantId);

/// One tenant's pages in one shard. Each queue has its oldest page first.
#[derive(Default)]
struct Partition {
    probationary: PageQueue,
    protected: PageQueue,
    size_bytes: u64,
    step_count: u32,
    is_idle: bool,
    /// In the current activity interval.
    is_accessed: AtomicBool,
}

type PageQueue = LinkedHashMap<PagePosition, Entry, FxBuildHasher>;

struct Entry {
    page: Bytes,
    is_referenced: AtomicBool,
}

fn get_weight(page: &Bytes) -> u64 {
    page.len() as u64 + ENTRY_OVERHEAD_BYTES
}

/// Reads first, so that the readers of a popular page share its cache line.
fn set_flag(flag: &AtomicBool) {
    if !flag.load(Relaxed) {
        flag.store(true, Relaxed);
    }
}

pub(crate) fn create_page_cache(capacity_bytes: u64) -> PageCache {
    let shard_count = (capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT);
    let create_shard = |_| {
        AlignedShard(RwLock::new(Shard {
            partitions: FxHashMap::default(),
            eviction_order: BTreeSet::new(),
            size_bytes: 0,
            interval_start: Instant::now(),
        }))
    };
    PageCache {
        shards: (0..shard_count).map(create_shard).collect(),
        shard_capacity_bytes: capacity_bytes / shard_count,
    }
}

impl PageCache {
    fn get_shard(&self, key: &PageKey) -> &RwLock<Shard> {
        &self.shards[(FxBuildHasher.hash_one(key) >> 12) as usize % self.shards.len()].0
    }

    pub fn get(&self, key @ (tenant_id, position): &PageKey) -> Option<Bytes> {
        let shard = self.get_shard(key).read();
        let partition = shard.partitions.get(tenant_id)?;
        let entry =
            partition.protected.get(position).or_else(|| partition.probationary.get(position))?;
        set_flag(&partition.is_accessed);
        set_flag(&entry.is_referenced);
        Some(entry.page.clone())
    }

    pub fn insert(&self, key @ (tenant_id, position): PageKey, page: Bytes) {
        let mut shard = self.get_shard(&key).write();
        shard.modify_partition(tenant_id, |partition| {
            partition.remove_page(&position);
            partition.size_bytes += get_weight(&page);
            partition.probationary.insert(position, Entry { page, is_referenced: false.into() });
            (partition.is_idle, partition.is_accessed) = (false, true.into());
        });
        if shard.size_bytes > self.shard_capacity_bytes {
            shard.mark_idle_partitions();
        }
        while shard.size_bytes > self.shard_capacity_bytes {
            let (.., tenant_id) = *shard.eviction_order.last().expect("the shard has pages");
            shard.modify_partition(tenant_id, |partition| {
                if partition.is_idle && *partition.is_accessed.get_mut() {
                    partition.is_idle = false;
                } else {
                    partition.evict_page();
                }
            });
        }
    }

    pub fn remove(&self, key @ (tenant_id, position): &PageKey) {
        let mut shard = self.get_shard(key).write();
        if shard.partitions.contains_key(tenant_id) {
            shard.modify_partition(*tenant_id, |partition| partition.remove_page(position));
        }
    }
}

impl Shard {
    fn modify_partition(&mut self, tenant_id: TenantId, modify: impl FnOnce(&mut Partition)) {
        let partition = self.partitions.entry(tenant_id).or_default();
        self.eviction_order.remove(&(partition.is_idle, partition.size_bytes, tenant_id));
        self.size_bytes -= partition.size_bytes;
        modify(partition);
        self.size_bytes += partition.size_bytes;
        if partition.size_bytes == 0 {
            self.partitions.remove(&tenant_id);
        } else {
            self.eviction_order.insert((partition.is_idle, partition.size_bytes, tenant_id));
        }
    }

    /// Begins the next activity interval if it is due.
    fn mark_idle_partitions(&mut self) {
        let now = Instant::now();
        if now < self.interval_start + ACTIVITY_INTERVAL {
            return;
        }
        self.interval_start = now;
        let update_partition = |(&tenant_id, partition): (&TenantId, &mut Partition)| {
            partition.is_idle = !std::mem::take(partition.is_accessed.get_mut());
            (partition.is_idle, partition.size_bytes, tenant_id)
        };
        self.eviction_order = self.partitions.iter_mut().map(update_partition).collect();
    }
}

impl Partition {
    fn remove_page(&mut self, position: &PagePosition) {
        let entry = self.probationary.remove(position).or_else(|| self.protected.remove(position));
        self.size_bytes -= entry.map_or(0, |entry| get_weight(&entry.page));
    }

    /// A page that was referenced moves to the end of the protected queue instead.
    fn evict_page(&mut self) {
        loop {
            self.step_count = self.step_count.wrapping_add(1);
            let examines_protected = self.probationary.len() * 4 < self.protected.len()
                || self.probationary.len() < self.protected.len()
                    && self.step_count.is_multiple_of(PROTECTED_STEP_PERIOD);
            let oldest = examines_protected.then(|| self.protected.pop_front()).flatten();
            let (position, mut entry) = (oldest.or_else(|| self.probationary.pop_front()))
                .expect("the partition has a page");
            if !std::mem::take(entry.is_referenced.get_mut()) {
                self.size_bytes -= get_weight(&entry.page);
                return;
            }
            self.protected.insert(position, entry);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use pagefork_types::{Lsn, TimelineId};

    use super::*;

    const PAGE: Bytes = Bytes::from_static(&[0; 4096]);
    const CAPACITY_PAGES: u32 = 8192;

    fn create_cache() -> PageCache {
        create_page_cache(u64::from(CAPACITY_PAGES) * get_weight(&PAGE))
    }

    fn create_key(tenant_id: u64, page_number: u32) -> PageKey {
        (TenantId(tenant_id), PagePosition { timeline_id: TimelineId(1), lsn: Lsn(1), page_number })
    }

    /// Returns the number of misses.
    fn read_pages(cache: &PageCache, tenant_id: u64, page_numbers: Range<u32>) -> usize {
        let keys = page_numbers.map(|page_number| create_key(tenant_id, page_number));
        keys.filter(|key| cache.get(key).is_none()).map(|key| cache.insert(key, PAGE)).count()
    }

    #[tokio::test(start_paused = true)]
    async fn keep_working_sets_during_a_scan_that_reads_each_page_twice() {
        let cache = create_cache();
        for tenant_id in 1..=10 {
            read_pages(&cache, tenant_id, 0..300);
        }
        for start in (0..20 * CAPACITY_PAGES).step_by(64) {
            read_pages(&cache, 0, start..start + 64);
            read_pages(&cache, 0, start..start + 64);
        }
        assert!((1..=10).all(|tenant_id| read_pages(&cache, tenant_id, 0..300) == 0));
        let size_bytes: u64 = cache.shards.iter().map(|shard| shard.0.read().size_bytes).sum();
        let page_count = (size_bytes / get_weight(&PAGE)) as u32;
        assert!((CAPACITY_PAGES * 99 / 100..=CAPACITY_PAGES).contains(&page_count), "{page_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn keep_reread_pages_during_a_scan_of_the_same_tenant() {
        let cache = create_cache();
        read_pages(&cache, 1, 0..2000);
        read_pages(&cache, 1, 0..2000);
        for scan_index in 1..10 {
            read_pages(&cache, 1, scan_index * CAPACITY_PAGES..(scan_index + 1) * CAPACITY_PAGES);
            assert_eq!(read_pages(&cache, 1, 0..2000), 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn give_the_space_of_idle_tenants_to_an_active_one() {
        let cache = create_cache();
        for tenant_id in 1..=u64::from(CAPACITY_PAGES / 8) {
            read_pages(&cache, tenant_id, 0..8);
        }
        for _ in 0..3 {
            read_pages(&cache, 0, 0..CAPACITY_PAGES / 2);
            tokio::time::advance(ACTIVITY_INTERVAL).await;
        }
        assert_eq!(read_pages(&cache, 0, 0..CAPACITY_PAGES / 2), 0);
        cache.remove(&create_key(0, 0));
        assert_eq!(read_pages(&cache, 0, 0..2), 1);
    }
}
