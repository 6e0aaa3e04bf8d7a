//! Aborts a transaction whose commit has failed in `RELEASE`.
//!
//! SQLite rolls its writes back, but keeps the savepoints and stays out of autocommit. A repeated `RELEASE`
//! would succeed without a call of the VFS, so only a trace callback can detect it.
//!
//! Invariant: no statement commits until the application has rolled back to the transaction's start.

use std::{
    cell::Cell,
    ffi::{c_char, c_int, c_uint, c_void},
    ptr,
};

use rusqlite::ffi::{self, sqlite3};

use super::watch_statements;
use crate::{
    host::get_host,
    statement_text::{list_tokens, read_sql, starts_with_keyword},
};

thread_local! {
    /// Makes the next call of [`take_interrupt_request`] on this thread interrupt its statement.
    static IS_INTERRUPT_REQUESTED: Cell<bool> = const { Cell::new(false) };
}

/// Called when a branch fails or loses its writes. If the running statement is `RELEASE`, each later `RELEASE`, `COMMIT`
/// and `END` gets `SQLITE_INTERRUPT` until the application rolls back. An interrupted write would enable autocommit.
///
/// `database` must be open.
pub unsafe fn abort_failed_release(database: *mut sqlite3) {
    // SAFETY: by this function's contract. The statements belong to `database`.
    unsafe {
        let mut statements = get_host().list_active_statements(database).into_iter();
        if statements.any(|statement| starts_with_keyword(&read_sql(statement), "release")) {
            install_callbacks(database);
        }
    }
}

/// `database` must be open.
unsafe fn install_callbacks(database: *mut sqlite3) {
    let host = get_host();
    let Some(trace) = host.trace else { return };
    // SAFETY: by this function's contract.
    unsafe {
        trace(database, ffi::SQLITE_TRACE_STMT, interrupt_until_rollback, database.cast());
        if let Some(set_handler) = host.progress_handler {
            set_handler(database, 1, take_interrupt_request, ptr::null_mut());
        }
    }
}

/// `database` must be open.
unsafe fn remove_callbacks(database: *mut sqlite3) {
    let host = get_host();
    let Some(trace) = host.trace else { return };
    // SAFETY: by this function's contract.
    unsafe {
        trace(database, 0, interrupt_until_rollback, ptr::null_mut());
        if let Some(set_handler) = host.progress_handler
            && has_own_progress_handler(database)
        {
            set_handler(database, 0, take_interrupt_request, ptr::null_mut());
        }
        watch_statements(database, true);
    }
}

extern "C" fn take_interrupt_request(_context: *mut c_void) -> c_int {
    IS_INTERRUPT_REQUESTED.take().into()
}

/// Returns `false` if the application has replaced the handler. `database` must be open.
unsafe fn has_own_progress_handler(database: *mut sqlite3) -> bool {
    IS_INTERRUPT_REQUESTED.set(true);
    // SAFETY: by this function's contract.
    unsafe { get_host().query_text(database, "SELECT 1") };
    !IS_INTERRUPT_REQUESTED.take()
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
        let sql = read_sql(statement.cast());
        match list_tokens(&sql).next().unwrap_or_default().to_ascii_lowercase().as_str() {
            _ if (host.get_autocommit)(database) != 0 => remove_callbacks(database),
            "rollback" => {
                remove_callbacks(database);
                if parse_savepoint_name(&sql).is_some_and(|name| !roll_back_to(database, name)) {
                    install_callbacks(database);
                }
            }
            "release" | "commit" | "end" => match has_own_progress_handler(database) {
                // SQLite calls the handler at the jump that precedes the statement's body.
                true => IS_INTERRUPT_REQUESTED.set(true),
                // This also fails each later statement until the open cursors are closed.
                false => (host.interrupt)(database),
            },
            _ => {}
        }
    }
    0
}

/// Runs `ROLLBACK TO name`, and returns whether that savepoint began the transaction. SQLite does not list its
/// savepoints, so this releases it and creates it again. That release could commit a write transaction, so in one
/// this runs nothing and returns `false`.
///
/// `database` must be open.
unsafe fn roll_back_to(database: *mut sqlite3, name: &str) -> bool {
    let host = get_host();
    // SAFETY: by this function's contract.
    unsafe {
        let run_command =
            |command| host.query_text(database, &format!("{command} {name}")).is_some();
        if host.is_writing(database, None)
            || !(run_command("ROLLBACK TO SAVEPOINT") && run_command("RELEASE SAVEPOINT"))
        {
            return false;
        }
        let is_outermost = (host.get_autocommit)(database) != 0;
        run_command("SAVEPOINT");
        is_outermost
    }
}

/// Returns `name` with its quotes, if `sql` is `ROLLBACK [TRANSACTION] TO [SAVEPOINT] name`.
fn parse_savepoint_name(sql: &str) -> Option<&str> {
    list_tokens(sql).skip_while(|token| !token.eq_ignore_ascii_case("to")).last()
}
