//! What the stock `libsql` clients assume about a stream. See journal/decisions/hrana-session-urls.md.

use axum::http::request::Parts;
use serde::{Deserialize, Serialize};

use crate::{
    request::{Operation, Request, SqlOperation},
    sql_store::SqlStore,
};

/// The last step of `migrate()` of `@libsql/client`, which only restores a default. That client handles no error of
/// it, so one would terminate its Node.js process.
pub const MIGRATION_EPILOGUE: &str = "PRAGMA foreign_keys=on";
/// Its first step, whose error the client does not handle either.
pub const MIGRATION_PROLOGUE: &str = "PRAGMA foreign_keys=off";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientKind {
    Other,
    /// Keeps its baton after every error, and the last result of `get_autocommit` across streams.
    /// Each `Transaction` has a stream of its own.
    Rust,
    /// Wraps the Rust client, with one stream for each connection. `commit()` sends nothing if that result is
    /// true, and `Connection.executescript()` discards errors.
    Python,
    /// Any other client of the `v2` endpoint, such as `@libsql/client`.
    Hrana2,
    /// Sends the Rust client's header prefix, but to the `v2` endpoint.
    Go,
}

impl ClientKind {
    pub fn from_request(parts: &Parts) -> Self {
        let is_hrana2 = parts.uri.path().ends_with("/v2/pipeline");
        match parts.headers.get("x-libsql-client-version").and_then(|value| value.to_str().ok()) {
            Some(version) if version.starts_with("libsql-remote-") => match is_hrana2 {
                true => Self::Go,
                false if version.contains("python") => Self::Python,
                false => Self::Rust,
            },
            _ if is_hrana2 => Self::Hrana2,
            _ => Self::Other,
        }
    }

    /// After a lost response, such a client sends its next statement with the baton of the previous one.
    pub fn repeats_baton_after_error(self) -> bool {
        matches!(self, Self::Rust | Self::Python | Self::Go)
    }

    pub fn needs_session_url(self) -> bool {
        matches!(self, Self::Rust | Self::Python)
    }
}

/// Returns whether `requests` are an operation after which the Rust client expects no transaction.
/// Its connection continues. When the connection ends, it sends `close` alone.
pub fn is_closing_pipeline(requests: &[Request<'_>]) -> bool {
    matches!(
        requests,
        [
            _,
            Request { operation: Operation::Sql(SqlOperation::GetAutocommit), .. },
            Request { operation: Operation::Close, .. }
        ]
    )
}

/// Returns whether `operation` has the last steps of `batch()` or `migrate()` of `@libsql/client`. Over a
/// WebSocket, these calls close their stream only after the response.
pub fn is_javascript_batch(operation: &SqlOperation<'_>, store: &SqlStore) -> bool {
    let SqlOperation::Batch(batch) = operation else { return false };
    (batch.steps.iter().rev())
        .map(|step| store.resolve_sql(&step.statement.source).unwrap_or_default())
        .skip_while(|&sql| sql == MIGRATION_EPILOGUE)
        .take(2)
        .eq(["ROLLBACK", "COMMIT"])
}
