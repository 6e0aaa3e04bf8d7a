//! Creates a backup: pins each changed tenant, copies what the previous backup lacks, and writes the root.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_protocol::{
    backup::{DescribePin, PinAction, PinId, TenantDescription, TenantSummary},
    record::Record,
};
use pagefork_sdk::ApiClient;
use pagefork_types::{Lsn, SegmentIndex};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use tokio::{sync::Semaphore, time};

use crate::{
    Counter, Repository,
    cluster::{has_error_code, send_read, submit_record},
    format::{Manifest, ObjectKind, Root, SegmentReference, TenantEntry, TenantKey},
    lock::LockKind,
    repository::is_damage,
    spawn_task,
    tree::{Tree, find_timeline},
    verify::verify_tenant,
};

const MAX_CONCURRENT_TENANTS: usize = 16;
const MAX_CONCURRENT_SEGMENTS: usize = 4;
const MAX_LARGE_COPIES: usize = 4;
const MAX_PASS_COUNT: usize = 3;
const PIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct CreateOptions {
    /// Empty selects every tenant.
    pub tenants: Vec<String>,
    /// Reuses nothing of earlier backups.
    pub is_full: bool,
}

#[derive(Debug, Serialize)]
pub struct CreateReport {
    pub id: String,
    pub tenant_count: usize,
    pub changed_tenant_count: u64,
    pub read_pages: u64,
    pub uploaded_bytes: u64,
    /// Why the previous backup of a tenant could not be reused. Each such tenant was copied in full.
    pub previous_backup_errors: Vec<String>,
}

pub(crate) struct BackupJob {
    pub client: ApiClient,
    pub repository: Arc<Repository>,
    pub large_copies: Semaphore,
    pub read_pages: Counter,
}

pub(crate) struct PinnedTenant {
    pub job: Arc<BackupJob>,
    pub key: TenantKey,
    pub description: TenantDescription,
    pub tree: Tree,
    pub previous: Option<Manifest>,
    /// See [`Tree::is_covered_by`].
    is_covered: bool,
}

pub async fn create_backup(
    client: &ApiClient,
    repository: &Arc<Repository>,
    options: CreateOptions,
) -> Result<CreateReport> {
    let CreateOptions { tenants: mut selection, is_full } = options;
    selection.sort();
    selection.dedup();
    let start_bytes = repository.uploaded_bytes.get_value();
    let job = Arc::new(BackupJob {
        client: client.clone(),
        repository: repository.clone(),
        large_copies: Semaphore::new(MAX_LARGE_COPIES),
        read_pages: Counter::default(),
    });
    let mut pass = job.begin_pass(&selection, true).await?;

    let (mut previous_backup_errors, mut changed_keys) = (Vec::new(), FxHashSet::default());
    let backup = repository.run_with_lock(LockKind::Create, async |lock| {
        let mut entries = FxHashMap::default();
        if !is_full {
            let mut previous_entries =
                (find_previous_entries(repository, &pass.summaries, &mut previous_backup_errors)
                    .await)
                    .context("cannot build on the previous backup; --full ignores it")?;
            let mut verifications = stream::iter(&pass.summaries)
                .map(|summary| {
                    let previous = previous_entries.remove(&get_key(summary));
                    async move { (summary, verify_previous_entry(repository, previous).await) }
                })
                .buffer_unordered(MAX_CONCURRENT_TENANTS);
            while let Some((summary, result)) = verifications.next().await {
                match result {
                    Ok(entry) => entries.extend(entry.map(|entry| (entry.key, entry))),
                    Err(error) => {
                        previous_backup_errors.push(format!("tenant {:?}: {error:#}", summary.name))
                    }
                }
            }
        }
        // A tenant can be undeleted before its copy, and deleted after it, so each is looked up twice.
        let mut undeleted_ids = FxHashSet::default();
        for pass_number in 1.. {
            let tenant_ids = pass.summaries.iter().map(|summary| summary.id).collect();
            undeleted_ids.extend(job.list_undeleted_tenants(tenant_ids).await?);
            let deleted_keys =
                job.update_entries(&pass.summaries, &mut entries, &mut changed_keys).await?;
            let may_repeat = pass_number < MAX_PASS_COUNT;
            if !selection.is_empty()
                && deleted_keys.is_empty()
                && !(may_repeat && repository.get_next_number().await? != pass.backup_number)
            {
                break;
            }
            // This fails for a named tenant that is still deleted, and for a restore that began meanwhile.
            let next_pass = job.begin_pass(&selection, false).await?;
            let new_names = (next_pass.summaries.iter())
                .filter(|summary| !entries.contains_key(&get_key(summary)))
                .map(|summary| (summary.name.clone(), None))
                .collect();
            // A tenant may have been restored meanwhile from a backup that this one replaces. A backup that
            // was published meanwhile may have later commits, and must not precede this one.
            let is_overtaken = may_repeat
                && (!job.find_backups_by_tenant(new_names).await?.is_empty()
                    || repository.get_next_number().await? != pass.backup_number);
            let is_incomplete = entries.len() < selection.len().max(1)
                || next_pass
                    .summaries
                    .iter()
                    .any(|summary| deleted_keys.contains(&get_key(summary)));
            if !is_incomplete && !is_overtaken {
                break;
            }
            ensure!(
                pass_number < MAX_PASS_COUNT,
                "a tenant was deleted during each of {MAX_PASS_COUNT} attempts to copy it"
            );
            pass = next_pass;
        }
        let mut tenants: Vec<_> = entries.into_values().collect();
        tenants.sort_by(|left, right| left.name.cmp(&right.name));
        let mut deleted_tenant_ids = job.list_deleted_tenants(&selection, &tenants).await?;
        let tenant_ids = tenants.iter().map(|entry| entry.key.id);
        undeleted_ids.extend(job.list_undeleted_tenants(tenant_ids.clone().collect()).await?);
        deleted_tenant_ids.extend(tenant_ids.filter(|id| undeleted_ids.contains(id)));
        lock.check_validity()?;
        let root = Root {
            created_at: pass.start_time,
            selection,
            tenants,
            map_version: Some(pass.map_version),
            deleted_tenant_ids,
        };
        Ok((repository.write_root(pass.backup_number, &root).await?, root.tenants.len()))
    });
    let (id, tenant_count) = backup.await?;
    Ok(CreateReport {
        id,
        tenant_count,
        changed_tenant_count: changed_keys.len() as u64,
        read_pages: job.read_pages.get_value(),
        uploaded_bytes: repository.uploaded_bytes.get_value() - start_bytes,
        previous_backup_errors,
    })
}

