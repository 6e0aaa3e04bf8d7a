//! Tokens are signed, not stored. The log records their IDs and scopes, and their revocations.
//!
//! A token's public ID is the hexadecimal form of its `TokenId` and a 32-bit checksum that includes
//! the tenant ID. Without it, revoking a mistyped ID would report success and leave the token valid.

use std::time::Duration;

use axum::{Json, http::StatusCode};
use pagefork_api::{CreateTokenRequest, Token, TokenAccess, TokenDescription};
use pagefork_auth::{Access, TenantGrant, round_expiry_time};
use pagefork_protocol::{
    backup::ListTokenOrigins,
    record::{
        IdempotencyKey, Record, RecordOutcome, StoredOutcome, check_branch_id, check_has_ttl,
    },
    tenant::{Position, Principal, TokenCreators, TokenScope},
    token_list::TokenInfo,
};
use pagefork_store_client::BranchAddress;
use pagefork_types::{
    BranchId, ErrorCode, MAIN_BRANCH, Result, TenantId, TokenId, ensure, error,
    validate_branch_name,
};
use serde_json::json;

use super::{
    error::{RestError, RestResult, create_outcome_error},
    idempotency::{append_record_once, compute_hash, create_record_key, find_outcome},
    legacy_tokens::may_have_unrecorded_descendants,
    request::{RequestContext, RestRequest, get_bearer_token},
    request_key::hash_request,
    time::convert_to_api_time,
    token_id::{format_token_id, parse_token_id, parse_unverified_id},
};

const MAX_TTL_SECONDS: u64 = 100 * 365 * 24 * 60 * 60;

/// Describe the request's own token
#[utoipa::path(get, path = "/v1/token",
    responses((status = 200, description = "The token is valid", body = TokenDescription)))]
pub(super) async fn describe_token(
    RestRequest { context, .. }: RestRequest,
) -> RestResult<Json<TokenDescription>> {
    let token = get_bearer_token(&context.headers).expect("RestRequest requires a token");
    let Some(grant) = context.state.authenticator.get_signer().read_tenant_grant(token)? else {
        return Ok(Json(TokenDescription { tenant: None, access: None, branch_id: None }));
    };
    // Only the catalog knows of revocation, and it checks that before it looks up the branch.
    let fetch_main = |access| context.fetch_branch(access, MAIN_BRANCH);
    match context.run_with_access(&grant.tenant_name, fetch_main).await {
        Err(error) if error.code != ErrorCode::BranchNotFound => return Err(error.into()),
        _ => {}
    }
    // A restore translates the scope's branch ID.
    let scope = context.get_principal()?.get_token().map_or(grant.scope, |(_, scope)| scope);
    let (access, branch_id) = (Some(describe_access(scope)), scope.get_branch_id().map(|id| id.0));
    Ok(Json(TokenDescription { tenant: Some(grant.tenant_name), access, branch_id }))
}

pub(super) fn describe_access(scope: TokenScope) -> TokenAccess {
    match scope {
        TokenScope::Tenant => TokenAccess::Tenant,
        TokenScope::Read(_) => TokenAccess::Read,
        TokenScope::Replication(_) => TokenAccess::Replication,
        TokenScope::Write(_) => TokenAccess::Write,
        TokenScope::Fork(_) | TokenScope::LegacyFork(_) => TokenAccess::Fork,
        TokenScope::Run(_) => TokenAccess::Run,
    }
}

/// Create a token
#[utoipa::path(post, path = "/v1/tenants/{tenant}/tokens", params(("tenant" = String, Path)),
    request_body = CreateTokenRequest,
    responses((status = 201, description = "The token", body = Token)))]
