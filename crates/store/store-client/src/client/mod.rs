pub(crate) mod appends;
mod batches;
pub(crate) mod lock;
pub(crate) mod node_lease;
pub(crate) mod pinned;
pub(crate) mod renewal;
pub(crate) mod snapshot;

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use pagefork_membership::Cluster;
use pagefork_platform::{Environment, MAX_POLLING_THREAD_COUNT};
use pagefork_protocol::{
    cluster::NodeRole,
    lookup::{LockRequest, OpenSnapshot, SnapshotInfo, SnapshotResponse},
    quota::Rate,
    record::{AppendRecord, IdempotencyKey, Record, RecordOutcome},
    tenant::{Position, Principal},
};
use pagefork_scheduler::{Priority, Stage, StageFutureExt};
use pagefork_types::{ErrorCode, NodeId, PartitionId, Result, TenantId};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{
    BranchLock, Snapshot,
    client::{
        appends::{RetryPolicy, staging_window::StagingWindow},
        batches::Batches,
        lock::{forwarding::Forwarding, write_queue::WriteQueues},
        node_lease::NodeLeases,
        pinned::PinnedBranches,
        renewal::{Renewals, SnapshotLease},
        snapshot::SnapshotState,
    },
    completion::run_to_completion,
    metrics::ClientMetrics,
    page_cache::{PageCache, create_page_cache},
    quota::{Quotas, TenantQuota},
    request_ids::RequestIds,
    storage_monitor::{StorageMonitor, run_pings},
    storage_reader::StorageReader,
    tenant_view::{SharedTenantView, TenantViews},
};

/// The change indexes may use this fraction of the page cache's size, in addition to it.
const CHANGE_INDEX_BUDGET_DIVISOR: u64 = 4;

/// A branch, and the caller that accesses it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BranchAddress {
    pub tenant_id: TenantId,
    pub principal: Principal,
    pub name: String,
}

/// One per process. Clones share the cache and the connections.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<ClientState>);

pub(crate) struct ClientState {
    pub environment: Environment,
    pub cluster: Cluster,
    /// Has its own connections, so that small requests never wait behind large records.
    pub bulk_cluster: Cluster,
    pub runtime: tokio::runtime::Handle,
    pub bulk_runtime: Option<tokio::runtime::Handle>,
    pub cache: PageCache,
    pub views: TenantViews,
    pub storage_reader: StorageReader,
    pub storage_monitor: Arc<StorageMonitor>,
    pub node_leases: NodeLeases,
    pub write_queues: WriteQueues,
    pub forwarding: Forwarding,
    pub pinned: PinnedBranches,
    batches: Batches,
    polling_batches: [OnceLock<Batches>; MAX_POLLING_THREAD_COUNT],
    staging_window: StagingWindow,
    pub renewals: Arc<Renewals>,
    pub is_write_throttling_disabled: tokio::sync::SetOnce<()>,
    quotas: Quotas,
    request_ids: Mutex<FxHashMap<PartitionId, Arc<RequestIds>>>,
}

impl Client {
    /// `cache_bytes` bounds the cached pages. Their indexes take at most a quarter more. Requires a Tokio runtime.
    pub fn new(
        environment: Environment,
        cluster: Cluster,
        cache_bytes: u64,
        registry: &mut Registry,
    ) -> Self {
        Self::create_with_bulk_runtime(environment, cluster, cache_bytes, registry, None)
    }

    /// Like [`Self::new`]. Bulk reads, staged chunks and their connections run on `bulk_runtime` if it is `Some`.
    pub fn create_with_bulk_runtime(
        environment: Environment,
        cluster: Cluster,
        cache_bytes: u64,
        registry: &mut Registry,
        bulk_runtime: Option<tokio::runtime::Handle>,
    ) -> Self {
        let renewals = Arc::<Renewals>::default();
        tokio::spawn(Renewals::run_sweeps(Arc::downgrade(&renewals)));
        let index_bytes = cache_bytes / CHANGE_INDEX_BUDGET_DIVISOR;
        let bulk_rpc = cluster.get_rpc_client().create_bulk_client(bulk_runtime.clone());
        let bulk_cluster = cluster.with_rpc_client(bulk_rpc);
        let cluster = cluster.with_rpc_client(cluster.get_rpc_client().create_separate_client());
        Self(Arc::new(ClientState {
            storage_monitor: StorageMonitor::new(&cluster),
            node_leases: NodeLeases::default(),
            batches: Batches::new(&cluster),
            polling_batches: Default::default(),
            staging_window: StagingWindow::default(),
            bulk_cluster: bulk_cluster.clone(),
            quotas: Quotas::new(environment.clone(), cluster.clone(), registry),
            environment,
            storage_reader: StorageReader::new(
                cluster.clone(),
                bulk_cluster,
                ClientMetrics::register(registry),
            ),
            cluster,
            runtime: tokio::runtime::Handle::current(),
            bulk_runtime,
            cache: create_page_cache(cache_bytes),
            views: TenantViews::new(index_bytes as usize),
            write_queues: WriteQueues::new(),
            forwarding: Forwarding::new(registry),
            pinned: PinnedBranches::default(),
            renewals,
            is_write_throttling_disabled: Default::default(),
            request_ids: Mutex::default(),
        }))
    }

