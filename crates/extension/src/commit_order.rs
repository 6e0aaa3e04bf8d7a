//! Refuses a transaction in which another database would commit before an attached branch.
//!
//! SQLite runs the first phase of a commit on each database in turn. A branch and a file in WAL mode are
//! committed by it, so a later branch that fails could not undo them. Other files roll back.

use std::ffi::{c_int, c_void};

use rusqlite::ffi::{self, sqlite3, sqlite3_file};

use crate::{
    error::{FileError, Result},
    host::get_host,
    io_methods::{has_branch_methods, report_error},
};

const WRITE_VERSION_OFFSET: i64 = 18;
const WAL_VERSION: u8 = 2;

/// Runs no SQL, because SQLite is in the middle of a transaction's start or commit.
///
/// `branch` must be an attached database of the open connection `database`.
pub unsafe fn check_commit_order(database: *mut sqlite3, branch: *mut sqlite3_file) -> Result<()> {
    let host = get_host();
    // SAFETY: by this function's contract.
    unsafe {
        for name in host.list_database_names(database) {
            let file = host.get_file(database, &name);
            if file == branch {
                break;
            }
            if host.may_be_writing(database, Some(&name))
                && (has_branch_methods(file) || is_wal_file(file))
            {
                let message = format!(
                    "database {name:?} is a branch or in WAL mode, and would stay committed if the \
                     attached branch's commit failed; write to them in separate transactions without \
                     BEGIN IMMEDIATE, or open the branch as the main database and attach the file"
                );
                return Err(FileError::new("invalid_argument", message));
            }
        }
    }
    Ok(())
}

/// Called after each statement. A cache spill takes a branch's exclusive lock early, and no lock then
/// follows a write to another database. The application's commit hook is replaced only in a transaction
/// that cannot commit.
///
/// `database` must be open.
pub unsafe fn guard_commit(database: *mut sqlite3) {
    unsafe extern "C" fn refuse_commit(database: *mut c_void) -> c_int {
        // SAFETY: this is the connection that commits.
        let error = unsafe { check_attached_writers(database.cast()) }.err();
        error.map_or(0, |error| report_error(&error, ffi::SQLITE_CONSTRAINT_COMMITHOOK))
    }
    // SAFETY: by this function's contract.
    unsafe {
        if check_attached_writers(database).is_err() {
            (get_host().commit_hook)(database, refuse_commit, database.cast());
        }
    }
}

/// `database` must be open.
unsafe fn check_attached_writers(database: *mut sqlite3) -> Result<()> {
    let host = get_host();
    // SAFETY: by this function's contract.
    unsafe {
        if !host.may_be_writing(database, None) {
            return Ok(());
        }
        for name in host.list_database_names(database) {
            let file = host.get_file(database, &name);
            if has_branch_methods(file) && host.may_be_writing(database, Some(&name)) {
                check_commit_order(database, file)?;
            }
        }
    }
    Ok(())
}

/// `file` must be null or a file of any VFS.
unsafe fn is_wal_file(file: *mut sqlite3_file) -> bool {
    let mut version = 0_u8;
    // SAFETY: by this function's contract. An in-memory database has no methods.
    unsafe {
        let read = file.as_ref().and_then(|file| file.pMethods.as_ref()?.xRead);
        read.is_some_and(|read| {
            read(file, (&raw mut version).cast(), 1, WRITE_VERSION_OFFSET) == ffi::SQLITE_OK
        }) && version == WAL_VERSION
    }
}
