//! Compares a restored tenant with its source. The storage nodes of each cluster compute their side's digests.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_types::SegmentKey;

use super::TenantRestore;
use crate::{
    digests::{DigestPlan, DigestSource, check_digests},
    format::SegmentReference,
    tree::Tree,
};

const MAX_CONCURRENT_SEGMENTS: usize = 8;

fn add_digests(sums: &mut [u64], digests: Vec<u64>) {
    sums.iter_mut().zip(digests).for_each(|(sum, digest)| *sum = sum.wrapping_add(digest));
}

/// Returns each position's digest over all segments, because the new tenant's segments may have another size.
pub(super) fn sum_source_digests<'a>(
    tree: &Tree,
    segments: impl Iterator<Item = &'a SegmentReference>,
) -> Option<Vec<u64>> {
    let mut sums = vec![0; tree.positions.len()];
    for reference in segments {
        add_digests(&mut sums, reference.digests.as_ref()?.expand_digests(tree));
    }
    Some(sums)
}

impl TenantRestore {
    /// Every position must have been copied.
    pub(super) async fn check_source_digests(self: &Arc<Self>) -> Result<()> {
        let Some(source_digests) = &self.source_digests else { return Ok(()) };
        let plan = &DigestPlan::new(&self.tree);
        // The plan addresses positions only by index, so their order need not follow the new IDs.
        let mut copied_tree = self.tree.clone();
        for (&index, copy) in &*self.copied_positions.lock().expect("no holder panics") {
            let position = &mut copied_tree.positions[index];
            (position.link, position.lsn) = (copy.timeline, copy.lsn);
        }
        let copied_tree = &copied_tree;
        let segment_lsns = self.segment_lsns.lock().expect("no holder panics").clone();
        let mut segment_digests = stream::iter(segment_lsns)
            .map(|(index, last_write_lsn)| async move {
                let source = DigestSource {
                    client: &self.job.client,
                    permits: &self.job.blocks,
                    segment: SegmentKey { tenant_id: self.tenant_id, index },
                    last_write_lsn,
                    checksum_tenant_id: self.source_key.id,
                };
                plan.fetch_digests(copied_tree, source, None).await
            })
            .buffer_unordered(MAX_CONCURRENT_SEGMENTS);
        let mut sums = vec![0; self.tree.positions.len()];
        while let Some(digests) = segment_digests.try_next().await? {
            add_digests(&mut sums, digests);
        }
        check_digests(&self.tree, &sums, source_digests)
            .context("the restored tenant differs from its source, and stays closed")
    }
}
