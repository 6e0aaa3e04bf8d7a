//! Creates a backup: lists the tenants, copies those that have changed, and writes the root.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream::FuturesUnordered};
use pagefork_protocol::backup::{CompleteBackup, GetMapVersion, TenantStatus, TenantSummary};
use pagefork_sdk::{ApiClient, ApiError};
use pagefork_types::TenantId;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::{
    Counter, Repository,
    cluster::{concerns_all_tenants, has_error_code, send_first_request, send_read},
    format::{Archive, FailedTenant, Root, RootExtensions, TenantEntry, TenantKey},
    job::BackupJob,
    lock::LockKind,
    pass::{Pass, get_current_time, get_restore_source},
    pin::PinCreationError,
    repository::WriteError,
    spawn_task,
};

pub(crate) const MAX_CONCURRENT_TENANTS: usize = 16;
const MAX_PASS_COUNT: usize = 3;
/// After this many consecutive tenants were `unavailable`, the remaining changed ones are not attempted.
const MAX_UNAVAILABLE_TENANTS: usize = 4 * MAX_CONCURRENT_TENANTS;
const INCOMPLETE_RESTORE_ERROR: &str = "its restore is incomplete; finish the restore, or purge the tenant and restore it within a day";

pub struct CreateOptions {
    /// Empty selects every tenant.
    pub tenants: Vec<String>,
    /// Reuses nothing of earlier backups.
    pub is_full: bool,
    /// A backup reuses only objects that were written or verified within this time.
    pub verify_interval: Duration,
}

#[derive(Debug, Serialize)]
pub struct CreateReport {
    pub id: String,
    pub tenant_count: usize,
    pub changed_tenant_count: u64,
    pub read_pages: u64,
    pub uploaded_bytes: u64,
    /// The pages of earlier backups that were due for verification.
    pub verified_pages: u64,
    pub downloaded_bytes: u64,
    /// Why the previous backup of a tenant could not be reused. Each such tenant was copied in full.
    pub previous_backup_errors: Vec<String>,
    /// The tenants that the backup lacks, by name.
    pub failed_tenants: Vec<TenantFailure>,
}

impl CreateReport {
    pub fn list_warnings(&self) -> impl Iterator<Item = String> {
        self.previous_backup_errors.iter().map(|error| describe_unusable_copy(error))
    }
}

/// `error` is one of [`CreateReport::previous_backup_errors`].
pub(crate) fn describe_unusable_copy(error: &str) -> String {
    format!("copied in full, because the previous backup is unusable for {error}")
}

#[derive(Debug, Serialize, thiserror::Error)]
#[error("cannot back up tenant {name:?}: {error}")]
pub struct TenantFailure {
    pub name: String,
    pub error: String,
}

/// What the passes of one command have achieved.
#[derive(Default)]
struct Progress {
    /// Each tenant's newest copy, from this command or an earlier one.
    entries: FxHashMap<TenantKey, TenantEntry>,
    /// The result of each tenant in the last pass. One that was deleted during its copy has none.
    results: FxHashMap<TenantKey, Result<(), (FailedTenant, TenantFailure)>>,
    changed_keys: FxHashSet<TenantKey>,
    undeleted_ids: FxHashSet<TenantId>,
}

impl Progress {
    fn add_failure(&mut self, summary: &TenantSummary, error: String) {
        let failure = TenantFailure { name: summary.name.clone(), error };
        let restore_source = get_restore_source(summary);
        let tenant =
            FailedTenant { name: summary.name.clone(), key: summary.into(), restore_source };
        self.results.insert(tenant.key, Err((tenant, failure)));
    }

    /// For a tenant that only the listing after the last pass has. It replaces the former holder of its name.
    fn add_late_failure(&mut self, pass: &Pass, summary: &TenantSummary, error: String) {
        if let Some(predecessor) = pass.summaries.iter().find(|it| it.name == summary.name) {
            self.results.remove(&predecessor.into());
        }
        self.add_failure(summary, error);
    }
}

fn is_undeleted(summary: &TenantSummary) -> bool {
    matches!(summary.status, TenantStatus::Live(version) if version.is_undeleted)
}

/// A tenant that fails is left out and reported. Nothing is published if every tenant fails.
pub async fn create_backup(
    client: &ApiClient,
    repository: &Arc<Repository>,
    options: CreateOptions,
) -> Result<CreateReport> {
    Ok(create_root(client, repository, options, None).await?.0)
}

