//! Deletes backups, and then every object that no remaining backup uses.
//!
//! Invariant: nothing is deleted unless the metadata of every remaining backup has been read, and each
//! tenant's newest remaining copy has all its packs. Roots go first, so an interrupted deletion leaves no backup
//! that lacks an object.
//!
//! A follower runs during a deletion. It uses only the objects of its newest root, and those with that root's tags.

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStoreExt, path::Path};
use rustc_hash::FxHashSet;
use serde::Serialize;

use crate::{
    Repository,
    encryption::KeyMismatch,
    expiry::list_marked_ids,
    format::{
        Erasure, FollowerId, ObjectId, ObjectTag, Root, TENANT_DIRECTORY, TenantEntry, TenantKey,
        get_object_tag,
    },
    lock::{Lock, LockKind, is_version_id},
    object_sizes::ObjectSizes,
    repository::ignore_damage,
    restore_receipts::RECEIPT_PREFIX,
    staged_files::remove_staged_files,
};

const MAX_CONCURRENT_READS: usize = 16;
const MAX_CONCURRENT_DELETIONS: usize = 16;

#[derive(Debug, Serialize)]
pub struct DeleteReport {
    pub deleted_ids: Vec<String>,
    pub freed_bytes: u64,
    /// The deleted objects that the bucket keeps as noncurrent versions. They are not part of `freed_bytes`.
    pub retained_bytes: u64,
}

/// With `is_expiry`, the user has not named `ids`, and the deletion fails if a restore has begun to read one.
pub async fn delete_backups(
    repository: &Repository,
    ids: Vec<String>,
    is_expiry: bool,
) -> Result<DeleteReport> {
    let deletion = repository.run_with_lock(LockKind::Delete, async |lock| {
        let all_ids = repository.list_backup_ids().await?;
        for id in &ids {
            ensure!(all_ids.contains(id), "backup {id:?} does not exist");
        }
        // Only a read detects a wrong key, and no other backup may remain to be read.
        let is_every_backup = all_ids.iter().all(|id| ids.contains(id));
        for id in ids.iter().filter(|_| is_every_backup) {
            if let Err(error) = repository.read_root(id).await
                && error.is::<KeyMismatch>()
            {
                return Err(error);
            }
        }
        check_followers(repository, &all_ids, &ids).await?;
        let (deleted_ids, mut kept_ids): (Vec<_>, Vec<_>) =
            all_ids.into_iter().partition(|id| ids.contains(id));
        let sorted_ids = repository.list_ids_by_last_point().await?;
        kept_ids.sort_by_cached_key(|id| sorted_ids.iter().position(|it| it == id));
        let mut newest_copies = find_newest_points(repository, &kept_ids).await?;
        // The listings follow the roots and points that they are compared with.
        let archive_ids = repository.list_archive_ids().await?;
        let mut objects = repository.list_tenant_objects(&TENANT_DIRECTORY.into()).await?;
        let (mut used, mut sizes) = (UsedObjects::default(), ObjectSizes::default());
        sizes.add_objects(&objects);
        for id in kept_ids {
            let copies = newest_copies.take_if(|(archive_id, _)| *archive_id == id).map(|it| it.1);
            (used.add_backup(repository, &id, copies, Some(&sizes)).await).with_context(|| {
                format!("nothing was deleted, because backup {id} cannot be read")
            })?;
        }
        if is_expiry {
            for id in list_marked_ids(repository).await? {
                ensure!(
                    !ids.contains(&id),
                    "nothing was deleted, because a restore of backup {id} has begun"
                );
            }
        }
        // Oldest first, so that an interruption leaves no backup without the newer ones that date its grace period.
        let mut has_retained_root = false;
        for id in deleted_ids.iter().rev() {
            let path = Repository::format_root_path(id);
            has_retained_root |=
                delete_object(repository, &path, lock.is_versioned(), Some(lock)).await?;
        }
        let receipts = repository.list_backup_references(RECEIPT_PREFIX).await?;
        for (id, marker) in repository.list_restore_markers().await?.into_iter().chain(receipts) {
            if ids.contains(&id) {
                repository.remove_lock(&marker.location).await;
            }
        }

        let erasures = repository.find_erasures(|_| true).await?;
        used.follower_ids.extend(repository.list_follower_ids().await?);
        // A follower writes a root before any point or object of its archive, so this finds those that were listed.
        for id in repository.list_backup_ids().await? {
            if !used.backup_ids.contains(&id) && !deleted_ids.contains(&id) {
                (used.add_backup(repository, &id, None, None).await)
                    .with_context(|| format!("backup {id} cannot be read"))?;
            }
        }
        objects
            .retain(|&(id, _)| !used.ids.contains(&id) && !used.tags.contains(&get_object_tag(id)));
        let mut objects = Vec::from_iter(objects.into_iter().map(|(_, object)| object));
        let unused_erasures =
            repository.find_erasures(|erasure| !used.needs_erasure(erasure)).await?;
        objects.extend(unused_erasures.into_iter().filter(|object| erasures.contains(object)));
        let unused_archive_ids =
            Vec::from_iter(archive_ids.into_iter().filter(|id| !used.backup_ids.contains(id)));
        for id in &unused_archive_ids {
            objects.extend(
                repository.list_point_objects(id).await?.into_iter().map(|(_, object)| object),
            );
        }
        let deletion = delete_objects(repository, objects, lock.is_versioned(), Some(lock));
        let (mut freed_bytes, retained_bytes) = deletion.await?;
        if has_retained_root || retained_bytes > 0 {
            report_retained_versions(repository, retained_bytes);
        }
        if let Some(directory) = repository.directory.clone() {
            lock.check_validity()?;
            let has_follower = !repository.list_follower_ids().await?.is_empty();
            let removal = tokio::task::spawn_blocking(move || {
                remove_staged_files(&directory, &unused_archive_ids, has_follower)
            });
            freed_bytes += removal.await?.context("cannot remove partially written objects")?;
        }
        Ok(DeleteReport { deleted_ids, freed_bytes, retained_bytes })
    });
    deletion.await
}

