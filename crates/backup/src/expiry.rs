//! Selects the backups that `delete --keep` removes.
//!
//! A backup's number is no evidence that it holds an older one's data: it may come from a replacement
//! cluster that is partly restored, or from another tenant with the same name.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Repository, format::Root, repository::ignore_damage, verify_backup};

const MAX_CONCURRENT_READS: usize = 16;

/// The backups that the kept number of newer ones with the same selection of tenants follow.
#[derive(Default)]
pub struct ExpiredBackups {
    pub superseded_ids: Vec<String>,
    /// No newer backup continues the history of their tenants, so they must stay.
    pub retained_ids: Vec<String>,
}

/// Fails unless each backup that supersedes another is intact, because that may be the only intact copy.
pub async fn list_expired_backups(
    repository: &Arc<Repository>,
    kept_count: usize,
) -> Result<ExpiredBackups> {
    let (mut expired, mut verified_ids) = (ExpiredBackups::default(), FxHashSet::default());
    let mut kept_by_selection = BTreeMap::<_, Vec<(String, Root)>>::new();
    'backups: for id in repository.list_backup_ids().await? {
        let root = repository.read_root(&id).await?;
        let kept_backups = kept_by_selection.entry(root.selection.clone()).or_default();
        if kept_backups.len() >= kept_count {
            for (kept_id, kept_root) in &*kept_backups {
                let describe_failure = || {
                    format!("nothing was deleted, because the newer backup {kept_id} is not intact")
                };
                if is_superseded(repository, &root, kept_root)
                    .await
                    .with_context(describe_failure)?
                {
                    if verified_ids.insert(kept_id.clone()) {
                        verify_backup(repository, Some(kept_id), &[])
                            .await
                            .with_context(describe_failure)?;
                    }
                    expired.superseded_ids.push(id);
                    continue 'backups;
                }
            }
            expired.retained_ids.push(id.clone());
        }
        kept_backups.push((id, root));
    }
    Ok(expired)
}

/// Returns whether `newer` has a tenant of `older`, and none at an earlier LSN. A common tenant shows that
/// both come from one cluster, which has therefore deleted the tenants that `newer` lacks.
async fn is_superseded(repository: &Repository, older: &Root, newer: &Root) -> Result<bool> {
    let newer_entries: FxHashMap<_, _> =
        newer.tenants.iter().map(|entry| (entry.key, entry)).collect();
    let pairs: Vec<_> = (older.tenants.iter())
        .filter_map(|entry| Some((entry, *newer_entries.get(&entry.key)?)))
        .collect();
    if pairs.is_empty() {
        return Ok(older.tenants.is_empty());
    }
    stream::iter(pairs)
        .map(async |(older, newer)| {
            if older.fingerprint == newer.fingerprint {
                return Ok(true);
            }
            let newer_lsn = repository.read_manifest(newer).await?.lsn;
            let older_manifest = ignore_damage(repository.read_manifest(older).await)?;
            Ok(older_manifest.is_none_or(|manifest| manifest.lsn <= newer_lsn))
        })
        .buffer_unordered(MAX_CONCURRENT_READS)
        .try_all(std::future::ready)
        .await
}
