//! Routes for monitoring this query node.

use std::sync::Arc;

use axum::{Json, extract::State, http::header, response::IntoResponse};
use prometheus_client::registry::Registry;

use super::{RestState, error::RestResult, request::RestRequest};

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Get this query node's metrics for Prometheus (admin)
#[utoipa::path(get, path = "/metrics",
    responses((status = 200, description = "The metrics", body = String,
        content_type = "application/openmetrics-text")))]
pub(super) async fn get_metrics(
    RestRequest { context, .. }: RestRequest,
) -> RestResult<impl IntoResponse> {
    context.require_admin(None)?;
    Ok(encode_metrics(&context.state.registry))
}

pub(super) fn encode_metrics(registry: &Registry) -> impl IntoResponse + use<> {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, registry)
        .expect("writing to a String must not fail");
    ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text)
}

/// Check that this query node has reached the log partitions of its cell since it started
#[utoipa::path(get, path = "/healthz", security(()),
    responses((status = 200, description = "The node serves requests", content_type = "application/json")))]
pub(super) async fn check_health(
    State(state): State<Arc<RestState>>,
) -> RestResult<Json<serde_json::Value>> {
    state.readiness.check_is_ready(&state.client).await?;
    Ok(Json(serde_json::json!({ "status": "ok" })))
}
