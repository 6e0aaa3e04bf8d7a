//! The types that `openraft` is instantiated with.

use std::fmt;

use bytes::Bytes;
use openraft::{EntryPayload, impls::leader_id_std, type_config::alias};
use pagefork_types::Timestamp;
use serde::{Deserialize, Serialize};

use crate::raft_runtime::RaftRuntime;

/// The random Raft ID of one incarnation of a member's data.
pub(crate) type ReplicaId = u64;

/// The payload of an entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CommandBatch {
    /// Lets the proposer recognize its entry.
    pub id: u64,
    pub time: Timestamp,
    /// An encoded `Vec<StateMachine::Command>`, or empty in the entry that marks a forced recovery.
    pub commands: Bytes,
}

impl CommandBatch {
    /// Returns the time of the forced recovery that this entry marks.
    pub fn get_recovery_time(&self) -> Option<Timestamp> {
        self.commands.is_empty().then_some(self.time)
    }
}

impl fmt::Display for CommandBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "batch of {} bytes", self.commands.len())
    }
}

openraft::declare_raft_types!(
    pub(crate) RaftTypes:
        D = CommandBatch,
        R = (),
        LeaderId = leader_id_std::LeaderId<u64, ReplicaId>,
        AsyncRuntime = RaftRuntime,
);

pub(crate) type Entry = alias::EntryOf<RaftTypes>;
pub(crate) type Payload = openraft::EntryPayload<CommandBatch, Membership>;
pub(crate) type LogId = alias::LogIdOf<RaftTypes>;
pub(crate) type Vote = alias::VoteOf<RaftTypes>;
pub(crate) type Membership = alias::MembershipOf<RaftTypes>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<RaftTypes>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<RaftTypes>;

pub(crate) fn create_log_id(term: u64, index: u64) -> LogId {
    LogId::new(alias::CommittedLeaderIdOf::<RaftTypes>::new(term), index)
}

/// Returns the approximate memory that `entry` occupies.
pub(crate) fn get_entry_size(entry: &Entry) -> usize {
    const OVERHEAD_BYTES: usize = 256;
    match &entry.payload {
        EntryPayload::Normal(batch) => OVERHEAD_BYTES + batch.commands.len(),
        _ => OVERHEAD_BYTES,
    }
}

/// Returns whether the voters that satisfy `predicate` are a majority of every voter set.
pub(crate) fn is_quorum(membership: &Membership, predicate: impl Fn(ReplicaId) -> bool) -> bool {
    membership.get_joint_config().iter().all(|voter_ids| {
        voter_ids.iter().filter(|id| predicate(**id)).count() > voter_ids.len() / 2
    })
}

pub(crate) fn get_address(membership: &Membership, replica_id: ReplicaId) -> Option<&str> {
    membership.get_node(&replica_id).map(|node| node.addr.as_str())
}
