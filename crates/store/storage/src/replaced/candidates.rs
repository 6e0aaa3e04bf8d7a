//! The segments that the current sweep may still remove.

use pagefork_types::SegmentKey;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

/// The segments of the question in progress that the log has not mentioned since.
#[derive(Default)]
pub(crate) struct RemovalCandidates(pub(super) Mutex<FxHashSet<SegmentKey>>);

impl RemovalCandidates {
    pub fn keep_segments(&self, keys: impl IntoIterator<Item = SegmentKey>) {
        let mut candidates = self.0.lock();
        if !candidates.is_empty() {
            for key in keys {
                candidates.remove(&key);
            }
        }
    }
}
