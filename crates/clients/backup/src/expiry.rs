//! Selects the backups that `delete --keep` removes.
//!
//! A backup's number is no evidence that it holds an older one's data: it may come from a replacement
//! cluster that is partly restored, from another tenant with the same name, or from after a forced recovery.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use pagefork_protocol::{backup::TenantDescription, storage::MIN_RECOVERED_LSN};
use pagefork_types::Lsn;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Repository,
    format::{Manifest, ObjectId, ROOT_DIRECTORY, Root, TenantEntry, TenantKey},
    repository::ignore_damage,
    tree::find_timeline,
    verify::ReplacementVerifier,
};

const MAX_CONCURRENT_READS: usize = 16;
/// A follower writes 720 roots a month. A kept one that is not loaded supersedes no other.
const MAX_LOADED_ROOTS: usize = 64;
/// A forced recovery raises the map version to the time in microseconds, which exceeds this.
const MIN_RECOVERED_MAP_VERSION: u64 = MIN_RECOVERED_LSN.0;
/// Two forced recoveries are more than this many microseconds apart.
const MIN_RECOVERY_VERSION_STEP: u64 = 100_000;
/// How long the last backup of a deleted tenant outlives the first backup without it. A restore in
/// place begins with such a deletion. The source of an interrupted restore stays as long.
const GRACE_HOURS: i64 = 24;

/// The backups that the kept number of newer ones with the same selection of tenants follow.
#[derive(Default)]
pub struct ExpiredBackups {
    pub superseded_ids: Vec<String>,
    /// No newer backup continues the history of their tenants, so they must stay.
    pub retained_ids: Vec<String>,
    /// By retained ID, the name of a tenant that had been undeleted, and that no newer backup has.
    pub undeleted_names: BTreeMap<String, String>,
    /// By retained ID, the name of a tenant for which the newest backup failed.
    pub failed_names: BTreeMap<String, String>,
    /// They stay until the grace period of a deleted tenant ends.
    pub deferred_ids: Vec<String>,
    /// They stay because a restore reads them, or was interrupted within the grace period.
    pub restore_source_ids: Vec<String>,
}

/// The backups of one selection that are newer than the one under consideration.
#[derive(Default)]
struct NewerBackups {
    kept_count: usize,
    /// Newest first. Of a long sequence, only both ends are loaded.
    kept_backups: Vec<(String, Root)>,
    /// The oldest superseded one, with the index of the kept backup that replaces it.
    last_superseded: Option<(Root, usize)>,
    oldest_id: Option<String>,
    tenant_keys: FxHashSet<TenantKey>,
    /// For each failed tenant, the backup that follows its last failure, or `None` if the newest one failed.
    /// By name, because a restore in place gives the tenant another key.
    ids_after_failure: FxHashMap<String, Option<String>>,
}

impl NewerBackups {
    fn add_kept_backup(&mut self, id: String, root: Root) {
        if self.kept_backups.len() >= MAX_LOADED_ROOTS && self.last_superseded.is_none() {
            self.kept_backups.remove(MAX_LOADED_ROOTS / 2);
        }
        self.kept_backups.push((id, root));
        self.kept_count += 1;
    }

    /// Returns a tenant of `root` that is one of `restore_sources`, or is the last copy of a tenant for which the
    /// newest backup failed. A deletion in between does not count, because an undelete or a restore followed it.
    fn find_failed_name(
        &self,
        root: &Root,
        restore_sources: &FxHashMap<ObjectId, String>,
    ) -> Option<String> {
        let is_needed = |tenant: &&TenantEntry| {
            let has_failed = self.ids_after_failure.get(&tenant.name) == Some(&None);
            restore_sources.contains_key(&tenant.manifest_id)
                || (has_failed && !self.tenant_keys.contains(&tenant.key))
        };
        let archived_source = restore_sources.iter().find(|(id, _)| root.is_archived_object(**id));
        let needed_name = root.tenants.iter().find(is_needed).map(|tenant| &tenant.name);
        needed_name.or(archived_source.map(|(_, name)| name)).cloned()
    }

    /// Returns, for the tenants whose last copy is in `root`, the first backups that no longer listed them.
    fn add_tenants(&mut self, id: &str, root: &Root) -> FxHashSet<String> {
        let successor_id = self.oldest_id.replace(id.to_owned());
        for tenant in &root.failed_tenants {
            self.ids_after_failure
                .entry(tenant.name.clone())
                .or_insert_with(|| successor_id.clone());
        }
        (root.tenants.iter())
            .filter(|tenant| self.tenant_keys.insert(tenant.key))
            .filter_map(|tenant| {
                self.ids_after_failure.get(&tenant.name).unwrap_or(&successor_id).clone()
            })
            .collect()
    }

