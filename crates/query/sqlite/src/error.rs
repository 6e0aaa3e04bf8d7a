use std::ffi::c_int;

use pagefork_types::Error;
use rusqlite::ffi;

pub type SqlResult<T> = Result<T, SqlError>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SqlError {
    /// `code` is the name of an extended result code such as `SQLITE_CONSTRAINT_UNIQUE`, or
    /// `SQL_NO_STATEMENT`, `SQL_MANY_STATEMENTS` or `ARGS_INVALID`.
    #[error("{message}")]
    Sql { code: &'static str, message: String },
    /// The page store failed. Only after `OutcomeUnknown` may the transaction have committed.
    #[error(transparent)]
    Store(#[from] Error),
}

impl SqlError {
    pub(crate) fn new(code: &'static str, message: impl Into<String>) -> Self {
        Self::Sql { code, message: message.into() }
    }

    pub(crate) fn from_result_code(result_code: c_int, message: impl Into<String>) -> Self {
        let name = get_code_name(result_code).or_else(|| get_code_name(result_code & 0xff));
        Self::new(name.unwrap_or("SQLITE_ERROR"), message)
    }

    /// Returns SQLite's own error for a statement that the progress handler has stopped.
    pub(crate) fn create_interrupt() -> Self {
        Self::from_result_code(ffi::SQLITE_INTERRUPT, "interrupted")
    }

    pub(crate) fn create_cancellation() -> Self {
        Self::from_result_code(ffi::SQLITE_INTERRUPT, "a statement of this session was cancelled")
    }
}

impl From<std::io::Error> for SqlError {
    fn from(error: std::io::Error) -> Self {
        Self::Store(Error::from(error).add_context("cannot use a temporary file"))
    }
}

fn get_code_name(result_code: c_int) -> Option<&'static str> {
    macro_rules! match_names {
        ($($name:ident)*) => {
            match result_code {
                $(ffi::$name => Some(stringify!($name)),)*
                _ => None,
            }
        };
    }
    match_names! {
        SQLITE_ERROR SQLITE_INTERNAL SQLITE_PERM SQLITE_ABORT SQLITE_BUSY SQLITE_LOCKED SQLITE_NOMEM
        SQLITE_READONLY SQLITE_INTERRUPT SQLITE_IOERR SQLITE_CORRUPT SQLITE_FULL SQLITE_CANTOPEN
        SQLITE_SCHEMA SQLITE_TOOBIG SQLITE_CONSTRAINT SQLITE_MISMATCH SQLITE_MISUSE SQLITE_AUTH
        SQLITE_RANGE SQLITE_NOTADB SQLITE_ABORT_ROLLBACK SQLITE_ERROR_MISSING_COLLSEQ
        SQLITE_LOCKED_VTAB SQLITE_CORRUPT_INDEX SQLITE_CORRUPT_SEQUENCE SQLITE_CORRUPT_VTAB
        SQLITE_CONSTRAINT_CHECK SQLITE_CONSTRAINT_DATATYPE SQLITE_CONSTRAINT_FOREIGNKEY
        SQLITE_CONSTRAINT_FUNCTION SQLITE_CONSTRAINT_NOTNULL SQLITE_CONSTRAINT_PINNED
        SQLITE_CONSTRAINT_PRIMARYKEY SQLITE_CONSTRAINT_ROWID SQLITE_CONSTRAINT_TRIGGER
        SQLITE_CONSTRAINT_UNIQUE SQLITE_CONSTRAINT_VTAB
    }
}
