//! Whether a load balancer should send clients to the node.
//!
//! Readiness reverts only when the node drains, stops, is removed or is cut off from storage or the log, or its cluster has been
//! rebuilt. An outage of a log partition or of storage affects many query nodes alike, and must not make a load
//! balancer remove them all.

use std::{sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use pagefork_membership::{Cluster, list_cell_partitions};
use pagefork_protocol::{
    cluster::{NodeRole, NodeState},
    lookup::GetTenant,
    tenant::Principal,
};
use pagefork_store_client::Client;
use pagefork_types::{ErrorCode, PartitionId, Result, TenantId, ensure, error};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// A probe retries with a delay, so the node can serve somewhat before it knows. A check waits this
/// long for it instead of reporting a failure that is out of date.
const PROBE_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Gives the result of the node's `/healthz`.
#[derive(Clone)]
pub struct ReadinessCheck(pub(crate) Arc<Readiness>, pub(crate) Client);

impl ReadinessCheck {
    pub async fn check_is_ready(self) -> Result<()> {
        self.0.check_is_ready(&self.1).await
    }
}

pub(crate) struct Readiness {
    probe_result: watch::Receiver<Result<()>>,
    cluster: Cluster,
    address: String,
    stopping: CancellationToken,
}

impl Readiness {
    pub fn start(cluster: Cluster, address: String, stopping: CancellationToken) -> Self {
        let (sender, probe_result) =
            watch::channel(Err(error!(Unavailable, "not every log partition has a leader yet")));
        let readiness =
            Self { probe_result, cluster: cluster.clone(), address: address.clone(), stopping };
        tokio::spawn(async move {
            while sender.borrow().is_err() {
                let _ = sender.send(probe_cluster(&cluster, &address).await);
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
        });
        readiness
    }

    /// Fails if the node is stopping, draining or removed.
    pub fn check_is_in_service(&self) -> Result<()> {
        ensure!(!self.stopping.is_cancelled(), Unavailable, "the node is stopping");
        let node = self.cluster.get_map().find_node(&self.address).map(|node| node.assignment);
        ensure!(node.is_some(), Unavailable, "the node has been removed from the cluster");
        ensure!(!node.is_some_and(|it| it.is_draining), Unavailable, "the node is draining");
        Ok(())
    }

    /// Fails with the reason why the node should receive no clients.
    pub async fn check_is_ready(&self, client: &Client) -> Result<()> {
        ensure!(
            !self.cluster.is_superseded(),
            Unavailable,
            "the node belongs to a former cluster; restart it on an empty data directory"
        );
        self.check_is_in_service()?;
        for (role, name, is_reachable) in [
            (NodeRole::Storage, "storage", client.is_storage_reachable()),
            (NodeRole::Log, "log", client.is_log_reachable()),
        ] {
            ensure!(
                is_reachable
                    || (self.cluster.get_map().list_nodes(role))
                        .all(|node| node.state != NodeState::Healthy),
                Unavailable,
                "the node reaches no {name} node, although the controller does"
            );
        }
        let mut probe_result = self.probe_result.clone();
        let _ =
            tokio::time::timeout(PROBE_WAIT_TIMEOUT, probe_result.wait_for(Result::is_ok)).await;
        self.probe_result.borrow().clone()
    }
}

/// Probes only the node's own cell, so that a start opens a bounded number of connections.
async fn probe_cluster(cluster: &Cluster, address: &str) -> Result<()> {
    let map = cluster.get_map();
    ensure!(!map.partitions.is_empty(), Unavailable, "too few log nodes have joined the cluster");
    let has_storage_node = map.list_nodes(NodeRole::Storage).next().is_some();
    ensure!(has_storage_node, Unavailable, "no storage node has joined the cluster");
    let partitions = list_cell_partitions(&map, address);
    let probes: Vec<_> =
        partitions.map(|partition| probe_partition(cluster, partition.id)).collect();
    try_join_all(probes).await.map(drop)
}

/// Only a leader with a quorum answers a lookup, also one of a tenant that does not exist.
async fn probe_partition(cluster: &Cluster, partition_id: PartitionId) -> Result<()> {
    let tenant_id = TenantId::new(partition_id, u32::MAX);
    let request = GetTenant { tenant_id, principal: Principal::Admin };
    match cluster.query_tenant(&request).await {
        Err(error) if error.code != ErrorCode::TenantNotFound => Err(error),
        _ => Ok(()),
    }
}
