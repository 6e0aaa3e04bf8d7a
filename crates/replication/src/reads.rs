//! Confirms leadership for linearizable reads, without trusting clocks.
//!
//! A round succeeds if a quorum reports no later term than the leader's. No other leader had then
//! been elected when the round started. The leader's state machine needs no further wait: it has
//! applied the first entry of its term, and no node applies a later entry before it does.
//!
//! Invariant: a caller shares only a round that starts after it arrived.

use std::{sync::Arc, time::Duration};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use pagefork_types::{Result, error};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, SetOnce},
    time::{self, Instant},
};

use crate::{
    group::GroupState,
    messages::{GetTerm, ReplicaKey},
    raft_types::{ReplicaId, get_address, is_quorum},
};

/// A round asks only the quorum that completed the previous one, and the other voters after this.
const HEDGE_DELAY: Duration = Duration::from_millis(2);
const ROUND_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(crate) struct ReadRounds {
    /// The result of the round that has callers and has not started.
    next_round: Mutex<Option<Arc<SetOnce<Result<()>>>>>,
    round_requested: Notify,
}

impl GroupState {
    pub async fn confirm_leadership(&self) -> Result<()> {
        let rounds = &self.read_rounds;
        let create_round = || {
            rounds.round_requested.notify_one();
            Arc::default()
        };
        let round = rounds.next_round.lock().get_or_insert_with(create_round).clone();
        round.wait().await.clone()
    }

    pub async fn run_read_rounds(self: Arc<Self>) {
        let mut responder_ids = Vec::new();
        loop {
            self.read_rounds.round_requested.notified().await;
            let round = self.read_rounds.next_round.lock().take().expect("a round was requested");
            let result = self.run_read_round(&mut responder_ids).await;
            round.set(result).expect("a round runs once");
        }
    }

    /// `responder_ids` holds the peers that completed the previous round, and then those of this one.
    async fn run_read_round(&self, responder_ids: &mut Vec<ReplicaId>) -> Result<()> {
        let term = self.get_leader_term()?;
        let replica = self.get_replica()?;
        let membership = (replica.get_active_membership())
            .filter(|_| replica.is_elected_in(term))
            .ok_or_else(|| self.create_not_leader_error())?;
        let membership = membership.membership();
        let request_term = |replica_id: ReplicaId| {
            let request = GetTerm(ReplicaKey { group_id: self.id, replica_id });
            let address = get_address(membership, replica_id)?;
            let response = self.node.control_rpc.send_request(address, &request);
            Some(response.map(move |result| (replica_id, result)))
        };

        let first_ids = std::mem::take(responder_ids);
        let mut responses: FuturesUnordered<_> =
            first_ids.iter().copied().filter_map(request_term).collect();
        let (start, mut has_asked_all) = (Instant::now(), false);
        while !is_quorum(membership, |id| id == replica.id || responder_ids.contains(&id)) {
            let deadline = start + if has_asked_all { ROUND_TIMEOUT } else { HEDGE_DELAY };
            match time::timeout_at(deadline, responses.next()).await {
                Ok(Some((id, Ok(peer_term)))) if peer_term <= term => responder_ids.push(id),
                Ok(Some(_)) => {}
                _ if has_asked_all => {
                    return Err(error!(
                        Unavailable,
                        "no quorum of group {} confirmed the leader of term {term}", self.id
                    ));
                }
                _ => {
                    has_asked_all = true;
                    let is_unasked = |id: &ReplicaId| *id != replica.id && !first_ids.contains(id);
                    responses
                        .extend(membership.voter_ids().filter(is_unasked).filter_map(request_term));
                }
            }
        }
        Ok(())
    }
}
