//! Reads everything that a restore of a backup would read, without a cluster.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_types::SegmentIndex;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::{
    Repository, convert_time,
    format::{BlockLocation, Manifest, ObjectId, Root, TenantEntry},
    repository::ignore_damage,
    segment_verification::{MAX_CONCURRENT_BLOCKS, verify_segment},
    selection::{BackupSelector, RestoreSource},
    spawn_task,
    tree::Tree,
};

const MAX_CONCURRENT_TENANTS: usize = 8;

#[derive(Debug, Serialize)]
pub struct VerifyReport {
    pub id: String,
    /// See [`crate::RestoreReport::complete_until`].
    pub complete_until: jiff::Timestamp,
    pub tenant_count: usize,
    pub verified_pages: u64,
}

/// Selects the backup as a restore does.
pub async fn verify_backup(
    repository: &Arc<Repository>,
    selector: &BackupSelector,
    tenants: &[String],
) -> Result<VerifyReport> {
    let RestoreSource { id, root, .. } =
        repository.select_restore_source(selector, tenants).await?;
    let page_counts: Vec<u64> = stream::iter(root.tenants)
        .map(async |entry| {
            let result = spawn_task(verify_tenant(repository.clone(), entry.clone())).await;
            result.with_context(|| format!("cannot verify tenant {:?} of backup {id}", entry.name))
        })
        .buffer_unordered(MAX_CONCURRENT_TENANTS)
        .try_collect()
        .await?;
    let missing_names: Vec<_> = root.failed_tenants.iter().map(|tenant| &tenant.name).collect();
    ensure!(
        missing_names.is_empty(),
        "backup {id} is intact, but it failed for the tenants {missing_names:?}, and no other backup can supply them"
    );
    Ok(VerifyReport {
        id,
        complete_until: convert_time(root.created_at),
        tenant_count: page_counts.len(),
        verified_pages: page_counts.iter().sum(),
    })
}

/// Returns the number of pages.
pub(crate) async fn verify_tenant(repository: Arc<Repository>, entry: TenantEntry) -> Result<u64> {
    let manifest = repository.read_manifest(&entry).await?;
    let (tree, layout) = (Tree::new(&manifest.description)?, manifest.description.layout);
    repository.read_tokens(entry.key, manifest.tokens).await?;
    let mut page_count = 0;
    for reference in manifest.segments.values() {
        page_count += verify_segment(&repository, entry.key, layout, &tree, reference).await?;
    }
    Ok(page_count)
}

/// Checks that the deletion of a backup does not remove the only intact copy of anything. Damage to what both
/// backups share affects them equally, so only the rest of the newer one is read.
#[derive(Default)]
pub(crate) struct ReplacementVerifier {
    /// The IDs of each verified pair of a newer manifest and the older one that it replaces.
    verified_pairs: FxHashSet<(ObjectId, ObjectId)>,
    verified_parts: FxHashSet<VerifiedPart>,
}

#[derive(PartialEq, Eq, Hash)]
enum VerifiedPart {
    /// Its checksum matches.
    Block(BlockLocation),
    /// It reproduces the digests in the manifest with this ID.
    Segment(ObjectId, SegmentIndex),
}

impl ReplacementVerifier {
    pub async fn verify_replacement(
        &mut self,
        repository: &Arc<Repository>,
        older: &Root,
        newer: &Root,
    ) -> Result<()> {
        let newer_entries: FxHashMap<_, _> =
            newer.tenants.iter().map(|entry| (entry.key, entry)).collect();
        let pairs = (older.tenants.iter())
            .filter_map(|older| Some((older, *newer_entries.get(&older.key)?)))
            .filter(|(older, newer)| {
                older.manifest_id != newer.manifest_id
                    && self.verified_pairs.insert((newer.manifest_id, older.manifest_id))
            });
        let parts = stream::iter(pairs)
            .map(|(older, newer)| verify_new_parts(repository, older, newer, &self.verified_parts))
            .buffer_unordered(MAX_CONCURRENT_TENANTS)
            .try_concat()
            .await?;
        self.verified_parts.extend(parts);
        Ok(())
    }
}

/// Reads the objects of `newer` that `older` does not use, and returns what it has verified. A segment that shares
/// no block is also compared with its digests.
async fn verify_new_parts(
    repository: &Arc<Repository>,
    older: &TenantEntry,
    newer: &TenantEntry,
    verified_parts: &FxHashSet<VerifiedPart>,
) -> Result<Vec<VerifiedPart>> {
    let older_manifest = ignore_damage(repository.read_manifest(older).await)?;
    let (older_segments, older_tokens) =
        older_manifest.map(|it| (it.segments, it.tokens)).unwrap_or_default();
    let Manifest { description, segments, tokens, .. } = repository.read_manifest(newer).await?;
    repository.read_tokens(newer.key, tokens.filter(|_| tokens != older_tokens)).await?;
    let (key, tree, mut new_parts) = (newer.key, Tree::new(&description)?, Vec::new());
    for (index, reference) in segments {
        let older_content = match older_segments.get(&index) {
            Some(older) if older.index_id == reference.index_id => continue,
            Some(older) => ignore_damage(repository.read_index(key, older.index_id).await)?,
            None => None,
        };
        let shared_blocks: FxHashSet<_> =
            older_content.iter().flat_map(|it| it.list_blocks()).map(|(block, _)| block).collect();
        let content = repository.read_index(key, reference.index_id).await?;
        let blocks: Vec<_> = content.list_blocks().map(|(&block, _)| block).collect();
        let new_blocks: Vec<_> = (blocks.iter().copied())
            .filter(|block| !shared_blocks.contains(block))
            .filter(|&block| !verified_parts.contains(&VerifiedPart::Block(block)))
            .collect();
        let segment = VerifiedPart::Segment(newer.manifest_id, index);
        if !blocks.iter().any(|block| shared_blocks.contains(block))
            && !verified_parts.contains(&segment)
        {
            verify_segment(repository, key, description.layout, &tree, &reference).await?;
            new_parts.push(segment);
        } else {
            stream::iter(&new_blocks)
                .map(async |&block| repository.read_block(key, block).await.map(drop))
                .buffer_unordered(MAX_CONCURRENT_BLOCKS)
                .try_collect::<()>()
                .await?;
        }
        new_parts.extend(new_blocks.into_iter().map(VerifiedPart::Block));
    }
    Ok(new_parts)
}
