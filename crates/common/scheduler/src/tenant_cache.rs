//! A cache that tenants share.
//!
//! Eviction is global, because equal shares waste space on tenants that gain little from it
//! (journal/decisions/page-cache.md). An entry starts on probation, and outlasts a scan if it is read again
//! later, or was evicted recently. In addition, half of the capacity is divided equally: while a tenant is within that share, no other
//! tenant can evict an entry that it used recently.
//!
//! Invariant: every entry's key is in the queue that its `is_protected` names. A queue may also hold
//! stale keys.

use std::{
    collections::{VecDeque, hash_map::Entry::Occupied},
    hash::{BuildHasher, Hash},
    sync::atomic::{AtomicU8, AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use pagefork_types::TenantId;
use parking_lot::RwLock;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::time::Instant;

const MIN_SHARD_BYTES: u64 = 16 << 20;
const MAX_SHARD_COUNT: u64 = 128;
/// An entry is recently used if it was read in the current or the previous interval.
const ACTIVITY_INTERVAL: Duration = Duration::from_secs(60);
/// Protected entries are examined only while less than this fraction of the bytes is on probation.
const PROBATION_DIVISOR: u64 = 8;
const MAX_READ_COUNT: u8 = 3;
/// A miss costs about the same at any size. So the use of an entry with a fraction of this size counts several times.
const FULL_ENTRY_BYTES: u32 = 4096;
const MAX_READ_WEIGHT: u32 = 8;
/// Once space is contended, a read in this first fraction of an entry's probation belongs to the use that inserted it.
const FIRST_USE_DIVISOR: usize = 8;
/// The cache remembers one evicted key per this many bytes of capacity: four for each typical entry.
const BYTES_PER_EVICTED_HASH: u64 = 1024;

pub struct TenantCache<K, V> {
    shards: Box<[AlignedShard<K, V>]>,
}

#[repr(align(128))]
struct AlignedShard<K, V>(RwLock<Shard<K, V>>);

struct Shard<K, V> {
    entries: FxHashMap<(TenantId, K), Entry<V>>,
    interval_number: u32,
    interval_start: Instant,
    /// The probationary and the protected keys, oldest first.
    queues: [VecDeque<(TenantId, K)>; 2],
    protected_bytes: u64,
    tenant_bytes: FxHashMap<TenantId, u64>,
    size_bytes: u64,
    capacity_bytes: u64,
    insertion_count: u32,
    /// Hashes of evicted keys. A new one replaces the one in its slot.
    evicted_hashes: Vec<u16>,
}

struct Entry<V> {
    value: V,
    size_bytes: u32,
    /// The interval of the last use.
    interval_number: AtomicU32,
    /// The shard's `insertion_count` at the insertion.
    insertion_number: u32,
    /// Each examination takes one away.
    read_count: AtomicU8,
    is_protected: bool,
}

fn get_read_weight(size_bytes: u32) -> u8 {
    (FULL_ENTRY_BYTES / size_bytes.max(1)).clamp(1, MAX_READ_WEIGHT) as u8
}

impl<K: Copy + Eq + Hash, V: Clone> TenantCache<K, V> {
    pub fn new(capacity_bytes: u64) -> Self {
        let shard_count = (capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT);
        let create_shard = |_| {
            AlignedShard(RwLock::new(Shard {
                entries: FxHashMap::default(),
                interval_number: 0,
                interval_start: Instant::now(),
                queues: Default::default(),
                protected_bytes: 0,
                tenant_bytes: FxHashMap::default(),
                size_bytes: 0,
                insertion_count: 0,
                evicted_hashes: vec![
                    0;
                    (capacity_bytes / shard_count / BYTES_PER_EVICTED_HASH)
                        as usize
                        + 1
                ],
                capacity_bytes: capacity_bytes / shard_count,
            }))
        };
        Self { shards: (0..shard_count).map(create_shard).collect() }
    }

    /// Evicts the entries that no longer fit.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        for shard in &self.shards {
            let shard = &mut *shard.0.write();
            shard.capacity_bytes = capacity_bytes / self.shards.len() as u64;
            shard.evict_excess_entries();
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.0.read().size_bytes).sum()
    }

    /// Extrapolates from one shard, because keys are spread evenly.
    pub fn estimate_free_bytes(&self) -> u64 {
        let shard = self.shards[0].0.read();
        shard.capacity_bytes.saturating_sub(shard.size_bytes) * self.shards.len() as u64
    }

    fn get_shard(&self, key: &(TenantId, K)) -> &RwLock<Shard<K, V>> {
        // The shard's own table uses the lowest and the highest bits.
        &self.shards[(FxBuildHasher.hash_one(key) >> 28) as usize % self.shards.len()].0
    }

    pub fn get(&self, key: &(TenantId, K)) -> Option<V> {
        let shard = self.get_shard(key).read();
        let entry = shard.entries.get(key)?;
        // Reads first, so that the readers of a popular entry share its cache line.
        let read_count = entry.read_count.load(Relaxed);
        let age = shard.insertion_count.wrapping_sub(entry.insertion_number) as usize;
        let is_new_use = entry.is_protected
            || shard.size_bytes < shard.capacity_bytes / 2
            || age >= shard.queues[0].len() / FIRST_USE_DIVISOR;
        let weight = get_read_weight(entry.size_bytes);
        if read_count < MAX_READ_COUNT * weight && is_new_use {
            entry.read_count.store(read_count + weight, Relaxed);
        }
        if entry.interval_number.load(Relaxed) != shard.interval_number {
            entry.interval_number.store(shard.interval_number, Relaxed);
        }
        Some(entry.value.clone())
    }

    /// Keeps an existing value of `key`. `size_bytes` includes the cache's own overhead.
    pub fn insert(&self, key: (TenantId, K), value: V, size_bytes: u32) {
        let shard = &mut *self.get_shard(&key).write();
        if shard.entries.contains_key(&key) {
            return;
        }
        let now = Instant::now();
        if now >= shard.interval_start + ACTIVITY_INTERVAL {
            (shard.interval_start, shard.interval_number) = (now, shard.interval_number + 1);
        }
        let (slot, hash) = shard.find_evicted_hash(&key);
        let read_count = ((1 + u8::from(*slot == hash)) * get_read_weight(size_bytes) - 1).into();
        shard.insertion_count = shard.insertion_count.wrapping_add(1);
        let (interval_number, insertion_number) =
            (shard.interval_number.into(), shard.insertion_count);
        let entry = Entry {
            value,
            size_bytes,
            interval_number,
            insertion_number,
            read_count,
            is_protected: false,
        };
        shard.entries.insert(key, entry);
        shard.queues[0].push_back(key);
        *shard.tenant_bytes.entry(key.0).or_default() += u64::from(size_bytes);
        shard.size_bytes += u64::from(size_bytes);
        shard.evict_excess_entries();
    }

    pub fn remove(&self, key: &(TenantId, K)) {
        let shard = &mut *self.get_shard(key).write();
        shard.remove_entry(key);
        if shard.queues[0].len() + shard.queues[1].len() > 2 * shard.entries.len() {
            let mut remaining_keys: FxHashMap<_, _> =
                shard.entries.iter().map(|(key, entry)| (*key, entry.is_protected)).collect();
            for (queue, is_protected) in shard.queues.iter_mut().zip([false, true]) {
                queue.retain(|key| {
                    remaining_keys.get(key) == Some(&is_protected)
                        && remaining_keys.remove(key).is_some()
                });
            }
        }
    }
}

