//! Refuses a transaction that cannot commit a branch atomically with its other databases.
//!
//! A branch commits in one step that cannot be undone, so no order is safe beside another persistent
//! database. Beside temporary databases, that step must follow all of their steps that can fail, and
//! precede their commits. SQLite runs the first phase on each database in turn, and then the second.

use rusqlite::ffi::{sqlite3, sqlite3_file};

use crate::{
    error::{FileError, Result},
    host::get_host,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CommitPhase {
    First,
    Second,
}

/// Returns the phase in which `branch` commits. Runs no SQL, because SQLite is in the middle of a
/// transaction's start or commit.
///
/// `branch` must be a database of the open connection `database`.
pub unsafe fn select_commit_phase(
    database: *mut sqlite3,
    branch: *mut sqlite3_file,
    has_super_journal: bool,
) -> Result<CommitPhase> {
    let host = get_host();
    // With a super-journal, SQLite ignores the errors of the second phase.
    let mut needs_first_phase = has_super_journal;
    let (mut phase, mut is_after_branch) = (CommitPhase::First, false);
    // SAFETY: by this function's contract.
    unsafe {
        for name in host.list_database_names(database) {
            let file = host.get_file(database, &name);
            is_after_branch |= file == branch;
            if file == branch || !host.is_writing(database, Some(&name)) {
                continue;
            }
            // A temporary database performs no I/O until it spills, which opens its file.
            let can_fail_later =
                is_after_branch && file.as_ref().is_some_and(|file| !file.pMethods.is_null());
            if host.is_persistent(database, &name) || (can_fail_later && needs_first_phase) {
                return Err(create_atomicity_error(&name));
            }
            needs_first_phase |= !is_after_branch;
            if can_fail_later {
                phase = CommitPhase::Second;
            }
        }
    }
    Ok(phase)
}

pub fn create_atomicity_error(database_name: &str) -> FileError {
    let message = format!(
        "a transaction cannot write both to a branch and to database {database_name:?}, because \
         they cannot commit atomically; use separate transactions. BEGIN IMMEDIATE \
         counts as a write to each database that is not opened with mode=ro"
    );
    FileError::new("invalid_argument", message)
}

/// Returns whether the open connection `database` has a write transaction on another file than `branch`.
pub unsafe fn is_writing_elsewhere(database: *mut sqlite3, branch: *mut sqlite3_file) -> bool {
    let host = get_host();
    // SAFETY: by this function's contract.
    unsafe {
        host.list_database_names(database).iter().any(|name| {
            host.get_file(database, name) != branch && host.is_writing(database, Some(name))
        })
    }
}
