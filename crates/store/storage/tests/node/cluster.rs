//! Two storage hosts, a model log and a client.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use pagefork_layers::tenant_model::{ModelCommit, Position, ROOT_TIMELINE_ID, TenantModel};
use pagefork_membership::{Cluster, NodeContext};
use pagefork_protocol::{
    Request,
    cluster::{ClusterMap, NodeDescriptor, NodeInfo, NodeRole, PartitionInfo},
    retention::{
        GetAncestry, GetRetention, ListReplacedSegments, ListReplicas, Retention, RetentionCursor,
        RetentionSnapshot, RetentionUpdate,
    },
    routing::Routed,
    storage::{
        ApproveRemovals, GetSegmentStatus, IngestRecords, SegmentRecord, SegmentStatus,
        SegmentStatusResponse,
    },
};
use pagefork_rpc::{Router, RpcClient};
use pagefork_simulated_platform::{Host, SeededRandom, Simulation};
use pagefork_storage::{
    StorageConfig, StoreOptions,
    admin::{GetStorageStatistics, StorageStatistics},
    start_storage_node,
};
use pagefork_types::{
    Lsn, NodeId, PageNumber, PartitionId, Result, SegmentKey, TenantId, TenantLayout, TimelineId,
    error,
};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use tokio::{sync::watch, time};

use crate::capped_disk::cap_disk;

pub const LAYOUT: TenantLayout = TenantLayout { page_size: 1024, pages_per_segment: 256 };
pub const MEMORY_BUDGET_BYTES: u64 = 1 << 20;
pub const STORAGE_NODE_IDS: [NodeId; 2] = [NodeId(0), NodeId(1)];
const LOG_NODE_ID: NodeId = NodeId(2);
const HOST_NAMES: [&str; 3] = ["storage0", "storage1", "log"];
const TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct LogState {
    pub tenants: BTreeMap<TenantId, TenantModel>,
    pub purged_tenants: BTreeSet<TenantId>,
    pub replaced_segments: BTreeSet<SegmentKey>,
    /// Retention versions are shifted left by this many bits.
    pub version_shift: u32,
    pub term_nonce: u64,
    /// Delays the response to `GetRetention`.
    pub retention_delay: Duration,
    /// Delays the response to `ListReplacedSegments`.
    pub replacement_delay: Duration,
    /// A response to `ListReplacedSegments` has listed a segment.
    pub has_listed_replacement: bool,
    /// `ApproveRemovals` approves no segment, as while a listed replica is incomplete.
    pub refuses_removals: bool,
    /// Delays the response to `ApproveRemovals`.
    pub approval_delay: Duration,
    pub approval_request_count: usize,
}

type SharedLog = Arc<Mutex<LogState>>;

pub struct TestCluster {
    pub hosts: [Host; 3],
    pub log: SharedLog,
    pub config: StorageConfig,
    /// Applies from the next restart.
    pub disk_bytes_per_second: Option<u64>,
    rpc: RpcClient,
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = time::Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(time::Instant::now() < deadline, "timed out waiting until {description}");
        time::sleep(Duration::from_millis(20)).await;
    }
}

/// Returns incompressible pages.
pub fn generate_pages(seed: u64, page_numbers: Range<PageNumber>) -> BTreeMap<PageNumber, Bytes> {
    let mut random = SeededRandom::seed_from_u64(seed);
    let generate_page = |page_number| {
        let mut page = vec![0; LAYOUT.page_size as usize];
        random.fill(&mut page[..]);
        (page_number, page.into())
    };
    page_numbers.map(generate_page).collect()
}

fn get_address(index: usize) -> String {
    format!("{}:1", HOST_NAMES[index])
}

fn create_map() -> ClusterMap {
    let roles = [NodeRole::Storage, NodeRole::Storage, NodeRole::Log];
    let nodes = roles.into_iter().enumerate().map(|(index, role)| {
        let (address, failure_domain) = (get_address(index), HOST_NAMES[index].to_owned());
        let descriptor = NodeDescriptor { role, address, failure_domain, public_url: None };
        NodeInfo::new(NodeId(index as u32), descriptor)
    });
    let partitions = vec![PartitionInfo::new(PartitionId(0), vec![LOG_NODE_ID])];
    ClusterMap {
        version: 1,
        storage_replica_count: 2,
        nodes: nodes.collect(),
        partitions,
        ..ClusterMap::default()
    }
}

