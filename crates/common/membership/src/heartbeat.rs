//! Joins the cluster, and keeps the node's copy of the cluster map current.

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use pagefork_platform::{Environment, MetadataFormat};
use pagefork_protocol::cluster::{
    ClusterMap, ClusterMapV2, ClusterMapV3, ClusterMapV4, LegacyClusterMap, MIN_HEARTBEAT_INTERVAL,
    MapUpdate, NodeDescriptor, NodeRole, NodeState, ReadmitPartition, SendHeartbeat,
};
use pagefork_protocol::cluster_version::Release;
use pagefork_rpc::RpcClient;
use pagefork_types::{BootstrapId, ErrorCode, Result};
use tokio::sync::watch;

use crate::{
    Cluster, SharedBootstrapId, bootstrap_id::wait_for_upgraded_map, cell::keep_peers_alive,
    controller_backoff::ControllerBackoff, peer_map::wait_for_newer_map,
};

const MAP_FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFCLUMAP", version: 5 };
const MAP_FORMAT_V4: MetadataFormat = MetadataFormat { version: 4, ..MAP_FORMAT };
const MAP_FORMAT_V3: MetadataFormat = MetadataFormat { version: 3, ..MAP_FORMAT };
const MAP_FORMAT_V2: MetadataFormat = MetadataFormat { version: 2, ..MAP_FORMAT };
const LEGACY_MAP_FORMAT: MetadataFormat = MetadataFormat { version: 1, ..MAP_FORMAT };
pub const MAP_FILE_NAME: &str = "cluster-map";

/// Starts the node's heartbeats, and returns once it has a map that contains the node: at once if
/// `data_directory` holds one from an earlier run. Waits for the controller without a time limit, and
/// fails if the controller refuses the node.
pub async fn join_cluster(
    environment: &Environment,
    descriptor: NodeDescriptor,
    release: Release,
    bootstrap_id: SharedBootstrapId,
    join_addresses: Vec<String>,
    data_directory: &Path,
) -> Result<Cluster> {
    let map_path = data_directory.join(MAP_FILE_NAME);
    let cached_map = read_cached_map(environment, &map_path).await.unwrap_or_default();
    bootstrap_id.adopt_id(cached_map.bootstrap_id)?;
    let (map_sender, map_receiver) = watch::channel(Arc::new(cached_map));
    // A shared connection must not run in the bulk class, even if a bulk task opens it.
    let rpc = RpcClient::new(environment.network.clone())
        .create_client_on_runtime(Some(tokio::runtime::Handle::current()));
    let cluster = Cluster::new(rpc, join_addresses, map_receiver);
    let backoff = ControllerBackoff::new(cluster.subscribe_to_map(), environment.random.clone());
    cluster.0.controller_route.backoff.get_or_init(|| backoff);
    let mut heartbeat = Heartbeat {
        environment: environment.clone(),
        cluster: cluster.clone(),
        descriptor,
        release,
        bootstrap_id,
        map_sender,
        map_path,
        stored_map_version: 0,
        peer_round_count: AtomicUsize::new(0),
    };

    while !cluster.get_map().nodes.iter().any(|node| node.descriptor == heartbeat.descriptor) {
        match heartbeat.send_heartbeat().await {
            Err(error) if error.code == ErrorCode::Unavailable => {
                tracing::warn!(%error, "waiting to join the cluster")
            }
            result => result?,
        }
        // The first read may have failed, and the controllers may be waiting for this node's map.
        if cluster.get_map().version == 0
            && let Some(map) = read_cached_map(environment, &heartbeat.map_path).await
        {
            heartbeat.bootstrap_id.adopt_id(map.bootstrap_id)?;
            heartbeat.map_sender.send_replace(Arc::new(map));
        }
    }
    let address = heartbeat.descriptor.address.clone();
    tokio::spawn(keep_peers_alive(cluster.clone(), address.clone()));
    let task = tokio::spawn(async move {
        loop {
            if let Err(error) = heartbeat.send_heartbeat().await {
                tracing::warn!(%error, "heartbeat failed");
                tokio::time::sleep(MIN_HEARTBEAT_INTERVAL).await;
            }
        }
    });
    cluster.0.heartbeat.get_or_init(|| (address, task.abort_handle()));
    Ok(cluster)
}

async fn read_cached_map(environment: &Environment, map_path: &Path) -> Option<ClusterMap> {
    let (file_system, path) = (environment.file_system.clone(), map_path.to_owned());
    let read_map = move || {
        let file_system = &*file_system;
        if let Ok(Some(map)) = LEGACY_MAP_FORMAT.read_file::<LegacyClusterMap>(file_system, &path) {
            return Ok(Some(ClusterMap::from(map)));
        }
        if let Ok(Some(map)) = MAP_FORMAT_V2.read_file::<ClusterMapV2>(file_system, &path) {
            return Ok(Some(map.into()));
        }
        if let Ok(Some(map)) = MAP_FORMAT_V3.read_file::<ClusterMapV3>(file_system, &path) {
            return Ok(Some(map.into()));
        }
        if let Ok(Some(map)) = MAP_FORMAT_V4.read_file::<ClusterMapV4>(file_system, &path) {
            return Ok(Some(map.into()));
        }
        MAP_FORMAT.read_file(file_system, &path)
    };
    environment
        .run_blocking(read_map)
        .await
        .inspect_err(|error| tracing::warn!(%error, "ignoring the cached cluster map"))
        .unwrap_or_default()
}

