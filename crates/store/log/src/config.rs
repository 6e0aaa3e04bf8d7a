//! The settings of a log node.

use std::{sync::Arc, time::Duration};

use pagefork_catalog::RulesVersion;
use pagefork_protocol::cluster_version::ClusterVersion;
use pagefork_protocol::retention::MAX_NEW_TIMELINES_PER_RESPONSE;
use pagefork_replication::ReplicationConfig;

#[derive(Clone)]
pub struct LogConfig {
    /// Adjusts the replication settings, for tests and for the operator's override.
    pub adjust_replication: Arc<dyn Fn(&mut ReplicationConfig) + Send + Sync>,
    /// A replica that makes no progress for this long stops holding back the backlog, and is later
    /// repaired from a peer.
    pub replica_stall_timeout: Duration,
    /// The repair of an idle segment waits while a storage node has this many of the partition's requested.
    pub max_requested_repairs: usize,
    /// The minimum time between two entries that confirm LSNs. A forced recovery replays the records
    /// that the survivor received during its last interval.
    pub confirmation_interval: Duration,
    /// The new timelines in one response to `GetRetention`, for all of its tenants together.
    pub max_new_timeline_count: usize,
    /// The node's capacity, by which the controller gives it partitions. `None` is the runtime's worker threads.
    pub worker_count: Option<usize>,
    /// Checks the catalog and its retention updates after each entry. Only the simulator sets it, because the
    /// check's time grows with the catalog. See journal/decisions/deleted-branches.md.
    pub checks_invariants: bool,
    /// Only tests replace it, to run a cluster version with earlier rules.
    pub get_rules_version: fn(ClusterVersion) -> RulesVersion,
}

impl Default for LogConfig {
    fn default() -> Self {
        Self {
            adjust_replication: Arc::new(|_| ()),
            replica_stall_timeout: Duration::from_secs(45),
            max_requested_repairs: 4096,
            confirmation_interval: Duration::from_millis(100),
            max_new_timeline_count: MAX_NEW_TIMELINES_PER_RESPONSE,
            worker_count: None,
            checks_invariants: false,
            get_rules_version: RulesVersion::from_cluster_version,
        }
    }
}