/// Sends a few hundred timelines at a time, and starts again after every change.
fn describe_retention(
    snapshot: RetentionSnapshot,
    cursor: RetentionCursor,
    term_nonce: u64,
) -> Retention {
    let RetentionSnapshot { version, lsn, timelines, leases } = snapshot;
    let base_cursor = if (cursor.version, cursor.term_nonce) == (version, term_nonce) {
        cursor
    } else {
        RetentionCursor::default()
    };
    if base_cursor.end_id.0 > lsn.0 {
        return Retention::Unchanged;
    }
    let mut new_timelines = timelines.iter().filter(|it| it.link.id >= base_cursor.end_id);
    let sent_timelines = new_timelines.by_ref().take(300).collect();
    let end_id = new_timelines.next().map_or(TimelineId(lsn.0 + 1), |timeline| timeline.link.id);
    Retention::Changed(RetentionUpdate {
        base_cursor,
        cursor: RetentionCursor { version, end_id, term_nonce, ..Default::default() },
        lsn,
        timelines: sent_timelines,
        removed_ids: Vec::new(),
        timeline_count: timelines.len() as u64,
        pinned_links: Vec::new(),
        leases,
    })
}

fn create_log_router(log: &SharedLog) -> Router {
    let mut router = Router::default();
    router.add_route(log.clone(), async |log, Routed { request, .. }| {
        let GetAncestry { tenant_id, timeline_id } = request;
        let links = log.lock().tenants[&tenant_id].get_ancestry(timeline_id);
        links.ok_or_else(|| error!(PositionNotRetained, "timeline_id={timeline_id} was removed"))
    });
    router.add_route(log.clone(), async |log, GetRetention { tenants, .. }| {
        let delay = log.lock().retention_delay;
        if !delay.is_zero() {
            time::sleep(delay).await;
        }
        let log = log.lock();
        let get_retention = |(id, cursor)| match log.purged_tenants.contains(&id) {
            true => Retention::TenantPurged,
            false => {
                let mut snapshot = log.tenants[&id].create_snapshot();
                snapshot.version <<= log.version_shift;
                describe_retention(snapshot, cursor, log.term_nonce)
            }
        };
        Ok((tenants.into_iter().map(get_retention).collect(), None))
    });
    router.add_route(log.clone(), async |log, ListReplacedSegments { mut segments, .. }| {
        segments.retain(|key| log.lock().replaced_segments.contains(key));
        log.lock().has_listed_replacement |= !segments.is_empty();
        let delay = log.lock().replacement_delay;
        time::sleep(delay).await;
        Ok(segments)
    });
    router.add_route(log.clone(), async |log, ApproveRemovals { mut copies, .. }| {
        let delay = {
            let mut log = log.lock();
            log.approval_request_count += 1;
            copies.retain(|(key, _)| !log.refuses_removals && log.replaced_segments.contains(key));
            log.approval_delay
        };
        time::sleep(delay).await;
        Ok(copies.into_iter().map(|(key, _)| key).collect())
    });
    router.add_route((), async |(), _: Routed<ListReplicas>| Ok(STORAGE_NODE_IDS.into()));
    router
}

impl TestCluster {
    pub async fn start(
        simulation: &Simulation,
        configure: impl FnOnce(&mut StorageConfig),
    ) -> Self {
        let mut config = StorageConfig {
            store: StoreOptions { step_bytes: 16 << 10, ..StoreOptions::default() },
            flush_age: Duration::from_secs(1),
            small_rewrite_bytes: 64 << 10,
            max_layers: 10,
            sweep_interval: Duration::from_secs(1),
            idle_duration: Duration::from_secs(3),
            ..StorageConfig::default()
        };
        configure(&mut config);
        let rpc = RpcClient::new(simulation.add_host("client").start_process().network);
        let hosts = HOST_NAMES.map(|name| simulation.add_host(name));
        let cluster =
            Self { hosts, log: SharedLog::default(), config, disk_bytes_per_second: None, rpc };
        let listener = cluster.hosts[2].start_process().network.listen(&get_address(2)).await;
        cluster.hosts[2].spawn_task(create_log_router(&cluster.log).serve(listener.unwrap()));
        cluster.restart_node(0).await;
        cluster.restart_node(1).await;
        cluster
    }

    pub fn stop_log(&self) {
        self.hosts[2].crash_process();
    }

    /// Restarts a storage node after a power loss.
    pub async fn restart_node(&self, index: usize) {
        self.hosts[index].get_disk().lose_power();
        self.restart_process(index).await;
    }

    /// Restarts a storage node, which still sees its unsynced writes.
    pub async fn restart_process(&self, index: usize) {
        let (environment, config) = (self.hosts[index].start_process(), self.config.clone());
        let disk_bytes_per_second = self.disk_bytes_per_second;
        let start_node = async move {
            let environment = disk_bytes_per_second.into_iter().fold(environment, cap_disk);
            let (address, map) = (get_address(index), watch::channel(Arc::new(create_map())).1);
            let listener = environment.network.listen(&address).await.unwrap();
            let cluster =
                Cluster::new(RpcClient::new(environment.network.clone()), Vec::new(), map);
            let (data_directory, memory_budget_bytes) = ("/data".into(), MEMORY_BUDGET_BYTES);
            let context = NodeContext {
                environment,
                cluster,
                address,
                data_directory,
                memory_budget_bytes,
                isolation: config.store.isolation,
            };
            let mut router = Router::default();
            start_storage_node(context, config, &mut router).await.unwrap();
            tokio::spawn(router.serve(listener));
        };
        self.hosts[index].run_task(start_node).await;
        wait_until("the node responds", async || {
            self.call(index, &GetStorageStatistics).await.is_ok()
        })
        .await;
    }