pub(crate) async fn create_root(
    client: &ApiClient,
    repository: &Arc<Repository>,
    options: CreateOptions,
    archive: Option<Archive>,
) -> Result<(CreateReport, Root)> {
    let CreateOptions { tenants: mut selection, is_full, verify_interval } = options;
    selection.sort();
    selection.dedup();
    let has_all_tenants = selection.is_empty();
    let counters = [&repository.uploaded_bytes, &repository.downloaded_bytes];
    let [initial_uploaded_bytes, initial_downloaded_bytes] = counters.map(Counter::get_value);
    let job = Arc::new(BackupJob::new(client, repository, get_current_time()?));
    repository.check_key().await?;
    let first_pass = job.begin_pass(&selection, true, None).await?;

    let backup = repository.run_with_lock(LockKind::Create, async |lock| {
        repository.check_range_requests().await?;
        let mut progress = Progress::default();
        if !is_full {
            progress.entries = (job.find_previous_entries(&first_pass.summaries).await)
                .context("cannot build on the previous backup; --full ignores it")?;
        }
        // A follower checks the copies while it writes points.
        if archive.is_none() {
            progress.entries = job.check_copies(progress.entries, verify_interval).await?;
        }
        let pass = job.run_passes(&selection, first_pass, &mut progress).await?;
        let (mut tenants, mut failures) = (Vec::new(), Vec::new());
        for (key, result) in progress.results {
            match result {
                Ok(()) => tenants.extend(progress.entries.remove(&key)),
                Err(failure) => failures.push(failure),
            }
        }
        tenants.sort_by(|left, right| left.name.cmp(&right.name));
        failures.sort_by(|left, right| left.0.name.cmp(&right.0.name));
        let (mut failed_tenants, failures): (Vec<_>, Vec<_>) = failures.into_iter().unzip();
        if tenants.is_empty() {
            match failures.into_iter().next() {
                Some(failure) => {
                    bail!("no backup was created, because every tenant failed: {failure}")
                }
                None => bail!(
                    "every tenant was deleted during each of {MAX_PASS_COUNT} attempts to copy it"
                ),
            }
        }

        job.inherit_restore_sources(&mut failed_tenants).await?;
        let mut deleted_tenant_ids =
            job.list_deleted_tenants(&selection, &tenants, &failed_tenants).await?;
        let tenant_ids = tenants.iter().map(|entry| entry.key.id);
        deleted_tenant_ids.extend(tenant_ids.filter(|id| progress.undeleted_ids.contains(id)));
        let (keys, signing_keys) = job.fetch_keys().await?;
        lock.check_validity()?;
        let root = Root {
            extensions: RootExtensions {
                keys: Some(keys),
                signing_keys,
                archive,
                lagging_tenants: Vec::new(),
            },
            created_at: pass.start_time,
            selection,
            tenants,
            map_version: Some(pass.map_version),
            deleted_tenant_ids,
            failed_tenants,
            bootstrap_id: pass.bootstrap_id,
            erased_keys: Default::default(),
        };
        let report = CreateReport {
            id: lock.run_write(repository.write_root(pass.backup_number, &root)).await?,
            tenant_count: root.tenants.len(),
            changed_tenant_count: progress.changed_keys.len() as u64,
            read_pages: job.read_pages.get_value(),
            uploaded_bytes: repository.uploaded_bytes.get_value() - initial_uploaded_bytes,
            verified_pages: job.verified_pages.get_value(),
            downloaded_bytes: repository.downloaded_bytes.get_value() - initial_downloaded_bytes,
            previous_backup_errors: job.previous_backup_errors.take_messages(),
            failed_tenants: failures,
        };
        Ok((report, root))
    });
    let (report, root) = backup.await?;
    if has_all_tenants
        && report.failed_tenants.is_empty()
        && let Err(error) =
            send_first_request(client, &CompleteBackup { backup_id: Some(report.id.clone()) }).await
    {
        let message = format!("the cluster's metrics do not show this backup: {error}");
        repository.warnings.add_message(message);
    }
    Ok((report, root))
}

