//! Merges that are too large to be part of a flush, and the collection of large segments.
//!
//! Each tenant has its own queue and at most a few running jobs, so a long job delays only the jobs of
//! its tenant. A job locks its segment only to install its result, so it delays no flush.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use pagefork_layers::{DetachedMerge, Job, Progress, Segment};
use pagefork_scheduler::{FairSemaphore, Isolation, PermitRequest, Priority, SemaphoreConfig};
use pagefork_types::{Result, SegmentKey, TenantId};
use parking_lot::Mutex;
use tokio::{sync::Notify, time};

use crate::{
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
/// A compaction leaves free space of at least its size divided by this, for the flushes beside it.
const SPACE_MARGIN_DIVISOR: u64 = 8;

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
    /// The bytes of each [`SpaceReservation`] by its ID, oldest first.
    reservations: Mutex<BTreeMap<u64, u64>>,
    /// The segments whose collection was due during a merge, and is queued again when a merge ends.
    deferred_keys: Mutex<BTreeSet<SegmentKey>>,
}

/// A merge that ends without a result once the free space no longer has room for it.
struct SpaceLimitedMerge {
    node: Arc<Node>,
    merge: DetachedMerge,
    /// The least sum of the output so far and the free space.
    required_bytes: u64,
}

impl Job for SpaceLimitedMerge {
    fn run_step(&mut self) -> Result<Progress> {
        let remaining_bytes = self.required_bytes.saturating_sub(self.merge.get_output_bytes());
        if self.node.get_free_disk_bytes() < remaining_bytes {
            return Ok(Progress { cost_bytes: 0, is_finished: true });
        }
        self.merge.run_step()
    }
}

/// Disk space for the output of one merge, released on drop.
struct SpaceReservation {
    node: Arc<Node>,
    id: u64,
}

impl SpaceReservation {
    /// Returns whether this is the oldest reservation, or fits in `free_bytes` with all older ones.
    fn can_start_merge(&self, free_bytes: u64) -> bool {
        let reservations = self.node.compaction_queue.reservations.lock();
        let older_bytes: u64 = reservations.range(..self.id).map(|(_, bytes)| bytes).sum();
        older_bytes == 0 || older_bytes + reservations[&self.id] < free_bytes
    }
}

impl Drop for SpaceReservation {
    fn drop(&mut self) {
        self.node.compaction_queue.reservations.lock().remove(&self.id);
    }
}

impl CompactionQueue {
    pub fn new(isolation: Isolation) -> Self {
        let merge_slots = FairSemaphore::new(SemaphoreConfig {
            reserved_permit_count: RESERVED_MERGE_SLOT_COUNT,
            max_light_cost: MAX_LIGHT_MERGE_BYTES,
            ..SemaphoreConfig::new(isolation, MERGE_SLOT_COUNT, usize::MAX)
        });
        let (tenants, new_workers, signal, reservations) = Default::default();
        Self {
            tenants,
            new_workers,
            signal,
            merge_slots,
            reservations,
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

    pub fn get_reserved_bytes(&self) -> u64 {
        self.reservations.lock().values().sum()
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
        // The outputs of concurrent compactions that do not fit would take the space of every tenant.
        let plan_compaction = |reservations: &BTreeMap<u64, u64>| {
            let free_bytes = self.get_free_disk_bytes().saturating_sub(reservations.values().sum());
            let limit_bytes = free_bytes - free_bytes / SPACE_MARGIN_DIVISOR;
            self.plan_bounded_merge(&segment, segment.count_leading_file_layers(), limit_bytes)
        };
        let (kind, plan) = match job {
            SegmentJob::Compaction => {
                (RewriteKind::Compaction, plan_compaction(&queue.reservations.lock()))
            }
            SegmentJob::Collection => {
                (RewriteKind::Collection, self.plan_collection(&segment).await)
            }
        };
        let Some(plan) = plan else { return Ok(()) };
        if plan.merge_from.is_none() {
            return self.run_plans(kind, vec![plan], BTreeSet::new()).await;
        }
        let request = PermitRequest::new(tenant_id, Priority::Low, plan.size_bytes);
        let slot = self.compaction_queue.merge_slots.acquire_permit(request).await?;
        self.refresh_retention([tenant_id].into_iter()).await;
        let (plan, index, reservation) = {
            let mut reservations = queue.reservations.lock();
            // The layers may have changed meanwhile.
            let plan = if job == SegmentJob::Compaction {
                plan_compaction(&reservations)
            } else {
                Some(plan)
            };
            let Some((plan, index)) = plan.and_then(|plan| Some((plan, plan.merge_from?))) else {
                return Ok(());
            };
            let id = reservations.last_key_value().map_or(0, |(id, _)| id + 1);
            reservations.insert(id, plan.size_bytes);
            (plan, index, Arc::new(SpaceReservation { node: self.clone(), id }))
        };
        // A collection frees space, so one whose input exceeds the free space still runs, but alone.
        while job == SegmentJob::Collection
            && !reservation.can_start_merge(self.get_free_disk_bytes())
        {
            time::sleep(LOCK_POLL_INTERVAL).await;
        }
        let (rules, is_collecting) = self.choose_rules(kind, &plan);
        let is_free = index >= segment.get_merge_floor();
        let create_merge =
            || DetachedMerge::new(self.store.clone(), segment, index, rules, is_collecting);
        let Some(merge) = is_free.then(create_merge).flatten() else { return Ok(()) };

        // Flushes do not respect the reservation, and a full disk would refuse every tenant.
        let required_bytes = match job {
            SegmentJob::Compaction => plan.size_bytes + plan.size_bytes / SPACE_MARGIN_DIVISOR,
            SegmentJob::Collection => 0,
        };
        let merge = SpaceLimitedMerge { node: self.clone(), merge, required_bytes };
        let merge = self.run_job(&self.compaction_pacer, Some(tenant_id), merge).await;
        drop(slot);
        // The measured space must include the output before its reservation ends. The measurement
        // has its own task, so that it does not delay the installation of the output.
        let task_reservation = reservation.clone();
        tokio::spawn(async move {
            if let Err(error) = task_reservation.node.measure_available_bytes().await {
                tracing::debug!(%error, "cannot measure the available disk space after a merge");
            }
            drop(task_reservation);
        });
        let merged_layers = merge
            .map(|job| job.merge.into_result())
            .inspect_err(|error| self.report_rewrite_error(kind, Some(key), error))?;
        let Some(merged_layers) = merged_layers else {
            self.release_resources().await;
            return Ok(());
        };
        let Some(guard) = self.lock_segment(key).await else { return Ok(()) };
        let size_bytes = guard.get_summary().memory_bytes;
        let plan = RewritePlan { key, merge_from: None, size_bytes };
        let mut request = self.create_rewrite_request(RewriteKind::Flush, guard, &plan);
        request.merged_layers = Some(merged_layers);
        let tenant_id = Some(tenant_id).filter(|_| self.is_large_rewrite(&plan));
        self.run_rewrite(kind, tenant_id, vec![request], Arc::default()).await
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
