//! Reads the token keys from the controller or from a quorum of log nodes.
//!
//! Invariant: a change is confirmed once a majority of every partition has synced it. A read takes a
//! verified majority of one partition, or all its replicas, so it sees every confirmed change also if a
//! minority of the disks was rolled back.

use std::{collections::BTreeMap, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_protocol::{
    cluster::{NodeRole, PartitionInfo},
    keys::{GetCachedTokenKeys, GetTokenKeys, TokenKeys},
};
use pagefork_types::{NodeId, PartitionId};
use tokio::time;

use crate::{Cluster, list_cell_partitions};

/// The log nodes are asked if the controller has not answered within this time.
const CONTROLLER_HEAD_START: Duration = Duration::from_millis(100);
/// A read asks the log nodes of other cells only after this. Otherwise a late controller would make every query
/// node connect to every log node.
const OWN_CELL_HEAD_START: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Precedes each read through a relay.
const RELAY_DELAY: Duration = Duration::from_millis(200);

/// The stored version of each log node that has responded. `None` for an unverified node.
type StoredVersions = BTreeMap<NodeId, Option<u64>>;

impl Cluster {
    /// Passes keys to `install_keys`, until the newest of them include every change that was confirmed
    /// before this call. Has no timeout.
    pub async fn read_current_keys(&self, install_keys: impl Fn(TokenKeys)) {
        let read_from_log = async {
            time::sleep(CONTROLLER_HEAD_START).await;
            self.poll_log_nodes(&install_keys, OWN_CELL_HEAD_START, |versions| {
                self.get_map().partitions.iter().any(|partition| {
                    has_majority(partition, versions, 0)
                        || partition.replicas.iter().all(|node_id| versions.contains_key(node_id))
                })
            })
            .await
        };
        tokio::select! {
            biased;
            Ok(keys) = self.query_controller(&GetTokenKeys) => install_keys(keys),
            () = read_from_log => {}
        }
    }

    /// Waits until a majority of every log partition has synced the keys of `version`. Has no timeout.
    pub async fn wait_for_stored_keys(&self, version: u64) {
        let is_done = |versions: &StoredVersions| {
            let partitions = &self.get_map().partitions;
            partitions.iter().all(|partition| has_majority(partition, versions, version))
        };
        self.poll_log_nodes(drop, Duration::ZERO, is_done).await
    }

    /// Polls every log node and installs its keys, until `is_done` accepts their stored versions. Nodes and
    /// relays outside the partitions of this node's cell wait for `remote_delay`.
    async fn poll_log_nodes(
        &self,
        install_keys: impl Fn(TokenKeys),
        remote_delay: Duration,
        is_done: impl Fn(&StoredVersions) -> bool,
    ) {
        // With `relay_partition_id`, the request passes through other replicas of that partition.
        let read_from_node = async |node_id, relay_partition_id, delay| {
            time::sleep(delay).await;
            let response = match relay_partition_id {
                None => self.send_to_node(node_id, &GetCachedTokenKeys).await.ok(),
                Some(partition_id) => self.read_relayed_keys(node_id, partition_id).await,
            };
            (node_id, relay_partition_id, response)
        };
        let map = self.get_map();
        let own_address = self.0.heartbeat.get().map_or("", |(address, _)| address);
        let cell_partitions = Vec::from_iter(list_cell_partitions(&map, own_address));
        let get_delay = |is_local: bool| match is_local || cell_partitions.is_empty() {
            true => Duration::ZERO,
            false => remote_delay,
        };
        let is_local_node =
            |node_id| cell_partitions.iter().any(|it| it.replicas.contains(&node_id));
        let mut responses: FuturesUnordered<_> = (map.list_nodes(NodeRole::Log))
            .map(|node| read_from_node(node.id, None, get_delay(is_local_node(node.id))))
            .collect();
        for partition in map.partitions.iter() {
            let delay =
                RELAY_DELAY + get_delay(cell_partitions.iter().any(|it| it.id == partition.id));
            for &node_id in &partition.replicas {
                responses.push(read_from_node(node_id, Some(partition.id), delay));
            }
        }
        let mut versions = StoredVersions::new();
        while let Some((node_id, relay_partition_id, response)) = responses.next().await {
            if let Some((keys, stored_version)) = response {
                versions.insert(node_id, stored_version);
                install_keys(keys);
                if is_done(&versions) {
                    return;
                }
            }
            let delay = if relay_partition_id.is_some() { RELAY_DELAY } else { RETRY_DELAY };
            responses.push(read_from_node(node_id, relay_partition_id, delay));
        }
        // No log node has joined yet.
        std::future::pending().await
    }

    /// Returns `None` if `node_id` responds directly, or through no other replica of `partition_id`.
    async fn read_relayed_keys(
        &self,
        node_id: NodeId,
        partition_id: PartitionId,
    ) -> Option<(TokenKeys, Option<u64>)> {
        let map = self.get_map();
        let routes = self
            .0
            .route_searches
            .find_relayed_routes(map.list_replica_addresses(partition_id), Vec::new())
            .await;
        let address = routes.get(&map.get_node(node_id)?.descriptor.address)?;
        self.0.rpc.send_request(address, &GetCachedTokenKeys).await.ok()
    }
}

fn has_majority(partition: &PartitionInfo, versions: &StoredVersions, min_version: u64) -> bool {
    let has_version = |node_id: &&NodeId| versions.get(node_id) >= Some(&Some(min_version));
    partition.replicas.iter().filter(has_version).count() > partition.replicas.len() / 2
}
