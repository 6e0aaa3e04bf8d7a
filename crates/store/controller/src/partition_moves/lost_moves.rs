//! Finds the partitions whose moves a forced recovery of the controller lost, and lists their voters again.
//!
//! Invariant: a node leaves a list only if it has failed and the confirmed leader reports that it is no voter.

use futures_util::future::join_all;
use pagefork_protocol::cluster::{
    ClusterMap, GetPartitionStatus, NodeInfo, NodeRole, NodeState, PartitionInfo,
};
use tokio::time;

use super::{STATUS_TIMEOUT, list_replicas};
use crate::{Controller, state::Command};

const SEARCH_INTERVAL: time::Duration = time::Duration::from_secs(2);

impl Controller {
    /// Runs on the leader.
    pub(super) async fn restore_lost_moves(&self) {
        self.state_machine
            .wait_for_state(|it| it.membership.has_forced_recovery().then_some(()))
            .await;
        loop {
            time::sleep(SEARCH_INTERVAL).await;
            let map = self.cluster.get_map();
            join_all(map.partitions.iter().map(|it| self.restore_replicas(&map, it))).await;
        }
    }

    /// After a failure, the next round searches again.
    async fn restore_replicas(&self, map: &ClusterMap, partition: &PartitionInfo) {
        let PartitionInfo { id: partition_id, version, .. } = *partition;
        let is_healthy = |node: &NodeInfo| node.state == NodeState::Healthy;
        let mut nodes = list_replicas(map, partition);
        if nodes.iter().all(|node| is_healthy(node)) {
            return;
        }
        let list_healthy_nodes = || map.list_nodes(NodeRole::Log).filter(|node| is_healthy(node));
        let request = GetPartitionStatus { partition_id };
        let responses: Vec<_> = list_healthy_nodes()
            .map(|node| time::timeout(STATUS_TIMEOUT, self.cluster.send_to_node(node.id, &request)))
            .collect();
        let Some(status) = join_all(responses).await.into_iter().find_map(|it| it.ok()?.ok())
        else {
            return;
        };
        let is_voter = |node: &NodeInfo| status.voters.contains(&node.descriptor.address);
        let former_replicas = nodes.iter_mut().filter(|node| !is_healthy(node) && !is_voter(node));
        let unlisted_voters =
            list_healthy_nodes().filter(|it| is_voter(it) && !partition.replicas.contains(&it.id));
        former_replicas.zip(unlisted_voters).for_each(|(replica, voter)| *replica = voter);
        let replicas: Vec<_> = nodes.iter().map(|node| node.id).collect();
        if replicas != partition.replicas {
            tracing::warn!(%partition_id, ?replicas, "restoring a move that a forced recovery lost");
            let _ =
                self.group.propose(Command::SetReplicas { partition_id, version, replicas }).await;
        }
    }
}
