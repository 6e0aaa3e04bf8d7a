//! The controllers according to the cluster maps of the other nodes.
//!
//! One old disk and one empty disk can make former controllers look like the current ones. Only the
//! other nodes then know of their successors.

use std::time::Duration;

use pagefork_protocol::cluster::{NodeRole, SendHeartbeat};
use tokio::time::Instant;

/// A running node tries each of its controllers more often than this while it finds no leader.
const COLLECTION_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct ReportedMembers {
    first_report_time: Option<Instant>,
    /// The version of the newest map, from which `addresses` come.
    map_version: u64,
    addresses: Vec<String>,
}

impl ReportedMembers {
    pub fn record_heartbeat(&mut self, request: &SendHeartbeat) {
        if request.descriptor.role != NodeRole::Controller
            && request.known_map_version > self.map_version
        {
            self.first_report_time.get_or_insert_with(Instant::now);
            self.map_version = request.known_map_version;
            self.addresses = request.known_controllers.clone();
        }
    }

    /// The error is the reason to wait.
    pub fn list_addresses(&self) -> Result<Vec<String>, String> {
        if self.first_report_time.is_none_or(|time| time.elapsed() < COLLECTION_DURATION) {
            return Err(
                "a controller's disk is empty or corrupt, so the other nodes must confirm which \
                        controllers are current; start the log, storage and query nodes"
                    .to_owned(),
            );
        }
        Ok(self.addresses.clone())
    }
}
