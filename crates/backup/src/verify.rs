//! Reads everything that a restore of a backup would read, without a cluster.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::{Repository, blocks::BlockPart, format::TenantEntry, spawn_task};

const MAX_CONCURRENT_TENANTS: usize = 8;
const MAX_CONCURRENT_BLOCKS: usize = 16;

#[derive(Debug, Serialize)]
pub struct VerifyReport {
    pub id: String,
    pub tenant_count: usize,
    pub verified_pages: u64,
}

/// Selects the backup as a restore does.
pub async fn verify_backup(
    repository: &Arc<Repository>,
    backup_id: Option<&str>,
    tenants: &[String],
) -> Result<VerifyReport> {
    let (id, root) = repository.find_backup(backup_id, tenants).await?;
    let page_counts: Vec<u64> = stream::iter(root.tenants)
        .map(async |entry| {
            let result = verify_tenant(repository, &entry).await;
            result.with_context(|| format!("cannot verify tenant {:?} of backup {id}", entry.name))
        })
        .buffer_unordered(MAX_CONCURRENT_TENANTS)
        .try_collect()
        .await?;
    Ok(VerifyReport {
        id,
        tenant_count: page_counts.len(),
        verified_pages: page_counts.iter().sum(),
    })
}

/// Returns the number of pages.
pub(crate) async fn verify_tenant(
    repository: &Arc<Repository>,
    entry: &TenantEntry,
) -> Result<u64> {
    let manifest = repository.read_manifest(entry).await?;
    let (key, layout, mut page_count) = (entry.key, manifest.description.layout, 0);
    for reference in manifest.segments.values() {
        let index = repository.read_index(key, reference.index_id).await?;
        let blocks = index.intervals.values().flat_map(|interval| &interval.blocks);
        let verify_block = |(&location, versions)| {
            let (block, repository) = (BlockPart::new(location, versions), repository.clone());
            page_count += block.page_numbers.len();
            spawn_task(async move { block.visit_pages(&repository, key, layout, |_, _| ()).await })
        };
        let results =
            stream::iter(blocks).map(verify_block).buffer_unordered(MAX_CONCURRENT_BLOCKS);
        results.try_collect::<()>().await?;
    }
    Ok(page_count)
}
