//! Handles a request for which its tenant has no request memory.
//!
//! Invariant: if the request continues a transaction, it runs or that transaction is aborted. Otherwise the client
//! could commit without the request's `ROLLBACK TO`.

use std::sync::Arc;

use pagefork_sqlite::SqlResult;
use pagefork_types::Error;
use serde_json::json;

use crate::{
    Service,
    http_message::{HttpRequest, Reply},
    http_stream::{find_pinned_baton, serve_request},
    limits::MAX_UNCHARGED_BYTES,
    path::Endpoint,
};

/// `request.body` is only a prefix of the body unless `is_complete`.
pub async fn serve_refused_request(
    service: &Arc<Service>,
    request: HttpRequest,
    is_complete: bool,
    refusal: Error,
) -> SqlResult<Reply> {
    let Some(baton) = find_pinned_baton(service, &request) else { return Err(refusal.into()) };
    if is_complete && request.body.len() <= MAX_UNCHARGED_BYTES {
        return serve_request(service, request).await;
    }
    // The baton of a closed stream continues an aborted transaction.
    let body = json!({"baton": baton, "requests": [{"type": "close"}]}).to_string().into();
    let request = HttpRequest { endpoint: Endpoint::Pipeline, session_url: None, body, ..request };
    serve_request(service, request).await?;
    Err(refusal.into())
}
