//! Decides from a password's origin whether it opens a branch.

use pagefork_auth::TenantGrant;
use pagefork_protocol::{lookup::GetBranch, ownership::OwnerInfo};
use pagefork_store_client::BranchAddress;
use pagefork_types::{ErrorCode, Result, TenantId};

use crate::{
    Service,
    password_origin::{PasswordOrigin, TokenIdentity},
};

/// Bounds the lookups that an unauthenticated client causes.
const MAX_INHERITANCE_DEPTH: usize = 16;

/// Returns whether the password was set on `branch`, or inherited only from unprotected branches. One
/// without an origin counts as set on each branch that precedes the upgrade.
pub async fn is_valid_on_branch(
    service: &Service,
    origin: Option<PasswordOrigin>,
    branch: &BranchAddress,
    info: &OwnerInfo,
) -> Result<bool> {
    let is_origin = |created_at| match origin {
        Some(origin) => created_at == origin.branch_created_at,
        None => created_at <= info.password_upgrade_time,
    };
    if is_origin(info.branch_created_at) {
        return Ok(true);
    }
    if origin.is_some_and(|origin| origin.is_branch_protected) {
        return Ok(false);
    }
    let BranchAddress { tenant_id, principal, mut name } = branch.clone();
    for depth in 0..=MAX_INHERITANCE_DEPTH {
        let request = GetBranch { tenant_id, principal, name };
        let ancestor = match service.cluster.query_tenant(&request).await {
            Err(error) if error.code == ErrorCode::BranchNotFound => return Ok(depth > 0),
            result => result?,
        };
        if depth > 0 && ancestor.protected {
            return Ok(false);
        }
        match ancestor.parent {
            Some(parent) if !is_origin(ancestor.created_at) => name = parent,
            _ => return Ok(true),
        }
    }
    Ok(false)
}

/// Returns a token that is revoked together with that of `identity`, and does not expire. No client
/// receives it. Fails with `Unauthenticated` if it is already revoked.
pub async fn create_session_token(
    service: &Service,
    TokenIdentity { principal, key_id }: TokenIdentity,
    tenant_id: TenantId,
    tenant_name: &str,
) -> Result<String> {
    let authenticator = &service.authenticator;
    if key_id > authenticator.get_signer().get_keys().version {
        authenticator.read_current_keys().await?;
    }
    let grant = principal.get_token().map(|(token_id, scope)| TenantGrant {
        tenant_id,
        tenant_name: tenant_name.into(),
        token_id,
        scope,
        creators: principal.get_creators(),
        default_parent: None,
    });
    let token = authenticator.get_signer().sign_with_key(key_id, grant)?;
    authenticator.create_lease(&token, tenant_id, principal).confirm_not_revoked().await?;
    Ok(token)
}
