//! The cluster's health for Prometheus. It is not part of `/metrics`, because it asks every leader.

use axum::response::IntoResponse;
use pagefork_membership::ClusterHealth;
use pagefork_protocol::cluster::NodeRole;
use prometheus_client::{
    metrics::{
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};

use super::{
    error::RestResult,
    nodes::{collect_health, get_node_names},
    operations::encode_metrics,
    request::RestRequest,
};

/// Get the health of the whole cluster for Prometheus (admin)
#[utoipa::path(get, path = "/v1/cluster/metrics",
    responses((status = 200, description = "The metrics", body = String,
        content_type = "application/openmetrics-text")))]
pub(super) async fn get_cluster_metrics(
    RestRequest { context, .. }: RestRequest,
) -> RestResult<impl IntoResponse> {
    context.require_admin(None)?;
    let ClusterHealth { map, controller, partitions, .. } =
        collect_health(&context.state.cluster).await;
    let mut registry = Registry::with_prefix("pagefork");
    let nodes = Family::<[(&str, &str); 2], Gauge>::default();
    for (role, node_state) in map.nodes.iter().map(get_node_names) {
        // A state without nodes is exported as 0, so that its series has no gaps.
        for state in ["healthy", "unreachable", "lost"] {
            nodes
                .get_or_create(&[("role", role), ("state", state)])
                .inc_by((state == node_state).into());
        }
    }
    registry.register("nodes", "Nodes by role and state", nodes);

    let full_disk_count =
        map.list_nodes(NodeRole::Storage).filter(|node| node.assignment.is_disk_full).count();
    let degraded_count: u64 = partitions.values().map(|it| it.segments.degraded_count).sum();
    for (name, help, value) in [
        (
            "controller_available",
            "1 if the controller's leader responds",
            controller.is_some().into(),
        ),
        (
            "unavailable_partitions",
            "Log partitions without a leader that responds",
            map.partitions.len() - partitions.len(),
        ),
        (
            "degraded_segments",
            "Segments of available partitions that lack a replica",
            degraded_count as usize,
        ),
        ("full_disks", "Storage nodes whose disk takes no new segments", full_disk_count),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    Ok(encode_metrics(&registry))
}