    /// Replaces the `cache_bytes` of the pages, but not that of their indexes.
    pub fn set_cache_capacity(&self, cache_bytes: u64) {
        self.0.cache.set_capacity(cache_bytes);
    }

    /// From now on, the write quota delays no admitted commit. It is for a node that is about to exit.
    pub fn disable_write_throttling(&self) {
        let _ = self.0.is_write_throttling_disabled.set(());
    }

    /// Returns the handle that engines charge for SQL CPU and connections. The client itself charges
    /// page reads, commits and branch operations.
    pub fn get_tenant_quota(&self, tenant_id: TenantId) -> TenantQuota {
        self.0.quotas.get_tenant_quota(tenant_id)
    }

    pub fn locate_tenant(&self, tenant_id: TenantId) -> PartitionId {
        self.0.cluster.locate_tenant(tenant_id)
    }

    /// Opens a snapshot. At `Position::Head` it contains every commit acknowledged before the call.
    pub async fn open_snapshot(
        &self,
        branch: &BranchAddress,
        position: Position,
    ) -> Result<Snapshot> {
        match position {
            Position::Head => self.look_up_head(branch, None).await,
            _ => {
                let snapshot = Box::pin(self.request_snapshot(branch, position, None)).await?;
                if snapshot.get_info().needs_lease {
                    Box::pin(SnapshotLease::acquire_lease(&snapshot.0, false)).await?;
                }
                Ok(snapshot)
            }
        }
    }

    /// Opens a snapshot that stays readable even if its branch expires or is purged.
    pub async fn open_export_snapshot(
        &self,
        branch: &BranchAddress,
        position: Position,
    ) -> Result<Snapshot> {
        let snapshot = self.open_snapshot(branch, position).await?;
        SnapshotLease::acquire_lease(&snapshot.0, true).await?;
        Ok(snapshot)
    }

    /// Waits up to `timeout` for the branch's write lock, then opens a snapshot of the head. Fails
    /// with `LockTimeout`.
    pub async fn lock_branch(
        &self,
        branch: &BranchAddress,
        timeout: Duration,
    ) -> Result<(Snapshot, BranchLock)> {
        let deadline = Instant::now() + timeout;
        if let Some(local) = self.0.pinned.find_local_branch(branch)
            && let Some(result) = Box::pin(self.lock_owned_branch(branch, local, deadline)).await?
        {
            return Ok(result);
        }
        let timeout = deadline.saturating_duration_since(Instant::now());
        let (snapshot, lock) = self.lock_or_find_committer(branch, timeout, None).await?;
        if self.0.pinned.can_own(snapshot.get_info()) {
            return Box::pin(self.take_and_lock_branch(branch, lock, deadline)).await;
        }
        Ok((snapshot, lock))
    }

    /// With this node's `node_id`, the snapshot may name a committer. The lock is then not granted.
    pub(crate) async fn lock_or_find_committer(
        &self,
        branch: &BranchAddress,
        timeout: Duration,
        node_id: Option<NodeId>,
    ) -> Result<(Snapshot, BranchLock)> {
        // This writer will probably stall in its first read, and must not delay those of other nodes meanwhile.
        if !self.is_storage_reachable() {
            let snapshot = Box::pin(self.look_up_head(branch, None)).await?;
            if snapshot.get_info().is_writable {
                return Ok((snapshot, BranchLock::new(self.clone(), branch.clone(), true, None)));
            }
        }
        let lock = BranchLock::new(self.clone(), branch.clone(), false, node_id);
        self.0.renewals.add_lock(&lock.0);
        let snapshot = match self.look_up_head(branch, Some(lock.0.clone())).await {
            Err(error) if error.code == ErrorCode::LockTimeout && !timeout.is_zero() => {
                tokio::select! {
                    biased;
                    result = self.wait_for_lock(&lock, timeout) => result?,
                    error = Box::pin(self.0.storage_monitor.wait_until_unreachable()) => return Err(error),
                }
            }
            result => result?,
        };
        lock.0.timeline_id.get_or_init(|| snapshot.get_info().timeline.id);
        Ok((snapshot, lock))
    }

    /// The request keeps `lock` if this call is dropped, because its release could otherwise overtake the request.
    async fn wait_for_lock(&self, lock: &BranchLock, timeout: Duration) -> Result<Snapshot> {
        let (client, lock) = (self.clone(), lock.0.clone());
        let wait = Box::pin(async move {
            let request = lock.create_request(timeout);
            client.request_snapshot(&lock.branch, Position::Head, Some(request)).await
        });
        run_to_completion(&self.0.runtime, wait).await
    }

