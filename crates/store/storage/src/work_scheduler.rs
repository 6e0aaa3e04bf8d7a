//! Divides the node's disk and CPU between tenants.
//!
//! Small reads are the foreground: a cached one takes no permit, and the others share the disk's
//! queue. Everything else is bulk work, which runs in steps of bounded cost on a few slots: bulk
//! reads, large flushes, compaction, collection, scrubbing and repair.
//!
//! A flush frees memory and the log's backlog, so writes wait for it. The long jobs of other tenants therefore leave
//! it half of the slots, however many they are.
//!
//! Invariant: a permit covers one step, and is never held while waiting for the network, for the log
//! or for a segment's lock.

use std::sync::{Arc, Weak};

use pagefork_platform::ThreadClass;
use pagefork_scheduler::{
    FairSemaphore, Isolation, Permit, PermitRequest, Priority, SemaphoreConfig,
};
use pagefork_types::{Result, TenantId};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    time::{self, Instant},
};

use crate::{
    StorageConfig,
    congestion::{CongestionControl, QUEUE_REDUCTION_FACTOR},
};

/// Is charged for a batch of small segments of many tenants.
pub(crate) const SHARED_TENANT_ID: TenantId = TenantId(u64::MAX);

const MAX_WAITING_SMALL_READS: usize = 16_384;
const MAX_WAITING_BULK_READS: usize = 1024;
/// A tenant that is at most this many disk reads ahead of its share needs no free permit.
const MAX_LIGHT_READ_COUNT: u64 = 8;
const RESERVED_BULK_SLOT_COUNT: u64 = 2;
/// A tenant that is at most this far ahead of its share may take a reserved slot.
const MAX_LIGHT_BULK_BYTES: u64 = 256 << 10;

pub(crate) struct WorkScheduler {
    isolation: Isolation,
    disk_permits: FairSemaphore,
    bulk_slots: FairSemaphore,
    /// Bounds the bulk reads that wait for a slot. Background steps are bounded by their jobs.
    bulk_read_admissions: FairSemaphore,
    /// For half of the slots; see [`Self::yield_to_flushes`].
    long_job_admissions: FairSemaphore,
    /// The tenant of each running flush.
    flushes: Mutex<Vec<Weak<TenantId>>>,
    congestion: Mutex<CongestionControl>,
}

/// One step of bulk work.
pub(crate) struct BulkSlot<'a> {
    scheduler: &'a WorkScheduler,
    tenant_id: TenantId,
    prepaid_bytes: u64,
    permit: Permit,
    /// From [`WorkScheduler::yield_to_flushes`].
    pub admission: Option<Permit>,
}

impl WorkScheduler {
    pub fn new(config: &StorageConfig, bulk_runtime: &Handle) -> Self {
        let (isolation, queue_depth) = (config.store.isolation, config.disk_queue_depth as u64);
        let worker_count = bulk_runtime.metrics().num_workers() as u64;
        let slot_count = match isolation {
            Isolation::Enabled => config.bulk_slot_count.unwrap_or(worker_count.clamp(2, 8)),
            Isolation::Disabled => queue_depth,
        };
        Self {
            isolation,
            disk_permits: FairSemaphore::new(SemaphoreConfig {
                // Light tenants keep the full queue_depth at the highest read weight.
                reserved_permit_count: u64::from(QUEUE_REDUCTION_FACTOR) * queue_depth,
                max_light_cost: MAX_LIGHT_READ_COUNT,
                ..SemaphoreConfig::new(isolation, queue_depth, MAX_WAITING_SMALL_READS)
            }),
            bulk_slots: FairSemaphore::new(SemaphoreConfig {
                reserved_permit_count: RESERVED_BULK_SLOT_COUNT,
                max_light_cost: MAX_LIGHT_BULK_BYTES,
                ..SemaphoreConfig::new(isolation, slot_count, usize::MAX)
            }),
            bulk_read_admissions: FairSemaphore::new(SemaphoreConfig {
                reserved_permit_count: RESERVED_BULK_SLOT_COUNT,
                max_light_cost: MAX_LIGHT_BULK_BYTES,
                ..SemaphoreConfig::new(isolation, 4 * slot_count, MAX_WAITING_BULK_READS)
            }),
            long_job_admissions: FairSemaphore::new(SemaphoreConfig::new(
                isolation,
                slot_count.div_ceil(2),
                usize::MAX,
            )),
            flushes: Mutex::default(),
            congestion: Mutex::new(CongestionControl::new(config, Instant::now())),
        }
    }

