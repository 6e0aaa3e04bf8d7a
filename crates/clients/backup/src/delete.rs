//! Deletes backups, and then every object that no remaining backup uses.
//!
//! Invariant: nothing is deleted unless the metadata of every remaining backup has been read, and each
//! tenant's newest remaining copy has all its packs. Roots go first, so an interrupted deletion leaves no backup
//! that lacks an object.

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStoreExt, path::Path};
use rustc_hash::FxHashSet;
use serde::Serialize;

use crate::{
    Repository,
    expiry::list_marked_ids,
    format::{ObjectId, TENANT_DIRECTORY, TenantKey},
    lock::{Lock, LockKind, is_version_id},
    object_sizes::ObjectSizes,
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
        let (deleted_ids, kept_ids): (Vec<_>, _) =
            all_ids.into_iter().partition(|id| ids.contains(id));
        let mut objects = repository.list_tenant_objects(&TENANT_DIRECTORY.into()).await?;
        let mut used = UsedObjects::default();
        used.sizes.add_objects(&objects);
        for id in kept_ids {
            (used.add_backup(repository, &id).await).with_context(|| {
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
            has_retained_root |= delete_object(repository, lock, &Repository::format_root_path(id)).await?;
        }
        let receipts = repository.list_backup_references(RECEIPT_PREFIX).await?;
        for (id, marker) in repository.list_restore_markers().await?.into_iter().chain(receipts) {
            if ids.contains(&id) {
                repository.remove_lock(&marker.location).await;
            }
        }

        objects.retain(|(id, _)| !used.ids.contains(id));
        let (mut freed_bytes, mut retained_bytes) = (0, 0);
        let mut deletions = stream::iter(objects)
            .map(async |(_, object)| anyhow::Ok((delete_object(repository, lock, &object.location).await?, object.size)))
            .buffer_unordered(MAX_CONCURRENT_DELETIONS);
        while let Some((is_retained, size_bytes)) = deletions.try_next().await? {
            *(if is_retained { &mut retained_bytes } else { &mut freed_bytes }) += size_bytes;
        }
        if has_retained_root || retained_bytes > 0 {
            repository.warnings.add_message(format!(
                "the bucket's versioning keeps deleted objects as noncurrent versions, with {retained_bytes} bytes of \
                 tenants' data; they stay readable until a lifecycle rule of the bucket expires them"
            ));
        }
        if let Some(directory) = repository.directory.clone() {
            lock.check_validity()?;
            let removal = tokio::task::spawn_blocking(move || remove_staged_files(&directory));
            freed_bytes += removal.await?.context("cannot remove partially written objects")?;
        }
        Ok(DeleteReport { deleted_ids, freed_bytes, retained_bytes })
    });
    deletion.await
}

/// Returns whether the store keeps the object as a noncurrent version. It does so with every object while the
/// bucket's versioning is enabled. While that is suspended, it keeps those that were written when it was enabled.
///
/// The versions are not deleted, because they are what protects backups from a leaked key of the bucket.
async fn delete_object(repository: &Repository, lock: &Lock, path: &Path) -> Result<bool> {
    let mut is_retained = lock.is_versioned();
    if !is_retained && repository.directory.is_none() {
        is_retained = match repository.store.head(path).await {
            Err(object_store::Error::NotFound { .. }) => false,
            result => is_version_id(result?.version),
        };
    }
    lock.check_validity()?;
    repository.store.delete(path).await?;
    Ok(is_retained)
}

/// The objects of the backups that remain, which are added newest first.
#[derive(Default)]
struct UsedObjects {
    ids: FxHashSet<ObjectId>,
    tenant_keys: FxHashSet<TenantKey>,
    sizes: ObjectSizes,
}

impl UsedObjects {
    /// Fails if a tenant's newest copy lacks a pack. For an older copy, that is a warning.
    async fn add_backup(&mut self, repository: &Repository, backup_id: &str) -> Result<()> {
        let mut tenants = repository.read_root(backup_id).await?.tenants;
        tenants.retain(|tenant| self.ids.insert(tenant.manifest_id));
        let mut manifests = stream::iter(&tenants)
            .map(async |tenant| anyhow::Ok((tenant.key, repository.read_manifest(tenant).await?)))
            .buffer_unordered(MAX_CONCURRENT_READS);
        let mut index_ids = Vec::new();
        while let Some((key, manifest)) = manifests.try_next().await? {
            let ids = manifest.segments.values().map(|reference| reference.index_id);
            index_ids.extend(ids.filter(|&id| self.ids.insert(id)).map(|id| (key, id)));
        }
        let mut indexes = stream::iter(index_ids)
            .map(async |(key, id)| anyhow::Ok((key, repository.read_index(key, id).await?)))
            .buffer_unordered(MAX_CONCURRENT_READS);
        while let Some((key, index)) = indexes.try_next().await? {
            self.ids.extend(index.pack_page_counts.keys());
            match self.sizes.check_packs(key, &index) {
                Err(error) if self.tenant_keys.contains(&key) => (repository.warnings)
                    .add_message(format!("the older backup {backup_id} is not intact: {error:#}")),
                result => result?,
            }
        }
        self.tenant_keys.extend(tenants.iter().map(|tenant| tenant.key));
        Ok(())
    }
}
