//! Compares the directory with the log partitions after a forced recovery.
//!
//! Invariants:
//! - A recovered controller resolves, lists and changes no name in a term until it has asked every partition once.
//! - It purges a tenant by its name alone only if it is live, and after every partition has answered.

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::{join_all, try_join_all};
use pagefork_protocol::{
    backup::IsTenantDeleted,
    directory::{DirectoryEntry, DirectoryRequestKey, ListLiveTenants, LiveTenant},
};
use pagefork_types::{PartitionId, Result, ensure, error};
use tokio::time;

use crate::{
    Controller,
    state::{Command, DirectoryChange},
};

const LIST_TIMEOUT: Duration = Duration::from_secs(2);
/// Less than `LIST_TIMEOUT`, so that a request outlasts both this wait and a silent partition.
const PENDING_CHANGE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);

impl Controller {
    /// Runs on the leader of `term`. Also compares the partitions that respond or are readmitted later.
    pub(crate) async fn relist_lost_tenants(&self, term: Option<u64>) {
        self.state_machine
            .wait_for_state(|it| it.membership.has_forced_recovery().then_some(()))
            .await;
        let mut pending_names = self.wait_for_pending_changes().await;
        let mut compared_ids = BTreeSet::new();
        loop {
            // A partition ignores a replayed record, so the end of its operation can contradict the partition.
            if self.remove_unlocked_names(&mut pending_names) {
                compared_ids.clear();
            }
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
            if map.list_founded_partitions().all(|partition| compared_ids.contains(&partition.id))
                && !compared_ids.is_empty()
                && pending_names.is_empty()
            {
                *self.compared_term.lock() = term;
            }
            if is_round_complete {
                self.relisted_term.send_replace(term);
            }
            time::sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the names whose operations from earlier terms have not ended within [`PENDING_CHANGE_TIMEOUT`].
    async fn wait_for_pending_changes(&self) -> Vec<String> {
        while self.group.confirm_leadership().await.is_err() {
            time::sleep(RETRY_DELAY).await;
        }
        let operations = self.state_machine.read_state().directory.list_operations(0);
        let mut names = Vec::from_iter(operations.into_iter().map(|(_, it)| it.entry.name));
        let completion = self.state_machine.wait_for_state(|state| {
            names.iter().try_for_each(|name| state.directory.check_name_is_unlocked(name)).ok()
        });
        let _ = time::timeout(PENDING_CHANGE_TIMEOUT, completion).await;
        self.remove_unlocked_names(&mut names);
        names
    }

    /// Returns whether it has removed any of `names`.
    fn remove_unlocked_names(&self, names: &mut Vec<String>) -> bool {
        let (state, name_count) = (self.state_machine.read_state(), names.len());
        names.retain(|name| state.directory.check_name_is_unlocked(name).is_err());
        names.len() < name_count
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

    /// Fails for a new `request_key` if a purge of `name` may select another tenant than the caller means.
    pub(crate) fn check_name_is_certain(
        &self,
        request_key: DirectoryRequestKey,
        name: &str,
    ) -> Result<()> {
        let term = *self.group.subscribe_to_leadership().borrow();
        let is_compared = *self.compared_term.lock() == term;
        let state = self.state_machine.read_state();
        let directory = &state.directory;
        if !state.membership.has_forced_recovery() || directory.is_request_key_used(request_key) {
            return Ok(());
        }
        ensure!(
            is_compared,
            Unavailable,
            "the controllers have had a forced recovery, and not every log partition has confirmed the \
             tenants' names; retry later, or delete the tenant and then purge it by its ID"
        );
        // The partitions report only live tenants, so the directory may lack the name's last holder.
        ensure!(
            directory.resolve_tenant(name).is_ok()
                || directory.find_deleted_tenant(name, None).is_err(),
            InvalidArgument,
            "the controllers have had a forced recovery, so a deleted tenant {name:?} must be purged by its ID"
        );
        Ok(())
    }

    /// An inner error can last as long as a partition is down. After an outer one, the caller should try again at once.
    pub(crate) async fn relist_tenants(&self, partition_id: PartitionId) -> Result<Result<()>> {
        let tenants = match self.fetch_live_tenants(partition_id).await {
            Ok(tenants) => tenants,
            Err(error) => return Ok(Err(error)),
        };
        let deletion_result = self.repeat_lost_deletions(partition_id, &tenants).await?;
        let directory = self.read_directory().await?;
        let mut unlisted_tenants = directory.list_unlisted_tenants(tenants);
        if deletion_result.is_err() {
            // The name's present holder may be deleted.
            unlisted_tenants.retain(|tenant| directory.resolve_tenant(&tenant.entry.name).is_err());
        }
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
        Ok(try_join_all(proposals).await?.into_iter().chain([deletion_result]).collect())
    }

    /// `tenants` are the live tenants of `partition_id`. The errors are as in [`Self::relist_tenants`].
    async fn repeat_lost_deletions(
        &self,
        partition_id: PartitionId,
        tenants: &[LiveTenant],
    ) -> Result<Result<()>> {
        if !self.state_machine.read_state().membership.has_forced_recovery() {
            return Ok(Ok(()));
        }
        let directory = self.read_directory().await?;
        let entries =
            directory.list_contradicted_entries(partition_id, tenants, &self.cluster.get_map());
        let deletions = entries.iter().map(async |entry| {
            let result = time::timeout(LIST_TIMEOUT, self.repeat_lost_deletion(entry)).await;
            result.unwrap_or_else(|_| {
                Ok(Err(error!(
                    Unavailable,
                    "cannot confirm whether tenant {:?} is deleted", entry.name
                )))
            })
        });
        Ok(try_join_all(Vec::from_iter(deletions)).await?.into_iter().collect())
    }

    /// Deletes `entry` if its partition has. That changes neither the tenant's data nor its `restorable_until`.
    async fn repeat_lost_deletion(&self, entry: &DirectoryEntry) -> Result<Result<()>> {
        let tenant_id = entry.id;
        loop {
            let version = self.state_machine.wait_for_state(|state| {
                state.directory.check_name_is_unlocked(&entry.name).ok()?;
                Some(state.directory.get_live_version(entry))
            });
            let Some(version) = version.await else { return Ok(Ok(())) };
            let is_deleted = self.cluster.query_tenant(&IsTenantDeleted { tenant_id }).await;
            if is_deleted != Ok(true) {
                return Ok(is_deleted.map(drop));
            }
            // A deletion and an undelete may have finished during that query.
            if self.read_directory().await?.get_live_version(entry) == Some(version) {
                tracing::warn!(?entry, "repeating a deletion after a forced recovery");
                let command = Command::BeginChangeInTerm {
                    request_key: self.random.generate_u64().into(),
                    name: entry.name.clone(),
                    change: DirectoryChange::DeleteById { tenant_id, purge: false },
                    min_tenant_number: self.get_min_tenant_number(),
                };
                // It is refused if another change of the name has begun, which the next iteration awaits.
                let _ = self.group.propose(command).await?;
            }
        }
    }

    async fn fetch_live_tenants(&self, partition_id: PartitionId) -> Result<Vec<LiveTenant>> {
        let request = ListLiveTenants { partition_id };
        let response = self.cluster.query_partition(partition_id, &request);
        time::timeout(LIST_TIMEOUT, response).await.map_err(|_| {
            error!(Unavailable, "partition {partition_id} did not answer within {LIST_TIMEOUT:?}")
        })?
    }
}
