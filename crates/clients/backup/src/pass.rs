//! Selects the tenants that one pass of `create` copies, and the number that orders its backup.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_protocol::backup::{
    GetBootstrapId, GetMapVersion, IsTenantDeleted, RestoreSource, SummarizeTenants, TenantStatus,
    TenantSummary,
};
use pagefork_types::{BootstrapId, PartitionId, TenantId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{self, Instant};

use crate::{
    cluster::{has_error_code, send_first_request, send_read},
    expiry::is_directory_continued,
    format::{FailedTenant, Root, TenantEntry, TenantKey},
    job::BackupJob,
    repository::ignore_damage,
};

/// How long the directory and a log partition may disagree about a tenant that is being created,
/// deleted or undeleted.
const TENANT_CHANGE_TIMEOUT: Duration = Duration::from_secs(3);
const TENANT_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_REQUESTS: usize = 16;
const DELETION_LOOKUP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(10);

pub(crate) struct Pass {
    /// Exceeds the number of each backup that was complete before the tenants were listed.
    pub backup_number: u64,
    pub start_time: Timestamp,
    pub map_version: u64,
    pub bootstrap_id: BootstrapId,
    pub summaries: Vec<TenantSummary>,
}

pub(crate) fn get_current_time() -> Result<Timestamp> {
    Ok(Timestamp(jiff::Timestamp::now().as_microsecond().try_into()?))
}

pub(crate) fn get_restore_source(summary: &TenantSummary) -> Option<RestoreSource> {
    match summary.status {
        TenantStatus::Restoring(source) => source,
        TenantStatus::Live(version) => version.restore_source,
        _ => None,
    }
}

/// A tenant that was only created under a backed-up name, or whose origin is unknown, counts only if that name is one
/// of the `copied_names`, which were restored under another.
fn has_restored_name(summary: &TenantSummary, copied_names: &FxHashSet<&String>) -> bool {
    get_restore_source(summary).is_some() || copied_names.contains(&summary.name)
}

fn is_incomplete(summary: &TenantSummary) -> bool {
    matches!(summary.status, TenantStatus::Restoring(_) | TenantStatus::Absent)
}

impl BackupJob {
    /// Leaves out a tenant that is being restored or that its partition lacks, unless `selection` names it or an
    /// earlier backup has it. See [`SummarizeTenants::After`] for `partition_ids`.
    pub async fn begin_pass(
        &self,
        selection: &[String],
        is_first: bool,
        partition_ids: Option<Vec<PartitionId>>,
    ) -> Result<Pass> {
        let backup_number = self.repository.get_next_number().await?;
        let start_time = get_current_time()?;
        let map_version = match is_first {
            true => send_first_request(&self.client, &GetMapVersion).await?,
            false => send_read(&self.client, &GetMapVersion).await?,
        };
        let bootstrap_id = send_read(&self.client, &GetBootstrapId).await?;
        // The audit log records only a listing without a cursor.
        let first_cursor = (!is_first).then(Default::default);
        let mut summaries = Vec::<TenantSummary>::new();
        loop {
            let request = match selection.get(summaries.len()) {
                Some(name) => SummarizeTenants::Named(name.clone()),
                None if selection.is_empty() => SummarizeTenants::After {
                    cursor: summaries
                        .last()
                        .map(|last| (last.name.clone(), last.id))
                        .or(first_cursor.clone()),
                    partition_ids: partition_ids.clone(),
                },
                None => break,
            };
            let page = send_read(&self.client, &request).await?;
            if page.is_empty() {
                break;
            }
            summaries.extend(page);
        }
        // A tenant that replaced another between two pages follows it in the listing.
        summaries.reverse();
        summaries.dedup_by(|earlier, later| earlier.name == later.name);
        summaries.reverse();
        if selection.is_empty() {
            let mut incomplete_tenants: Vec<_> =
                summaries.extract_if(.., |it| is_incomplete(it)).collect();
            let names =
                incomplete_tenants.iter().map(|it| (it.name.clone(), get_restore_source(it)));
            let backed_up_names = self.find_backed_up_names(names.collect()).await?;
            incomplete_tenants.retain(|summary| backed_up_names.contains(&summary.name));
            let deadline = Instant::now() + TENANT_CHANGE_TIMEOUT;
            for summary in incomplete_tenants {
                summaries.extend(self.wait_for_tenant_change(summary, deadline).await?);
            }
            // A follower's first backup has passed this check.
            if partition_ids.is_none() {
                self.check_cluster_restore(bootstrap_id, &summaries).await?;
            }
        }
        ensure!(
            is_directory_continued(map_version, send_read(&self.client, &GetMapVersion).await?),
            "a forced recovery of the controller followed map_version={map_version}; repeat the command"
        );
        // An empty replacement cluster must not make the newest backup an empty one.
        ensure!(!summaries.is_empty(), "the cluster has no tenant to back up");
        Ok(Pass { backup_number, start_time, map_version, bootstrap_id, summaries })
    }

    /// Returns the deleted ones among the tenants that earlier backups of `selection` have, and that are
    /// neither in `entries` nor in `failed_tenants`.
    pub async fn list_deleted_tenants(
        &self,
        selection: &[String],
        entries: &[TenantEntry],
        failed_tenants: &[FailedTenant],
    ) -> Result<BTreeSet<TenantId>> {
        let (mut omitted_ids, mut is_archive_read) = (BTreeSet::new(), false);
        for id in self.repository.list_backup_ids().await? {
            // `--full` must work beside any root. The tenants of an unread one do not count as deleted.
            if let Ok(mut root) = self.repository.read_root(&id).await
                && root.selection == selection
            {
                // The successor of each earlier archive has confirmed the deletions in that one.
                if root.extensions.archive.is_some()
                    && !std::mem::replace(&mut is_archive_read, true)
                {
                    root = self.repository.add_last_copies(&id, root).await?;
                }
                omitted_ids.extend(root.tenants.iter().map(|tenant| tenant.key.id));
            }
        }
        for key in entries.iter().map(|it| it.key).chain(failed_tenants.iter().map(|it| it.key)) {
            omitted_ids.remove(&key.id);
        }
        Ok(self.confirm_deletions(omitted_ids).await)
    }

    /// An unconfirmed deletion only retains a backup, until a later one confirms it.
    pub async fn confirm_deletions(&self, omitted_ids: BTreeSet<TenantId>) -> BTreeSet<TenantId> {
        let deleted_ids = stream::iter(omitted_ids)
            .map(|tenant_id| async move {
                let request = IsTenantDeleted { tenant_id };
                let lookup = send_read(&self.client, &request);
                let is_deleted = tokio::time::timeout(DELETION_LOOKUP_TIMEOUT, lookup).await??;
                anyhow::Ok(is_deleted.then_some(tenant_id))
            })
            .buffer_unordered(MAX_CONCURRENT_REQUESTS)
            .take_while(|result| std::future::ready(result.is_ok()))
            .filter_map(|result| std::future::ready(result.ok().flatten()));
        deleted_ids.collect().await
    }

    /// Gives each of `failed_tenants` that lacks a `restore_source` the one of its previous failure, unless it was
    /// copied since. The cluster reports none while the log partition is unavailable, or once the restore has ended.
    pub async fn inherit_restore_sources(&self, failed_tenants: &mut [FailedTenant]) -> Result<()> {
        let mut missing_sources: FxHashMap<_, _> = (failed_tenants.iter_mut())
            .filter(|tenant| tenant.restore_source.is_none())
            .map(|tenant| (tenant.key, &mut tenant.restore_source))
            .collect();
        if missing_sources.is_empty() {
            return Ok(());
        }
        for id in self.repository.list_backup_ids().await? {
            let Some(root) = ignore_damage(self.repository.read_root(&id).await)? else { continue };
            let copies = root.tenants.iter().map(|tenant| (tenant.key, None));
            let failures = root.failed_tenants.iter().map(|it| (it.key, it.restore_source));
            for (key, previous_source) in copies.chain(failures) {
                if let Some(source) = missing_sources.remove(&key) {
                    *source = previous_source;
                }
            }
            if missing_sources.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Returns those of `names` that a backup contains. A name with a restore source matches only that copy of
    /// the tenant.
    pub async fn find_backed_up_names(
        &self,
        names: FxHashMap<String, Option<RestoreSource>>,
    ) -> Result<FxHashSet<String>> {
        let (mut found_names, mut follower_ids) = (FxHashSet::default(), FxHashSet::default());
        if names.is_empty() {
            return Ok(found_names);
        }
        for id in self.repository.list_backup_ids().await? {
            let Some(mut root) = ignore_damage(self.repository.read_root(&id).await)? else {
                continue;
            };
            // A follower's root has the last copies of its earlier points.
            if root.get_follower_id().is_some_and(|id| follower_ids.insert(id))
                || names.values().flatten().any(|&source| root.is_archived_object(source))
            {
                root = self.repository.add_last_copies(&id, root).await?;
            }
            for tenant in &root.tenants {
                let Some(source) = names.get(&tenant.name) else { continue };
                if source.is_none_or(|source| {
                    source == tenant.manifest_id || root.is_archived_object(source)
                }) {
                    found_names.insert(tenant.name.clone());
                }
            }
            if found_names.len() == names.len() {
                break;
            }
        }
        Ok(found_names)
    }

    /// Polls a tenant that was listed as restoring or absent, until it is live or `deadline` has passed. Returns
    /// `None` if it is deleted.
    async fn wait_for_tenant_change(
        &self,
        mut summary: TenantSummary,
        deadline: Instant,
    ) -> Result<Option<TenantSummary>> {
        let request = SummarizeTenants::Named(summary.name.clone());
        loop {
            let is_last_attempt = Instant::now() >= deadline;
            let mut summaries = match send_read(&self.client, &request).await {
                Err(error) if has_error_code(&error, "tenant_not_found") => return Ok(None),
                result => result?,
            };
            summary =
                summaries.pop_if(|it| it.status != TenantStatus::Unavailable).unwrap_or(summary);
            if is_last_attempt || !is_incomplete(&summary) {
                return Ok(Some(summary));
            }
            time::sleep(TENANT_POLL_INTERVAL).await;
        }
    }

    /// Fails until a replacement cluster, which has no tenant of the newest backup of a whole cluster, has restored
    /// all of them. The next restore would select the new backup, and omit the others.
    async fn check_cluster_restore(
        &self,
        bootstrap_id: BootstrapId,
        summaries: &[TenantSummary],
    ) -> Result<()> {
        let Some((id, root)) = self.find_cluster_backup().await? else { return Ok(()) };
        let keys: FxHashSet<_> = summaries.iter().map(TenantKey::from).collect();
        if keys.is_empty() || root.tenants.iter().any(|tenant| keys.contains(&tenant.key)) {
            return Ok(());
        }
        let is_restoring = |it: &&TenantSummary| matches!(it.status, TenantStatus::Restoring(_));
        let mut missing_name = summaries.iter().find(is_restoring).map(|it| it.name.clone());
        if missing_name.is_none() && !root.failed_tenants.iter().any(|it| keys.contains(&it.key)) {
            let names = self.list_unrestored_names(&id, &root, summaries).await?;
            // Another cluster assigns the same tenant IDs, so its deletions are no evidence.
            let is_same_cluster = bootstrap_id.is_final() && bootstrap_id == root.bootstrap_id;
            let is_complete = names.is_empty()
                || (is_same_cluster && self.has_deleted_all_tenants(&root).await?);
            if !is_complete {
                let names = names.into_iter().map(|name| (name, None)).collect();
                missing_name = self.find_backed_up_names(names).await?.into_iter().min();
            }
        }
        let Some(name) = missing_name else { return Ok(()) };
        bail!(
            "no backup was created, because it would replace backup {id} of another cluster without tenant \
             {name:?}, whose restore is incomplete; finish the restore (with --as if the name is in use), name the \
             others with --tenant, or use another location"
        )
    }

    /// Returns the names of the backup `root` whose data the cluster that has `summaries` has not restored.
    async fn list_unrestored_names(
        &self,
        backup_id: &str,
        root: &Root,
        summaries: &[TenantSummary],
    ) -> Result<FxHashSet<String>> {
        let failed_names = root.failed_tenants.iter().map(|it| &it.name);
        let mut names: FxHashSet<_> =
            root.tenants.iter().map(|it| &it.name).chain(failed_names).cloned().collect();
        let sources: FxHashSet<_> = summaries.iter().filter_map(get_restore_source).collect();
        let copied_names: FxHashSet<_> = (root.tenants.iter())
            .filter(|it| sources.contains(&it.manifest_id))
            .map(|it| &it.name)
            .collect();
        for summary in summaries {
            if has_restored_name(summary, &copied_names) {
                names.remove(&summary.name);
            }
        }
        // Without a restored tenant, every receipt is that of a test restore.
        if !sources.is_empty() {
            for name in self.repository.list_restored_names(backup_id, summaries).await? {
                names.remove(&name);
            }
        }
        Ok(names)
    }

    /// Returns the newest readable backup of a whole cluster, at its last point.
    async fn find_cluster_backup(&self) -> Result<Option<(String, Root)>> {
        for id in self.repository.list_ids_by_last_point().await? {
            let root = ignore_damage(self.repository.read_root(&id).await)?;
            if let Some(root) = root.filter(|root| root.selection.is_empty()) {
                let root = self.repository.add_intact_points(&id, root).await?;
                return Ok(Some((id, root)));
            }
        }
        Ok(None)
    }

    async fn has_deleted_all_tenants(&self, root: &Root) -> Result<bool> {
        stream::iter(&root.tenants)
            .map(async |it| {
                send_read(&self.client, &IsTenantDeleted { tenant_id: it.key.id }).await
            })
            .buffer_unordered(MAX_CONCURRENT_REQUESTS)
            .try_all(std::future::ready)
            .await
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::PartitionId;

    use super::*;

    #[test]
    fn count_no_tenant_of_unknown_origin_as_restored() {
        for status in [TenantStatus::Unavailable, TenantStatus::Absent] {
            let (id, partition_id, created_at) = (TenantId(1), PartitionId(1), Timestamp(1));
            let summary =
                TenantSummary { name: "blog".into(), id, partition_id, created_at, status };
            assert!(!has_restored_name(&summary, &FxHashSet::default()), "status={status:?}");
        }
    }
}
