//! Predicts which files and blocks a tenant's next instance reads first.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::layout::{BlockKey, MAX_ENTRY_COUNT, WHOLE_FILE};

/// A block is predicted if this many of the last 16 instances have used it. A copy that is not used costs
/// about a tenth of a FUSE request. A file costs less, and is predicted after one use.
const MIN_USE_COUNT: u32 = 3;
const MAX_KEY_COUNT: usize = 3584;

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
        let mut counts = Vec::from_iter(
            counts.filter(|(count, key)| count.0 >= MIN_USE_COUNT || key[3] == WHOLE_FILE),
        );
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
            let expected_keys = Vec::from_iter((2..33).contains(&index).then_some(common_key));
            assert_eq!(history.predict_keys(), expected_keys, "index={index}");
        }
    }
}