pub(super) async fn create_token(
    RestRequest { context, path: tenant, body, .. }: RestRequest<String, CreateTokenRequest>,
) -> RestResult<(StatusCode, Json<Token>)> {
    validate_request(&body)?;
    // Each body has its own key space, so a key can also be used for a fork or another token.
    let key = create_record_key(&context.headers, &"token")?.map(|key| {
        let request = ("token", key.key_hash, body.access, &body.branch, body.ttl_seconds);
        IdempotencyKey { key_hash: compute_hash(&request), ..key }
    });
    let resolve_outcome = |access| resolve_outcome_once(&context, access, &body, key);
    let (outcome, access) = context.run_with_key(&tenant, key, resolve_outcome).await?;
    let RecordOutcome::TokenCreated { tenant_id, token_id, scope, expires_at } = outcome else {
        return Err(create_outcome_error(&outcome).into());
    };
    // The outcome may be that of a token that differs from the caller's only by a later expiry.
    let expires_at = expires_at.into_iter().chain(access.expires_at).min();
    let creators = list_creators(&context, access.principal)?;
    let id = format_token_id(tenant_id, token_id);
    let creator_count = creators.list_ids().count();
    context.set_audit_detail(&json!({ "id": id, "request": body, "creator_count": creator_count }));

    let default_parent = body.branch.clone().filter(|_| body.access == TokenAccess::Run);
    let grant =
        TenantGrant { tenant_id, tenant_name: tenant, token_id, scope, creators, default_parent };
    let (token, expires_at) =
        context.state.authenticator.get_signer().create_tenant_token(grant, expires_at);
    let token = Token {
        id,
        token,
        access: body.access,
        branch: body.branch,
        expires_at: expires_at.map(convert_to_api_time),
    };
    Ok((StatusCode::CREATED, Json(token)))
}

/// Returns the first outcome of `key`, and `access`.
async fn resolve_outcome_once(
    context: &RequestContext,
    access: Access,
    request: &CreateTokenRequest,
    key: Option<IdempotencyKey>,
) -> Result<(RecordOutcome, Access)> {
    let resolve_token = async {
        let (scope, id) = resolve_grant(context, access, request).await?;
        check_precondition(context, access, request, scope).await?;
        let now = context.state.environment.clock.get_time();
        let expires_at = request
            .ttl_seconds
            .map(|seconds| round_expiry_time(now + Duration::from_secs(seconds)));
        let expires_at = expires_at.into_iter().chain(access.expires_at).min();
        let (branch_name, creators) =
            (request.branch.clone(), list_creators(context, access.principal)?);
        Ok(TokenInfo { id, scope, branch_name, creators, created_at: now, expires_at })
    };
    let mut result: Result<_> = match resolve_token.await {
        Ok(token) if get_delegating_id(access.principal).is_none() => {
            let record = Record::RegisterToken(token.into());
            return Ok((append_record_once(&context.state, access, &record, key).await?, access));
        }
        result => result.map(|token| token.create_outcome(access.tenant_id)),
    };
    let is_final = result.as_ref().err().is_none_or(|error| error.code.is_final_refusal());
    let is_always_refused = matches!(
        access.principal.get_token(),
        Some((_, TokenScope::Read(_) | TokenScope::Replication(_) | TokenScope::Write(_)))
    );
    if key.is_some() && is_final && !is_always_refused {
        let record = Record::StoreOutcome(result.into());
        result = append_record_once(&context.state, access, &record, key).await;
    } else if let Some(key) = key.filter(|_| access.principal.is_admin())
        && result.as_ref().is_err_and(|error| error.code == ErrorCode::TenantNotFound)
        && let Some(outcome) = find_outcome(&context.state, access, key.key_hash).await?
    {
        // A precondition can select a deleted tenant.
        result = outcome.replay_result(key.request_hash);
    }
    Ok((result?, access))
}

fn validate_request(request: &CreateTokenRequest) -> Result<()> {
    if let Some(ttl_seconds) = request.ttl_seconds {
        ensure!(
            (1..=MAX_TTL_SECONDS).contains(&ttl_seconds),
            InvalidArgument,
            "ttl_seconds={ttl_seconds} must be from 1 to {MAX_TTL_SECONDS}"
        );
    }
    ensure!(
        request.access != TokenAccess::Tenant || request.branch.is_none(),
        InvalidArgument,
        "access=tenant covers every branch, so branch must be absent"
    );
    ensure!(
        request.access != TokenAccess::Run || request.branch.is_some(),
        InvalidArgument,
        "access=run requires branch"
    );
    Ok(())
}

