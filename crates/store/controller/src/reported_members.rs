//! The controllers according to the cluster maps of the other nodes.
//!
//! One old disk and one empty disk can make former controllers look like the current ones. Only the
//! other nodes then know of their successors.
//!
//! Invariant: a controller is removed, after which its disk may be emptied, only once a majority of every
//! log partition has stored its drain. A list therefore needs reports from a majority of one partition.
//!
//! That majority can consist of a removed and a rolled-back log node. The removal therefore also needs a
//! majority of the storage nodes, and a list needs reports from half of them. These two sets intersect
//! unless the storage nodes have changed too. See journal/bugs/replication/former-log-nodes-revive-controllers.md.
//!
//! A new cluster has no partition whose majority could report. It continues once the log and storage nodes
//! for a first partition have reported, and no node of any role knows a founded one.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pagefork_protocol::cluster::{
    ClusterMap, GetCachedMap, NodeInfo, NodeRole, NodeState, SendHeartbeat,
};
use pagefork_types::{ErrorCode, Result, ensure};
use tokio::time::{self, Instant};

use crate::{Controller, state::ClusterSettings};

/// A running node tries each of its controllers more often than this while it finds no leader.
const COLLECTION_DURATION: Duration = Duration::from_secs(2);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAP_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct ReportedMembers {
    first_report_time: Option<Instant>,
    /// The version of the newest map, from which `addresses` come.
    map_version: u64,
    addresses: Vec<String>,
    /// By address.
    log_reports: BTreeMap<String, LogNodeReport>,
    /// Each storage node's last `stored_map_version`, by address. An emptied node has an entry too,
    /// because it gets a map only from a leader.
    storage_reports: BTreeMap<String, u64>,
    /// The version of the newest map fetched from a log node, or 0. `storage_addresses` come from it.
    fetched_map_version: u64,
    storage_addresses: Vec<String>,
    /// The role of every node that has reported, and the time of its first report, by address.
    reporters: BTreeMap<String, (NodeRole, Instant)>,
    has_founded_partition: bool,
}

struct LogNodeReport {
    map_version: u64,
    stored_map_version: u64,
    partition_replicas: Vec<String>,
}

/// Omits draining and lost nodes.
fn list_storage_addresses(map: &ClusterMap) -> Vec<String> {
    (map.list_nodes(NodeRole::Storage))
        .filter(|node| !node.assignment.is_draining && node.state != NodeState::Lost)
        .map(|node| node.descriptor.address.clone())
        .collect()
}

impl Controller {
    /// Reads the storage nodes' addresses from the log nodes' maps while this replica knows no leader.
    pub(crate) async fn fetch_reported_maps(self: Arc<Self>) {
        let (rpc, request) = (self.cluster.get_rpc_client(), GetCachedMap { known_version: None });
        loop {
            time::sleep(MAP_POLL_INTERVAL).await;
            let leadership = self.group.check_leadership().map_err(|error| error.code);
            if leadership != Err(ErrorCode::NotLeader { leader_address: None }) {
                continue;
            }
            let reported_versions: Vec<_> = (self.reported_members.lock().log_reports.iter())
                .map(|(address, report)| (address.clone(), report.map_version))
                .collect();
            for (address, map_version) in reported_versions {
                let is_newer = map_version > self.reported_members.lock().fetched_map_version;
                if is_newer
                    && let Ok(Some(map)) = rpc.call(&address, &request, MAP_REQUEST_TIMEOUT).await
                {
                    self.reported_members.lock().record_fetched_map(&map);
                }
            }
        }
    }
}

impl ReportedMembers {
    fn record_fetched_map(&mut self, map: &ClusterMap) {
        if map.version > self.fetched_map_version {
            self.fetched_map_version = map.version;
            self.storage_addresses = list_storage_addresses(map);
        }
    }