    /// Sends a lookup by itself, so that the leader can wait for `lock`.
    async fn request_snapshot(
        &self,
        branch: &BranchAddress,
        position: Position,
        lock: Option<LockRequest>,
    ) -> Result<Snapshot> {
        let BranchAddress { tenant_id, principal, name } = branch.clone();
        let view = self.0.views.get_view(tenant_id);
        let known_lsn = Some(view.read().known_lsn);
        let request =
            OpenSnapshot { tenant_id, principal, branch: name, position, lock, known_lsn };
        let wait_duration = lock.map_or(Duration::ZERO, |lock| lock.timeout);
        let send_request = async {
            let mut response = self.0.cluster.wait_on_tenant(&request, wait_duration).await?;
            if let Some(update) = response.update.take_if(|_| lock.is_some()) {
                self.0.views.apply_commit_update(&view, update);
            }
            self.apply_response(tenant_id, &view, response)
        };
        let stage = if lock.is_some() { Stage::Lock } else { Stage::Lookup };
        self.create_snapshot(tenant_id, view.clone(), send_request.count_as(stage)).await
    }

    pub(crate) fn apply_response(
        &self,
        tenant_id: TenantId,
        view: &SharedTenantView,
        response: SnapshotResponse,
    ) -> Result<SnapshotInfo> {
        if let Some(update) = response.update {
            self.0.views.apply_update(tenant_id, view, update, &self.0.cache);
        }
        if let Ok(head) = &response.snapshot {
            for (lsn, writes) in &response.recent_writes {
                self.0.cache.add_writes(tenant_id, head.timeline.id, *lsn, writes);
            }
        }
        response.snapshot
    }

    /// `lookup` must update `view` up to its result.
    pub(crate) async fn create_snapshot(
        &self,
        tenant_id: TenantId,
        view: SharedTenantView,
        lookup: impl Future<Output = Result<SnapshotInfo>>,
    ) -> Result<Snapshot> {
        // The first grant for the tenant is fetched concurrently with the lookup.
        let quota = self.get_tenant_quota(tenant_id);
        let info = lookup.await?;
        quota.wait_for_first_grant().await;
        Ok(Snapshot::new(SnapshotState { client: self.clone(), tenant_id, view, info }))
    }

    /// Appends a record exactly once, unless the error is `OutcomeUnknown`. Commits use
    /// [`crate::CommitBuilder`].
    pub async fn append_record(
        &self,
        tenant_id: TenantId,
        principal: Principal,
        record: Record,
        idempotency_key: Option<IdempotencyKey>,
    ) -> Result<RecordOutcome> {
        if record.is_branch_operation() {
            self.get_tenant_quota(tenant_id).admit_work(Rate::BranchOps, 1, Priority::Low).await?;
        }
        let request = AppendRecord {
            tenant_id,
            principal,
            request_id: None,
            idempotency_key,
            record,
            undelete_lsn: None,
            release_lock: None,
            known_lsn: None,
            author_tokens: Vec::new(),
        };
        let append = self.send_append(request, None, RetryPolicy::LeaderChange);
        Ok(append.count_as(Stage::Append).await?.outcome)
    }

    /// Appends a commit or a stage's record that the caller has built on `base`.
    pub async fn append_write_record(
        &self,
        base: &Snapshot,
        principal: Principal,
        record: Record,
    ) -> Result<RecordOutcome> {
        let request = AppendRecord {
            tenant_id: base.get_tenant_id(),
            principal,
            request_id: None,
            idempotency_key: None,
            record,
            undelete_lsn: base.get_info().undelete_lsn,
            release_lock: None,
            known_lsn: None,
            author_tokens: Vec::new(),
        };
        let append = self.send_append(request, None, RetryPolicy::LeaderChange);
        Ok(append.count_as(Stage::Append).await?.outcome)
    }

    fn get_request_ids(&self, partition_id: PartitionId) -> Arc<RequestIds> {
        let create_ids = || Arc::new(RequestIds::new(self.0.environment.random.generate_u64()));
        self.0.request_ids.lock().entry(partition_id).or_insert_with(create_ids).clone()
    }

    /// Without this call, storage always counts as reachable. `node_address` is this node's RPC address.
    pub fn start_storage_monitor(&self, node_address: String) {
        tokio::spawn(run_pings(
            Arc::downgrade(&self.0.storage_monitor),
            node_address,
            NodeRole::Storage,
        ));
    }

    /// Like [`Self::start_storage_monitor`], for [`Self::is_log_reachable`].
    pub fn start_log_monitor(&self, node_address: String) {
        tokio::spawn(run_pings(
            Arc::downgrade(&self.0.storage_monitor),
            node_address,
            NodeRole::Log,
        ));
    }

    /// Returns whether some log node has answered the last round of pings.
    pub fn is_log_reachable(&self) -> bool {
        self.0.storage_monitor.is_log_reachable()
    }

    /// Returns whether some storage node has answered the last round of pings.
    pub fn is_storage_reachable(&self) -> bool {
        !self.0.storage_monitor.get_reachability().is_unreachable
    }

    /// Returns whether the tenant's storage nodes have the capacity for the work that follows another fork.
    pub fn try_admit_fork(&self, tenant_id: TenantId) -> bool {
        self.0.storage_reader.try_admit_fork(tenant_id)
    }

    /// Returns about the 97th percentile of recent small reads from storage nodes, from 5 to 100 ms.
    pub fn get_slow_page_read_latency(&self) -> std::time::Duration {
        self.0.storage_reader.get_slow_read_latency()
    }
}