    /// Returns the index of a kept backup that supersedes `root`.
    async fn find_replacement(
        &self,
        repository: &Repository,
        root: &Root,
    ) -> Result<Option<usize>> {
        for (index, (kept_id, kept_root)) in self.kept_backups.iter().enumerate() {
            let result = is_superseded(repository, root, kept_root, false).await;
            if result.with_context(|| describe_damaged_replacement(kept_id))? {
                return Ok(Some(index));
            }
        }
        // A pin history is bounded, so only an intermediate backup may show the continuation.
        let Some((newer, index)) = &self.last_superseded else { return Ok(None) };
        let result = ignore_damage(is_superseded(repository, root, newer, true).await)?;
        Ok((result == Some(true)).then_some(*index))
    }
}

fn describe_damaged_replacement(id: &str) -> String {
    format!(
        "nothing was deleted, because the newer backup {id} is not intact; `backup create` without --verify-interval replaces it"
    )
}

/// Fails if a backup that supersedes another is damaged where the two differ, because the older one may then be
/// the only intact copy.
pub async fn list_expired_backups(
    repository: &Arc<Repository>,
    kept_count: usize,
    kept_duration: Option<Duration>,
) -> Result<ExpiredBackups> {
    let (mut expired, mut verifier) = (ExpiredBackups::default(), ReplacementVerifier::default());
    let recent_ids = list_recent_ids(repository).await?;
    let young_ids = list_young_ids(repository, kept_duration).await?;
    let mut follower_ids = repository.list_follower_ids().await?;
    let mut grace_ids = FxHashSet::default();
    // Not per selection, because a restore can read a backup of any selection.
    let mut restore_sources = FxHashMap::default();
    let mut newer_by_selection = BTreeMap::<_, NewerBackups>::new();
    for id in repository.list_backup_ids().await? {
        let base_root = repository.read_root(&id).await?;
        let newer = newer_by_selection.entry(base_root.selection.clone()).or_default();
        let is_followed = base_root.get_follower_id().is_some_and(|id| follower_ids.remove(&id));
        let is_candidate =
            newer.kept_count >= kept_count && !is_followed && !young_ids.contains(&id);
        // The points are deleted with their backup, so its replacement must continue them too.
        let root = match is_candidate {
            true => repository.add_last_copies(&id, base_root.clone()).await?,
            false => base_root.clone(),
        };
        let undeleted_tenant = root.tenants.iter().find(|tenant| {
            root.deleted_tenant_ids.contains(&tenant.key.id)
                && !newer.tenant_keys.contains(&tenant.key)
        });
        if newer.oldest_id.is_none() {
            restore_sources.extend(
                root.failed_tenants
                    .iter()
                    .filter_map(|it| Some((it.restore_source?, it.name.clone()))),
            );
        }
        let failed_name = newer.find_failed_name(&root, &restore_sources);
        let omitting_ids = newer.add_tenants(&id, &root);
        if is_candidate {
            if let Some(name) = failed_name {
                expired.failed_names.insert(id.clone(), name);
            } else if let Some(index) = newer.find_replacement(repository, &root).await? {
                let (kept_id, kept_root) = &newer.kept_backups[index];
                (verifier.verify_replacement(repository, &base_root, kept_root).await)
                    .with_context(|| describe_damaged_replacement(kept_id))?;
                for omitting_id in omitting_ids.intersection(&recent_ids) {
                    // Both stay, because the newer one dates the deletion.
                    grace_ids.extend([id.clone(), omitting_id.clone()]);
                }
                expired.superseded_ids.push(id);
                newer.last_superseded = Some((root, index));
                continue;
            }
            expired.retained_ids.push(id.clone());
            expired
                .undeleted_names
                .extend(undeleted_tenant.map(|it| (id.clone(), it.name.clone())));
        }
        newer.add_kept_backup(id, root);
    }
    expired.deferred_ids =
        expired.superseded_ids.extract_if(.., |id| grace_ids.contains(id)).collect();
    let marked_ids = list_marked_ids(repository).await?;
    expired.restore_source_ids =
        expired.superseded_ids.extract_if(.., |id| marked_ids.contains(id)).collect();
    Ok(expired)
}

/// Returns the backups whose root or last point was written within `duration`.
async fn list_young_ids(
    repository: &Repository,
    duration: Option<Duration>,
) -> Result<FxHashSet<String>> {
    let Some(duration) = duration else { return Ok(FxHashSet::default()) };
    let is_young = |time: SystemTime| time.elapsed().unwrap_or_default() < duration;
    let roots = repository.list_directory(ROOT_DIRECTORY).await?;
    let root_ids = (roots.iter().filter(|root| is_young(root.last_modified.into())))
        .filter_map(|root| root.location.filename().map(str::to_owned));
    let archived_ids = repository.list_archives().await?.into_iter().filter_map(|(id, points)| {
        let end_time = SystemTime::UNIX_EPOCH + Duration::from_micros(points.last()?.end_time.0);
        is_young(end_time).then_some(id)
    });
    Ok(root_ids.chain(archived_ids).collect())
}

