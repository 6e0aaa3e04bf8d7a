//! The cluster's health for Prometheus. It is not part of `/metrics`, because it asks every node.

use std::{collections::BTreeMap, time::Duration};

use axum::response::IntoResponse;
use futures_util::future::join_all;
use pagefork_membership::{Cluster, ClusterHealth, ProblemKind};
use pagefork_protocol::{
    Request,
    audit::FindLastSuccess,
    backup::{CompleteBackup, HTTP_PATH_PREFIX},
    cluster::{NodeInfo, NodeRole},
    metrics::{GetNodeMetrics, GetRoleMetrics, Metric, Sample},
};
use pagefork_types::Result;
use prometheus_client::{
    metrics::{
        counter::Counter,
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

/// Well below Prometheus's default scrape timeout of 10 s.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);

type Labels = Vec<(&'static str, String)>;

/// Get the health of the whole cluster for Prometheus (admin)
#[utoipa::path(get, path = "/v1/cluster/metrics",
    responses((status = 200, description = "The metrics", body = String,
        content_type = "application/openmetrics-text")))]
pub(super) async fn get_cluster_metrics(
    RestRequest { context, .. }: RestRequest,
) -> RestResult<impl IntoResponse> {
    context.require_admin(None)?;
    let cluster = &context.state.cluster;
    let backup_request =
        FindLastSuccess { action: format!("POST {HTTP_PATH_PREFIX}{}", CompleteBackup::METHOD) };
    let (health, node_series, backup_time) = tokio::join!(
        biased;
        collect_health(cluster),
        collect_node_series(cluster),
        wait_for_response(cluster.query_controller(&backup_request)),
    );
    let registry = &mut Registry::with_prefix("pagefork");
    register_health(registry, &health);
    if let Some(time) = backup_time {
        let help = "When the last backup of all tenants succeeded, or 0 if the audit log has none";
        let seconds = Duration::from_micros(time.unwrap_or_default().0).as_secs();
        registry.register("last_backup_timestamp_seconds", help, ConstGauge::new(seconds as i64));
    }
    for (Metric { name, help, is_counter }, series) in node_series {
        if is_counter {
            let family = Family::<Labels, Counter>::default();
            series
                .iter()
                .for_each(|(labels, value)| _ = family.get_or_create(labels).inc_by(*value));
            registry.register(name, help, family);
        } else {
            register_gauges(registry, &name, &help, series);
        }
    }
    Ok(encode_metrics(registry))
}

pub(super) async fn wait_for_response<T>(response: impl Future<Output = Result<T>>) -> Option<T> {
    tokio::time::timeout(RESPONSE_TIMEOUT, response).await.ok()?.ok()
}

/// Adds up the values that have the same labels.
fn register_gauges(
    registry: &mut Registry,
    name: &str,
    help: &str,
    series: impl IntoIterator<Item = (Labels, u64)>,
) {
    let family = Family::<Labels, Gauge>::default();
    for (labels, value) in series {
        family.get_or_create(&labels).inc_by(value as i64);
    }
    registry.register(name, help, family);
}

async fn fetch_samples(cluster: &Cluster, node: &NodeInfo) -> Vec<Sample> {
    let fetch_role_samples = async {
        match node.descriptor.role {
            NodeRole::Log | NodeRole::Storage => {
                cluster.send_to_node(node.id, &GetRoleMetrics).await
            }
            NodeRole::Controller | NodeRole::Query => Ok(Vec::new()),
        }
    };
    let (samples, role_samples) = tokio::join!(
        biased;
        wait_for_response(cluster.send_to_node(node.id, &GetNodeMetrics)),
        wait_for_response(fetch_role_samples),
    );
    let up_sample = Sample::from_gauge(
        "node_up",
        "1 if the node answered this scrape",
        samples.is_some().into(),
    );
    samples.into_iter().chain(role_samples).flatten().chain([up_sample]).collect()
}

async fn collect_node_series(cluster: &Cluster) -> BTreeMap<Metric, Vec<(Labels, u64)>> {
    let (map, mut series) = (cluster.get_map(), BTreeMap::<_, Vec<_>>::new());
    let responses = join_all(map.nodes.iter().map(|node| fetch_samples(cluster, node))).await;
    for (node, samples) in map.nodes.iter().zip(responses) {
        let labels = vec![("node", node.id.to_string()), ("role", get_node_names(node).0.into())];
        for Sample { metric, value } in samples {
            series.entry(metric).or_default().push((labels.clone(), value));
        }
    }
    series
}

/// A state without nodes and a kind without problems are exported as 0, so that their series have no gaps.
fn register_health(registry: &mut Registry, health: &ClusterHealth) {
    let ClusterHealth { map, controller, partitions, .. } = health;
    let node_counts = map.nodes.iter().map(get_node_names).flat_map(|(role, node_state)| {
        ["healthy", "unreachable", "lost"].map(|state| {
            (vec![("role", role.into()), ("state", state.into())], (state == node_state).into())
        })
    });
    register_gauges(registry, "nodes", "Nodes by role and state", node_counts);

    let problem_counts = (ProblemKind::ALL.iter().map(|&kind| (kind, 0)))
        .chain(health.classify_problems().into_iter().map(|(kind, _)| (kind, 1)))
        .map(|(kind, count)| (vec![("kind", kind.get_name().into())], count));
    register_gauges(
        registry,
        "problems",
        "The problems that `cluster status` lists",
        problem_counts,
    );

    let lags = (partitions.iter().map(|(id, it)| (format!("partition {id}"), &it.group)))
        .chain(controller.iter().map(|group| ("controller".into(), group)))
        .map(|(name, group)| (vec![("group", name)], group.max_lag_entries));
    let help = "Committed entries that the slowest responding voter lacks";
    register_gauges(registry, "replication_lag_entries", help, lags);

    let full_disk_count =
        map.list_nodes(NodeRole::Storage).filter(|node| node.assignment.is_disk_full).count();
    let degraded_count: u64 = partitions.values().map(|it| it.segments.degraded_count).sum();
    let critical_count: u64 = partitions.values().map(|it| it.segments.critical_count).sum();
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
        (
            "critical_segments",
            "Segments with no complete replica, or one of three",
            critical_count as usize,
        ),
        (
            "replica_moves",
            "Segments and partitions whose replicas are moving",
            health.count_moves() as usize,
        ),
        ("full_disks", "Storage nodes whose disk takes no new segments", full_disk_count),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}
