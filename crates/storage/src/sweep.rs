//! The periodic pass over all segments that returns disk space.
//!
//! It removes purged tenants and replaced replicas, collects the segments that hold enough garbage,
//! and empties shared files that are mostly dead. A segment costs no disk I/O while neither it nor its
//! tenant's retention snapshot changes.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
};

use pagefork_layers::{GarbageScan, Segment};
use pagefork_types::{Lsn, Result, SegmentKey};
use rustc_hash::FxHashMap;
use tokio::time::{self, Instant};

use crate::{
    node::Node,
    policy::choose_collection,
    rewrite::{RewriteKind, RewritePlan},
};

/// The segments that share one refresh of retention snapshots.
const SEGMENTS_PER_GROUP: usize = 1024;
const IDLE_GARBAGE_DIVISOR: f64 = 10.0;

/// What the last sweep saw of a segment.
struct SweptSegment {
    durable_lsn: Lsn,
    write_time: Instant,
    /// The snapshot version, and whether the segment was idle, when it last needed no collection.
    checked_state: Option<(u64, bool)>,
}

impl Node {
    pub async fn run_sweeps(self: Arc<Self>) {
        let mut swept_segments = FxHashMap::default();
        loop {
            time::sleep(self.config.sweep_interval).await;
            for segments in self.store.list_segments().chunks(SEGMENTS_PER_GROUP) {
                let result = self.sweep_segments(segments, &mut swept_segments).await;
                if let Err(error) = result.and(self.remove_replaced_segments(segments).await) {
                    tracing::warn!(%error, "the sweep skipped some segments");
                }
            }
            if let Err(error) = self.relocate_objects(self.config.max_dead_ratio).await {
                tracing::warn!(%error, "cannot empty sparse data files");
            }
            swept_segments.retain(|&key, _| self.store.get_segment(key).is_some());
            self.counters.sweep_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    async fn sweep_segments(
        &self,
        segments: &[Arc<Segment>],
        swept_segments: &mut FxHashMap<SegmentKey, SweptSegment>,
    ) -> Result<()> {
        segments.iter().for_each(|segment| self.queue_compaction(segment.key));
        if !self.is_collection_enabled() {
            return Ok(());
        }
        self.refresh_retention(segments.iter().map(|segment| segment.key.tenant_id)).await;
        let (mut small_plans, mut result) = (Vec::new(), Ok(()));
        for segment in self.remove_purged_segments(segments.to_vec()).await? {
            let durable_lsn = segment.get_summary().durable_lsn;
            let new_entry =
                || SweptSegment { durable_lsn, write_time: Instant::now(), checked_state: None };
            let swept = swept_segments.entry(segment.key).or_insert_with(new_entry);
            if swept.durable_lsn != durable_lsn {
                *swept = new_entry();
            }
            match self.plan_collection(&segment, swept).await {
                // It runs at once, before a compaction makes its layer index stale.
                Some(plan) if self.is_large_rewrite(&plan) => {
                    result = result.and(self.collect_segments(vec![plan]).await);
                }
                plan => small_plans.extend(plan),
            }
        }
        result.and(self.collect_segments(small_plans).await)
    }

    async fn collect_segments(&self, plans: Vec<RewritePlan>) -> Result<()> {
        self.run_plans(RewriteKind::Collection, plans, BTreeSet::new()).await
    }

    async fn plan_collection(
        &self,
        segment: &Segment,
        swept: &mut SweptSegment,
    ) -> Option<RewritePlan> {
        let key = segment.key;
        let rules = self.retention.get_rules(key.tenant_id)?;
        let is_idle = swept.write_time.elapsed() >= self.config.idle_duration;
        let state = Some((rules.get_version(), is_idle));
        if swept.checked_state == state || self.is_damaged(key) {
            return None;
        }
        let scan =
            self.compaction_pacer.run_job(&self.environment, GarbageScan::new(segment, rules));
        let scan = scan.await.inspect_err(|error| self.report_error(key, error)).ok()?;
        let divisor = if is_idle { IDLE_GARBAGE_DIVISOR } else { 1.0 };
        let estimates = scan.get_estimates();
        let Some(index) = choose_collection(estimates, self.config.max_garbage_ratio / divisor)
        else {
            swept.checked_state = state;
            return None;
        };
        let size_bytes = estimates[index..].iter().map(|layer| layer.size_bytes).sum();
        Some(RewritePlan { key, merge_from: Some(index), size_bytes })
    }

    /// Removes those of `segments`, which are in key order, whose tenant is purged. Returns the others.
    pub async fn remove_purged_segments(
        &self,
        segments: Vec<Arc<Segment>>,
    ) -> Result<Vec<Arc<Segment>>> {
        let (purged_segments, other_segments): (Vec<_>, Vec<_>) =
            segments.into_iter().partition(|segment| {
                self.retention.is_purged(segment.key.tenant_id) && self.is_collection_enabled()
            });
        let mut guards = Vec::new();
        for segment in &purged_segments {
            guards.extend(self.lock_segment(segment.key).await);
        }
        if !guards.is_empty() {
            let store = self.store.clone();
            self.environment.run_blocking(move || store.remove_segments(guards)).await?;
        }
        for segment in purged_segments {
            self.retention.remove_tenant(segment.key.tenant_id);
        }
        Ok(other_segments)
    }

    /// Copies live objects out of the sparsest files, until at most `max_dead_ratio` is dead space.
    pub async fn relocate_objects(&self, max_dead_ratio: f64) -> Result<()> {
        let store = self.store.clone();
        let (sparse_files, segments) =
            self.environment.run_blocking(move || store.plan_relocation(max_dead_ratio)).await;
        let plans = (segments.into_iter())
            .map(|(key, size_bytes)| RewritePlan { key, merge_from: None, size_bytes })
            .collect();
        let result = self.run_plans(RewriteKind::Compaction, plans, sparse_files).await;
        self.release_resources().await;
        result
    }
}
