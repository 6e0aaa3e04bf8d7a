//! The memory that every process of an instance shares with the node.

#[path = "../../volume/src/commit_memory/layout.rs"]
mod layout;

pub use self::layout::{CommitSlot, CommitTable};
use crate::{global::Global, libc};

/// Maps it at the first call. Returns `None` if that fails.
pub unsafe fn find_commit_table() -> Option<&'static CommitTable> {
    static TABLE: Global<Option<&CommitTable>> = Global::new(None);
    TABLE.set(TABLE.get().or_else(|| libc::map_shared_memory(Some(libc::STANDARD_INPUT)).ok()));
    TABLE.get()
}
