//! Limits the write rate of a tenant that outruns garbage collection. The log applies the
//! limit in place of the tenant's write quota.
//!
//! A tenant's *collection debt* is the growth of its layers since its job queue was last empty, but at
//! most the garbage that is due for collection. Neither a bulk load nor a purge therefore causes debt.
//! Each unit of debt halves the limit, so growth ends at any rate of collection.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_layers::{GarbageScan, Segment};
use pagefork_types::{SegmentKey, TenantId};
use tokio::time;

use crate::{node::Node, policy::choose_collection};

const DEBT_INTERVAL: Duration = Duration::from_secs(1);
/// A unit of debt is the tenant's size divided by this, or one second of compaction if that is more.
const DEBT_UNIT_DIVISOR: u64 = 8;
/// The limit at one unit of debt is `compaction_bytes_per_second` divided by this.
const INITIAL_LIMIT_DIVISOR: f64 = 4.0;
const MAX_DEBT_HALVINGS: f64 = 12.0;
/// A segment is scanned again once it has grown by its size divided by this.
const RESCAN_GROWTH_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Default)]
struct GarbageMeasurement {
    file_bytes: u64,
    /// Zero if the segment has too little garbage to be collected.
    garbage_bytes: u64,
}

struct GarbageBacklog {
    debt_bytes: u64,
    /// The units of debt from which the current limit was computed.
    unit_count: f64,
    /// The size of the tenant's layers at the last update.
    file_bytes: u64,
    measurements: BTreeMap<SegmentKey, GarbageMeasurement>,
}

impl GarbageBacklog {
    fn new(segments: &[Arc<Segment>]) -> Self {
        let create_measurement = |segment: &Arc<Segment>| {
            let file_bytes = segment.get_summary().file_bytes;
            (segment.key, GarbageMeasurement { file_bytes, garbage_bytes: 0 })
        };
        let measurements = segments.iter().map(create_measurement).collect();
        Self { debt_bytes: 0, unit_count: 0.0, file_bytes: sum_file_bytes(segments), measurements }
    }
}

fn sum_file_bytes(segments: &[Arc<Segment>]) -> u64 {
    segments.iter().map(|segment| segment.get_summary().file_bytes).sum()
}

impl Node {
    /// Returns the lower of each tenant's limits for garbage collection and for repairs.
    pub fn list_write_limits(&self) -> BTreeMap<TenantId, u64> {
        let mut limits = self.collection_limits.lock().clone();
        for (tenant_id, repair_limit) in self.repairs.write_limits.list_limits() {
            let limit = limits.entry(tenant_id).or_insert(repair_limit);
            *limit = repair_limit.min(*limit);
        }
        limits
    }

    pub async fn monitor_garbage_backlog(self: Arc<Self>) {
        let mut debts = BTreeMap::new();
        loop {
            time::sleep(DEBT_INTERVAL).await;
            let tenant_ids = self.compaction_queue.list_tenant_ids();
            self.collection_limits.lock().retain(|id, _| tenant_ids.contains(id));
            let mut segments =
                if tenant_ids.is_empty() { Vec::new() } else { self.store.list_segments() };
            segments.retain(|segment| tenant_ids.contains(&segment.key.tenant_id));
            let mut updates = Vec::new();
            for segments in
                segments.chunk_by(|left, right| left.key.tenant_id == right.key.tenant_id)
            {
                let debt = debts.remove(&segments[0].key.tenant_id);
                updates.push(
                    self.update_debt(
                        debt.unwrap_or_else(|| GarbageBacklog::new(segments)),
                        segments,
                    ),
                );
            }
            debts = join_all(updates).await.into_iter().collect();
        }
    }

    /// Sets the limit of the tenant that has `segments`, and returns its new debt.
    async fn update_debt(
        &self,
        mut debt: GarbageBacklog,
        segments: &[Arc<Segment>],
    ) -> (TenantId, GarbageBacklog) {
        let (tenant_id, file_bytes) = (segments[0].key.tenant_id, sum_file_bytes(segments));
        let compaction_rate = self.config.compaction_bytes_per_second;
        let base_bytes = debt.file_bytes.saturating_sub(debt.debt_bytes);
        let unit_bytes = (base_bytes / DEBT_UNIT_DIVISOR).max(compaction_rate);
        debt.debt_bytes = file_bytes.saturating_sub(base_bytes);
        debt.file_bytes = file_bytes;
        if debt.debt_bytes >= unit_bytes {
            let garbage_bytes = self.measure_garbage(&mut debt, segments).await;
            debt.debt_bytes = debt.debt_bytes.min(garbage_bytes);
        }
        // The growth during a slow scan must not lower the limit by many halvings at once.
        debt.unit_count = (debt.debt_bytes as f64 / unit_bytes as f64).min(debt.unit_count + 1.0);
        let mut limits = self.collection_limits.lock();
        if debt.unit_count >= 1.0 {
            let halvings = (debt.unit_count - 1.0).min(MAX_DEBT_HALVINGS);
            let limit = compaction_rate as f64 / INITIAL_LIMIT_DIVISOR / halvings.exp2();
            if limits.insert(tenant_id, limit as u64).is_none() {
                tracing::info!(%tenant_id, debt.debt_bytes, "slowing a tenant whose writes outrun garbage collection");
            }
        } else {
            limits.remove(&tenant_id);
        }
        (tenant_id, debt)
    }

    /// Returns the garbage that is due in `segments`, but scans no more of them than the debt requires.
    async fn measure_garbage(&self, debt: &mut GarbageBacklog, segments: &[Arc<Segment>]) -> u64 {
        let (mut total_bytes, mut changed_segments) = (0, Vec::new());
        for segment in segments {
            let file_bytes = segment.get_summary().file_bytes;
            let measurement = debt.measurements.entry(segment.key).or_default();
            if file_bytes < measurement.file_bytes {
                // A merge has removed garbage.
                *measurement = GarbageMeasurement::default();
            }
            total_bytes += measurement.garbage_bytes;
            if file_bytes - measurement.file_bytes > measurement.file_bytes / RESCAN_GROWTH_DIVISOR
            {
                changed_segments.push((segment, file_bytes, measurement.garbage_bytes));
            }
        }
        for (segment, file_bytes, previous_bytes) in changed_segments {
            if total_bytes >= debt.debt_bytes {
                break;
            }
            let garbage_bytes = self.scan_due_garbage(segment).await.unwrap_or(0);
            debt.measurements.insert(segment.key, GarbageMeasurement { file_bytes, garbage_bytes });
            total_bytes = total_bytes - previous_bytes + garbage_bytes;
        }
        total_bytes
    }

    /// Returns `None` unless the segment can be collected, and has enough garbage for that.
    async fn scan_due_garbage(&self, segment: &Segment) -> Option<u64> {
        let key = segment.key;
        let rules = self.get_retention_rules(key).filter(|_| self.is_collection_enabled())?;
        let scan = GarbageScan::new(segment, rules);
        let scan = self.run_job(&self.scan_pacer, Some(key.tenant_id), scan).await;
        let scan = scan.inspect_err(|error| self.report_error(key, error)).ok()?;
        choose_collection(scan.get_estimates(), self.config.max_garbage_ratio)?;
        Some(scan.get_estimates().iter().map(|layer| layer.garbage_bytes).sum())
    }
}
