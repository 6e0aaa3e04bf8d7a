//! The public form of a token's ID: the ID and a checksum that covers its tenant.

use pagefork_types::{TenantId, TokenId};

use super::idempotency::compute_hash;

pub(super) fn parse_unverified_id(public_id: &str) -> Option<TokenId> {
    u64::from_str_radix(public_id.get(..16)?, 16).ok().map(TokenId)
}

pub(super) fn format_token_id(tenant_id: TenantId, token_id: TokenId) -> String {
    format!("{:016x}{:08x}", token_id.0, compute_hash(&(tenant_id, token_id)) as u32)
}

pub(super) fn parse_token_id(tenant_id: TenantId, public_id: &str) -> Option<TokenId> {
    let token_id = parse_unverified_id(public_id)?;
    format_token_id(tenant_id, token_id).eq_ignore_ascii_case(public_id).then_some(token_id)
}
