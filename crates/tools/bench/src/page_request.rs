//! Reads a page through the REST API, with the time that its storage node took.

use std::time::Duration;

use bytes::Bytes;
use pagefork_sdk::{ApiClient, ApiError, Method, RawResponse};

pub struct TimedPage {
    pub page: Bytes,
    /// From the query node to a storage node and back.
    pub storage_duration: Duration,
}

/// `tenant` and `branch` must need no percent-encoding.
pub async fn read_timed_page(
    client: &ApiClient,
    tenant: &str,
    branch: &str,
    page_number: u32,
) -> Result<TimedPage, ApiError> {
    let path = format!("/v1/tenants/{tenant}/branches/{branch}/pages/{page_number}");
    let RawResponse { headers, body: page, .. } =
        client.send_raw(Method::GET, &path, &[], "").await?.check_status()?;
    let parse_duration = || {
        let text = headers.get("server-timing")?.to_str().ok()?.strip_prefix("storage;dur=")?;
        Duration::try_from_secs_f64(text.parse::<f64>().ok()? / 1e3).ok()
    };
    let storage_duration = parse_duration()
        .ok_or_else(|| ApiError::Transport("the response has no Server-Timing".into()))?;
    Ok(TimedPage { page, storage_duration })
}
