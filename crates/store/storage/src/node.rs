//! The state that a node's handlers and background tasks share.

use std::{
    collections::BTreeMap,
    hash::BuildHasher,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use pagefork_layers::{Segment, SegmentGuard, Store};
use pagefork_membership::Cluster;
use pagefork_platform::{AsyncReader, Environment};
use pagefork_protocol::storage::Incarnation;
use pagefork_types::{SegmentKey, TenantId};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::{
    sync::Notify,
    time::{self, Instant},
};

use crate::{
    StorageConfig,
    compaction::CompactionQueue,
    disk_space::{DiskSpace, SpaceLedger},
    export::Exports,
    flush::FlushQueue,
    pacer::Pacer,
    provided_ancestries::ProvidedAncestries,
    repair::Repairs,
    replaced::RemovalCandidates,
    retention::RetentionCache,
    sweep::SweptSegments,
    uploads::Uploads,
    waiting_reads::WaitingReads,
    work_scheduler::WorkScheduler,
};

/// Segments share this many signals, so that waiting needs no state per segment.
pub(crate) const PROGRESS_SIGNAL_COUNT: usize = 1024;

pub(crate) const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Counters {
    pub page_read_count: AtomicU64,
    pub ingested_bytes: AtomicU64,
    pub throttled_record_count: AtomicU64,
    pub flush_count: AtomicU64,
    pub compaction_count: AtomicU64,
    pub collection_count: AtomicU64,
    pub sweep_count: AtomicU64,
    pub repair_count: AtomicU64,
}

pub(crate) struct Node {
    pub environment: Environment,
    pub cluster: Cluster,
    pub address: String,
    pub config: StorageConfig,
    pub max_unflushed_bytes: u64,
    pub store: Arc<Store>,
    pub ledger: Arc<SpaceLedger>,
    pub disk_space: DiskSpace,
    /// The write rates, in bytes per second, of the tenants with collection debt.
    pub collection_limits: Mutex<BTreeMap<TenantId, u64>>,
    pub counters: Counters,
    pub scheduler: WorkScheduler,
    /// Each reports its completions to the runtime of its class.
    pub latency_disk_reader: Box<dyn AsyncReader>,
    pub bulk_disk_reader: Box<dyn AsyncReader>,
    pub waiting_reads: WaitingReads,
    pub provided_ancestries: ProvidedAncestries,
    pub uploads: Uploads,
    pub flush_queue: FlushQueue,
    pub flush_pacer: Pacer,
    pub compaction_queue: CompactionQueue,
    pub compaction_pacer: Pacer,
    /// Garbage scans have the rate of compaction, but take none of its budget.
    pub scan_pacer: Pacer,
    pub swept_segments: SweptSegments,
    /// When a failure to write was last logged.
    pub write_error_time: Mutex<Option<Instant>>,
    pub retention: RetentionCache,
    pub repairs: Repairs,
    pub exports: Exports,
    pub removal_candidates: RemovalCandidates,
    pub incarnation: AtomicU64,
    pub progress_signals: Vec<Notify>,
}

impl Node {
    pub fn is_collection_enabled(&self) -> bool {
        !self.config.baselines.disable_garbage_collection
    }

    pub fn get_incarnation(&self) -> Incarnation {
        self.incarnation.load(Ordering::SeqCst)
    }

    /// Voids every claim that the node has made, so that the log checks its segments again.
    pub fn change_incarnation(&self) {
        self.incarnation.store(self.environment.random.generate_u64(), Ordering::SeqCst);
    }

    fn get_progress_signal(&self, key: SegmentKey) -> &Notify {
        &self.progress_signals[FxBuildHasher.hash_one(key) as usize % PROGRESS_SIGNAL_COUNT]
    }

    /// Must follow every advance of the segment's applied or durable LSN.
    pub fn signal_progress(&self, key: SegmentKey) {
        self.get_progress_signal(key).notify_waiters();
    }

    /// Returns the segment once it exists and `is_ready` holds, or `None` after `timeout`.
    pub async fn wait_for_segment(
        &self,
        key: SegmentKey,
        timeout: Duration,
        is_ready: impl Fn(&Segment) -> bool,
    ) -> Option<Arc<Segment>> {
        let mut deadline = None;
        loop {
            let progress = self.get_progress_signal(key).notified();
            if let Some(segment) = self.store.get_segment(key).filter(|segment| is_ready(segment)) {
                return Some(segment);
            }
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + timeout);
            time::timeout_at(deadline, progress)
                .await
                .ok()
                .filter(|()| Instant::now() < deadline)?;
        }
    }

    /// Waits for the segment's current rewrite. Returns `None` if the segment does not exist.
    pub async fn lock_segment(&self, key: SegmentKey) -> Option<SegmentGuard> {
        loop {
            if let Some(guard) = self.store.get_segment(key)?.try_lock() {
                return Some(guard);
            }
            time::sleep(LOCK_POLL_INTERVAL).await;
        }
    }

    pub async fn release_resources(&self) {
        let store = self.store.clone();
        self.environment.run_blocking(move || store.release_resources()).await;
        self.resize_cache();
    }

    pub async fn run_cleanup(self: Arc<Self>) {
        loop {
            self.exports.remove_expired();
            self.uploads.remove_expired();
            self.store.renew_cache_allowances();
            self.release_resources().await;
            self.start_damage_repairs();
            time::sleep(self.config.retry_interval).await;
        }
    }
}
