//! Serves heartbeats, and detects nodes whose heartbeats have stopped.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::cluster::{
    ClusterMap, HEARTBEAT_INTERVAL, HeartbeatResponse, NodeState, SendHeartbeat,
};
use pagefork_rpc::Router;
use pagefork_types::{NodeId, Result, ensure, error};
use tokio::time::{self, Instant};

use crate::{Controller, state::Command};

const FAILURE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A changed map is held back for this long per node of the cluster, so that a burst of changes sends
/// few maps: the leader sends about 1,000 a second at most, whatever the cluster's size.
const MAP_DELAY_PER_NODE: Duration = Duration::from_millis(1);

pub(crate) fn add_routes(controller: &Arc<Controller>, router: &mut Router) {
    router.add_route(controller.clone(), Controller::handle_heartbeat);
}

impl Controller {
    async fn handle_heartbeat(
        self: Arc<Self>,
        request: SendHeartbeat,
    ) -> Result<HeartbeatResponse> {
        let deadline = Instant::now() + HEARTBEAT_INTERVAL;
        // A deposed leader that kept accepting heartbeats would hide the nodes from its successor.
        self.group.confirm_leadership().await?;
        let node_id = self.register_node(&request).await?;
        self.missed_check_counts.lock().remove(&node_id);

        let is_newer = |map: &Arc<ClusterMap>| map.version > request.known_map_version;
        let mut maps = self.state_machine.subscribe_to_map();
        let wait_for_map = async {
            let node_count = maps.wait_for(is_newer).await.map_or(0, |map| map.nodes.len());
            time::sleep(MAP_DELAY_PER_NODE * node_count as u32).await;
        };
        let _ = time::timeout_at(deadline, wait_for_map).await;
        let map = Some(self.cluster.get_map()).filter(is_newer).map(Arc::unwrap_or_clone);
        Ok(HeartbeatResponse { node_id, map })
    }

    /// Proposes a command only if the node is new, has changed or was unreachable.
    async fn register_node(&self, request: &SendHeartbeat) -> Result<NodeId> {
        let SendHeartbeat { descriptor, known_map_version } = request;
        let address = &descriptor.address;
        let membership = self.state_machine.read_state().membership.clone();
        // Adopting such nodes would hand out partition and tenant IDs that already hold data.
        let is_known = membership.find_node(address).is_some()
            && *known_map_version <= membership.get_map().version;
        ensure!(
            is_known || *known_map_version == 0,
            Unavailable,
            "controller {} did not issue the cluster map of node {address} (version \
             {known_map_version}): the controllers have lost their data, or the node belongs to \
             another cluster",
            self.config.address
        );
        if let Some(node_id) = membership.find_registered_node(descriptor) {
            return Ok(node_id);
        }
        if membership.get_settings().is_none() {
            self.group.propose(Command::InitializeCluster(self.initial_settings.clone())).await??;
        }
        self.group.propose(Command::RegisterNode(descriptor.clone())).await??;
        let node_id =
            self.state_machine.read_state().membership.find_node(address).map(|node| node.id);
        let node_id =
            node_id.ok_or_else(|| error!(Internal, "node {address} is not registered"))?;
        tracing::info!(%node_id, address, role = ?descriptor.role, "node is healthy");
        if let Err(error) = self.state_machine.read_state().membership.check_partitions_exist() {
            tracing::info!("{error}");
        }
        Ok(node_id)
    }

    /// Runs on the leader. It counts checks instead of elapsed time, from zero in each term, so a
    /// leader that is new, was paused or lacked a quorum gives every node the whole timeout.
    pub(crate) async fn detect_failures(&self) {
        self.missed_check_counts.lock().clear();
        loop {
            time::sleep(FAILURE_CHECK_INTERVAL).await;
            if self.group.confirm_leadership().await.is_err() {
                self.missed_check_counts.lock().clear();
                continue;
            }
            let node_ids = self.count_missed_check();
            if !node_ids.is_empty() {
                tracing::warn!(?node_ids, "nodes are unreachable");
                // After an error, the next check proposes the same nodes.
                let _ = self.group.propose(Command::MarkUnreachable(node_ids)).await;
            }
        }
    }

    /// Returns the healthy nodes that have been silent for longer than the failure timeout.
    fn count_missed_check(&self) -> Vec<NodeId> {
        let map = self.cluster.get_map();
        let mut missed_check_counts = self.missed_check_counts.lock();
        let mut silent_node_ids = Vec::new();
        for node in map.nodes.iter().filter(|node| node.state == NodeState::Healthy) {
            let missed_check_count = missed_check_counts.entry(node.id).or_default();
            *missed_check_count += 1;
            if FAILURE_CHECK_INTERVAL * *missed_check_count > self.config.failure_timeout {
                silent_node_ids.push(node.id);
            }
        }
        silent_node_ids
    }
}
