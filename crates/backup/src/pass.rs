//! Selects the tenants that one pass of `create` copies, and the number that orders its backup.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use pagefork_protocol::backup::{
    GetMapVersion, IsTenantDeleted, RestoreSource, SummarizeTenants, TenantStatus, TenantSummary,
};
use pagefork_types::{TenantId, Timestamp};
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

use crate::{
    cluster::{has_error_code, send_first_request, send_read},
    create::BackupJob,
    expiry::is_directory_continued,
    format::{FailedTenant, TenantEntry},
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
    pub summaries: Vec<TenantSummary>,
}

pub(crate) fn get_current_time() -> Result<Timestamp> {
    Ok(Timestamp(jiff::Timestamp::now().as_microsecond().try_into()?))
}

impl BackupJob {
    /// Leaves out a tenant that is being restored or that its partition lacks, unless `selection` names it or an
    /// earlier backup has it.
    pub async fn begin_pass(&self, selection: &[String], is_first: bool) -> Result<Pass> {
        let backup_number = self.repository.get_next_number().await?;
        let start_time = get_current_time()?;
        let map_version = match is_first {
            true => send_first_request(&self.client, &GetMapVersion).await?,
            false => send_read(&self.client, &GetMapVersion).await?,
        };
        // The audit log records only a listing without a cursor.
        let first_cursor = (!is_first).then(Default::default);
        let mut summaries = Vec::<TenantSummary>::new();
        loop {
            let request = match selection.get(summaries.len()) {
                Some(name) => SummarizeTenants::Named(name.clone()),
                None if selection.is_empty() => SummarizeTenants::After(
                    summaries
                        .last()
                        .map(|last| (last.name.clone(), last.id))
                        .or(first_cursor.clone()),
                ),
                None => break,
            };
            let page = send_read(&self.client, &request).await?;
            if page.is_empty() {
                break;
            }
            summaries.extend(page);
        }
        if selection.is_empty() {
            let mut incomplete_names = FxHashMap::default();
            summaries.retain(|summary| {
                let restore_source = match summary.status {
                    TenantStatus::Live(_) | TenantStatus::Unavailable => return true,
                    TenantStatus::Restoring(source) => source,
                    TenantStatus::Absent => None,
                };
                incomplete_names.insert(summary.name.clone(), restore_source);
                false
            });
            let backup_ids = self.find_backups_by_tenant(incomplete_names).await?;
            let deadline = Instant::now() + TENANT_CHANGE_TIMEOUT;
            for (name, backup_id) in backup_ids {
                summaries.extend(self.wait_for_tenant_change(&name, &backup_id, deadline).await?);
            }
        }
        ensure!(
            is_directory_continued(map_version, send_read(&self.client, &GetMapVersion).await?),
            "a forced recovery of the controller followed map_version={map_version}; repeat the command"
        );
        // An empty replacement cluster must not make the newest backup an empty one.
        ensure!(!summaries.is_empty(), "the cluster has no tenant to back up");
        Ok(Pass { backup_number, start_time, map_version, summaries })
    }

    /// Returns the deleted ones among the tenants that earlier backups of `selection` have, and that are
    /// neither in `entries` nor in `failed_tenants`.
    pub async fn list_deleted_tenants(
        &self,
        selection: &[String],
        entries: &[TenantEntry],
        failed_tenants: &[FailedTenant],
    ) -> Result<BTreeSet<TenantId>> {
        let mut omitted_ids = BTreeSet::new();
        for id in self.repository.list_backup_ids().await? {
            // `--full` must work beside any root. The tenants of an unread one do not count as deleted.
            if let Ok(root) = self.repository.read_root(&id).await
                && root.selection == selection
            {
                omitted_ids.extend(root.tenants.iter().map(|tenant| tenant.key.id));
            }
        }
        for key in entries.iter().map(|it| it.key).chain(failed_tenants.iter().map(|it| it.key)) {
            omitted_ids.remove(&key.id);
        }
        // An unconfirmed deletion only retains a backup, until a later one confirms it.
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
        Ok(deleted_ids.collect().await)
    }

    /// Maps each of `names` that a backup contains to the ID of the newest such backup. A name with a
    /// restore source matches only that copy of the tenant.
    pub async fn find_backups_by_tenant(
        &self,
        names: FxHashMap<String, Option<RestoreSource>>,
    ) -> Result<FxHashMap<String, String>> {
        let mut backup_ids = FxHashMap::default();
        if names.is_empty() {
            return Ok(backup_ids);
        }
        for id in self.repository.list_backup_ids().await? {
            let Some(root) = ignore_damage(self.repository.read_root(&id).await)? else { continue };
            for tenant in root.tenants {
                let Some(source) = names.get(&tenant.name) else { continue };
                if source.is_none_or(|source| source == tenant.manifest_id) {
                    backup_ids.entry(tenant.name).or_insert_with(|| id.clone());
                }
            }
        }
        Ok(backup_ids)
    }

    /// Returns the summary of a tenant that was listed as restoring or absent, or `None` if it is deleted. Fails if
    /// its restore stays incomplete, because a rerun of that restore would select the new backup.
    async fn wait_for_tenant_change(
        &self,
        name: &str,
        backup_id: &str,
        deadline: Instant,
    ) -> Result<Option<TenantSummary>> {
        loop {
            let is_last_attempt = Instant::now() >= deadline;
            let summaries =
                match send_read(&self.client, &SummarizeTenants::Named(name.into())).await {
                    Err(error) if has_error_code(&error, "tenant_not_found") => return Ok(None),
                    result => result?,
                };
            let is_final = |summary: &TenantSummary| match summary.status {
                TenantStatus::Live(_) => true,
                TenantStatus::Absent => is_last_attempt,
                TenantStatus::Restoring(_) | TenantStatus::Unavailable => false,
            };
            if let Some(summary) = summaries.into_iter().find(is_final) {
                return Ok(Some(summary));
            }
            ensure!(
                !is_last_attempt,
                "no backup was created, because it would replace backup {backup_id} without tenant {name:?}, \
                 whose restore is incomplete; finish the restore, name the others with --tenant, or purge \
                 the tenant and restore it within a day"
            );
            time::sleep(TENANT_POLL_INTERVAL).await;
        }
    }
}
