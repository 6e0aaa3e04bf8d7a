//! Merges that are too large to be part of a flush, and the collection of large segments.
//!
//! Each tenant has its own queue and at most a few running jobs, so a long job delays only the jobs of
//! its tenant. A job locks its segment only to install its result, so it delays no flush.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use pagefork_layers::{DetachedMerge, Segment};
use pagefork_scheduler::{FairSemaphore, Isolation, PermitRequest, Priority, SemaphoreConfig};
use pagefork_types::{Error, ErrorCode, Result, SegmentKey, TenantId};
use parking_lot::Mutex;
use tokio::{sync::Notify, time};

use crate::{
    disk_space::{SpaceLimitedJob, SpaceUse},
    node::{LOCK_POLL_INTERVAL, Node},
    policy::choose_compaction,
    rewrite::{RewriteKind, RewritePlan},
};

/// The second job merges the layers that flushes add during a long first one.
const MAX_JOBS_PER_TENANT: usize = 2;
/// A compaction waits for at most this many garbage scans, however many segments a sweep has queued.
const MAX_QUEUED_COLLECTIONS: usize = 2;
/// Bounds the memory and temporary disk space of all merges.
const MERGE_SLOT_COUNT: u64 = 4;
/// For the merges of light tenants, so that those do not wait for long ones.
const RESERVED_MERGE_SLOT_COUNT: u64 = 4;
const MAX_LIGHT_MERGE_BYTES: u64 = 256 << 20;
/// A collection that was cancelled for lack of space is retried after this many sweeps, because its garbage
/// may have grown. It is retried at once if the available space grows by an eighth.
const CANCELLED_COLLECTION_SWEEP_COUNT: u32 = 6;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SegmentJob {
    Compaction,
    /// Estimates the garbage, and removes it if there is enough.
    Collection,
}

#[derive(Default)]
struct TenantJobs {
    /// In arrival order.
    jobs: VecDeque<(SegmentKey, SegmentJob)>,
    /// The collections beyond `MAX_QUEUED_COLLECTIONS`. Each joins `jobs` when another leaves it.
    waiting_collections: VecDeque<SegmentKey>,
    /// In `jobs` and `waiting_collections`.
    collection_count: usize,
    job_set: BTreeSet<(SegmentKey, SegmentJob)>,
    worker_count: usize,
}

pub(crate) struct CompactionQueue {
    /// The tenants that have a queued or running job.
    tenants: Mutex<BTreeMap<TenantId, TenantJobs>>,
    /// One entry for each worker that must be started.
    new_workers: Mutex<Vec<TenantId>>,
    signal: Notify,
    merge_slots: FairSemaphore,
    /// The retry time of each cancelled collection, and the available bytes that did not suffice.
    cancelled_collections: Mutex<BTreeMap<SegmentKey, (time::Instant, u64)>>,
    /// The segments whose collection was due during a merge, and is queued again when a merge ends.
    deferred_keys: Mutex<BTreeSet<SegmentKey>>,
}

impl CompactionQueue {
    pub fn new(isolation: Isolation) -> Self {
        let merge_slots = FairSemaphore::new(SemaphoreConfig {
            reserved_permit_count: RESERVED_MERGE_SLOT_COUNT,
            max_light_cost: MAX_LIGHT_MERGE_BYTES,
            ..SemaphoreConfig::new(isolation, MERGE_SLOT_COUNT, usize::MAX)
        });
        let (tenants, new_workers, signal, cancelled_collections) = Default::default();
        Self {
            tenants,
            new_workers,
            signal,
            merge_slots,
            cancelled_collections,
            deferred_keys: Mutex::default(),
        }
    }

    pub fn add_job(&self, key: SegmentKey, job: SegmentJob) {
        let mut tenants = self.tenants.lock();
        let tenant = tenants.entry(key.tenant_id).or_default();
        if !tenant.job_set.insert((key, job)) {
            return;
        }
        tenant.collection_count += usize::from(job == SegmentJob::Collection);
        if job == SegmentJob::Collection && tenant.collection_count > MAX_QUEUED_COLLECTIONS {
            tenant.waiting_collections.push_back(key);
        } else {
            tenant.jobs.push_back((key, job));
        }
        if tenant.worker_count < MAX_JOBS_PER_TENANT {
            tenant.worker_count += 1;
            self.new_workers.lock().push(key.tenant_id);
            self.signal.notify_one();
        }
    }