    pub fn record_heartbeat(&mut self, request: &SendHeartbeat) {
        self.has_founded_partition |= request.knows_founded_partition;
        if !self.has_founded_partition {
            let reporter = self.reporters.entry(request.descriptor.address.clone());
            reporter.or_insert((request.descriptor.role, Instant::now()));
        }
        if !request.known_partition_replicas.is_empty() {
            let report = LogNodeReport {
                map_version: request.known_map_version,
                stored_map_version: request.stored_map_version,
                partition_replicas: request.known_partition_replicas.clone(),
            };
            self.log_reports.insert(request.descriptor.address.clone(), report);
        }
        if request.descriptor.role == NodeRole::Storage {
            let address = request.descriptor.address.clone();
            self.storage_reports.insert(address, request.stored_map_version);
        }
        if request.descriptor.role != NodeRole::Controller
            && request.known_map_version > self.map_version
        {
            self.first_report_time.get_or_insert_with(Instant::now);
            self.map_version = request.known_map_version;
            self.addresses = request.known_controllers.clone();
        }
    }

    fn has_majority(&self, addresses: &[String], min_stored_version: u64) -> bool {
        let reports = addresses.iter().filter_map(|address| self.log_reports.get(address));
        reports.filter(|it| it.stored_map_version >= min_stored_version).count()
            > addresses.len() / 2
    }

    /// Fails unless a majority of every partition of `map`, and of its storage nodes, has stored the
    /// current entry of `node`.
    pub fn check_stored_entry(&self, map: &ClusterMap, node: &NodeInfo) -> Result<()> {
        for partition in &map.partitions {
            let addresses = map.list_replica_addresses(partition.id);
            ensure!(
                self.has_majority(&addresses, node.version),
                Unavailable,
                "cannot remove node {} until most of the log nodes {addresses:?} have stored its \
                 drain; start them",
                node.id
            );
        }
        let addresses = list_storage_addresses(map);
        let versions = addresses.iter().filter_map(|address| self.storage_reports.get(address));
        let stored_count = versions.filter(|&&version| version >= node.version).count();
        ensure!(
            addresses.is_empty() || stored_count > addresses.len() / 2,
            Unavailable,
            "cannot remove node {} until most of the storage nodes {addresses:?} have stored its \
             drain; start them",
            node.id
        );
        Ok(())
    }

    fn is_new_cluster(&self, settings: &ClusterSettings) -> bool {
        let count_nodes = |role| self.reporters.values().filter(|it| it.0 == role).count() as u32;
        !self.has_founded_partition
            && count_nodes(NodeRole::Log) >= settings.log_replica_count
            && count_nodes(NodeRole::Storage) >= settings.storage_replica_count
            && self.reporters.values().all(|(_, time)| time.elapsed() >= COLLECTION_DURATION)
    }

    /// The error is the reason to wait.
    pub fn list_addresses(&self, settings: &ClusterSettings) -> Result<Vec<String>, String> {
        if self.is_new_cluster(settings) {
            return Ok(self.addresses.clone());
        }
        let newest_version = self.log_reports.values().map(|report| report.map_version).max();
        let has_partition_majority = (self.log_reports.values())
            .filter(|report| Some(report.map_version) == newest_version)
            .any(|report| self.has_majority(&report.partition_replicas, 0));
        if !has_partition_majority
            || self.fetched_map_version == 0
            || self.first_report_time.is_none_or(|time| time.elapsed() < COLLECTION_DURATION)
        {
            return Err(
                "a controller's disk is empty or corrupt, so the other nodes must confirm which \
                        controllers are current; start the log, storage and query nodes. If most log \
                        nodes have lost their disks, restart the controllers with --force-recovery"
                    .to_owned(),
            );
        }
        let absent_addresses: Vec<_> = (self.storage_addresses.iter())
            .filter(|address| !self.storage_reports.contains_key(*address))
            .collect();
        if absent_addresses.len() > self.storage_addresses.len() / 2 {
            return Err(format!(
                "a controller's disk is empty or corrupt, so half of the storage nodes must confirm \
                 which controllers are current; start {absent_addresses:?}, on an empty disk if \
                 theirs is destroyed"
            ));
        }
        Ok(self.addresses.clone())
    }
}
