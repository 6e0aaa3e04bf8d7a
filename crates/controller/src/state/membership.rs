//! The nodes and log partitions of the cluster.
//!
//! Invariants:
//! - An address keeps its `NodeId` and role until the node is removed. An ID is never reused.
//! - The map's version increases exactly when the map changes, and each entry has the version of its
//!   last change.

use std::{collections::BTreeMap, sync::Arc};

use imbl::OrdMap;
use pagefork_protocol::cluster::{
    ClusterMap, MapUpdate, NodeDescriptor, NodeInfo, NodeRole, NodeState, PartitionInfo,
};
use pagefork_protocol::keys::ChangeTokenKeys;
use pagefork_types::{NodeId, PartitionId, Result, Timestamp, ensure, error};
use serde::{Deserialize, Serialize};

use super::{
    LoadChange,
    cells::{UNASSIGNED_CELL_ID, plan_cells},
    placement::{get_max_replicas_per_domain, place_partition},
};
use crate::PartitionCount;

const MAX_REPLICA_COUNT: u32 = 7;
const MAX_PARTITION_COUNT: u32 = 4096;
/// A node whose map is older than this many removals receives the whole map.
const MAX_REMEMBERED_REMOVALS: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClusterSettings {
    /// The members of the controller's own group. A controller that joins or returns is appended, and
    /// a lost one is removed once another has taken its place.
    pub controller_addresses: Vec<String>,
    pub log_replica_count: u32,
    pub storage_replica_count: u32,
    /// Counts the log nodes that are neither lost nor draining.
    pub partition_count: PartitionCount,
}

