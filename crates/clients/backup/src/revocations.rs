//! Finds the revocations that disable tokens and passwords in a restored tenant.
//!
//! A leaked token is often revoked after the backup that is restored. So the tenant's newest backup, and the tenant
//! itself if the cluster still has it, add their revocations. So does each other tenant with some of the same
//! tokens: its sources, and the tenants that were restored from it or from them. They replace none, because a forced recovery can lose some.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use pagefork_protocol::{
    backup::{
        GetBootstrapId, ImportSigningKeys, ListTenantsByName, MAX_TOKENS_PER_RESTORE_STEP,
        RestoreStep, TenantDescription,
    },
    revocations::{
        GetKeyStates, GetRevocations, KeyStates, Revocations, TenantRevocations, TokenLineage,
        TokenOrigin,
    },
};
use pagefork_sdk::ApiClient;
use pagefork_types::{BootstrapId, Lsn, TenantId, Timestamp, TokenId};
use rustc_hash::FxHashMap;
use tokio::{sync::OnceCell, time};

use self::newest_copies::{NewestCopies, NewestCopy};
use crate::{
    Repository,
    cluster::{send_first_request, send_read},
    convert_time,
    format::{Manifest, Root, TenantEntry, TenantKey},
};

mod newest_copies;

/// The source's log partition may be lost, and be the reason for the restore.
const SOURCE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct RevocationSources {
    client: ApiClient,
    repository: Arc<Repository>,
    tenant_names: FxHashMap<TenantKey, String>,
    /// Those of the restored backup's cluster.
    bootstrap_id: BootstrapId,
    keys: Option<KeyStates>,
    /// Whether a source that cannot be read is an error instead of a warning.
    keeps_tokens: bool,
    /// Loaded for the first tenant that needs it.
    index: OnceCell<SourceIndex>,
}

struct SourceIndex {
    copies: NewestCopies,
    /// Those of the cluster that receives the restore.
    bootstrap_id: BootstrapId,
    keys: KeyStates,
}

/// All that is known to be revoked of one tenant's tokens.
pub(crate) struct SourceRevocations {
    pub cluster_id: BootstrapId,
    pub tenant_created_at: Timestamp,
    /// The last known one. `None` unless the location has the keys of the tokens.
    pub lineage: Option<TokenLineage>,
    pub newest_manifest: Option<Manifest>,
    /// Each describes the tenant itself.
    own: Vec<Revocations>,
    /// Each describes a tenant from which it was restored.
    inherited: Vec<Revocations>,
}

impl SourceRevocations {
    /// Returns the last known `TokenOrigin::keys_version`.
    pub fn get_keys_version(&self, origin: &TokenOrigin) -> u64 {
        let keys = self.list_revocations(origin).filter_map(|it| it.keys.as_ref());
        keys.map(KeyStates::get_version).fold(origin.keys_version, u64::max)
    }

    fn list_revocations(&self, origin: &TokenOrigin) -> impl Iterator<Item = &Revocations> {
        let created_at = origin.tenant_created_at;
        self.own.iter().chain(&self.inherited).filter(move |it| it.tenant_created_at == created_at)
    }

    pub fn get_min_generation(&self, origins: &[TokenOrigin]) -> u16 {
        let revocations = origins.iter().flat_map(|origin| self.list_revocations(origin));
        revocations.map(|it| *it.valid_generations.start()).max().unwrap_or_default()
    }

    /// Returns the IDs that the revoked tokens have in a tenant with `origins`.
    pub fn list_revoked_ids(&self, origins: &[TokenOrigin]) -> BTreeSet<TokenId> {
        let mut ids = BTreeSet::new();
        for origin in origins {
            for revocations in self.list_revocations(origin) {
                let admin_ids = revocations.keys.iter().flat_map(KeyStates::list_revoked_admin_ids);
                let original_ids = admin_ids.chain(&revocations.revoked_ids);
                ids.extend(original_ids.map(|&id| origin.translate_creator_id(id)));
            }
        }
        ids
    }
}

/// Returns revocations of only the keys, for the tenant of `revocations`.
fn describe_keys(revocations: &Revocations, keys: &KeyStates) -> Revocations {
    Revocations {
        valid_generations: 0..=u16::MAX,
        revoked_ids: Vec::new(),
        keys: Some(keys.clone()),
        ..*revocations
    }
}

