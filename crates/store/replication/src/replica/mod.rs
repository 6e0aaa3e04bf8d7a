//! One run of a group's replica on this node, from loading its data until Raft stops.

mod follower_pacing;
mod generation_checks;
mod network;
mod state_machine_adapter;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use openraft::{Instant, LogIdOptionExt, async_runtime::WatchReceiver};
use pagefork_types::{Error, Result, ensure, error};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{SetOnce, watch};

use crate::{
    history::{DIVERGENCE_ADVICE, MembershipHistory},
    identity::{Identity, Origin},
    log_store::LogStore,
    low_space_peers::LowSpacePeers,
    messages::{RemovalProof, ReplicaKey, Trust},
    node::Node,
    peer_clocks::{ClockSource, ClockStepDetector, PeerClocks},
    raft_runtime::RANDOM_SOURCE,
    raft_types::{
        Entry, LogId, Membership, Payload, RaftTypes, ReplicaId, SnapshotMeta, StoredMembership,
        Vote,
    },
    replica::{
        follower_pacing::FollowerPacing, generation_checks::TermGenerations,
        network::NetworkFactory, state_machine_adapter::StateMachineAdapter,
    },
    snapshot_store::{PartialSnapshot, SnapshotContent, SnapshotStore},
    state_machine::{Application, ApplicationHandle},
};

pub(crate) type Raft = openraft::Raft<RaftTypes, StateMachineAdapter>;

/// What outlives a run, until the replica is discarded.
#[derive(Clone)]
pub(crate) struct ReplicaStorage {
    pub identity: Identity,
    pub log: Arc<LogStore>,
    pub snapshots: Arc<SnapshotStore>,
}

pub(crate) struct Replica {
    pub node: Arc<Node>,
    pub group_id: u32,
    pub id: ReplicaId,
    pub identity: Mutex<Identity>,
    /// This run only waits for a leader to replace it.
    pub is_unreadable: AtomicBool,
    pub log: Arc<LogStore>,
    pub snapshots: Arc<SnapshotStore>,
    pub application: Arc<ApplicationHandle>,
    /// The history of the applied entries, and their count. Its lock precedes the log's.
    pub applied_history: Mutex<(MembershipHistory, u64)>,
    pub peer_clocks: PeerClocks,
    pub clock_source: Mutex<ClockSource>,
    pub clock_step_detector: Mutex<ClockStepDetector>,
    pub low_space_peers: LowSpacePeers,
    pub follower_pacing: FollowerPacing,
    /// The replica votes for no candidate whose log ends before this entry. See `admission`.
    pub fence: Mutex<Option<LogId>>,
    pub term_generations: Mutex<TermGenerations>,
    /// Set when a peer knows a higher generation of this replica than its disk does.
    pub superseding_generation: SetOnce<u64>,
    /// The index up to which a purge is pending, and the time of its request.
    pub pending_purge: Mutex<Option<(u64, tokio::time::Instant)>>,
    /// Each change fails the appends in flight to these followers.
    pub cancelled_followers: watch::Sender<Vec<ReplicaId>>,
    /// Why the replica cannot start Raft yet.
    pub wait_reason: Mutex<Option<String>>,
    /// The snapshot that is being received, and its transfer ID.
    pub incoming_snapshot: tokio::sync::Mutex<Option<(u64, PartialSnapshot)>>,
    raft: RwLock<Option<Raft>>,
    /// The latest term whose first entry is applied.
    applied_term: AtomicU64,
    /// `StateMachine::get_transient_bytes` of the last snapshot.
    snapshot_transient_bytes: AtomicU64,
}

pub(crate) fn convert_raft_error(cause: impl std::fmt::Display) -> Error {
    error!(Unavailable, "{cause}")
}

impl Replica {
    pub fn new(
        node: Arc<Node>,
        group_id: u32,
        storage: ReplicaStorage,
        application: Arc<dyn Application>,
    ) -> Arc<Self> {
        Arc::new(Self {
            clock_step_detector: ClockStepDetector::new(node.environment.clock.get_time()).into(),
            node,
            group_id,
            id: storage.identity.replica_id,
            identity: Mutex::new(storage.identity),
            is_unreadable: AtomicBool::new(false),
            log: storage.log,
            snapshots: storage.snapshots,
            application: ApplicationHandle::new(application),
            applied_history: Mutex::default(),
            peer_clocks: PeerClocks::default(),
            clock_source: Mutex::default(),
            low_space_peers: LowSpacePeers::default(),
            follower_pacing: FollowerPacing::default(),
            fence: Mutex::default(),
            term_generations: Mutex::default(),
            superseding_generation: SetOnce::new(),
            pending_purge: Mutex::default(),
            cancelled_followers: watch::Sender::default(),
            wait_reason: Mutex::default(),
            incoming_snapshot: tokio::sync::Mutex::default(),
            raft: RwLock::default(),
            applied_term: AtomicU64::new(0),
            snapshot_transient_bytes: AtomicU64::new(0),
        })
    }

