//! The periodic pass over all segments that returns disk space.
//!
//! It removes purged tenants and replaced replicas, collects the segments that hold enough garbage,
//! and empties shared files that are mostly dead. A segment costs no disk I/O until it is written, or a
//! position that saw one of its versions is no longer retained. Large segments go to their tenant's
//! queue, so that the sweep waits for no long job.

mod relocation;
mod state;

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pagefork_layers::{GarbageEstimate, GarbageScan, RetentionRules, ScanDependencies, Segment};
use pagefork_types::{Result, SegmentKey};
use tokio::time::{self, Instant};

pub(crate) use self::state::SweptSegments;
use self::state::{CheckedState, LastScan, SweptSegment};
use crate::{
    compaction::SegmentJob,
    node::Node,
    policy::choose_collection,
    rewrite::{RewriteKind, RewritePlan},
};

/// The segments that share one refresh of retention snapshots.
const SEGMENTS_PER_GROUP: usize = 1024;
const IDLE_GARBAGE_DIVISOR: f64 = 10.0;
/// The sweeps in a row that skip a segment that is being written, but grows too slowly to need collection.
const MAX_SKIPPED_SCANS: u32 = 3;

impl Node {
    pub async fn run_sweeps(self: Arc<Self>) {
        loop {
            time::sleep(self.config.sweep_interval).await;
            self.reclaim_space(0).await;
            let is_erasing = self.swept_segments.begin_erasure();
            for segments in self.store.list_segments().chunks(SEGMENTS_PER_GROUP) {
                let result = self.sweep_segments(segments).await;
                if let Err(error) = result.and(self.remove_replaced_segments(segments).await) {
                    tracing::warn!(%error, "the sweep skipped some segments");
                }
            }
            let max_dead_ratio = if is_erasing { 0.0 } else { self.config.max_dead_ratio };
            if let Err(error) = self.relocate_objects(max_dead_ratio).await {
                tracing::debug!(%error, "cannot empty sparse data files");
            }
            self.swept_segments
                .by_key
                .lock()
                .retain(|&key, _| self.store.get_segment(key).is_some());
            let deep_scan_bytes =
                self.swept_segments.by_key.lock().values().map(|swept| swept.deep_scan_bytes).sum();
            self.swept_segments.deep_scan_bytes.store(deep_scan_bytes, Ordering::Relaxed);
            self.counters.sweep_count.fetch_add(1, Ordering::Relaxed);
            tracing::debug!(statistics = ?self.get_statistics(), "finished a sweep");
        }
    }

    async fn sweep_segments(&self, segments: &[Arc<Segment>]) -> Result<()> {
        segments.iter().for_each(|segment| self.queue_compaction(segment));
        if !self.is_collection_enabled() {
            return Ok(());
        }
        let tenant_ids = segments.iter().map(|segment| segment.key.tenant_id);
        if let Err(error) = self.fetch_due_retention(tenant_ids).await {
            tracing::warn!(%error, "sweeping with older retention snapshots");
        }
        let mut small_plans = Vec::new();
        for segment in self.remove_purged_segments(segments.to_vec()).await? {
            if segment.get_summary().file_bytes < self.config.small_rewrite_bytes {
                small_plans.extend(self.plan_collection(&segment).await.map(|(plan, _)| plan));
            } else if self.find_unchecked_state(&segment).is_some() {
                self.compaction_queue.add_job(segment.key, SegmentJob::Collection);
            }
        }
        self.run_plans(RewriteKind::Collection, small_plans, BTreeSet::new()).await
    }

    /// Returns the segment's `file_bytes` without the garbage that was too little to collect. The storage quota
    /// counts only these bytes.
    pub fn estimate_live_bytes(&self, key: SegmentKey, file_bytes: u64) -> u64 {
        let scan = self.swept_segments.by_key.lock().get(&key).and_then(|swept| swept.last_scan);
        // A compaction since the scan may have removed a part of that garbage.
        scan.map_or(file_bytes, |scan| {
            file_bytes.max(scan.size_bytes).saturating_sub(scan.garbage_bytes).min(file_bytes)
        })
    }

