//! Compares the directory with the log partitions after a forced recovery.
//!
//! Invariant: a recovered controller resolves, lists and changes no name in a term until it has asked every partition once.

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::{join_all, try_join_all};
use pagefork_protocol::directory::{ListLiveTenants, LiveTenant};
use pagefork_types::{PartitionId, Result, error};
use tokio::time;

use crate::{Controller, state::Command};

const LIST_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(250);

impl Controller {
    /// Runs on the leader of `term`. Also compares the partitions that respond or are readmitted later.
    pub(crate) async fn relist_lost_tenants(&self, term: Option<u64>) {
        self.state_machine
            .wait_for_state(|it| it.membership.has_forced_recovery().then_some(()))
            .await;
        let mut compared_ids = BTreeSet::new();
        loop {
            let map = self.cluster.get_map();
            let partition_ids = map.list_founded_partitions().map(|partition| partition.id);
            let partition_ids =
                Vec::from_iter(partition_ids.filter(|id| !compared_ids.contains(id)));
            let results = join_all(partition_ids.iter().map(|&id| self.relist_tenants(id))).await;
            let is_round_complete = results.iter().all(Result::is_ok);
            for (partition_id, result) in partition_ids.into_iter().zip(results) {
                match result.flatten() {
                    Ok(()) => _ = compared_ids.insert(partition_id),
                    Err(error) => {
                        tracing::warn!(%error, %partition_id, "cannot search for unlisted tenants")
                    }
                }
            }
            if is_round_complete {
                self.relisted_term.send_replace(term);
            }
            time::sleep(RETRY_DELAY).await;
        }
    }

    /// Fails unless this replica leads.
    pub(crate) async fn wait_for_relisting(&self) -> Result<()> {
        self.group.confirm_leadership().await?;
        if !self.state_machine.read_state().membership.has_forced_recovery() {
            return Ok(());
        }
        let term = *self.group.subscribe_to_leadership().borrow();
        let mut terms = self.relisted_term.subscribe();
        let relisting = terms.wait_for(|it| it.is_some() && *it == term);
        time::timeout(LIST_TIMEOUT * 2, relisting).await.map(drop).map_err(|_| {
            error!(
                Unavailable,
                "the recovered controller has not compared its tenants with the log's"
            )
        })
    }

    /// An inner error can last as long as a partition is down. After an outer one, the caller should try again at once.
    pub(crate) async fn relist_tenants(&self, partition_id: PartitionId) -> Result<Result<()>> {
        let tenants = match self.fetch_live_tenants(partition_id).await {
            Ok(tenants) => tenants,
            Err(error) => return Ok(Err(error)),
        };
        let mut unlisted_tenants = self.read_directory().await?.list_unlisted_tenants(tenants);
        if !unlisted_tenants.is_empty() {
            // A deletion may have finished between those two reads.
            let tenants = self.fetch_live_tenants(partition_id).await?;
            let live_ids = BTreeSet::from_iter(tenants.into_iter().map(|tenant| tenant.id));
            unlisted_tenants.retain(|tenant| live_ids.contains(&tenant.entry.id));
        }
        let proposals = unlisted_tenants.into_iter().map(|tenant| {
            tracing::warn!(entry = ?tenant.entry, "listing a tenant again after a forced recovery");
            self.group.propose(Command::RelistTenant(tenant.into()))
        });
        Ok(try_join_all(proposals).await?.into_iter().collect())
    }

    async fn fetch_live_tenants(&self, partition_id: PartitionId) -> Result<Vec<LiveTenant>> {
        let request = ListLiveTenants { partition_id };
        let response = self.cluster.query_partition(partition_id, &request);
        time::timeout(LIST_TIMEOUT, response).await.map_err(|_| {
            error!(Unavailable, "partition {partition_id} did not answer within {LIST_TIMEOUT:?}")
        })?
    }
}
