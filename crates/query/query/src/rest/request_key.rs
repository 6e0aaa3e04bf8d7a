//! A single number that identifies a request. A repetition with the same `Idempotency-Key` gets the same one.

use pagefork_protocol::{directory::IsRequestKeyUsed, keys::KeyKind};
use pagefork_types::Result;
use serde::Serialize;

use super::{
    idempotency::{compute_hash, get_key},
    request::RequestContext,
};

/// Returns a hash of the token's key, the header and `request`, or a random number if there is no header.
pub(super) fn hash_request(context: &RequestContext, request: &impl Serialize) -> Result<u128> {
    Ok(match get_key(&context.headers)? {
        Some(key) => compute_hash(&(context.get_token_key()?.id, key, request)),
        None => generate_random_key(context),
    })
}

/// Returns the number by which the controller recognizes a repetition of an admin token's `request`.
pub(super) async fn create_request_key(
    context: &RequestContext,
    request: &impl Serialize,
) -> Result<u128> {
    find_legacy_key(context, request).await?.map_or_else(|| hash_request(context, request), Ok)
}

/// Returns the number under which an earlier release has stored an outcome of `request` within ten minutes.
/// Those releases did not hash the key of the unnamed admin token.
pub(super) async fn find_legacy_key(
    context: &RequestContext,
    request: &impl Serialize,
) -> Result<Option<u128>> {
    let token_key = context.get_token_key()?;
    let (Some(key), KeyKind::Admin) = (get_key(&context.headers)?, token_key.kind) else {
        return Ok(None);
    };
    let request_key = compute_hash(&(key, request));
    // A token cannot have sent the rotation that created it.
    let is_used = request_key != token_key.request_key
        && context.state.cluster.query_controller(&IsRequestKeyUsed { request_key }).await?;
    Ok(is_used.then_some(request_key))
}

pub(super) fn generate_random_key(context: &RequestContext) -> u128 {
    let generate_half = || u128::from(context.state.environment.random.generate_u64());
    generate_half() << 64 | generate_half()
}
