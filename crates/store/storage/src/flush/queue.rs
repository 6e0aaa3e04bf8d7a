//! The segments that wait for a flush, and the slots of the running flushes.

use std::collections::BTreeMap;

use pagefork_types::{SegmentKey, TenantId};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

/// For the large flushes of each tenant, and for the batches of small segments.
const MAX_FLUSHES_PER_OWNER: usize = 2;
/// For the large flushes of all tenants.
const MAX_LARGE_FLUSHES: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct QueuedFlush {
    pub first_write_time: Instant,
    pub is_requested: bool,
}

#[derive(Default)]
pub(crate) struct FlushQueue {
    pub(super) segments: Mutex<BTreeMap<SegmentKey, QueuedFlush>>,
    /// The tenant of each running flush; `None` for a batch of small segments.
    pub(super) running_owners: Mutex<Vec<Option<TenantId>>>,
    pub(super) signal: Notify,
}

impl FlushQueue {
    pub(super) fn has_free_slot(&self, owner: Option<TenantId>) -> bool {
        let owners = self.running_owners.lock();
        owners.iter().filter(|&&other| other == owner).count() < MAX_FLUSHES_PER_OWNER
            && (owner.is_none() || owners.iter().flatten().count() < MAX_LARGE_FLUSHES)
    }

    pub(super) fn release_slot(&self, owner: Option<TenantId>) {
        let mut owners = self.running_owners.lock();
        let index = owners.iter().position(|&other| other == owner);
        owners.swap_remove(index.expect("the flush is running"));
        self.signal.notify_one();
    }

    pub(super) fn add_segment(&self, key: SegmentKey, is_requested: bool) {
        let create_entry = || QueuedFlush { first_write_time: Instant::now(), is_requested };
        self.segments.lock().entry(key).or_insert_with(create_entry).is_requested |= is_requested;
    }
}
