//! Finds the last state that a location has of some tenants, of the later holders of their names, and of their clusters.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::Result;
use pagefork_protocol::{backup::ExportedKeys, revocations::KeyStates};
use pagefork_types::{BootstrapId, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    Repository,
    format::{Root, TenantEntry, TenantKey},
    selection::MAX_REPORTED_TENANTS,
};

pub struct ClusterState {
    pub bootstrap_id: BootstrapId,
    pub time: Timestamp,
    pub keys: Option<KeyStates>,
    pub signing_keys: Option<ExportedKeys>,
}

pub struct NewestCopy {
    pub entry: TenantEntry,
    pub cluster: Arc<ClusterState>,
}

pub struct NewestCopies(FxHashMap<String, Vec<NewestCopy>>);

impl NewestCopies {
    /// With `is_strict`, a backup or point that cannot be read is an error instead of a warning.
    pub async fn load(
        repository: &Repository,
        tenant_names: &FxHashMap<TenantKey, String>,
        is_strict: bool,
    ) -> Result<Self> {
        let mut copies =
            FxHashMap::from_iter(tenant_names.values().map(|name| (name.clone(), Vec::new())));
        let (mut missing_count, mut found_keys) = (tenant_names.len(), FxHashSet::default());
        let (mut clusters, mut outdated_names) = (Vec::<Arc<ClusterState>>::new(), BTreeSet::new());
        for id in repository.list_ids_by_last_point().await? {
            if missing_count == 0 {
                break;
            }
            let (root, error) = match repository.read_root(&id).await {
                Ok(root) => repository.apply_intact_points(&id, root, true).await?,
                Err(error) => (Root::default(), Some(error)),
            };
            match error {
                Some(error) if is_strict => {
                    return Err(error.context(format!(
                        "--keep-tokens needs the revocations of backup {id}; remove the damaged object, or omit that option"
                    )));
                }
                Some(error) => repository.warnings.add_message(format!(
                    "the revocations of backup {id} disable no password: {error:#}"
                )),
                None => {}
            }
            let Root {
                bootstrap_id, created_at: time, extensions, tenants, failed_tenants, ..
            } = root;
            let lagging_keys = extensions.lagging_tenants.iter().map(|&(key, _)| key);
            outdated_names.extend(
                (lagging_keys.chain(failed_tenants.iter().map(|tenant| tenant.key)))
                    .filter(|key| !found_keys.contains(key))
                    .filter_map(|key| tenant_names.get(&key)),
            );
            let is_newer_state = |it: &&Arc<ClusterState>| {
                it.bootstrap_id == bootstrap_id && bootstrap_id.is_final() && it.keys.is_some()
            };
            let cluster = clusters.iter().find(is_newer_state).cloned().unwrap_or_else(|| {
                let (keys, signing_keys) = (extensions.keys, extensions.signing_keys);
                clusters.push(Arc::new(ClusterState { bootstrap_id, time, keys, signing_keys }));
                clusters[clusters.len() - 1].clone()
            });
            for entry in tenants {
                let name = tenant_names.get(&entry.key);
                if let Some(copies) = copies.get_mut(name.unwrap_or(&entry.name))
                    && found_keys.insert(entry.key)
                {
                    missing_count -= usize::from(name.is_some());
                    copies.push(NewestCopy { entry, cluster: cluster.clone() });
                }
            }
        }
        if is_strict && !outdated_names.is_empty() {
            repository.warnings.add_message(format!(
                "the newest backup has no current copy of {} tenants, so it may lack their last revocations: {:?}",
                outdated_names.len(),
                Vec::from_iter(outdated_names.iter().take(MAX_REPORTED_TENANTS))
            ));
        }
        Ok(Self(copies))
    }

    pub fn find_copy(&self, tenant: &TenantEntry) -> Option<&NewestCopy> {
        self.0.get(&tenant.name)?.iter().find(|copy| copy.entry.key == tenant.key)
    }

    /// Returns the other tenants with the name of `tenant`.
    pub fn list_other_holders(&self, tenant: &TenantEntry) -> Vec<&NewestCopy> {
        let copies = self.0.get(&tenant.name).into_iter().flatten();
        copies.filter(|copy| copy.entry.key != tenant.key).collect()
    }

    /// Returns the clusters of `tenants`, and those of the other holders that have the same join secret.
    pub fn list_clusters(&self, tenants: &FxHashMap<TenantKey, String>) -> Vec<&ClusterState> {
        let get_checksum =
            |it: &ClusterState| it.signing_keys.as_ref().map(|it| it.secret_checksum);
        let (copies, other_copies): (Vec<_>, Vec<_>) =
            self.0.values().flatten().partition(|copy| tenants.contains_key(&copy.entry.key));
        let checksums = FxHashSet::from_iter(copies.iter().map(|copy| get_checksum(&copy.cluster)));
        let mut clusters = Vec::<&ClusterState>::new();
        for NewestCopy { cluster, .. } in copies.into_iter().chain(other_copies) {
            if checksums.contains(&get_checksum(cluster))
                && clusters.iter().all(|it| it.bootstrap_id != cluster.bootstrap_id)
            {
                clusters.push(cluster);
            }
        }
        clusters
    }
}
