//! Membership: requests to the controller leader, and the map that it publishes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pagefork_types::{
    BootstrapId, CellId, NodeId, PartitionId, Result, TenantId, TenantLocation, ensure,
};
use serde::{Deserialize, Serialize};

use crate::{
    cluster_version::{ClusterVersion, Release},
    define_request,
    keys::TokenKeys,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    Controller,
    Log,
    Storage,
    Query,
}

/// What a node states about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescriptor {
    pub role: NodeRole,
    /// The `host:port` at which other nodes reach it. The address identifies the node, so a node
    /// that returns with an empty disk keeps its `NodeId`.
    pub address: String,
    pub failure_domain: String,
    /// A query node's base URL for clients.
    pub public_url: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Healthy,
    /// Its heartbeats have stopped.
    Unreachable,
    /// It has been unreachable for so long that its replicas are replaced. It may still return.
    Lost,
}

/// What the operator and the controller have decided about a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// Applies to storage and query nodes.
    pub cell_id: CellId,
    /// The node receives nothing new, and its replicas move to other nodes.
    pub is_draining: bool,
    /// A storage node keeps its segments, but others take the new ones. A log node is avoided as a move's target.
    pub is_disk_full: bool,
    /// The share of a storage node's segments that other nodes hold instead, because of its load or
    /// disk use.
    pub offloaded_percent: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    /// The version of the map in which this entry last changed.
    pub version: u64,
    pub descriptor: NodeDescriptor,
    pub state: NodeState,
    pub assignment: Assignment,
}

impl NodeInfo {
    pub fn new(id: NodeId, descriptor: NodeDescriptor) -> Self {
        let assignment = Assignment::default();
        Self { id, version: 0, descriptor, state: NodeState::Healthy, assignment }
    }