    /// Deep scans read data blocks, so all of them together keep to the scrubber's rate.
    fn is_deep_scan_due(&self, swept: &SweptSegment) -> bool {
        let total_bytes = self.swept_segments.deep_scan_bytes.load(Ordering::Relaxed);
        let interval = Duration::from_secs(total_bytes / self.config.scrub_bytes_per_second);
        swept.is_erasure_due
            || (swept.deep_scan_bytes > 0
                && swept.deep_scan_time.elapsed() >= interval.max(self.config.idle_duration))
    }

    /// Returns `None` if the segment needed no collection in its current state, or cannot have one.
    fn find_unchecked_state(
        &self,
        segment: &Segment,
    ) -> Option<(Arc<RetentionRules>, CheckedState)> {
        let (key, durable_lsn) = (segment.key, segment.get_summary().durable_lsn);
        let new_entry = || SweptSegment {
            durable_lsn,
            write_time: Instant::now(),
            checked_state: None,
            dependencies: ScanDependencies::default(),
            last_scan: None,
            deep_scan_bytes: 0,
            deep_scan_time: Instant::now(),
            has_purged_data: false,
            is_erasure_due: false,
        };
        let mut swept_segments = self.swept_segments.by_key.lock();
        let swept = swept_segments.entry(key).or_insert_with(new_entry);
        if swept.durable_lsn != durable_lsn {
            (swept.durable_lsn, swept.write_time) = (durable_lsn, Instant::now());
        }
        let rules = self.get_retention_rules(key)?;
        let is_idle = swept.write_time.elapsed() >= self.config.idle_duration;
        let state = CheckedState { durable_lsn, snapshot_version: rules.get_version(), is_idle };
        if let Some(checked) = &mut swept.checked_state
            && checked.durable_lsn == durable_lsn
            && checked.snapshot_version != state.snapshot_version
            && !swept.dependencies.is_outdated(&rules)
            && !segment.has_outdated_collected_set(&rules)
        {
            checked.snapshot_version = state.snapshot_version;
        }
        let is_unchecked = swept.checked_state != Some(state) || self.is_deep_scan_due(swept);
        (is_unchecked && !self.is_damaged(key)).then_some((rules, state))
    }

    /// Counts a skipped scan, if one is permitted. A scan reads the whole index, however little was written.
    fn try_skip_scan(&self, segment: &Segment, state: CheckedState) -> bool {
        let file_bytes = segment.get_summary().file_bytes;
        let mut swept_segments = self.swept_segments.by_key.lock();
        let scan = swept_segments.get_mut(&segment.key).and_then(|swept| swept.last_scan.as_mut());
        scan.is_some_and(|scan| {
            scan.skip_count += 1;
            scan.skip_count <= MAX_SKIPPED_SCANS
                && !state.is_idle
                && state.durable_lsn != scan.durable_lsn
                && file_bytes < scan.max_file_bytes
        })
    }

