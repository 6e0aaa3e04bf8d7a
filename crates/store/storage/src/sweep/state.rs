//! What one sweep records about each segment for the next.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pagefork_layers::ScanDependencies;
use pagefork_types::{Lsn, SegmentKey};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// What the last sweep saw of a segment.
pub(super) struct SweptSegment {
    pub(super) durable_lsn: Lsn,
    pub(super) write_time: Instant,
    /// The state in which it last needed no collection.
    pub(super) checked_state: Option<CheckedState>,
    /// What the scan of `checked_state` assumed about retention.
    pub(super) dependencies: ScanDependencies,
    pub(super) last_scan: Option<LastScan>,
    /// The segment's size if a deep scan could find enough garbage in `checked_state`, and otherwise zero.
    pub(super) deep_scan_bytes: u64,
    /// The time of the last deep scan, or of the first sweep.
    pub(super) deep_scan_time: Instant,
    /// Whether the last scan may have found garbage of a purged branch.
    pub(super) has_purged_data: bool,
    /// Whether the next scan collects that garbage, however little it is.
    pub(super) is_erasure_due: bool,
}

/// A garbage scan that found too little.
#[derive(Clone, Copy)]
pub(super) struct LastScan {
    pub(super) durable_lsn: Lsn,
    /// The size at which the segment has enough garbage, if it has no more live bytes than at the scan.
    pub(super) max_file_bytes: u64,
    pub(super) skip_count: u32,
    /// The size of the scanned layers, and the garbage in them.
    pub(super) size_bytes: u64,
    pub(super) garbage_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct CheckedState {
    pub(super) durable_lsn: Lsn,
    pub(super) snapshot_version: u64,
    pub(super) is_idle: bool,
}

#[derive(Default)]
pub(crate) struct SweptSegments {
    pub(super) by_key: Mutex<FxHashMap<SegmentKey, SweptSegment>>,
    /// The sum of `deep_scan_bytes` after the last sweep.
    pub(super) deep_scan_bytes: AtomicU64,
    is_erasure_requested: AtomicBool,
}

impl SweptSegments {
    /// Makes the next sweep collect the garbage of purged branches, and empty every file with a dead object.
    pub fn request_erasure(&self) {
        self.is_erasure_requested.store(true, Ordering::Relaxed);
    }

    /// Returns whether an erasure was requested.
    pub(super) fn begin_erasure(&self) -> bool {
        let is_requested = self.is_erasure_requested.swap(false, Ordering::Relaxed);
        if is_requested {
            self.by_key.lock().values_mut().for_each(|it| it.is_erasure_due = it.has_purged_data);
        }
        is_requested
    }

    /// Makes the next sweep scan a segment whose layers were replaced with those of a peer.
    pub fn remove_segment(&self, key: SegmentKey) {
        self.by_key.lock().remove(&key);
    }
}
