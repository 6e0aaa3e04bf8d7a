//! The memory in which backends announce their commits to the node, and count their allocations. The library inside PostgreSQL
//! compiles this file too.

use std::sync::atomic::{AtomicI64, AtomicU64};

#[repr(C)]
pub struct CommitTable {
    /// Set by a backend whose transaction becomes the last one of the branch's history. The node clears it.
    pub has_changes: AtomicU64,
    /// The heap memory of all sessions. Only the instance accesses it.
    pub allocated_bytes: AtomicI64,
    /// Written by the node: the branch's read requests that it has not answered.
    pub pending_read_count: AtomicU64,
    /// By the server's process number, which is below 200.
    pub slots: [CommitSlot; 255],
}

#[repr(C)]
pub struct CommitSlot {
    /// Written by the node. The process may begin commits before this reading of `CLOCK_MONOTONIC`.
    pub permit_end_nanos: AtomicU64,
    /// Written by the process. It is odd from before a commit record until other sessions see the commit.
    pub sequence_number: AtomicU64,
}
