//! Tokens of 0.1.0 do not record their creators, so only a rotation is certain to end the descendants of one.
//! See journal/bugs/access/revocation-spares-old-descendants.md.
//!
//! Invariant: a revocation is one record. A missing audit event can make it fail, but never incomplete.

use pagefork_protocol::{
    audit::{AuditEvent, ListAuditEvents},
    lookup::MayHaveLegacyDescendants,
};
use pagefork_types::{ErrorCode, Result, TenantId, TokenId, error};
use serde_json::Value;

use super::{RestState, token_id::format_token_id};

const EVENTS_PER_REQUEST: u32 = 1000;

/// Returns false if `token_id` follows the upgrade, or the audit log shows that it lacks tenant scope.
pub(super) async fn may_have_unrecorded_descendants(
    state: &RestState,
    tenant: &str,
    tenant_id: TenantId,
    token_id: TokenId,
) -> Result<bool> {
    let request = MayHaveLegacyDescendants { tenant_id, token_id };
    match state.cluster.query_tenant(&request).await {
        Ok(true) => {}
        // A final `TenantNotFound` must be stored for the request's key, which the retry does.
        Err(error) if error.code == ErrorCode::TenantNotFound => {
            return Err(error!(Unavailable, "tenant {tenant:?} was deleted meanwhile"));
        }
        result => return result,
    }
    let public_id = format_token_id(tenant_id, token_id);
    let mut request = ListAuditEvents {
        tenant: Some(tenant.to_owned()),
        before_id: None,
        limit: EVENTS_PER_REQUEST,
    };
    loop {
        let events = state.cluster.query_controller(&request).await.map_err(|cause| {
            error!(
                Unavailable,
                "nothing was revoked: this token precedes an upgrade, and the audit log, which has its \
                 scope, cannot be read; retry, or run `pagefork token rotate`: {}",
                cause.message
            )
        })?;
        let Some(&(last_id, _)) = events.last() else { return Ok(true) };
        if events.iter().any(|(_, event)| excludes_unrecorded_descendants(event, &public_id)) {
            return Ok(false);
        }
        request.before_id = Some(last_id);
    }
}

/// The tokens that a `fork` token creates share its ID. Only a release that records creators writes
/// `creator_count`.
fn excludes_unrecorded_descendants(event: &AuditEvent, public_id: &str) -> bool {
    let detail = event.detail.as_deref().and_then(|text| serde_json::from_str::<Value>(text).ok());
    detail.is_some_and(|detail| {
        detail["id"] == public_id
            && (matches!(detail["request"]["access"].as_str(), Some("read" | "write" | "fork"))
                || detail["creator_count"].is_number())
    })
}