    pub fn get_key(&self) -> ReplicaKey {
        ReplicaKey { group_id: self.group_id, replica_id: self.id }
    }

    pub fn get_identity(&self) -> Identity {
        self.identity.lock().clone()
    }

    pub fn get_trust(&self) -> Trust {
        let identity = self.identity.lock();
        if identity.is_stale || self.is_unreadable.load(Ordering::Relaxed) {
            Trust::Stale
        } else if identity.verified_boot_token == self.node.wal.boot_token {
            Trust::Verified
        } else {
            Trust::Unverified
        }
    }

    /// Returns whether `history_id` and this replica's are both known, and differ.
    pub fn is_other_history(&self, history_id: Option<u64>) -> bool {
        self.identity.lock().history_id.zip(history_id).is_some_and(|(own, other)| own != other)
    }

    pub fn record_applied_entry(&self, entry: &Entry) {
        let (history, entry_count) = &mut *self.applied_history.lock();
        *entry_count = entry.log_id.index + 1;
        if let Payload::Membership(membership) = &entry.payload {
            history.add_membership(entry.log_id.index, membership);
        } else if let Payload::Normal(batch) = &entry.payload
            && let Some(time) = batch.get_recovery_time()
        {
            history.add_recovery(time);
        }
    }

    /// Returns the history of the whole log, committed or not.
    pub fn compute_history(&self) -> MembershipHistory {
        let (applied_history, entry_count) = &*self.applied_history.lock();
        let mut history = applied_history.clone();
        self.log.extend_history(&mut history, *entry_count);
        history
    }

    /// Fails if erasing this replica would drop entries of another history than that of `proof`.
    pub fn check_removal_proof(&self, proof: &RemovalProof) -> Result<()> {
        ensure!(
            !self.is_other_history(proof.history_id) || self.log.get_last_log_id().is_none(),
            InvalidArgument,
            "node {} holds data of another founding of group {}, and keeps it; if that data is \
             obsolete, start the node on an empty directory",
            self.node.config.address,
            self.group_id
        );
        ensure!(
            !proof.history.lacks_voter_of(&self.compute_history()),
            InvalidArgument,
            "node {} holds commits of group {} that its leader lacks, and keeps them; {DIVERGENCE_ADVICE}",
            self.node.config.address,
            self.group_id
        );
        Ok(())
    }

    pub fn get_raft(&self) -> Result<Raft> {
        self.raft.read().clone().ok_or_else(|| {
            let (address, group_id) = (&self.node.config.address, self.group_id);
            error!(Unavailable, "node {address} is not yet an active replica of group {group_id}")
        })
    }

    /// Returns the running instance's last membership, committed or not.
    pub fn get_active_membership(&self) -> Option<Arc<StoredMembership>> {
        let raft = self.raft.read();
        Some(raft.as_ref()?.server_metrics().borrow_watched().membership_config.clone())
    }

    /// Returns the last membership, whether or not Raft is running.
    pub fn find_membership(&self) -> Option<Membership> {
        let membership = match self.get_active_membership() {
            Some(membership) => membership.membership().clone(),
            None => (self.log.find_last_membership()).or_else(|| {
                Some(self.snapshots.get_current()?.meta.last_membership.membership().clone())
            })?,
        };
        membership.nodes().next().is_some().then_some(membership.clone())
    }

    pub fn get_founding_membership(&self) -> Option<Membership> {
        match &self.identity.lock().origin {
            Origin::Founder(membership) => Some(membership.clone()),
            _ => None,
        }
    }

    pub fn set_applied_term(&self, term: u64) {
        self.applied_term.store(term, Ordering::Release);
        self.log.term_changed.notify_one();
    }

    /// Fails while this replica must neither request nor grant a pre-vote. If syncs take about as long as
    /// the election timeout, each election would otherwise be replaced before its votes are stored.
    pub fn check_pre_vote_allowed(&self) -> Result<()> {
        let term = self.log.get_term();
        let is_election_complete = self.applied_term.load(Ordering::Acquire) >= term;
        ensure!(
            is_election_complete || !self.log.is_election_sync_pending(),
            Unavailable,
            "the election of term={term} may be waiting for slow disks on replica_id={}",
            self.id
        );
        Ok(())
    }

