//! A node's WAL, configuration and connections.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use pagefork_platform::Environment;
use pagefork_rpc::RpcClient;
use pagefork_types::Result;
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

use crate::{ReplicationConfig, link_latency::Link, slow_period::SlowPeriod, wal::Wal};

type MemberSource = Box<dyn Fn() -> Result<Vec<String>, String> + Send + Sync>;
/// Takes a group ID. The error is the reason not to found that group yet.
type FoundingCheck = Box<dyn Fn(u32) -> Result<(), String> + Send + Sync>;

/// What the groups of a node share.
pub(crate) struct Node {
    pub environment: Environment,
    pub config: ReplicationConfig,
    pub raft_config: Arc<openraft::Config>,
    pub wal: Arc<Wal>,
    /// Separate connections, so that entries and snapshots never delay heartbeats, votes and reads.
    pub control_rpc: RpcClient,
    pub append_rpc: RpcClient,
    pub snapshot_rpc: RpcClient,
    /// A link that drops large packets stalls the connection of a ping, which must not delay heartbeats or votes.
    pub ping_rpc: RpcClient,
    /// Only one encoded snapshot is in memory at a time.
    pub snapshot_build_lock: tokio::sync::Mutex<()>,
    /// Present while the disk is low on space.
    pub low_space_start_time: Mutex<Option<Instant>>,
    /// The links to the other voters of this node's groups, by address.
    pub links: Mutex<BTreeMap<String, Link>>,
    pub slow_period: SlowPeriod,
    pub is_stopping: AtomicBool,
    pub max_voter_count: AtomicUsize,
    pub member_source: RwLock<Option<MemberSource>>,
    pub founding_check: RwLock<FoundingCheck>,
    pub start_time: Instant,
}

impl Node {
    /// Returns whether the WAL is writable and not stalled, the disk is not low on space, and the node is not stopping.
    pub fn is_healthy(&self) -> bool {
        self.wal.check_writable().is_ok()
            && !self.wal.is_stalled()
            && !self.is_space_low()
            && !self.is_stopping.load(Ordering::Relaxed)
    }

    /// Returns the next multiple of `interval` since the start. Groups that wake together share their
    /// context switches and their writes to a peer.
    pub fn get_next_tick(&self, interval: Duration) -> Instant {
        let tick_count = self.start_time.elapsed().as_nanos() / interval.as_nanos() + 1;
        self.start_time + Duration::from_nanos_u128(tick_count * interval.as_nanos())
    }
}
