//! Logs the init fork of each new unlogged index. An access method that uses generic WAL, such as
//! `bloom`, leaves those pages only in shared buffers. A sequence's is logged too, because full disks
//! can refuse its persist.
//!
//! Invariant: the commit of an unlogged index's build follows the images of its init fork.

use std::ffi::c_int;

use crate::{
    bindings::*,
    global::Global,
    server::{find_relation_id, inspect_created_files},
};

/// Selects the files of a relation that is not temporary.
const NO_BACKEND_NUMBER: c_int = -1;

/// The unlogged indexes that this process has created, and not yet built. With `CONCURRENTLY`, a later
/// transaction does that.
static PENDING_FILES: Global<Vec<RelFileLocator>> = Global::new(Vec::new());

/// Precedes each commit.
pub unsafe fn log_new_init_forks() {
    let pending_files = PENDING_FILES.as_ptr();
    inspect_created_files(|files| (*pending_files).extend_from_slice(files));
    let pending_files = &mut *pending_files;
    for index in (0..pending_files.len()).rev() {
        let file = pending_files[index];
        if !is_unlogged_index_or_sequence(&file) || log_fork(file, INIT_FORKNUM) {
            pending_files.swap_remove(index);
        }
    }
}

unsafe fn is_unlogged_index_or_sequence(file: &RelFileLocator) -> bool {
    let relation_id = find_relation_id(file);
    [RELKIND_INDEX, RELKIND_SEQUENCE].contains(&(get_rel_relkind(relation_id) as u8))
        && get_rel_persistence(relation_id) as u8 == RELPERSISTENCE_UNLOGGED
}

/// Returns false if the fork does not exist yet.
pub unsafe fn log_fork(file: RelFileLocator, fork: ForkNumber) -> bool {
    let storage = smgropen(file, NO_BACKEND_NUMBER);
    if !smgrexists(storage, fork) {
        return false;
    }
    let page_count = smgrnblocks(storage, fork);
    let relation = CreateFakeRelcacheEntry(file);
    log_newpage_range(relation, fork, 0, page_count, false);
    FreeFakeRelcacheEntry(relation);
    true
}
