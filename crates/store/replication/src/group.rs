//! A group's public handle, and the state that its tasks share.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use pagefork_protocol::confirmation::Confirmation;
use pagefork_types::{Error, ErrorCode, Result, Timestamp, error};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{mpsc, oneshot, watch};

use crate::{
    StateMachine,
    host::Node,
    identity::{Identity, IdentityWriter},
    messages::{GetReplicaStatus, RemovalProof, ReplicaStatus},
    proposals::Proposer,
    raft_types::{ReplicaId, get_address},
    reachability::RequiredPeers,
    reads::ReadRounds,
    replica::Replica,
};

const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

/// One replicated state machine.
///
/// After `NotLeader`, `Unavailable`, `StorageFull` or `TooLarge`, a command is certainly not applied.
/// Every other failure is `OutcomeUnknown`.
pub struct Group<S: StateMachine> {
    pub(crate) proposer: Arc<Proposer<S>>,
}

impl<S: StateMachine> Clone for Group<S> {
    fn clone(&self) -> Self {
        Self { proposer: self.proposer.clone() }
    }
}

impl<S: StateMachine> Group<S> {
    /// Queues `command` before it returns, so commands that are applied are applied in call order.
    /// The future resolves once this node has applied it. Dropping the future does not withdraw it.
    pub fn propose(
        &self,
        command: S::Command,
    ) -> impl Future<Output = Result<S::Output>> + Send + use<S> {
        let receiver = self.proposer.queue_command(command);
        async move { receiver?.await.map_err(|_| error!(OutcomeUnknown, "the node is shutting down"))? }
    }

    /// After success, the state machine reflects every command that was acknowledged before the call.
    pub async fn confirm_leadership(&self) -> Result<()> {
        self.proposer.group.confirm_leadership().await
    }

    /// Like [`Self::confirm_leadership`], but asks no other node if the caller's witnesses suffice.
    pub async fn confirm_with_witnesses(&self, witness_ids: &[u64]) -> Result<Confirmation> {
        self.proposer.group.confirm_with_witnesses(witness_ids).await
    }

    /// Reports this node's belief without asking any other.
    pub fn check_leadership(&self) -> Result<()> {
        self.proposer.group.get_leader_term().map(drop)
    }

    /// Holds the term while this node is leader, has applied its first entry and hears from a quorum.
    /// A term has one leader, and the same term can return after `None`.
    pub fn subscribe_to_leadership(&self) -> watch::Receiver<Option<u64>> {
        self.proposer.group.leadership.subscribe()
    }

    /// Makes this node, while it leads, hand the group to a voter that reaches more of `peers`, and not
    /// to a preferred member that reaches fewer.
    pub fn set_required_peers(&self, peers: RequiredPeers) {
        *self.proposer.group.required_peers.lock() = peers;
    }

    /// Returns a time that has passed, unless a majority's wall clocks are wrong. It is zero while the
    /// node knows too few of them.
    pub fn get_quorum_time(&self) -> Timestamp {
        self.proposer.group.get_time_bounds().earliest
    }

    /// Returns a time between the call and its return, as for an entry. Waits, or fails with `Unavailable`,
    /// while the clocks disagree.
    pub async fn wait_for_current_time(&self) -> Result<Timestamp> {
        self.proposer.group.wait_for_entry_time().await
    }

    /// Returns the addresses of the voters that this node knows of, sorted. They differ from the
    /// group's member list until the group has converged on it.
    pub fn list_voters(&self) -> Vec<String> {
        let replica = self.proposer.group.get_replica().ok();
        let Some(membership) = replica.and_then(|replica| replica.get_active_membership()) else {
            return Vec::new();
        };
        let get_voter_address = |id| Some(get_address(membership.membership(), id)?.to_owned());
        let mut addresses: Vec<_> = membership.voter_ids().filter_map(get_voter_address).collect();
        addresses.sort();
        addresses
    }
}

/// Asks the supervisor to replace the replica `replica_id`, and to return the new ID.
pub(crate) struct ResetRequest {
    pub replica_id: ReplicaId,
    pub proof: RemovalProof,
    pub responder: oneshot::Sender<ReplicaId>,
}

/// The status of each address that responded.
pub(crate) type Statuses = BTreeMap<String, ReplicaStatus>;

