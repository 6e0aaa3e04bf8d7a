//! The format of a page index.
//!
//! The file has a [`Header`], and pages from [`PAGES_OFFSET`] on. The node writes it before the instance
//! starts. Later it reads the accesses, and truncates the file to `PAGES_OFFSET`.

use std::sync::atomic::AtomicU32;

pub const MAX_ENTRY_COUNT: usize = 768;
pub const MAX_ACCESS_COUNT: usize = 1024;
pub const PAGES_OFFSET: u64 = (size_of::<Header>() as u64).next_multiple_of(64 << 10);
/// The block number in the key of a file itself.
pub const WHOLE_FILE: u32 = u32::MAX;
/// By fork number.
pub const FORK_SUFFIXES: [&str; 4] = ["", "_fsm", "_vm", "_init"];
pub const FORK_COUNT: u32 = FORK_SUFFIXES.len() as u32;

/// The database's ID (0 for `global`), the file number, `segment_number * FORK_COUNT + fork_number`, and
/// the block number within the file.
pub type BlockKey = [u32; 4];

#[repr(C)]
pub struct Header {
    pub entry_count: u32,
    /// By ascending key.
    pub entries: [Entry; MAX_ENTRY_COUNT],
    pub access_count: AtomicU32,
    /// The first files that the instance has opened, and the first blocks that it has read.
    pub accesses: [[AtomicU32; 4]; MAX_ACCESS_COUNT],
}

#[repr(C)]
pub struct Entry {
    pub key: BlockKey,
    /// A file's number of blocks, or the index of a block's page. The instance overwrites an outdated value.
    pub value: AtomicU32,
}