    /// Returns whether the node may be given new replicas or clients.
    pub fn is_assignable(&self) -> bool {
        self.state == NodeState::Healthy && !self.assignment.is_draining
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionInfo {
    pub id: PartitionId,
    /// The version of the map in which this entry last changed. It fences changes of `replicas`.
    pub version: u64,
    /// The log nodes that should replicate the partition. The first is the preferred leader. While a
    /// replica moves, its old node is listed last, in addition to `log_replica_count` others.
    pub replicas: Vec<NodeId>,
    /// The cell of its tenants' first segments and of their preferred query nodes.
    pub cell_id: CellId,
    /// The leader's recent load, to within a factor of two. Zero if it is light.
    pub requests_per_second: u32,
}

impl PartitionInfo {
    pub fn new(id: PartitionId, replicas: Vec<NodeId>) -> Self {
        Self { id, version: 0, replicas, cell_id: CellId::default(), requests_per_second: 0 }
    }
}

/// The entry of a log leader's partition in that leader's map. See [`ClusterMap::check_log_leader`].
pub type LeaderPartition = Option<PartitionInfo>;

/// The controller's intended state. Every node caches it and converges on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Increases with every change.
    pub version: u64,
    pub log_replica_count: u32,
    pub storage_replica_count: u32,
    /// Sorted by ID.
    pub nodes: Vec<NodeInfo>,
    /// Sorted by ID.
    pub partitions: Vec<PartitionInfo>,
    pub token_keys: TokenKeys,
    pub bootstrap_id: BootstrapId,
    /// The partitions that have not reported a leader yet. Only these may be founded by empty log nodes,
    /// and only the others receive tenants.
    pub unfounded_partition_ids: BTreeSet<PartitionId>,
    /// The storage and query nodes that have stored an `Upgraded` bootstrap ID in their data directories.
    pub upgraded_node_ids: BTreeSet<NodeId>,
    /// The result of each tenant's last finished move. The controller's format version 6 added it.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<6, _, _>")]
    pub moved_tenants: Arc<BTreeMap<TenantId, MovedTenant>>,
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_since::<9, _, _>")]
    pub extensions: MapExtensions,
}

pagefork_types::define_extensions! {
    #[derive(Debug, Eq)]
    pub struct MapExtensions {
        0 => pub cluster_version: ClusterVersion,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovedTenant {
    /// The version of the map in which this entry last changed.
    pub version: u64,
    pub location: TenantLocation,
}

/// The stored layout of a [`ClusterMap`] in format version 4.
#[derive(Deserialize)]
pub struct ClusterMapV4 {
    map: ClusterMapV3,
    moved_tenants: Arc<BTreeMap<TenantId, MovedTenant>>,
}

impl From<ClusterMapV4> for ClusterMap {
    fn from(ClusterMapV4 { map, moved_tenants }: ClusterMapV4) -> Self {
        Self { moved_tenants, ..map.into() }
    }
}

/// The stored layout of a [`ClusterMap`] in format version 3.
#[derive(Deserialize)]
pub struct ClusterMapV3 {
    map: ClusterMapV2,
    upgraded_node_ids: BTreeSet<NodeId>,
}

impl From<ClusterMapV3> for ClusterMap {
    fn from(ClusterMapV3 { map, upgraded_node_ids }: ClusterMapV3) -> Self {
        Self { upgraded_node_ids, ..map.into() }
    }
}

/// The stored layout of a [`ClusterMap`] in format version 2.
#[derive(Deserialize)]
pub struct ClusterMapV2 {
    legacy_map: LegacyClusterMap,
    bootstrap_id: BootstrapId,
    unfounded_partition_ids: BTreeSet<PartitionId>,
}

impl From<ClusterMapV2> for ClusterMap {
    fn from(map: ClusterMapV2) -> Self {
        let ClusterMapV2 { legacy_map, bootstrap_id, unfounded_partition_ids } = map;
        Self { bootstrap_id, unfounded_partition_ids, ..legacy_map.into() }
    }
}

/// The stored layout of a [`ClusterMap`] in the releases without bootstrap IDs.
#[derive(Deserialize)]
pub struct LegacyClusterMap {
    version: u64,
    log_replica_count: u32,
    storage_replica_count: u32,
    nodes: Vec<NodeInfo>,
    partitions: Vec<PartitionInfo>,
    token_keys: TokenKeys,
}

impl From<LegacyClusterMap> for ClusterMap {
    fn from(map: LegacyClusterMap) -> Self {
        Self {
            version: map.version,
            log_replica_count: map.log_replica_count,
            storage_replica_count: map.storage_replica_count,
            nodes: map.nodes,
            partitions: map.partitions,
            token_keys: map.token_keys,
            bootstrap_id: BootstrapId::Legacy,
            ..Self::default()
        }
    }
}

/// What a node needs to bring its copy of the map to `changes.version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapUpdate {
    /// Lists only the nodes, partitions and moved tenants that changed, unless `removed_node_ids` is `None`.
    pub changes: ClusterMap,
    /// `None` if `changes` is the whole map.
    pub removed_node_ids: Option<Vec<NodeId>>,
}

impl MapUpdate {
    pub fn apply_to(self, map: &ClusterMap) -> ClusterMap {
        let Self { changes, removed_node_ids: Some(removed_ids) } = self else {
            return self.changes;
        };
        let mut nodes = merge_entries(changes.nodes, &map.nodes, |node| node.id);
        nodes.retain(|node| !removed_ids.contains(&node.id));
        let partitions = merge_entries(changes.partitions, &map.partitions, |it| it.id);
        let mut moved_tenants = map.moved_tenants.clone();
        for (&tenant_id, &tenant) in changes.moved_tenants.iter() {
            Arc::make_mut(&mut moved_tenants).insert(tenant_id, tenant);
        }
        ClusterMap { nodes, partitions, moved_tenants, ..changes }
    }
}

/// Returns one entry per key, sorted. An entry of `new_entries` replaces one of `old_entries`.
fn merge_entries<T: Clone, K: Ord>(
    mut new_entries: Vec<T>,
    old_entries: &[T],
    get_key: fn(&T) -> K,
) -> Vec<T> {
    new_entries.extend_from_slice(old_entries);
    new_entries.sort_by_key(get_key);
    new_entries.dedup_by_key(|entry| get_key(entry));
    new_entries
}

impl ClusterMap {
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.extensions.cluster_version
    }

    /// Returns the ID and address of the controller that joined last.
    pub fn find_newest_controller(&self) -> Option<(NodeId, String)> {
        let node = self.list_nodes(NodeRole::Controller).last()?;
        Some((node.id, node.descriptor.address.clone()))
    }

    pub fn get_node(&self, node_id: NodeId) -> Option<&NodeInfo> {
        let index = self.nodes.binary_search_by_key(&node_id, |node| node.id).ok()?;
        Some(&self.nodes[index])
    }

    pub fn get_partition(&self, partition_id: PartitionId) -> Option<&PartitionInfo> {
        let index =
            self.partitions.binary_search_by_key(&partition_id, |partition| partition.id).ok()?;
        Some(&self.partitions[index])
    }

    pub fn list_founded_partitions(&self) -> impl Iterator<Item = &PartitionInfo> {
        self.partitions.iter().filter(|it| !self.unfounded_partition_ids.contains(&it.id))
    }

    pub fn has_founded_partition(&self, partition_id: PartitionId) -> bool {
        self.get_partition(partition_id).is_some()
            && !self.unfounded_partition_ids.contains(&partition_id)
    }

    pub fn locate_tenant(&self, tenant_id: TenantId) -> TenantLocation {
        let tenant = self.moved_tenants.get(&tenant_id);
        tenant.map_or(tenant_id.get_initial_location(), |tenant| tenant.location)
    }

    pub fn list_tenant_locations(&self) -> impl Iterator<Item = (TenantId, TenantLocation)> {
        self.moved_tenants.iter().map(|(&tenant_id, tenant)| (tenant_id, tenant.location))
    }

    /// Returns the addresses of a partition's replicas, preferred leader first.
    pub fn list_replica_addresses(&self, partition_id: PartitionId) -> Vec<String> {
        let replicas =
            self.get_partition(partition_id).into_iter().flat_map(|partition| &partition.replicas);
        replicas
            .filter_map(|&node_id| Some(self.get_node(node_id)?.descriptor.address.clone()))
            .collect()
    }

    pub fn list_nodes(&self, role: NodeRole) -> impl Iterator<Item = &NodeInfo> {
        self.nodes.iter().filter(move |node| node.descriptor.role == role)
    }

    pub fn find_node(&self, address: &str) -> Option<&NodeInfo> {
        self.nodes.iter().find(|node| node.descriptor.address == address)
    }

    /// Fails unless the node at `address` may bring a `Legacy` data directory into the cluster. Nothing in
    /// such a directory names its cluster, so only a node's first one is accepted.
    pub fn check_legacy_directory(&self, address: &str) -> Result<()> {
        ensure!(
            self.find_node(address).is_none_or(|node| !self.upgraded_node_ids.contains(&node.id)),
            Unavailable,
            "node {address} has stored bootstrap_id={}, which its data directory lacks, so that \
             directory precedes the upgrade and may belong to another cluster; start the node on \
             its current directory or an empty one",
            self.bootstrap_id
        );
        Ok(())
    }

    /// Fails if this map shows that most replicas in `leader_partition` have left the partition. Old disks
    /// have then revived that leader's group, or its map is about to be updated.
    pub fn check_log_leader(&self, leader_partition: &LeaderPartition) -> Result<()> {
        let Some(PartitionInfo { id, version, replicas, .. }) = leader_partition else {
            return Ok(());
        };
        let Some(partition) = self.get_partition(*id) else { return Ok(()) };
        let has_left = |node_id: &&NodeId| {
            !partition.replicas.contains(node_id)
                && (partition.version > *version || self.has_removed_node(**node_id))
        };
        ensure!(
            2 * replicas.iter().filter(has_left).count() <= replicas.len(),
            Unavailable,
            "the leader of partition {id} lists replicas={replicas:?}, but the partition has moved \
             to {:?}; old disks may have revived its former members",
            partition.replicas
        );
        Ok(())
    }

    /// IDs are assigned in ascending order.
    fn has_removed_node(&self, node_id: NodeId) -> bool {
        self.get_node(node_id).is_none() && self.nodes.last().is_some_and(|node| node.id > node_id)
    }

    /// Returns whether `earlier_map` has every entry that last changed at or before its version. Otherwise
    /// the maps belong to different histories of the controller. A forced recovery supersedes every history.
    pub fn can_follow(&self, earlier_map: &Self) -> bool {
        /// A forced recovery raises the version to the time in microseconds.
        const MIN_RECOVERY_VERSION_STEP: u64 = 1_000_000;
        let version = earlier_map.version;
        if self.version.saturating_sub(version) >= MIN_RECOVERY_VERSION_STEP {
            return true;
        }
        (self.nodes.iter())
            .all(|it| it.version > version || earlier_map.get_node(it.id) == Some(it))
            && (self.partitions.iter())
                .all(|it| it.version > version || earlier_map.get_partition(it.id) == Some(it))
    }

    /// Grows with the cluster, so that the controller receives a bounded number of heartbeats a second.
    pub fn get_heartbeat_interval(&self) -> Duration {
        (HEARTBEAT_INTERVAL_PER_NODE * self.nodes.len() as u32).max(MIN_HEARTBEAT_INTERVAL)
    }
}

pub const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const HEARTBEAT_INTERVAL_PER_NODE: Duration = Duration::from_millis(5);

/// Registers the node if the controller does not know it, and reports that it is alive.
///
/// If `known_map_version` is current, the controller delays its response until the map changes, for
/// at most the heartbeat interval. The node sends the next heartbeat as soon as it has the response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SendHeartbeat {
    pub descriptor: NodeDescriptor,
    pub release: Release,
    pub bootstrap_id: BootstrapId,
    pub known_map_version: u64,
    /// The node's ID in that map.
    pub known_node_id: Option<NodeId>,
    /// The highest ID of a controller in that map, and that controller's address.
    pub newest_known_controller: Option<(NodeId, String)>,
    /// The addresses of that map's controllers that are neither draining nor lost.
    pub known_controllers: Vec<String>,
    /// The replica addresses of one of the node's log partitions in that map. Empty for other roles.
    pub known_partition_replicas: Vec<String>,
    /// Whether that map has a partition that can hold tenants.
    pub knows_founded_partition: bool,
    /// The version of the map that this process has last synced to its disk, or 0.
    pub stored_map_version: u64,
    pub load: Option<NodeLoad>,
}
// The update is present if the map is newer than `known_map_version`.
define_request!(100, SendHeartbeat => Option<MapUpdate>);

