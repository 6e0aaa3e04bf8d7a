//! Refuses a transaction in which another database would commit before an attached branch.
//!
//! SQLite runs the first phase of a commit on each database in turn. A branch and a file in WAL mode are
//! committed by it, so a later branch that fails could not undo them. Other files roll back.

use rusqlite::ffi::{self, sqlite3, sqlite3_file};

use crate::{
    error::{FileError, Result},
    host::get_host,
    io_methods::has_branch_methods,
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
            if host.may_be_writing(database, &name)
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
