//! The memory in which backends announce their commits to the node, and count their allocations.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};

#[repr(C)]
pub struct CommitTable {
    /// Set by a backend whose transaction becomes the last one of the branch's history. The node clears it.
    pub has_changes: AtomicU64,
    /// The heap memory of all sessions. Only the instance accesses it.
    pub allocated_bytes: AtomicI64,
    /// By the server's process number.
    pub slots: [CommitSlot; crate::MAX_PROCESS_COUNT],
}

#[repr(C)]
#[derive(Default)]
pub struct CommitSlot {
    /// Written by the node. The process may begin commits before this reading of `CLOCK_MONOTONIC`.
    pub permit_end_nanos: AtomicU64,
    /// Written by the process. It is odd from before a commit record until other sessions see the commit.
    sequence_number: AtomicU64,
}

impl CommitSlot {
    /// An earlier process of this slot may have exited within a commit.
    pub fn begin_commit(&self) {
        let previous_number = self.sequence_number.load(SeqCst);
        self.sequence_number.store(previous_number.wrapping_add(1) | 1, SeqCst);
    }

    pub fn end_commit(&self) {
        self.sequence_number.fetch_add(1, SeqCst);
    }

    /// Returns a number that identifies the commit in progress, if there is one.
    pub fn find_pending_commit(&self) -> Option<u64> {
        Some(self.sequence_number.load(SeqCst)).filter(|number| number % 2 == 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commit_is_pending_until_it_ends() {
        let slot = CommitSlot::default();
        assert_eq!(slot.find_pending_commit(), None);
        slot.begin_commit();
        let first_commit = slot.find_pending_commit().unwrap();
        slot.end_commit();
        assert_eq!(slot.find_pending_commit(), None);
        slot.begin_commit();
        assert_ne!(slot.find_pending_commit().unwrap(), first_commit);
    }

    #[test]
    fn commit_replaces_that_of_an_exited_process() {
        for number in [1, u64::MAX] {
            let slot = CommitSlot { sequence_number: number.into(), ..Default::default() };
            slot.begin_commit();
            assert_ne!(slot.find_pending_commit().unwrap(), number);
            slot.end_commit();
            assert_eq!(slot.find_pending_commit(), None);
        }
    }
}
