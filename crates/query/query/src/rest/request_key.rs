//! A single number that identifies a request. A repetition with the same `Idempotency-Key` gets the same one.

use pagefork_types::Result;
use serde::Serialize;

use super::{
    idempotency::{compute_hash, get_key},
    request::RequestContext,
};

/// Returns a hash of the header and `request`, or a random number if there is no header.
pub(super) fn create_request_key(
    context: &RequestContext,
    request: &impl Serialize,
) -> Result<u128> {
    let token_key = context.get_token_key()?;
    Ok(match get_key(&context.headers)? {
        // A named token must not get another's response, which can contain a tenant's token.
        Some(key) if token_key.kind.get_name().is_some() => {
            compute_hash(&(token_key.id, key, request))
        }
        Some(key) => compute_hash(&(key, request)),
        None => generate_random_key(context),
    })
}

pub(super) fn generate_random_key(context: &RequestContext) -> u128 {
    let generate_half = || u128::from(context.state.environment.random.generate_u64());
    generate_half() << 64 | generate_half()
}