pub(crate) struct GroupState {
    pub node: Arc<Node>,
    pub id: u32,
    pub format_version: u32,
    pub members: watch::Receiver<Vec<String>>,
    /// Absent while a replica is loaded or stopped.
    pub replica: RwLock<Option<Arc<Replica>>>,
    pub leadership: watch::Sender<Option<u64>>,
    /// The leader that last asked for this node's status.
    pub leader_hint: RwLock<Option<String>>,
    pub required_peers: Mutex<RequiredPeers>,
    pub read_rounds: ReadRounds,
    pub reset_requests: mpsc::Sender<ResetRequest>,
    pub identity_writer: IdentityWriter,
    /// The operator override is set and undecided, so this process has not run Raft for the group.
    pub is_override_pending: AtomicBool,
}

impl GroupState {
    pub fn get_replica(&self) -> Result<Arc<Replica>> {
        self.replica.read().clone().ok_or_else(|| {
            error!(Unavailable, "node {} is loading group {}", self.node.config.address, self.id)
        })
    }

    pub fn list_members(&self) -> Vec<String> {
        self.members.borrow().clone()
    }

    pub fn get_leader_term(&self) -> Result<u64> {
        let term = *self.leadership.borrow();
        term.ok_or_else(|| self.create_not_leader_error())
    }

    pub fn set_leader_term(&self, term: Option<u64>) {
        if self.leadership.send_if_modified(|current| std::mem::replace(current, term) != term) {
            tracing::info!(
                group_id = self.id,
                ?term,
                is_leader = term.is_some(),
                "leadership changed"
            );
        }
    }

    pub fn create_not_leader_error(&self) -> Error {
        let (address, group_id) = (&self.node.config.address, self.id);
        let replica = self.get_replica().ok();
        let message = match replica.and_then(|replica| replica.wait_reason.lock().clone()) {
            Some(reason) => format!("node {address} waits to rejoin group {group_id}: {reason}"),
            None => format!("node {address} does not lead group {group_id}"),
        };
        Error::new(ErrorCode::NotLeader { leader_address: self.find_leader_address() }, message)
    }

    fn find_leader_address(&self) -> Option<String> {
        let replica = self.get_replica().ok()?;
        let metrics = replica.get_raft().ok()?.server_metrics();
        let metrics = metrics.borrow_watched();
        let leader_id = metrics.current_leader.filter(|id| *id != replica.id)?;
        get_address(metrics.membership_config.membership(), leader_id).map(str::to_owned)
    }

    /// Durably replaces the identity of a replica that keeps its ID.
    pub async fn update_identity(&self, replica: &Replica, update: impl FnOnce(&mut Identity)) {
        let mut identity = replica.get_identity();
        update(&mut identity);
        self.identity_writer.write_identity(&self.node, self.id, &identity).await;
        *replica.identity.lock() = identity;
    }

    pub fn get_status(&self) -> Result<ReplicaStatus> {
        let replica = self.get_replica()?;
        let Identity { origin, history_id, tombstone, .. } = replica.get_identity();
        Ok(ReplicaStatus {
            replica_id: replica.id,
            format_version: self.format_version,
            origin,
            history_id,
            history: replica.compute_history(),
            tombstone,
            // Trust is read first: the log that justifies it is then visible too.
            trust: replica.get_trust(),
            generations: replica.log.get_generations(),
            last_log_id: replica.log.get_last_log_id(),
            term: replica.log.get_term(),
            membership: replica.find_membership(),
            external_members: (self.node.member_source.read().as_ref())
                .map_or_else(|| Ok(self.list_members()), |list_members| list_members()),
            is_leader: self.leadership.borrow().is_some(),
            is_healthy: replica.get_raft().is_ok()
                && self.node.wal.check_writable().is_ok()
                && !self.node.wal.is_stalled()
                && !self.node.is_space_low()
                && !self.node.is_stopping.load(Ordering::Relaxed),
            is_override_pending: self.is_override_pending.load(Ordering::Relaxed),
            time: self.node.environment.clock.get_time(),
        })
    }

    /// Asks every address at once. A node with another format version counts as unreachable.
    pub async fn collect_statuses(&self, addresses: impl IntoIterator<Item = String>) -> Statuses {
        let leader_address = self.leadership.borrow().map(|_| self.node.config.address.clone());
        let request = &GetReplicaStatus { group_id: self.id, leader_address };
        let responses = join_all(addresses.into_iter().map(|address| async move {
            let status = match address == self.node.config.address {
                true => self.get_status().ok()?,
                false => {
                    self.node.control_rpc.call(&address, request, STATUS_TIMEOUT).await.ok()?
                }
            };
            if status.format_version != self.format_version {
                let (actual, expected) = (status.format_version, self.format_version);
                tracing::warn!(address, actual, expected, "a member has another format version");
                return None;
            }
            Some((address, status))
        }));
        responses.await.into_iter().flatten().collect()
    }
}
