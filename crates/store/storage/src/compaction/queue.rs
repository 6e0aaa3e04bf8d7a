//! The merges and collections that wait in each tenant's queue.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pagefork_scheduler::{FairSemaphore, Isolation, SemaphoreConfig};
use pagefork_types::{SegmentKey, TenantId};
use parking_lot::Mutex;
use tokio::{sync::Notify, time};

/// The second job merges the layers that flushes add during a long first one.
const MAX_JOBS_PER_TENANT: usize = 2;
/// A compaction waits for at most this many garbage scans, however many segments a sweep has queued.
const MAX_QUEUED_COLLECTIONS: usize = 2;
/// Bounds the memory and temporary disk space of all merges.
const MERGE_SLOT_COUNT: u64 = 4;
/// For the merges of light tenants, so that those do not wait for long ones.
const RESERVED_MERGE_SLOT_COUNT: u64 = 4;
const MAX_LIGHT_MERGE_BYTES: u64 = 256 << 20;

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
    pub(super) new_workers: Mutex<Vec<TenantId>>,
    pub(super) signal: Notify,
    pub(super) merge_slots: FairSemaphore,
    /// The retry time of each cancelled collection, and the available bytes that did not suffice.
    pub(super) cancelled_collections: Mutex<BTreeMap<SegmentKey, (time::Instant, u64)>>,
    /// The segments whose collection was due during a merge, and is queued again when a merge ends.
    pub(super) deferred_keys: Mutex<BTreeSet<SegmentKey>>,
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
    pub(super) fn take_job(&self, tenant_id: TenantId) -> Option<(SegmentKey, SegmentJob)> {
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

    pub(super) fn is_collection_postponed(&self, key: SegmentKey, available_bytes: u64) -> bool {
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
