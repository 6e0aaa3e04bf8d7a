//! The callbacks that observe the statements of the host's connection. SQLite has one trace callback per
//! connection, so [`failed_release`] replaces that of [`watch_statements`] and later restores it.

mod failed_release;

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};

use rusqlite::{ffi, ffi::sqlite3};

pub use self::failed_release::abort_failed_release;
use crate::{
    commit_order::select_commit_phase,
    error::{Result, report_error},
    host::{get_host, has_branch_methods},
    settings::{enable_secure_delete, restore_normal_locking},
};

/// Calls [`restore_normal_locking`] at each statement that selects exclusive locking. Within a transaction
/// no later lock would do so, and SQLite would not call the VFS again. The same holds for
/// [`enable_secure_delete`]. Also calls [`guard_commit`].
///
/// The deprecated `sqlite3_profile` leaves the application's trace callback in place, but a new trace
/// callback disables it, so each transaction registers it again.
pub unsafe fn watch_statements(database: *mut sqlite3, is_attaching: bool) {
    unsafe extern "C" fn handle_profile(database: *mut c_void, sql: *const c_char, _nanos: u64) {
        // SAFETY: SQLite passes the text of a statement of the open connection `database`.
        unsafe {
            let sql = CStr::from_ptr(sql).to_bytes();
            let has_keyword = |keyword: &[u8]| {
                sql.windows(keyword.len()).any(|word| word.eq_ignore_ascii_case(keyword))
            };
            if has_keyword(b"exclusive") {
                let _ = restore_normal_locking(database.cast());
            }
            // The second condition excludes the statements of `enable_secure_delete` itself.
            if has_keyword(b"secure_delete") && !sql.ends_with(b"\".secure_delete = on") {
                enable_secure_delete(database.cast());
            }
            guard_commit(database.cast());
        }
    }
    unsafe extern "C" fn handle_trace(
        _event: c_uint,
        database: *mut c_void,
        _statement: *mut c_void,
        sql: *const c_char,
    ) -> c_int {
        // SAFETY: as above.
        unsafe { handle_profile(database, sql, 0) };
        0
    }
    // SAFETY: the caller passes an open connection, which ends the callbacks when it closes.
    unsafe {
        match (get_host().profile, get_host().trace) {
            (Some(profile), _) => _ = profile(database, handle_profile, database.cast()),
            (None, Some(trace)) if is_attaching => {
                trace(database, ffi::SQLITE_TRACE_STMT, handle_trace, database.cast());
            }
            _ => {}
        }
    }
}

/// Called after each statement. A cache spill takes a branch's exclusive lock early, and no lock then
/// follows a write to another database. This replaces the application's commit hook only in a transaction
/// that cannot commit.
///
/// `database` must be open.
pub unsafe fn guard_commit(database: *mut sqlite3) {
    // SAFETY: by this function's contract.
    unsafe {
        if check_attached_writers(database).is_err() {
            install_commit_hook(database);
        }
    }
}

/// Replaces the application's commit hook with one that refuses a transaction that cannot commit atomically.
///
/// `database` must be open.
pub unsafe fn install_commit_hook(database: *mut sqlite3) {
    unsafe extern "C" fn refuse_commit(database: *mut c_void) -> c_int {
        // SAFETY: this is the connection that commits.
        unsafe {
            let Err(error) = check_attached_writers(database.cast()) else { return 0 };
            abort_failed_release(database.cast());
            report_error(&error, ffi::SQLITE_CONSTRAINT_COMMITHOOK)
        }
    }
    // SAFETY: by this function's contract.
    unsafe { (get_host().commit_hook)(database, refuse_commit, database.cast()) };
}

/// `database` must be open.
unsafe fn check_attached_writers(database: *mut sqlite3) -> Result<()> {
    let host = get_host();
    // SAFETY: by this function's contract.
    unsafe {
        if !host.is_writing(database, None) {
            return Ok(());
        }
        for name in host.list_database_names(database) {
            let file = host.get_file(database, &name);
            if has_branch_methods(file) && host.is_writing(database, Some(&name)) {
                select_commit_phase(database, file, false)?;
            }
        }
    }
    Ok(())
}
