//! Routes for operators. None of them needs the controller.

use std::{sync::Arc, time::Duration};

use axum::{Json, extract::State, http::header, response::IntoResponse};
use futures_util::future::join_all;
use pagefork_api::{ClusterStatus, Node, Partition};
use pagefork_protocol::{
    cluster::{NodeInfo, NodeRole, NodeState},
    verification::CountSegments,
};

use super::{RestState, error::RestResult, request::RestRequest};

/// The status must be available while a partition has no leader.
const PARTITION_TIMEOUT: Duration = Duration::from_secs(2);
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Get the nodes and log partitions (admin)
#[utoipa::path(get, path = "/v1/cluster",
    responses((status = 200, description = "The cluster", body = ClusterStatus)))]
pub(super) async fn get_cluster_status(
    RestRequest { context, .. }: RestRequest,
) -> RestResult<Json<ClusterStatus>> {
    context.require_admin(None)?;
    let map = context.state.cluster.get_map();
    let partitions = map.partitions.iter().map(async |partition| {
        let request = CountSegments { partition_id: partition.id };
        let response = context.state.cluster.query_partition(partition.id, &request);
        let counts =
            tokio::time::timeout(PARTITION_TIMEOUT, response).await.ok().and_then(Result::ok);
        Partition {
            id: partition.id.0,
            replicas: partition.replicas.iter().map(|node_id| node_id.0).collect(),
            segment_count: counts.map(|counts| counts.total_count),
            degraded_segment_count: counts.map(|counts| counts.degraded_count),
        }
    });
    Ok(Json(ClusterStatus {
        version: map.version,
        storage_replica_count: map.storage_replica_count,
        nodes: map.nodes.iter().map(describe_node).collect(),
        partitions: join_all(partitions).await,
    }))
}

fn describe_node(node: &NodeInfo) -> Node {
    let role = match node.descriptor.role {
        NodeRole::Controller => "controller",
        NodeRole::Log => "log",
        NodeRole::Storage => "storage",
        NodeRole::Query => "query",
    };
    let state = match node.state {
        NodeState::Healthy => "healthy",
        NodeState::Unreachable => "unreachable",
        NodeState::Lost => "lost",
    };
    Node {
        id: node.id.0,
        role: role.to_owned(),
        state: state.to_owned(),
        address: node.descriptor.address.clone(),
        failure_domain: node.descriptor.failure_domain.clone(),
        url: node.descriptor.public_url.clone(),
    }
}

/// Get this query node's metrics for Prometheus (admin)
#[utoipa::path(get, path = "/metrics",
    responses((status = 200, description = "The metrics", body = String,
        content_type = "application/openmetrics-text")))]
pub(super) async fn get_metrics(
    RestRequest { context, .. }: RestRequest,
) -> RestResult<impl IntoResponse> {
    context.require_admin(None)?;
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &context.state.registry)
        .expect("writing to a String must not fail");
    Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text))
}

/// Check that this query node has reached every log partition since it started
#[utoipa::path(get, path = "/healthz", security(()),
    responses((status = 200, description = "The node serves requests")))]
pub(super) async fn check_health(
    State(state): State<Arc<RestState>>,
) -> RestResult<Json<serde_json::Value>> {
    state.readiness.check_is_ready().await?;
    Ok(Json(serde_json::json!({ "status": "ok" })))
}
