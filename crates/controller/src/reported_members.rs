//! The controllers according to the cluster maps of the other nodes.
//!
//! One old disk and one empty disk can make former controllers look like the current ones. Only the
//! other nodes then know of their successors.
//!
//! Invariant: a controller is removed, after which its disk may be emptied, only once a majority of every
//! log partition has stored its drain. A list therefore needs reports from a majority of one partition.

use std::{collections::BTreeMap, time::Duration};

use pagefork_protocol::cluster::{ClusterMap, NodeInfo, NodeRole, SendHeartbeat};
use pagefork_types::{Result, ensure};
use tokio::time::Instant;

/// A running node tries each of its controllers more often than this while it finds no leader.
const COLLECTION_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct ReportedMembers {
    first_report_time: Option<Instant>,
    /// The version of the newest map, from which `addresses` come.
    map_version: u64,
    addresses: Vec<String>,
    /// By address.
    log_reports: BTreeMap<String, LogNodeReport>,
}

struct LogNodeReport {
    map_version: u64,
    stored_map_version: u64,
    partition_replicas: Vec<String>,
}

impl ReportedMembers {
    pub fn record_heartbeat(&mut self, request: &SendHeartbeat) {
        if !request.known_partition_replicas.is_empty() {
            let report = LogNodeReport {
                map_version: request.known_map_version,
                stored_map_version: request.stored_map_version,
                partition_replicas: request.known_partition_replicas.clone(),
            };
            self.log_reports.insert(request.descriptor.address.clone(), report);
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

    /// Fails unless a majority of every partition of `map` has stored the current entry of `node`.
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
        Ok(())
    }

    /// The error is the reason to wait.
    pub fn list_addresses(&self) -> Result<Vec<String>, String> {
        let newest_version = self.log_reports.values().map(|report| report.map_version).max();
        let has_partition_majority = (self.log_reports.values())
            .filter(|report| Some(report.map_version) == newest_version)
            .any(|report| self.has_majority(&report.partition_replicas, 0));
        if !has_partition_majority
            || self.first_report_time.is_none_or(|time| time.elapsed() < COLLECTION_DURATION)
        {
            return Err(
                "a controller's disk is empty or corrupt, so the other nodes must confirm which \
                        controllers are current; start the log, storage and query nodes. If most log \
                        nodes have lost their disks, restart the controllers with --force-recovery"
                    .to_owned(),
            );
        }
        Ok(self.addresses.clone())
    }
}
