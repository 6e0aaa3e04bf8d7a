//! Makes the changes of replication slots durable. They have no WAL record, so the server relies on `fsync`, which
//! the page file system ignores.
//!
//! Invariant: the server acts on a slot's new state only after that is persisted. Otherwise a takeover could lose
//! a new slot, or restore an old `catalog_xmin` whose catalog rows the replayed WAL removes.

use pagefork_instance_memory::{Errno, Operation};

use crate::node_calls::call_node;

const SLOT_DIRECTORY: &[u8] = b"pg_replslot/";

/// Follows each rename. `SaveSlotToPath` and `ReplicationSlotDropPtr` of slot.c both end with one.
pub fn persist_slot_change(new_path: &[u8]) -> Result<(), Errno> {
    let Some(path) = new_path.strip_prefix(SLOT_DIRECTORY) else { return Ok(()) };
    match path.strip_suffix(b"/state") {
        // A start removes such a directory, and the first state of a logical slot is ephemeral.
        Some(directory) if directory.ends_with(b".tmp") => Ok(()),
        Some(_) => call_node(Operation::PersistData, 0),
        // A drop frees space, so it must succeed on full disks.
        None if path.ends_with(b".tmp") => match call_node(Operation::PersistData, 0) {
            Err(Errno::NOSPC) => Ok(()),
            result => result,
        },
        None => Ok(()),
    }
}