/// Fails if a follower builds on one of `deleted_ids`. `all_ids` are newest first.
async fn check_followers(
    repository: &Repository,
    all_ids: &[String],
    deleted_ids: &[String],
) -> Result<()> {
    let mut follower_ids = repository.list_follower_ids().await?;
    for id in all_ids {
        if follower_ids.is_empty() {
            break;
        }
        let root = ignore_damage(repository.read_root(id).await)?;
        let is_followed = root
            .is_none_or(|root| root.get_follower_id().is_some_and(|id| follower_ids.remove(&id)));
        ensure!(
            !is_followed || !deleted_ids.contains(id),
            "nothing was deleted, because `backup follow` is extending backup {id}; if it was killed, its lock \
             expires 10 minutes later"
        );
    }
    Ok(())
}

/// Returns the first of `backup_ids` that has points, with the last copy of each tenant in it.
async fn find_newest_points(
    repository: &Repository,
    backup_ids: &[String],
) -> Result<Option<(String, Vec<TenantEntry>)>> {
    let archive_ids = repository.list_archive_ids().await?;
    let Some(id) = backup_ids.iter().find(|id| archive_ids.contains(id)) else { return Ok(None) };
    let read_copies =
        async { repository.add_last_copies(id, repository.read_root(id).await?).await };
    let root = (read_copies.await)
        .with_context(|| format!("nothing was deleted, because backup {id} cannot be read"))?;
    Ok(Some((id.clone(), root.tenants)))
}

/// Returns the freed bytes, and those that the bucket retains. See [`delete_object`].
pub(crate) async fn delete_objects(
    repository: &Repository,
    objects: Vec<ObjectMeta>,
    is_versioned: bool,
    lock: Option<&Lock>,
) -> Result<(u64, u64)> {
    let (mut freed_bytes, mut retained_bytes) = (0, 0);
    let mut deletions = stream::iter(objects)
        .map(async |object| {
            let is_retained =
                delete_object(repository, &object.location, is_versioned, lock).await?;
            anyhow::Ok((is_retained, object.size))
        })
        .buffer_unordered(MAX_CONCURRENT_DELETIONS);
    while let Some((is_retained, size_bytes)) = deletions.try_next().await? {
        *(if is_retained { &mut retained_bytes } else { &mut freed_bytes }) += size_bytes;
    }
    Ok((freed_bytes, retained_bytes))
}

