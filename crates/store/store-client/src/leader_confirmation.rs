//! Confirms the leader that answers a batch of reads, by asking its followers at the same time.
//!
//! Invariant: a response is returned only once the leader or this node has confirmed it.

use std::time::Duration;

use futures_util::future::try_join_all;
use pagefork_membership::Cluster;
use pagefork_protocol::{
    batch::{BatchReads, PartitionBatch, ReadResults},
    confirmation::{Confirmation, ConfirmingFollower, GetTerm},
};
use pagefork_types::{PartitionId, Result, error};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

/// If the followers respond this much later than the leader, the leader is asked to confirm itself.
const HEDGE_DELAY: Duration = Duration::from_millis(2);
/// After a follower has failed, the leader confirms itself for this long. It may have a link that this
/// node lacks.
const SUSPENSION_DURATION: Duration = Duration::from_millis(500);

enum FollowerSelection {
    Known(Vec<ConfirmingFollower>),
    SuspendedUntil(Instant),
}

pub(crate) struct LeaderConfirmations {
    pub cluster: Cluster,
    states: Mutex<FxHashMap<PartitionId, FollowerSelection>>,
}

impl LeaderConfirmations {
    pub fn new(cluster: &Cluster) -> Self {
        let rpc = cluster.get_rpc_client().create_urgent_client();
        Self { cluster: cluster.with_rpc_client(rpc), states: Mutex::default() }
    }

    /// Asks the followers for their terms if `asks_followers` and `batch` has reads.
    pub fn request_terms(
        &self,
        batch: &mut PartitionBatch,
        asks_followers: bool,
    ) -> impl Future<Output = Result<Vec<u64>>> + use<> {
        let mut term_requests = Vec::new();
        if let Some(reads) = batch.reads.as_mut().filter(|_| asks_followers)
            && let Some(FollowerSelection::Known(followers)) =
                self.states.lock().get(&batch.partition_id)
        {
            for ConfirmingFollower { address, key } in followers {
                reads.confirmation_ids.push(key.replica_id);
                let rpc = self.cluster.get_rpc_client();
                term_requests.push(rpc.send_request(address, &GetTerm(*key)));
            }
        }
        try_join_all(term_requests)
    }

    /// Returns `results` once they are confirmed, and otherwise sends the reads of `batch` again. `terms`
    /// must come from [`Self::request_terms`] for `batch`.
    pub async fn confirm_reads(
        &self,
        mut batch: PartitionBatch,
        results: Option<ReadResults>,
        terms: impl Future<Output = Result<Vec<u64>>>,
    ) -> Result<ReadResults> {
        if let Some(mut results) = results {
            self.record_followers(batch.partition_id, &mut results);
            let Some(Confirmation::Pending { term }) = results.confirmation else {
                return Ok(results);
            };
            if self.confirm_term(&batch, term, terms).await? {
                return Ok(results);
            }
        }
        batch.appends.clear();
        batch.reads.iter_mut().for_each(|reads| reads.confirmation_ids.clear());
        Box::pin(self.query_leader(&batch)).await
    }

    async fn confirm_term(
        &self,
        &PartitionBatch { partition_id, sender_id, .. }: &PartitionBatch,
        leader_term: u64,
        terms: impl Future<Output = Result<Vec<u64>>>,
    ) -> Result<bool> {
        let ask_followers = async {
            terms.await.is_ok_and(|terms| terms.into_iter().all(|term| term <= leader_term))
        };
        let ask_leader = async {
            time::sleep(HEDGE_DELAY).await;
            // This request may be abandoned, so it has no lookup that could take a lock after its release.
            let reads = Some(BatchReads::default());
            let request = PartitionBatch { partition_id, sender_id, appends: Vec::new(), reads };
            let result = Box::pin(self.query_leader(&request)).await;
            let state = FollowerSelection::SuspendedUntil(Instant::now() + SUSPENSION_DURATION);
            self.states.lock().insert(partition_id, state);
            // Without `confirmation_ids`, only the sole voter returns `Pending`.
            Ok(result?.confirmation.is_some_and(
                |(Confirmation::Pending { term } | Confirmation::Complete { term, .. })| {
                    term == leader_term
                },
            ))
        };
        tokio::select! {
            biased;
            true = ask_followers => Ok(true),
            result = ask_leader => result,
        }
    }

    async fn query_leader(&self, batch: &PartitionBatch) -> Result<ReadResults> {
        let response = self.cluster.query_partition(batch.partition_id, batch).await?;
        let mut results = (response.reads)
            .ok_or_else(|| error!(Corrupt, "the response to a batch of reads has no results"))?;
        self.record_followers(batch.partition_id, &mut results);
        Ok(results)
    }

    fn record_followers(&self, partition_id: PartitionId, results: &mut ReadResults) {
        if let Some(Confirmation::Complete { followers, .. }) = &mut results.confirmation {
            let mut states = self.states.lock();
            let state = states.get(&partition_id);
            if !matches!(state, Some(FollowerSelection::SuspendedUntil(end)) if Instant::now() < *end)
            {
                states.insert(partition_id, FollowerSelection::Known(std::mem::take(followers)));
            }
        }
    }
}
