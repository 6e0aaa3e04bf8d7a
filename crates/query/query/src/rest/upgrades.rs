//! Routes that show and end a rolling upgrade.

use axum::Json;
use pagefork_api::{ClusterReleases, FinalizedUpgrade, NodeRelease};

use super::{error::RestResult, nodes::get_node_names, request::RestRequest};

/// Get the cluster version and each node's release (admin)
#[utoipa::path(get, path = "/v1/cluster/releases",
    responses((status = 200, description = "The releases", body = ClusterReleases)))]
pub(super) async fn list_releases(
    RestRequest { context, .. }: RestRequest,
) -> RestResult<Json<ClusterReleases>> {
    context.require_admin(None)?;
    let map = context.state.cluster.get_map();
    let releases = context.state.cluster.fetch_releases(&map.nodes).await;
    let nodes = map.nodes.iter().zip(releases).map(|(node, release)| NodeRelease {
        id: node.id.0,
        role: get_node_names(node).0.to_owned(),
        address: node.descriptor.address.clone(),
        max_cluster_version: release.as_ref().ok().map(|release| release.max_cluster_version.0),
        release: release.ok().map(|release| release.name),
    });
    Ok(Json(ClusterReleases {
        cluster_version: map.get_cluster_version().0,
        nodes: nodes.collect(),
    }))
}

/// End a rolling upgrade, after which the previous release cannot run (admin)
#[utoipa::path(post, path = "/v1/cluster/finalize",
    responses((status = 200, description = "The cluster has the newest version", body = FinalizedUpgrade)))]
pub(super) async fn finalize_upgrade(
    RestRequest { context, .. }: RestRequest,
) -> RestResult<Json<FinalizedUpgrade>> {
    context.require_admin(None)?;
    let version = context.state.cluster.finalize_upgrade().await?;
    Ok(Json(FinalizedUpgrade { cluster_version: version.0 }))
}
