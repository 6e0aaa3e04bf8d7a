//! What the stock `libsql` clients assume about a stream. See journal/hrana-closing-pipelines.md.

use axum::http::request::Parts;
use pagefork_sqlite::{ControlStatement, classify_control_statement};
use serde::{Deserialize, Serialize};

use crate::{
    request::{Batch, Operation, Request, SqlOperation},
    sql_store::SqlStore,
};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClientKind {
    Other,
    /// Keeps its baton after every error, and the last result of `get_autocommit` across streams.
    Rust,
    /// Wraps the Rust client. `commit()` sends nothing if that result is true, and
    /// `Connection.executescript()` discards errors.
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
            Some(version) if version.contains("python") => Self::Python,
            Some(version) if version.starts_with("libsql-remote-") && is_hrana2 => Self::Go,
            Some(version) if version.starts_with("libsql-remote-") => Self::Rust,
            _ if is_hrana2 => Self::Hrana2,
            _ => Self::Other,
        }
    }
}

/// Returns whether `requests` are an operation after which the Rust client expects no transaction.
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
        .skip_while(|&sql| sql == "PRAGMA foreign_keys=on")
        .take(2)
        .eq(["ROLLBACK", "COMMIT"])
}

fn get_first_batch<'a, 'b>(requests: &'a [Request<'b>]) -> Option<&'a Batch<'b>> {
    match &requests.first()?.operation {
        Operation::Sql(SqlOperation::Batch(batch)) => Some(batch),
        _ => None,
    }
}

/// Returns `false` for the requests of Python's `execute()`, which sets `want_rows`.
pub fn is_script(requests: &[Request<'_>]) -> bool {
    get_first_batch(requests)
        .and_then(|batch| batch.steps.first())
        .is_some_and(|step| !step.statement.returns_rows)
}

/// Returns whether the Python client sends `requests` because it assumes an open transaction.
pub fn assumes_transaction(requests: &[Request<'_>], store: &SqlStore) -> bool {
    use ControlStatement::{Begin, Commit, Rollback};
    let Some(batch) = get_first_batch(requests) else { return false };
    let mut statements = (batch.steps.iter())
        .map(|step| classify_control_statement(store.resolve_sql(&step.statement.source).ok()?));
    match is_closing_pipeline(requests) {
        // In autocommit, it omits `close` only for a batch that begins a transaction.
        false => statements.all(|statement| statement != Some(Begin)),
        true => {
            is_script(requests)
                && statements.len() == 1
                && matches!(statements.next(), Some(Some(Commit | Rollback)))
        }
    }
}
