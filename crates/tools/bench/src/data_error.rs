//! Tells a wrong answer from a failed request.

use pagefork_sdk::ApiError;

/// SQLite's codes, then the SQLSTATEs of data exceptions, constraints, invalid SQL and corruption.
const CODE_PREFIXES: [&str; 9] = [
    "SQLITE_ERROR",
    "SQLITE_CONSTRAINT",
    "SQLITE_CORRUPT",
    "SQLITE_NOTADB",
    "22",
    "23",
    "42",
    "XX001",
    "XX002",
];

/// Returns whether `error` depends only on the schema and the data. Every statement of a benchmark is
/// valid on the expected data, so that is a wrong answer.
pub fn is_data_error(error: &ApiError) -> bool {
    error.get_code().is_some_and(|code| CODE_PREFIXES.iter().any(|prefix| code.starts_with(prefix)))
}
