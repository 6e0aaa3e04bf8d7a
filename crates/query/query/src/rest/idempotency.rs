//! Turns the `Idempotency-Key` header into the keys by which the catalog and the controller
//! recognize a repeated request. They hash the parsed request, so white space, field order and the
//! query node do not matter.

use aws_lc_rs::digest::{SHA256, digest};
use axum::http::HeaderMap;
use pagefork_api::IDEMPOTENCY_KEY_HEADER;
use pagefork_auth::Access;
use pagefork_protocol::{
    directory::ListPredecessors,
    record::{FindOutcome, IdempotencyKey, OutcomeLookup, Record, RecordOutcome, StoredOutcome},
};
use pagefork_types::{Error, ErrorCode, Result, TenantId, codec, ensure};
use serde::Serialize;

use super::RestState;

const MAX_KEY_BYTES: usize = 255;

pub(super) fn compute_hash(value: &impl Serialize) -> u128 {
    let hash = digest(&SHA256, &codec::encode(value));
    u128::from_le_bytes(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}

pub(super) fn get_key(headers: &HeaderMap) -> Result<Option<&[u8]>> {
    let Some(key) = headers.get(IDEMPOTENCY_KEY_HEADER) else { return Ok(None) };
    ensure!(
        (1..=MAX_KEY_BYTES).contains(&key.len()),
        InvalidArgument,
        "the Idempotency-Key has {} bytes, expected 1 to {MAX_KEY_BYTES}",
        key.len()
    );
    Ok(Some(key.as_bytes()))
}

pub(super) fn create_record_key(
    headers: &HeaderMap,
    request: &impl Serialize,
) -> Result<Option<IdempotencyKey>> {
    Ok(get_key(headers)?.map(|key| IdempotencyKey {
        key_hash: compute_hash(&key),
        request_hash: compute_hash(request) as u64,
    }))
}

/// Returns the outcome of a key. The admin token selects a tenant by its name, so its outcome may be in a
/// former tenant of that name. Those apply no more records, so their absent outcomes stay absent.
pub(super) async fn find_outcome(
    state: &RestState,
    Access { tenant_id, principal, .. }: Access,
    key_hash: u128,
) -> Result<Option<StoredOutcome>> {
    let create_request =
        |partition_id, tenant_ids| FindOutcome { partition_id, tenant_ids, principal, key_hash };
    let query_tenant = |partition_id| async move {
        state
            .cluster
            .query_partition(partition_id, &create_request(partition_id, vec![tenant_id]))
            .await
    };
    let OutcomeLookup { mut outcome, mut predecessor_ids, has_unknown_predecessors, .. } =
        state.cluster.route_to_tenant(tenant_id, query_tenant).await?;
    let is_undecided = |outcome: &Option<StoredOutcome>| {
        outcome.as_ref().is_none_or(StoredOutcome::is_tenant_refusal)
    };
    if principal.is_admin() && is_undecided(&outcome) {
        if has_unknown_predecessors {
            let request = ListPredecessors { tenant_id };
            predecessor_ids.extend(Box::pin(state.cluster.query_controller(&request)).await?);
        }
        let mut has_discarded_outcomes = false;
        for (_, result) in state.cluster.query_tenants(predecessor_ids, create_request).await {
            if is_undecided(&outcome) {
                let lookup = result?;
                outcome = lookup.outcome.or(outcome);
                has_discarded_outcomes |= lookup.has_discarded_outcomes;
            }
        }
        ensure!(
            outcome.is_some() || !has_discarded_outcomes,
            Overloaded,
            "this Idempotency-Key may have applied to a tenant of this name that was purged just \
             before the upgrade; send a new request with a token of the tenant, or ten minutes after \
             that purge"
        );
    }
    Ok(outcome)
}

/// For a request whose precondition names `former_id` instead of the tenant of `access`. Returns the access
/// to that tenant if `key` has an outcome there to replay. Otherwise it fails with `refusal`, which `key` keeps.
pub(super) async fn select_former_tenant(
    state: &RestState,
    access: Access,
    former_id: TenantId,
    key: Option<IdempotencyKey>,
    refusal: Error,
) -> Result<Access> {
    // Every copy with a tenant's token reaches the same tenant.
    let Some(key) = key.filter(|_| access.principal.is_admin()) else {
        return Err(refusal);
    };
    let former_access = Access { tenant_id: former_id, ..access };
    match find_outcome(state, access, key.key_hash).await? {
        None => {
            let record = Record::StoreOutcome(Err(refusal.clone()).into());
            state
                .client
                .append_record(access.tenant_id, access.principal, record, Some(key))
                .await?;
        }
        Some(outcome) if outcome.result.is_err() => {}
        outcome if outcome == find_outcome(state, former_access, key.key_hash).await? => {
            return Ok(former_access);
        }
        Some(_) => {}
    }
    Err(refusal)
}

/// Returns the `request_hash` that the release 0.1.0 gave the request of `record`, if that differs.
fn compute_legacy_hash(record: &Record) -> Option<u64> {
    let legacy_record = match record.clone() {
        Record::Fork(fork) => Record::LegacyFork(fork),
        Record::RestoreBranch { name, timeline_id, new_name } => {
            Record::LegacyRestoreBranch { name, timeline_id, new_name }
        }
        Record::RevokeInitialToken { token_id } => Record::RevokeToken { token_id },
        _ => return None,
    };
    Some(compute_hash(&legacy_record) as u64)
}

/// Appends `record`, unless `key` has an outcome.
pub(super) async fn append_record_once(
    state: &RestState,
    access: Access,
    record: &Record,
    key: Option<IdempotencyKey>,
) -> Result<RecordOutcome> {
    let append =
        state.client.append_record(access.tenant_id, access.principal, record.clone(), key);
    let Some(IdempotencyKey { key_hash, request_hash }) = key else { return append.await };
    let replay_outcome = |outcome: StoredOutcome| {
        let legacy_hash = compute_legacy_hash(record).filter(|&hash| hash == outcome.request_hash);
        outcome.replay_result(legacy_hash.unwrap_or(request_hash))
    };
    if access.principal.is_admin()
        && let Some(outcome) = find_outcome(state, access, key_hash).await?
    {
        return replay_outcome(outcome);
    }
    match append.await {
        // The catalog takes a legacy hash for that of a different request.
        Err(error) if error.code == ErrorCode::InvalidArgument => {
            Box::pin(find_outcome(state, access, key_hash))
                .await?
                .map_or(Err(error), replay_outcome)
        }
        result => result,
    }
}
