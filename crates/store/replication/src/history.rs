//! Detects two histories of one founding, as when removed members have revived the group from old disks.
//!
//! Invariant: a replica becomes a voter only after its addition is committed. Within one history, the log
//! of a confirmed leader therefore has the addition of every other log's voters, and of any two logs, one
//! has those of the other's voters. See journal/bugs/replication/former-log-nodes-revive-controllers.md.

use std::collections::BTreeMap;

use openraft::LogIdOptionExt;
use pagefork_types::Timestamp;
use serde::{Deserialize, Serialize};

use crate::raft_types::{Membership, ReplicaId, SnapshotMeta};

pub(crate) const DIVERGENCE_ADVICE: &str = "old disks have revived the group; stop the removed \
    nodes, and empty the directories of the members whose data is obsolete";
const MAX_REPLICA_COUNT: usize = 256;

/// A summary of a log's memberships and forced recoveries. Snapshots store it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MembershipHistory {
    /// The index of the entry that added each replica, or a lower one if that is unknown.
    addition_indexes: BTreeMap<ReplicaId, u64>,
    /// `addition_indexes` has every addition from this index on.
    first_complete_index: u64,
    /// The voters of the last membership.
    voter_ids: Vec<ReplicaId>,
    last_recovery_time: Option<Timestamp>,
}

impl MembershipHistory {
    /// Returns what a snapshot without a stored history shows.
    pub fn from_snapshot_meta(meta: &SnapshotMeta) -> Self {
        let first_complete_index = meta.last_log_id.index().map_or(0, |it| it.saturating_add(1));
        let mut history = Self { first_complete_index, ..Self::default() };
        history.add_membership(0, meta.last_membership.membership());
        history
    }

    pub fn add_membership(&mut self, index: u64, membership: &Membership) {
        self.voter_ids = membership.voter_ids().collect();
        for (&replica_id, _) in membership.nodes() {
            self.addition_indexes.entry(replica_id).or_insert(index);
        }
        while self.addition_indexes.len() > MAX_REPLICA_COUNT
            && let Some((&replica_id, &addition_index)) = (self.addition_indexes.iter())
                .filter(|(id, _)| membership.get_node(id).is_none())
                .min_by_key(|(_, index)| **index)
        {
            self.addition_indexes.remove(&replica_id);
            self.first_complete_index = self.first_complete_index.max(addition_index + 1);
        }
    }

    pub fn add_recovery(&mut self, time: Timestamp) {
        self.last_recovery_time = Some(time);
    }

    /// Returns whether this log lacks the addition of a voter of `other`, and has no later forced recovery,
    /// by which the operator would have accepted that loss.
    pub fn lacks_voter_of(&self, other: &Self) -> bool {
        let is_missing = |replica_id| {
            !self.addition_indexes.contains_key(replica_id)
                && other.addition_indexes.get(replica_id) >= Some(&self.first_complete_index)
        };
        self.last_recovery_time <= other.last_recovery_time
            && other.voter_ids.iter().any(is_missing)
    }

    /// Returns whether each log lacks a committed entry of the other.
    pub fn has_diverged_from(&self, other: &Self) -> bool {
        self.lacks_voter_of(other) && other.lacks_voter_of(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        admission::create_membership,
        raft_types::{StoredMembership, create_log_id},
    };

    fn create_voters(replica_ids: [ReplicaId; 3]) -> Membership {
        create_membership(replica_ids.into_iter().map(|id| (id, "node")))
    }

    fn extend_history(base: &MembershipHistory, index: u64, ids: [u64; 3]) -> MembershipHistory {
        let mut history = base.clone();
        history.add_membership(index, &create_voters(ids));
        history
    }

    #[test]
    fn distinguish_divergence_from_lag_and_forced_recovery() {
        let founding = extend_history(&MembershipHistory::default(), 0, [1, 2, 3]);
        let current = extend_history(&founding, 5, [1, 4, 5]);
        let mut revived = extend_history(&founding, 900, [1, 2, 6]);
        assert!(!current.lacks_voter_of(&founding) && !founding.has_diverged_from(&current));
        assert!(revived.has_diverged_from(&current));
        revived.add_recovery(Timestamp(1));
        assert!(!revived.lacks_voter_of(&current) && current.lacks_voter_of(&revived));
    }

    #[test]
    fn ignore_voters_that_precede_the_retained_additions() {
        let founding = extend_history(&MembershipHistory::default(), 0, [1, 2, 3]);
        let removed = extend_history(&founding, 5, [1, 2, 4]);
        let current =
            (10..1000).fold(removed.clone(), |base, id| extend_history(&base, id, [1, 2, id]));
        assert_eq!(current.addition_indexes.len(), MAX_REPLICA_COUNT);
        assert!(!current.lacks_voter_of(&removed));

        let last_log_id = Some(create_log_id(1, 9));
        let last_membership = StoredMembership::new(last_log_id, create_voters([1, 2, 7]));
        let meta = SnapshotMeta { last_log_id, last_membership };
        let upgraded = MembershipHistory::from_snapshot_meta(&meta);
        assert!(!upgraded.lacks_voter_of(&removed) && upgraded.lacks_voter_of(&current));
    }
}
