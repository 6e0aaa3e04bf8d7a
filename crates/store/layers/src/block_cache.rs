//! The node's cache of blocks.
//!
//! Decoded index and root blocks have a cache of their own, so that runs cannot evict them and a read
//! from the disk usually costs only its data block. Runs get the space that they leave.
//!
//! Invariant: between two calls of [`BlockCache::reset_eviction_budgets`], one tenant evicts at most a
//! fixed small share of the index cache. Its further index blocks compete with runs instead, encoded.

use std::sync::Arc;

use pagefork_types::TenantId;
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    StoreOptions,
    discard::DiscardSet,
    layer_format::{IndexEntry, LayerRoot},
    location::BlockKey,
    run_cache::{CacheKey, RunCache},
};

/// Few, so that the index block of a page with very many writers fits in one.
const CACHE_SHARD_COUNT: usize = 8;
/// The key, the cache's own entry and the buffer's reference count.
const CACHE_ENTRY_BYTES: usize = 192;
const TYPICAL_BLOCK_BYTES: u64 = 2048;
/// A tenant's allowance is this fraction of the index cache.
const ALLOWANCE_DIVISOR: u64 = 256;
/// Shards fill unevenly, so evictions begin when less than this fraction of a cache is free.
const FREE_SPACE_DIVISOR: u64 = 8;

#[derive(Clone)]
pub(crate) enum CachedBlock {
    Root(Arc<LayerRoot>),
    Index(Arc<[IndexEntry]>),
    Discards(Arc<DiscardSet>),
}

#[derive(Clone)]
pub(crate) struct BlockWeighter;

impl Weighter<BlockKey, CachedBlock> for BlockWeighter {
    fn weight(&self, _key: &BlockKey, block: &CachedBlock) -> u64 {
        let size_bytes = match block {
            CachedBlock::Root(root) => root.get_size_bytes(),
            CachedBlock::Index(entries) => size_of_val(&**entries),
            CachedBlock::Discards(set) => set.get_size_bytes(),
        };
        // An allocator has four size classes per power of two.
        let class_step = (size_bytes.next_power_of_two() / 8).max(1);
        (CACHE_ENTRY_BYTES + size_bytes.next_multiple_of(class_step)) as u64
    }
}

/// Names a run by its first version and its content, which merges and relocations mostly preserve.
pub(crate) fn create_run_key(tenant_id: TenantId, entry: &IndexEntry) -> CacheKey {
    let IndexEntry { key, block, lsn_span, .. } = *entry;
    let checksum = u32::from_le_bytes(block.checksum);
    let join = |high: u32, low: u32| u64::from(high) << 32 | u64::from(low);
    let shape = join(block.length, lsn_span as u32);
    create_key([tenant_id.0, key.lsn.0, join(key.page_number, checksum), shape])
}

/// Differs from every run's key, because no run is empty.
pub(crate) fn create_encoded_index_key((file_id, offset): BlockKey) -> CacheKey {
    create_key([file_id.0, offset, 0, 0])
}

fn create_key(words: [u64; 4]) -> CacheKey {
    words.map(u64::to_le_bytes).as_flattened().try_into().expect("a key has four words")
}

pub(crate) struct BlockCache {
    /// Its capacity is half of the whole.
    pub indexes: Cache<BlockKey, CachedBlock, BlockWeighter, FxBuildHasher>,
    pub runs: RunCache,
    pub is_isolating: bool,
    /// What each tenant has added to the full index cache since the last renewal.
    used_allowances: Mutex<FxHashMap<TenantId, u64>>,
}

impl BlockCache {
    pub fn new(options: &StoreOptions) -> Self {
        let index_bytes = options.cache_bytes / 2;
        let index_options = OptionsBuilder::new()
            .shards(CACHE_SHARD_COUNT)
            .estimated_items_capacity((index_bytes / TYPICAL_BLOCK_BYTES).max(1) as usize)
            .weight_capacity(index_bytes)
            .build()
            .expect("both capacities are set");
        let lifecycle = Default::default();
        Self {
            indexes: Cache::with_options(index_options, BlockWeighter, FxBuildHasher, lifecycle),
            runs: RunCache::new(options.cache_bytes),
            is_isolating: options.isolation.is_enabled(),
            used_allowances: Mutex::default(),
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.indexes.weight() + self.runs.get_size_bytes()
    }

    /// Returns `false`, and adds nothing, if the tenant has used up its allowance.
    pub fn add_index_block(&self, key: BlockKey, block: &CachedBlock, tenant_id: TenantId) -> bool {
        let capacity = self.indexes.capacity();
        if self.is_isolating && self.indexes.weight() + capacity / FREE_SPACE_DIVISOR > capacity {
            let mut used_allowances = self.used_allowances.lock();
            let used_bytes = used_allowances.entry(tenant_id).or_default();
            if *used_bytes > capacity / ALLOWANCE_DIVISOR {
                return false;
            }
            *used_bytes += BlockWeighter.weight(&key, block);
        }
        self.indexes.insert(key, block.clone());
        self.resize_run_cache();
        true
    }

    pub fn reset_eviction_budgets(&self) {
        self.used_allowances.lock().clear();
    }

    /// Must be called periodically, to give the runs the space of removed index blocks.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.indexes.set_capacity(capacity_bytes / 2);
        self.resize_run_cache();
    }

    fn resize_run_cache(&self) {
        self.runs.set_capacity((2 * self.indexes.capacity()).saturating_sub(self.indexes.weight()));
    }
}
