//! The whole shared memory of one instance. It starts as zeros, and takes space only where it is touched.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use rustix::io::Errno;

use crate::{
    PreloadTable,
    commit_table::CommitTable,
    slot::{Slot, SlotData, SlotHeader},
};

/// Covers the highest `max_sessions`, and the server's other processes.
pub const MAX_PROCESS_COUNT: usize = 1100;
/// A process uses one slot at a time, and waits while all are claimed.
pub const SLOT_COUNT: usize = 1 << u8::BITS;
const SIZE_VERSION_COUNT: usize = 256;

#[repr(C)]
pub struct InstanceMemory {
    /// Written by the node. See `DoorbellMessage`.
    pub instance_key: AtomicU64,
    is_closed: AtomicU32,
    /// Files share an element if their inode numbers are congruent.
    size_versions: [AtomicU32; SIZE_VERSION_COUNT],
    headers: [SlotHeader; SLOT_COUNT],
    pub commit_table: CommitTable,
    pub preload_table: PreloadTable,
    data: [SlotData; SLOT_COUNT],
}

impl InstanceMemory {
    pub fn get_slot(&self, index: u8) -> Slot<'_> {
        let index = usize::from(index);
        Slot { header: &self.headers[index], data: &self.data[index].0 }
    }

    pub fn get_size_version(&self, inode_number: u32) -> u32 {
        self.size_versions[inode_number as usize % SIZE_VERSION_COUNT].load(SeqCst)
    }

    /// The node calls it before any reply can show the file's new size.
    pub fn record_size_change(&self, inode_number: u32) {
        self.size_versions[inode_number as usize % SIZE_VERSION_COUNT].fetch_add(1, SeqCst);
    }

    /// Fails the requests that the node has not taken, and all later ones, with `EIO`.
    pub fn close_slots(&self) {
        self.is_closed.store(1, SeqCst);
        (0..=u8::MAX).for_each(|index| self.fail_request_if_closed(index));
    }

    pub(crate) fn fail_request_if_closed(&self, slot_index: u8) {
        let slot = self.get_slot(slot_index);
        if self.is_closed.load(SeqCst) != 0 && slot.take_request().is_some() {
            slot.send_reply(Err(Errno::IO));
        }
    }
}
