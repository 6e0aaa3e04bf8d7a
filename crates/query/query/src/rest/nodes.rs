//! Routes that show, drain and remove nodes. The status does not need the controller.

use std::{sync::Arc, time::Duration};

use axum::{Json, http::StatusCode};
use futures_util::future::join_all;
use pagefork_api::{ClusterStatus, Node, NodeDrain, Partition};
use pagefork_membership::{Cluster, ClusterHealth};
use pagefork_protocol::cluster::{
    DrainNode, DrainNodeOnce, GetControllerStatus, NodeInfo, NodeRole, NodeState, PartitionInfo,
    Ping, RemoveNodeOnce,
};
use pagefork_types::{ErrorCode, NodeId, Result};

use super::{
    error::RestResult,
    request::{RequestContext, RestRequest},
    request_key::create_request_key,
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Only the controller's leader updates the nodes' states in the map. Without one, they are probed.
pub(super) async fn collect_health(cluster: &Cluster) -> ClusterHealth {
    let mut health = ClusterHealth::collect_health(cluster).await;
    if health.controller.is_none() {
        let update_state = async |node: &mut NodeInfo| {
            if tokio::time::timeout(PROBE_TIMEOUT, probe_node(cluster, node)).await == Ok(true) {
                node.state = NodeState::Healthy;
            } else if node.state == NodeState::Healthy {
                node.state = NodeState::Unreachable;
            }
        };
        let updates: Vec<_> =
            Arc::make_mut(&mut health.map).nodes.iter_mut().map(update_state).collect();
        join_all(updates).await;
    }
    health
}

/// Returns whether the node responds.
async fn probe_node(cluster: &Cluster, node: &NodeInfo) -> bool {
    let result = match node.descriptor.role {
        NodeRole::Controller => cluster.send_to_node(node.id, &GetControllerStatus).await.map(drop),
        _ => cluster.send_to_node(node.id, &Ping).await.map(drop),
    };
    result.err().is_none_or(|error| matches!(error.code, ErrorCode::NotLeader { .. }))
}

/// Get the nodes, the log partitions and the cluster's health (admin)
#[utoipa::path(get, path = "/v1/cluster",
    responses((status = 200, description = "The cluster", body = ClusterStatus)))]
pub(super) async fn get_cluster_status(
    RestRequest { context, .. }: RestRequest,
) -> RestResult<Json<ClusterStatus>> {
    context.require_admin(None)?;
    let health = collect_health(&context.state.cluster).await;
    let describe_cluster = move || {
        let (map, problems) = (&health.map, health.list_problems());
        ClusterStatus {
            version: map.version,
            healthy: problems.is_empty(),
            problems,
            moving_count: health.count_moves(),
            storage_replica_count: map.storage_replica_count,
            nodes: map.nodes.iter().map(|node| describe_node(node, &health)).collect(),
            partitions: map.partitions.iter().map(|it| describe_partition(it, &health)).collect(),
        }
    };
    Ok(Json(context.state.environment.run_blocking(describe_cluster).await))
}

/// Start to move a node's replicas to other nodes (admin)
#[utoipa::path(post, path = "/v1/cluster/nodes/{id}/drain", params(("id" = u32, Path)),
    responses((status = 202, description = "The drain has begun", body = NodeDrain)))]
pub(super) async fn drain_node(
    RestRequest { context, path: id, .. }: RestRequest<u32>,
) -> RestResult<(StatusCode, Json<NodeDrain>)> {
    context.require_admin(None)?;
    let node = submit_drain(&context, DrainNode { node_id: NodeId(id), is_draining: true }).await?;
    Ok((StatusCode::ACCEPTED, Json(NodeDrain { id, version: node.version })))
}

/// Return a draining node to service (admin)
#[utoipa::path(delete, path = "/v1/cluster/nodes/{id}/drain", params(("id" = u32, Path)),
    responses((status = 204, description = "The node is not draining")))]
pub(super) async fn cancel_drain(
    RestRequest { context, path: id, .. }: RestRequest<u32>,
) -> RestResult<StatusCode> {
    context.require_admin(None)?;
    submit_drain(&context, DrainNode { node_id: NodeId(id), is_draining: false }).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn submit_drain(context: &RequestContext, drain: DrainNode) -> Result<NodeInfo> {
    let request_key = create_request_key(context, &("drain", &drain)).await? as u64;
    context.state.cluster.submit_to_controller(&DrainNodeOnce { request_key, drain }).await
}

/// Remove a drained node, or a query node, from the cluster (admin)
#[utoipa::path(delete, path = "/v1/cluster/nodes/{id}", params(("id" = u32, Path)),
    responses((status = 204, description = "Removed")))]
pub(super) async fn remove_node(
    RestRequest { context, path: id, .. }: RestRequest<u32>,
) -> RestResult<StatusCode> {
    context.require_admin(None)?;
    let request_key = create_request_key(&context, &("remove", id)).await? as u64;
    let request = RemoveNodeOnce { request_key, node_id: NodeId(id) };
    context.state.cluster.submit_to_controller(&request).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn describe_partition(partition: &PartitionInfo, health: &ClusterHealth) -> Partition {
    let counts = health.partitions.get(&partition.id).map(|health| &health.segments);
    Partition {
        id: partition.id.0,
        replicas: partition.replicas.iter().map(|node_id| node_id.0).collect(),
        ready_replica_count: (health.partitions.get(&partition.id))
            .map(|health| health.group.ready_voters.len() as u32),
        cell: partition.cell_id.0,
        requests_per_second: partition.requests_per_second,
        segment_count: counts.map(|counts| counts.total_count),
        degraded_segment_count: counts.map(|counts| counts.degraded_count),
    }
}

/// Returns the public names of the node's role and state.
pub(super) fn get_node_names(node: &NodeInfo) -> (&'static str, &'static str) {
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
    (role, state)
}

fn describe_node(node: &NodeInfo, health: &ClusterHealth) -> Node {
    let (role, state) = get_node_names(node);
    let has_cell = matches!(node.descriptor.role, NodeRole::Storage | NodeRole::Query);
    let node_health = health.assess_node(node);
    Node {
        id: node.id.0,
        role: role.to_owned(),
        state: state.to_owned(),
        address: node.descriptor.address.clone(),
        failure_domain: node.descriptor.failure_domain.clone(),
        url: node.descriptor.public_url.clone(),
        cell: has_cell.then_some(node.assignment.cell_id.0),
        draining: node.assignment.is_draining,
        disk_full: node.descriptor.role == NodeRole::Storage && node.assignment.is_disk_full,
        offloaded_percent: node.assignment.offloaded_percent,
        replica_count: node_health.replica_count,
        safe_to_stop: node_health.stop_blocker.is_none(),
        stop_blocker: node_health.stop_blocker,
        removal_blocker: node_health.removal_blocker,
    }
}
