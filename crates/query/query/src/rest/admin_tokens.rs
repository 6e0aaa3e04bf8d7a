//! Named admin tokens. Each has its own key, so its revocation is the retirement of that key.

use axum::{Json, http::StatusCode};
use pagefork_api::{AdminRole, AdminToken, AdminTokenList, CreateAdminTokenRequest};
use pagefork_protocol::keys::{self, AdminName, ChangeTokenKeys, KeyKind, TokenKey};
use pagefork_types::{Result, error};

use super::{
    error::RestResult,
    keys::{confirm_retirement, read_accepted_keys},
    request::{RequestContext, RestRequest},
    request_key::{create_request_key, generate_random_key},
    time::convert_to_api_time,
};

/// Create a named admin token (the unnamed admin token)
#[utoipa::path(post, path = "/v1/admin-tokens", request_body = CreateAdminTokenRequest,
    responses((status = 201, description = "The token", body = AdminToken)))]
pub(super) async fn create_admin_token(
    RestRequest { context, body, .. }: RestRequest<(), CreateAdminTokenRequest>,
) -> RestResult<(StatusCode, Json<AdminToken>)> {
    context.set_audit_detail(&body);
    context.require_admin(None)?;
    let role = match body.role {
        AdminRole::Metrics => keys::AdminRole::Metrics,
        AdminRole::Backup => keys::AdminRole::Backup,
        AdminRole::Provisioning => keys::AdminRole::Provisioning,
        AdminRole::Full => keys::AdminRole::Full,
    };
    let (name, creator_key_id) = (AdminName::parse(&body.name)?, context.get_token_key()?.id);
    let kind = KeyKind::NamedAdmin { name, role, creator_key_id };
    let (request_key, salt) =
        (create_request_key(&context, &kind).await?, generate_random_key(&context));
    let change = ChangeTokenKeys::Rotate { request_key, kind, salt, overlap: None };
    let authenticator = &context.state.authenticator;
    let key = (authenticator.change_keys(&change).await?.0.created_key).ok_or_else(|| {
        error!(OutcomeUnknown, "the token was created, and has since been revoked")
    })?;
    let token = Some(authenticator.get_signer().sign_admin_token(&key));
    let description = describe_token(&key).expect("the key is a named one");
    Ok((StatusCode::CREATED, Json(AdminToken { token, ..description })))
}

/// List the named admin tokens (admin)
#[utoipa::path(get, path = "/v1/admin-tokens",
    responses((status = 200, description = "The tokens", body = AdminTokenList)))]
pub(super) async fn list_admin_tokens(
    RestRequest { context, .. }: RestRequest,
) -> RestResult<Json<AdminTokenList>> {
    context.require_admin(None)?;
    let keys = read_accepted_keys(&context).await?;
    Ok(Json(AdminTokenList { tokens: keys.keys.iter().filter_map(describe_token).collect() }))
}

/// Revoke a named admin token (admin)
#[utoipa::path(delete, path = "/v1/admin-tokens/{id}", params(("id" = u64, Path)),
    responses((status = 204, description = "Revoked")))]
pub(super) async fn revoke_admin_token(
    RestRequest { context, path: id, .. }: RestRequest<String>,
) -> RestResult<StatusCode> {
    context.require_admin(None)?;
    confirm_retirement(&context, parse_token_id(&context, &id).await?).await
}

/// Accepts the ID of a revoked token too, so that a revocation can be repeated until it is confirmed.
async fn parse_token_id(context: &RequestContext, text: &str) -> Result<u64> {
    let keys = read_accepted_keys(context).await?.keys;
    (text.parse().ok())
        .filter(|&id| keys.iter().all(|key| key.id != id || !key.kind.is_rotatable()))
        .ok_or_else(|| error!(InvalidArgument, "id must be that of a named admin token"))
}

fn describe_token(key: &TokenKey) -> Option<AdminToken> {
    let KeyKind::NamedAdmin { name, role, .. } = key.kind else { return None };
    Some(AdminToken {
        id: key.id,
        name: name.to_string(),
        role: match role {
            keys::AdminRole::Metrics => AdminRole::Metrics,
            keys::AdminRole::Backup => AdminRole::Backup,
            keys::AdminRole::Provisioning => AdminRole::Provisioning,
            keys::AdminRole::Full => AdminRole::Full,
        },
        created_at: key.created_at.map(convert_to_api_time),
        expires_at: key.retires_at.map(convert_to_api_time),
        token: None,
    })
}
