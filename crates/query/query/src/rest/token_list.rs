//! Lists a tenant's tokens.

use axum::response::Response;
use pagefork_api::{PageOptions, TokenAccess, TokenList, TokenSummary};
use pagefork_auth::Access;
use pagefork_protocol::{
    backup::ListTokenOrigins,
    keys::TokenKeys,
    tenant::{Principal, TokenScope},
    token_list::{ListTokens, TokenInfo},
};
use pagefork_types::{ErrorCode, MAIN_BRANCH, Result, TenantId, TokenId};

use super::{
    error::RestResult,
    page_response::create_page_response,
    paging::PageRequest,
    request::{NoFields, RequestContext, RestRequest},
    time::convert_to_api_time,
    token_id::format_token_id,
    tokens::{compute_initial_token_id, describe_access},
};

/// List the tokens that can be revoked by ID
///
/// It omits revoked and expired tokens, those whose branches are purged, and those that share the ID of the
/// `fork` or `run` token that created them.
#[utoipa::path(get, path = "/v1/tenants/{tenant}/tokens", params(("tenant" = String, Path), PageOptions),
    responses((status = 200, description = "One page", body = TokenList)))]
pub(super) async fn list_tokens(
    RestRequest { context, path: tenant, query, .. }: RestRequest<String, NoFields, PageOptions>,
) -> RestResult<Response> {
    let page = PageRequest::new(query.limit, query.cursor.as_deref())?;
    let (after, limit) = (page.after.as_ref().map(|&(_, id)| TokenId(id)), page.get_fetch_limit());
    let (context, state) = (&context, &context.state);
    let fetch_page = |access @ Access { tenant_id, principal, .. }| async move {
        let permit = state.client.get_tenant_quota(tenant_id).acquire_list_permit(limit).await?;
        let mut request = ListTokens {
            tenant_id,
            principal,
            now: state.environment.clock.get_time(),
            after,
            limit,
        };
        // The catalog does not know which admin tokens are revoked.
        let (mut tokens, signer) = (Vec::new(), state.authenticator.get_signer());
        let is_valid = |token: &TokenInfo| {
            token
                .creators
                .list_ids()
                .next()
                .is_none_or(|id| !signer.get_keys().is_revoked_admin(id))
        };
        loop {
            let batch = state.cluster.query_tenant(&request).await?;
            request.after = batch.get(limit as usize - 1).map(|token| token.id);
            tokens.extend(batch.into_iter().filter(is_valid));
            if request.after.is_none() || tokens.len() >= limit as usize {
                break;
            }
        }
        let mut entries = Vec::from_iter(
            tokens
                .into_iter()
                .map(|token| (token.id, summarize_token(tenant_id, token, signer.get_keys()))),
        );
        entries
            .extend(find_initial_token(context, access).await?.filter(|&(id, _)| Some(id) > after));
        entries.sort_by_key(|&(id, _)| id);
        Ok((entries, permit, access))
    };
    let (mut entries, permit, access) = context.run_with_access(&tenant, fetch_page).await?;
    let next_cursor = page.truncate_to_page(&mut entries, |(id, _)| ("", id.0));
    let (entry_count, lease) = (entries.len(), context.create_token_lease(access));
    let tokens = entries.into_iter().map(|(_, summary)| summary).collect();
    Ok(create_page_response(&TokenList { tokens, next_cursor }, entry_count, permit, lease))
}

/// Returns the token of the tenant's creation or last rotation, unless it is revoked. No record registers it.
async fn find_initial_token(
    context: &RequestContext,
    access: Access,
) -> Result<Option<(TokenId, TokenSummary)>> {
    let (tenant, _) = context.fetch_tenant(access).await?;
    let origins =
        context.state.cluster.query_tenant(&ListTokenOrigins { tenant_id: tenant.id }).await?;
    let origin = origins.iter().find(|origin| origin.generation >= tenant.token_generation);
    let issuer_id = origin.map_or(tenant.id, |origin| origin.tenant_id);
    let id = compute_initial_token_id(issuer_id, tenant.token_generation);
    let principal = Principal::Token { id, scope: TokenScope::Tenant };
    match context.fetch_branch(Access { principal, ..access }, MAIN_BRANCH).await {
        Err(error) if error.code == ErrorCode::Unauthenticated => return Ok(None),
        Err(error) if error.code != ErrorCode::BranchNotFound => return Err(error),
        _ => {}
    }
    let summary = TokenSummary {
        id: format_token_id(tenant.id, id),
        access: TokenAccess::Tenant,
        branch: None,
        branch_id: None,
        creator_id: None,
        created_at: None,
        expires_at: None,
    };
    Ok(Some((id, summary)))
}

fn summarize_token(tenant_id: TenantId, token: TokenInfo, keys: &TokenKeys) -> TokenSummary {
    // The revocation of an admin token's ID would also end the tokens that it creates later.
    let creator_id = (token.creators.list_ids().last())
        .filter(|&id| keys.keys.iter().all(|key| key.get_creator_id() != Some(id)));
    TokenSummary {
        id: format_token_id(tenant_id, token.id),
        access: describe_access(token.scope),
        branch: token.branch_name,
        branch_id: token.scope.get_branch_id().map(|id| id.0),
        creator_id: creator_id.map(|id| format_token_id(tenant_id, id)),
        created_at: Some(convert_to_api_time(token.created_at)),
        expires_at: token.expires_at.map(convert_to_api_time),
    }
}
