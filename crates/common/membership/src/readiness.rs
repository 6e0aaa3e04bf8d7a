//! Whether a controller, log node or storage node does its share, so that an orchestrator may stop another.

use futures_util::future::join_all;
use pagefork_protocol::cluster::{
    GetControllerStatus, GetPartitionStatus, GroupStatus, NodeRole, NodeState,
};
use pagefork_types::{Result, ensure, error};

use crate::{Cluster, health::wait_for_leader};

/// Asks only the leaders of the node's own Raft groups. It does not count a storage node's segments, because that
/// asks every storage node.
pub async fn check_node_readiness(cluster: &Cluster, address: &str) -> Result<()> {
    let map = cluster.get_map();
    ensure!(!cluster.is_superseded(), Unavailable, "the node belongs to a former cluster");
    let node = (map.find_node(address))
        .ok_or_else(|| error!(Unavailable, "the node has been removed from the cluster"))?;
    ensure!(
        node.state == NodeState::Healthy,
        Unavailable,
        "the controller has not received the node's heartbeats"
    );
    if node.descriptor.role == NodeRole::Controller && !node.assignment.is_draining {
        let status = wait_for_leader(cluster.query_controller(&GetControllerStatus)).await;
        return check_voter(address, "the controller", status);
    }
    let partitions =
        map.partitions.iter().filter(|partition| partition.replicas.contains(&node.id));
    let checks = partitions.map(async |partition| {
        let request = GetPartitionStatus { partition_id: partition.id };
        let status = wait_for_leader(cluster.query_partition(partition.id, &request)).await;
        check_voter(address, &format!("partition {}", partition.id), status)
    });
    join_all(checks).await.into_iter().collect()
}

fn check_voter(address: &str, group_name: &str, status: Option<GroupStatus>) -> Result<()> {
    let status = status.ok_or_else(|| error!(Unavailable, "no leader of {group_name} responds"))?;
    ensure!(
        status.ready_voters.iter().any(|voter| voter == address),
        Unavailable,
        "the node is not a voter of {group_name} that has caught up and can write"
    );
    Ok(())
}