impl BackupJob {
    /// Copies the tenants, lists them again, and repeats both while that listing demands it. Returns the last
    /// pass that was copied.
    async fn run_passes(
        self: &Arc<Self>,
        selection: &[String],
        mut pass: Pass,
        progress: &mut Progress,
    ) -> Result<Pass> {
        for pass_number in 1.. {
            self.copy_tenants(&pass.summaries, progress).await?;
            // This fails for a named tenant that is still deleted.
            let next_pass = self.begin_pass(selection, false, None).await?;
            let summaries = pass.summaries.iter().chain(&next_pass.summaries);
            progress.undeleted_ids.extend(summaries.filter(|it| is_undeleted(it)).map(|it| it.id));

            let (undeleted_tenants, new_tenants): (Vec<_>, Vec<_>) = (next_pass.summaries.iter())
                .filter(|&summary| !progress.results.contains_key(&summary.into()))
                .partition(|summary| is_undeleted(summary));
            let is_incomplete = progress.results.len() < selection.len().max(1);
            if pass_number == MAX_PASS_COUNT {
                let sources = (new_tenants.iter())
                    .map(|summary| (summary.name.clone(), get_restore_source(summary)))
                    .filter(|(_, source)| source.is_some());
                let restored_names = self.find_backed_up_names(sources.collect()).await?;
                for summary in undeleted_tenants.into_iter().chain(new_tenants) {
                    let error = if matches!(summary.status, TenantStatus::Restoring(_)) {
                        INCOMPLETE_RESTORE_ERROR.to_owned()
                    } else if restored_names.contains(&summary.name) {
                        format!("it was restored during the last of {MAX_PASS_COUNT} passes")
                    } else if is_incomplete || is_undeleted(summary) {
                        format!("it was deleted during the last of {MAX_PASS_COUNT} passes")
                    } else {
                        continue;
                    };
                    progress.add_late_failure(&pass, summary, error);
                }
                break;
            }
            // A tenant may have been restored meanwhile from a backup that this one replaces. A backup that
            // was published meanwhile may have later commits, and must not precede this one.
            let new_names =
                new_tenants.iter().map(|summary| (summary.name.clone(), None)).collect();
            let is_overtaken = !self.find_backed_up_names(new_names).await?.is_empty()
                || self.repository.get_next_number().await? != pass.backup_number;
            if !is_incomplete && !is_overtaken && undeleted_tenants.is_empty() {
                break;
            }
            pass = next_pass;
        }
        Ok(pass)
    }

    /// Replaces `progress.results` with those of `summaries`. Fails only for a cause that concerns all tenants.
    async fn copy_tenants(
        self: &Arc<Self>,
        summaries: &[TenantSummary],
        progress: &mut Progress,
    ) -> Result<()> {
        progress.results.clear();
        let (mut pending_summaries, mut copies) = (summaries.iter(), FuturesUnordered::new());
        // An unavailable tenant takes a minute to fail, so thousands of them are not attempted one by one.
        let (mut partition_errors, mut unavailable_count) = (FxHashMap::<_, String>::default(), 0);
        loop {
            while copies.len() < MAX_CONCURRENT_TENANTS
                && let Some(summary) = pending_summaries.next()
            {
                // A forced recovery of the controller can list a tenant again under another name.
                (progress.entries.entry(summary.into()))
                    .and_modify(|entry| entry.name.clone_from(&summary.name));
                let previous = progress.entries.get(&summary.into());
                if let TenantStatus::Live(version) = summary.status
                    && previous.is_some_and(|entry| entry.fingerprint == version.fingerprint)
                {
                    progress.results.insert(summary.into(), Ok(()));
                } else if summary.status == TenantStatus::Absent {
                    let error = "the controller lists it, but its log partition has lost or deleted it; \
                                 delete the tenant, and undelete or restore it within a day if it is still needed";
                    progress.add_failure(summary, error.to_owned());
                } else if matches!(summary.status, TenantStatus::Restoring(_)) {
                    progress.add_failure(summary, INCOMPLETE_RESTORE_ERROR.to_owned());
                } else if let Some(error) = partition_errors.get(&summary.partition_id) {
                    progress.add_failure(summary, error.clone());
                } else if unavailable_count >= MAX_UNAVAILABLE_TENANTS {
                    let error =
                        format!("the preceding {MAX_UNAVAILABLE_TENANTS} tenants were unavailable");
                    progress.add_failure(summary, error);
                } else {
                    let task =
                        spawn_task(self.clone().back_up_tenant(summary.clone(), previous.cloned()));
                    copies.push(async move { (summary, task.await) });
                }
            }
            let Some((summary, result)) = copies.next().await else { return Ok(()) };
            match result {
                Ok(copy) => {
                    unavailable_count = 0;
                    progress.undeleted_ids.extend(copy.is_undeleted.then_some(summary.id));
                    progress.changed_keys.insert(copy.entry.key);
                    progress.results.insert(copy.entry.key, Ok(()));
                    progress.entries.insert(copy.entry.key, copy.entry);
                }
                Err(error) if has_error_code(&error, "tenant_not_found") => {}
                Err(error) if concerns_all_tenants(&error) || error.is::<WriteError>() => {
                    return Err(error.context(format!("cannot back up tenant {:?}", summary.name)));
                }
                Err(error) => {
                    if error.downcast_ref::<ApiError>().is_some_and(|it| it.get_code().is_none()) {
                        // Otherwise each remaining tenant would wait for its own timeout.
                        (send_read(&self.client, &GetMapVersion).await)
                            .context("the query node has stopped responding")?;
                    }
                    let message = format!("{error:#}");
                    if has_error_code(&error, "unavailable") {
                        if error.is::<PinCreationError>() {
                            partition_errors.insert(summary.partition_id, message.clone());
                        } else {
                            unavailable_count += 1;
                        }
                    }
                    progress.add_failure(summary, message);
                }
            }
        }
    }
}
