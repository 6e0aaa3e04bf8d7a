//! The pragmas that a branch needs on the host's connection. A VFS has no other way to set them.

use std::ffi::{c_int, c_void};

use rusqlite::ffi::{self, sqlite3};

use crate::{
    error::{FileError, Result},
    host::{get_host, has_branch_methods},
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
            enable_fetch_method(database);
        }
    }
    ffi::SQLITE_OK
}

/// An attached database has the `secure_delete` of the main one. Without it, a new long row can end in
/// the bytes of a deleted one, which the query node cannot tell from data.
pub unsafe fn enable_secure_delete(database: *mut sqlite3) {
    // SAFETY: the caller passes an open connection.
    unsafe { set_branch_pragma(database, "secure_delete", "on") }
}

/// Makes SQLite call `xFetch` of each branch for every page that a query reads, whatever its offset.
pub unsafe fn enable_fetch_method(database: *mut sqlite3) {
    // SAFETY: the caller passes an open connection.
    unsafe { set_branch_pragma(database, "mmap_size", "1") }
}

/// `database` must be open, and the pragma must access no file.
unsafe fn set_branch_pragma(database: *mut sqlite3, pragma_name: &str, value: &str) {
    let host = get_host();
    // SAFETY: by this function's contract.
    unsafe {
        let names = host.list_database_names(database).into_iter();
        for name in names.filter(|name| has_branch_methods(host.get_file(database, name))) {
            host.query_text(database, &format!("{} = {value}", format_pragma(&name, pragma_name)));
        }
    }
}

fn format_pragma(database_name: &str, name: &str) -> String {
    format!("PRAGMA \"{}\".{name}", database_name.replace('"', "\"\""))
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

/// Makes SQLite compile each statement again before its next run, as any assignment of a flag does.
///
/// `database` must be open, and none of its files borrowed.
pub unsafe fn expire_statements(database: *mut sqlite3) {
    let host = get_host();
    // SAFETY: by this function's contract.
    unsafe {
        if let Some(value) = host.query_text(database, "PRAGMA cell_size_check") {
            host.query_text(database, &format!("PRAGMA cell_size_check = {value}"));
        }
    }
}
