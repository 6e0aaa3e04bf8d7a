//! The nodes and log partitions of the cluster.
//!
//! Invariants:
//! - An address keeps its `NodeId` and role until the node is removed. An ID is never reused.
//! - The map's version increases exactly when the map changes, and each entry has the version of its
//!   last change.

pub(super) mod migration;
mod readmission;

use std::{collections::BTreeMap, sync::Arc};

use imbl::OrdMap;
use pagefork_protocol::{
    cluster::{
        ClusterMap, MapUpdate, MovedTenant, NodeDescriptor, NodeInfo, NodeRole, NodeState,
        PartitionInfo,
    },
    cluster_version::RaiseClusterVersion,
    keys::{ChangeTokenKeys, KeyKind},
};
use pagefork_types::{
    BootstrapId, NodeId, PartitionId, Result, TenantId, TenantLocation, Timestamp, ensure, error,
};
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
    /// After a forced recovery, a bound on the IDs of the partitions that the lost entries created.
    max_lost_partition_id: Option<PartitionId>,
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
        let moved_tenants = map.moved_tenants.iter().filter(|(_, it)| is_needed(it.version));
        let removed_ids = self.removals.range(known_version + 1..).map(|(_, &node_id)| node_id);
        Some(MapUpdate {
            changes: ClusterMap {
                nodes: nodes.cloned().collect(),
                partitions: partitions.cloned().collect(),
                token_keys: map.token_keys.clone(),
                unfounded_partition_ids: map.unfounded_partition_ids.clone(),
                upgraded_node_ids: map.upgraded_node_ids.clone(),
                moved_tenants: Arc::new(moved_tenants.map(|(&id, &tenant)| (id, tenant)).collect()),
                extensions: map.extensions.clone(),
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

    /// Returns whether a forced recovery lost the registration of the node that has `node_id` in its own
    /// map of `map_version`.
    pub fn has_forgotten_node(&self, node_id: NodeId, address: &str, map_version: u64) -> bool {
        let knows_later_removals = || {
            self.removals.len() < MAX_REMEMBERED_REMOVALS
                || self.removals.get_min().is_some_and(|&(version, _)| version <= map_version)
        };
        self.has_forced_recovery()
            && !self.node_ids.contains_key(address)
            && node_id <= self.last_node_id
            && self.map.get_node(node_id).is_none()
            && knows_later_removals()
            && !self.was_removed(node_id)
    }

    /// Returns whether a map of `map_version` that gives `node_id` to `address` belongs to another history.
    /// A forced recovery accepts the maps that precede it.
    pub fn contradicts_node_id(&self, node_id: NodeId, address: &str, map_version: u64) -> bool {
        let may_precede_recovery =
            self.has_forced_recovery() && map_version < self.min_delta_base_version;
        let has_other_address =
            self.map.get_node(node_id).is_some_and(|node| node.descriptor.address != address);
        !may_precede_recovery && (node_id > self.last_node_id || has_other_address)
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
            if map.bootstrap_id == BootstrapId::Unknown {
                map.bootstrap_id = BootstrapId::Legacy;
            }
            map.log_replica_count = settings.log_replica_count;
            map.storage_replica_count = settings.storage_replica_count;
            self.min_controller_count = settings.controller_addresses.len();
            self.settings = Some(settings.into());
        }
    }

    pub(super) fn set_bootstrap_id(&mut self, bootstrap_id: BootstrapId, salted_kinds: &[KeyKind]) {
        if !self.map.bootstrap_id.can_advance_to(bootstrap_id) {
            return;
        }
        let map = self.modify_map();
        map.bootstrap_id = bootstrap_id;
        // The tokens of a former cluster with the same join secret must not be valid in this one.
        if let BootstrapId::Original(salt) = bootstrap_id {
            let keys = map.token_keys.keys.iter_mut();
            keys.filter(|key| salted_kinds.contains(&key.kind))
                .for_each(|key| key.salt = salt.into());
        }
    }

    pub(super) fn mark_upgraded(&mut self, node_id: NodeId) {
        if self.map.get_node(node_id).is_some() && !self.map.upgraded_node_ids.contains(&node_id) {
            self.modify_map().upgraded_node_ids.insert(node_id);
        }
    }

    pub(super) fn raise_version(&mut self, request: &RaiseClusterVersion) -> Result<()> {
        if request.version > self.map.get_cluster_version() {
            for node in &self.map.nodes {
                let is_prepared = request.prepared_node_ids.contains(&node.id);
                ensure!(is_prepared, NodeRequired, "node {} has joined meanwhile", node.id);
            }
            self.modify_map().extensions.cluster_version = request.version;
        }
        Ok(())
    }

    pub(super) fn mark_founded(&mut self, partition_ids: &[PartitionId]) {
        for partition_id in partition_ids {
            if self.map.unfounded_partition_ids.contains(partition_id) {
                self.modify_map().unfounded_partition_ids.remove(partition_id);
            }
        }
    }

    /// Returns other replicas for an unfounded partition with a failed member, or with `includes_draining`
    /// a draining one, because founding takes every member.
    pub(super) fn plan_replacement(
        &self,
        partition_id: PartitionId,
        includes_draining: bool,
    ) -> Option<Vec<NodeId>> {
        let replica_ids = &self.map.get_partition(partition_id)?.replicas;
        let mut replicas = replica_ids.iter().filter_map(|&node_id| self.map.get_node(node_id));
        let is_blocked = self.map.unfounded_partition_ids.contains(&partition_id)
            && replicas.any(|node| {
                node.state != NodeState::Healthy
                    || (includes_draining && node.assignment.is_draining)
            });
        is_blocked.then(|| {
            let mut map = ClusterMap::clone(&self.map);
            map.partitions.retain(|partition| partition.id != partition_id);
            place_partition(&map, usize::MAX)
        })?
    }

    /// The successor has another ID, because the members may have founded the partition unobserved.
    pub(super) fn replace_partition(&mut self, partition_id: PartitionId, replicas: Vec<NodeId>) {
        self.add_partition(replicas);
        let map = self.modify_map();
        map.partitions.retain(|partition| partition.id != partition_id);
        map.unfounded_partition_ids.remove(&partition_id);
        // Only a whole map conveys the removal of a partition.
        self.min_delta_base_version = self.map.version;
        self.update_layout();
    }

    pub(super) fn readmit_node(
        &mut self,
        node_id: NodeId,
        descriptor: NodeDescriptor,
        map_version: u64,
    ) {
        if self.has_forgotten_node(node_id, &descriptor.address, map_version) {
            self.insert_node(node_id, descriptor);
            self.modify_node(node_id);
            self.update_controller_membership(node_id);
            self.update_layout();
        }
    }

    fn insert_node(&mut self, node_id: NodeId, descriptor: NodeDescriptor) {
        self.node_ids.insert(descriptor.address.clone(), node_id);
        let mut node = NodeInfo::new(node_id, descriptor);
        if matches!(node.descriptor.role, NodeRole::Storage | NodeRole::Query) {
            node.assignment.cell_id = UNASSIGNED_CELL_ID;
        }
        let nodes = &mut Arc::make_mut(&mut self.map).nodes;
        nodes.insert(nodes.partition_point(|other| other.id < node_id), node);
    }

    fn add_partition(&mut self, replicas: Vec<NodeId>) {
        let id = PartitionId(self.get_last_partition_id().0 + 1);
        let map = Arc::make_mut(&mut self.map);
        map.partitions.push(PartitionInfo::new(id, replicas));
        map.unfounded_partition_ids.insert(id);
        self.modify_partition(id).cell_id = UNASSIGNED_CELL_ID;
    }

    fn get_last_partition_id(&self) -> PartitionId {
        let listed_id = self.map.partitions.last().map(|partition| partition.id);
        listed_id.max(self.max_lost_partition_id).unwrap_or_default()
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
            self.insert_node(self.last_node_id, descriptor.clone());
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
                self.can_remove_controller(address),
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
        let map = self.modify_map();
        map.nodes.retain(|node| node.id != node_id);
        map.upgraded_node_ids.remove(&node_id);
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

    pub(super) fn set_tenant_location(&mut self, tenant_id: TenantId, location: TenantLocation) {
        let map = self.modify_map();
        let tenant = MovedTenant { version: map.version, location };
        Arc::make_mut(&mut map.moved_tenants).insert(tenant_id, tenant);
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
            self.add_partition(replicas);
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
    fn can_remove_controller(&self, address: &str) -> bool {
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
            self.get_state(address) == Some(NodeState::Lost) && self.can_remove_controller(address)
        })
    }

    pub(super) fn remove_replaced_controller(&mut self) {
        if let (Some(index), Some(settings)) = (self.find_replaced_controller(), &mut self.settings)
        {
            Arc::make_mut(settings).controller_addresses.remove(index);
        }
    }

    /// Excludes the recoveries of the releases without bootstrap IDs.
    pub fn has_forced_recovery(&self) -> bool {
        self.max_lost_partition_id.is_some()
    }

    pub fn skip_lost_partition_ids(&mut self, time: Timestamp) {
        let step = MAX_PARTITION_COUNT + (time.0 % (1 << 16)) as u32;
        self.max_lost_partition_id = Some(PartitionId(self.get_last_partition_id().0 + step));
    }

    pub(super) fn skip_lost_identifiers(&mut self, time: Timestamp) {
        self.last_node_id.0 += 1 << 16;
        let map = self.modify_map();
        map.version = map.version.max(time.0);
        map.token_keys.version = map.token_keys.version.max(time.0);
        self.min_delta_base_version = self.map.version;
    }

    /// Lets another rotation use `request_key`, unless the key that it created is recent.
    pub(super) fn expire_request_key(&mut self, request_key: u128, now: Timestamp) {
        let mut keys = self.map.token_keys.keys.iter();
        if let Some(index) =
            keys.position(|key| key.request_key == request_key && !super::is_recent(key, now))
        {
            self.modify_map().token_keys.keys[index].request_key = 0;
        }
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
