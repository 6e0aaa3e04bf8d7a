//! Merges that are too large to be part of a flush, and the collection of large segments.
//!
//! Each tenant has its own queue and at most a few running jobs, so a long job delays only the jobs of
//! its tenant. A job locks its segment only to install its result, so it delays no flush.

mod queue;

use std::{collections::BTreeSet, sync::Arc};

use pagefork_layers::{DetachedMerge, RetentionRules, Segment};
use pagefork_scheduler::{PermitRequest, Priority};
use pagefork_types::{Error, ErrorCode, Result, SegmentKey, TenantId};
use tokio::time;

pub(crate) use self::queue::{CompactionQueue, SegmentJob};
use crate::{
    disk_space::{SpaceLimitedJob, SpaceUse},
    node::{LOCK_POLL_INTERVAL, Node},
    policy::choose_compaction,
    rewrite::{RewriteKind, RewritePlan},
};

/// A collection that was cancelled for lack of space is retried after this many sweeps, because its garbage
/// may have grown. It is retried at once if the available space grows by an eighth.
const CANCELLED_COLLECTION_SWEEP_COUNT: u32 = 6;

impl Node {
    /// Queues the segment if it has file layers to merge.
    pub fn queue_compaction(&self, segment: &Segment) {
        if self.plan_merge(segment, segment.count_leading_file_layers()).is_some() {
            self.compaction_queue.add_job(segment.key, SegmentJob::Compaction);
        }
    }

    /// Chooses among the first `layer_count` layers, above those that are being merged or are disjoint.
    pub fn plan_merge(&self, segment: &Segment, layer_count: usize) -> Option<RewritePlan> {
        self.plan_bounded_merge(segment, layer_count, u64::MAX)
    }

    /// Like [`Self::plan_merge`], among the newest layers whose total size is below `limit_bytes`.
    fn plan_bounded_merge(
        &self,
        segment: &Segment,
        layer_count: usize,
        limit_bytes: u64,
    ) -> Option<RewritePlan> {
        let mut floor = segment.get_merge_floor().max(segment.count_disjoint_layers());
        let (key, mut sizes) = (segment.key, segment.list_layer_sizes());
        sizes.truncate(layer_count);
        while sizes.get(floor..)?.iter().sum::<u64>() >= limit_bytes {
            floor += 1;
        }
        let page_read_count = segment.count_recent_page_reads();
        let index = floor + choose_compaction(sizes.get(floor..)?, page_read_count, &self.config)?;
        let size_bytes = sizes[index..].iter().sum();
        (!self.is_damaged(key)).then_some(RewritePlan { key, merge_from: Some(index), size_bytes })
    }

    pub async fn run_compactions(self: Arc<Self>) {
        loop {
            self.compaction_queue.signal.notified().await;
            for tenant_id in std::mem::take(&mut *self.compaction_queue.new_workers.lock()) {
                tokio::spawn(self.clone().run_tenant_jobs(tenant_id));
            }
        }
    }

    async fn run_tenant_jobs(self: Arc<Self>, tenant_id: TenantId) {
        while let Some((key, job)) = self.compaction_queue.take_job(tenant_id) {
            if let Some(segment) = self.store.get_segment(key)
                && Box::pin(self.run_segment_job(segment, job)).await.is_err()
            {
                time::sleep(self.config.retry_interval).await;
            }
        }
    }

    async fn run_segment_job(
        self: &Arc<Self>,
        segment: Arc<Segment>,
        job: SegmentJob,
    ) -> Result<()> {
        let (key, queue) = (segment.key, &self.compaction_queue);
        let result = self.run_merge(segment.clone(), job).await;
        if segment.get_merge_floor() > 0 {
            queue.deferred_keys.lock().extend((job == SegmentJob::Collection).then_some(key));
        } else if queue.deferred_keys.lock().remove(&key) {
            queue.add_job(key, SegmentJob::Collection);
        }
        result
    }

