//! Asks the members of the groups without a leader why they wait, as for an absent member after a reboot.

use std::time::Duration;

use futures_util::{StreamExt, future::join_all, stream};
use pagefork_protocol::{
    Request,
    cluster::{GetControllerStatus, GetPartitionStatus, NodeRole},
};
use pagefork_types::{ErrorCode, NodeId, PartitionId};
use tokio::time;

use crate::{Cluster, health::MAX_CONCURRENT_REQUESTS};

const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);
/// Part of the `NotLeader` error of a replica that waits.
const WAIT_MARKER: &str = "waits to rejoin";

impl Cluster {
    /// Returns one member's reason for the controller and for each selected partition, if a member has one.
    pub async fn list_wait_reasons(
        &self,
        includes_controller: bool,
        includes_partition: impl Fn(PartitionId) -> bool,
    ) -> Vec<String> {
        let map = self.get_map();
        let controllers = map.list_nodes(NodeRole::Controller).filter(|_| includes_controller);
        let controller_ids = controllers.map(|node| node.id).collect();
        let partitions = map.partitions.iter().filter(|partition| includes_partition(partition.id));
        let queries = Vec::from_iter(partitions.map(|partition| {
            let request = GetPartitionStatus { partition_id: partition.id };
            self.find_wait_reason(partition.replicas.clone(), request)
        }));
        let (controller_reason, partition_reasons) = tokio::join!(
            biased;
            self.find_wait_reason(controller_ids, GetControllerStatus),
            stream::iter(queries).buffered(MAX_CONCURRENT_REQUESTS).collect::<Vec<_>>(),
        );
        controller_reason.into_iter().chain(partition_reasons.into_iter().flatten()).collect()
    }

    async fn find_wait_reason(
        &self,
        node_ids: Vec<NodeId>,
        request: impl Request,
    ) -> Option<String> {
        let ask_node =
            |node_id| time::timeout(RESPONSE_TIMEOUT, self.send_to_node(node_id, &request));
        let responses = join_all(Vec::from_iter(node_ids.into_iter().map(ask_node))).await;
        (responses.into_iter().filter_map(|response| response.ok()?.err()))
            .find(|it| {
                matches!(it.code, ErrorCode::NotLeader { .. }) && it.message.contains(WAIT_MARKER)
            })
            .map(|error| error.message)
    }
}
