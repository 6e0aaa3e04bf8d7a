//! Learns which files and pages a tenant's instances use soon after their start.

use std::sync::Arc;

use hashlink::LruCache;
use pagefork_instance_memory::{MAX_PRELOAD_ENTRY_COUNT, PreloadKey};
use pagefork_types::TenantId;
use parking_lot::Mutex;

/// A tenant's history takes at most 72 KiB.
const MAX_TENANT_COUNT: usize = 1024;
const MAX_KEY_COUNT: usize = 3072;
/// The weight of the last instance. That of each earlier one shrinks by the same fraction.
const SAMPLE_WEIGHT: f32 = 1.0 / 32.0;
/// The smallest entry of the preload table costs about a twentieth of a request. A key that was used once stays
/// below it.
const MIN_PRELOAD_WEIGHT: f32 = 0.05;
const MIN_RETAINED_WEIGHT: f32 = 0.0125;

#[derive(Default)]
pub(crate) struct AccessHistory {
    /// Each key with the weight of the instances that have used it, in the order of the keys.
    entries: Vec<(PreloadKey, f32)>,
    /// The weight of all instances, which approaches 1.
    total_weight: f32,
}

pub(crate) struct AccessHistories(Mutex<LruCache<TenantId, Arc<Mutex<AccessHistory>>>>);

impl Default for AccessHistories {
    fn default() -> Self {
        Self(LruCache::new(MAX_TENANT_COUNT).into())
    }
}

impl AccessHistories {
    pub fn get_history(&self, tenant_id: TenantId) -> Arc<Mutex<AccessHistory>> {
        let histories = &mut *self.0.lock();
        let history = histories.get(&tenant_id).cloned().unwrap_or_default();
        histories.insert(tenant_id, history.clone());
        history
    }
}

/// Keeps the order of the keys.
fn keep_most_frequent(entries: &mut Vec<(PreloadKey, f32)>, max_count: usize) {
    if entries.len() > max_count {
        entries.sort_by(|left, right| right.1.total_cmp(&left.1));
        entries.truncate(max_count);
        entries.sort_unstable_by_key(|entry| entry.0);
    }
}

impl AccessHistory {
    /// `keys` are those that one instance has used. The use of a page counts for its file too, so a file is at
    /// least as frequent as its pages.
    pub fn record_instance(&mut self, mut keys: Vec<PreloadKey>) {
        keys.extend_from_within(..);
        let key_count = keys.len() / 2;
        keys[key_count..].iter_mut().for_each(|key| key.page_index = None);
        keys.sort_unstable();
        keys.dedup();
        self.total_weight += (1.0 - self.total_weight) * SAMPLE_WEIGHT;
        self.entries.iter_mut().for_each(|entry| entry.1 *= 1.0 - SAMPLE_WEIGHT);
        self.entries.extend(keys.into_iter().map(|key| (key, SAMPLE_WEIGHT)));
        self.entries.sort_by_key(|entry| entry.0);
        self.entries.dedup_by(|next, entry| {
            entry.1 += if next.0 == entry.0 { next.1 } else { 0.0 };
            next.0 == entry.0
        });
        self.entries.retain(|entry| entry.1 >= MIN_RETAINED_WEIGHT);
        keep_most_frequent(&mut self.entries, MAX_KEY_COUNT);
        self.entries.shrink_to_fit();
    }

    /// Returns ascending keys, and the share of the instances that use each.
    pub fn select_keys(&self) -> (Vec<PreloadKey>, Vec<f32>) {
        let mut entries = self.entries.clone();
        entries.retain(|entry| entry.1 >= MIN_PRELOAD_WEIGHT);
        keep_most_frequent(&mut entries, MAX_PRELOAD_ENTRY_COUNT);
        entries.into_iter().map(|(key, weight)| (key, weight / self.total_weight)).unzip()
    }
}

#[cfg(test)]
mod tests {
    use pagefork_instance_memory::FileId;

    use super::*;

    fn create_key(page_index: Option<u32>) -> PreloadKey {
        PreloadKey { file_id: FileId::from_path(b"base/5/16384").unwrap(), page_index }
    }

    #[test]
    fn select_the_pages_that_recent_instances_share() {
        let mut history = AccessHistory::default();
        for index in 0..200 {
            let page_indexes = [u32::from(index >= 50), u32::from(index >= 50), 1000 + index];
            history.record_instance(page_indexes.map(|it| create_key(Some(it))).into());
            let expected_keys = match index {
                0 => vec![],
                1..50 => vec![None, Some(0)],
                50..140 => continue,
                _ => vec![None, Some(1)],
            };
            assert_eq!(
                history.select_keys().0,
                Vec::from_iter(expected_keys.into_iter().map(create_key))
            );
        }
    }

    #[test]
    fn keep_the_most_frequent_keys_within_the_limits() {
        let mut history = AccessHistory::default();
        for page_indexes in [0..5000, 0..5000, 2000..2010] {
            history.record_instance(page_indexes.map(|it| create_key(Some(it))).collect());
        }
        let (keys, frequencies) = history.select_keys();
        assert!((frequencies[0] - 1.0).abs() < 0.001 && (frequencies[1] - 0.66).abs() < 0.01);
        assert_eq!((history.entries.len(), keys.len()), (MAX_KEY_COUNT, MAX_PRELOAD_ENTRY_COUNT));
        assert!(keys.is_sorted() && keys[0] == create_key(None));
        assert_eq!(keys.last(), Some(&create_key(Some(2009))));
    }
}
