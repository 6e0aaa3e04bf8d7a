//! The memory in which backends announce their commits to the node. The library inside PostgreSQL
//! compiles this file too.

use std::sync::atomic::AtomicU64;

#[repr(C)]
pub struct CommitTable {
    /// Set by a backend whose transaction becomes the last one of the branch's history. The node clears it.
    pub has_changes: AtomicU64,
    /// Only the processes use it. See `memory_budget.rs` of the library.
    pub reserved_memory_bytes: AtomicU64,
    /// By the server's process number, which is below the number of sessions plus 100.
    pub slots: [CommitSlot; 1279],
}

#[repr(C)]
pub struct CommitSlot {
    /// Written by the node. The process may begin commits before this reading of `CLOCK_MONOTONIC`.
    pub permit_end_nanos: AtomicU64,
    /// Written by the process. It is odd from before a commit record until that is flushed.
    pub sequence_number: AtomicU64,
}
