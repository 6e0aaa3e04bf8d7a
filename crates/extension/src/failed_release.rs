//! Aborts a transaction whose commit has failed in `RELEASE`.
//!
//! SQLite rolls its writes back, but keeps the savepoint and stays out of autocommit. A repeated `RELEASE`
//! would succeed without a call of the VFS, so only a trace callback can fail it.

use std::{
    ffi::{c_char, c_int, c_uint, c_void},
    ptr,
};

use rusqlite::ffi::{self, sqlite3, sqlite3_stmt};

use crate::{
    host::{copy_text, get_host},
    settings::watch_statements,
};

/// Called when a method of a branch fails. If the running statement is `RELEASE`, each later `RELEASE`, `COMMIT`
/// and `END` gets `SQLITE_INTERRUPT` until the application rolls back. An interrupted write would enable autocommit.
///
/// `database` must be open.
pub unsafe fn abort_failed_release(database: *mut sqlite3) {
    let host = get_host();
    let Some(trace) = host.trace else { return };
    // SAFETY: by this function's contract. The statements belong to `database`.
    unsafe {
        for statement in host.list_active_statements(database) {
            if starts_with_keyword(statement, "release") {
                trace(database, ffi::SQLITE_TRACE_STMT, interrupt_until_rollback, database.cast());
            }
        }
    }
}

unsafe extern "C" fn interrupt_until_rollback(
    _event: c_uint,
    database: *mut c_void,
    statement: *mut c_void,
    _sql: *const c_char,
) -> c_int {
    let (host, database) = (get_host(), database.cast());
    // SAFETY: SQLite passes a statement of the open connection `database`.
    unsafe {
        if (host.get_autocommit)(database) == 0
            && !starts_with_keyword(statement.cast(), "rollback")
        {
            if ["release", "commit", "end"]
                .iter()
                .any(|it| starts_with_keyword(statement.cast(), it))
            {
                (host.interrupt)(database);
            }
        } else if let Some(trace) = host.trace {
            trace(database, 0, interrupt_until_rollback, ptr::null_mut());
            watch_statements(database, true);
        }
    }
    0
}

/// `statement` must be a prepared statement.
unsafe fn starts_with_keyword(statement: *mut sqlite3_stmt, keyword: &str) -> bool {
    // SAFETY: by this function's contract.
    unsafe { read_normalized_sql(statement) }.starts_with(keyword)
}

/// Returns the SQL in lower case and without comments, from its first keyword on. `statement` must be a prepared statement.
pub unsafe fn read_normalized_sql(statement: *mut sqlite3_stmt) -> String {
    // SAFETY: by this function's contract. The result is null or a C string.
    let sql = unsafe { copy_text((get_host().get_statement_sql)(statement)) }.unwrap_or_default();
    let (mut text, mut result) = (sql.as_str(), String::new());
    while let Some(index) = text.as_bytes().windows(2).position(|it| it == b"--" || it == b"/*") {
        let terminator = if text[index..].starts_with("--") { "\n" } else { "*/" };
        result.extend([&text[..index], " "]);
        text = text[index + 2..].split_once(terminator).unwrap_or_default().1;
    }
    (result + text)
        .trim_start_matches(|it: char| it.is_whitespace() || ";\u{feff}".contains(it))
        .to_ascii_lowercase()
}