/// Lists a founded partition again that a forced recovery of the controller has lost. Returns whether the
/// controller's map has it as founded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadmitPartition {
    pub partition_id: PartitionId,
    /// With their IDs in the sender's map.
    pub replicas: Vec<(NodeId, NodeDescriptor)>,
    pub map_version: u64,
}
define_request!(120, ReadmitPartition => bool);

impl ReadmitPartition {
    pub fn new(map: &ClusterMap, partition_id: PartitionId, replica_addresses: &[String]) -> Self {
        let nodes = replica_addresses.iter().filter_map(|address| map.find_node(address));
        let replicas = nodes.map(|node| (node.id, node.descriptor.clone())).collect();
        Self { partition_id, replicas, map_version: map.version }
    }
}

/// Asks the controller's leader whether a map lists a controller that its own history never had. It then
/// refuses the heartbeats of every node with that map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsMapOfOtherHistory {
    pub map_version: u64,
    pub newest_controller: (NodeId, String),
}
define_request!(159, IsMapOfOtherHistory => bool);

/// Returns the node's copy of the cluster map, unless it has `known_version`. A node of any role
/// answers it, once it has joined the cluster and started its role.
#[derive(Serialize, Deserialize)]
pub struct GetCachedMap {
    pub known_version: Option<u64>,
}
define_request!(190, GetCachedMap => Option<Arc<ClusterMap>>);

