//! Sends the requests of `pagefork_protocol::backup` to a query node.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use pagefork_protocol::{
    Request,
    backup::{HTTP_PATH_PREFIX, SubmitRecord},
    record::{Record, RecordOutcome},
};
use pagefork_sdk::{ApiClient, ApiError, Method, RawResponse};
use pagefork_types::{TenantId, codec};
use tokio::time::{self, Instant};

/// How long a request is repeated while the cluster is overloaded or unavailable.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// For the first request about a tenant, so that a wrong URL fails at once.
pub async fn send_first_request<R: Request>(
    client: &ApiClient,
    request: &R,
) -> Result<R::Response> {
    send_with_retries(client, request, is_refusal).await
}

/// Outlasts a restart of the query node.
pub async fn send_read<R: Request>(client: &ApiClient, request: &R) -> Result<R::Response> {
    send_with_retries(client, request, |error| is_transient(error) || error.may_be_applied()).await
}

pub async fn submit_record(
    client: &ApiClient,
    tenant_id: TenantId,
    record: Record,
) -> Result<RecordOutcome> {
    let is_idempotent = matches!(record, Record::ChangePin { .. });
    let may_retry =
        |error: &ApiError| is_transient(error) || is_idempotent && error.may_be_applied();
    send_with_retries(client, &SubmitRecord { tenant_id, record }, may_retry).await
}

fn is_refusal(error: &ApiError) -> bool {
    matches!(error.get_code(), Some("quota_exceeded" | "unavailable"))
}

fn is_transient(error: &ApiError) -> bool {
    is_refusal(error) || matches!(error, ApiError::Connect { .. })
}

async fn send_with_retries<R: Request>(
    client: &ApiClient,
    request: &R,
    may_retry: impl Fn(&ApiError) -> bool,
) -> Result<R::Response> {
    let path = format!("{HTTP_PATH_PREFIX}{}", R::METHOD);
    let body = Bytes::from(codec::encode(request));
    let (deadline, mut delay) = (Instant::now() + RETRY_TIMEOUT, MIN_RETRY_DELAY);
    loop {
        let response = client.send_raw(Method::POST, &path, &[], body.clone()).await;
        match response.and_then(RawResponse::check_status) {
            Err(error) if may_retry(&error) && Instant::now() < deadline => {
                time::sleep(delay).await;
                delay = MAX_RETRY_DELAY.min(delay * 2);
            }
            result => return Ok(codec::decode(&result?.body)?),
        }
    }
}

pub fn has_error_code(error: &anyhow::Error, code: &str) -> bool {
    error.downcast_ref().and_then(ApiError::get_code) == Some(code)
}

pub fn is_access_error(error: &anyhow::Error) -> bool {
    ["unauthenticated", "permission_denied", "route_not_found"]
        .iter()
        .any(|code| has_error_code(error, code))
}

pub fn concerns_all_tenants(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(ApiError::Connect { .. } | ApiError::InvalidResponse(_) | ApiError::Proxy { .. })
    ) || is_access_error(error)
}
