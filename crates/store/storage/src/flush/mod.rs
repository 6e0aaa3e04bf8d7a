//! Decides when in-memory layers are written to the disk.
//!
//! Invariants:
//! - A segment whose durable LSN trails its applied LSN is in the queue or in a running flush.
//! - Flushes for memory start below the least amount at which a record is rejected, so a rejection
//!   implies flushes that end it.

mod queue;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use pagefork_layers::{Segment, SegmentGuard, SegmentSummary};
use pagefork_protocol::stage::{SYNC_WAIT_DURATION, SyncSegment};
use pagefork_types::{Result, SegmentKey};
use tokio::time::{self, Instant};

pub(crate) use self::queue::FlushQueue;
use crate::{
    node::Node,
    policy::compute_flush_delay,
    rewrite::{RewriteKind, RewritePlan},
};

/// The queue is examined at least this many times per `flush_age`.
const CHECKS_PER_FLUSH_AGE: u32 = 64;
/// Requests that arrive within this time share one examination, and so one file.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);

impl Node {
    /// Notes that a record was applied to the segment of `summary`.
    pub fn queue_flush(&self, key: SegmentKey, summary: &SegmentSummary) {
        self.flush_queue.add_segment(key, false);
        if self.is_full(summary) || self.is_memory_short() {
            self.flush_queue.signal.notify_one();
        }
    }

    pub fn request_flush(&self, key: SegmentKey) {
        self.flush_queue.add_segment(key, true);
        self.flush_queue.signal.notify_one();
    }

    pub async fn sync_segment(self: Arc<Self>, request: SyncSegment) -> Result<()> {
        let SyncSegment { segment: key, lsn, stage_id } = request;
        self.uploads.renew_chunks(key.tenant_id, stage_id);
        let deadline = Instant::now() + SYNC_WAIT_DURATION;
        self.wait_for_segment(key, SYNC_WAIT_DURATION, |it| it.get_applied_lsn() >= lsn).await;
        let is_durable = |segment: &Segment| segment.get_summary().durable_lsn >= lsn;
        if self.store.get_segment(key).is_some_and(|segment| !is_durable(&segment)) {
            self.request_flush(key);
            self.wait_for_segment(key, deadline - Instant::now(), is_durable).await;
        }
        Ok(())
    }

    fn is_full(&self, summary: &SegmentSummary) -> bool {
        summary.memory_bytes >= self.config.flush_bytes.min(self.max_unflushed_bytes / 8)
            || summary.staged_memory_bytes >= self.config.stage_flush_bytes
            || summary.max_commit_count >= self.config.flush_commit_count
    }

    /// The last eighth lets ingest continue while the flushes start.
    fn is_memory_short(&self) -> bool {
        self.store.get_unflushed_bytes() >= self.get_min_rejection_bytes() / 8 * 7
    }

    pub async fn run_flushes(self: Arc<Self>) {
        let check_interval = self.config.flush_age / CHECKS_PER_FLUSH_AGE;
        loop {
            let _ = time::timeout(check_interval, self.flush_queue.signal.notified()).await;
            for plans in self.split_into_batches(RewriteKind::Flush, self.plan_flushes()) {
                let owner = self.is_large_rewrite(&plans[0]).then_some(plans[0].key.tenant_id);
                if !self.flush_queue.has_free_slot(owner) {
                    continue;
                }
                let (node, batch) = (self.clone(), self.lock_batch(plans));
                if !batch.is_empty() {
                    self.flush_queue.running_owners.lock().push(owner);
                    tokio::spawn(async move {
                        node.flush_batch(batch).await;
                        node.flush_queue.release_slot(owner);
                    });
                }
            }
            time::sleep(MIN_CHECK_INTERVAL).await;
        }
    }

