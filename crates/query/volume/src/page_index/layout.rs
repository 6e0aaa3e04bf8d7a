//! The format of a page index. The library inside PostgreSQL compiles this file too.
//!
//! The file has a [`Header`], and pages from [`PAGES_OFFSET`] on. The node writes it before the instance
//! starts. Later it reads the accesses, and truncates the file to `PAGES_OFFSET`.

use std::{ffi::CStr, sync::atomic::AtomicU32};

pub const MAX_ENTRY_COUNT: usize = 1536;
pub const MAX_ACCESS_COUNT: usize = 1536;
pub const PAGES_OFFSET: u64 = (size_of::<Header>() as u64).next_multiple_of(64 << 10);
/// The block number in the key of a file itself.
pub const WHOLE_FILE: u32 = u32::MAX;
/// By fork number.
pub const FORK_SUFFIXES: [&str; 4] = ["", "_fsm", "_vm", "_init"];
pub const FORK_COUNT: u32 = FORK_SUFFIXES.len() as u32;
/// A file in each volume's root that contains all others, so that a read needs no lookup of a name. A file
/// begins at its `inode_bits << FILE_OFFSET_BITS`. Only a read with `O_DIRECT` returns current data.
pub const BLOCKS_FILE_NAME: &CStr = c"pagefork.blocks";
pub const FILE_OFFSET_BITS: u32 = 32;
/// The directories that recovery lists, and usually finds nothing in. Below `base` it seeks only init forks
/// and local files.
pub const RECOVERY_DIRECTORIES: [&str; 6] =
    ["base", "pg_commit_ts", "pg_replslot", "pg_snapshots", "pg_tblspc", "pg_twophase"];

/// The database's ID (0 for `global`), the file number, `segment_number * FORK_COUNT + fork_number`, and
/// the block number within the file.
pub type BlockKey = [u32; 4];

#[repr(C)]
pub struct Header {
    /// One bit for each of [`RECOVERY_DIRECTORIES`] in which recovery would find nothing.
    pub empty_directory_bits: AtomicU32,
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
    pub inode_bits: u32,
}
