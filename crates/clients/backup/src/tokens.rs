//! Copies a tenant's tokens and revocations, and selects those that a restore installs.
//!
//! Invariant: a restore of an earlier time undoes no revocation that the location has.

use anyhow::Result;
use pagefork_protocol::backup::{
    ExportTokens, ImportSigningKeys, MAX_TOKENS_PER_MESSAGE, SigningKeys, TenantTokens,
};
use pagefork_sdk::ApiClient;
use rustc_hash::FxHashMap;

use crate::{
    Repository,
    cluster::{send_first_request, send_read},
    convert_time,
    format::{ObjectKind, TenantEntry, TenantKey, TokenReference},
    job::{BackupJob, TokenSource},
};

const MAX_REPORTED_TENANTS: usize = 20;

impl BackupJob {
    pub async fn copy_tokens(&self, key: TenantKey, checksum: u64) -> Result<TokenReference> {
        let mut tokens = TenantTokens::default();
        loop {
            let request = ExportTokens {
                tenant_id: key.id,
                last_revoked_id: tokens.revoked_ids.last().copied(),
                last_listed_id: tokens.listed_tokens.last().map(|token| token.id),
            };
            let mut part = send_read(&self.client, &request).await?;
            let is_last =
                part.revoked_ids.len().max(part.listed_tokens.len()) < MAX_TOKENS_PER_MESSAGE;
            let TenantTokens { mut revoked_ids, mut listed_tokens, .. } = tokens;
            revoked_ids.append(&mut part.revoked_ids);
            listed_tokens.append(&mut part.listed_tokens);
            // A rotation clears the revocations, so the generation must be that of the last part.
            tokens = TenantTokens { revoked_ids, listed_tokens, ..part };
            if is_last {
                break;
            }
        }
        tokens.listed_tokens.retain(|token| token.id.get_generation() >= tokens.min_generation);
        let object_id =
            self.repository.write_object(key, ObjectKind::Tokens, self.object_tag, &tokens).await?;
        Ok(TokenReference { object_id, checksum })
    }
}

/// Finds the newest copy of each of `tenants`, and adds the keys of its tokens to the cluster. Omits a tenant if
/// another one has since had its name, because that one may have inherited and revoked its tokens.
pub async fn prepare_token_sources(
    client: &ApiClient,
    repository: &Repository,
    tenants: &[TenantEntry],
) -> Result<FxHashMap<TenantKey, TokenSource>> {
    let mut missing_keys =
        FxHashMap::from_iter(tenants.iter().map(|entry| (&entry.name, entry.key)));
    let (mut sources, mut newest_keys) = (FxHashMap::default(), Vec::<(SigningKeys, _)>::new());
    let archives = repository.list_archives().await?;
    for id in repository.sort_backup_ids(|id| archives.get(id)?.last().copied()).await? {
        if missing_keys.is_empty() {
            break;
        }
        let root = repository.read_root(&id).await?;
        // This fails for a missing or damaged point, which may have had a revocation.
        repository
            .replay_points(&id, root.clone(), archives.get(&id).map_or(&[], Vec::as_slice), &[])
            .await?;
        let root = repository.add_last_copies(&id, root).await?;
        let Some(keys @ SigningKeys { cluster_id, .. }) = root.signing_keys else { continue };
        if newest_keys.iter().all(|(newer, _)| newer.cluster_id != cluster_id) {
            newest_keys.push((keys, root.created_at));
        }
        for entry in root.tenants.into_iter().rev() {
            if missing_keys.remove(&entry.name) == Some(entry.key) {
                sources.insert(entry.key, TokenSource { cluster_id, entry });
            }
        }
    }
    for (keys, time) in newest_keys {
        if sources.values().any(|source| source.cluster_id == keys.cluster_id) {
            send_first_request(client, &ImportSigningKeys(keys)).await?;
            repository.warnings.add_message(format!(
                "tokens that were revoked or rotated after {} are valid again",
                convert_time(time)
            ));
        }
    }
    let omitted_names = Vec::from_iter(
        tenants.iter().filter(|it| !sources.contains_key(&it.key)).map(|it| &it.name),
    );
    if let Some(first_names) = omitted_names.chunks(MAX_REPORTED_TENANTS).next() {
        repository.warnings.add_message(format!(
            "{} tenants do not keep their tokens, because an earlier release wrote their backup or a newer one has \
             another tenant of that name: {first_names:?}",
            omitted_names.len()
        ));
    }
    Ok(sources)
}
