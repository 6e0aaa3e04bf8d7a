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
use pagefork_store_client::{ListPermit, TenantQuota};
use pagefork_types::{Result, error};
use parking_lot::Mutex;
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;

/// A connection buffers only a few chunks, so the rest of a response can be freed.
const CHUNK_BYTES: usize = 32 << 10;
/// The size that one of a [`ListPermit`]'s entries stands for.
const ENTRY_BYTES: usize = 2 << 10;
/// Leaves some of a tenant's permits to its other lists.
const MAX_ENTRY_COUNT: usize = 10_000;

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
    create_response(serde_json::to_vec(page).expect("a page is valid JSON"), permit, lease)
}

/// For a response that `permit` was not sized for. It holds the permits of a list of its size, and the caller's
/// `permit` while it waits for more.
pub(super) async fn create_sized_response(
    value: impl Serialize,
    quota: TenantQuota,
    mut permit: Option<(ListPermit, u32)>,
    lease: TokenLease,
) -> Result<Response> {
    let json = serde_json::to_vec(&value).expect("a response is valid JSON");
    drop(value);
    let entry_count = json.len().div_ceil(ENTRY_BYTES).min(MAX_ENTRY_COUNT);
    let mut missing_count = entry_count as u32;
    if let Some((permit, permit_count)) = &mut permit {
        permit.set_entry_count(entry_count);
        missing_count = missing_count.saturating_sub(*permit_count);
    }
    let extra_permit = match missing_count {
        0 => None,
        count => Some(quota.acquire_list_permit(count).await?),
    };
    Ok(create_response(json, (permit, extra_permit), lease))
}

fn create_response(json: Vec<u8>, permit: impl Send + 'static, lease: TokenLease) -> Response {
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
