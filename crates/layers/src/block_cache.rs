//! The node's cache of decoded blocks.
//!
//! Index and root blocks have a cache of their own, so that runs cannot evict them and a read from
//! the disk usually costs only its data block. Runs get the space that they leave.
//!
//! Invariant: between two calls of [`BlockCache::renew_allowances`], one tenant evicts at most a
//! fixed small share of the index cache. Its further index blocks compete with runs instead.

use std::sync::Arc;

use bytes::Bytes;
use pagefork_types::TenantId;
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::{
    StoreOptions,
    data_file::FileId,
    file_layer::{IndexEntry, LayerRoot},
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
    Run(Bytes),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BlockKind {
    /// A root block or an index block.
    Index,
    Run,
}

#[derive(Clone)]
pub(crate) struct BlockWeighter;

/// A file and an offset in it.
pub(crate) type BlockKey = (FileId, u64);
type WeightedCache = Cache<BlockKey, CachedBlock, BlockWeighter, FxBuildHasher>;

impl Weighter<BlockKey, CachedBlock> for BlockWeighter {
    fn weight(&self, _key: &BlockKey, block: &CachedBlock) -> u64 {
        let size_bytes = match block {
            CachedBlock::Root(root) => root.get_size_bytes(),
            CachedBlock::Index(entries) => size_of_val(&**entries),
            CachedBlock::Run(bytes) => bytes.len(),
        };
        // An allocator has four size classes per power of two, and a page with its header is just
        // past one.
        let class_step = (size_bytes.next_power_of_two() / 8).max(1);
        (CACHE_ENTRY_BYTES + size_bytes.next_multiple_of(class_step)) as u64
    }
}

pub(crate) struct BlockCache {
    pub indexes: WeightedCache,
    pub runs: WeightedCache,
    is_isolating: bool,
    /// What each tenant has added to the full index cache since the last renewal.
    used_allowances: Mutex<FxHashMap<TenantId, u64>>,
}

impl BlockCache {
    pub fn new(options: &StoreOptions) -> Self {
        Self {
            indexes: create_cache(options.cache_bytes / 2),
            runs: create_cache(options.cache_bytes / 2),
            is_isolating: options.isolation.is_enabled(),
            used_allowances: Mutex::default(),
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.indexes.weight() + self.runs.weight()
    }

    pub fn get_block(&self, key: BlockKey, kind: BlockKind) -> Option<CachedBlock> {
        let index_block = if kind == BlockKind::Index { self.indexes.get(&key) } else { None };
        index_block.or_else(|| self.runs.get(&key))
    }

    /// The runs of a bulk read only fill free space.
    pub fn add_block(
        &self,
        key: BlockKey,
        block: &CachedBlock,
        tenant_id: TenantId,
        is_bulk: bool,
    ) {
        let cache = match block {
            CachedBlock::Run(_) if is_bulk && self.would_evict(&self.runs) => return,
            CachedBlock::Run(_) => &self.runs,
            _ if self.would_evict(&self.indexes) => {
                let mut used_allowances = self.used_allowances.lock();
                let used_bytes = used_allowances.entry(tenant_id).or_default();
                let is_allowed = *used_bytes <= self.indexes.capacity() / ALLOWANCE_DIVISOR;
                *used_bytes += BlockWeighter.weight(&key, block);
                if is_allowed { &self.indexes } else { &self.runs }
            }
            _ => &self.indexes,
        };
        cache.insert(key, block.clone());
    }

    fn would_evict(&self, cache: &WeightedCache) -> bool {
        let capacity = cache.capacity();
        self.is_isolating && cache.weight() + capacity / FREE_SPACE_DIVISOR > capacity
    }

    pub fn renew_allowances(&self) {
        self.used_allowances.lock().clear();
    }

    /// Must be called periodically. It leaves the indexes room to grow until the next call.
    pub fn divide_capacity(&self, capacity_bytes: u64) {
        let index_bytes = (2 * self.indexes.weight()).clamp(capacity_bytes / 4, capacity_bytes / 2);
        self.indexes.set_capacity(index_bytes);
        self.runs.set_capacity(capacity_bytes - index_bytes);
    }
}

fn create_cache(capacity_bytes: u64) -> WeightedCache {
    let options = OptionsBuilder::new()
        .shards(CACHE_SHARD_COUNT)
        .estimated_items_capacity((capacity_bytes / TYPICAL_BLOCK_BYTES).max(1) as usize)
        .weight_capacity(capacity_bytes)
        .build()
        .expect("both capacities are set");
    Cache::with_options(options, BlockWeighter, FxBuildHasher, Default::default())
}
