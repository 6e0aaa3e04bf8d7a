//! Sends a batch of lookups to a leader, and confirms that leader with its followers at the same time.
//!
//! Invariant: a response is returned only once the leader or this node has confirmed it.

use std::time::Duration;

use futures_util::future::try_join_all;
use pagefork_membership::Cluster;
use pagefork_protocol::{
    confirmation::{Confirmation, GetTerm, Witness},
    lookup::{OpenHeads, SnapshotResponse},
};
use pagefork_types::{PartitionId, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

/// If the witnesses respond this much later than the leader, the leader is asked to confirm itself.
const HEDGE_DELAY: Duration = Duration::from_millis(2);
/// After a witness has failed, the leader confirms itself for this long. It may have a link that this
/// node lacks.
const SUSPENSION_DURATION: Duration = Duration::from_millis(500);

enum WitnessState {
    Known(Vec<Witness>),
    SuspendedUntil(Instant),
}

pub(crate) struct Witnesses {
    /// A batch is paced before it is formed, so its write is not.
    cluster: Cluster,
    states: Mutex<FxHashMap<PartitionId, WitnessState>>,
}

impl Witnesses {
    pub fn new(cluster: &Cluster) -> Self {
        let rpc = cluster.get_rpc_client().create_unpaced_client();
        Self { cluster: cluster.with_rpc_client(rpc), states: Mutex::default() }
    }

    pub async fn open_heads(&self, batch: &mut OpenHeads) -> Result<Vec<SnapshotResponse>> {
        let (partition_id, mut term_requests) = (batch.partition_id, Vec::new());
        if let Some(WitnessState::Known(witnesses)) = self.states.lock().get(&partition_id) {
            for Witness { address, key } in witnesses {
                batch.witness_ids.push(key.replica_id);
                let rpc = self.cluster.get_rpc_client();
                term_requests.push(rpc.send_request(address, &GetTerm(*key)));
            }
        }
        let (responses, pending_term) = self.query_leader(batch).await?;
        let Some(leader_term) = pending_term else { return Ok(responses) };
        batch.witness_ids.clear();
        let is_confirmed = async {
            let terms = try_join_all(term_requests).await;
            terms.is_ok_and(|terms| terms.into_iter().all(|term| term <= leader_term))
        };
        let query_without_witnesses = async {
            time::sleep(HEDGE_DELAY).await;
            let result = Box::pin(self.query_leader(batch)).await;
            let state = WitnessState::SuspendedUntil(Instant::now() + SUSPENSION_DURATION);
            self.states.lock().insert(partition_id, state);
            result
        };
        tokio::select! {
            biased;
            true = is_confirmed => Ok(responses),
            // Without witnesses, only the sole voter returns a term.
            result = query_without_witnesses => Ok(result?.0),
        }
    }

    /// Also returns the term that the batch's witnesses must confirm, if any.
    async fn query_leader(
        &self,
        batch: &OpenHeads,
    ) -> Result<(Vec<SnapshotResponse>, Option<u64>)> {
        match self.cluster.query_partition(batch.partition_id, batch).await? {
            (responses, Confirmation::Pending { term }) => Ok((responses, Some(term))),
            (responses, Confirmation::Complete { witnesses }) => {
                let mut states = self.states.lock();
                let state = states.get(&batch.partition_id);
                if !matches!(state, Some(WitnessState::SuspendedUntil(end)) if Instant::now() < *end)
                {
                    states.insert(batch.partition_id, WitnessState::Known(witnesses));
                }
                Ok((responses, None))
            }
        }
    }
}
