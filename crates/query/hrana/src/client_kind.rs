//! What the stock `libsql` clients assume about a stream. See journal/decisions/hrana-session-urls.md.

use axum::http::{HeaderValue, request::Parts};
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
    /// Any other client of the `v2` endpoint or of an older WebSocket subprotocol, such as `@libsql/client`.
    Hrana2,
    /// Sends the Rust client's header prefix, but to the `v2` endpoint.
    Go,
}

/// How a client differs from one that follows the specification of Hrana 3.
#[derive(Clone, Copy, Default)]
pub struct ClientBehavior {
    /// It cannot tell whether a constraint has ended its transaction.
    pub lacks_get_autocommit: bool,
    /// It does not ask after a cursor, and would omit the `BEGIN` before its next write.
    pub lacks_get_autocommit_after_cursor: bool,
    /// After a lost response, it sends its next statement with the baton of the previous one.
    pub repeats_baton_after_error: bool,
    /// It sends `close` although its connection continues. See [`crate::session_url`].
    pub needs_session_url: bool,
    /// All statements of its connection use one stream, so a `close` discards none of their state.
    pub has_single_stream: bool,
    /// It may be the Rust client behind a proxy that removes the header.
    pub may_lack_header: bool,
}

/// What a client means by a `close` over HTTP.
#[derive(Clone, Copy)]
pub enum CloseIntent {
    EndSession,
    KeepSession,
    /// Either of them, because the client may lack its header.
    Unknown,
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

    pub fn from_subprotocol(name: Option<&HeaderValue>) -> Self {
        if name.is_some_and(|name| name == "hrana3") { Self::Other } else { Self::Hrana2 }
    }

    pub fn get_behavior(self) -> ClientBehavior {
        let none = ClientBehavior::default();
        let rust =
            ClientBehavior { repeats_baton_after_error: true, needs_session_url: true, ..none };
        match self {
            Self::Other => ClientBehavior { may_lack_header: true, ..none },
            Self::Rust => rust,
            Self::Python => ClientBehavior {
                lacks_get_autocommit_after_cursor: true,
                has_single_stream: true,
                ..rust
            },
            Self::Hrana2 => ClientBehavior { lacks_get_autocommit: true, ..none },
            Self::Go => ClientBehavior {
                lacks_get_autocommit: true,
                repeats_baton_after_error: true,
                ..none
            },
        }
    }
}

impl ClientBehavior {
    /// `requests` are the whole pipeline.
    pub fn classify_close(self, has_session_url: bool, requests: &[Request<'_>]) -> CloseIntent {
        match is_closing_pipeline(requests) {
            true if has_session_url => CloseIntent::KeepSession,
            true if self.may_lack_header => CloseIntent::Unknown,
            _ => CloseIntent::EndSession,
        }
    }
}

/// Returns whether `requests` are an operation after which the Rust client expects no transaction.
/// Its connection continues. When the connection ends, it sends `close` alone.
fn is_closing_pipeline(requests: &[Request<'_>]) -> bool {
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
