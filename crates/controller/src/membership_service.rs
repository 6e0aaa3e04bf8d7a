//! Serves heartbeats, detects nodes whose heartbeats have stopped, and replaces lost log nodes and
//! controllers.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::cluster::{
    ClusterMap, HEARTBEAT_INTERVAL, HeartbeatResponse, NodeRole, NodeState, SendHeartbeat,
};
use pagefork_rpc::Router;
use pagefork_types::{NodeId, Result, ensure, error};
use tokio::time::{self, Instant};

use crate::{Controller, ControllerConfig, state::Command};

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
        if descriptor.role == NodeRole::Log
            && let Err(error) = self.state_machine.read_state().membership.check_partitions_exist()
        {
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
            for command in self.count_missed_check() {
                tracing::warn!(?command, "reacting to failed nodes");
                // After an error, the next check proposes the same command.
                let _ = self.group.propose(command).await;
            }
        }
    }

    /// Returns the commands that are due after one more check.
    fn count_missed_check(&self) -> Vec<Command> {
        let membership = self.state_machine.read_state().membership.clone();
        let ControllerConfig { failure_timeout, replacement_timeout, .. } = self.config;
        let (mut unreachable_ids, mut lost_ids) = (Vec::new(), Vec::new());
        let mut missed_check_counts = self.missed_check_counts.lock();
        for node in &membership.get_map().nodes {
            let missed_check_count = missed_check_counts.entry(node.id).or_default();
            *missed_check_count = missed_check_count.saturating_add(1);
            let silence = FAILURE_CHECK_INTERVAL * *missed_check_count;
            match node.state {
                NodeState::Healthy if silence > failure_timeout => unreachable_ids.push(node.id),
                NodeState::Unreachable
                    if silence > failure_timeout.saturating_add(replacement_timeout) =>
                {
                    lost_ids.push(node.id)
                }
                _ => {}
            }
        }
        drop(missed_check_counts);
        let can_replace = membership.has_replaceable_replica(self.group.get_quorum_time());
        let commands = [
            (!unreachable_ids.is_empty()).then_some(Command::MarkUnreachable(unreachable_ids)),
            (!lost_ids.is_empty()).then_some(Command::MarkLost(lost_ids)),
            can_replace.then_some(Command::ReplaceLostReplicas),
        ];
        commands.into_iter().flatten().collect()
    }
}
