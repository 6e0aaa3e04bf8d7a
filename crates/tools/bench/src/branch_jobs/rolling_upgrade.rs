//! The fault `rolling-upgrade` of `pagefork bench failover`: the manual's procedure, behind a load balancer.

use std::path::Path;

use anyhow::{Context, Result};
use pagefork_launcher::{LocalCluster, NodeRole};
use serde::Serialize;

use super::{cluster_backend::ClusterBackend, faults::wait_for_status};

#[derive(Clone, Copy, Debug, Serialize)]
pub struct UpgradeFigures {
    restarted_nodes: usize,
    initial_cluster_version: u32,
    final_cluster_version: u32,
}

/// Installs `next_binary` on each node, rolls each back, installs it again, and finalizes the upgrade. Without
/// `next_binary`, it restarts each node once.
pub async fn run_rolling_upgrade(
    nodes: &LocalCluster,
    backend: &ClusterBackend,
    next_binary: Option<&Path>,
) -> Result<UpgradeFigures> {
    let initial_cluster_version = backend.get_admin_client().list_releases().await?.cluster_version;
    let own_binary = &*std::env::current_exe()?;
    let binaries = next_binary.map_or(vec![own_binary], |next| vec![next, own_binary, next]);
    let node_ids = Vec::from_iter(nodes.get_description().nodes.iter().map(|node| node.id));
    for binary in &binaries {
        eprintln!("Restarting each node with {}", binary.display());
        for &node_id in &node_ids {
            nodes.set_node_binary(node_id, binary);
            let result = restart_node(nodes, backend, node_id).await;
            result.with_context(|| format!("cannot restart node {node_id}"))?;
        }
    }
    let upgrade = backend.get_admin_client().finalize_upgrade().await?;
    Ok(UpgradeFigures {
        restarted_nodes: binaries.len() * node_ids.len(),
        initial_cluster_version,
        final_cluster_version: upgrade.cluster_version,
    })
}

async fn restart_node(nodes: &LocalCluster, backend: &ClusterBackend, node_id: u32) -> Result<()> {
    wait_for_status(&backend.get_admin_client(), |status| {
        status.problems.is_empty()
            && status.nodes.iter().any(|it| it.id == node_id && it.safe_to_stop)
    })
    .await?;
    let query_node_ids = nodes.list_node_ids(NodeRole::Query);
    let node_index = query_node_ids.iter().position(|&id| id == node_id);
    let set_stopped = |is_stopped| node_index.map(|it| backend.router.set_stopped(it, is_stopped));
    set_stopped(true);
    nodes.stop_node(node_id).await?;
    nodes.restart_node(node_id).await?;
    set_stopped(false);
    Ok(())
}
