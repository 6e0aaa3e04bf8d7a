//! Sends the requests of `pagefork_protocol::backup` to a query node.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use pagefork_protocol::{
    Request,
    backup::{HTTP_PATH_PREFIX, SubmitRecord},
    record::{Record, RecordOutcome},
};
use pagefork_sdk::{ApiClient, ApiError, Method};
use pagefork_types::{TenantId, codec};
use tokio::time::{self, Instant};

/// How long a request is repeated while the cluster refuses it as overloaded or unavailable.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

pub async fn send_request<R: Request>(client: &ApiClient, request: &R) -> Result<R::Response> {
    let path = format!("{HTTP_PATH_PREFIX}{}", R::METHOD);
    let body = Bytes::from(codec::encode(request));
    let (deadline, mut delay) = (Instant::now() + RETRY_TIMEOUT, MIN_RETRY_DELAY);
    loop {
        let response = client.send_raw(Method::POST, &path, &[], body.clone()).await?;
        match response.check_status() {
            Err(error)
                if matches!(error.get_code(), Some("quota_exceeded" | "unavailable"))
                    && Instant::now() < deadline =>
            {
                time::sleep(delay).await;
                delay = MAX_RETRY_DELAY.min(delay * 2);
            }
            result => return Ok(codec::decode(&result?.body)?),
        }
    }
}

pub async fn submit_record(
    client: &ApiClient,
    tenant_id: TenantId,
    record: Record,
) -> Result<RecordOutcome> {
    send_request(client, &SubmitRecord { tenant_id, record }).await
}

pub fn has_error_code(error: &anyhow::Error, code: &str) -> bool {
    error.downcast_ref().and_then(ApiError::get_code) == Some(code)
}
