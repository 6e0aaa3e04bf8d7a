//! The state that a node's handlers and background tasks share.

use std::{
    hash::BuildHasher,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use pagefork_layers::{Segment, SegmentGuard, Store};
use pagefork_membership::{Cluster, NodeContext};
use pagefork_platform::{AsyncReader, Environment};
use pagefork_protocol::storage::{FenceSegments, Incarnation, IngestRecords};
use pagefork_rpc::Router;
use pagefork_types::{Result, SegmentKey};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::{
    sync::Notify,
    time::{self, Instant},
};

use crate::{
    StorageConfig,
    admin::{
        CompactEverything, DropCaches, FlushEverything, GetStorageStatistics, StorageStatistics,
    },
    compaction::CompactionQueue,
    disk_space::{DiskSpace, SpaceLedger},
    export::{EndExport, Exports},
    flush::FlushQueue,
    pacer::Pacer,
    repair::Repairs,
    replaced::RemovalCandidates,
    retention::RetentionCache,
    sweep::SweptSegments,
    work_scheduler::WorkScheduler,
    write_limits::WriteLimits,
};

const DIRECTORY_NAME: &str = "layers";
/// Segments share this many signals, so that waiting needs no state per segment.
const PROGRESS_SIGNAL_COUNT: usize = 1024;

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
    pub write_limits: WriteLimits,
    pub counters: Counters,
    pub scheduler: WorkScheduler,
    pub disk_reader: Box<dyn AsyncReader>,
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
    incarnation: AtomicU64,
    progress_signals: Vec<Notify>,
}

/// A handle to a running storage node. Dropping it does not stop the node.
#[derive(Clone)]
pub struct StorageNode(Arc<Node>);

impl StorageNode {
    pub fn get_statistics(&self) -> StorageStatistics {
        self.0.get_statistics()
    }

    /// Does what [`CompactEverything`] does.
    pub async fn compact_everything(&self) -> Result<()> {
        self.0.compact_everything().await
    }
}

/// Recovers the node's segments, adds its routes to `router` and spawns its background tasks.
pub async fn start_storage_node(
    context: NodeContext,
    mut config: StorageConfig,
    router: &mut Router,
) -> Result<StorageNode> {
    let NodeContext {
        environment,
        cluster,
        address,
        data_directory,
        memory_budget_bytes,
        isolation,
    } = context;
    config.store.isolation = isolation;
    config.store.cache_bytes = config.cache_bytes.unwrap_or(memory_budget_bytes / 2);
    let has_replicas = cluster.get_map().storage_replica_count > 1;
    let (store_environment, options) = (environment.clone(), config.store.clone());
    let directory = data_directory.join(DIRECTORY_NAME);
    let open_store = move || Store::open(store_environment, directory, options, has_replicas);
    let store = Arc::new(environment.run_blocking(open_store).await?);
    let max_unflushed_bytes = config.max_unflushed_bytes.unwrap_or(memory_budget_bytes / 4);
    let file_system = environment.file_system.clone();
    let ledger = SpaceLedger::new(store.clone(), file_system, data_directory, max_unflushed_bytes);
    let node = Arc::new(Node {
        store,
        max_unflushed_bytes,
        ledger: Arc::new(ledger),
        disk_space: DiskSpace::default(),
        write_limits: WriteLimits::default(),
        counters: Counters::default(),
        scheduler: WorkScheduler::new(&config),
        disk_reader: environment.file_system.create_async_reader(config.disk_queue_depth)?,
        flush_queue: FlushQueue::default(),
        flush_pacer: Pacer::new(config.flush_bytes_per_second),
        compaction_queue: CompactionQueue::new(config.store.isolation),
        swept_segments: SweptSegments::default(),
        write_error_time: Mutex::default(),
        compaction_pacer: Pacer::new(config.compaction_bytes_per_second),
        scan_pacer: Pacer::new(config.compaction_bytes_per_second),
        retention: RetentionCache::default(),
        repairs: Repairs::new(&environment, &config),
        exports: Exports::default(),
        removal_candidates: RemovalCandidates::default(),
        incarnation: environment.random.generate_u64().into(),
        progress_signals: (0..PROGRESS_SIGNAL_COUNT).map(|_| Notify::new()).collect(),
        environment,
        cluster,
        address,
        config,
    });
    node.store.set_naive_ancestor_walk(node.config.baselines.naive_ancestor_walk);
    node.store.list_startup_errors().iter().for_each(|(key, error)| node.report_error(*key, error));
    add_routes(&node, router);
    node.start_load_reports();
    if node.store.has_quarantined_files() {
        tokio::spawn(node.clone().run_quarantine());
    }
    tokio::spawn(node.clone().run_flushes());
    tokio::spawn(node.clone().run_compactions());
    tokio::spawn(node.clone().run_sweeps());
    tokio::spawn(node.clone().run_scrubs());
    tokio::spawn(node.clone().run_cleanup());
    tokio::spawn(node.clone().monitor_disk_space());
    if isolation.is_enabled() {
        tokio::spawn(node.clone().monitor_garbage_backlog());
    }
    Ok(StorageNode(node))
}

fn add_routes(node: &Arc<Node>, router: &mut Router) {
    router.add_route(node.clone(), async |node, request: IngestRecords| {
        node.cluster.get_map().check_log_leader(&request.leader_partition)?;
        Ok(node.ingest_records(request).await)
    });
    router.add_route(node.clone(), async |node, request| Ok(node.get_segment_status(request)));
    router.add_route(node.clone(), async |node, request| node.start_repairs(request));
    router.add_route(node.clone(), async |node, FenceSegments { segments }| {
        segments.into_iter().for_each(|key| node.fence_segment(key));
        Ok(())
    });
    router.add_inline_route(node.clone(), Node::serve_read);
    router.add_route(node.clone(), Node::scrub_segment);
    router.add_route(node.clone(), Node::compute_digests);
    router.add_route(node.clone(), Node::list_versions);
    router.add_route(node.clone(), Node::read_blocks);
    router.add_route(node.clone(), Node::compare_positions);
    router.add_route(node.clone(), Node::begin_export);
    router.add_route(node.clone(), Node::read_export);
    router.add_route(node.clone(), async |node, EndExport { export_id }| {
        node.exports.remove_export(export_id);
        Ok(())
    });
    router.add_route(node.clone(), async |node, GetStorageStatistics| Ok(node.get_statistics()));
    router.add_route(node.clone(), async |node, DropCaches| {
        node.store.drop_cache();
        Ok(())
    });
    router.add_route(node.clone(), async |node, CompactEverything| node.compact_everything().await);
    router.add_route(node.clone(), async |node, FlushEverything| node.flush_everything().await);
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

    async fn run_cleanup(self: Arc<Self>) {
        loop {
            self.exports.remove_expired();
            self.store.renew_cache_allowances();
            self.release_resources().await;
            self.start_damage_repairs();
            time::sleep(self.config.retry_interval).await;
        }
    }
}
