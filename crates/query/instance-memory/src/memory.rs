//! The whole shared memory of one instance. It starts as zeros, and takes space only where it is touched.

use std::{
    ops::Range,
    sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst},
};

use rustix::io::Errno;

use crate::{
    DATA_BYTES, PreloadTable,
    commit_table::CommitTable,
    slot::{Slot, SlotData, SlotHeader},
    write_queue::{WriteQueue, WriteQueueEntries, WriteQueueState},
};

/// Covers the highest `max_sessions`, and the server's other processes.
pub const MAX_PROCESS_COUNT: usize = 1100;
/// A process uses one slot at a time, and waits while all are claimed.
pub const SLOT_COUNT: usize = 1 << u8::BITS;
const SIZE_VERSION_COUNT: usize = 256;
/// The aligned range of a file that has one content version.
pub const BLOCK_BYTES: usize = DATA_BYTES;
const CONTENT_VERSION_COUNT: usize = 256;

#[repr(C)]
pub struct InstanceMemory {
    /// Written by the node. See `DoorbellMessage`.
    pub instance_key: AtomicU64,
    is_closed: AtomicU32,
    /// Files share an element if their inode numbers are congruent.
    size_versions: [AtomicU32; SIZE_VERSION_COUNT],
    /// Blocks share an element if their hashes are equal.
    content_versions: [AtomicU32; CONTENT_VERSION_COUNT],
    write_queue_state: WriteQueueState,
    headers: [SlotHeader; SLOT_COUNT],
    pub commit_table: CommitTable,
    pub preload_table: PreloadTable,
    data: [SlotData; SLOT_COUNT],
    write_queue_entries: WriteQueueEntries,
}

impl InstanceMemory {
    pub fn get_slot(&self, index: u8) -> Slot<'_> {
        let index = usize::from(index);
        Slot { header: &self.headers[index], data: &self.data[index].0 }
    }

    pub fn get_size_version(&self, inode_number: u32) -> u32 {
        self.size_versions[inode_number as usize % SIZE_VERSION_COUNT].load(SeqCst)
    }

    /// Precedes any reply that can show the file's new size, or follows a queued write. Returns the previous version.
    pub fn record_size_change(&self, inode_number: u32) -> u32 {
        self.size_versions[inode_number as usize % SIZE_VERSION_COUNT].fetch_add(1, SeqCst)
    }

    fn find_content_version(&self, inode_number: u32, block_index: u64) -> &AtomicU32 {
        let file_hash = u64::from(inode_number.wrapping_mul(0x9e37_79b9) >> 16);
        &self.content_versions[(file_hash + block_index) as usize % CONTENT_VERSION_COUNT]
    }

    /// Returns the version of the block that contains `offset`.
    pub fn get_content_version(&self, inode_number: u32, offset: u64) -> u32 {
        self.find_content_version(inode_number, offset / BLOCK_BYTES as u64).load(SeqCst)
    }

    /// Precedes the return of a write or truncation of `bytes`, and follows the time from which a read shows it.
    pub fn record_content_change(&self, inode_number: u32, bytes: Range<u64>) {
        let block_indexes =
            bytes.start / BLOCK_BYTES as u64..bytes.end.div_ceil(BLOCK_BYTES as u64);
        for block_index in block_indexes.take(CONTENT_VERSION_COUNT) {
            self.find_content_version(inode_number, block_index).fetch_add(1, SeqCst);
        }
    }

    pub fn get_write_queue(&self) -> WriteQueue<'_> {
        WriteQueue { state: &self.write_queue_state, entries: &self.write_queue_entries }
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
