//! Takes SQLite's shared file lock without a read, which would open the write-ahead log.

use std::{
    ptr, thread,
    time::{Duration, Instant},
};

use rusqlite::{Connection, ffi};

const RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// The lock lasts until `connection` is closed. `connection` must run no statement.
pub(crate) fn acquire_shared_lock(
    connection: &Connection,
    timeout: Duration,
) -> rusqlite::Result<()> {
    let deadline = Instant::now() + timeout;
    loop {
        let mut file = ptr::null_mut::<ffi::sqlite3_file>();
        // SAFETY: the connection is open, so its main file is open and has all methods of version 1.
        let code = unsafe {
            let (operation, argument) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
            match ffi::sqlite3_file_control(
                connection.handle(),
                c"main".as_ptr(),
                operation,
                argument,
            ) {
                ffi::SQLITE_OK => (*(*file).pMethods).xLock.expect("xLock is required")(
                    file,
                    ffi::SQLITE_LOCK_SHARED,
                ),
                code => code,
            }
        };
        match code {
            ffi::SQLITE_OK => return Ok(()),
            ffi::SQLITE_BUSY if Instant::now() < deadline => thread::sleep(RETRY_INTERVAL),
            code => return Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
        }
    }
}
