//! Checks from outside that a node, or a whole cluster, serves.

use std::{sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use pagefork_membership::Cluster;
use pagefork_protocol::{
    cluster::{ClusterMap, GetCachedMap, NodeState},
    directory::ListTenants,
    lookup::GetTenant,
    tenant::Principal,
};
use pagefork_rpc::RpcClient;
use pagefork_types::{ErrorCode, Result, TenantId, ensure, error};
use tokio::sync::watch;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the cluster map of the node at `address`. Fails unless that node serves.
pub async fn get_cached_map(rpc: &RpcClient, address: &str) -> Result<Arc<ClusterMap>> {
    let map = rpc.call(address, &GetCachedMap { known_version: None }, REQUEST_TIMEOUT).await?;
    map.ok_or_else(|| error!(Internal, "node {address} returned no cluster map"))
}

/// Succeeds if the nodes at `addresses` serve, are healthy and hold the same cluster map, and the
/// controller and every log partition have a leader. `addresses` must not be empty.
pub async fn check_cluster_readiness(
    rpc: &RpcClient,
    addresses: &[String],
) -> Result<Arc<ClusterMap>> {
    let map = get_cached_map(rpc, &addresses[0]).await?;
    ensure!(!map.partitions.is_empty(), Unavailable, "the cluster has no log partition");
    let unfounded_ids = &map.unfounded_partition_ids;
    ensure!(unfounded_ids.is_empty(), Unavailable, "{unfounded_ids:?} have not been founded yet");
    let cluster = Cluster::new(rpc.clone(), Vec::new(), watch::channel(map.clone()).1);
    cluster.query_controller(&ListTenants { deleted: false, after: None, limit: 1 }).await?;
    try_join_all(addresses.iter().map(|address| check_node(rpc, address, &map))).await?;
    try_join_all(map.partitions.iter().map(async |partition| {
        // The controller numbers tenants from 1, so only a leader's answer is `TenantNotFound`.
        let tenant_id = TenantId::new(partition.id, 0);
        let request = GetTenant { tenant_id, principal: Principal::Admin };
        match cluster.query_tenant(&request).await {
            Err(error) if error.code != ErrorCode::TenantNotFound => Err(error),
            _ => Ok(()),
        }
    }))
    .await?;
    Ok(map)
}

async fn check_node(rpc: &RpcClient, address: &str, map: &ClusterMap) -> Result<()> {
    let request = GetCachedMap { known_version: Some(map.version) };
    let other_map = rpc.call(address, &request, REQUEST_TIMEOUT).await?;
    ensure!(
        other_map.is_none(),
        Unavailable,
        "node {address} does not have version {} of the cluster map",
        map.version
    );
    let node = map.nodes.iter().find(|node| node.descriptor.address == address);
    ensure!(
        node.is_some_and(|node| node.state == NodeState::Healthy),
        Unavailable,
        "the controller does not list node {address} as healthy"
    );
    Ok(())
}