/// Returns the backups that were published within the grace period before the latest, by the store's clock.
async fn list_recent_ids(repository: &Repository) -> Result<FxHashSet<String>> {
    let roots = repository.list_directory(ROOT_DIRECTORY).await?;
    let is_recent = create_grace_period_filter(&roots);
    Ok((roots.iter())
        .filter(|root| is_recent(root))
        .filter_map(|root| root.location.filename().map(str::to_owned))
        .collect())
}

/// Returns the backups that a restore has marked since the start of that grace period.
pub(crate) async fn list_marked_ids(repository: &Repository) -> Result<FxHashSet<String>> {
    let is_recent = create_grace_period_filter(&repository.list_directory(ROOT_DIRECTORY).await?);
    let markers = repository.list_restore_markers().await?;
    Ok(markers.into_iter().filter(|(_, marker)| is_recent(marker)).map(|(id, _)| id).collect())
}

fn create_grace_period_filter(roots: &[ObjectMeta]) -> impl Fn(&ObjectMeta) -> bool + use<> {
    let latest_time = roots.iter().map(|root| root.last_modified).max().unwrap_or_default();
    // A root with a future modification time must not end the grace period.
    let latest_time = latest_time.min(SystemTime::now().into());
    move |object| (latest_time - object.last_modified).num_hours() < GRACE_HOURS
}

/// Returns whether the two map versions exclude a forced recovery of the controller between them.
pub(crate) fn is_directory_continued(older_version: u64, newer_version: u64) -> bool {
    newer_version.checked_sub(older_version).is_some_and(|step| {
        newer_version < MIN_RECOVERED_MAP_VERSION || step < MIN_RECOVERY_VERSION_STEP
    })
}

/// Returns whether the two copies exclude a rollback or forced recovery of the log between them. A
/// recovery gives every branch a new timeline, so no timeline is live both before and after it.
pub(crate) fn is_tenant_continued(
    older: &Manifest,
    newer_lsn: Lsn,
    newer: &TenantDescription,
) -> bool {
    let has_common_live_timeline = (older.description.timelines.iter())
        .filter(|timeline| timeline.branch.is_some())
        .filter_map(|timeline| find_timeline(newer, timeline.link.id))
        .any(|timeline| timeline.branch.is_some());
    newer.pin_history.continues_history(&older.description.pin_history)
        && older.lsn <= newer_lsn
        && (newer_lsn < MIN_RECOVERED_LSN || has_common_live_timeline)
}

/// Returns whether each tenant of `older` is continued in `newer`, or was deleted by a user. A common
/// tenant shows that both come from one cluster. With `is_newer_expired`, the manifests of `newer` must be
/// readable, because a damaged one counts as continued without evidence.
async fn is_superseded(
    repository: &Repository,
    older: &Root,
    newer: &Root,
    is_newer_expired: bool,
) -> Result<bool> {
    let newer_entries: FxHashMap<_, _> =
        newer.tenants.iter().map(|entry| (entry.key, entry)).collect();
    let pairs: Vec<_> = (older.tenants.iter())
        .filter_map(|entry| Some((entry, *newer_entries.get(&entry.key)?)))
        .collect();
    if pairs.is_empty() {
        return Ok(older.tenants.is_empty());
    }
    let is_directory_intact = (newer.map_version)
        .is_some_and(|version| is_directory_continued(older.map_version.unwrap_or(0), version));
    let is_lost = |key: TenantKey| {
        // A deletion that preceded `older` may be the one that `newer` shows, after a rollback.
        let is_deleted = is_directory_intact
            && newer.deleted_tenant_ids.contains(&key.id)
            && !older.deleted_tenant_ids.contains(&key.id);
        !is_deleted && !newer_entries.contains_key(&key)
    };
    if older.tenants.iter().any(|entry| is_lost(entry.key)) {
        return Ok(false);
    }
    stream::iter(pairs)
        .map(async |(older, newer)| {
            if older.fingerprint == newer.fingerprint && !is_newer_expired {
                return Ok(true);
            }
            let newer_manifest = repository.read_manifest(newer).await?;
            let older_manifest = ignore_damage(repository.read_manifest(older).await)?;
            Ok(older_manifest.is_none_or(|manifest| {
                is_tenant_continued(&manifest, newer_manifest.lsn, &newer_manifest.description)
            }))
        })
        .buffer_unordered(MAX_CONCURRENT_READS)
        .try_all(std::future::ready)
        .await
}
