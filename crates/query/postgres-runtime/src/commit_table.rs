//! The memory that every process of an instance shares with the node.

pub use pagefork_instance_memory::commit_table::{CommitSlot, CommitTable};

use crate::{global::Global, system::map_shared_memory};

/// Maps it at the first call. Returns `None` if that fails.
pub unsafe fn find_commit_table() -> Option<&'static CommitTable> {
    static TABLE: Global<Option<&CommitTable>> = Global::new(None);
    TABLE.set(TABLE.get().or_else(|| map_shared_memory(Some(libc::STDIN_FILENO)).ok()));
    TABLE.get()
}