/// Checks `Pagefork-If` against the branch that `scope` grants access to.
async fn check_precondition(
    context: &RequestContext,
    access: Access,
    request: &CreateTokenRequest,
    scope: TokenScope,
) -> Result<()> {
    let Some((name, branch_id)) = request.branch.as_deref().zip(scope.get_branch_id()) else {
        return context.restrict_precondition(&[]).map(drop);
    };
    let precondition = context.restrict_precondition(&["branch_id", "has_ttl"])?;
    if let Some(expected_id) = precondition.branch_id {
        check_branch_id(name, branch_id, BranchId(expected_id))?;
    }
    if precondition.has_ttl {
        let branch = context.fetch_branch(access, name).await?;
        check_branch_id(name, branch.id, branch_id)?;
        check_has_ttl(name, branch.expires_at)?;
    }
    Ok(())
}

/// Returns the new token's scope and ID. Fails unless `access` may create it.
async fn resolve_grant(
    context: &RequestContext,
    access: Access,
    request: &CreateTokenRequest,
) -> Result<(TokenScope, TokenId)> {
    let Access { tenant_id, principal, .. } = access;
    let create_scope = |branch_id: Option<BranchId>| match request.access {
        TokenAccess::Read => TokenScope::Read(branch_id),
        TokenAccess::Replication => TokenScope::Replication(branch_id),
        TokenAccess::Write => TokenScope::Write(branch_id),
        TokenAccess::Fork => TokenScope::Fork(branch_id),
        TokenAccess::Run => TokenScope::Run(branch_id.expect("access=run requires branch")),
        TokenAccess::Tenant => TokenScope::Tenant,
    };
    // Such a token can write and fork every branch that it can read.
    if let Some(id) = get_delegating_id(principal)
        && let (TokenAccess::Read | TokenAccess::Write | TokenAccess::Run, Some(name)) =
            (request.access, &request.branch)
    {
        validate_branch_name(name)?;
        let branch = BranchAddress { tenant_id, principal, name: name.clone() };
        let snapshot = context.state.client.open_snapshot(&branch, Position::Head).await?;
        let scope = create_scope(Some(snapshot.get_info().branch_id));
        return Ok((scope, id));
    }

    let (info, _) = context.fetch_tenant(access).await?;
    let scope = create_scope(match &request.branch {
        Some(name) => Some(context.fetch_branch(access, name).await?.id),
        None => None,
    });
    let request_key = hash_request(context, &(tenant_id, principal, scope, request.ttl_seconds))?;
    Ok((scope, TokenId::new(info.token_generation, request_key as u64)))
}

/// Returns the ID of a `fork` or `run` token. The tokens that it creates share it, so one revocation ends all.
fn get_delegating_id(principal: Principal) -> Option<TokenId> {
    let (id, scope) = principal.get_token()?;
    matches!(scope, TokenScope::Fork(_) | TokenScope::Run(_)).then_some(id)
}

/// Returns the creators of a token that `principal` creates.
fn list_creators(context: &RequestContext, principal: Principal) -> Result<TokenCreators> {
    Ok(match principal.get_token() {
        None => list_admin_creators(context)?,
        Some((_, TokenScope::Fork(_) | TokenScope::Run(_))) => principal.get_creators(),
        Some((id, _)) => principal.get_creators().append_id(id).ok_or_else(|| {
            error!(
                PermissionDenied,
                "this token ends a chain of {} tokens that created each other, so it cannot create \
                 more; use an earlier token of the chain, or one that the admin token created",
                TokenCreators::MAX_COUNT + 1
            )
        })?,
    })
}

/// Returns the creators of a token that the request's admin token creates.
pub(super) fn list_admin_creators(context: &RequestContext) -> Result<TokenCreators> {
    let creator_id = context.get_token_key()?.get_creator_id();
    Ok(creator_id.and_then(|id| TokenCreators::default().append_id(id)).unwrap_or_default())
}

/// Revoke every token of a tenant, and create a new tenant token (admin)
#[utoipa::path(post, path = "/v1/tenants/{tenant}/tokens/rotate", params(("tenant" = String, Path)),
    responses((status = 201, description = "The new tenant token", body = Token)))]
