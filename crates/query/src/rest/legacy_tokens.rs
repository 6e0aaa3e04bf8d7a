//! Tokens of 0.1.0 do not record their creators, so a revocation finds them in the audit log.
//! See journal/bug-revocation-spares-old-descendants.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use pagefork_protocol::{
    audit::{AuditEvent, ListAuditEvents},
    lookup::MayHaveLegacyDescendants,
    record::Record,
    tenant::Principal,
};
use pagefork_types::{ErrorCode, Result, TenantId, TokenId, ensure, error};
use serde_json::Value;
use tokio::time;

use super::{
    request::{RequestContext, get_bearer_token},
    tokens::parse_token_id,
};

const EVENTS_PER_REQUEST: u32 = 1000;
const MAX_CONCURRENT_REVOCATIONS: usize = 32;
/// Bounds the check that the caller is no descendant, which is the only step before the revocation that reads
/// from the controller.
const DESCENDANT_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// Appends `record`, which revokes `token_id`, and then revokes the descendants that do not record it.
/// An unavailable audit log does not prevent the first step.
pub(super) async fn revoke_with_descendants(
    context: &RequestContext,
    tenant: &str,
    tenant_id: TenantId,
    token_id: TokenId,
    record: Record,
) -> Result<()> {
    let (state, request) = (&context.state, MayHaveLegacyDescendants { tenant_id, token_id });
    let may_have_descendants =
        match state.cluster.query_partition(tenant_id.get_partition_id(), &request).await {
            Err(error) if error.code == ErrorCode::TenantNotFound => false,
            result => result?,
        };
    let descendant_ids = async {
        if !may_have_descendants {
            return Ok(BTreeSet::new());
        }
        let children = fetch_children(context, tenant, tenant_id).await;
        children.map(|children| collect_descendants(children, token_id))
    }
    .boxed()
    .shared();
    let token = get_bearer_token(&context.headers).expect("RestRequest requires a token");
    if let Some(grant) = state.authenticator.get_signer().read_tenant_grant(token)?
        && let Ok(Ok(ids)) = time::timeout(DESCENDANT_CHECK_TIMEOUT, descendant_ids.clone()).await
    {
        ensure!(
            !grant.creators.list_ids().chain([grant.token_id]).any(|id| ids.contains(&id)),
            InvalidArgument,
            "this request's token was created from that token, and would be revoked with it; \
             if that is intended, send the request with that token or with the admin token"
        );
    }
    context.append_record(tenant, record).await?;
    let revoke_token = |token_id| async move {
        let record = Record::RevokeToken { token_id };
        state.client.append_record(tenant_id, Principal::Admin, record, None).await.map(drop)
    };
    let result = match descendant_ids.await {
        Ok(ids) => {
            stream::iter(ids)
                .map(Ok)
                .try_for_each_concurrent(MAX_CONCURRENT_REVOCATIONS, revoke_token)
                .await
        }
        Err(error) => Err(error),
    };
    result.map_err(|cause| {
        error!(
            OutcomeUnknown,
            "the token is revoked, but those that it created under 0.1.0 may still be valid; repeat the \
             request with the admin token: {}",
            cause.message
        )
    })
}

/// Returns the IDs of the tokens that each token created under an earlier release.
async fn fetch_children(
    context: &RequestContext,
    tenant: &str,
    tenant_id: TenantId,
) -> Result<BTreeMap<TokenId, Vec<TokenId>>> {
    let mut children = BTreeMap::<_, Vec<_>>::new();
    let mut request = ListAuditEvents {
        tenant: Some(tenant.to_owned()),
        before_id: None,
        limit: EVENTS_PER_REQUEST,
    };
    loop {
        let events = context.state.cluster.query_controller(&request).await?;
        let Some(&(last_id, _)) = events.last() else { return Ok(children) };
        request.before_id = Some(last_id);
        for (creator_id, token_id) in
            events.iter().filter_map(|(_, event)| parse_legacy_creation(tenant_id, event))
        {
            children.entry(creator_id).or_default().push(token_id);
        }
    }
}

/// Returns the IDs of the creator and of the new token. Omits an event with `creator_count`, whose token
/// ends with its creator, so that a tenant cannot use new tokens to exceed its limit of revocations.
fn parse_legacy_creation(tenant_id: TenantId, event: &AuditEvent) -> Option<(TokenId, TokenId)> {
    let creator_id = parse_token_id(tenant_id, event.actor.strip_prefix("token:")?)?;
    let detail: Value = serde_json::from_str(event.detail.as_deref()?).ok()?;
    let token_id = parse_token_id(tenant_id, detail["id"].as_str()?)?;
    (detail["request"]["access"].is_string() && detail["creator_count"].is_null())
        .then_some((creator_id, token_id))
}

fn collect_descendants(
    mut children: BTreeMap<TokenId, Vec<TokenId>>,
    token_id: TokenId,
) -> BTreeSet<TokenId> {
    let (mut descendant_ids, mut pending_ids) = (BTreeSet::new(), vec![token_id]);
    while let Some(id) = pending_ids.pop() {
        descendant_ids.insert(id);
        pending_ids.extend(children.remove(&id).unwrap_or_default());
    }
    descendant_ids.remove(&token_id);
    descendant_ids
}
