//! Predicts which files and blocks a tenant's next instance reads first.

use std::cmp::Reverse;

use pagefork_instance_memory::page_index::{BlockKey, MAX_ENTRY_COUNT};
use rustc_hash::FxHashMap;

/// A key is predicted if this many of the last 16 instances have used it. A copy that is not used costs
/// about a tenth of a FUSE request.
const MIN_USE_COUNT: u32 = 4;
const MAX_KEY_COUNT: usize = 3072;

/// Each key has one bit for each recent instance.
#[derive(Default)]
pub(crate) struct AccessHistory(FxHashMap<BlockKey, u16>);

impl AccessHistory {
    pub fn record_instance(&mut self, keys: impl ExactSizeIterator<Item = BlockKey>) {
        self.0.values_mut().for_each(|bits| *bits <<= 1);
        self.0.retain(|_, bits| *bits != 0);
        // Forgets the keys whose last use is oldest, and the predicted ones last.
        let mut recent_bits = u16::MAX;
        while self.0.len() + keys.len() > MAX_KEY_COUNT && recent_bits != 0 {
            recent_bits >>= 1;
            self.0.retain(|_, bits| {
                *bits & recent_bits != 0 || (recent_bits != 0 && bits.count_ones() >= MIN_USE_COUNT)
            });
        }
        keys.for_each(|key| *self.0.entry(key).or_default() |= 1);
    }

    /// Returns ascending keys.
    pub fn predict_keys(&self) -> Vec<BlockKey> {
        let counts = self.0.iter().map(|(&key, bits)| (Reverse(bits.count_ones()), key));
        let mut counts = Vec::from_iter(counts.filter(|(count, _)| count.0 >= MIN_USE_COUNT));
        counts.sort_unstable();
        let mut keys = Vec::from_iter(counts.into_iter().take(MAX_ENTRY_COUNT).map(|(_, key)| key));
        keys.sort_unstable();
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn predict_only_recent_frequent_keys_within_a_bounded_size() {
        let (mut history, common_key) = (AccessHistory::default(), [5, 1259, 0, 0]);
        for index in 0..40 {
            let mut keys = Vec::from_iter((0..1000).map(|block| [5, 16384 + index, 0, block]));
            keys.extend((index < 20).then_some(common_key));
            history.record_instance(keys.into_iter());
            assert!(history.0.len() <= MAX_KEY_COUNT);
            let expected_keys = Vec::from_iter((3..32).contains(&index).then_some(common_key));
            assert_eq!(history.predict_keys(), expected_keys, "index={index}");
        }
    }
}
