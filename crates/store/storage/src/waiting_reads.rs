//! The reads that wait for records which the node has not applied.

use std::collections::BTreeMap;

use pagefork_types::{Lsn, SegmentKey};
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct WaitingReads {
    /// By segment and `wait_lsn`. No count is zero.
    read_counts: Mutex<BTreeMap<(SegmentKey, Lsn), usize>>,
}

/// Counts as one waiting read until it is dropped.
pub(crate) struct WaitingReadGuard<'a> {
    reads: &'a WaitingReads,
    position: (SegmentKey, Lsn),
}

impl WaitingReads {
    pub fn add_read(&self, key: SegmentKey, wait_lsn: Lsn) -> WaitingReadGuard<'_> {
        *self.read_counts.lock().entry((key, wait_lsn)).or_default() += 1;
        WaitingReadGuard { reads: self, position: (key, wait_lsn) }
    }

    /// Returns whether a read of the segment waits for `lsn` or a later one.
    pub fn is_record_awaited(&self, key: SegmentKey, lsn: Lsn) -> bool {
        self.read_counts.lock().range((key, lsn)..=(key, Lsn::MAX)).next().is_some()
    }
}

impl Drop for WaitingReadGuard<'_> {
    fn drop(&mut self) {
        let mut read_counts = self.reads.read_counts.lock();
        let read_count = read_counts.get_mut(&self.position).expect("each guard is counted");
        *read_count -= 1;
        if *read_count == 0 {
            read_counts.remove(&self.position);
        }
    }
}
