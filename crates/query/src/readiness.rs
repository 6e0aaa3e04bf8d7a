//! Whether the node has been able to serve since it started.
//!
//! Readiness never reverts: an outage of one log partition affects every query node alike, and must
//! not make a load balancer remove them all.

use std::time::Duration;

use futures_util::future::try_join_all;
use pagefork_membership::Cluster;
use pagefork_protocol::{cluster::NodeRole, lookup::GetTenant, tenant::Principal};
use pagefork_types::{ErrorCode, PartitionId, Result, TenantId, ensure, error};
use tokio::sync::watch;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// A probe retries with a delay, so the node can serve somewhat before it knows. A check waits this
/// long for it instead of reporting a failure that is out of date.
const PROBE_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Readiness(watch::Receiver<Result<()>>);

impl Readiness {
    pub fn start(cluster: Cluster) -> Self {
        let (sender, receiver) =
            watch::channel(Err(error!(Unavailable, "not every log partition has a leader yet")));
        tokio::spawn(async move {
            while sender.borrow().is_err() {
                let _ = sender.send(probe_cluster(&cluster).await);
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
        });
        Self(receiver)
    }

    /// Fails with the reason why the node cannot serve yet.
    pub async fn check_is_ready(&self) -> Result<()> {
        let _ =
            tokio::time::timeout(PROBE_WAIT_TIMEOUT, self.0.clone().wait_for(Result::is_ok)).await;
        self.0.borrow().clone()
    }
}

async fn probe_cluster(cluster: &Cluster) -> Result<()> {
    let map = cluster.get_map();
    ensure!(!map.partitions.is_empty(), Unavailable, "too few log nodes have joined the cluster");
    let has_storage_node = map.list_nodes(NodeRole::Storage).next().is_some();
    ensure!(has_storage_node, Unavailable, "no storage node has joined the cluster");
    let probes = map.partitions.iter().map(|partition| probe_partition(cluster, partition.id));
    try_join_all(probes).await.map(drop)
}

/// Only a leader with a quorum answers a lookup, also one of a tenant that does not exist.
async fn probe_partition(cluster: &Cluster, partition_id: PartitionId) -> Result<()> {
    let tenant_id = TenantId::new(partition_id, u32::MAX);
    let request = GetTenant { tenant_id, principal: Principal::Admin };
    match cluster.query_partition(partition_id, &request).await {
        Err(error) if error.code != ErrorCode::TenantNotFound => Err(error),
        _ => Ok(()),
    }
}
