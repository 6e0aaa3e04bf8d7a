//! Numbers the runs of a replica that can have forgotten something. See journal/decisions/replica-generations.md.
//!
//! Invariants:
//! - An unverified voter answers no Raft request before every voter, or a verified quorum, has recorded its
//!   new generation, and those that have synced it form a quorum with it.
//! - A replica answers no Raft request, and confirms no read, of a leader that knows less of a generation
//!   than it does.

use std::collections::BTreeMap;

use pagefork_types::Result;
use serde::{Deserialize, Serialize};

use crate::raft_types::ReplicaId;

/// The highest known generation of each replica. A replica starts with generation 0.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Generations(BTreeMap<ReplicaId, u64>);

/// A response, or the generations for which the request was refused.
pub(crate) type CheckedResponse<T> = Result<T, Generations>;

impl Generations {
    pub fn get_generation(&self, replica_id: ReplicaId) -> u64 {
        self.0.get(&replica_id).copied().unwrap_or_default()
    }

    /// Returns whether no generation in `other` is higher.
    pub fn covers_all(&self, other: &Self) -> bool {
        other.0.iter().all(|(&id, &generation)| self.get_generation(id) >= generation)
    }

    /// Replica IDs are random, so the results for different generations differ.
    pub fn compute_checksum(&self) -> u64 {
        let products = self.0.iter().map(|(id, generation)| id.wrapping_mul(*generation));
        products.fold(0, u64::wrapping_add)
    }

    pub fn merge_from(&mut self, other: &Self) {
        for (&replica_id, &generation) in &other.0 {
            self.0.insert(replica_id, generation.max(self.get_generation(replica_id)));
        }
    }
}

impl FromIterator<(ReplicaId, u64)> for Generations {
    fn from_iter<I: IntoIterator<Item = (ReplicaId, u64)>>(pairs: I) -> Self {
        Self(pairs.into_iter().collect())
    }
}
