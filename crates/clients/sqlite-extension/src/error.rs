use std::{ffi::c_int, fmt, io, io::Write};

use rusqlite::ffi;

use crate::host::get_host;

pub type Result<T, E = FileError> = std::result::Result<T, E>;

#[derive(Clone, Debug)]
pub struct FileError {
    /// The code of a REST error, or the name of a SQLite result code.
    pub code: String,
    pub message: String,
}

impl FileError {
    pub fn new(code: &str, message: impl fmt::Display) -> Self {
        Self { code: code.to_owned(), message: message.to_string() }
    }

    /// Returns whether the transaction's branch was reset, deleted or purged, so that it can never commit.
    pub fn is_branch_lost(&self) -> bool {
        matches!(&*self.code, "timeline_replaced" | "position_not_retained" | "tenant_not_found")
    }

    /// Returns `default_code` unless SQLite has a more precise one.
    pub fn get_result_code(&self, default_code: c_int) -> c_int {
        match self.code.as_str() {
            "unauthenticated" | "permission_denied" => ffi::SQLITE_AUTH,
            "SQLITE_READONLY" => ffi::SQLITE_READONLY,
            _ => self.get_write_result_code(default_code),
        }
    }

    /// Only after `SQLITE_FULL` or `SQLITE_IOERR` does the pager discard the pages that it has written.
    pub fn get_write_result_code(&self, default_code: c_int) -> c_int {
        match self.code.as_str() {
            "storage_full" | "SQLITE_FULL" => ffi::SQLITE_FULL,
            "quota_exceeded" if self.message.contains("max_storage_bytes") => ffi::SQLITE_FULL,
            "outcome_unknown" => ffi::SQLITE_IOERR_FSYNC,
            "SQLITE_BUSY" => ffi::SQLITE_IOERR_LOCK,
            _ => default_code,
        }
    }
}

impl fmt::Display for FileError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ({})", self.message, self.code)
    }
}

impl From<std::io::Error> for FileError {
    fn from(error: std::io::Error) -> Self {
        let is_full = error.kind() == std::io::ErrorKind::StorageFull;
        let code = if is_full { "SQLITE_FULL" } else { "SQLITE_IOERR" };
        Self::new(code, format!("cannot use a temporary file: {error}"))
    }
}

/// A VFS can give SQLite only a result code, so the message goes to SQLite's log and to standard error.
pub fn report_error(error: &FileError, result_code: c_int) -> c_int {
    let message = format!("pagefork: {error}");
    get_host().log_message(result_code, &message);
    let _ = writeln!(io::stderr(), "{message}");
    result_code
}
