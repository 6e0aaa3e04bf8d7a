use std::{path::PathBuf, time::Duration};

use pagefork_types::{Result, error};

const MIB: u64 = 1024 * 1024;

#[derive(Clone, Debug)]
pub struct ReplicationConfig {
    /// This node's address, as it appears in member lists.
    pub address: String,
    /// Holds the WAL and the snapshots. Only one process may use it at a time.
    pub directory: PathBuf,
    /// Holds the high-water mark that reveals a restored copy of `directory`. It must be outside
    /// `directory`, survive the process, and be empty after a reboot, as a tmpfs is.
    pub high_water_mark_directory: PathBuf,
    /// The operator override, with the addresses of all surviving nodes, or none if every member
    /// responds. A group whose survivors cannot elect a leader continues from their longest log. It is
    /// off because it loses the commits that only the other members hold; see journal/decisions/forced-recovery.md.
    pub force_recovery: Option<Vec<String>>,
    pub heartbeat_interval: Duration,
    /// A follower campaigns after a silence of `max_election_timeout` plus a random duration between
    /// the two timeouts. A leader refuses proposals after `max_election_timeout` without a quorum.
    pub min_election_timeout: Duration,
    pub max_election_timeout: Duration,
    pub wal_segment_bytes: u64,
    /// The WAL keeps this many recent bytes, or three times the size of all snapshots if that is
    /// more. A follower that lags by less needs no snapshot.
    pub min_wal_retention_bytes: u64,
    /// The time between the two steps of an erasure. Deletions within it share the next erasure, and a
    /// follower that lags by less needs no snapshot.
    pub erasure_delay: Duration,
    /// With less free space on the volume, commands that do not free space are refused.
    pub min_free_disk_bytes: u64,
    /// The pause between two verifications of the WAL, the snapshots and the identity files.
    pub scrub_interval: Duration,
    /// The memory for synced entries of all groups. Older entries are read from the WAL.
    pub entry_cache_bytes: usize,
    /// The limit on one group's commands that wait to be put in an entry.
    pub max_queued_proposal_bytes: usize,
    /// While this many entries of a group are uncommitted, commands wait until they fill an entry.
    pub max_partial_entries_in_flight: usize,
}

impl ReplicationConfig {
    pub fn new(address: impl Into<String>, directory: impl Into<PathBuf>) -> Self {
        Self {
            address: address.into(),
            directory: directory.into(),
            high_water_mark_directory: PathBuf::from("/dev/shm"),
            force_recovery: None,
            heartbeat_interval: Duration::from_millis(100),
            min_election_timeout: Duration::from_millis(175),
            max_election_timeout: Duration::from_millis(300),
            wal_segment_bytes: 16 * MIB,
            min_wal_retention_bytes: 128 * MIB,
            erasure_delay: Duration::from_secs(20),
            min_free_disk_bytes: 64 * MIB,
            scrub_interval: Duration::from_secs(600),
            entry_cache_bytes: 32 * MIB as usize,
            max_queued_proposal_bytes: 64 * MIB as usize,
            max_partial_entries_in_flight: 2,
        }
    }

    pub(crate) fn get_named_survivors(&self) -> &[String] {
        self.force_recovery.as_deref().unwrap_or_default()
    }

    pub(crate) fn create_raft_config(&self) -> Result<openraft::Config> {
        let heartbeat_interval = self.heartbeat_interval.as_millis() as u64;
        openraft::Config {
            heartbeat_interval,
            heartbeat_min_interval: Some(heartbeat_interval / 2),
            election_timeout_min: self.min_election_timeout.as_millis() as u64,
            election_timeout_max: self.max_election_timeout.as_millis() as u64,
            // `supervisor` triggers the heartbeats of all groups at the same instants.
            enable_tick: false,
            enable_pre_vote: Some(true),
            // `admission` enables elections once the replica is known to be complete.
            enable_elect: false,
            enable_leader_restore: Some(false),
            // A replica that `admission` fenced may have less than it once acknowledged.
            allow_log_reversion: Some(true),
            // No follower applies an entry before the leader does, which `reads` depends on.
            enable_relaxed_read: Some(true),
            // `convergence` transfers leadership, and `compaction` takes snapshots and purges.
            removed_leader_step_down: openraft::StepDownPolicy::Never,
            snapshot_policy: openraft::SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            backoff: Some("20ms 40ms 80ms ..160ms".to_owned()),
            ..Default::default()
        }
        .validate()
        .map_err(|cause| error!(InvalidArgument, "invalid replication timeouts: {cause}"))
    }
}
