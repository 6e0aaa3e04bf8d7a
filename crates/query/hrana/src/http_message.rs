//! An authenticated HTTP request and its reply, whether this node serves the request or forwards it.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::BoxStream;
use pagefork_auth::get_http_status;
use pagefork_sqlite::SqlError;
use pagefork_types::{Lsn, Result};

use crate::{
    Target, client_kind::ClientKind, limits::Permit, output::JsonBuffer, path::Endpoint,
    session_url::SessionUrl,
};

pub struct HttpRequest {
    pub target: Arc<Target>,
    pub endpoint: Endpoint,
    pub client_kind: ClientKind,
    /// Present for the Rust and Python clients.
    pub session_url: Option<SessionUrl>,
    pub body: Bytes,
    /// Whether another query node has sent it.
    pub is_forwarded: bool,
    /// Covers `body`.
    pub _permit: Permit,
}

impl HttpRequest {
    pub fn get_url_baton(&self) -> Option<&str> {
        self.session_url.as_ref()?.baton.as_deref()
    }
}

pub struct Reply {
    pub status: u16,
    pub lsn: Option<Lsn>,
    pub is_cursor: bool,
    pub body: Bytes,
    /// Follows `body`.
    pub remainder: Option<BoxStream<'static, Result<Bytes>>>,
}

impl From<SqlError> for Reply {
    fn from(error: SqlError) -> Self {
        let mut json = JsonBuffer::default();
        json.write_error(&error);
        let status = match error {
            SqlError::Sql { .. } => 400,
            SqlError::Store(error) => get_http_status(&error.code),
        };
        Self { status, lsn: None, is_cursor: false, body: json.0.into(), remainder: None }
    }
}