/// Reads every object that a new backup could share with `entry`.
async fn verify_previous_entry(
    repository: &Arc<Repository>,
    entry: Option<TenantEntry>,
) -> Result<Option<TenantEntry>> {
    if let Some(entry) = &entry {
        verify_tenant(repository, entry).await?;
    }
    Ok(entry)
}

fn get_key(summary: &TenantSummary) -> TenantKey {
    TenantKey { id: summary.id, created_at: summary.created_at }
}

/// Finds each tenant's newest entry, back to the newest backup of the whole cluster, or to a damaged
/// root, which it reports in `errors`.
async fn find_previous_entries(
    repository: &Repository,
    summaries: &[TenantSummary],
    errors: &mut Vec<String>,
) -> Result<FxHashMap<TenantKey, TenantEntry>> {
    let mut entries = FxHashMap::default();
    for id in repository.list_backup_ids().await? {
        let root = match repository.read_root(&id).await {
            Err(error) if is_damage(&error) => {
                errors.push(format!("the tenants of backup {id}: {error:#}"));
                break;
            }
            result => result?,
        };
        for tenant in root.tenants {
            entries.entry(tenant.key).or_insert(tenant);
        }
        if root.selection.is_empty()
            || summaries.iter().all(|it| entries.contains_key(&get_key(it)))
        {
            break;
        }
    }
    Ok(entries)
}

impl BackupJob {
    /// Makes `entries` those of `summaries`, and returns the tenants that were deleted meanwhile.
    async fn update_entries(
        self: &Arc<Self>,
        summaries: &[TenantSummary],
        entries: &mut FxHashMap<TenantKey, TenantEntry>,
        changed_keys: &mut FxHashSet<TenantKey>,
    ) -> Result<FxHashSet<TenantKey>> {
        let (mut previous_entries, mut changed_tenants) = (std::mem::take(entries), Vec::new());
        for summary in summaries {
            match previous_entries.remove(&get_key(summary)) {
                Some(entry) if Some(entry.fingerprint) == summary.fingerprint => {
                    entries.insert(entry.key, entry);
                }
                previous => changed_tenants.push((summary.clone(), previous)),
            }
        }
        let job = self.clone();
        let mut copies = stream::iter(changed_tenants)
            .map(move |(summary, previous)| {
                spawn_task(job.clone().back_up_tenant(summary, previous))
            })
            .buffer_unordered(MAX_CONCURRENT_TENANTS);
        while let Some(copy) = copies.try_next().await? {
            if let Some(entry) = copy {
                changed_keys.insert(entry.key);
                entries.insert(entry.key, entry);
            }
        }
        Ok(summaries.iter().map(get_key).filter(|key| !entries.contains_key(key)).collect())
    }

