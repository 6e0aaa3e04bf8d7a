//! The nodes and log partitions of the cluster.
//!
//! Invariant: an address keeps its `NodeId` and role, and the map's version increases exactly when
//! the map changes.

use std::{sync::Arc, time::Duration};

use imbl::OrdMap;
use pagefork_protocol::cluster::{ClusterMap, NodeDescriptor, NodeInfo, NodeRole, NodeState};
use pagefork_protocol::keys::ChangeTokenKeys;
use pagefork_types::{NodeId, PartitionId, Result, Timestamp, ensure, error};
use serde::{Deserialize, Serialize};

use super::placement::{get_max_replicas_per_domain, place_partition, replace_lost_replica};

const MAX_REPLICA_COUNT: u32 = 7;
const MAX_PARTITION_COUNT: u32 = 4096;
/// Gives a partition's new replica time to catch up before the next one is replaced.
pub(super) const MIN_REPLACEMENT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClusterSettings {
    /// The members of the controller's own group. A controller that joins or returns is appended, and
    /// a lost one is removed once another has taken its place.
    pub controller_addresses: Vec<String>,
    pub log_replica_count: u32,
    pub storage_replica_count: u32,
    /// `None` means one per log node that is not lost.
    pub partition_count: Option<u32>,
}

impl ClusterSettings {
    pub fn validate(&self) -> Result<()> {
        for (name, count, max_count) in [
            ("log_replica_count", self.log_replica_count, MAX_REPLICA_COUNT),
            ("storage_replica_count", self.storage_replica_count, MAX_REPLICA_COUNT),
            ("partition_count", self.partition_count.unwrap_or(1), MAX_PARTITION_COUNT),
        ] {
            ensure!(
                (1..=max_count).contains(&count),
                InvalidArgument,
                "{name}={count} must be from 1 to {max_count}"
            );
        }
        Ok(())
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Membership {
    settings: Option<Arc<ClusterSettings>>,
    /// The number of founding controllers. The group never has fewer members.
    min_controller_count: usize,
    map: Arc<ClusterMap>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    node_ids: OrdMap<String, NodeId>,
    last_node_id: NodeId,
    /// When each partition last had a replica replaced.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    replacement_times: OrdMap<PartitionId, Timestamp>,
}

impl Membership {
    pub fn get_settings(&self) -> Option<&ClusterSettings> {
        self.settings.as_deref()
    }

    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn find_node(&self, address: &str) -> Option<&NodeInfo> {
        self.map.get_node(*self.node_ids.get(address)?)
    }

    /// Returns the node's ID if registering `descriptor` would change nothing.
    pub fn find_registered_node(&self, descriptor: &NodeDescriptor) -> Option<NodeId> {
        let node = self.find_node(&descriptor.address)?;
        (node.descriptor == *descriptor && node.state == NodeState::Healthy).then_some(node.id)
    }

    /// Fails with a message that names what is missing.
    pub fn check_partitions_exist(&self) -> Result<()> {
        if !self.map.partitions.is_empty() {
            return Ok(());
        }
        let settings = self.require_settings()?;
        Err(error!(
            Unavailable,
            "the cluster has no log partition yet: it needs {} healthy log nodes, with at most {} \
             counted per failure domain, and {} have joined",
            settings.log_replica_count,
            get_max_replicas_per_domain(settings.log_replica_count),
            self.map.list_nodes(NodeRole::Log).count()
        ))
    }

    pub(super) fn check_tenants_can_be_placed(&self) -> Result<()> {
        self.check_partitions_exist()?;
        let replica_count = self.map.storage_replica_count as usize;
        let node_count = self.map.list_nodes(NodeRole::Storage).take(replica_count).count();
        ensure!(
            node_count == replica_count,
            Unavailable,
            "the cluster needs {replica_count} storage nodes, and {node_count} have joined"
        );
        Ok(())
    }

    pub(super) fn initialize_cluster(&mut self, settings: ClusterSettings) {
        if self.settings.is_none() {
            self.modify_map().storage_replica_count = settings.storage_replica_count;
            self.min_controller_count = settings.controller_addresses.len();
            self.settings = Some(settings.into());
        }
    }

    pub(super) fn register_node(&mut self, descriptor: NodeDescriptor) -> Result<()> {
        let mut settings = self.require_settings()?.clone();
        if self.find_registered_node(&descriptor).is_some() {
            return Ok(());
        }
        let NodeDescriptor { role, ref address, .. } = descriptor;
        if let Some(node) = self.find_node(address) {
            ensure!(
                node.descriptor.role == role,
                InvalidArgument,
                "address {address} belongs to node_id={} with role {:?}; a {role:?} node needs \
                 another address",
                node.id,
                node.descriptor.role
            );
        }
        if role == NodeRole::Controller && !settings.controller_addresses.contains(address) {
            Arc::make_mut(&mut settings).controller_addresses.push(address.clone());
            self.settings = Some(settings.clone());
        }
        let id = *self.node_ids.entry(address.clone()).or_insert_with(|| {
            self.last_node_id.0 += 1;
            self.last_node_id
        });

        let map = self.modify_map();
        let node = NodeInfo { id, descriptor, state: NodeState::Healthy };
        match map.nodes.binary_search_by_key(&id, |node| node.id) {
            Ok(index) => map.nodes[index] = node,
            Err(index) => map.nodes.insert(index, node),
        }
        if role == NodeRole::Log {
            let log_node_count =
                map.list_nodes(NodeRole::Log).filter(|node| node.state != NodeState::Lost).count();
            let partition_count =
                settings.partition_count.map_or(log_node_count, |count| count as usize);
            while map.partitions.len() < partition_count
                && let Some(partition) = place_partition(map, settings.log_replica_count)
            {
                map.partitions.push(partition);
            }
        }
        Ok(())
    }

    /// Ignores the nodes that are not in `old_state`.
    pub(super) fn change_states(
        &mut self,
        node_ids: &[NodeId],
        old_state: NodeState,
        new_state: NodeState,
    ) {
        for node_id in node_ids {
            if let Ok(index) = self.map.nodes.binary_search_by_key(node_id, |node| node.id)
                && self.map.nodes[index].state == old_state
            {
                self.modify_map().nodes[index].state = new_state;
            }
        }
    }

    /// Returns the new replicas of the partition at `index`, if one can be replaced now.
    fn plan_replacement(&self, index: usize, now: Timestamp) -> Option<Vec<NodeId>> {
        let partition = &self.map.partitions[index];
        let last_time = self.replacement_times.get(&partition.id);
        if last_time.is_some_and(|&time| now < time + MIN_REPLACEMENT_INTERVAL) {
            return None;
        }
        replace_lost_replica(&self.map, partition)
    }

    /// Returns the index of a lost controller without which the group keeps its founding size and a
    /// healthy majority.
    fn find_replaced_controller(&self) -> Option<usize> {
        let addresses = &self.settings.as_ref()?.controller_addresses;
        let states = || addresses.iter().map(|address| Some(self.find_node(address)?.state));
        let healthy_count = states().filter(|&state| state == Some(NodeState::Healthy)).count();
        let remaining_count = addresses.len() - 1;
        let index = states().position(|state| state == Some(NodeState::Lost))?;
        (remaining_count >= self.min_controller_count && healthy_count * 2 > remaining_count)
            .then_some(index)
    }

    pub fn has_replaceable_replica(&self, now: Timestamp) -> bool {
        self.find_replaced_controller().is_some()
            || (0..self.map.partitions.len())
                .any(|index| self.plan_replacement(index, now).is_some())
    }

    pub(super) fn replace_lost_replicas(&mut self, now: Timestamp) {
        if let (Some(index), Some(settings)) = (self.find_replaced_controller(), &mut self.settings)
        {
            Arc::make_mut(settings).controller_addresses.remove(index);
        }
        for index in 0..self.map.partitions.len() {
            if let Some(replicas) = self.plan_replacement(index, now) {
                self.replacement_times.insert(self.map.partitions[index].id, now);
                self.modify_map().partitions[index].replicas = replicas;
            }
        }
    }

    pub(super) fn skip_lost_identifiers(&mut self, time: Timestamp) {
        self.last_node_id.0 += 1 << 16;
        let map = self.modify_map();
        map.version = map.version.max(time.0);
        map.token_keys.version = map.token_keys.version.max(time.0);
    }

    pub(super) fn change_token_keys(
        &mut self,
        change: &ChangeTokenKeys,
        now: Timestamp,
    ) -> Result<()> {
        self.modify_map().token_keys = self.map.token_keys.apply_change(change, now)?;
        Ok(())
    }

    fn require_settings(&self) -> Result<&Arc<ClusterSettings>> {
        self.settings.as_ref().ok_or_else(|| error!(Unavailable, "no node has joined the cluster"))
    }

    fn modify_map(&mut self) -> &mut ClusterMap {
        let map = Arc::make_mut(&mut self.map);
        map.version += 1;
        map
    }
}
