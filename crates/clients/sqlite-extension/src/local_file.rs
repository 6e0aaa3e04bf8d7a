//! Syncs the first commit of a new local database.
//!
//! `VACUUM INTO` gives its output the `synchronous` setting of its source, which is `off` for a branch.

use std::ffi::{c_int, c_void};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods};

#[repr(C)]
pub struct SyncHook {
    methods: sqlite3_io_methods,
    original_methods: *const sqlite3_io_methods,
}

/// `file` must be open, and `hook` must be writable for as long.
pub unsafe fn install_sync_hook(file: *mut sqlite3_file, hook: *mut SyncHook) {
    // SAFETY: by this function's contract.
    unsafe {
        let (original_methods, mut size_bytes) = ((*file).pMethods, 0);
        (*original_methods).xFileSize.map(|get_size| get_size(file, &mut size_bytes));
        if size_bytes == 0 {
            let methods =
                sqlite3_io_methods { xFileControl: Some(control_file), ..*original_methods };
            hook.write(SyncHook { methods, original_methods });
            (*file).pMethods = hook.cast();
        }
    }
}

/// SQLite sends `SQLITE_FCNTL_SYNC` after the writes of a commit, whatever `synchronous` is.
unsafe extern "C" fn control_file(
    file: *mut sqlite3_file,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: only the methods in a `SyncHook` have this function.
    unsafe {
        let methods = &*(*(*file).pMethods.cast::<SyncHook>()).original_methods;
        if let (ffi::SQLITE_FCNTL_SYNC, Some(sync_file)) = (operation, methods.xSync) {
            (*file).pMethods = methods;
            let code = sync_file(file, ffi::SQLITE_SYNC_NORMAL);
            if code != ffi::SQLITE_OK {
                return code;
            }
        }
        methods
            .xFileControl
            .map_or(ffi::SQLITE_NOTFOUND, |control| control(file, operation, argument))
    }
}
