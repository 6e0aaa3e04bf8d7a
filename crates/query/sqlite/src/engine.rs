use std::{
    panic::{AssertUnwindSafe, resume_unwind},
    path::PathBuf,
    pin::Pin,
    sync::Arc,
    time::Duration,
};

use futures_util::FutureExt;
use pagefork_executor::Scheduler;
use pagefork_platform::PrefetchedFuture;
use pagefork_scheduler::{ForkAdmission, Isolation};
use pagefork_store_client::{Client, TenantQuota};
use pagefork_types::{Error, RequestScope, Result, TenantId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    coroutine::StackPool, memory::MemoryBudget, pool::ConnectionPool, spill_file::ScratchSpace, vfs,
};

#[derive(Clone, Debug)]
pub struct EngineConfig {
    /// Holds unlinked spill files. It is created if it is missing.
    pub temporary_directory: PathBuf,
    /// Bounds SQLite's heap and the buffers of transactions. One tenant may use half of it.
    pub memory_budget_bytes: u64,
    /// Counts that memory.
    pub memory_share: Arc<pagefork_scheduler::MemoryShare>,
    /// Bounds the memory of idle connections.
    pub pool_bytes: u64,
    /// Bounds the heap memory that SQLite uses for one connection.
    pub max_connection_bytes: usize,
    /// The threads that run SQL. As many more run long statements, at a low priority.
    pub thread_count: usize,
    pub isolation: Isolation,
    /// The longest time for which the client holds a lookup back, to send it with others.
    pub pacing_interval: Duration,
}

impl EngineConfig {
    pub fn new(temporary_directory: PathBuf, memory_budget_bytes: u64) -> Self {
        Self {
            temporary_directory,
            memory_budget_bytes,
            memory_share: Arc::default(),
            pool_bytes: memory_budget_bytes / 4,
            max_connection_bytes: 512 << 20,
            thread_count: std::thread::available_parallelism().map_or(1, usize::from),
            isolation: Isolation::Enabled,
            pacing_interval: Duration::ZERO,
        }
    }
}

/// One per process.
#[derive(Clone)]
pub struct SqliteEngine(pub(crate) Arc<EngineState>);

pub(crate) struct EngineState {
    pub client: Client,
    pub scratch_space: Arc<ScratchSpace>,
    pub connections: ConnectionPool,
    pub stacks: StackPool,
    pub scheduler: Scheduler,
    fork_admission: Mutex<ForkAdmission>,
}

impl EngineState {
    /// Called when a read that began its lookup at `start_time` can run.
    pub fn record_read_start(&self, tenant_id: TenantId, start_time: Instant) {
        let now = Instant::now();
        let partition_id = self.client.locate_tenant(tenant_id);
        self.fork_admission.lock().record_start_delay(
            now,
            tenant_id,
            partition_id,
            now - start_time,
        );
    }
}

impl SqliteEngine {
    /// Fails if the process has used SQLite before it created its first engine.
    pub fn new(client: Client, config: EngineConfig) -> Result<Self> {
        vfs::initialize_sqlite()?;
        std::fs::create_dir_all(&config.temporary_directory).map_err(|cause| {
            Error::from(cause).add_context(config.temporary_directory.display())
        })?;
        Ok(Self(Arc::new(EngineState {
            client,
            scratch_space: ScratchSpace::new(
                config.temporary_directory,
                MemoryBudget::create_with_share(
                    config.memory_budget_bytes as usize,
                    config.max_connection_bytes,
                    config.memory_share,
                ),
            ),
            connections: ConnectionPool::new(config.pool_bytes as usize),
            stacks: StackPool::default(),
            scheduler: Scheduler::start(config.isolation, config.thread_count)?,
            fork_admission: Mutex::new(ForkAdmission::new(Instant::now(), config.pacing_interval)),
        })))
    }

    /// Returns whether this node has the capacity for the work that follows another fork of the tenant.
    pub fn try_admit_fork(&self, tenant_id: TenantId) -> bool {
        self.0.fork_admission.lock().try_admit_fork(Instant::now(), tenant_id)
    }

    /// See [`ForkAdmission::set_cpu_headroom`].
    pub fn set_cpu_headroom(&self, cpu_headroom: f64) {
        self.0.fork_admission.lock().set_cpu_headroom(cpu_headroom);
    }

    /// See [`ForkAdmission::measure_load`].
    pub fn measure_load(&self) -> pagefork_scheduler::ReadLoad {
        self.0.fork_admission.lock().measure_load(Instant::now())
    }

    /// See [`Client::find_pinned_owner`].
    pub async fn find_pinned_owner(
        &self,
        branch: &pagefork_store_client::BranchAddress,
    ) -> Option<String> {
        self.0.client.find_pinned_owner(branch).await
    }

    pub fn get_tenant_quota(&self, tenant_id: TenantId) -> TenantQuota {
        self.0.client.get_tenant_quota(tenant_id)
    }

    /// Runs `task`, which uses sessions of the tenant, within the tenant's share of the CPU and its
    /// `quota`. It starts at the first poll of the returned future, and stops when that is dropped.
    pub fn run_task<F: Future<Output: Send> + Send + 'static>(
        &self,
        tenant_id: TenantId,
        quota: &TenantQuota,
        task: F,
    ) -> impl Future<Output = F::Output> {
        self.run_request(tenant_id, quota, usize::MAX, Box::pin(task))
    }

    /// Like [`Self::run_task`]. If `request_bytes` is small, the task runs on the caller's thread until it first
    /// waits or calls [`pagefork_executor::reach_sql_thread`], which saves the wake-up of another thread.
    pub fn run_request<F: Future<Output: Send> + Send + 'static>(
        &self,
        tenant_id: TenantId,
        quota: &TenantQuota,
        request_bytes: usize,
        task: Pin<Box<F>>,
    ) -> impl Future<Output = F::Output> {
        const MAX_SMALL_REQUEST_BYTES: usize = 4 << 10;
        // A panic resumes in the caller, so it unwinds no frame of the scheduler.
        let task = AssertUnwindSafe(RequestScope::new(PrefetchedFuture(task))).catch_unwind();
        (self.0.scheduler.run_task(
            tenant_id,
            quota,
            request_bytes <= MAX_SMALL_REQUEST_BYTES,
            task,
        ))
        .map(|result| result.unwrap_or_else(|payload| resume_unwind(payload)))
    }

    /// Returns the memory that idle connections use.
    pub fn get_pool_bytes(&self) -> u64 {
        self.0.connections.get_size_bytes() as u64
    }
}
