//! Bounds the memory of large collected sets.

use std::sync::{Arc, OnceLock, Weak};

use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use rustc_hash::FxBuildHasher;

use crate::{StoreOptions, collected_set::CollectedSet, location::BlockKey};

/// The sets occupy at most this fraction of `cache_bytes`.
const CAPACITY_DIVISOR: u64 = 2;
const TYPICAL_SET_BYTES: u64 = 64 << 10;

/// Holds a set that is too small for this cache, once a read has needed it.
pub(crate) type LoadedSet = OnceLock<Arc<CollectedSet>>;

/// A set, and the stored set that inserted it.
type Entry = (Arc<CollectedSet>, Weak<LoadedSet>);

#[derive(Clone)]
struct SetWeighter;

impl Weighter<BlockKey, Entry> for SetWeighter {
    fn weight(&self, _key: &BlockKey, (set, _): &Entry) -> u64 {
        set.get_size_bytes() as u64
    }
}

pub(crate) struct CollectedSetCache(Cache<BlockKey, Entry, SetWeighter, FxBuildHasher>);

impl CollectedSetCache {
    pub fn new(options: &StoreOptions) -> Self {
        let capacity_bytes = options.cache_bytes / CAPACITY_DIVISOR;
        let cache_options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity((capacity_bytes / TYPICAL_SET_BYTES).max(1) as usize)
            .weight_capacity(capacity_bytes)
            .build()
            .expect("both capacities are set");
        Self(Cache::with_options(cache_options, SetWeighter, FxBuildHasher, Default::default()))
    }

    pub fn get_set(&self, key: BlockKey) -> Option<Arc<CollectedSet>> {
        self.0.get(&key).map(|(set, _)| set)
    }

    pub fn insert_set(&self, key: BlockKey, set: Arc<CollectedSet>, owner: &Arc<LoadedSet>) {
        self.0.insert(key, (set, Arc::downgrade(owner)));
    }

    /// Removes each entry whose `owner` was dropped.
    pub fn remove_replaced_sets(&self) {
        self.0.retain(|_, (_, owner)| owner.strong_count() > 0);
    }
}
