//! The state that a group's tasks share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use pagefork_types::{Error, ErrorCode, Result, error};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, SetOnce, mpsc, oneshot, watch};

use crate::{
    identity::{Identity, IdentityWriter},
    messages::{GetReplicaStatus, RemovalProof, ReplicaStatus, Statuses},
    node::Node,
    raft_types::{ReplicaId, get_address},
    replica::Replica,
};

const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

/// Asks the supervisor to replace the replica `replica_id`, and to return the new ID.
pub(crate) struct ResetRequest {
    pub replica_id: ReplicaId,
    pub proof: RemovalProof,
    pub responder: oneshot::Sender<ReplicaId>,
}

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
    /// The survivors that the previous process listed, if this one has no override.
    pub former_survivors: Vec<String>,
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
            is_healthy: replica.get_raft().is_ok() && self.node.is_healthy(),
            has_stalled_recently: self.node.wal.has_stalled_recently(),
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

/// The nodes outside a group that its leader must reach.
#[derive(Clone, Default)]
pub struct RequiredPeers {
    pub addresses: Vec<String>,
    /// Whether the leader's requests to any of them fail.
    pub has_failure: bool,
}

/// The peers that completed a round.
pub(crate) type RoundResult = Result<Arc<[ReplicaId]>>;

#[derive(Default)]
pub(crate) struct ReadRounds {
    /// The result of the round that has callers and has not started.
    pub next_round: Mutex<Option<Arc<SetOnce<RoundResult>>>>,
    pub round_requested: Notify,
}