    /// After `None`, the calling worker must end.
    fn take_job(&self, tenant_id: TenantId) -> Option<(SegmentKey, SegmentJob)> {
        let mut tenants = self.tenants.lock();
        let tenant = tenants.get_mut(&tenant_id).expect("a tenant with a worker has an entry");
        if let Some(job) = tenant.jobs.pop_front() {
            tenant.job_set.remove(&job);
            if let (_, kind @ SegmentJob::Collection) = job {
                tenant.collection_count -= 1;
                tenant.jobs.extend(tenant.waiting_collections.pop_front().map(|key| (key, kind)));
            }
            return Some(job);
        }
        tenant.worker_count -= 1;
        if tenant.worker_count == 0 {
            tenants.remove(&tenant_id);
        }
        None
    }

    fn is_collection_postponed(&self, key: SegmentKey, available_bytes: u64) -> bool {
        let mut collections = self.cancelled_collections.lock();
        collections.retain(|_, &mut (retry_time, insufficient_bytes)| {
            time::Instant::now() < retry_time && available_bytes / 9 <= insufficient_bytes / 8
        });
        collections.contains_key(&key)
    }

    /// Returns the tenants that have a queued or running job.
    pub fn list_tenant_ids(&self) -> BTreeSet<TenantId> {
        self.tenants.lock().keys().copied().collect()
    }

    /// Returns the number of queued and running jobs.
    pub fn count_jobs(&self) -> u64 {
        let tenants = self.tenants.lock();
        tenants.values().map(|tenant| (tenant.job_set.len() + tenant.worker_count) as u64).sum()
    }
}

impl Node {
    /// Queues the segment if it has file layers to merge.
    pub fn queue_compaction(&self, segment: &Segment) {
        if self.plan_merge(segment, segment.count_leading_file_layers()).is_some() {
            self.compaction_queue.add_job(segment.key, SegmentJob::Compaction);
        }
    }

    /// Chooses among the first `layer_count` layers, above those that are being merged.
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
        let (key, mut floor, mut sizes) =
            (segment.key, segment.get_merge_floor(), segment.list_layer_sizes());
        sizes.truncate(layer_count);
        while sizes.get(floor..)?.iter().sum::<u64>() >= limit_bytes {
            floor += 1;
        }
        let index = floor + choose_compaction(sizes.get(floor..)?, &self.config)?;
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
                (RewriteKind::Compaction, SpaceUse::Compaction, plan_compaction())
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
        let Some(plan) = plan else { return Ok(()) };
        if plan.merge_from.is_none() {
            return self.run_plans(kind, vec![plan], BTreeSet::new()).await;
        }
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
        let (rules, is_collecting) = self.choose_rules(kind, &plan);
        let is_free = index >= segment.get_merge_floor();
        let create_merge =
            || DetachedMerge::new(self.store.clone(), segment, index, rules, is_collecting);
        let Some(merge) = is_free.then(create_merge).flatten() else { return Ok(()) };

        let get_output_bytes = DetachedMerge::get_output_bytes;
        let merge =
            SpaceLimitedJob { job: merge, get_output_bytes, reservation: reservation.clone() };
        let merge = self.run_job(&self.compaction_pacer, Some(tenant_id), merge).await;
        drop(slot);
        let merged_layers = match merge.map(|limited_job| limited_job.job.into_result()) {
            Ok(Some(merged_layers)) => merged_layers,
            result => {
                self.release_resources().await;
                return result
                    .map(drop)
                    .inspect_err(|error| self.report_merge_error(kind, key, error));
            }
        };
        let Some(guard) = self.lock_segment(key).await else { return Ok(()) };
        let size_bytes = guard.get_summary().memory_bytes;
        let plan = RewritePlan { key, merge_from: None, size_bytes };
        let mut request = self.create_rewrite_request(RewriteKind::Flush, guard, &plan);
        request.merged_layers = Some(merged_layers);
        let tenant_id = Some(tenant_id).filter(|_| self.is_large_rewrite(&plan));
        self.run_rewrite(kind, tenant_id, vec![request], Arc::default()).await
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

#[cfg(test)]
mod tests {
    use pagefork_types::SegmentIndex;

    use super::*;

    #[test]
    fn run_a_compaction_before_most_of_the_earlier_scans() {
        let (queue, tenant_id) = (CompactionQueue::new(Isolation::Enabled), TenantId(1));
        let create_key = |index| SegmentKey { tenant_id, index: SegmentIndex(index) };
        (0..100).for_each(|index| queue.add_job(create_key(index), SegmentJob::Collection));
        queue.add_job(create_key(0), SegmentJob::Compaction);
        let jobs = Vec::from_iter(std::iter::from_fn(|| queue.take_job(tenant_id)));
        assert_eq!(
            (jobs.len(), jobs[MAX_QUEUED_COLLECTIONS].1 == SegmentJob::Compaction),
            (101, true)
        );
    }
}
