//! Confirms leadership for linearizable reads, without trusting clocks.
//!
//! A round succeeds if a quorum reports no later term than the leader's. No other leader had then
//! been elected when the round started. The leader's state machine needs no further wait: it has
//! applied the first entry of its term, and no node applies a later entry before it does.
//!
//! Invariant: a caller shares only a round that starts after it arrived.

use std::{sync::Arc, time::Duration};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use pagefork_protocol::confirmation::{Confirmation, ConfirmingFollower};
use pagefork_types::{Result, error};
use tokio::time::{self, Instant};

use crate::{
    group_state::{GroupState, RoundResult},
    messages::{GetTerm, ReplicaKey},
    raft_types::{ReplicaId, StoredMembership, get_address, is_quorum},
    replica::Replica,
};

/// A round asks only the quorum that completed the previous one, and the other voters after twice the
/// previous round's duration, within these bounds.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(2);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(10);
const ROUND_TIMEOUT: Duration = Duration::from_millis(700);

impl GroupState {
    pub async fn confirm_leadership(&self) -> Result<()> {
        self.join_next_round().await.map(drop)
    }

    pub async fn confirm_with_followers(
        &self,
        confirmation_ids: &[ReplicaId],
    ) -> Result<Confirmation> {
        let (term, replica, membership) = self.get_leader_state()?;
        let is_confirming =
            |id| id == replica.id || confirmation_ids.contains(&replica.get_confirmation_id(id));
        if is_quorum(membership.membership(), is_confirming) {
            return Ok(Confirmation::Pending { term });
        }
        let create_follower = |&replica_id: &ReplicaId| {
            let address = get_address(membership.membership(), replica_id)?.to_owned();
            let replica_id = replica.get_confirmation_id(replica_id);
            Some(ConfirmingFollower { address, key: ReplicaKey { group_id: self.id, replica_id } })
        };
        let followers = self.join_next_round().await?.iter().filter_map(create_follower).collect();
        // The round may have confirmed a later term than `term`.
        Ok(Confirmation::Complete { term: self.get_leader_term()?, followers })
    }

    /// Returns the term, the replica and the membership of a leader that has not voted since its election.
    fn get_leader_state(&self) -> Result<(u64, Arc<Replica>, Arc<StoredMembership>)> {
        let term = self.get_leader_term()?;
        let replica = self.get_replica()?;
        let membership = (replica.get_active_membership())
            .filter(|_| replica.is_elected_in(term))
            .ok_or_else(|| self.create_not_leader_error())?;
        Ok((term, replica, membership))
    }

    async fn join_next_round(&self) -> RoundResult {
        let rounds = &self.read_rounds;
        let create_round = || {
            rounds.round_requested.notify_one();
            Arc::default()
        };
        let round = rounds.next_round.lock().get_or_insert_with(create_round).clone();
        round.wait().await.clone()
    }

    pub async fn run_read_rounds(self: Arc<Self>) {
        let (mut responder_ids, mut hedge_delay) = (Arc::<[ReplicaId]>::default(), MIN_HEDGE_DELAY);
        loop {
            self.read_rounds.round_requested.notified().await;
            let round = self.read_rounds.next_round.lock().take().expect("a round was requested");
            let start_time = Instant::now();
            let result = self.run_read_round(&responder_ids, hedge_delay).await;
            hedge_delay = (start_time.elapsed() * 2).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
            responder_ids = result.clone().unwrap_or_default();
            round.set(result).expect("a round runs once");
        }
    }

    async fn run_read_round(&self, first_ids: &[ReplicaId], hedge_delay: Duration) -> RoundResult {
        let (term, replica, membership) = self.get_leader_state()?;
        let membership = membership.membership();
        let request_term = |replica_id: ReplicaId| {
            let confirmation_id = replica.get_confirmation_id(replica_id);
            let request = GetTerm(ReplicaKey { group_id: self.id, replica_id: confirmation_id });
            let address = get_address(membership, replica_id)?;
            let response = self.node.control_rpc.send_request(address, &request);
            Some(response.map(move |result| (replica_id, result)))
        };

        let mut responder_ids = Vec::new();
        let mut responses: FuturesUnordered<_> =
            first_ids.iter().copied().filter_map(request_term).collect();
        let (start, mut has_asked_all) = (Instant::now(), false);
        while !is_quorum(membership, |id| id == replica.id || responder_ids.contains(&id)) {
            let deadline = start + if has_asked_all { ROUND_TIMEOUT } else { hedge_delay };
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
        Ok(responder_ids.into())
    }
}
