//! Finds the revocations that disable passwords in a restored tenant.
//!
//! A leaked token is often revoked after the backup that is restored. So the tenant's newest backup, and the tenant
//! itself if the cluster still has it, add their revocations. They replace none, because a forced recovery can lose some.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use pagefork_protocol::{
    backup::{GetBootstrapId, MAX_TOKENS_PER_RESTORE_STEP, RestoreStep, TenantDescription},
    revocations::{GetKeyStates, GetRevocations, KeyStates, Revocations, TenantRevocations},
};
use pagefork_sdk::ApiClient;
use pagefork_types::{BootstrapId, Lsn};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::{sync::OnceCell, time};

use crate::{
    Repository,
    cluster::send_read,
    format::{Root, TenantEntry, TenantKey},
};

/// The source's log partition may be lost, and be the reason for the restore.
const SOURCE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct RevocationSources {
    client: ApiClient,
    repository: Arc<Repository>,
    tenant_keys: FxHashSet<TenantKey>,
    /// Those of the restored backup's cluster.
    bootstrap_id: BootstrapId,
    keys: Option<KeyStates>,
    /// Loaded for the first tenant that can have passwords.
    index: OnceCell<SourceIndex>,
}

struct SourceIndex {
    newest_copies: FxHashMap<TenantKey, NewestCopy>,
    /// Those of the cluster that receives the restore.
    bootstrap_id: BootstrapId,
    keys: KeyStates,
}

struct NewestCopy {
    entry: TenantEntry,
    bootstrap_id: BootstrapId,
    /// The last known keys of its cluster.
    keys: Option<KeyStates>,
}

impl RevocationSources {
    pub fn new(client: &ApiClient, repository: &Arc<Repository>, root: &Root) -> Self {
        Self {
            client: client.clone(),
            repository: repository.clone(),
            tenant_keys: root.tenants.iter().map(|entry| entry.key).collect(),
            bootstrap_id: root.bootstrap_id,
            keys: root.extensions.keys.clone(),
            index: OnceCell::new(),
        }
    }

    /// Returns the steps that keep the passwords disabled which the source of `entry` has disabled.
    pub async fn list_password_steps(
        &self,
        entry: &TenantEntry,
        description: &TenantDescription,
        attempt: Lsn,
    ) -> Result<Vec<RestoreStep>> {
        let time = description.extensions.password_upgrade_time;
        let mut steps =
            Vec::from_iter(time.map(|time| RestoreStep::SetPasswordUpgradeTime { attempt, time }));
        let all_revocations = self.list_revocations(entry, description).await?;
        if all_revocations.is_empty() {
            self.repository.warnings.add_message(format!(
                "an earlier release backed up tenant {:?} without its revocations, so it accepts the passwords \
                 that revoked tokens have set; set its roles' passwords again",
                entry.name
            ));
        }
        for mut revocations in all_revocations {
            let revoked_ids = std::mem::take(&mut revocations.revoked_ids);
            let chunk_count = revoked_ids.len().div_ceil(MAX_TOKENS_PER_RESTORE_STEP).max(1);
            let mut chunks = revoked_ids.chunks(MAX_TOKENS_PER_RESTORE_STEP);
            for _ in 0..chunk_count {
                let revoked_ids = chunks.next().unwrap_or_default().to_vec();
                let revocations = Revocations { revoked_ids, ..revocations.clone() }.into();
                steps.push(RestoreStep::AddRevocations { attempt, revocations });
            }
        }
        Ok(steps)
    }

    /// The result is empty if the source is gone, and only releases that stored no revocations have backed it up.
    async fn list_revocations(
        &self,
        entry: &TenantEntry,
        description: &TenantDescription,
    ) -> Result<Vec<Revocations>> {
        let index = self.index.get_or_try_init(|| self.load_source_index()).await?;
        let copy = index
            .newest_copies
            .get(&entry.key)
            .context("its backup has been deleted, or cannot be read")?;
        let is_source_cluster = |id: BootstrapId| id.is_final() && id == copy.bootstrap_id;
        let mut states = Vec::from_iter(description.extensions.revocations.clone());
        if copy.entry.manifest_id != entry.manifest_id {
            match self.repository.read_manifest(&copy.entry).await {
                Ok(manifest) => states.extend(manifest.description.extensions.revocations),
                Err(error) => self.report_unread_source(entry, "its newest backup", &error),
            }
        }
        if is_source_cluster(index.bootstrap_id) {
            let request = GetRevocations { tenant_id: entry.key.id };
            let lookup = async {
                time::timeout(SOURCE_LOOKUP_TIMEOUT, send_read(&self.client, &request)).await?
            };
            match lookup.await {
                Ok(state) => states.extend(state),
                Err(error) => self.report_unread_source(entry, "the cluster", &error),
            }
        }
        let mut states = states.into_iter();
        let Some(TenantRevocations { mut own, mut inherited }) = states.next() else {
            return Ok(Vec::new());
        };
        states.for_each(|later_state| own.add_tokens(later_state.own));

        let mut all_keys = Vec::from_iter(
            (self.keys.as_ref().filter(|_| is_source_cluster(self.bootstrap_id)).into_iter())
                .chain(&copy.keys)
                .chain(is_source_cluster(index.bootstrap_id).then_some(&index.keys)),
        );
        all_keys.dedup();
        inherited.extend(all_keys.into_iter().map(|keys| Revocations {
            valid_generations: 0..=u16::MAX,
            revoked_ids: Vec::new(),
            keys: Some(keys.clone()),
            ..own
        }));
        inherited.push(own);
        Ok(inherited)
    }

    fn report_unread_source(&self, entry: &TenantEntry, source: &str, error: &anyhow::Error) {
        self.repository.warnings.add_message(format!(
            "cannot read the later revocations of tenant {:?} from {source}, so they disable no password: {error:#}",
            entry.name
        ));
    }

    async fn load_source_index(&self) -> Result<SourceIndex> {
        let mut missing_keys = self.tenant_keys.clone();
        let (mut newest_copies, mut keys_by_cluster) = (FxHashMap::default(), Vec::new());
        for id in self.repository.list_backup_ids().await? {
            if missing_keys.is_empty() {
                break;
            }
            let root = match self.repository.read_root(&id).await {
                Ok(root) => root,
                Err(error) => {
                    let message =
                        format!("the revocations of backup {id} disable no password: {error:#}");
                    self.repository.warnings.add_message(message);
                    continue;
                }
            };
            let (bootstrap_id, mut keys) = (root.bootstrap_id, root.extensions.keys);
            match keys_by_cluster.iter().find(|(id, _)| *id == bootstrap_id) {
                Some((_, newer_keys)) => keys.clone_from(newer_keys),
                None if bootstrap_id.is_final() && keys.is_some() => {
                    keys_by_cluster.push((bootstrap_id, keys.clone()))
                }
                None => {}
            }
            for entry in root.tenants.into_iter().filter(|entry| missing_keys.remove(&entry.key)) {
                newest_copies
                    .insert(entry.key, NewestCopy { entry, bootstrap_id, keys: keys.clone() });
            }
        }
        Ok(SourceIndex {
            newest_copies,
            bootstrap_id: send_read(&self.client, &GetBootstrapId).await?,
            keys: send_read(&self.client, &GetKeyStates).await?,
        })
    }
}