    /// Returns `None` if the tenant is deleted meanwhile.
    async fn back_up_tenant(
        self: Arc<Self>,
        summary: TenantSummary,
        previous: Option<TenantEntry>,
    ) -> Result<Option<TenantEntry>> {
        let pin_id: PinId = rand::random();
        let change_pin =
            |action| submit_record(&self.client, summary.id, Record::ChangePin { pin_id, action });
        let renewals = async {
            loop {
                time::sleep(PIN_RENEWAL_INTERVAL).await;
                // If the pin lapses, the check after the copy fails.
                let _ = change_pin(PinAction::Renew).await;
            }
        };
        let backup = async {
            change_pin(PinAction::Create).await?;
            let result = tokio::select! {
                result = self.copy_tenant(&summary, pin_id, previous) => result,
                result = renewals => result,
            };
            // Only this shows that nothing of the position was collected during the copy.
            let description =
                send_read(&self.client, &DescribePin { tenant_id: summary.id, pin_id }).await;
            // A pin that remains lapses.
            let _ = change_pin(PinAction::Release).await;
            match (result, description) {
                (_, Err(error)) if has_error_code(&error, "tenant_not_found") => Err(error),
                (Err(error), _) | (_, Err(error)) => Err(error),
                (Ok((copied_lsn, entry)), Ok((pinned_lsn, _))) => {
                    ensure!(
                        pinned_lsn == copied_lsn,
                        "the pin at lsn={copied_lsn} lapsed, and was created again at lsn={pinned_lsn}"
                    );
                    Ok(entry)
                }
            }
        };
        match backup.await {
            Ok(entry) => Ok(Some(entry)),
            Err(error) if has_error_code(&error, "tenant_not_found") => Ok(None),
            Err(error) => Err(error.context(format!("cannot back up tenant {:?}", summary.name))),
        }
    }

    async fn copy_tenant(
        self: &Arc<Self>,
        summary: &TenantSummary,
        pin_id: PinId,
        previous: Option<TenantEntry>,
    ) -> Result<(Lsn, TenantEntry)> {
        let key = get_key(summary);
        let (lsn, description) =
            send_read(&self.client, &DescribePin { tenant_id: key.id, pin_id }).await?;
        let previous = match previous {
            Some(entry) => Some(self.repository.read_manifest(&entry).await?),
            None => None,
        };
        // A tenant whose log has gone back may have reused LSNs.
        let previous = previous.filter(|previous| {
            description.pin_history.contains_history(&previous.description.pin_history)
                == Some(true)
        });
        let tree = Tree::new(&description)?;
        let is_covered = match &previous {
            Some(previous) => {
                tree.is_covered_by(&description, &previous.description, previous.lsn)?
            }
            None => false,
        };
        let job = self.clone();
        let tenant = Arc::new(PinnedTenant { job, key, description, tree, previous, is_covered });
        let task_tenant = tenant.clone();
        let segments: BTreeMap<_, _> = stream::iter(tenant.description.segments.clone())
            .map(move |(index, lsn)| spawn_task(task_tenant.clone().back_up_segment(index, lsn)))
            .buffer_unordered(MAX_CONCURRENT_SEGMENTS)
            .try_collect()
            .await?;

        let manifest = Manifest { lsn, description: tenant.description.clone(), segments };
        let timelines = &manifest.description.timelines;
        let entry = TenantEntry {
            name: summary.name.clone(),
            key,
            fingerprint: manifest.description.compute_fingerprint(),
            manifest_id: self.repository.write_object(key, ObjectKind::Manifest, &manifest).await?,
            branch_count: timelines.iter().filter(|it| it.branch.is_some()).count() as u64,
        };
        Ok((lsn, entry))
    }
}

impl PinnedTenant {
    /// Returns the previous backup's index if it is still right, and holds no page of a removed timeline.
    pub fn find_unchanged_segment(
        &self,
        index: SegmentIndex,
        last_write_lsn: Lsn,
    ) -> Option<&SegmentReference> {
        let previous =
            self.previous.as_ref().filter(|it| self.is_covered && last_write_lsn <= it.lsn)?;
        previous.segments.get(&index).filter(|reference| {
            reference.timeline_ids.iter().all(|&id| find_timeline(&self.description, id).is_some())
        })
    }
}
