//! A copy of the controller's tenant directory, so that the administrator reaches existing tenants
//! while the controller is down.
//!
//! An entry may be stale. That is safe because a tenant ID keeps its name for life, and the catalog
//! rejects the ID of a deleted tenant. The exception is a tenant whose creation a forced recovery of the
//! controller lost: see [`crate::Authenticator::refresh_tenant_name`].
//!
//! Format: a metadata file that holds the directory's version and the map from names to IDs.

use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use pagefork_membership::Cluster;
use pagefork_platform::{Environment, MetadataFormat};
use pagefork_protocol::{
    cluster::MIN_HEARTBEAT_INTERVAL,
    directory::{ResolveTenant, WatchDirectory},
};
use pagefork_types::{Result, TenantId};
use parking_lot::RwLock;
use tokio::sync::watch;

const FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFTENDIR", version: 1 };

pub(crate) struct DirectoryMirror(RwLock<HashMap<String, TenantId>>);

impl DirectoryMirror {
    /// Spawns a task that follows the directory until the mirror is dropped.
    pub async fn start(
        environment: &Environment,
        cluster: Cluster,
        data_directory: &Path,
    ) -> Arc<Self> {
        let path = data_directory.join("tenant-directory");
        let (file_system, read_path) = (environment.file_system.clone(), path.clone());
        let (version, tenant_ids) = environment
            .run_blocking(move || FORMAT.read_file(&*file_system, &read_path))
            .await
            .inspect_err(|error| tracing::warn!(%error, "ignoring the cached tenant directory"))
            .unwrap_or_default()
            .unwrap_or_default();
        let mirror = Arc::new(Self(RwLock::new(tenant_ids)));
        let (version_sender, versions) = watch::channel(version);
        tokio::spawn(watch_directory(cluster, Arc::downgrade(&mirror), version_sender));
        tokio::spawn(save_directory(environment.clone(), path, Arc::downgrade(&mirror), versions));
        mirror
    }

    pub fn get_tenant_id(&self, name: &str) -> Option<TenantId> {
        self.0.read().get(name).copied()
    }

    /// Visits every tenant.
    pub fn find_tenant_names(&self, tenant_ids: &HashSet<TenantId>) -> HashMap<TenantId, String> {
        let entries = self.0.read();
        let matches = entries.iter().filter(|(_, tenant_id)| tenant_ids.contains(tenant_id));
        matches.map(|(name, &tenant_id)| (tenant_id, name.clone())).collect()
    }

    pub fn find_tenant_name(&self, tenant_id: TenantId) -> Option<String> {
        self.0.read().iter().find(|&(_, &id)| id == tenant_id).map(|(name, _)| name.clone())
    }

    /// Asks the controller, and keeps the answer unless the entry has changed meanwhile.
    pub async fn resolve_tenant(&self, cluster: &Cluster, name: &str) -> Result<TenantId> {
        let previous_id = self.get_tenant_id(name);
        let entry = cluster.query_controller(&ResolveTenant { name: name.to_owned() }).await?;
        let mut tenant_ids = self.0.write();
        if tenant_ids.get(name).copied() == previous_id {
            tenant_ids.insert(entry.name, entry.id);
        }
        Ok(entry.id)
    }
}

async fn watch_directory(
    cluster: Cluster,
    mirror: Weak<DirectoryMirror>,
    version: watch::Sender<u64>,
) {
    while let Some(mirror) = mirror.upgrade() {
        let known_version = *version.borrow();
        match cluster.wait_on_controller(&WatchDirectory { known_version }).await {
            Ok(response) => {
                let mut tenant_ids = mirror.0.write();
                for (name, tenant_id) in response.changes {
                    match tenant_id {
                        Some(tenant_id) => tenant_ids.insert(name, tenant_id),
                        None => tenant_ids.remove(&name),
                    };
                }
                version.send_if_modified(|version| {
                    std::mem::replace(version, response.version) != *version
                });
            }
            Err(error) => {
                tracing::debug!(%error, "cannot watch the tenant directory");
                tokio::time::sleep(MIN_HEARTBEAT_INTERVAL).await;
            }
        }
    }
}

/// Rewrites the file after a change, at most once per heartbeat interval.
async fn save_directory(
    environment: Environment,
    path: PathBuf,
    mirror: Weak<DirectoryMirror>,
    mut versions: watch::Receiver<u64>,
) {
    while versions.changed().await.is_ok()
        && let Some(mirror) = mirror.upgrade()
    {
        // Read before the names, which are then at least as new.
        let version = *versions.borrow_and_update();
        let (file_system, path) = (environment.file_system.clone(), path.clone());
        let write_file = move || {
            let tenant_ids = mirror.0.read().clone();
            FORMAT.write_file(&*file_system, &path, &(version, tenant_ids))
        };
        if let Err(error) = environment.run_blocking(write_file).await {
            tracing::warn!(%error, "cannot cache the tenant directory");
        }
        tokio::time::sleep(MIN_HEARTBEAT_INTERVAL).await;
    }
}
