//! A copy of the controller's tenant directory, so that the administrator reaches existing tenants
//! while the controller is down.
//!
//! An entry may be stale. That is safe because a tenant ID keeps its name for life, and the catalog
//! rejects the ID of a deleted tenant.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use pagefork_membership::Cluster;
use pagefork_protocol::{
    cluster::HEARTBEAT_INTERVAL,
    directory::{ResolveTenant, WatchDirectory},
};
use pagefork_types::{Result, TenantId};
use parking_lot::RwLock;

#[derive(Default)]
pub(crate) struct DirectoryMirror(RwLock<HashMap<String, TenantId>>);

impl DirectoryMirror {
    /// Spawns a task that follows the directory until the mirror is dropped.
    pub fn start(cluster: Cluster) -> Arc<Self> {
        let mirror = Arc::default();
        tokio::spawn(watch_directory(cluster, Arc::downgrade(&mirror)));
        mirror
    }

    pub fn get_tenant_id(&self, name: &str) -> Option<TenantId> {
        self.0.read().get(name).copied()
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

async fn watch_directory(cluster: Cluster, mirror: Weak<DirectoryMirror>) {
    let mut known_version = 0;
    while let Some(mirror) = mirror.upgrade() {
        match cluster.query_controller(&WatchDirectory { known_version }).await {
            Ok(response) => {
                known_version = response.version;
                let mut tenant_ids = mirror.0.write();
                for (name, tenant_id) in response.changes {
                    match tenant_id {
                        Some(tenant_id) => tenant_ids.insert(name, tenant_id),
                        None => tenant_ids.remove(&name),
                    };
                }
            }
            Err(error) => {
                tracing::debug!(%error, "cannot watch the tenant directory");
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            }
        }
    }
}
