//! The response to a tenant's list. It holds its memory and its permit until it has been sent, or its
//! token has become invalid.

use std::sync::Arc;

use axum::{
    body::{Body, Bytes},
    http::header,
    response::{IntoResponse, Response},
};
use futures_util::stream;
use pagefork_auth::TokenLease;
use pagefork_store_client::ListPermit;
use pagefork_types::{Result, error};
use parking_lot::Mutex;
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;

/// A connection buffers only a few chunks, so the rest of a response can be freed.
const CHUNK_BYTES: usize = 32 << 10;

struct PageChunk {
    bytes: Vec<u8>,
    /// Holds the permit while the connection buffers this chunk.
    _lease_task: Arc<AbortOnDropHandle<()>>,
}

impl AsRef<[u8]> for PageChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub(super) fn create_page_response(
    page: &impl Serialize,
    entry_count: usize,
    mut permit: ListPermit,
    lease: TokenLease,
) -> Response {
    permit.set_entry_count(entry_count);
    let json = serde_json::to_vec(page).expect("a page is valid JSON");
    let length = json.len();
    let buffer = Arc::new(Mutex::new(Some((json, permit))));
    let task_buffer = buffer.clone();
    let lease_task = Arc::new(AbortOnDropHandle::new(tokio::spawn(async move {
        lease.renew_until_invalid().await;
        *task_buffer.lock() = None;
    })));
    let copy_chunk = move |offset: usize| -> Result<Bytes> {
        let bytes = (buffer.lock().as_ref())
            .map(|(json, _)| json[offset..length.min(offset + CHUNK_BYTES)].to_vec())
            .ok_or_else(|| {
                error!(Unauthenticated, "the token became invalid at offset={offset}")
            })?;
        Ok(Bytes::from_owner(PageChunk { bytes, _lease_task: lease_task.clone() }))
    };
    let body = Body::from_stream(stream::iter((0..length).step_by(CHUNK_BYTES).map(copy_chunk)));
    ([(header::CONTENT_TYPE, "application/json")], [(header::CONTENT_LENGTH, length)], body)
        .into_response()
}
