//! Deletes backups, and then every object that no remaining backup uses.
//!
//! Invariant: nothing is deleted unless the metadata of every remaining backup has been read. Roots go
//! first, so an interrupted deletion leaves no backup that lacks an object.
//!
//! A follower runs during a deletion. It uses only the objects of its newest root, and those with that root's tags.

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStoreExt};
use rustc_hash::FxHashSet;
use serde::Serialize;

use crate::{
    Repository,
    expiry::list_marked_ids,
    format::{
        Erasure, FollowerId, ObjectId, ObjectTag, Root, TENANT_DIRECTORY, get_object_tag,
        parse_object_id,
    },
    lock::LockKind,
    repository::ignore_damage,
    staged_files::remove_staged_files,
};

const MAX_CONCURRENT_READS: usize = 16;
const MAX_OBJECTS_PER_DELETION: usize = 1000;

#[derive(Debug, Serialize)]
pub struct DeleteReport {
    pub deleted_ids: Vec<String>,
    pub freed_bytes: u64,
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
        check_followers(repository, &all_ids, &ids).await?;
        let (deleted_ids, kept_ids): (Vec<_>, _) =
            all_ids.into_iter().partition(|id| ids.contains(id));
        let mut used_objects = UsedObjects::default();
        (used_objects.mark_backups(repository, kept_ids).await).context("nothing was deleted")?;
        if is_expiry {
            for id in list_marked_ids(repository).await? {
                ensure!(
                    !ids.contains(&id),
                    "nothing was deleted, because a restore of backup {id} has begun"
                );
            }
        }
        // Oldest first, so that an interruption leaves no backup without the newer ones that date its grace period.
        for id in deleted_ids.iter().rev() {
            repository.store.delete(&Repository::format_root_path(id)).await?;
        }
        for (id, marker) in repository.list_restore_markers().await? {
            if ids.contains(&id) {
                repository.remove_lock(&marker.location).await;
            }
        }

        let archive_ids = repository.list_archive_ids().await?;
        let objects = repository.store.list(Some(&TENANT_DIRECTORY.into()));
        let unused_objects =
            objects.try_filter(|object| std::future::ready(used_objects.is_unused(object)));
        let mut unused_objects: Vec<_> = unused_objects.try_collect().await?;
        let erasures = repository.find_erasures(|_| true).await?;
        used_objects.follower_ids.extend(repository.list_follower_ids().await?);
        // A follower writes a root before any point or object of its archive, so this finds those that were listed.
        used_objects.mark_backups(repository, repository.list_backup_ids().await?).await?;
        unused_objects.retain(|object| used_objects.is_unused(object));
        let unused_erasures =
            repository.find_erasures(|erasure| !used_objects.needs_erasure(erasure)).await?;
        unused_objects
            .extend(unused_erasures.into_iter().filter(|object| erasures.contains(object)));
        let unused_archive_ids = Vec::from_iter(
            archive_ids.into_iter().filter(|id| !used_objects.backup_ids.contains(id)),
        );
        for id in &unused_archive_ids {
            unused_objects.extend(
                repository.list_point_objects(id).await?.into_iter().map(|(_, object)| object),
            );
        }
        for objects in unused_objects.chunks(MAX_OBJECTS_PER_DELETION) {
            lock.check_validity()?;
            delete_objects(repository, objects).await?;
        }
        let mut freed_bytes = unused_objects.iter().map(|object| object.size).sum();
        if let Some(directory) = repository.directory.clone() {
            lock.check_validity()?;
            let has_follower = !repository.list_follower_ids().await?.is_empty();
            let removal = tokio::task::spawn_blocking(move || {
                remove_staged_files(&directory, &unused_archive_ids, has_follower)
            });
            freed_bytes += removal.await?.context("cannot remove partially written objects")?;
        }
        Ok(DeleteReport { deleted_ids, freed_bytes })
    });
    deletion.await
}

pub(crate) async fn delete_objects(repository: &Repository, objects: &[ObjectMeta]) -> Result<()> {
    let paths: Vec<_> = objects.iter().map(|object| Ok(object.location.clone())).collect();
    let deletions = repository.store.delete_stream(stream::iter(paths).boxed());
    // Another `delete` or `erase` may be running.
    let is_found = |result: &Result<_, _>| {
        std::future::ready(!matches!(result, Err(object_store::Error::NotFound { .. })))
    };
    Ok(deletions.filter(is_found).map_ok(drop).try_collect().await?)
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
        let is_followed = match ignore_damage(repository.read_root(id).await)? {
            Some(root) => {
                root.archive.is_some_and(|archive| follower_ids.remove(&archive.follower_id))
            }
            None => true,
        };
        ensure!(
            !is_followed || !deleted_ids.contains(id),
            "nothing was deleted, because `backup follow` is extending backup {id}; if it was killed, its lock \
             expires 10 minutes later"
        );
    }
    Ok(())
}

#[derive(Default)]
struct UsedObjects {
    backup_ids: FxHashSet<String>,
    object_ids: FxHashSet<ObjectId>,
    object_tags: FxHashSet<ObjectTag>,
    follower_ids: FxHashSet<FollowerId>,
}

impl UsedObjects {
    async fn mark_backups(&mut self, repository: &Repository, ids: Vec<String>) -> Result<()> {
        for id in ids {
            if self.backup_ids.insert(id.clone()) {
                (mark_used_objects(repository, &id, self).await)
                    .with_context(|| format!("backup {id} cannot be read"))?;
            }
        }
        Ok(())
    }

    fn needs_erasure(&self, erasure: &Erasure) -> bool {
        erasure.backup_ids.iter().any(|id| self.backup_ids.contains(id))
            || erasure.follower_ids.iter().any(|id| self.follower_ids.contains(id))
    }

    fn is_unused(&self, object: &ObjectMeta) -> bool {
        parse_object_id(&object.location).is_some_and(|id| {
            !self.object_ids.contains(&id) && !self.object_tags.contains(&get_object_tag(id))
        })
    }
}

async fn mark_used_objects(
    repository: &Repository,
    backup_id: &str,
    UsedObjects { object_ids: used_ids, object_tags, follower_ids, .. }: &mut UsedObjects,
) -> Result<()> {
    let Root { mut tenants, archive, .. } = repository.read_root(backup_id).await?;
    follower_ids.extend(archive.as_ref().map(|archive| archive.follower_id));
    object_tags.extend(archive.into_iter().flat_map(|archive| archive.object_tags));
    tenants.retain(|tenant| used_ids.insert(tenant.manifest_id));
    let mut manifests = stream::iter(tenants)
        .map(async |tenant| anyhow::Ok((tenant.key, repository.read_manifest(&tenant).await?)))
        .buffer_unordered(MAX_CONCURRENT_READS);
    let mut index_ids = Vec::new();
    while let Some((key, manifest)) = manifests.try_next().await? {
        used_ids.extend(manifest.tokens.map(|tokens| tokens.object_id));
        let ids = manifest.segments.values().map(|reference| reference.index_id);
        index_ids.extend(ids.filter(|&id| used_ids.insert(id)).map(|id| (key, id)));
    }
    let mut indexes = stream::iter(index_ids)
        .map(|(key, index_id)| repository.read_index(key, index_id))
        .buffer_unordered(MAX_CONCURRENT_READS);
    while let Some(index) = indexes.try_next().await? {
        used_ids.extend(index.pack_page_counts.keys());
    }
    Ok(())
}