pub(super) async fn rotate_tokens(
    RestRequest { context, path: tenant, .. }: RestRequest<String>,
) -> RestResult<(StatusCode, Json<Token>)> {
    context.require_admin(Some(&tenant))?;
    let creators = list_admin_creators(&context)?;
    let info = match context.append_record(&tenant, Record::RevokeAllTokens).await? {
        RecordOutcome::Tenant(info) => info,
        outcome => return Err(create_outcome_error(&outcome).into()),
    };
    let (id, token) =
        create_initial_token(&context, info.id, &tenant, info.token_generation, creators);
    let token = Token { id, token, access: TokenAccess::Tenant, branch: None, expires_at: None };
    Ok((StatusCode::CREATED, Json(token)))
}

/// Returns the public ID and the token that start a generation of a tenant's tokens. They involve no
/// randomness, so a repeated request gets the same ones.
pub(super) fn create_initial_token(
    context: &RequestContext,
    tenant_id: TenantId,
    tenant_name: &str,
    generation: u16,
    creators: TokenCreators,
) -> (String, String) {
    let token_id = compute_initial_token_id(tenant_id, generation);
    let tenant_name = tenant_name.to_owned();
    let scope = TokenScope::Tenant;
    let grant =
        TenantGrant { tenant_id, tenant_name, token_id, scope, creators, default_parent: None };
    let (token, _) = context.state.authenticator.get_signer().create_tenant_token(grant, None);
    (format_token_id(tenant_id, token_id), token)
}

pub(super) fn compute_initial_token_id(tenant_id: TenantId, generation: u16) -> TokenId {
    TokenId::new(generation, compute_hash(&tenant_id) as u64)
}

/// Revoke a token, and every token that was created from it
#[utoipa::path(delete, path = "/v1/tenants/{tenant}/tokens/{id}",
    params(("tenant" = String, Path), ("id" = String, Path)),
    responses((status = 204, description = "Revoked")))]
pub(super) async fn revoke_token(
    RestRequest { context, path: (tenant, public_id), .. }: RestRequest<(String, String)>,
) -> RestResult<StatusCode> {
    // Without its tenant, the record is unknown. A later copy is then refused as a different request.
    let key = create_record_key(&context.headers, &("revoke", &public_id))?;
    let fetch_tenant = async |access: Access| {
        if let Some(key) = key.filter(|_| access.principal.is_admin())
            && let Some(outcome) = find_outcome(&context.state, access, key.key_hash).await?
            && is_applied_revocation(&outcome, &public_id)
        {
            return Ok(None);
        }
        context.fetch_tenant(access).await.map(Some)
    };
    let Some((info, _)) = context.run_with_key(&tenant, key, fetch_tenant).await? else {
        return Ok(StatusCode::NO_CONTENT);
    };
    // A token keeps the public ID that it had before a restore.
    let origins =
        context.state.cluster.query_tenant(&ListTokenOrigins { tenant_id: info.id }).await;
    let origins =
        origins.map_err(|cause| error!(Unavailable, "nothing was revoked: {}", cause.message))?;
    let mut tenant_ids = origins.iter().map(|origin| origin.tenant_id).chain([info.id]);
    let token_id =
        tenant_ids.clone().find_map(|id| parse_token_id(id, &public_id)).ok_or_else(|| {
            // The message omits the ID, in case the caller passed the token itself.
            let message = format!("tenant {tenant:?} has no token with this id");
            RestError::new(StatusCode::NOT_FOUND, "token_not_found", message)
        })?;
    let record = if tenant_ids
        .any(|id| token_id == compute_initial_token_id(id, token_id.get_generation()))
        || may_have_unrecorded_descendants(&context.state, &tenant, info.id, token_id).await?
    {
        Record::RevokeInitialToken { token_id }
    } else {
        Record::RevokeToken { token_id }
    };
    context.append_record(&tenant, record).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// `outcome` may be that of a former tenant, so the checksum of `public_id` cannot be verified.
fn is_applied_revocation(outcome: &StoredOutcome, public_id: &str) -> bool {
    let Some(token_id) = parse_unverified_id(public_id) else { return false };
    let records = [Record::RevokeToken { token_id }, Record::RevokeInitialToken { token_id }];
    outcome.result.is_ok()
        && records.iter().any(|record| compute_hash(record) as u64 == outcome.request_hash)
}
