//! Measures the repair after a storage node has stopped for good.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use pagefork_sdk::{ApiClient, ClusterStatus};
use serde::Serialize;
use tokio::time;

use crate::temporary_cluster::TemporaryCluster;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const WAIT_TIMEOUT: Duration = Duration::from_secs(3600);

#[derive(Debug, Serialize)]
pub struct StorageLossFigures {
    /// Of all tenants.
    lost_segments: u64,
    /// From the start of the node's drain.
    seconds_to_restore_replicas: f64,
}

/// Kills the fullest storage node of `cluster`, or else waits until the operator has stopped one. Then drains it.
pub async fn lose_storage_node(
    client: &ApiClient,
    cluster: Option<&TemporaryCluster>,
) -> Result<StorageLossFigures> {
    let list_storage_nodes =
        |status: ClusterStatus| status.nodes.into_iter().filter(|node| node.role == "storage");
    let node = if let Some(cluster) = cluster {
        let nodes = list_storage_nodes(client.get_cluster_status().await?);
        let node = nodes.max_by_key(|node| node.replica_count).context("no storage node")?;
        cluster.nodes.kill_node(node.id).await;
        node
    } else {
        eprintln!("Stop one storage node now. The benchmark will drain it");
        let find_stopped_node =
            |status| list_storage_nodes(status).find(|it| it.state != "healthy" && !it.draining);
        wait_for_status(client, find_stopped_node).await.context("no storage node has stopped")?
    };
    let start = Instant::now();
    let drain_version = client.drain_node(node.id).await?.version;
    let check_repair = |status: ClusterStatus| {
        let is_repaired = status.version >= drain_version
            && status.count_degraded_segments() == Some(0)
            && status.nodes.iter().all(|it| it.id != node.id || it.replica_count == 0);
        is_repaired.then_some(())
    };
    wait_for_status(client, check_repair).await.context("the lost replicas were not restored")?;
    Ok(StorageLossFigures {
        lost_segments: node.replica_count,
        seconds_to_restore_replicas: start.elapsed().as_secs_f64(),
    })
}

async fn wait_for_status<T>(
    client: &ApiClient,
    find_value: impl Fn(ClusterStatus) -> Option<T>,
) -> Result<T> {
    let poll_status = async {
        loop {
            if let Some(value) = find_value(client.get_cluster_status().await?) {
                return Ok(value);
            }
            time::sleep(POLL_INTERVAL).await;
        }
    };
    time::timeout(WAIT_TIMEOUT, poll_status).await?
}