/// Returns the map of the controller's confirmed leader.
#[derive(Serialize, Deserialize)]
pub struct GetCurrentMap;
define_request!(198, GetCurrentMap => Arc<ClusterMap>);

/// Counts are totals since the node started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeLoad {
    Log { request_counts: Vec<(PartitionId, u64)>, is_space_low: bool, worker_count: u32 },
    Storage { used_bytes: u64, available_bytes: u64, lacks_move_space: bool, page_read_count: u64 },
}

/// Marks the node as unreachable without waiting for the failure timeout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceShutdown {
    pub address: String,
}
define_request!(101, AnnounceShutdown => ());

/// Starts or cancels the drain of a node. Fails with `NodeRequired` if too few others would remain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainNode {
    pub node_id: NodeId,
    pub is_draining: bool,
}
define_request!(102, DrainNode => NodeInfo, needs_ticket = true);

/// A [`DrainNode`] that has one result for each `request_key` within ten minutes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainNodeOnce {
    pub request_key: u64,
    pub drain: DrainNode,
}
define_request!(108, DrainNodeOnce => NodeInfo, needs_ticket = true);

/// Removes a node from the map. Fails with `NodeRequired` unless it is drained. Succeeds if an earlier
/// request has removed it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveNode {
    pub node_id: NodeId,
}
define_request!(103, RemoveNode => (), needs_ticket = true);

/// A [`RemoveNode`] that has one result for each `request_key` within ten minutes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveNodeOnce {
    pub request_key: u64,
    pub node_id: NodeId,
}
define_request!(106, RemoveNodeOnce => (), needs_ticket = true);

/// The addresses of a Raft group's members, as its confirmed leader sees them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub voters: Vec<String>,
    /// The voters that respond, are trusted, can write, and have caught up with the log.
    pub ready_voters: Vec<String>,
    /// The members that the leader may make voters at any moment.
    pub learners: Vec<String>,
    /// The leader, unless another ready voter reaches a majority without it.
    pub required_leader: Option<String>,
    /// The committed entries that the slowest responding voter lacks.
    pub max_lag_entries: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetControllerStatus;
define_request!(104, GetControllerStatus => GroupStatus);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPartitionStatus {
    pub partition_id: PartitionId,
}
define_request!(233, GetPartitionStatus => GroupStatus);

/// The RPC server of every node answers it, without decoding it.
#[derive(Clone, Debug, Deserialize)]
pub struct Ping;
define_request!(0, Ping => ());

impl Serialize for Ping {
    /// Fills a jumbo frame, so that a link which drops the packets of commits also drops pings.
    fn serialize<S: serde::Serializer>(
        &self,
        serializer: S,
    ) -> std::result::Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&[0; 9000])
    }
}