    /// Scans the segment's indexes, unless it is being merged. Returns the plan, and the index at which its layers end.
    pub async fn plan_collection(&self, segment: &Segment) -> Option<(RewritePlan, usize)> {
        let key = segment.key;
        let (rules, state) =
            self.find_unchecked_state(segment).filter(|_| segment.get_merge_floor() == 0)?;
        if self.try_skip_scan(segment, state) {
            return None;
        }
        let is_deep = {
            let mut swept_segments = self.swept_segments.by_key.lock();
            let swept = swept_segments.get_mut(&key).filter(|swept| self.is_deep_scan_due(swept));
            swept.map(|swept| swept.deep_scan_time = Instant::now()).is_some()
        };
        let create_scan = if is_deep { GarbageScan::new_deep } else { GarbageScan::new };
        let scan = create_scan(segment, rules.clone());
        let scan = self.run_job(&self.scan_pacer, Some(key.tenant_id), scan).await;
        let scan = scan.inspect_err(|error| self.report_error(key, error)).ok()?;
        let divisor = if state.is_idle { IDLE_GARBAGE_DIVISOR } else { 1.0 };
        let estimates = scan.get_estimates();
        let max_garbage_ratio = self.config.max_garbage_ratio / divisor;
        let purged_index = {
            let mut swept_segments = self.swept_segments.by_key.lock();
            let swept = swept_segments.get_mut(&key)?;
            swept.has_purged_data = scan.get_purged_layer_index().is_some();
            let is_erasing = is_deep && std::mem::take(&mut swept.is_erasure_due);
            scan.get_purged_layer_index().filter(|_| is_erasing)
        };
        let range = choose_collection(estimates, max_garbage_ratio);
        let Some(index) = range.iter().map(|range| range.start).chain(purged_index).min() else {
            if segment.has_outdated_collected_set(&rules) {
                let size_bytes = segment.get_summary().memory_bytes;
                return Some((RewritePlan { key, merge_from: None, size_bytes }, usize::MAX));
            }
            let live_bytes =
                estimates.iter().map(|layer| layer.size_bytes.saturating_sub(layer.garbage_bytes));
            let max_file_bytes =
                (live_bytes.sum::<u64>() as f64 / (1.0 - self.config.max_garbage_ratio)) as u64;
            let size_bytes: u64 = estimates.iter().map(|layer| layer.size_bytes).sum();
            let garbage_bytes: u64 = estimates.iter().map(|layer| layer.garbage_bytes).sum();
            let max_garbage_bytes = garbage_bytes + scan.get_ambiguous_bytes();
            let needs_deep_scan = max_garbage_bytes as f64 > max_garbage_ratio * size_bytes as f64;
            let mut swept_segments = self.swept_segments.by_key.lock();
            let swept = swept_segments.get_mut(&key)?;
            (swept.checked_state, swept.dependencies) = (Some(state), scan.into_dependencies());
            swept.deep_scan_bytes = if needs_deep_scan { size_bytes } else { 0 };
            swept.last_scan = Some(LastScan {
                durable_lsn: state.durable_lsn,
                max_file_bytes,
                skip_count: 0,
                size_bytes,
                garbage_bytes,
            });
            return None;
        };
        self.swept_segments.by_key.lock().get_mut(&key)?.last_scan = None;
        // An erasure and the rewrite of a small segment take all newer layers.
        let is_large = segment.get_summary().file_bytes >= self.config.small_rewrite_bytes;
        let end_index = (range.map(|range| range.end))
            .filter(|&end_index| end_index < estimates.len() && is_large && purged_index.is_none())
            .unwrap_or(usize::MAX);
        let layers = estimates.iter().take(end_index).skip(index);
        let size_bytes = layers.map(|layer| layer.size_bytes).sum();
        Some((RewritePlan { key, merge_from: Some(index), size_bytes }, end_index))
    }

    /// Chooses the layer that frees the most if it is collected alone, among those whose output fits on the disk.
    pub async fn plan_layer_collection(&self, segment: &Segment) -> Option<(RewritePlan, usize)> {
        let (key, mut candidates) = (segment.key, Vec::new());
        let rules = self.get_retention_rules(key)?;
        for index in 0.. {
            let Some(scan) = GarbageScan::from_layer(segment, rules.clone(), index) else { break };
            let scan = self.run_job(&self.scan_pacer, Some(key.tenant_id), scan).await;
            let GarbageEstimate { size_bytes, garbage_bytes, .. } =
                scan.inspect_err(|error| self.report_error(key, error)).ok()?.get_estimates()[0];
            let min_ratio = self.config.max_garbage_ratio / IDLE_GARBAGE_DIVISOR;
            if garbage_bytes as f64 > min_ratio * size_bytes as f64
                && size_bytes.saturating_sub(garbage_bytes)
                    <= self.ledger.get_collection_limit_bytes()
            {
                candidates.push((garbage_bytes, index, size_bytes));
            }
        }
        let (_, index, size_bytes) = candidates.into_iter().max()?;
        Some((RewritePlan { key, merge_from: Some(index), size_bytes }, index + 1))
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
        let mut result = Ok(());
        if !guards.is_empty() {
            let store = self.store.clone();
            result = self.environment.run_blocking(move || store.purge_segments(guards)).await;
        }
        for segment in purged_segments {
            // A failed purge can still have removed the segment, and a forced recovery can revive its tenant.
            if result.is_ok() || self.store.get_segment(segment.key).is_none() {
                self.retention.remove_tenant(segment.key.tenant_id);
            }
        }
        result.map(|()| other_segments)
    }
}
