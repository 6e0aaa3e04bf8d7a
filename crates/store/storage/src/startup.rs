//! Starts a storage node: opens its store, adds its routes and spawns its background tasks.

use std::sync::Arc;

use pagefork_layers::Store;
use pagefork_membership::NodeContext;
use pagefork_protocol::storage::{FenceSegments, IngestRecords};
use pagefork_protocol::{Request, metrics::GetRoleMetrics};
use pagefork_rpc::Router;
use pagefork_types::Result;
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Notify};

use crate::{
    StorageConfig,
    admin::{
        CompactEverything, DropCaches, FlushEverything, GetStorageStatistics, StorageStatistics,
    },
    compaction::CompactionQueue,
    disk_space::{DiskSpace, SpaceLedger},
    export::{EndExport, Exports},
    flush::FlushQueue,
    node::{Counters, Node, PROGRESS_SIGNAL_COUNT},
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

const DIRECTORY_NAME: &str = "layers";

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
    let bulk_runtime = environment.get_bulk_runtime();
    let create_disk_reader = |runtime: &Handle| {
        let _runtime_guard = runtime.enter();
        environment.file_system.create_async_reader(config.disk_queue_depth)
    };
    let node = Arc::new(Node {
        store,
        max_unflushed_bytes,
        ledger: Arc::new(ledger),
        disk_space: DiskSpace::default(),
        collection_limits: Mutex::default(),
        counters: Counters::default(),
        scheduler: WorkScheduler::new(&config, &bulk_runtime),
        latency_disk_reader: create_disk_reader(&Handle::current())?,
        bulk_disk_reader: create_disk_reader(&bulk_runtime)?,
        waiting_reads: WaitingReads::default(),
        provided_ancestries: ProvidedAncestries::new(),
        uploads: Uploads::default(),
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
        node.environment.spawn_bulk(node.clone().run_quarantine());
    }
    node.environment.spawn_bulk(node.clone().run_flushes());
    node.environment.spawn_bulk(node.clone().run_compactions());
    node.environment.spawn_bulk(node.clone().run_sweeps());
    node.environment.spawn_bulk(node.clone().run_scrubs());
    node.environment.spawn_bulk(node.clone().run_cleanup());
    node.environment.spawn_bulk(node.clone().monitor_disk_space());
    if isolation.is_enabled() {
        node.environment.spawn_bulk(node.clone().monitor_garbage_backlog());
    }
    Ok(StorageNode(node))
}

fn add_routes(node: &Arc<Node>, router: &mut Router) {
    router.add_route(node.clone(), async |node, request: IngestRecords| {
        node.cluster.get_map().check_log_leader(&request.leader_partition)?;
        Ok(node.ingest_records(request).await)
    });
    router.add_route(node.clone(), async |node, request| Ok(node.get_segment_status(request)));
    add_bulk_route(node, router, async |node, request| node.accept_upload(request));
    router.add_route(node.clone(), Node::sync_segment);
    router.add_route(node.clone(), async |node, request| node.start_repairs(request));
    router.add_route(node.clone(), async |node, FenceSegments { segments }| {
        segments.into_iter().for_each(|key| node.fence_segment(key));
        Ok(())
    });
    router.add_inline_route(node.clone(), Node::serve_read);
    router.add_route(node.clone(), async |node: Arc<Node>, request| {
        node.provided_ancestries.publish_ancestry(request);
        Ok(())
    });
    add_bulk_route(node, router, Node::scrub_segment);
    add_bulk_route(node, router, Node::compute_digests);
    add_bulk_route(node, router, Node::list_versions);
    add_bulk_route(node, router, Node::read_blocks);
    add_bulk_route(node, router, Node::compare_positions);
    add_bulk_route(node, router, Node::begin_export);
    add_bulk_route(node, router, Node::read_export);
    router.add_route(node.clone(), async |node, EndExport { export_id }| {
        node.exports.remove_export(export_id);
        Ok(())
    });
    router.add_route(node.clone(), async |node, GetStorageStatistics| Ok(node.get_statistics()));
    router.add_route(node.clone(), async |node, GetRoleMetrics| Ok(node.list_samples()));
    router.add_route(node.clone(), async |node, DropCaches| {
        node.store.drop_cache();
        Ok(())
    });
    add_bulk_route(node, router, async |node, CompactEverything| node.compact_everything().await);
    add_bulk_route(node, router, async |node, FlushEverything| node.flush_everything().await);
}

/// The handler runs in the bulk class, whichever connection its request arrives on.
fn add_bulk_route<R: Request, F: Future<Output = Result<R::Response>> + Send + 'static>(
    node: &Arc<Node>,
    router: &mut Router,
    handler: impl Fn(Arc<Node>, R) -> F + Send + Sync + 'static,
) {
    router.add_route(node.clone(), move |node: Arc<Node>, request| {
        node.environment.run_bulk(handler(node.clone(), request))
    });
}