impl RevocationSources {
    pub fn new(
        client: &ApiClient,
        repository: &Arc<Repository>,
        root: &Root,
        keeps_tokens: bool,
    ) -> Self {
        Self {
            client: client.clone(),
            repository: repository.clone(),
            tenant_names: root.tenants.iter().map(|it| (it.key, it.name.clone())).collect(),
            bootstrap_id: root.bootstrap_id,
            keys: root.extensions.keys.clone(),
            keeps_tokens,
            index: OnceCell::new(),
        }
    }

    /// Gives the cluster the last known keys of the tenants' clusters, and of the other holders of their names.
    pub async fn import_signing_keys(&self) -> Result<()> {
        for cluster in self.get_index().await?.copies.list_clusters(&self.tenant_names) {
            if let Some(keys) = &cluster.signing_keys {
                send_first_request(&self.client, &ImportSigningKeys(keys.clone())).await?;
                self.repository.warnings.add_message(format!(
                    "the location has the revocations until {}; repeat any later one",
                    convert_time(cluster.time)
                ));
            }
        }
        Ok(())
    }

    pub async fn get_target_cluster_id(&self) -> Result<BootstrapId> {
        Ok(self.get_index().await?.bootstrap_id)
    }

    /// Returns the steps that keep the passwords disabled which the source of `entry` has disabled.
    pub fn list_password_steps(
        &self,
        entry: &TenantEntry,
        description: &TenantDescription,
        source: Option<&SourceRevocations>,
        attempt: Lsn,
    ) -> Vec<RestoreStep> {
        let time = description.extensions.password_upgrade_time;
        let mut steps =
            Vec::from_iter(time.map(|time| RestoreStep::SetPasswordUpgradeTime { attempt, time }));
        if source.is_none() {
            self.repository.warnings.add_message(format!(
                "an earlier release backed up tenant {:?} without its revocations, so it accepts the passwords \
                 that revoked tokens have set; set its roles' passwords again",
                entry.name
            ));
        }
        for revocations in source.iter().flat_map(|it| it.inherited.iter().chain(&it.own)) {
            let mut chunks = revocations.revoked_ids.chunks(MAX_TOKENS_PER_RESTORE_STEP);
            for _ in 0..chunks.len().max(1) {
                let part = Revocations {
                    valid_generations: revocations.valid_generations.clone(),
                    revoked_ids: chunks.next().unwrap_or_default().to_vec(),
                    keys: revocations.keys.clone(),
                    ..*revocations
                };
                steps.push(RestoreStep::AddRevocations { attempt, revocations: part.into() });
            }
        }
        steps
    }

