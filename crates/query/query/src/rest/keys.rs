//! Rotation of the admin token and of the key that signs tenants' tokens.

use std::time::Duration;

use axum::{Json, http::StatusCode};
use pagefork_api::{Key, KeyKind, KeyList, RotateKeyRequest, RotatedKey};
use pagefork_protocol::keys::{self, ChangeTokenKeys, ChangedTokenKeys, TokenKey, TokenKeys};
use pagefork_types::{Result, error};

use super::{
    error::RestResult,
    request::{RequestContext, RestRequest},
    request_key::{create_request_key, generate_random_key},
    time::convert_to_api_time,
};

/// List the keys whose tokens are accepted (admin)
#[utoipa::path(get, path = "/v1/keys",
    responses((status = 200, description = "The keys", body = KeyList)))]
pub(super) async fn list_keys(
    RestRequest { context, .. }: RestRequest,
) -> RestResult<Json<KeyList>> {
    context.require_admin(None)?;
    let keys = read_accepted_keys(&context).await?;
    let unnamed_keys =
        keys.keys.iter().filter(|key| key.kind.is_rotatable() || key.kind.is_imported());
    Ok(Json(KeyList { keys: unnamed_keys.map(|key| describe_key(key, &keys)).collect() }))
}

pub(super) async fn read_accepted_keys(context: &RequestContext) -> Result<TokenKeys> {
    let mut keys = context.state.authenticator.read_current_keys().await?;
    let now = context.state.environment.clock.get_time();
    keys.keys.retain(|key| key.retires_at.is_none_or(|time| now < time));
    Ok(keys)
}

/// Replace the admin token, or the key that signs tenants' tokens (admin)
#[utoipa::path(post, path = "/v1/keys", request_body = RotateKeyRequest,
    responses((status = 201, description = "The new key", body = RotatedKey)))]
pub(super) async fn rotate_key(
    RestRequest { context, body, .. }: RestRequest<(), RotateKeyRequest>,
) -> RestResult<(StatusCode, Json<RotatedKey>)> {
    context.set_audit_detail(&body);
    context.require_admin(None)?;
    let (kind, overlap_seconds) = match body.kind {
        KeyKind::Admin => (keys::KeyKind::Admin, body.overlap_seconds.or(Some(0))),
        KeyKind::Signing => (keys::KeyKind::Signing, body.overlap_seconds),
    };
    let request_key = create_request_key(&context, &("rotate", kind, overlap_seconds)).await?;
    let (salt, overlap) = (generate_random_key(&context), overlap_seconds.map(Duration::from_secs));
    let authenticator = &context.state.authenticator;
    let (ChangedTokenKeys { keys, created_key }, confirmed) = authenticator
        .change_keys(&ChangeTokenKeys::Rotate { request_key, kind, salt, overlap })
        .await?;
    let key = &created_key.ok_or_else(|| {
        error!(OutcomeUnknown, "the rotation was applied, and its key has since been retired")
    })?;
    let admin_token =
        (kind == keys::KeyKind::Admin).then(|| authenticator.get_signer().sign_admin_token(key));
    Ok((
        StatusCode::CREATED,
        Json(RotatedKey { key: describe_key(key, &keys), admin_token, confirmed }),
    ))
}

/// Retire a replaced key, which invalidates every token that it signed (admin)
#[utoipa::path(delete, path = "/v1/keys/{id}", params(("id" = u64, Path)),
    responses((status = 204, description = "Retired")))]
pub(super) async fn retire_key(
    RestRequest { context, path: id, .. }: RestRequest<String>,
) -> RestResult<StatusCode> {
    context.require_admin(None)?;
    let key_id = id.parse().map_err(|_| error!(InvalidArgument, "a key's id is an integer"))?;
    confirm_retirement(&context, key_id).await
}

/// Retires the key, and fails unless no query node can go on accepting it.
pub(super) async fn confirm_retirement(
    context: &RequestContext,
    key_id: u64,
) -> RestResult<StatusCode> {
    let request_key = create_request_key(context, &("retire", key_id)).await? as u64;
    let change = ChangeTokenKeys::RevokeOnce { request_key, key_id };
    let (_, is_confirmed) = context.state.authenticator.change_keys(&change).await?;
    if !is_confirmed {
        return Err(error!(
            OutcomeUnknown,
            "key {key_id} is retired, but a log node has not stored that, so query nodes without a \
             controller may still accept the key; repeat the request until it succeeds"
        )
        .into());
    }
    Ok(StatusCode::NO_CONTENT)
}

fn describe_key(key: &TokenKey, keys: &TokenKeys) -> Key {
    Key {
        id: key.id,
        kind: match key.kind {
            keys::KeyKind::Admin
            | keys::KeyKind::NamedAdmin { .. }
            | keys::KeyKind::RevokedAdmin => KeyKind::Admin,
            keys::KeyKind::Signing | keys::KeyKind::Imported { .. } => KeyKind::Signing,
        },
        current: !key.kind.is_imported() && keys.get_current_key(key.kind).id == key.id,
        created_at: key.created_at.map(convert_to_api_time),
        retires_at: key.retires_at.map(convert_to_api_time),
    }
}