pub(crate) fn report_retained_versions(repository: &Repository, retained_bytes: u64) {
    repository.warnings.add_message(format!(
        "the bucket's versioning keeps deleted objects as noncurrent versions, with {retained_bytes} bytes of \
         tenants' data; they stay readable until a lifecycle rule of the bucket expires them"
    ));
}

/// Returns whether the store keeps the object as a noncurrent version. It does so with every object while the
/// bucket's versioning is enabled. While that is suspended, it keeps those that were written when it was enabled.
///
/// The versions are not deleted, because they are what protects backups from a leaked key of the bucket.
async fn delete_object(
    repository: &Repository,
    path: &Path,
    is_versioned: bool,
    lock: Option<&Lock>,
) -> Result<bool> {
    let mut is_retained = is_versioned;
    if !is_retained && repository.directory.is_none() {
        is_retained = match repository.store.head(path).await {
            Err(object_store::Error::NotFound { .. }) => false,
            result => is_version_id(result?.version),
        };
    }
    lock.map_or(Ok(()), Lock::check_validity)?;
    match repository.store.delete(path).await {
        // Another `delete` or `erase` may be running.
        Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(is_retained),
        Err(error) => Err(error.into()),
    }
}

/// The objects of the backups that remain, which are added newest first.
#[derive(Default)]
struct UsedObjects {
    ids: FxHashSet<ObjectId>,
    tags: FxHashSet<ObjectTag>,
    backup_ids: FxHashSet<String>,
    follower_ids: FxHashSet<FollowerId>,
    tenant_keys: FxHashSet<TenantKey>,
}

impl UsedObjects {
    fn needs_erasure(&self, erasure: &Erasure) -> bool {
        erasure.backup_ids.iter().any(|id| self.backup_ids.contains(id))
            || erasure.follower_ids.iter().any(|id| self.follower_ids.contains(id))
    }

    /// `last_copies` are those of the backup's points.
    async fn add_backup(
        &mut self,
        repository: &Repository,
        backup_id: &str,
        last_copies: Option<Vec<TenantEntry>>,
        sizes: Option<&ObjectSizes>,
    ) -> Result<()> {
        let Root { tenants, extensions, .. } = repository.read_root(backup_id).await?;
        self.backup_ids.insert(backup_id.to_owned());
        if let Some(archive) = extensions.archive {
            self.follower_ids.insert(archive.follower_id);
            self.tags.extend(archive.object_tags);
        }
        for tenants in last_copies.into_iter().chain([tenants]) {
            self.add_copies(repository, backup_id, tenants, sizes).await?;
        }
        Ok(())
    }

    /// Fails if a tenant's newest copy lacks a pack in `sizes`. For an older copy, that is a warning.
    async fn add_copies(
        &mut self,
        repository: &Repository,
        backup_id: &str,
        mut tenants: Vec<TenantEntry>,
        sizes: Option<&ObjectSizes>,
    ) -> Result<()> {
        tenants.retain(|tenant| self.ids.insert(tenant.manifest_id));
        let mut manifests = stream::iter(&tenants)
            .map(async |tenant| anyhow::Ok((tenant.key, repository.read_manifest(tenant).await?)))
            .buffer_unordered(MAX_CONCURRENT_READS);
        let mut index_ids = Vec::new();
        while let Some((key, manifest)) = manifests.try_next().await? {
            self.ids.extend(manifest.extensions.token_list_id);
            let ids = manifest.segments.values().map(|reference| reference.index_id);
            index_ids.extend(ids.filter(|&id| self.ids.insert(id)).map(|id| (key, id)));
        }
        let mut indexes = stream::iter(index_ids)
            .map(async |(key, id)| anyhow::Ok((key, repository.read_index(key, id).await?)))
            .buffer_unordered(MAX_CONCURRENT_READS);
        while let Some((key, index)) = indexes.try_next().await? {
            self.ids.extend(index.pack_page_counts.keys());
            match sizes.map_or(Ok(()), |sizes| sizes.check_packs(key, &index)) {
                Err(error) if self.tenant_keys.contains(&key) => (repository.warnings)
                    .add_message(format!("the older backup {backup_id} is not intact: {error:#}")),
                result => result?,
            }
        }
        self.tenant_keys.extend(tenants.iter().map(|tenant| tenant.key));
        Ok(())
    }
}