struct Heartbeat {
    environment: Environment,
    cluster: Cluster,
    descriptor: NodeDescriptor,
    release: Release,
    bootstrap_id: SharedBootstrapId,
    map_sender: watch::Sender<Arc<ClusterMap>>,
    map_path: PathBuf,
    /// Starts at zero, because the previous process may not have synced the cached map.
    stored_map_version: u64,
    peer_round_count: AtomicUsize,
}

impl Heartbeat {
    async fn send_heartbeat(&mut self) -> Result<()> {
        let known_map = self.cluster.get_map();
        let known_node_id = known_map.find_node(&self.descriptor.address).map(|node| node.id);
        let partition = (known_map.partitions.iter())
            .find(|partition| known_node_id.is_some_and(|id| partition.replicas.contains(&id)));
        let request = SendHeartbeat {
            descriptor: self.descriptor.clone(),
            release: self.release.clone(),
            bootstrap_id: self.bootstrap_id.get_id(),
            known_map_version: known_map.version,
            known_node_id,
            newest_known_controller: known_map.find_newest_controller(),
            known_controllers: (known_map.list_nodes(NodeRole::Controller))
                .filter(|node| !node.assignment.is_draining && node.state != NodeState::Lost)
                .map(|node| node.descriptor.address.clone())
                .collect(),
            known_partition_replicas: partition
                .map_or_else(Vec::new, |partition| known_map.list_replica_addresses(partition.id)),
            knows_founded_partition: (known_map.partitions.iter())
                .any(|partition| !known_map.unfounded_partition_ids.contains(&partition.id)),
            stored_map_version: self.stored_map_version,
            load: self.cluster.0.load_source.get().map(|measure_load| measure_load()),
        };
        let peer_map = wait_for_upgraded_map(
            self.environment.network.clone(),
            &known_map,
            &self.descriptor.address,
        );
        let newer_map = wait_for_newer_map(
            self.cluster.get_rpc_client(),
            &known_map,
            &self.descriptor.address,
            &self.peer_round_count,
        );
        let update = tokio::select! {
            biased;
            update = self.cluster.wait_on_controller(&request) => update?,
            changes = peer_map, if request.bootstrap_id == BootstrapId::Legacy => {
                Some(MapUpdate { changes, removed_node_ids: None })
            }
            // Only a final ID proves that a peer's map belongs to the same cluster.
            changes = newer_map, if known_map.bootstrap_id.is_final() => {
                Some(MapUpdate { changes, removed_node_ids: None })
            }
        };
        if let Some(update) = update.filter(|update| update.changes.version > known_map.version) {
            let map = Arc::new(update.apply_to(&known_map));
            self.bootstrap_id.adopt_id(map.bootstrap_id)?;
            if !self.readmit_partitions(&known_map, &map).await? {
                self.map_sender.send_replace(map);
            }
        }
        let map = self.cluster.get_map();
        if map.version > 0 {
            self.release.check_support(map.get_cluster_version())?;
        }
        self.store_map().await;
        Ok(())
    }

    /// Reports the founded partitions that a forced recovery has removed from `new_map`. Returns whether the
    /// controller now has a later map. A location check relies on no node forgetting such a partition.
    async fn readmit_partitions(
        &self,
        known_map: &ClusterMap,
        new_map: &ClusterMap,
    ) -> Result<bool> {
        let mut is_readmitted = false;
        for id in Vec::from_iter(known_map.list_founded_partitions().map(|it| it.id)) {
            if known_map.bootstrap_id == new_map.bootstrap_id && !new_map.has_founded_partition(id)
            {
                let request =
                    ReadmitPartition::new(known_map, id, &known_map.list_replica_addresses(id));
                is_readmitted |= self.cluster.query_controller(&request).await?;
            }
        }
        Ok(is_readmitted)
    }

    /// A node whose disk is stalled sends no heartbeats, so that it is replaced. It still serves, and
    /// needs the current map for that.
    async fn follow_peer_maps(&self) -> Infallible {
        loop {
            let known_map = self.cluster.get_map();
            if !known_map.bootstrap_id.is_final() {
                return std::future::pending().await;
            }
            let (rpc, address) = (self.cluster.get_rpc_client(), &self.descriptor.address);
            let map = wait_for_newer_map(rpc, &known_map, address, &self.peer_round_count).await;
            self.map_sender.send_replace(map.into());
        }
    }

    /// After a failure, the next heartbeat writes the map again.
    async fn store_map(&mut self) {
        let map = self.cluster.get_map();
        let (map_version, keys_version) = (map.version, map.token_keys.version);
        if map_version == self.stored_map_version {
            return;
        }
        let (file_system, path) = (self.environment.file_system.clone(), self.map_path.clone());
        let write_map = move || MAP_FORMAT.write_file(&*file_system, &path, &*map);
        let result = tokio::select! {
            biased;
            result = self.environment.run_blocking(write_map) => result,
            never = self.follow_peer_maps() => match never {},
        };
        match result {
            Ok(()) => {
                self.stored_map_version = map_version;
                self.cluster.0.stored_keys_version.store(keys_version, Ordering::Relaxed);
            }
            Err(error) => tracing::warn!(%error, "cannot cache the cluster map"),
        }
    }
}
