//! Announces commits in memory that is shared with the node. A call to the node permits all commits of a
//! short period. `authorization.rs` of `pagefork-volume` has the other side.

use std::sync::atomic::Ordering::SeqCst;

use pagefork_instance_memory::{Operation, commit_table::CommitSlot};

#[cfg(any(feature = "postgres15", feature = "postgres16"))]
use crate::bindings::MyBackendId as MyProcNumber;
#[cfg(not(any(feature = "postgres15", feature = "postgres16")))]
use crate::bindings::MyProcNumber;
use crate::{
    global::Global,
    node::get_commit_table,
    node_calls::call_node,
    server::{INSUFFICIENT_PRIVILEGE, raise_error},
    system::read_monotonic_nanos,
};

/// Until it is set, the slot can have the permit of an earlier process.
static HAS_OWN_PERMIT: Global<bool> = Global::new(false);
static ANNOUNCED_SLOT: Global<Option<&CommitSlot>> = Global::new(None);

/// Raises an error unless the session's token permits the commit.
pub unsafe fn announce_commit(has_changes: bool) {
    let table = get_commit_table();
    let slot_index = MyProcNumber as usize;
    let slot = &table.slots[slot_index];
    if !HAS_OWN_PERMIT.get() || read_monotonic_nanos() >= slot.permit_end_nanos.load(SeqCst) {
        if call_node(Operation::PermitCommits, slot_index as u64).is_err() {
            let message = "cannot execute COMMIT: the session or its token has ended";
            raise_error(INSUFFICIENT_PRIVILEGE, message);
        }
        HAS_OWN_PERMIT.set(true);
    }
    slot.begin_commit();
    ANNOUNCED_SLOT.set(Some(slot));
    if has_changes {
        table.has_changes.store(1, SeqCst);
    }
}

/// The process has flushed its commit record, or has aborted without writing one.
pub fn end_commit() {
    if let Some(slot) = ANNOUNCED_SLOT.take() {
        slot.end_commit();
    }
}
