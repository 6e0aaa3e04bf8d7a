//! Serves heartbeats, drains and removals, and detects nodes whose heartbeats have stopped.

use std::{sync::Arc, time::Duration};

use pagefork_membership::ClusterHealth;
use pagefork_protocol::cluster::{
    AnnounceShutdown, DrainNode, DrainNodeOnce, GetControllerStatus, GetCurrentMap,
    IsMapOfOtherHistory, MIN_HEARTBEAT_INTERVAL, MapUpdate, NodeInfo, NodeLoad, NodeRole,
    NodeState, ReadmitPartition, RemoveNode, RemoveNodeOnce, SendHeartbeat,
};
use pagefork_protocol::ticket::{Ticket, Ticketed};
use pagefork_rpc::Router;
use pagefork_types::{ErrorCode, NodeId, Result, ensure, error};
use tokio::time::{self, Instant};

use crate::{Controller, ControllerConfig, state::Command};

const FAILURE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The failure timeout grows by this many times as much as the heartbeat interval does.
const MAX_MISSED_HEARTBEATS: u32 = 4;
/// A change is held back for this long per node of the cluster, so that a burst of changes causes few
/// responses: the leader sends about 1,000 a second at most, whatever the cluster's size.
const CHANGE_DELAY_PER_NODE: Duration = Duration::from_millis(1);

