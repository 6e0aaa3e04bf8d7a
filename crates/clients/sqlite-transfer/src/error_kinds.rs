//! Classifies SQLite's errors.

use rusqlite::{ErrorCode, ffi};

pub(crate) fn is_corruption(error: &rusqlite::Error) -> bool {
    error.sqlite_error_code() == Some(ErrorCode::DatabaseCorrupt)
}

pub(crate) fn is_sql_error(error: &rusqlite::Error) -> bool {
    matches!(error, rusqlite::Error::SqlInputError { .. })
        || error
            .sqlite_error()
            .is_some_and(|error| error.extended_code.get() & 0xff == ffi::SQLITE_ERROR)
}
