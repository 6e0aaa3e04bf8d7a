//! Confirms a leader in the round trip of the request that it answers, without trusting clocks.
//!
//! A client asks some *confirming followers* for their terms while it sends its request to the leader.
//! If they and the leader are a quorum, and none has a later term, then no other leader had been elected
//! when the client started.

use serde::{Deserialize, Serialize};

use crate::define_request;

/// A request is refused by any other incarnation at the same address.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplicaKey {
    pub group_id: u32,
    pub replica_id: u64,
}

/// Returns the term of a replica that remembers all its votes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetTerm(pub ReplicaKey);
define_request!(504, GetTerm => u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmingFollower {
    pub address: String,
    pub key: ReplicaKey,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Confirmation {
    /// The response is valid only if every follower of the request reports at most this term.
    Pending { term: u64 },
    /// The request's followers were too few, so the leader asked these itself. They suffice for the next one.
    /// No leader of a later term than `term` had been elected when the request arrived.
    Complete { term: u64, followers: Vec<ConfirmingFollower> },
}