    /// Returns `None` if the source is gone, and only releases that stored no revocations have backed it up.
    pub async fn collect_revocations(
        &self,
        entry: &TenantEntry,
        description: &TenantDescription,
    ) -> Result<Option<SourceRevocations>> {
        let index = self.get_index().await?;
        let copy = (index.copies.find_copy(entry))
            .context("its backup has been deleted, or cannot be read")?;
        let is_source_cluster = |id: BootstrapId| id.is_final() && id == copy.cluster.bootstrap_id;
        let mut states = Vec::from_iter(description.extensions.revocations.clone());
        let newest_manifest = self.read_newest_manifest(entry, copy).await?;
        states.extend(
            newest_manifest.as_ref().and_then(|it| it.description.extensions.revocations.clone()),
        );
        let source_id = is_source_cluster(index.bootstrap_id).then_some(entry.key.id);
        let mut other_states = Vec::new();
        for (tenant_id, state) in self.query_cluster(entry, source_id).await? {
            match Some(tenant_id) == source_id {
                true => states.push(state),
                false => other_states.push((state, Some(&index.keys))),
            }
        }
        for other in index.copies.list_other_holders(entry) {
            let manifest = self.read_newest_manifest(entry, other).await?;
            let state = manifest.and_then(|it| it.description.extensions.revocations);
            other_states.extend(state.map(|state| (state, other.cluster.keys.as_ref())));
        }

        let Some(TenantRevocations { mut own, mut inherited, .. }) = states.first().cloned() else {
            return Ok(None);
        };
        let tenant_created_at = own.tenant_created_at;
        states.retain(|state| state.own.tenant_created_at == tenant_created_at);
        let lineage = (states.iter().max_by_key(|state| *state.own.valid_generations.start()))
            .and_then(|state| state.lineage.clone());
        states.into_iter().for_each(|state| own.add_tokens(state.own));
        let mut all_keys = Vec::from_iter(
            (self.keys.as_ref().filter(|_| is_source_cluster(self.bootstrap_id)).into_iter())
                .chain(&copy.cluster.keys)
                .chain(source_id.map(|_| &index.keys)),
        );
        all_keys.sort_by_key(|keys| keys.get_version());
        all_keys.dedup();
        own.keys = all_keys.pop().cloned();
        let mut all_own =
            Vec::from_iter(all_keys.into_iter().map(|keys| describe_keys(&own, keys)));
        all_own.push(own);
        let source_origins = lineage.iter().flat_map(|lineage| &lineage.origins);
        // The source could revoke the tokens that it had kept of its own sources.
        for origin in source_origins.clone() {
            inherited.extend(all_own.iter().map(|own| origin.convert_revocations(own)));
        }
        for (state, keys) in other_states {
            let revocations = Revocations { keys: keys.cloned(), ..state.own };
            let origins = state.lineage.iter().flat_map(|lineage| &lineage.origins);
            let converted = origins.map(|origin| origin.convert_revocations(&revocations));
            for revocations in converted.chain([revocations.clone()]) {
                let created_at = revocations.tenant_created_at;
                if created_at == tenant_created_at {
                    all_own.push(revocations);
                } else if source_origins.clone().any(|it| it.tenant_created_at == created_at) {
                    inherited.push(revocations);
                }
            }
        }
        let has_identities =
            description.extensions.revocations.as_ref().is_some_and(|it| it.lineage.is_some());
        Ok(Some(SourceRevocations {
            cluster_id: copy.cluster.bootstrap_id,
            tenant_created_at,
            lineage: lineage.filter(|_| has_identities && copy.cluster.signing_keys.is_some()),
            newest_manifest,
            own: all_own,
            inherited,
        }))
    }

    async fn read_newest_manifest(
        &self,
        entry: &TenantEntry,
        copy: &NewestCopy,
    ) -> Result<Option<Manifest>> {
        let result = self.repository.read_manifest(&copy.entry).await;
        self.check_source(entry, "its newest backup", result.map(Some))
    }

    /// Returns the revocations of `source_id`, and of the cluster's live and deleted tenants with the name of `entry`.
    async fn query_cluster(
        &self,
        entry: &TenantEntry,
        source_id: Option<TenantId>,
    ) -> Result<Vec<(TenantId, TenantRevocations)>> {
        let request = ListTenantsByName { name: entry.name.clone() };
        let mut tenant_ids = BTreeSet::from_iter(send_read(&self.client, &request).await?);
        tenant_ids.extend(source_id);
        let mut states = Vec::new();
        for tenant_id in tenant_ids {
            let request = GetRevocations { tenant_id };
            let lookup = async {
                time::timeout(SOURCE_LOOKUP_TIMEOUT, send_read(&self.client, &request)).await?
            };
            let state = self.check_source(entry, "the cluster", lookup.await)?;
            states.extend(state.map(|state| (tenant_id, state)));
        }
        Ok(states)
    }

    fn check_source<T>(
        &self,
        entry: &TenantEntry,
        source: &str,
        result: Result<Option<T>>,
    ) -> Result<Option<T>> {
        let Err(error) = result else { return result };
        let message =
            format!("cannot read the later revocations of tenant {:?} from {source}", entry.name);
        if self.keeps_tokens {
            return Err(error.context(format!("{message}, which --keep-tokens needs")));
        }
        (self.repository.warnings)
            .add_message(format!("{message}, so they disable no password: {error:#}"));
        Ok(None)
    }

    async fn get_index(&self) -> Result<&SourceIndex> {
        let load_index = async || {
            Ok(SourceIndex {
                copies: NewestCopies::load(&self.repository, &self.tenant_names, self.keeps_tokens)
                    .await?,
                bootstrap_id: send_first_request(&self.client, &GetBootstrapId).await?,
                keys: send_read(&self.client, &GetKeyStates).await?,
            })
        };
        self.index.get_or_try_init(load_index).await
    }
}