    /// Returns whether this replica was elected in `term` and has not voted since.
    pub fn is_elected_in(&self, term: u64) -> bool {
        self.log.get_vote() == Some(Vote::new_committed(term, self.id))
    }

    /// Returns the term if this replica is leader, has applied its first entry, and has heard from a
    /// quorum too recently for another leader to be elected.
    pub fn get_leader_term(&self, raft: &Raft) -> Option<u64> {
        let term = self.applied_term.load(Ordering::Acquire);
        let config = &self.node.config;
        let timeout = config.min_election_timeout + config.max_election_timeout;
        (self.has_heard_from_quorum(raft, timeout) && self.is_elected_in(term)).then_some(term)
    }

    /// Returns whether a quorum has responded recently enough for `raft` to accept proposals.
    pub fn has_leader_lease(&self, raft: &Raft) -> bool {
        self.has_heard_from_quorum(raft, self.node.config.max_election_timeout)
    }

    fn has_heard_from_quorum(&self, raft: &Raft, timeout: Duration) -> bool {
        let metrics = raft.metrics();
        let metrics = metrics.borrow_watched();
        metrics.state.is_leader()
            && (metrics.membership_config.voter_ids().eq([self.id])
                || metrics.last_quorum_acked.is_some_and(|time| time.elapsed() < timeout))
    }

    /// Restores the initial state if `content` is `None`.
    pub async fn restore_application(&self, content: Option<SnapshotContent>) -> Result<()> {
        *self.applied_history.lock() = (content.as_ref())
            .map(|content| (content.history.clone(), content.meta.last_log_id.next_index()))
            .unwrap_or_default();
        let handle = self.application.clone();
        let restore = move || {
            handle.with_application(|application| application.restore_state(content.as_ref()))
        };
        self.node.environment.run_blocking(restore).await?;
        self.record_snapshot_transient_bytes();
        Ok(())
    }

    fn get_transient_bytes(&self) -> u64 {
        self.application.with_application(|it| Ok(it.get_transient_bytes())).unwrap_or_default()
    }

    pub fn record_snapshot_transient_bytes(&self) {
        self.snapshot_transient_bytes.store(self.get_transient_bytes(), Ordering::Relaxed);
    }

    /// Returns the size of the last snapshot without its transient state.
    pub fn estimate_permanent_bytes(&self) -> u64 {
        let length = self.snapshots.get_current().map_or(0, |snapshot| snapshot.length);
        length.saturating_sub(self.snapshot_transient_bytes.load(Ordering::Relaxed))
    }

    /// Returns whether a new snapshot would be smaller by half, and by at least a WAL segment.
    pub fn has_oversized_snapshot(&self) -> bool {
        let length = self.snapshots.get_current().map_or(0, |snapshot| snapshot.length);
        let min_saved_bytes = self.node.config.wal_segment_bytes.max(length / 2);
        let snapshot_bytes = self.snapshot_transient_bytes.load(Ordering::Relaxed);
        (snapshot_bytes.checked_sub(min_saved_bytes))
            .is_some_and(|max_bytes| self.get_transient_bytes() <= max_bytes)
    }

    /// Applies the committed entries after `applied`, and starts Raft with elections disabled.
    pub async fn start_raft(self: &Arc<Self>, applied: SnapshotMeta) -> Result<Raft> {
        // `openraft` takes the log that it starts with as durable, but an earlier run's writes may be queued.
        self.node.wal.flush().await;
        let adapter = StateMachineAdapter { replica: self.clone(), applied };
        let (config, network) = (self.node.raft_config.clone(), NetworkFactory(self.clone()));
        let start = Box::pin(Raft::new(self.id, config, network, self.log.clone(), adapter));
        let random_source = self.node.environment.random.clone();
        let raft = RANDOM_SOURCE.scope(random_source, start).await.map_err(convert_raft_error)?;
        *self.raft.write() = Some(raft.clone());
        Ok(raft)
    }

    /// Afterwards this run touches neither the log nor the application.
    pub async fn stop(&self) -> ReplicaStorage {
        let raft = self.raft.write().take();
        if let Some(raft) = raft
            && let Err(error) = raft.shutdown().await
        {
            tracing::debug!(%error, "Raft had already failed");
        }
        let handle = self.application.clone();
        self.node.environment.run_blocking(move || handle.close()).await;
        self.incoming_snapshot.lock().await.take();
        let (log, snapshots) = (self.log.clone(), self.snapshots.clone());
        ReplicaStorage { identity: self.get_identity(), log, snapshots }
    }
}
