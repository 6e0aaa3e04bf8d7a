//! The requests between the replicas of a group.

use std::collections::BTreeMap;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use pagefork_protocol::define_request;
use pagefork_types::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{
    generations::{CheckedResponse, Generations},
    history::MembershipHistory,
    identity::Origin,
    link_latency::LeaderEstimate,
    raft_types::{LogId, Membership, RaftTypes, ReplicaId, SnapshotMeta, Vote},
};

pub(crate) use pagefork_protocol::confirmation::{GetTerm, ReplicaKey};

/// The response includes the follower's wall clock, and whether it is low on disk space.
#[derive(Serialize, Deserialize)]
pub(crate) struct AppendEntries {
    pub target: ReplicaKey,
    pub generations: Generations,
    pub request: AppendEntriesRequest<RaftTypes>,
}
define_request!(500, AppendEntries => (CheckedResponse<AppendResponse>, Timestamp, bool));

/// The wire form of an `AppendResult`.
#[derive(Serialize, Deserialize)]
pub(crate) enum AppendResponse {
    Matched(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<RaftTypes>> for AppendResponse {
    fn from(result: AppendResult<RaftTypes>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendResponse> for AppendResult<RaftTypes> {
    fn from(response: AppendResponse) -> Self {
        match response {
            AppendResponse::Matched(log_id) => Ok(log_id),
            AppendResponse::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RequestVote {
    pub target: ReplicaKey,
    pub generations: Generations,
    pub request: VoteRequest<RaftTypes>,
    pub is_pre_vote: bool,
}
define_request!(501, RequestVote => CheckedResponse<VoteResponse<RaftTypes>>);

#[derive(Serialize, Deserialize)]
pub(crate) struct TransferLeadership {
    pub target: ReplicaKey,
    pub request: TransferLeaderRequest<RaftTypes>,
}
define_request!(502, TransferLeadership => TransferLeaderResponse<RaftTypes>);

/// Chunks are sent in order, and offset 0 starts a transfer.
#[derive(Serialize, Deserialize)]
pub(crate) struct SendSnapshotChunk {
    pub target: ReplicaKey,
    pub transfer_id: u64,
    pub offset: u64,
    pub bytes: Bytes,
    /// Present in the last chunk, whose response is present too.
    pub installation: Option<(Vote, Generations, SnapshotMeta)>,
}
define_request!(503, SendSnapshotChunk => Option<CheckedResponse<SnapshotResponse<RaftTypes>>>);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetReplicaStatus {
    pub group_id: u32,
    /// The sender's address if it leads the group. An old disk may name none of the current members.
    pub leader_address: Option<String>,
}
define_request!(505, GetReplicaStatus => ReplicaStatus);

/// Names the membership that a leader has confirmed before it allows a replica to be erased.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RemovalProof {
    pub history_id: Option<u64>,
    pub history: MembershipHistory,
    pub membership_log_id: Option<LogId>,
}

/// Discards the replica, and returns the ID of its empty successor.
#[derive(Serialize, Deserialize)]
pub(crate) struct ResetReplica {
    pub target: ReplicaKey,
    pub proof: RemovalProof,
    /// From a status that predates `proof`. Another value shows that a leader has added the replica since.
    pub expected_last_log_id: Option<LogId>,
}
define_request!(506, ResetReplica => ReplicaId);

/// Asks the leader whether a committed membership excludes the replica. That proves a removal only for
/// a replica that was in a membership before it asked.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckRemoval(pub ReplicaKey);
define_request!(507, CheckRemoval => Option<RemovalProof>);

/// Records the new generation of an unverified replica, and returns whether `target` has synced it.
#[derive(Serialize, Deserialize)]
pub(crate) struct RecordGeneration {
    pub target: ReplicaKey,
    pub replica_id: ReplicaId,
    pub generation: u64,
}
define_request!(508, RecordGeneration => bool);

/// Returns how many of `addresses` respond to the receiving node.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountReachablePeers {
    pub group_id: u32,
    pub addresses: Vec<String>,
}
define_request!(509, CountReachablePeers => usize);

/// Returns the wall clock of the replica's node.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetTime(pub ReplicaKey);
define_request!(520, GetTime => Timestamp);

/// Is answered once the replica's node has synced a write.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProbeDisk(pub ReplicaKey);
define_request!(521, ProbeDisk => ());

/// Returns what the receiver expects as leader, for those of the sender's groups that it could lead.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProbeLatency {
    pub group_ids: Vec<u32>,
}
define_request!(522, ProbeLatency => BTreeMap<u32, LeaderEstimate>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Trust {
    /// The replica remembers every vote and entry that it acknowledged.
    Verified,
    /// Nothing shows whether its disk is current, as after a reboot.
    Unverified,
    /// It is known to have lost synced data.
    Stale,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaStatus {
    pub replica_id: ReplicaId,
    pub format_version: u32,
    pub origin: Origin,
    pub history_id: Option<u64>,
    pub history: MembershipHistory,
    pub tombstone: Option<LogId>,
    pub trust: Trust,
    pub generations: Generations,
    pub term: u64,
    pub last_log_id: Option<LogId>,
    /// The last membership in the log, committed or not.
    pub membership: Option<Membership>,
    /// The members according to a source outside the group, or the reason why they are unknown.
    pub external_members: Result<Vec<String>, String>,
    pub is_leader: bool,
    /// Raft is running, and `Node::is_healthy` holds.
    pub is_healthy: bool,
    /// The WAL may stall again with its next batch.
    pub has_stalled_recently: bool,
    pub is_override_pending: bool,
    /// The node's wall clock.
    pub time: Timestamp,
}

/// The status of each address that responded.
pub(crate) type Statuses = BTreeMap<String, ReplicaStatus>;

#[cfg(test)]
mod tests {
    use pagefork_fuzz::fuzz_request;

    use super::*;

    #[test]
    fn fuzz_requests_and_responses() {
        fuzz_request::<AppendEntries>();
        fuzz_request::<RequestVote>();
        fuzz_request::<TransferLeadership>();
        fuzz_request::<SendSnapshotChunk>();
        fuzz_request::<GetTerm>();
        fuzz_request::<GetReplicaStatus>();
        fuzz_request::<ResetReplica>();
        fuzz_request::<CheckRemoval>();
        fuzz_request::<RecordGeneration>();
        fuzz_request::<CountReachablePeers>();
        fuzz_request::<GetTime>();
        fuzz_request::<ProbeLatency>();
    }
}
