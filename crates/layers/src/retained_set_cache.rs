//! Bounds the memory of large retained sets, of which each segment can have its own.

use std::sync::{Arc, Weak};

use pagefork_types::TenantId;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use rustc_hash::FxBuildHasher;

use crate::{
    StoreOptions,
    retained_set::{LoadedSet, RetainedSet},
};

/// The sets occupy at most this fraction of `cache_bytes`.
const CAPACITY_DIVISOR: u64 = 2;
const TYPICAL_SET_BYTES: u64 = 64 << 10;

/// A tenant, a version of its retention snapshot, and the length and checksum of the encoded set.
/// Segments that were collected under one snapshot share an entry.
pub(crate) type SetKey = (TenantId, u64, u32, [u8; 4]);

/// A set, and the stored set that inserted it.
type Entry = (Arc<RetainedSet>, Weak<LoadedSet>);

#[derive(Clone)]
struct SetWeighter;

impl Weighter<SetKey, Entry> for SetWeighter {
    fn weight(&self, _key: &SetKey, (set, _): &Entry) -> u64 {
        set.get_size_bytes() as u64
    }
}

pub(crate) struct RetainedSetCache(Cache<SetKey, Entry, SetWeighter, FxBuildHasher>);

impl RetainedSetCache {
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

    pub fn get_set(&self, key: SetKey) -> Option<Arc<RetainedSet>> {
        self.0.get(&key).map(|(set, _)| set)
    }

    pub fn insert_set(&self, key: SetKey, set: Arc<RetainedSet>, owner: &Arc<LoadedSet>) {
        self.0.insert(key, (set, Arc::downgrade(owner)));
    }

    /// Removes each entry whose `owner` was dropped. A segment that shared it loads it again.
    pub fn remove_replaced_sets(&self) {
        self.0.retain(|_, (_, owner)| owner.strong_count() > 0);
    }
}