    /// Returns the flushes that are due, those that have waited longest first.
    fn plan_flushes(&self) -> Vec<RewritePlan> {
        let mut candidates = Vec::new();
        self.flush_queue.segments.lock().retain(|&key, &mut queued| {
            let Some(segment) = self.store.get_segment(key) else { return false };
            let summary = segment.get_summary();
            let is_dirty = summary.durable_lsn < summary.applied_lsn;
            // A segment that is being rewritten stays queued, and is examined afterwards.
            if is_dirty && !segment.is_locked() {
                candidates.push((queued, summary, segment));
            }
            is_dirty
        });

        // Once one segment is old enough, those that nearly are join it and share its fsync.
        let (now, flush_age) = (Instant::now(), self.config.flush_age);
        let has_old_segment =
            candidates.iter().any(|(queued, ..)| now - queued.first_write_time >= flush_age);
        let min_age = if has_old_segment { flush_age * 3 / 4 } else { flush_age };
        // When memory is short, the largest segments are flushed, down to half of the rejection threshold.
        let mut excess_bytes = 0;
        if self.is_memory_short() {
            candidates.sort_by_key(|(_, summary, _)| std::cmp::Reverse(summary.memory_bytes));
            let queued_bytes: u64 =
                candidates.iter().map(|(_, summary, _)| summary.memory_bytes).sum();
            excess_bytes = queued_bytes.saturating_sub(self.get_min_rejection_bytes() / 2);
        }
        candidates.retain(|(queued, summary, _)| {
            let is_excess = excess_bytes > 0;
            excess_bytes = excess_bytes.saturating_sub(summary.memory_bytes);
            is_excess
                || queued.is_requested
                || self.is_full(summary)
                || now - queued.first_write_time >= min_age
        });
        if self.config.store.isolation.is_enabled() {
            candidates.retain(|(queued, _, segment)| {
                let layer_count = segment
                    .count_leading_file_layers()
                    .saturating_sub(segment.count_disjoint_layers());
                now - queued.first_write_time >= compute_flush_delay(layer_count, &self.config)
            });
        }
        candidates.sort_by_key(|(queued, ..)| queued.first_write_time);

        let plans = candidates.iter().map(|(_, summary, segment)| {
            let (key, memory_bytes) = (segment.key, summary.memory_bytes);
            let merge = self.plan_merge(segment, usize::MAX);
            merge
                .map(|plan| RewritePlan { size_bytes: plan.size_bytes.max(memory_bytes), ..plan })
                .filter(|plan| !self.is_large_rewrite(plan))
                .unwrap_or(RewritePlan { key, merge_from: None, size_bytes: memory_bytes })
        });
        plans.collect()
    }

    /// Takes the segments that are not being rewritten out of the queue.
    fn lock_batch(&self, plans: Vec<RewritePlan>) -> Vec<(SegmentGuard, RewritePlan)> {
        let lock_segment = |plan: RewritePlan| {
            let guard = self.store.get_segment(plan.key)?.try_lock()?;
            self.flush_queue.segments.lock().remove(&plan.key);
            Some((guard, plan))
        };
        plans.into_iter().filter_map(lock_segment).collect()
    }

    pub async fn flush_everything(&self) -> Result<()> {
        let segments = self.store.list_segments();
        let plans = segments.iter().filter_map(|segment| {
            let SegmentSummary { durable_lsn, applied_lsn, memory_bytes, .. } =
                segment.get_summary();
            let plan = RewritePlan { key: segment.key, merge_from: None, size_bytes: memory_bytes };
            (durable_lsn < applied_lsn).then_some(plan)
        });
        let plans: Vec<_> = plans.collect();
        self.refresh_retention(plans.iter().map(|plan| plan.key.tenant_id)).await;
        self.run_plans(RewriteKind::Flush, plans, BTreeSet::new()).await
    }

    async fn flush_batch(&self, batch: Vec<(SegmentGuard, RewritePlan)>) {
        let keys: Vec<_> = batch.iter().map(|(_, plan)| plan.key).collect();
        self.refresh_retention(keys.iter().map(|key| key.tenant_id)).await;
        if self.rewrite_batch(RewriteKind::Flush, batch, Arc::default()).await.is_err() {
            time::sleep(self.config.retry_interval).await;
            keys.into_iter().for_each(|key| self.flush_queue.add_segment(key, true));
        }
    }
}
