//! The pragmas that a branch needs on the host's connection. A VFS has no other way to set them.

use std::ffi::{CStr, c_char, c_int, c_uint, c_void};

use rusqlite::ffi::{self, sqlite3};

use crate::{
    commit_order::guard_commit,
    error::{FileError, Result},
    host::get_host,
    io_methods::has_branch_methods,
};

/// SQLite calls this for each new connection.
///
/// SQLite names a super-journal after the main database. Recovery of an attached file would not find one
/// that is named after a URL, and would keep half of a commit. A main database with `synchronous = off`
/// needs none for a commit with one other file, and commits first. A branch's durability is unaffected.
pub unsafe extern "C" fn configure_connection(
    database: *mut sqlite3,
    _error_message: *mut c_void,
    _api: *const c_void,
) -> c_int {
    let host = get_host();
    // SAFETY: SQLite passes an open connection.
    unsafe {
        if has_branch_methods(host.get_file(database, "main")) {
            // This fails if the schema is corrupt, which must not prevent a repair.
            host.query_text(database, "PRAGMA main.synchronous = off");
            host.query_text(database, "PRAGMA main.secure_delete = on");
        }
    }
    ffi::SQLITE_OK
}

/// An attached database has the `secure_delete` of the main one. Without it, a new long row can end in
/// the bytes of a deleted one, which the query node cannot tell from data.
pub unsafe fn enable_secure_delete(database: *mut sqlite3) {
    let host = get_host();
    // SAFETY: the caller passes an open connection. This pragma accesses no file.
    unsafe {
        let names = host.list_database_names(database).into_iter();
        for name in names.filter(|name| has_branch_methods(host.get_file(database, name))) {
            host.query_text(database, &format!("{} = on", format_pragma(&name, "secure_delete")));
        }
    }
}

fn format_pragma(database_name: &str, name: &str) -> String {
    format!("PRAGMA \"{}\".{name}", database_name.replace('"', "\"\""))
}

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

/// Keeps an attached branch out of exclusive locking mode, in which it would read one snapshot forever.
///
/// `PRAGMA locking_mode` without a schema name sets the mode of all present and future databases, and
/// tells only the VFS of the main one. This sets the default back, and leaves local files as they were.
pub unsafe fn restore_normal_locking(database: *mut sqlite3) -> Result<()> {
    let host = get_host();
    // SAFETY: the caller passes an open connection. This pragma accesses no file.
    let run_pragma = |sql: &str| unsafe { host.query_text(database, sql) };
    if run_pragma("PRAGMA locking_mode").is_none_or(|mode| mode != "exclusive") {
        return Ok(());
    }
    let restore_modes = || {
        let mut script = "PRAGMA locking_mode = normal;".to_owned();
        // SAFETY: as above.
        for name in unsafe { host.list_database_names(database) } {
            let pragma = format_pragma(&name, "locking_mode");
            // A branch always reports `normal`.
            if name != "temp" && run_pragma(&pragma)? == "exclusive" {
                script += &format!("{pragma} = exclusive;");
            }
        }
        run_pragma(&script)
    };
    restore_modes().map(drop).ok_or_else(|| {
        let message = "PRAGMA locking_mode = exclusive would make an attached branch read stale data; \
                       name the local database, as in PRAGMA main.locking_mode = exclusive";
        FileError::new("invalid_argument", message)
    })
}
