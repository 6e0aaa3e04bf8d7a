//! The steps that the library adds to crash recovery, as callbacks of the server's resource managers.

mod checkpoint;
mod discarded_pages;
mod wal_reader;

use std::ffi::c_int;

use crate::bindings::*;

/// The resource manager `XLOG` has neither callback of its own.
pub unsafe fn install_callbacks() {
    let manager = get_resource_manager(RM_XLOG_ID);
    (*manager).rm_startup = Some(begin_replay);
    (*manager).rm_cleanup = Some(end_replay);
}

unsafe extern "C" fn begin_replay() {
    checkpoint::collect_sync_requests();
    discarded_pages::prepare_replay();
}

unsafe extern "C" fn end_replay() {
    remove_unlogged_data();
    checkpoint::bypass_checkpointer();
}

unsafe fn get_resource_manager(manager_id: RmgrIds) -> *mut RmgrData {
    (&raw mut RmgrTable).cast::<RmgrData>().add(manager_id as usize)
}

/// Only a position of an earlier release has unlogged relations.
///
/// Follows the replay, and precedes the copy of each init fork, which fails if its main fork exists. The
/// server removes only the main forks whose init fork existed before the replay, but the files can have
/// been persisted between the creation of the two.
unsafe fn remove_unlogged_data() {
    ResetUnloggedRelations(UNLOGGED_RELATION_CLEANUP as c_int);
}