    pub fn get_congestion_count(&self) -> u64 {
        self.congestion.lock().congestion_count
    }

    /// Returns the current limit on bulk work in bytes per second, if it has one.
    pub fn get_bulk_limit(&self) -> Option<u64> {
        self.congestion.lock().get_rate_limit(Instant::now())
    }

    /// Runs `reads`, which makes `read_count` concurrent disk reads for a small page read. Fails with
    /// `Unavailable` if the tenant has too many waiting.
    pub async fn run_disk_reads<T>(
        &self,
        tenant_id: TenantId,
        read_count: u64,
        reads: impl Future<Output = T>,
    ) -> Result<T> {
        let weight = self.congestion.lock().get_read_weight(Instant::now());
        let request = PermitRequest::new(tenant_id, Priority::High, read_count);
        let request = PermitRequest { permit_count: read_count * weight, ..request };
        let _permit = self.disk_permits.acquire_permit(request).await?;
        let start = Instant::now();
        let result = reads.await;
        // A bulk thread's read also waits for the CPU and for other bulk transfers.
        if self.isolation.is_enabled() && ThreadClass::get_current() == ThreadClass::Latency {
            self.congestion.lock().record_reads(tenant_id, read_count, start, Instant::now());
        }
        Ok(result)
    }

    /// Fails with `Unavailable` if the tenant has too many bulk reads waiting.
    pub async fn begin_bulk_read(&self, tenant_id: TenantId, bytes: u64) -> Result<BulkSlot<'_>> {
        let request = PermitRequest::new(tenant_id, Priority::High, bytes);
        let _admission = self.bulk_read_admissions.acquire_permit(request).await?;
        Ok(self.acquire_slot(request).await)
    }

    /// `bytes` is the expected cost. The tenant's own bulk reads go first, but cannot starve it.
    pub async fn begin_background_step(&self, tenant_id: TenantId, bytes: u64) -> BulkSlot<'_> {
        self.acquire_slot(PermitRequest::new(tenant_id, Priority::Low, bytes)).await
    }

    /// The flush counts as running until the result is dropped.
    pub fn register_flush(&self, tenant_id: TenantId) -> Arc<TenantId> {
        let (flush, mut flushes) = (Arc::new(tenant_id), self.flushes.lock());
        flushes.retain(|flush| flush.strong_count() > 0);
        flushes.push(Arc::downgrade(&flush));
        flush
    }

    /// While another tenant flushes, waits for the permit that a step of a long merge or scan needs besides its slot.
    /// A tenant's merges do not yield to its own flushes, because they bound its layers.
    pub async fn yield_to_flushes(&self, tenant_id: TenantId, bytes: u64) -> Option<Permit> {
        let is_foreign = |flush: &Weak<_>| flush.upgrade().is_some_and(|id| *id != tenant_id);
        // A shared batch holds the locks of its segments, for which their flushes wait.
        if tenant_id == SHARED_TENANT_ID || !self.flushes.lock().iter().any(is_foreign) {
            return None;
        }
        let request = PermitRequest::new(tenant_id, Priority::Low, bytes);
        Some(
            self.long_job_admissions.acquire_permit(request).await.expect("its queue has no limit"),
        )
    }

    async fn acquire_slot(&self, request: PermitRequest) -> BulkSlot<'_> {
        let permit = self.bulk_slots.acquire_permit(request).await;
        let permit = permit.expect("the queue of bulk_slots has no limit");
        BulkSlot {
            scheduler: self,
            tenant_id: request.tenant_id,
            prepaid_bytes: request.cost,
            permit,
            admission: None,
        }
    }
}

impl BulkSlot<'_> {
    /// The slot stays occupied until the rate limit has paid for `cost_bytes`. A step therefore waits
    /// only for a slot, in the fair order, and never for the debt of other tenants.
    pub fn finish_step(self, cost_bytes: u64) {
        let Self { scheduler, tenant_id, prepaid_bytes, mut permit, admission } = self;
        permit.add_cost(cost_bytes.saturating_sub(prepaid_bytes));
        let now = Instant::now();
        let delay = scheduler.congestion.lock().charge_bulk_work(tenant_id, cost_bytes, now);
        if !delay.is_zero() {
            tokio::spawn(async move {
                time::sleep_until(now + delay).await;
                drop((permit, admission));
            });
        }
    }
}
