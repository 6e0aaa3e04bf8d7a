//! Decides from a password's origin whether it opens a branch.

use pagefork_auth::TenantGrant;
use pagefork_protocol::{lookup::GetBranch, ownership::OwnerInfo, tenant::BranchInfo};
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
    origin: Option<&PasswordOrigin>,
    branch: &BranchAddress,
    info: &OwnerInfo,
) -> Result<bool> {
    let origin_time = origin.map_or(info.password_upgrade_time, |it| it.branch_created_at);
    let is_origin =
        |created_at| created_at == origin_time || (origin.is_none() && created_at < origin_time);
    if is_origin(info.branch_created_at) {
        return Ok(true);
    }
    let find_branch = async |name: &str| {
        let (tenant_id, principal) = (branch.tenant_id, branch.principal);
        match service
            .cluster
            .query_tenant(&GetBranch { tenant_id, principal, name: name.into() })
            .await
        {
            Err(error) if error.code == ErrorCode::BranchNotFound => Ok(None),
            result => result.map(Some),
        }
    };
    // The chain of parents can miss the origin, after a deletion or a reset of a branch between the two.
    let origin_branch = match origin {
        Some(origin) if origin.is_branch_protected => return Ok(false),
        Some(origin) => {
            find_branch(&origin.branch_name).await?.filter(|it| it.created_at == origin_time)
        }
        None => None,
    };
    if origin_branch.as_ref().is_some_and(|it| it.protected) {
        return Ok(false);
    }
    // A branch that is older than the origin can have received the password only through a later reset. Branch
    // and timeline IDs are LSNs, unless a restore has assigned them.
    let may_have_password = |ancestor: &BranchInfo| {
        origin.is_none_or(|it| it.tenant_created_at != info.tenant_created_at)
            || ancestor.created_at >= origin_time
            || match &origin_branch {
                Some(origin_branch) => ancestor.timeline_id.0 > origin_branch.id.0,
                None => ancestor.timeline_id.0 != ancestor.id.0,
            }
    };
    let Some(mut child) = find_branch(&branch.name).await? else { return Ok(false) };
    for depth in 0..MAX_INHERITANCE_DEPTH {
        let Some(parent_name) = &child.parent else { return Ok(origin.is_some()) };
        let parent = find_branch(parent_name).await?;
        let Some(parent) = parent.filter(|it| child.parent_id.is_none_or(|id| id == it.id)) else {
            return Ok(origin.is_some());
        };
        // A later reset of `child` can have given it a parent that never had the password.
        let has_password = may_have_password(&parent);
        if parent.protected && (depth == 0 || has_password) {
            return Ok(false);
        }
        if !has_password || is_origin(parent.created_at) {
            return Ok(true);
        }
        child = parent;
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