    async fn run_merge(self: &Arc<Self>, segment: Arc<Segment>, job: SegmentJob) -> Result<()> {
        let (key, tenant_id) = (segment.key, segment.key.tenant_id);
        let queue = &self.compaction_queue;
        let plan_compaction = || {
            let limit_bytes = self.ledger.get_compaction_limit_bytes();
            self.plan_bounded_merge(&segment, segment.count_leading_file_layers(), limit_bytes)
        };
        let (kind, space_use, plan) = match job {
            SegmentJob::Compaction => {
                self.find_disjoint_layers(&segment).await?;
                let plan = plan_compaction().map(|plan| (plan, usize::MAX));
                (RewriteKind::Compaction, SpaceUse::Compaction, plan)
            }
            SegmentJob::Collection => {
                if queue.is_collection_postponed(key, self.ledger.get_available_bytes()) {
                    return Ok(());
                }
                (
                    RewriteKind::Collection,
                    SpaceUse::Collection,
                    self.plan_collection(&segment).await,
                )
            }
        };
        let Some((plan, end_index)) = plan else { return Ok(()) };
        if plan.merge_from.is_none() {
            return self.run_plans(kind, vec![plan], BTreeSet::new()).await;
        }
        let mut layer_plan = None;
        if job == SegmentJob::Collection
            && plan.size_bytes > self.ledger.get_collection_limit_bytes()
        {
            layer_plan = self.plan_layer_collection(&segment).await;
        }
        let (plan, end_index) = layer_plan.unwrap_or((plan, end_index));
        let request = PermitRequest::new(tenant_id, Priority::Low, plan.size_bytes);
        let slot = self.compaction_queue.merge_slots.acquire_permit(request).await?;
        self.refresh_retention([tenant_id].into_iter()).await;
        // The layers may have changed meanwhile.
        let plan = if job == SegmentJob::Compaction { plan_compaction() } else { Some(plan) };
        let Some((plan, index)) = plan.and_then(|plan| Some((plan, plan.merge_from?))) else {
            return Ok(());
        };
        let reservation = Arc::new(self.ledger.reserve_space(space_use, plan.size_bytes));
        // A collection frees space, so one whose input exceeds the free space still runs, but alone.
        while !reservation.can_start_merge() {
            time::sleep(LOCK_POLL_INTERVAL).await;
        }
        let initial_nonce = self.retention.get_term_nonce(tenant_id);
        let (rules, is_collecting) = self.choose_rules(kind, &plan);
        let is_free = index >= segment.get_merge_floor();
        let image_budget_bytes = self.compute_image_budget(kind, &segment, 1);
        let (indexes, initial_rules) = (index..end_index, rules.clone());
        let create_merge = || {
            DetachedMerge::from_range(self.store.clone(), segment, indexes, rules, is_collecting)
        };
        let Some(mut merge) = is_free.then(create_merge).flatten() else { return Ok(()) };
        merge.image_budget_bytes = image_budget_bytes;

        let get_output_bytes = DetachedMerge::get_output_bytes;
        let merge =
            SpaceLimitedJob { job: merge, get_output_bytes, reservation: reservation.clone() };
        let merge = self.run_job(&self.compaction_pacer, Some(tenant_id), merge).await;
        drop(slot);
        let mut merged_layers = match merge.map(|limited_job| limited_job.job.into_result()) {
            Ok(Some(merged_layers)) => merged_layers,
            result => {
                self.release_resources().await;
                return result
                    .map(drop)
                    .inspect_err(|error| self.report_merge_error(kind, key, error));
            }
        };
        let Some(guard) = self.lock_segment(key).await else { return Ok(()) };
        // A log that has lost a purge, with or without a forced recovery, has begun a new term.
        let has_new_term = initial_nonce.as_ref().is_some_and(|nonce| {
            self.retention.get_term_nonce(tenant_id).is_none_or(|it| !Arc::ptr_eq(nonce, &it))
        });
        if has_new_term && !self.has_successor_rules(key, initial_rules).await {
            drop((guard, merged_layers));
            self.release_resources().await;
            return Ok(());
        }
        let size_bytes = guard.get_summary().memory_bytes;
        let plan = RewritePlan { key, merge_from: None, size_bytes };
        let mut request = self.create_rewrite_request(RewriteKind::Flush, guard, &plan, 1);
        merged_layers.may_span_recovery = initial_nonce.is_none() || has_new_term;
        request.merged_layers = Some(merged_layers);
        let tenant_id = Some(tenant_id).filter(|_| self.is_large_rewrite(&plan));
        self.run_rewrite(kind, tenant_id, vec![request], Arc::default()).await
    }

    /// Returns whether the segment's current rules retain no position that `initial_rules` did not.
    async fn has_successor_rules(
        &self,
        key: SegmentKey,
        initial_rules: Option<Arc<RetentionRules>>,
    ) -> bool {
        let Some((initial_rules, rules)) = initial_rules.zip(self.get_retention_rules(key)) else {
            return false;
        };
        self.environment.run_blocking(move || rules.is_successor_of(&initial_rules)).await
    }

    async fn find_disjoint_layers(&self, segment: &Arc<Segment>) -> Result<()> {
        if segment.count_disjoint_candidates() <= segment.count_disjoint_layers() {
            return Ok(());
        }
        let (key, segment) = (segment.key, segment.clone());
        let step = move || Ok((segment.find_disjoint_layers()?, 0));
        let result = self.run_step(&self.compaction_pacer, Some(key.tenant_id), step).await;
        result.inspect_err(|error| self.report_error(key, error))
    }

    fn report_merge_error(&self, kind: RewriteKind, key: SegmentKey, error: &Error) {
        if kind == RewriteKind::Collection && error.code == ErrorCode::StorageFull {
            let retry_time = time::Instant::now()
                + self.config.sweep_interval * CANCELLED_COLLECTION_SWEEP_COUNT;
            let cancellation = (retry_time, self.ledger.get_available_bytes());
            self.compaction_queue.cancelled_collections.lock().insert(key, cancellation);
        }
        self.report_rewrite_error(kind, Some(key), error);
    }

    pub async fn compact_everything(&self) -> Result<()> {
        let segments = self.store.list_segments();
        self.fetch_retention(segments.iter().map(|segment| segment.key.tenant_id).collect())
            .await?;
        let plans: Vec<_> = (self.remove_purged_segments(segments).await?.into_iter())
            .map(|segment| RewritePlan {
                key: segment.key,
                merge_from: Some(0),
                size_bytes: segment.get_summary().get_physical_bytes(),
            })
            .collect();
        self.run_plans(RewriteKind::Collection, plans, BTreeSet::new()).await?;
        // A merge whose input was just replaced keeps those files until its next step.
        for segment in self.store.list_segments() {
            while segment.has_stale_merge() {
                time::sleep(LOCK_POLL_INTERVAL).await;
            }
        }
        self.relocate_objects(0.0).await
    }
}