impl ClusterSettings {
    pub fn validate(&self) -> Result<()> {
        for (name, count, max_count) in [
            ("log_replica_count", self.log_replica_count, MAX_REPLICA_COUNT),
            ("storage_replica_count", self.storage_replica_count, MAX_REPLICA_COUNT),
            (
                "partition_count",
                self.partition_count.compute_count(1, 1) as u32,
                MAX_PARTITION_COUNT,
            ),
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
    /// The removed nodes, by the version of the map that first lacked them.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    removals: OrdMap<u64, NodeId>,
    /// An older map cannot be brought up to date with changes alone.
    min_delta_base_version: u64,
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

    /// Returns `None` if `known_version` is current.
    pub fn create_map_update(&self, known_version: u64) -> Option<MapUpdate> {
        let map = Some(&*self.map).filter(|map| map.version > known_version)?;
        let is_delta = known_version >= self.min_delta_base_version.max(1);
        let is_needed = |version| !is_delta || version > known_version;
        let nodes = map.nodes.iter().filter(|node| is_needed(node.version));
        let partitions = map.partitions.iter().filter(|partition| is_needed(partition.version));
        let removed_ids = self.removals.range(known_version + 1..).map(|(_, &node_id)| node_id);
        Some(MapUpdate {
            changes: ClusterMap {
                nodes: nodes.cloned().collect(),
                partitions: partitions.cloned().collect(),
                token_keys: map.token_keys.clone(),
                ..*map
            },
            removed_node_ids: is_delta.then(|| removed_ids.collect()),
        })
    }

    pub fn require_node(&self, node_id: NodeId) -> Result<&NodeInfo> {
        let node = self.map.get_node(node_id);
        node.ok_or_else(|| error!(NodeNotFound, "the cluster has no node with ID {node_id}"))
    }

    pub fn was_removed(&self, node_id: NodeId) -> bool {
        self.removals.values().any(|&removed_id| removed_id == node_id)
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
            let map = self.modify_map();
            map.log_replica_count = settings.log_replica_count;
            map.storage_replica_count = settings.storage_replica_count;
            self.min_controller_count = settings.controller_addresses.len();
            self.settings = Some(settings.into());
        }
    }

    pub(super) fn register_node(&mut self, descriptor: NodeDescriptor) -> Result<()> {
        self.require_settings()?;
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
        let node_id = self.node_ids.get(address).copied().unwrap_or_else(|| {
            self.last_node_id.0 += 1;
            let mut node = NodeInfo::new(self.last_node_id, descriptor.clone());
            if matches!(role, NodeRole::Storage | NodeRole::Query) {
                node.assignment.cell_id = UNASSIGNED_CELL_ID;
            }
            self.node_ids.insert(address.clone(), node.id);
            Arc::make_mut(&mut self.map).nodes.push(node);
            self.last_node_id
        });
        let node = self.modify_node(node_id);
        (node.descriptor, node.state) = (descriptor, NodeState::Healthy);
        self.update_controller_membership(node_id);
        self.update_layout();
        Ok(())
    }

    /// Ignores the nodes that are not in `old_state`.
    pub(super) fn change_states(
        &mut self,
        node_ids: &[NodeId],
        old_state: NodeState,
        new_state: NodeState,
    ) {
        for &node_id in node_ids {
            if self.map.get_node(node_id).is_some_and(|node| node.state == old_state) {
                self.modify_node(node_id).state = new_state;
            }
        }
        self.update_layout();
    }

    pub(super) fn set_draining(&mut self, node_id: NodeId, is_draining: bool) -> Result<()> {
        let node = self.require_node(node_id)?;
        if node.assignment.is_draining == is_draining {
            return Ok(());
        }
        if is_draining {
            self.check_node_can_be_drained(node)?;
        }
        self.modify_node(node_id).assignment.is_draining = is_draining;
        self.update_controller_membership(node_id);
        self.update_layout();
        Ok(())
    }

    fn check_node_can_be_drained(&self, node: &NodeInfo) -> Result<()> {
        let NodeInfo { id, descriptor: NodeDescriptor { role, address, .. }, .. } = node;
        let others = self.map.list_nodes(*role).filter(|other| {
            other.id != *id && other.state != NodeState::Lost && !other.assignment.is_draining
        });
        match role {
            NodeRole::Query => {}
            NodeRole::Controller => ensure!(
                self.can_spare_controller(address),
                NodeRequired,
                "without node {id}, the controller group would have fewer than {} members or no \
                 healthy majority; add a controller first",
                self.min_controller_count
            ),
            NodeRole::Log => {
                let replica_count = self.map.log_replica_count;
                let max_per_domain = get_max_replicas_per_domain(replica_count);
                let mut domain_sizes = BTreeMap::<&str, usize>::new();
                for other in others {
                    *domain_sizes.entry(&other.descriptor.failure_domain).or_default() += 1;
                }
                let usable_count: usize =
                    domain_sizes.values().map(|&size| size.min(max_per_domain)).sum();
                ensure!(
                    usable_count >= replica_count as usize,
                    NodeRequired,
                    "a partition needs {replica_count} log nodes, with at most {max_per_domain} \
                     per failure domain, and without node {id} there would be {usable_count}; add \
                     a log node first"
                );
            }
            NodeRole::Storage => {
                let (node_count, replica_count) = (others.count(), self.map.storage_replica_count);
                ensure!(
                    node_count >= replica_count as usize,
                    NodeRequired,
                    "a segment needs {replica_count} storage nodes, and without node {id} there \
                     would be {node_count}; add a storage node first"
                );
            }
        }
        Ok(())
    }

    /// The caller has found that the node holds nothing, at `version` of its entry.
    pub(super) fn remove_node(&mut self, node_id: NodeId, version: u64) -> Result<()> {
        let Some(node) = self.map.get_node(node_id) else { return Ok(()) };
        ensure!(
            node.version == version
                && self.map.partitions.iter().all(|it| !it.replicas.contains(&node_id)),
            Unavailable,
            "node {node_id} changed while its replicas were counted"
        );
        self.node_ids.remove(&node.descriptor.address);
        self.modify_map().nodes.retain(|node| node.id != node_id);
        self.removals.insert(self.map.version, node_id);
        if self.removals.len() > MAX_REMEMBERED_REMOVALS {
            let &(version, _) = self.removals.get_min().expect("removals is not empty");
            self.removals.remove(&version);
            self.min_delta_base_version = self.min_delta_base_version.max(version);
        }
        self.update_layout();
        Ok(())
    }

    /// Ignored unless the partition's entry still has `version`, and no node of `replicas` was removed.
    pub(super) fn set_replicas(&mut self, id: PartitionId, version: u64, replicas: Vec<NodeId>) {
        if self.map.get_partition(id).is_some_and(|partition| partition.version == version)
            && replicas.iter().all(|&node_id| self.map.get_node(node_id).is_some())
        {
            self.modify_partition(id).replicas = replicas;
            self.update_layout();
        }
    }

    pub(super) fn apply_load_change(&mut self, change: LoadChange) {
        match change {
            LoadChange::Partition { partition_id, requests_per_second } => {
                if self.map.get_partition(partition_id).is_some() {
                    self.modify_partition(partition_id).requests_per_second = requests_per_second;
                }
            }
            LoadChange::StorageNode { node_id, is_disk_full, offloaded_percent } => {
                if self.map.get_node(node_id).is_some() {
                    let assignment = &mut self.modify_node(node_id).assignment;
                    assignment.is_disk_full = is_disk_full;
                    assignment.offloaded_percent = offloaded_percent;
                }
            }
        }
    }

    /// Creates the partitions that are missing, and keeps the cells within their limits.
    fn update_layout(&mut self) {
        let Some(settings) = self.settings.clone() else { return };
        let is_counted = |it: &&NodeInfo| it.state != NodeState::Lost && !it.assignment.is_draining;
        let log_node_count = self.map.list_nodes(NodeRole::Log).filter(is_counted).count();
        let partition_count =
            settings.partition_count.compute_count(log_node_count, settings.log_replica_count);
        // The first node of the last failure domain to join must not receive every partition.
        let max_replicas_per_node = match settings.partition_count {
            PartitionCount::Fixed(_) => usize::MAX,
            _ => 2 * settings.log_replica_count as usize,
        };
        while self.map.partitions.len() < partition_count
            && let Some(replicas) = place_partition(&self.map, max_replicas_per_node)
        {
            let id = PartitionId(self.map.partitions.last().map_or(0, |it| it.id.0) + 1);
            Arc::make_mut(&mut self.map).partitions.push(PartitionInfo::new(id, replicas));
            self.modify_partition(id).cell_id = UNASSIGNED_CELL_ID;
        }
        let changes = plan_cells(&self.map);
        for (node_id, cell_id) in changes.nodes {
            self.modify_node(node_id).assignment.cell_id = cell_id;
        }
        for (partition_id, cell_id) in changes.partitions {
            self.modify_partition(partition_id).cell_id = cell_id;
        }
    }

    /// A controller is a member of the group unless it is draining.
    fn update_controller_membership(&mut self, node_id: NodeId) {
        let node = self.map.get_node(node_id).expect("the caller has changed the node");
        if let (NodeRole::Controller, Some(settings)) = (node.descriptor.role, &mut self.settings) {
            let addresses = &mut Arc::make_mut(settings).controller_addresses;
            if node.assignment.is_draining {
                addresses.retain(|address| *address != node.descriptor.address);
            } else if !addresses.contains(&node.descriptor.address) {
                addresses.push(node.descriptor.address.clone());
            }
        }
    }

    /// Returns whether, without `address`, the group keeps its founding size and a healthy majority.
    fn can_spare_controller(&self, address: &str) -> bool {
        let addresses = self.settings.iter().flat_map(|settings| &settings.controller_addresses);
        let others = addresses.filter(|other| *other != address);
        let is_healthy = |other: &&String| self.get_state(other) == Some(NodeState::Healthy);
        let member_count = others.clone().count();
        member_count >= self.min_controller_count
            && others.filter(is_healthy).count() * 2 > member_count
    }

    fn get_state(&self, address: &str) -> Option<NodeState> {
        self.find_node(address).map(|node| node.state)
    }

    /// Returns the index of a lost controller that the group can spare.
    pub fn find_replaced_controller(&self) -> Option<usize> {
        self.settings.as_ref()?.controller_addresses.iter().position(|address| {
            self.get_state(address) == Some(NodeState::Lost) && self.can_spare_controller(address)
        })
    }

    pub(super) fn remove_replaced_controller(&mut self) {
        if let (Some(index), Some(settings)) = (self.find_replaced_controller(), &mut self.settings)
        {
            Arc::make_mut(settings).controller_addresses.remove(index);
        }
    }

    pub(super) fn skip_lost_identifiers(&mut self, time: Timestamp) {
        self.last_node_id.0 += 1 << 16;
        let map = self.modify_map();
        map.version = map.version.max(time.0);
        map.token_keys.version = map.token_keys.version.max(time.0);
        self.min_delta_base_version = self.map.version;
    }

    pub(super) fn change_token_keys(
        &mut self,
        change: &ChangeTokenKeys,
        now: Timestamp,
    ) -> Result<()> {
        self.modify_map().token_keys = self.map.token_keys.apply_change(change, now)?;
        Ok(())
    }

    fn modify_node(&mut self, node_id: NodeId) -> &mut NodeInfo {
        let map = self.modify_map();
        let index = map.nodes.binary_search_by_key(&node_id, |node| node.id);
        let node = &mut map.nodes[index.expect("the node exists")];
        node.version = map.version;
        node
    }

    fn modify_partition(&mut self, partition_id: PartitionId) -> &mut PartitionInfo {
        let map = self.modify_map();
        let index = map.partitions.binary_search_by_key(&partition_id, |partition| partition.id);
        let partition = &mut map.partitions[index.expect("the partition exists")];
        partition.version = map.version;
        partition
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
