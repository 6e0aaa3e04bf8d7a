//! Restores the tenants of a backup. Each is restored whole or stays closed to clients.

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use pagefork_sdk::ApiClient;
use serde::Serialize;
use tokio::sync::Semaphore;

use crate::{
    Counter, Repository,
    cluster::{concerns_all_tenants, has_error_code},
    convert_time,
    format::{Root, TenantEntry},
    job::{MAX_CONCURRENT_BLOCKS, RestoreJob},
    revocations::RevocationSources,
    selection::{BackupSelector, RestoreSource},
    spawn_task,
    tenant_restore::restore_tenant,
};

const MAX_CONCURRENT_TENANTS: usize = 16;
const MAX_REPORTED_FAILURES: usize = 20;
/// After this many consecutive tenants were `unavailable`, the whole cluster is taken to be.
const MAX_UNAVAILABLE_TENANTS: usize = 4 * MAX_CONCURRENT_TENANTS;

#[derive(Default)]
pub struct RestoreOptions {
    pub selector: BackupSelector,
    /// Empty selects every tenant.
    pub tenants: Vec<String>,
    /// The new name of the only tenant of `tenants`.
    pub new_name: Option<String>,
    /// Writes nothing to the location, so `delete --keep` can remove the backup during the restore.
    pub is_read_only: bool,
    /// Whether the tenants accept the tokens of their sources.
    pub keeps_tokens: bool,
}

#[derive(Debug, Serialize)]
pub struct RestoreReport {
    pub id: String,
    /// The restore has every commit that was acknowledged before this time, unless a warning names the tenant.
    pub complete_until: jiff::Timestamp,
    pub restored_tenant_count: u64,
    /// The tenants that an earlier run has restored from the same data.
    pub skipped_tenant_count: u64,
    /// Written to the cluster, and read back.
    pub verified_pages: u64,
    pub downloaded_bytes: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct RestoreFailure {
    message: String,
    /// Whether each tenant failed because the cluster has another one with its name.
    pub has_only_conflicts: bool,
}

/// A tenant that fails does not stop the others, unless the cause concerns all of them.
pub async fn restore_backup(
    client: &ApiClient,
    repository: &Arc<Repository>,
    options: RestoreOptions,
) -> Result<RestoreReport> {
    let RestoreOptions { selector, tenants, new_name, is_read_only, keeps_tokens } = options;
    ensure!(new_name.is_none() || tenants.len() == 1, "a new name needs exactly one tenant");
    ensure!(new_name.is_none() || !keeps_tokens, "a token is valid only under its tenant's name");
    let start_bytes = repository.downloaded_bytes.get_value();
    let RestoreSource { id, root, source_ids } =
        repository.select_restore_source(&selector, &tenants).await?;
    ensure!(
        !keeps_tokens || repository.is_encrypted(),
        "only an encrypted location has the keys of the tokens; omit --keep-tokens, and rotate each tenant's tokens"
    );
    let backup_id = &source_ids[0];
    if matches!(selector, BackupSelector::Newest) && tenants.is_empty() {
        repository.report_omitted_tenants(backup_id).await?;
    }
    let names = root.tenants.iter().map(|tenant| tenant.name.clone()).collect();
    let is_renamed = new_name.is_some();
    let restore =
        restore_tenants(client, repository, id, root, new_name, keeps_tokens, start_bytes);
    if is_read_only {
        return restore.await;
    }
    let report = repository.run_with_restore_markers(&source_ids, restore).await?;
    if !is_renamed && let Err(error) = repository.write_receipt(client, backup_id, names).await {
        repository.warnings.add_message(format!(
            "cannot record this restore, so back up a new cluster before you delete a restored tenant: {error}"
        ));
    }
    Ok(report)
}

async fn restore_tenants(
    client: &ApiClient,
    repository: &Arc<Repository>,
    id: String,
    root: Root,
    new_name: Option<String>,
    keeps_tokens: bool,
    start_bytes: u64,
) -> Result<RestoreReport> {
    let revocation_sources = RevocationSources::new(client, repository, &root, keeps_tokens);
    if keeps_tokens {
        revocation_sources.import_signing_keys().await?;
    }
    let job = Arc::new(RestoreJob {
        client: client.clone(),
        repository: repository.clone(),
        keeps_tokens,
        blocks: Semaphore::new(MAX_CONCURRENT_BLOCKS),
        revocation_sources,
        verified_pages: Counter::default(),
    });
    let task_job = job.clone();
    let start_restore = move |entry: TenantEntry| {
        let name = new_name.clone().unwrap_or_else(|| entry.name.clone());
        let task = spawn_task(restore_tenant(task_job.clone(), entry, name.clone()));
        async move { (name, task.await) }
    };
    let mut results =
        stream::iter(root.tenants).map(start_restore).buffer_unordered(MAX_CONCURRENT_TENANTS);
    let mut failures: Vec<_> = (root.failed_tenants.iter())
        .map(|tenant| {
            format!(
                "tenant {:?}: its backup failed, and no other backup can supply it; --tenant finds any earlier tenant with that name",
                tenant.name
            )
        })
        .collect();
    let (mut restored_tenant_count, mut skipped_tenant_count) = (0, 0);
    let (mut unavailable_count, mut conflict_count) = (0, 0);
    while let Some((name, result)) = results.next().await {
        let is_unavailable =
            result.as_ref().is_err_and(|error| has_error_code(error, "unavailable"));
        unavailable_count = if is_unavailable { unavailable_count + 1 } else { 0 };
        match result {
            Ok(true) => restored_tenant_count += 1,
            Ok(false) => skipped_tenant_count += 1,
            Err(error)
                if concerns_all_tenants(&error) || unavailable_count == MAX_UNAVAILABLE_TENANTS =>
            {
                return Err(error.context(format!("cannot restore tenant {name:?}")));
            }
            Err(error) => {
                conflict_count += usize::from(has_error_code(&error, "already_exists"));
                failures.push(format!("tenant {name:?}: {error:#}"));
            }
        }
    }
    if !failures.is_empty() {
        let failure_count = failures.len();
        failures.sort();
        failures.truncate(MAX_REPORTED_FAILURES);
        let message = format!(
            "of backup {id}, {} tenants are restored and {failure_count} are not:\n{}",
            restored_tenant_count + skipped_tenant_count,
            failures.join("\n")
        );
        return Err(RestoreFailure {
            message,
            has_only_conflicts: conflict_count == failure_count,
        }
        .into());
    }
    Ok(RestoreReport {
        id,
        complete_until: convert_time(root.created_at),
        restored_tenant_count,
        skipped_tenant_count,
        verified_pages: job.verified_pages.get_value(),
        downloaded_bytes: repository.downloaded_bytes.get_value() - start_bytes,
    })
}
