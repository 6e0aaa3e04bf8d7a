//! Runs rewrites on behalf of the flush, compaction and sweep tasks.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
};

use pagefork_layers::{FileId, Rewrite, RewriteRequest, SegmentGuard};
use pagefork_types::{Result, SegmentKey};

use crate::node::Node;

/// A shared file holds up to this many times `small_rewrite_bytes`.
const BATCH_SIZE_FACTOR: u64 = 8;
/// The fixed cost of one segment in a batch, as a number of bytes.
const SEGMENT_COST_BYTES: u64 = 4096;
/// The approximate stored size of one timeline in a retained set.
const RETAINED_TIMELINE_BYTES: u64 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RewriteKind {
    Flush,
    Compaction,
    Collection,
}

#[derive(Clone, Copy)]
pub(crate) struct RewritePlan {
    pub key: SegmentKey,
    pub merge_from: Option<usize>,
    /// The approximate size of the input.
    pub size_bytes: u64,
}

impl Node {
    pub fn is_large_rewrite(&self, plan: &RewritePlan) -> bool {
        plan.size_bytes >= self.config.small_rewrite_bytes
    }

    /// Groups small plans, first, and gives each large one its own batch and so its own file.
    pub fn split_into_batches(&self, plans: Vec<RewritePlan>) -> Vec<Vec<RewritePlan>> {
        let (large_plans, small_plans): (Vec<_>, Vec<_>) =
            plans.into_iter().partition(|plan| self.is_large_rewrite(plan));
        let (mut batches, mut free_bytes) = (Vec::<Vec<_>>::new(), 0);
        for plan in small_plans {
            match batches.last_mut() {
                Some(batch) if plan.size_bytes < free_bytes => batch.push(plan),
                _ => {
                    batches.push(vec![plan]);
                    free_bytes = BATCH_SIZE_FACTOR * self.config.small_rewrite_bytes;
                }
            }
            free_bytes = free_bytes.saturating_sub(plan.size_bytes + SEGMENT_COST_BYTES);
        }
        batches.extend(large_plans.into_iter().map(|plan| vec![plan]));
        batches
    }

    /// Runs `plans` one batch at a time, and returns the first error after trying them all.
    pub async fn run_plans(
        &self,
        kind: RewriteKind,
        mut plans: Vec<RewritePlan>,
        sparse_files: BTreeSet<FileId>,
    ) -> Result<()> {
        // Locking in key order prevents a deadlock between two callers.
        plans.sort_unstable_by_key(|plan| plan.key);
        let (sparse_files, mut result) = (Arc::new(sparse_files), Ok(()));
        for plans in self.split_into_batches(plans) {
            let mut batch = Vec::new();
            for plan in plans {
                batch.extend(self.lock_segment(plan.key).await.map(|guard| (guard, plan)));
            }
            result = result.and(self.rewrite_batch(kind, batch, sparse_files.clone()).await);
        }
        result
    }

    /// Rewrites locked segments under the cached retention snapshots. Logs every error.
    pub async fn rewrite_batch(
        &self,
        kind: RewriteKind,
        batch: Vec<(SegmentGuard, RewritePlan)>,
        sparse_files: Arc<BTreeSet<FileId>>,
    ) -> Result<()> {
        let create_request = |(segment, plan): (SegmentGuard, RewritePlan)| {
            let rules = self.retention.get_rules(plan.key.tenant_id);
            // Dropping a version obliges the rewrite to store the retained set, which can be larger.
            let timeline_count =
                rules.as_ref().map_or(0, |rules| rules.get_timeline_count() as u64);
            let is_profitable = kind == RewriteKind::Collection
                || timeline_count * RETAINED_TIMELINE_BYTES <= plan.size_bytes + SEGMENT_COST_BYTES;
            let is_collecting = is_profitable && self.is_collection_enabled();
            RewriteRequest { segment, merge_from: plan.merge_from, rules, is_collecting }
        };
        let requests = batch.into_iter().map(create_request).collect();
        let (pacer, counter) = match kind {
            RewriteKind::Flush => (&self.flush_pacer, &self.counters.flush_count),
            RewriteKind::Compaction => (&self.compaction_pacer, &self.counters.compaction_count),
            RewriteKind::Collection => (&self.compaction_pacer, &self.counters.collection_count),
        };
        let rewrite = Rewrite::new(self.store.clone(), requests, sparse_files);
        let rewrite = pacer.run_job(&self.environment, rewrite).await;
        let outcomes = rewrite
            .inspect_err(|error| tracing::error!(%error, ?kind, "cannot write layers"))
            .map(Rewrite::into_outcomes);
        self.release_resources().await;

        let mut result = Ok(());
        for (key, outcome) in outcomes? {
            match &outcome {
                Ok(()) => {
                    counter.fetch_add(1, Ordering::Relaxed);
                    self.signal_progress(key);
                    self.queue_compaction(key);
                }
                Err(error) => {
                    tracing::error!(%error, ?kind, %key, "cannot rewrite a segment");
                    self.report_error(key, error);
                }
            }
            result = result.and(outcome);
        }
        result
    }
}
