//! Enforces the invariants of `generations` on a replica's requests and responses.

use std::time::Duration;

use pagefork_types::{Result, ensure, error};
use tokio::time;

use crate::{
    generations::{CheckedResponse, Generations},
    raft_types::ReplicaId,
    replica::Replica,
};

const SYNC_TIMEOUT: Duration = Duration::from_secs(1);

/// The generations whose responses a candidate or leader counts in `term`.
#[derive(Default)]
pub(crate) struct TermGenerations {
    term: Option<u64>,
    for_votes: Generations,
    /// Also holds the generations that peers have recorded here since the election began.
    for_entries: Generations,
}

impl Replica {
    /// Returns whether a peer's new `generation` is durable. If it is not, this process remembers it, and
    /// a later one is unverified, and so learns it from the other voters.
    pub async fn record_generation(&self, replica_id: ReplicaId, generation: u64) -> Result<bool> {
        let generations = Generations::from_iter([(replica_id, generation)]);
        {
            // A leader that has missed a generation may hold an acknowledgement from a superseded disk.
            let counted_generations = &mut self.term_generations.lock().for_entries;
            if generation == counted_generations.get_generation(replica_id) + 1 {
                counted_generations.merge_from(&generations);
            }
        }
        self.log.merge_generations(&generations);
        let is_durable = time::timeout(SYNC_TIMEOUT, self.node.wal.flush()).await.is_ok();
        if !is_durable {
            self.node.wal.suspend_trust_until_flush().await?;
        }
        Ok(is_durable)
    }

    /// Returns the generations of a vote request in `term`.
    pub fn get_vote_generations(&self, term: u64) -> Result<Generations> {
        self.read_term_generations(term, |generations| &generations.for_votes)
    }

    /// Returns the generations of an append or a snapshot in `term`.
    pub fn get_entry_generations(&self, term: u64) -> Result<Generations> {
        self.read_term_generations(term, |generations| &generations.for_entries)
    }

    fn read_term_generations(
        &self,
        term: u64,
        select_field: fn(&TermGenerations) -> &Generations,
    ) -> Result<Generations> {
        let mut current = self.term_generations.lock();
        ensure!(current.term <= Some(term), Unavailable, "term={term} has ended");
        if current.term < Some(term) {
            let for_votes = self.log.get_generations();
            *current =
                TermGenerations { term: Some(term), for_entries: for_votes.clone(), for_votes };
        }
        Ok(select_field(&current).clone())
    }

    /// Returns whether followers can be expected to refuse the entries of `term`.
    pub fn has_outdated_generations(&self, term: u64) -> bool {
        let current = self.term_generations.lock();
        current.term == Some(term)
            && self.log.find_higher_generations(&current.for_entries).is_some()
    }

    /// Stores a peer's generations. Fails, and ends this run, if they include a higher one of this replica.
    fn learn_generations(&self, generations: &Generations) -> Result<()> {
        let generation = generations.get_generation(self.id);
        if generation > self.log.get_generation(self.id) {
            let _ = self.superseding_generation.set(generation);
            return Err(error!(
                Unavailable,
                "{:?} has run with generation={generation} on another disk",
                self.get_key()
            ));
        }
        self.log.merge_generations(generations);
        Ok(())
    }

    /// Runs `handler`, unless this replica knows a higher generation than the request's.
    pub async fn handle_checked_request<T>(
        &self,
        generations: &Generations,
        handler: impl Future<Output = Result<T>>,
    ) -> Result<CheckedResponse<T>> {
        self.learn_generations(generations)?;
        if let Some(higher_generations) = self.log.find_higher_generations(generations) {
            return Ok(Err(higher_generations));
        }
        let response = handler.await?;
        // A peer may have recorded its generation and read this replica's status before `handler` ran.
        Ok(self.log.find_higher_generations(generations).map_or(Ok(response), Err))
    }

    /// Returns the response of `peer_id` to a request that named its generation `sent_generation`.
    pub fn unwrap_checked_response<T>(
        &self,
        peer_id: ReplicaId,
        sent_generation: u64,
        response: CheckedResponse<T>,
    ) -> Result<T> {
        ensure!(
            self.log.get_generation(peer_id) <= sent_generation,
            Unavailable,
            "generation={sent_generation} of replica_id={peer_id} has been superseded"
        );
        response.or_else(|generations| {
            self.learn_generations(&generations)?;
            Err(error!(Unavailable, "a peer refused the request, because it knows {generations:?}"))
        })
    }

    /// Returns the ID under which `replica_id` confirms reads. A leader and a follower agree on it only if
    /// they know the same generations, so the follower knows of no superseded run in the read's quorum.
    pub fn get_confirmation_id(&self, replica_id: ReplicaId) -> u64 {
        replica_id.wrapping_add(self.log.compute_generation_checksum())
    }
}
