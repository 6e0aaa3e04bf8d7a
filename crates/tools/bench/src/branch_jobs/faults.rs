//! The faults of `pagefork bench failover`.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use pagefork_launcher::{LocalCluster, NodeRole};
use pagefork_protocol::{Request, directory::ListTenants, verification::CountSegments};
use pagefork_sdk::{ApiClient, ClusterStatus};
use pagefork_types::PartitionId;
use serde::Serialize;
use tokio::time::{self, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// The figures to compare the others with.
    None,
    /// The first query node of the busiest tenant.
    KillHome,
    PauseHome,
    KillStorage,
    PauseStorage,
    KillLogLeader,
    PauseLogLeader,
    KillController,
    PauseController,
    /// Restarts one node at a time with SIGTERM. See --next-binary.
    RollingUpgrade,
    /// Destroys a storage node for good. It runs last.
    LoseStorage,
}

impl Fault {
    pub fn get_name(self) -> String {
        clap::ValueEnum::to_possible_value(&self)
            .expect("no variant is hidden")
            .get_name()
            .to_owned()
    }

    pub fn get_role(self) -> Option<NodeRole> {
        match self {
            Self::None | Self::RollingUpgrade => None,
            Self::KillHome | Self::PauseHome => Some(NodeRole::Query),
            Self::KillStorage | Self::PauseStorage | Self::LoseStorage => Some(NodeRole::Storage),
            Self::KillLogLeader | Self::PauseLogLeader => Some(NodeRole::Log),
            Self::KillController | Self::PauseController => Some(NodeRole::Controller),
        }
    }

    /// Returns the current leader of the controller or of the first partition, the first storage node, or the
    /// query node at `home_index`.
    pub async fn choose_node(self, nodes: &LocalCluster, home_index: usize) -> Result<Option<u32>> {
        Ok(Some(match self.get_role() {
            None => return Ok(None),
            Some(role @ NodeRole::Controller) => {
                find_leader(nodes, role, &ListTenants { deleted: false, after: None, limit: 1 })
                    .await?
            }
            Some(role @ NodeRole::Log) => {
                find_leader(nodes, role, &CountSegments { partition_id: PartitionId(1) }).await?
            }
            Some(role @ NodeRole::Query) => nodes.list_node_ids(role)[home_index],
            Some(role) => nodes.list_node_ids(role)[0],
        }))
    }

    /// Begins the fault now, and ends it after `duration` unless it is permanent.
    pub async fn inject(
        self,
        nodes: &LocalCluster,
        node_id: u32,
        duration: Duration,
    ) -> Result<()> {
        match self {
            Self::None | Self::RollingUpgrade => Ok(()),
            Self::KillHome | Self::KillStorage | Self::KillLogLeader | Self::KillController => {
                nodes.kill_node(node_id).await;
                time::sleep(duration).await;
                nodes.start_node(node_id).await
            }
            Self::PauseHome | Self::PauseStorage | Self::PauseLogLeader | Self::PauseController => {
                nodes.pause_node(node_id)?;
                time::sleep(duration).await;
                nodes.resume_node(node_id)
            }
            Self::LoseStorage => {
                nodes.kill_node(node_id).await;
                Ok(())
            }
        }
    }
}

/// Returns the node that answers `request`, which only a leader does.
async fn find_leader(nodes: &LocalCluster, role: NodeRole, request: &impl Request) -> Result<u32> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    while Instant::now() < deadline {
        for node in nodes.get_description().list_nodes(role) {
            if nodes.get_rpc_client().call(&node.address, request, REQUEST_TIMEOUT).await.is_ok() {
                return Ok(node.id);
            }
        }
        time::sleep(POLL_INTERVAL).await;
    }
    bail!("no {role:?} node is a leader")
}

pub async fn wait_for_status(
    client: &ApiClient,
    condition: impl Fn(&ClusterStatus) -> bool,
) -> Result<ClusterStatus> {
    let poll_status = async {
        loop {
            let status = client.get_cluster_status().await?;
            if condition(&status) {
                return Ok(status);
            }
            time::sleep(POLL_INTERVAL).await;
        }
    };
    let result = time::timeout(STATUS_TIMEOUT, poll_status).await;
    result.with_context(|| format!("the cluster has not recovered within {STATUS_TIMEOUT:?}"))?
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Restoration {
    /// From the kill until the controller declares the node lost, which is a setting.
    seconds_until_lost: f64,
    /// From then until every segment has all its replicas again.
    seconds_to_restore_replicas: f64,
    lost_segments: u64,
    lost_bytes: u64,
}

/// Must start when the node is killed.
pub async fn measure_restoration(
    client: &ApiClient,
    node_id: u32,
    lost_segments: u64,
    lost_bytes: u64,
) -> Result<Restoration> {
    ensure!(lost_segments > 0, "storage node {node_id} held no segment");
    let start = Instant::now();
    let is_lost = |status: &ClusterStatus| {
        status.nodes.iter().any(|node| node.id == node_id && node.state == "lost")
    };
    wait_for_status(client, is_lost).await?;
    let seconds_until_lost = start.elapsed().as_secs_f64();
    wait_for_status(client, |status| status.count_degraded_segments() == Some(0)).await?;
    let seconds_to_restore_replicas = start.elapsed().as_secs_f64() - seconds_until_lost;
    Ok(Restoration { seconds_until_lost, seconds_to_restore_replicas, lost_segments, lost_bytes })
}
