//! Recognizes the shared lock with which SQLite's busy handler retries a statement.
//!
//! That lock must not run the pragmas of an attached branch: any statement resets the handler's attempt
//! count, so its timeout would never end. It needs none, because no other statement has run since the last lock.

use std::ffi::c_int;

use rusqlite::ffi::{self, sqlite3, sqlite3_stmt};

use crate::host::get_host;

#[derive(PartialEq, Eq)]
struct StatementState {
    statement: *mut sqlite3_stmt,
    /// Increases when the statement starts, so only a marked statement is active with 0.
    run_count: c_int,
    /// Increases when `sqlite3_step` returns.
    step_count: c_int,
}

/// The active statements of a connection when its lock got `SQLITE_BUSY`.
pub struct BlockedStatements(Vec<StatementState>);

impl BlockedStatements {
    /// Resets their run counts. Returns `None` if each is an open cursor, as for a lock of the backup API.
    ///
    /// `database` must be open.
    pub unsafe fn mark_statements(database: *mut sqlite3) -> Option<Self> {
        let (host, mut has_running_statement) = (get_host(), false);
        // SAFETY: by this function's contract.
        unsafe {
            for statement in host.list_active_statements(database) {
                (host.get_statement_status)(statement, ffi::SQLITE_STMTSTATUS_RUN, 1);
                has_running_statement |= (host.get_data_count)(statement) == 0;
            }
            has_running_statement.then(|| Self(list_states(database)))
        }
    }

    /// Returns whether no statement has started, returned or ended since [`Self::mark_statements`].
    ///
    /// `database` must be open.
    pub unsafe fn is_retry(&self, database: *mut sqlite3) -> bool {
        // SAFETY: by this function's contract.
        unsafe { list_states(database) == self.0 }
    }
}

/// `database` must be open.
unsafe fn list_states(database: *mut sqlite3) -> Vec<StatementState> {
    let get_status = get_host().get_statement_status;
    // SAFETY: by this function's contract.
    unsafe {
        let get_state = |statement| StatementState {
            statement,
            run_count: get_status(statement, ffi::SQLITE_STMTSTATUS_RUN, 0),
            step_count: get_status(statement, ffi::SQLITE_STMTSTATUS_VM_STEP, 0),
        };
        get_host().list_active_statements(database).into_iter().map(get_state).collect()
    }
}