impl<K: Copy + Eq + Hash, V> Shard<K, V> {
    /// Returns the slot of `key` in `evicted_hashes`, and its hash.
    fn find_evicted_hash(&mut self, key: &(TenantId, K)) -> (&mut u16, u16) {
        let hash = FxBuildHasher.hash_one(key);
        let index = hash as usize % self.evicted_hashes.len();
        (&mut self.evicted_hashes[index], (hash >> 48) as u16 | 1)
    }

    fn remove_entry(&mut self, key: &(TenantId, K)) {
        let Some(entry) = self.entries.remove(key) else { return };
        self.protected_bytes -= if entry.is_protected { entry.size_bytes.into() } else { 0 };
        self.size_bytes -= u64::from(entry.size_bytes);
        if let Occupied(mut tenant_bytes) = self.tenant_bytes.entry(key.0) {
            *tenant_bytes.get_mut() -= u64::from(entry.size_bytes);
            if *tenant_bytes.get() == 0 {
                tenant_bytes.remove();
            }
        }
    }

    fn evict_excess_entries(&mut self) {
        while self.size_bytes > self.capacity_bytes {
            self.examine_oldest_entry();
        }
    }

    /// Evicts the oldest entry of one queue, or moves it to the end of the protected queue.
    fn examine_oldest_entry(&mut self) {
        let is_protected =
            self.protected_bytes > self.size_bytes - self.size_bytes / PROBATION_DIVISOR;
        let key =
            self.queues[usize::from(is_protected)].pop_front().expect("the queue has entries");
        let Some(entry) =
            self.entries.get_mut(&key).filter(|entry| entry.is_protected == is_protected)
        else {
            return;
        };
        let read_count = entry.read_count.get_mut();
        let is_kept = *read_count > 0
            || *entry.interval_number.get_mut() + 1 >= self.interval_number
                && self.tenant_bytes[&key.0] * self.tenant_bytes.len() as u64
                    <= self.capacity_bytes / 2;
        if !is_kept {
            let (slot, hash) = self.find_evicted_hash(&key);
            *slot = hash;
            return self.remove_entry(&key);
        }
        *read_count = read_count.saturating_sub(1);
        self.protected_bytes += if is_protected { 0 } else { entry.size_bytes.into() };
        entry.is_protected = true;
        self.queues[1].push_back(key);
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const CAPACITY: u32 = 8192;

    fn create_cache() -> TenantCache<u32, ()> {
        TenantCache::new(u64::from(CAPACITY) * 4096)
    }

    /// Returns the number of misses.
    fn read_keys(cache: &TenantCache<u32, ()>, tenant_id: u64, keys: Range<u32>) -> usize {
        let keys = keys.map(|key| (TenantId(tenant_id), key));
        keys.filter(|key| cache.get(key).is_none()).map(|key| cache.insert(key, (), 4096)).count()
    }

    #[tokio::test(start_paused = true)]
    async fn keep_working_sets_during_a_scan_that_reads_each_key_twice() {
        let cache = create_cache();
        for tenant_id in 1..=10 {
            read_keys(&cache, tenant_id, 0..300);
        }
        for start in (0..20 * CAPACITY).step_by(64) {
            read_keys(&cache, 0, start..start + 64);
            read_keys(&cache, 0, start..start + 64);
        }
        assert!((1..=10).all(|tenant_id| read_keys(&cache, tenant_id, 0..300) == 0));
        assert_eq!(cache.get_size_bytes(), u64::from(CAPACITY) * 4096);
    }

    #[tokio::test(start_paused = true)]
    async fn keep_reread_keys_during_a_scan_of_the_same_tenant() {
        let cache = create_cache();
        read_keys(&cache, 1, 0..2000);
        read_keys(&cache, 1, 0..2000);
        for scan_index in 1..10 {
            read_keys(&cache, 1, scan_index * CAPACITY..(scan_index + 1) * CAPACITY);
            assert_eq!(read_keys(&cache, 1, 0..2000), 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn keep_keys_that_return_after_an_eviction_and_not_those_of_one_use() {
        let cache = create_cache();
        let mut next_key = 1000;
        let mut read_new_keys_twice = |count| {
            for key in next_key..next_key + count {
                read_keys(&cache, 1, key..key + 1);
                read_keys(&cache, 1, key..key + 1);
            }
            next_key += count;
        };
        read_new_keys_twice(2 * CAPACITY);
        for _ in 0..5 {
            read_keys(&cache, 1, 0..1000);
            read_new_keys_twice(CAPACITY * 2 / 3);
        }
        read_new_keys_twice(4 * CAPACITY);
        assert!(read_keys(&cache, 1, 0..1000) < 100);
    }

    #[tokio::test(start_paused = true)]
    async fn keep_small_entries_longer_than_large_ones() {
        let cache = create_cache();
        for key in 0..100 {
            cache.insert((TenantId(1), key), (), if key < 50 { 256 } else { 4096 });
        }
        read_keys(&cache, 1, 1000..1000 + 3 * CAPACITY);
        assert_eq!([0..50, 50..100].map(|keys| read_keys(&cache, 1, keys)), [0, 50]);
    }

    #[tokio::test(start_paused = true)]
    async fn give_the_space_of_idle_tenants_to_an_active_one() {
        let cache = create_cache();
        for tenant_id in 1..=u64::from(CAPACITY / 8) {
            read_keys(&cache, tenant_id, 0..4);
        }
        for _ in 0..8 {
            for key in 0..CAPACITY * 3 / 4 {
                read_keys(&cache, 0, key..key + 1);
                read_keys(&cache, 0, key..key + 1);
            }
            tokio::time::advance(ACTIVITY_INTERVAL).await;
        }
        assert_eq!(read_keys(&cache, 0, 0..CAPACITY * 3 / 4), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn follow_changes_of_the_capacity() {
        let cache = create_cache();
        for entry_count in [CAPACITY, CAPACITY / 8, 0, CAPACITY] {
            cache.set_capacity(u64::from(entry_count) * 4096);
            assert!(cache.get_size_bytes() <= u64::from(entry_count) * 4096);
            read_keys(&cache, 1, 0..2 * CAPACITY);
            assert_eq!(cache.get_size_bytes(), u64::from(entry_count) * 4096);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bound_the_keys_of_removed_entries() {
        let cache = create_cache();
        read_keys(&cache, 1, 0..100);
        for _ in 0..10_000 {
            cache.remove(&(TenantId(1), 7));
            assert_eq!(read_keys(&cache, 1, 0..100), 1);
        }
        assert!(cache.shards.iter().all(|shard| shard.0.read().queues[0].len() <= 200));
    }
}
