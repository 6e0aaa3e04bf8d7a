//! Reads everything that a restore of a backup would read, without a cluster.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_types::SegmentIndex;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::{
    Repository, convert_time,
    format::{Manifest, ObjectId, Root, TenantEntry},
    repository::ignore_damage,
    segment_verification::verify_segment,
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
    repository.read_token_list(entry.key, &manifest).await?;
    let mut page_count = 0;
    for reference in manifest.segments.values() {
        page_count += verify_segment(&repository, entry.key, layout, &tree, reference).await?;
    }
    Ok(page_count)
}

/// Checks that the deletion of a backup does not remove the only intact copy of anything. Damage to a segment that is
/// the same in both backups affects them equally, so only the other segments of the newer one are read.
#[derive(Default)]
pub(crate) struct ReplacementVerifier {
    /// The IDs of each verified pair of a newer manifest and the older one that it replaces.
    verified_pairs: FxHashSet<(ObjectId, ObjectId)>,
    verified_segments: FxHashSet<VerifiedSegment>,
}

/// A segment that reproduces the digests in the manifest with this ID.
type VerifiedSegment = (ObjectId, SegmentIndex);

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
        let segments = stream::iter(pairs)
            .map(|(older, newer)| {
                verify_changed_segments(repository, older, newer, &self.verified_segments)
            })
            .buffer_unordered(MAX_CONCURRENT_TENANTS)
            .try_concat()
            .await?;
        self.verified_segments.extend(segments);
        Ok(())
    }
}

/// Verifies and returns the segments of `newer` whose index or digests differ from those of `older`.
async fn verify_changed_segments(
    repository: &Arc<Repository>,
    older: &TenantEntry,
    newer: &TenantEntry,
    verified_segments: &FxHashSet<VerifiedSegment>,
) -> Result<Vec<VerifiedSegment>> {
    let older_manifest = ignore_damage(repository.read_manifest(older).await)?;
    let (older_segments, older_extensions) =
        older_manifest.map(|it| (it.segments, it.extensions)).unwrap_or_default();
    let manifest = repository.read_manifest(newer).await?;
    if manifest.extensions.token_list_id != older_extensions.token_list_id {
        repository.read_token_list(newer.key, &manifest).await?;
    }
    let Manifest { description, segments, .. } = manifest;
    let (tree, mut changed_segments) = (Tree::new(&description)?, Vec::new());
    for (index, reference) in segments {
        let segment = (newer.manifest_id, index);
        if older_segments.get(&index) != Some(&reference) && !verified_segments.contains(&segment) {
            verify_segment(repository, newer.key, description.layout, &tree, &reference).await?;
            changed_segments.push(segment);
        }
    }
    Ok(changed_segments)
}
