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
    /// Each query node after the first that sends records to a busy partition adds this to the longest
    /// interval of their batches. It is divided by the log node's worker threads.
    pub batch_interval_per_sender: Duration,
    /// The rate from which a partition is busy.
    pub min_paced_records_per_second: u32,
    /// The node's capacity, by which the controller gives it partitions. `None` is the runtime's worker threads.
    pub worker_count: Option<usize>,
    /// Replaces a smaller measured delay of tasks. Only the simulator sets it, because its timers are never late.
    pub min_scheduling_delay: Duration,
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
            batch_interval_per_sender: Duration::from_millis(2),
            min_paced_records_per_second: 300,
            min_scheduling_delay: Duration::ZERO,
            worker_count: None,
            checks_invariants: false,
            get_rules_version: RulesVersion::from_cluster_version,
        }
    }
}
