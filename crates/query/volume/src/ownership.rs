//! Proves that this node still owns a branch, and notices when it does not. Instants only order events
//! within this process, so no clock is trusted.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use pagefork_store_client::Client;
use pagefork_types::{Error, PartitionId, Result, error};
use tokio::{task::JoinHandle, time};

use crate::{branch::Branch, branch_table::BranchTable};

/// How soon the instance of a deleted branch can be stopped. Safety does not depend on it.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

fn create_deposed_error() -> Error {
    error!(TimelineReplaced, "the branch was reset or deleted, or another query node took it over")
}

impl Branch {
    pub async fn confirm_ownership(&self, since: Instant) -> Result<()> {
        if self.is_confirmed_after(since) {
            return self.check_is_unfenced();
        }
        self.retry_request(|| self.check_ownership(since), &[]).await
    }

    fn is_confirmed_after(&self, time: Instant) -> bool {
        self.state.lock().confirmed_time > time
    }

    async fn check_ownership(&self, since: Instant) -> Result<()> {
        let _guard = self.check_lock.lock().await;
        self.check_is_unfenced()?;
        if self.is_confirmed_after(since) {
            return Ok(());
        }
        let start_time = Instant::now();
        let results = self.client.check_ownership(vec![self.claim]).await?;
        self.record_check(start_time, results[0]);
        self.check_is_unfenced()
    }

    fn record_check(&self, start_time: Instant, is_valid: bool) {
        if is_valid {
            let mut state = self.state.lock();
            state.confirmed_time = state.confirmed_time.max(start_time);
        } else {
            self.fence_branch(create_deposed_error());
        }
    }
}

/// Checks all attached branches periodically, with one request for each partition.
pub(crate) async fn poll_ownership(client: Client, table: Weak<BranchTable>) {
    let mut checks: BTreeMap<PartitionId, JoinHandle<()>> = BTreeMap::new();
    while let Some(branches) = table.upgrade().map(|table| table.list_branches()) {
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for branch in branches.into_iter().filter(|branch| !branch.fenced.is_cancelled()) {
            groups.entry(branch.claim.tenant_id.get_partition_id()).or_default().push(branch);
        }
        checks.retain(|_, check| !check.is_finished());
        for (partition_id, branches) in groups {
            let start_check = || tokio::spawn(check_branches(client.clone(), branches));
            checks.entry(partition_id).or_insert_with(start_check);
        }
        time::sleep(POLL_INTERVAL).await;
    }
}

async fn check_branches(client: Client, branches: Vec<Arc<Branch>>) {
    let start_time = Instant::now();
    match client.check_ownership(branches.iter().map(|branch| branch.claim).collect()).await {
        Ok(results) => (branches.iter().zip(results))
            .for_each(|(branch, is_valid)| branch.record_check(start_time, is_valid)),
        Err(error) => tracing::debug!(%error, "cannot check the ownership of branches"),
    }
}
