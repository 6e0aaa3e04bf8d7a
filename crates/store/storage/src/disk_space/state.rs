//! The node's write restrictions and failed flushes.

use std::collections::BTreeMap;

use pagefork_protocol::storage::DiskSpaceStatus;
use pagefork_types::{Error, SegmentKey};
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct DiskSpace {
    /// The restrictions that follow from the last measurement.
    pub(super) status: Mutex<DiskSpaceStatus>,
    /// The segments whose last flush could not write its output, for example without a free inode.
    /// The value is the error, if the disk had free space at that time.
    pub(super) failed_flush_keys: Mutex<BTreeMap<SegmentKey, Option<Error>>>,
}

impl DiskSpace {
    pub fn add_failed_flushes(&self, keys: Vec<SegmentKey>, error: Option<&Error>) {
        self.failed_flush_keys.lock().extend(keys.into_iter().map(|key| (key, error.cloned())));
    }

    pub fn remove_failed_flush(&self, key: SegmentKey) {
        self.failed_flush_keys.lock().remove(&key);
    }

    pub fn has_failed_flushes(&self) -> bool {
        !self.failed_flush_keys.lock().is_empty()
    }
}