    pub async fn call<R: Request>(&self, index: usize, request: &R) -> Result<R::Response> {
        self.rpc.call(&get_address(index), request, TIMEOUT).await
    }

    pub async fn get_statistics(&self, index: usize) -> StorageStatistics {
        self.call(index, &GetStorageStatistics).await.unwrap()
    }

    /// Creates the tenant if it is new.
    pub fn get_tenant(&self, number: u64) -> MappedMutexGuard<'_, TenantModel> {
        let (log, id) = (self.log.lock(), TenantId(number));
        MutexGuard::map(log, |log| {
            log.tenants.entry(id).or_insert_with(|| TenantModel::new(id, LAYOUT))
        })
    }

    /// Commits new, incompressible pages on the tenant's first timeline.
    pub fn overwrite_pages(&self, tenant: u64, page_numbers: Range<PageNumber>) -> Position {
        let mut model = self.get_tenant(tenant);
        let pages = generate_pages(model.get_head(ROOT_TIMELINE_ID).1.0, page_numbers);
        model.apply_commit(ROOT_TIMELINE_ID, ModelCommit { pages, ..ModelCommit::default() })
    }

    /// Returns the status of the tenant's segments, in index order.
    pub async fn get_status(
        &self,
        index: usize,
        tenant: u64,
        request_flush: bool,
    ) -> SegmentStatusResponse {
        let segments =
            self.get_tenant(tenant).records.values().map(|records| records[0].segment).collect();
        self.call(index, &GetSegmentStatus { segments, request_flush }).await.unwrap()
    }

    pub async fn list_statuses(&self, index: usize, tenant: u64) -> Vec<SegmentStatus> {
        self.get_status(index, tenant, false).await.statuses
    }

    /// Sends the tenant's records that the node lacks, once. Returns whether it accepted all.
    pub async fn send_records(&self, index: usize, tenant: u64) -> bool {
        let statuses = self.list_statuses(index, tenant).await;
        let mut records = Vec::new();
        for (all_records, status) in self.get_tenant(tenant).records.values().zip(statuses) {
            records.extend(
                all_records.iter().filter(|record| record.lsn > status.applied_lsn).cloned(),
            );
        }
        self.call(index, &IngestRecords { records, leader_partition: None })
            .await
            .unwrap()
            .rejected
            .is_empty()
    }

    pub async fn deliver_records(&self, index: usize, tenant: u64) {
        wait_until("the node accepts all records", async || self.send_records(index, tenant).await)
            .await;
    }

    pub async fn wait_until_durable(&self, index: usize, tenant: u64) {
        let get_last_lsn = |records: &Vec<SegmentRecord>| records[records.len() - 1].lsn;
        let last_lsns: Vec<Lsn> =
            self.get_tenant(tenant).records.values().map(get_last_lsn).collect();
        let is_durable = async || {
            let statuses = self.list_statuses(index, tenant).await;
            statuses.iter().map(|status| status.durable_lsn).eq(last_lsns.iter().copied())
        };
        wait_until("all records are durable", is_durable).await;
    }

    /// Panics on a wrong page, and returns any error.
    pub async fn read_position(&self, index: usize, tenant: u64, position: Position) -> Result<()> {
        let requests = self.get_tenant(tenant).create_reads(position);
        for request in requests {
            let response = self.call(index, &request).await?;
            assert!(
                self.get_tenant(tenant).is_exact(&request, &response),
                "wrong pages at {position:?}"
            );
        }
        Ok(())
    }

    pub async fn check_retained_positions(&self, index: usize, tenant: u64) {
        let positions = self.get_tenant(tenant).list_retained_positions();
        for position in positions {
            self.read_position(index, tenant, position).await.unwrap();
        }
    }

    /// Returns the path and length of each of the node's data files.
    pub fn list_data_files(&self, index: usize) -> Vec<(PathBuf, u64)> {
        let mut files = self.hosts[index].get_disk().list_files();
        files.retain(|(path, _)| path.extension().is_some_and(|extension| extension == "layers"));
        files
    }

    pub fn measure_disk_bytes(&self, index: usize) -> u64 {
        self.list_data_files(index).iter().map(|(_, length)| length).sum()
    }
}
