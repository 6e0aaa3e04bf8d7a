//! Turns the `Idempotency-Key` header into the keys by which the catalog and the controller
//! recognize a repeated request. They hash the parsed request, so white space, field order and the
//! query node do not matter.

use aws_lc_rs::digest::{SHA256, digest};
use axum::http::HeaderMap;
use pagefork_api::IDEMPOTENCY_KEY_HEADER;
use pagefork_protocol::record::{IdempotencyKey, Record};
use pagefork_types::{Result, codec, ensure};
use serde::Serialize;

use super::request::RequestContext;

const MAX_KEY_BYTES: usize = 255;

pub(super) fn compute_hash(value: &impl Serialize) -> u128 {
    let hash = digest(&SHA256, &codec::encode(value));
    u128::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}

fn get_key(headers: &HeaderMap) -> Result<Option<&[u8]>> {
    let Some(key) = headers.get(IDEMPOTENCY_KEY_HEADER) else { return Ok(None) };
    ensure!(
        (1..=MAX_KEY_BYTES).contains(&key.len()),
        InvalidArgument,
        "the Idempotency-Key has {} bytes, expected 1 to {MAX_KEY_BYTES}",
        key.len()
    );
    Ok(Some(key.as_bytes()))
}

pub(super) fn create_record_key(
    headers: &HeaderMap,
    record: &Record,
) -> Result<Option<IdempotencyKey>> {
    Ok(get_key(headers)?.map(|key| IdempotencyKey {
        key_hash: compute_hash(&key),
        request_hash: compute_hash(record) as u64,
    }))
}

/// Returns a hash of the header and `request`, or a random number if there is no header.
pub(super) fn create_request_key(
    context: &RequestContext,
    request: &impl Serialize,
) -> Result<u128> {
    Ok(match get_key(&context.headers)? {
        Some(key) => compute_hash(&(key, request)),
        None => generate_random_key(context),
    })
}

pub(super) fn generate_random_key(context: &RequestContext) -> u128 {
    let generate_half = || u128::from(context.state.environment.random.generate_u64());
    generate_half() << 64 | generate_half()
}
