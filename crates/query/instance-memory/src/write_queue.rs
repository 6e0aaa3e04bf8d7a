//! The page writes that have returned to their processes, and that the node has not applied yet. Such a write needs no
//! context switch. See journal/decisions/postgres-write-queue.md.
//!
//! Invariants:
//! - The node applies the writes in order, and each before any request that is published after it. So no process
//!   can tell a queued write from an applied one, and every commit has a prefix of the instance's writes.
//! - A process changes the size version after it has queued a write that extends a file. The node does not, and
//!   calls no size current while such a write is queued.

use std::sync::atomic::{
    AtomicU32, AtomicU64,
    Ordering::{Acquire, Relaxed, Release, SeqCst},
};

use crate::{
    FileKind, PAGE_BYTES, Request,
    atomic_bytes::{WORD_BYTES, read_bytes, write_bytes},
};

pub const MAX_QUEUED_WRITE_COUNT: u64 = 64;
const ENTRY_COUNT: usize = MAX_QUEUED_WRITE_COUNT as usize;
/// Distinguishes a file's inode number from the value of a write that extends no file.
const EXTENSION_BIT: u64 = 1 << u32::BITS;

/// Every request reads it, so it is apart from the entries, which most instances never use.
#[repr(C)]
pub(crate) struct WriteQueueState {
    /// Set by the node, for WAL and for other files.
    is_open: [AtomicU32; 2],
    /// Held by the process that adds a write. No process waits for it.
    is_locked: AtomicU32,
    added_count: AtomicU64,
    /// A copy of the node's own counter.
    applied_count: AtomicU64,
}

#[repr(C)]
struct EntryHeader {
    request: [AtomicU64; 4],
    extended_inode: AtomicU64,
}

#[repr(C, align(4096))]
pub(crate) struct WriteQueueEntries {
    pages: [[AtomicU64; PAGE_BYTES / WORD_BYTES]; ENTRY_COUNT],
    headers: [EntryHeader; ENTRY_COUNT],
}

/// Writes are numbered from 0.
#[derive(Clone, Copy)]
pub struct WriteQueue<'a> {
    pub(crate) state: &'a WriteQueueState,
    pub(crate) entries: &'a WriteQueueEntries,
}

impl<'a> WriteQueue<'a> {
    fn get_open_flag(self, kind: FileKind) -> &'a AtomicU32 {
        &self.state.is_open[usize::from(kind == FileKind::Wal)]
    }

    /// The node closes the queue while a write to a file of `kind` may have to wait or to fail.
    pub fn set_is_open(self, kind: FileKind, is_open: bool) {
        let flag = self.get_open_flag(kind);
        if flag.load(Relaxed) != u32::from(is_open) {
            flag.store(is_open.into(), Relaxed);
        }
    }

    pub fn get_added_count(self) -> u64 {
        self.state.added_count.load(SeqCst)
    }

    /// Lets the processes reuse the entries of the first `applied_count` writes.
    pub fn set_applied_count(self, applied_count: u64) {
        self.state.applied_count.store(applied_count, Release);
    }

    /// Returns a copy of the request of `write_number`, or `None` if it is malformed.
    pub fn read_write(self, write_number: u64, page: &mut [u8; PAGE_BYTES]) -> Option<Request> {
        let index = (write_number % MAX_QUEUED_WRITE_COUNT) as usize;
        read_bytes(&self.entries.pages[index], 0, page);
        Request::decode(self.entries.headers[index].request.each_ref().map(|it| it.load(Relaxed)))
    }

    /// Returns whether a write from `first_write_number` on extends the file.
    pub fn has_extension(self, first_write_number: u64, inode_number: u32) -> bool {
        (first_write_number..self.get_added_count()).take(ENTRY_COUNT).any(|write_number| {
            let header = &self.entries.headers[(write_number % MAX_QUEUED_WRITE_COUNT) as usize];
            header.extended_inode.load(Relaxed) == EXTENSION_BIT | u64::from(inode_number)
        })
    }

    /// Returns the number of writes that are queued afterwards, or `None` if the queue is closed, full or in use.
    pub(crate) fn try_add_write(
        self,
        kind: FileKind,
        request: Request,
        extended_inode_number: Option<u32>,
        page: &[u8; PAGE_BYTES],
    ) -> Option<u64> {
        let WriteQueueState { is_locked, added_count, applied_count, .. } = self.state;
        if self.get_open_flag(kind).load(Relaxed) == 0 || is_locked.swap(1, Acquire) != 0 {
            return None;
        }
        let write_number = added_count.load(Relaxed);
        let queued_count = write_number.wrapping_sub(applied_count.load(Acquire));
        let has_space = queued_count < MAX_QUEUED_WRITE_COUNT;
        if has_space {
            let index = (write_number % MAX_QUEUED_WRITE_COUNT) as usize;
            let header = &self.entries.headers[index];
            for (target, word) in header.request.iter().zip(request.encode()) {
                target.store(word, Relaxed);
            }
            let extension = extended_inode_number.map_or(0, |it| EXTENSION_BIT | u64::from(it));
            header.extended_inode.store(extension, Relaxed);
            write_bytes(&self.entries.pages[index], 0, page);
            added_count.store(write_number + 1, SeqCst);
        }
        is_locked.store(0, Release);
        has_space.then(|| queued_count + 1)
    }
}
