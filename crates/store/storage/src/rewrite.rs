//! Runs rewrites on behalf of the flush, compaction and sweep tasks.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pagefork_layers::{FileId, RetentionRules, Rewrite, RewriteRequest, Segment, SegmentGuard};
use pagefork_types::{Error, Result, SegmentKey, TenantId};
use tokio::time::Instant;

use crate::{
    disk_space::{SpaceLimitedJob, SpaceUse},
    node::Node,
    work_scheduler::SHARED_TENANT_ID,
};

/// A shared file holds up to this many times `small_rewrite_bytes`.
const BATCH_SIZE_FACTOR: u64 = 8;
/// The fixed cost of one segment in a batch, as a number of bytes.
const SEGMENT_COST_BYTES: u64 = 4096;
/// A rewrite may add images of this size plus this fraction of its segment, which the quota counts only afterwards.
const MIN_IMAGE_BUDGET_BYTES: u64 = 1 << 20;
const IMAGE_GROWTH_DIVISOR: u64 = 4;
/// Those images take at most this fraction of the free space. It exceeds the number of concurrent rewrites.
const IMAGE_SPACE_DIVISOR: u64 = 32;
const ERROR_LOG_INTERVAL: Duration = Duration::from_secs(60);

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

    pub fn get_max_batch_bytes(&self) -> u64 {
        BATCH_SIZE_FACTOR * self.config.small_rewrite_bytes
    }

    /// Groups small plans, first, and gives each large one its own batch and so its own file.
    pub fn split_into_batches(
        &self,
        kind: RewriteKind,
        plans: Vec<RewritePlan>,
    ) -> Vec<Vec<RewritePlan>> {
        let limit_bytes = match kind {
            RewriteKind::Collection => self.ledger.get_collection_limit_bytes() / 2,
            RewriteKind::Flush | RewriteKind::Compaction => u64::MAX,
        };
        let (large_plans, small_plans): (Vec<_>, Vec<_>) =
            plans.into_iter().partition(|plan| self.is_large_rewrite(plan));
        let (mut batches, mut free_bytes) = (Vec::<Vec<_>>::new(), 0);
        for plan in small_plans {
            match batches.last_mut() {
                Some(batch) if plan.size_bytes < free_bytes => batch.push(plan),
                _ => {
                    batches.push(vec![plan]);
                    free_bytes = self.get_max_batch_bytes().min(limit_bytes);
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
        for plans in self.split_into_batches(kind, plans) {
            if kind == RewriteKind::Collection {
                // The input of the previous batch shares its files with other segments.
                self.reclaim_space(plans.iter().map(|plan| plan.size_bytes).sum()).await;
            }
            let mut batch = Vec::new();
            for plan in plans {
                batch.extend(self.lock_segment(plan.key).await.map(|guard| (guard, plan)));
            }
            result = result.and(self.rewrite_batch(kind, batch, sparse_files.clone()).await);
        }
        result
    }

    /// Returns the cached retention snapshot, and whether to collect under it.
    pub fn choose_rules(
        &self,
        kind: RewriteKind,
        plan: &RewritePlan,
    ) -> (Option<Arc<RetentionRules>>, bool) {
        let rules = self.get_retention_rules(plan.key);
        // Dropping a version obliges the rewrite to store the collected set, which can be larger.
        let segment = self.store.get_segment(plan.key);
        let set_bytes = segment.map_or(0, |segment| segment.get_collected_set_bytes());
        let is_profitable =
            kind == RewriteKind::Collection || set_bytes <= plan.size_bytes + SEGMENT_COST_BYTES;
        (rules, is_profitable && self.is_collection_enabled())
    }

    pub fn create_rewrite_request(
        &self,
        kind: RewriteKind,
        segment: SegmentGuard,
        plan: &RewritePlan,
        batch_length: usize,
    ) -> RewriteRequest {
        let ((rules, is_collecting), merge_from) = (self.choose_rules(kind, plan), plan.merge_from);
        let image_budget_bytes = self.compute_image_budget(kind, &segment, batch_length);
        RewriteRequest {
            segment,
            merged_layers: None,
            merge_from,
            rules,
            is_collecting,
            image_budget_bytes,
        }
    }

    /// Returns the bytes by which one of `batch_length` segments may grow, for images that shorten delta chains.
    pub fn compute_image_budget(
        &self,
        kind: RewriteKind,
        segment: &Segment,
        batch_length: usize,
    ) -> u64 {
        // No write precedes a collection, so no quota could stop repeated ones.
        if kind == RewriteKind::Collection {
            return 0;
        }
        let max_bytes = self.ledger.get_free_bytes() / IMAGE_SPACE_DIVISOR / batch_length as u64;
        max_bytes
            .min(MIN_IMAGE_BUDGET_BYTES + segment.get_summary().file_bytes / IMAGE_GROWTH_DIVISOR)
    }

    /// Rewrites locked segments from [`Self::split_into_batches`].
    pub async fn rewrite_batch(
        &self,
        kind: RewriteKind,
        batch: Vec<(SegmentGuard, RewritePlan)>,
        sparse_files: Arc<BTreeSet<FileId>>,
    ) -> Result<()> {
        let tenant_id = match &batch[..] {
            [(_, plan)] if self.is_large_rewrite(plan) => Some(plan.key.tenant_id),
            // The writes of all small tenants depend on it, so it waits for no turn.
            _ if kind == RewriteKind::Flush => None,
            _ => Some(SHARED_TENANT_ID),
        };
        let batch_length = batch.len();
        let create_request =
            |(segment, plan)| self.create_rewrite_request(kind, segment, &plan, batch_length);
        let requests = batch.into_iter().map(create_request).collect();
        self.run_rewrite(kind, tenant_id, requests, sparse_files).await
    }

    /// Reports every error, and returns the first.
    pub async fn run_rewrite(
        &self,
        kind: RewriteKind,
        tenant_id: Option<TenantId>,
        requests: Vec<RewriteRequest>,
        sparse_files: Arc<BTreeSet<FileId>>,
    ) -> Result<()> {
        let (pacer, counter) = match kind {
            RewriteKind::Flush => (&self.flush_pacer, &self.counters.flush_count),
            RewriteKind::Compaction => (&self.compaction_pacer, &self.counters.compaction_count),
            RewriteKind::Collection => (&self.compaction_pacer, &self.counters.collection_count),
        };
        let keys = requests.iter().map(|request| request.segment.key).collect();
        let rewrite = Rewrite::new(self.store.clone(), requests, sparse_files);
        let reservation = (kind != RewriteKind::Flush)
            .then(|| Arc::new(self.ledger.reserve_space(SpaceUse::Collection, 0)));
        let rewrite = match reservation.clone() {
            Some(reservation) => {
                let job = SpaceLimitedJob {
                    job: rewrite,
                    get_output_bytes: Rewrite::get_output_bytes,
                    reservation,
                };
                self.run_job(pacer, tenant_id, job).await.map(|limited_job| limited_job.job)
            }
            None => self.run_job(pacer, tenant_id, rewrite).await,
        };
        let outcomes = rewrite
            .inspect_err(|error| self.report_rewrite_error(kind, None, error))
            .map(Rewrite::into_outcomes);
        if kind == RewriteKind::Flush
            && let Err(error) = &outcomes
        {
            self.disk_space
                .add_failed_flushes(keys, (self.ledger.get_free_bytes() > 0).then_some(error));
        }
        self.release_resources().await;

        let mut result = Ok(());
        for (key, outcome) in outcomes? {
            match &outcome {
                Ok(()) => {
                    counter.fetch_add(1, Ordering::Relaxed);
                    self.disk_space.remove_failed_flush(key);
                    self.signal_progress(key);
                    self.store.get_segment(key).inspect(|segment| self.queue_compaction(segment));
                }
                Err(error) => self.report_rewrite_error(kind, Some(key), error),
            }
            result = result.and(outcome);
        }
        result
    }

    /// A full or failing disk fails every retry, so this logs at most once per `ERROR_LOG_INTERVAL`.
    /// Damage is logged for each segment.
    pub fn report_rewrite_error(&self, kind: RewriteKind, key: Option<SegmentKey>, error: &Error) {
        key.inspect(|&key| self.report_error(key, error));
        let mut log_time = self.write_error_time.lock();
        if log_time.is_none_or(|time| time.elapsed() >= ERROR_LOG_INTERVAL) {
            *log_time = Some(Instant::now());
            let key = key.map(tracing::field::display);
            tracing::error!(%error, ?kind, key, "cannot rewrite layers; retrying");
        }
    }
}
