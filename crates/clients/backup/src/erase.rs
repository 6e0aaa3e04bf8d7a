//! Removes a tenant's data from every backup of a location.
//!
//! Invariant: the erasure is written before any object is deleted, so an interruption damages no backup.

use anyhow::{Result, ensure};
use futures_util::TryStreamExt;
use rustc_hash::FxHashSet;
use serde::Serialize;

use crate::{
    Repository,
    delete::{delete_objects, report_retained_versions},
    format::{Erasure, Root, TenantKey},
    lock::{EXPIRY_SECONDS, LockKind},
    repository::ignore_damage,
    restore_markers::is_restore_marker,
    staged_files::remove_staged_tenant_files,
};

/// The tenants that have had one name.
pub struct ErasedTenants(Vec<TenantKey>);

impl ErasedTenants {
    /// Oldest first.
    pub fn list_ids(&self) -> Vec<u64> {
        self.0.iter().map(|key| key.id.0).collect()
    }
}

#[derive(Debug, Serialize)]
pub struct EraseReport {
    pub tenant_ids: Vec<u64>,
    pub freed_bytes: u64,
    /// See [`crate::DeleteReport::retained_bytes`].
    pub retained_bytes: u64,
}

/// Reads every root and point. It also finds erased tenants, so that an interrupted erasure can be repeated.
pub async fn find_tenants_to_erase(
    repository: &Repository,
    name: &str,
    tenant_id: Option<u64>,
) -> Result<ErasedTenants> {
    let mut keys = FxHashSet::default();
    for id in repository.list_backup_ids().await? {
        let Some(root) = ignore_damage::<Root>(
            repository.read_object(&Repository::format_root_path(&id)).await,
        )?
        else {
            repository
                .warnings
                .add_message(format!("backup {id} is damaged, and was not searched; delete it"));
            continue;
        };
        let root = repository.add_last_copies(&id, root).await?;
        keys.extend(root.tenants.iter().filter(|it| it.name == name).map(|it| it.key));
        keys.extend(root.failed_tenants.iter().filter(|it| it.name == name).map(|it| it.key));
    }
    let mut keys = Vec::from_iter(keys);
    keys.sort_by_key(|key| key.created_at);
    ensure!(!keys.is_empty(), "no backup contains tenant {name:?}");
    if let Some(tenant_id) = tenant_id {
        keys.retain(|key| key.id.0 == tenant_id);
        ensure!(!keys.is_empty(), "no backup contains tenant {name:?} with id={tenant_id}");
    }
    Ok(ErasedTenants(keys))
}

pub async fn erase_tenants(repository: &Repository, tenants: ErasedTenants) -> Result<EraseReport> {
    let listing = repository.run_with_lock(LockKind::Delete, async |lock| {
        for (path, is_expired) in lock.list_locks(repository).await? {
            ensure!(
                is_expired || !is_restore_marker(&path),
                "nothing was erased, because `backup restore` is running on this location. If it was killed or has \
                 failed, repeat this command {EXPIRY_SECONDS} s later, or remove {path}"
            );
        }
        // A follower that has ended before this listing has written all its roots.
        let follower_ids = repository.list_follower_ids().await?.into_iter().collect();
        let backup_ids = repository.list_backup_ids().await?.into_iter().collect();
        repository
            .write_erasure(&Erasure { keys: tenants.0.clone(), backup_ids, follower_ids })
            .await?;
        let mut objects = Vec::new();
        // The default key has the probes of slow uploads, which are parts of any tenant's objects.
        for key in tenants.0.iter().chain([&TenantKey::default()]) {
            objects.extend(
                repository
                    .store
                    .list(Some(&key.format_directory().into()))
                    .try_collect::<Vec<_>>()
                    .await?,
            );
            if let Some(location) = repository.directory.clone() {
                let directory = key.format_directory();
                tokio::task::spawn_blocking(move || {
                    remove_staged_tenant_files(&location, &directory, Default::default())
                })
                .await??;
            }
        }
        lock.check_validity()?;
        Ok((objects, lock.is_versioned()))
    });
    // No new backup can use these objects, so a follower need not wait for their deletion.
    let (objects, is_versioned) = listing.await?;
    let (freed_bytes, retained_bytes) =
        delete_objects(repository, objects, is_versioned, None).await?;
    if retained_bytes > 0 {
        report_retained_versions(repository, retained_bytes);
    }
    Ok(EraseReport { tenant_ids: tenants.list_ids(), freed_bytes, retained_bytes })
}