pub(crate) fn add_routes(controller: &Arc<Controller>, router: &mut Router) {
    router.add_route(controller.clone(), Controller::handle_heartbeat);
    router.add_route(controller.clone(), Controller::handle_shutdown);
    router.add_route(controller.clone(), Controller::readmit_partition);
    router.add_route(controller.clone(), async |controller: Arc<Controller>, GetCurrentMap| {
        controller.group.confirm_leadership().await?;
        Ok(controller.state_machine.read_state().membership.get_map().clone())
    });
    router.add_route(controller.clone(), async |controller: Arc<Controller>, request| {
        controller.group.propose(Command::RaiseClusterVersion(request)).await?
    });
    router.add_route(controller.clone(), Controller::drain_node);
    router.add_route(controller.clone(), Controller::drain_node_once);
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, Ticketed { ticket, request }| {
            controller.remove_node(ticket, request).await
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, Ticketed { ticket, request }| {
            let RemoveNode { node_id } = request;
            let request = RemoveNodeOnce { request_key: ticket.nonce, node_id };
            controller.remove_node(ticket, request).await
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, GetControllerStatus| {
            controller.group.get_status().await
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, request: IsMapOfOtherHistory| {
            let IsMapOfOtherHistory { map_version, newest_controller: (node_id, address) } =
                request;
            controller.group.confirm_leadership().await?;
            let membership = &controller.state_machine.read_state().membership;
            Ok(membership.contradicts_node_id(node_id, &address, map_version))
        },
    );
}

impl Controller {
    async fn handle_heartbeat(
        self: Arc<Self>,
        request: SendHeartbeat,
    ) -> Result<Option<MapUpdate>> {
        self.reported_members.lock().record_heartbeat(&request);
        // A deposed leader that kept accepting heartbeats would hide the nodes from its successor.
        self.group.confirm_leadership().await?;
        self.upgrade_cluster(&request).await?;
        let node_id = match self.register_node(&request).await {
            Ok(node_id) => node_id,
            // The map tells the node to exit.
            Err(_) if self.check_release(&request).is_err() => {
                return Ok(self.state_machine.read_state().membership.create_map_update(0));
            }
            Err(error) => return self.create_removal_update(&request).map(Some).ok_or(error),
        };
        self.record_upgraded_node(node_id, &request).await?;
        self.missed_check_counts.lock().remove(&node_id);
        if let Some(NodeLoad::Log { worker_count, .. }) = request.load {
            self.log_capacities
                .send_if_modified(|it| it.insert(node_id, worker_count) != Some(worker_count));
        }
        if let Some(load) = request.load {
            self.load_tracker.lock().record_load(node_id, load, Instant::now());
        }
        let (mut maps, version) =
            (self.state_machine.subscribe_to_map(), request.known_map_version);
        self.wait_for_change(async { drop(maps.wait_for(|map| map.version > version).await) })
            .await;
        let membership = &self.state_machine.read_state().membership;
        // A map without the cluster's bootstrap ID may be another cluster's, so it is replaced whole.
        let has_bootstrap_id = request.bootstrap_id == membership.get_map().bootstrap_id;
        Ok(membership.create_map_update(if has_bootstrap_id { version } else { 0 }))
    }

    fn check_release(&self, request: &SendHeartbeat) -> Result<()> {
        request.release.check_support(self.cluster.get_map().get_cluster_version())
    }

    /// Returns the map for a query node that was removed between two heartbeats, so that it fails its health check.
    fn create_removal_update(&self, request: &SendHeartbeat) -> Option<MapUpdate> {
        let membership = &self.state_machine.read_state().membership;
        let map = membership.get_map();
        let is_removed = request.descriptor.role == NodeRole::Query
            && request.known_node_id.is_some()
            && map.bootstrap_id.is_final()
            && request.bootstrap_id == map.bootstrap_id
            && request.known_map_version < map.version
            && membership.find_node(&request.descriptor.address).is_none();
        let is_forgotten = request.known_node_id.is_some_and(|id| {
            membership.has_forgotten_node(
                id,
                &request.descriptor.address,
                request.known_map_version,
            )
        });
        (is_removed && !is_forgotten)
            .then(|| membership.create_map_update(request.known_map_version))?
    }

    /// Delays a response that every node waits for, until shortly after `change` or for at most the
    /// heartbeat interval.
    pub(crate) async fn wait_for_change(&self, change: impl Future<Output = ()>) {
        let (interval, node_count) = {
            let map = self.cluster.get_map();
            (map.get_heartbeat_interval(), map.nodes.len() as u32)
        };
        let wait = async {
            change.await;
            time::sleep(CHANGE_DELAY_PER_NODE * node_count).await;
        };
        let _ = time::timeout(interval, wait).await;
    }

    async fn readmit_partition(self: Arc<Self>, request: ReadmitPartition) -> Result<bool> {
        self.group.confirm_leadership().await?;
        let partition_id = request.partition_id;
        if !self.cluster.get_map().has_founded_partition(partition_id) {
            tracing::warn!(%partition_id, "readmitting a partition that a forced recovery lost");
            self.group.propose(Command::ReadmitPartition(request)).await??;
        }
        Ok(self.cluster.get_map().has_founded_partition(partition_id))
    }

    async fn handle_shutdown(self: Arc<Self>, request: AnnounceShutdown) -> Result<()> {
        self.group.confirm_leadership().await?;
        let node_id = self.cluster.get_map().find_node(&request.address).map(|node| node.id);
        self.group.propose(Command::MarkUnreachable(node_id.into_iter().collect())).await?
    }

    async fn drain_node(
        self: Arc<Self>,
        Ticketed { ticket, request }: Ticketed<DrainNode>,
    ) -> Result<NodeInfo> {
        let DrainNode { node_id, is_draining } = request;
        self.propose_once(ticket, Command::SetDraining { node_id, is_draining }).await?;
        self.state_machine.read_state().membership.require_node(node_id).cloned()
    }

    async fn drain_node_once(
        self: Arc<Self>,
        Ticketed { ticket, request }: Ticketed<DrainNodeOnce>,
    ) -> Result<NodeInfo> {
        let DrainNodeOnce { request_key, drain: DrainNode { node_id, is_draining } } = request;
        let command = Box::new(Command::SetDraining { node_id, is_draining });
        self.propose_once(ticket, Command::ApplyWithKey { request_key, command }).await?;
        self.state_machine.read_state().membership.require_node(node_id).cloned()
    }

    async fn remove_node(&self, ticket: Ticket, request: RemoveNodeOnce) -> Result<()> {
        let RemoveNodeOnce { request_key, node_id } = request;
        self.group.confirm_leadership().await?;
        let command = Box::new(match self.plan_removal(node_id).await {
            Err(error) if error.code != ErrorCode::Unavailable => Command::RefuseRequest(error),
            result => result?,
        });
        self.propose_once(ticket, Command::ApplyWithKey { request_key, command }).await
    }

    async fn plan_removal(&self, node_id: NodeId) -> Result<Command> {
        let membership = self.state_machine.read_state().membership.clone();
        if membership.was_removed(node_id) {
            return Ok(Command::AdvanceTime);
        }
        let node = membership.require_node(node_id)?;
        if node.descriptor.role == NodeRole::Controller {
            self.reported_members.lock().check_stored_entry(membership.get_map(), node)?;
        }
        if node.descriptor.role != NodeRole::Query
            && let Some(reason) =
                ClusterHealth::collect_health(&self.cluster).await.assess_node(node).removal_blocker
        {
            return Err(error!(NodeRequired, "cannot remove node {node_id}: {reason}"));
        }
        tracing::info!(%node_id, address = node.descriptor.address, "removing a node");
        Ok(Command::RemoveNode { node_id, version: node.version })
    }

    /// Proposes a command only if the node is new, has changed or was unreachable.
    async fn register_node(&self, request: &SendHeartbeat) -> Result<NodeId> {
        let SendHeartbeat { descriptor, bootstrap_id, known_map_version, known_node_id, .. } =
            request;
        let address = &descriptor.address;
        if let Some(node_id) = *known_node_id
            && self.state_machine.read_state().membership.has_forgotten_node(
                node_id,
                address,
                *known_map_version,
            )
        {
            tracing::warn!(%node_id, address, "readmitting a node that a forced recovery lost");
            let (descriptor, map_version) = (descriptor.clone(), *known_map_version);
            self.group.propose(Command::ReadmitNode { node_id, descriptor, map_version }).await??;
        }
        let membership = self.state_machine.read_state().membership.clone();
        let is_other_history = *bootstrap_id == membership.get_map().bootstrap_id
            && request.newest_known_controller.as_ref().is_some_and(|(node_id, address)| {
                membership.contradicts_node_id(*node_id, address, *known_map_version)
            });
        ensure!(
            !is_other_history,
            Unavailable,
            "controller {} did not issue the cluster map of node {address}, which lists a later \
             controller: old disks have revived the controllers; keep this data directory, and \
             see \"Diverged histories\" in docs/internals/replication.md",
            self.config.address
        );
        // Adopting such nodes would hand out partition and tenant IDs that already hold data.
        let is_known = membership.find_node(address).is_some()
            && *known_map_version <= membership.get_map().version;
        ensure!(
            is_known || *known_map_version == 0,
            Unavailable,
            "controller {} did not issue the cluster map of node {address} (version \
             {known_map_version}): the node was removed and can join again only with an empty data \
             directory, or the controllers have lost their data",
            self.config.address
        );
        self.initialize_cluster(*bootstrap_id).await?;
        self.check_release(request)?;
        if let Some(node_id) = membership.find_registered_node(descriptor) {
            return Ok(node_id);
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
        let added_interval = membership.get_map().get_heartbeat_interval() - MIN_HEARTBEAT_INTERVAL;
        let failure_timeout = failure_timeout + added_interval * MAX_MISSED_HEARTBEATS;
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
        missed_check_counts.retain(|&node_id, _| membership.get_map().get_node(node_id).is_some());
        drop(missed_check_counts);
        let commands = [
            (!unreachable_ids.is_empty()).then_some(Command::MarkUnreachable(unreachable_ids)),
            (!lost_ids.is_empty()).then_some(Command::MarkLost(lost_ids)),
            membership.find_replaced_controller().map(|_| Command::RemoveReplacedController),
        ];
        commands.into_iter().flatten().collect()
    }
}
