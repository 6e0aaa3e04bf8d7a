//! Serves branches on the installed, unmodified PostgreSQL.
//!
//! A proxy authenticates each connection and brings it to the query node that owns its branch. That
//! node runs one instance for the branch, in a sandbox, with its data directory on the page file
//! system.
//!
//! Invariants:
//! - The catalog decides a token's access, and with it the session's role. Without a token, a client
//!   needs the password of its role. No client is a superuser.
//! - A node that has lost a branch acknowledges no commit and returns no stale read.
//! - The node itself never accesses the page file system's mount, because it also serves it.

mod backend;
mod backend_socket;
mod branch_logs;
mod cancellation;
mod client_backend;
mod collations;
mod commit_visibility;
mod confirmation_policy;
mod databases;
mod descriptor_budget;
mod extensions;
mod fork_preparation;
mod forwarding;
mod forwarding_protocol;
mod handshake;
mod host_restrictions;
mod installation;
mod instance;
mod limits;
mod logical_replication;
mod message_types;
mod metering;
mod metrics;
mod open_sessions;
mod options;
mod owner_calls;
mod owner_link;
mod pacing;
mod password_origin;
mod pool;
mod protocol_state;
mod registry;
mod relay;
mod relcache_files;
mod remote_session;
mod replication_commands;
mod role_login;
mod runtime;
mod server;
mod server_log;
mod session;
mod session_request;
mod start_placement;
mod start_queue;
mod templates;
mod tenant;
mod token_lease;
mod token_login;
mod unlogged_conversion;
mod user_name;
mod verifier_publication;
mod wire;
mod zygotes;

use std::{
    net::IpAddr,
    path::PathBuf,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use futures_util::FutureExt;
use pagefork_auth::{Authenticator, PublicCertificate};
use pagefork_membership::{Cluster, Homes};
use pagefork_platform::{Stream, poll_while_busy};
use pagefork_protocol::{
    lookup::GetBranch,
    record::{Fork, OrphanContent, Record, RecordOutcome},
    tenant::{Engine, Position, Principal},
};
use pagefork_rpc::Router;
pub use pagefork_sandbox::{Cgroup, SPAWNER_SUBCOMMAND};
use pagefork_scheduler::{Isolation, MemoryShare, Stage, StageFutureExt};
use pagefork_store_client::{BranchAddress, Client, TenantQuota};
use pagefork_types::{MAIN_BRANCH, RequestScope, Result, TenantId, error};
use quick_cache::sync::Cache;
use tokio::sync::OnceCell;
use tokio_rustls::TlsAcceptor;

use crate::{
    branch_logs::BranchLogs,
    cancellation::CancelKeys,
    descriptor_budget::DescriptorBudget,
    forwarding::ForwardedSessions,
    metrics::Metrics,
    open_sessions::OpenSessions,
    owner_calls::SilentOwners,
    owner_link::OwnerLinks,
    pool::{PoolMemory, Pools},
    registry::Registry,
    role_login::RoleLogins,
    runtime::Runtime,
    session_request::SessionRequest,
    start_queue::StartQueue,
};
pub use crate::{
    branch_logs::LogEntry,
    extensions::DEFAULT_EXTENSIONS,
    installation::{Installation, find_installations, select_installation},
    open_sessions::{BackendReport, ListBackends, TerminateBackend},
    options::PostgresOptions,
    server::can_read_verifiers,
    token_login::{ENDPOINT_OPTION, OWNER_USER_NAMES},
    user_name::{POOLED_PREFIX, TOKEN_ROLE_PREFIX, format_pooled_url},
};

/// The first byte that a client sends without TLS: the high byte of a length. No HTTP method and no
/// TLS record starts with it, so the protocols can share a port.
pub const FIRST_BYTE: u8 = 0;
pub const ALPN_PROTOCOL: &str = "postgresql";
const MAX_KNOWN_SQLITE_TENANTS: usize = 200_000;
/// A statement wakes its session two or three times. Above this rate, the wake-ups of idle cores are a large part of
/// the client's time.
const BUSY_SESSION_WAKES_PER_SECOND: u32 = 1000;

pub struct PostgresConfig {
    pub options: PostgresOptions,
    pub isolation: Isolation,
    pub client: Client,
    pub cluster: Cluster,
    pub authenticator: Authenticator,
    /// With one, clients must use TLS.
    pub tls_acceptor: Option<TlsAcceptor>,
    /// The certificate that `tls_acceptor` presents.
    pub certificate: Option<PublicCertificate>,
    /// The node's RPC address.
    pub address: String,
    /// Holds mount points and temporary files.
    pub directory: PathBuf,
    /// The memory for file data that is not in the log yet.
    pub volume_memory_bytes: u64,
    pub volume_memory_share: Arc<MemoryShare>,
    /// The memory for the buffers and prepared statements of pooled clients. One tenant may use half of it.
    pub pool_memory_bytes: u64,
    pub pool_memory_share: Arc<MemoryShare>,
}

/// One per query node. Clones share the state.
#[derive(Clone)]
pub struct PostgresService(Arc<Service>);

struct Service {
    options: PostgresOptions,
    client: Client,
    cluster: Cluster,
    authenticator: Authenticator,
    tls_acceptor: Option<TlsAcceptor>,
    certificate: Option<PublicCertificate>,
    role_logins: RoleLogins,
    address: String,
    directory: PathBuf,
    volume_memory_bytes: u64,
    volume_memory_share: Arc<MemoryShare>,
    pool_memory: PoolMemory,
    pools: Pools,
    idle_timeout: Duration,
    max_instance_count: usize,
    core_count: u64,
    start_queue: StartQueue,
    homes: OnceLock<Weak<Homes>>,
    descriptors: DescriptorBudget,
    runtime: OnceCell<Runtime>,
    registry: Registry,
    cancel_keys: CancelKeys,
    open_sessions: OpenSessions,
    branch_logs: BranchLogs,
    forwarded_sessions: ForwardedSessions,
    owner_links: OwnerLinks,
    silent_owners: SilentOwners,
    /// Their forks need no preparation. A tenant's engine never changes.
    sqlite_tenants: Cache<TenantId, ()>,
    metrics: Metrics,
}

impl Service {
    async fn get_runtime(&self) -> Result<&Runtime> {
        self.runtime.get_or_try_init(|| Box::pin(Runtime::start(self))).await
    }
}

impl PostgresService {
    /// See [`pagefork_membership::QueryLoad::start_level`].
    pub fn measure_load(&self) -> f64 {
        self.0.start_queue.measure_load()
    }

    /// Returns the number of instances divided by its limit.
    pub fn measure_instance_share(&self) -> f32 {
        self.0.registry.count_instances() as f32 / self.0.max_instance_count as f32
    }

    pub fn may_refuse_forks(&self) -> bool {
        self.0.start_queue.may_refuse_forks()
    }

    /// Returns false if a new instance of the tenant would wait too long for its start, or exceed a limit.
    pub fn try_admit_fork(&self, tenant_id: TenantId, has_free_cores: bool) -> bool {
        self.0.registry.has_room(tenant_id, self.0.max_instance_count, 0)
            && self.0.start_queue.try_admit_fork(tenant_id, has_free_cores)
    }

    /// Returns false before this node's first fork for the tenant.
    pub fn is_known_as_sqlite(&self, tenant_id: TenantId) -> bool {
        self.0.sqlite_tenants.contains_key(&tenant_id)
    }

    /// From now on, `homes` can move starts to other nodes.
    pub fn set_homes(&self, homes: &Arc<Homes>) {
        self.0.homes.get_or_init(|| Arc::downgrade(homes));
    }

    pub fn new(
        config: PostgresConfig,
        router: &mut Router,
        registry: &mut prometheus_client::registry::Registry,
    ) -> Self {
        let max_instance_count = config.options.get_max_instances();
        let core_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u64);
        let service = Arc::new(Service {
            idle_timeout: Duration::from_secs(config.options.idle_timeout_seconds.into()),
            max_instance_count,
            core_count,
            start_queue: StartQueue::new(config.isolation, core_count, max_instance_count),
            homes: OnceLock::new(),
            descriptors: DescriptorBudget::new(options::get_descriptor_limit()),
            options: config.options,
            client: config.client,
            cluster: config.cluster,
            authenticator: config.authenticator,
            tls_acceptor: config.tls_acceptor,
            certificate: config.certificate,
            role_logins: RoleLogins::new(),
            address: config.address,
            directory: config.directory,
            volume_memory_bytes: config.volume_memory_bytes,
            volume_memory_share: config.volume_memory_share,
            pool_memory: PoolMemory::new(
                config.pool_memory_bytes as usize,
                config.pool_memory_share,
            ),
            pools: Pools::default(),
            runtime: OnceCell::new(),
            registry: Registry::default(),
            cancel_keys: CancelKeys::new(),
            open_sessions: OpenSessions::default(),
            branch_logs: BranchLogs::new(),
            forwarded_sessions: ForwardedSessions::default(),
            owner_links: OwnerLinks::default(),
            silent_owners: SilentOwners::default(),
            sqlite_tenants: Cache::new(MAX_KNOWN_SQLITE_TENANTS),
            metrics: Metrics::register(registry),
        });
        tokio::spawn(registry::reclaim_instances(Arc::downgrade(&service)));
        branch_logs::add_routes(&service, router);
        cancellation::add_routes(&service, router);
        commit_visibility::add_routes(&service, router);
        fork_preparation::add_routes(&service, router);
        forwarding::add_routes(&service, router);
        open_sessions::add_routes(&service, router);
        session::add_routes(&service, router);
        Self(service)
    }

    /// Stops the running instances cleanly, so that their next starts need no recovery.
    pub async fn stop_instances(&self) {
        self.0.client.disable_write_throttling();
        self.0.registry.stop_instances().await;
    }

    /// Waits until no other query node forwards a session to this one.
    pub async fn wait_for_forwarded_sessions(&self) {
        self.0.forwarded_sessions.wait_until_ended().await;
    }

    /// Serves a client until its connection ends. `has_tls` is whether `stream` is already encrypted.
    /// `set_tenant` is called once the client has authenticated.
    pub async fn serve_connection(
        &self,
        stream: Box<dyn Stream>,
        client_ip: IpAddr,
        has_tls: bool,
        set_tenant: impl FnOnce(TenantId),
    ) {
        RequestScope::new(handshake::serve_connection(
            &self.0, stream, client_ip, has_tls, set_tenant,
        ))
        .await;
    }

    /// Like [`Self::serve_connection`], on a polling thread while the session is busy. Its tenant pays for that.
    pub async fn serve_and_poll(
        self,
        stream: Box<dyn Stream>,
        client_ip: IpAddr,
        has_tls: bool,
        set_tenant: impl FnOnce(TenantId) + Send + 'static,
    ) {
        let quota = Arc::<OnceLock<TenantQuota>>::default();
        let charged_quota = quota.clone();
        let charge_time = move |time| charged_quota.get().is_some_and(|it| it.charge_polling(time));
        let serve = async move {
            let set_tenant = |tenant_id| {
                quota.get_or_init(|| self.0.client.get_tenant_quota(tenant_id));
                set_tenant(tenant_id);
            };
            self.serve_connection(stream, client_ip, has_tls, set_tenant).await
        };
        poll_while_busy(BUSY_SESSION_WAKES_PER_SECOND, charge_time, serve).await;
    }

    /// Returns the entries, oldest first, and the number of query nodes that have not responded.
    pub async fn list_log_entries(&self, branch: &BranchAddress) -> Result<(Vec<LogEntry>, u32)> {
        branch_logs::collect_entries(&self.0, branch).await
    }

    /// Returns a branch's URL. `http_host` is the `Host` header of a request to the same port, and
    /// `has_tls` is whether clients reach that port with TLS, which a proxy may terminate.
    pub fn format_url(
        &self,
        http_host: &str,
        has_tls: bool,
        tenant_name: &str,
        branch_name: &str,
    ) -> String {
        let address = self.0.options.public_address.as_deref().unwrap_or(http_host);
        user_name::format_url(address, has_tls, tenant_name, branch_name)
    }

    /// Returns the engine of a new tenant, or what the machine lacks to run it. `None` selects the
    /// default version.
    pub async fn select_engine(&self, major_version: Option<u8>) -> Result<Engine> {
        let runtime = self.0.get_runtime().await?;
        runtime.get_sandbox_pool().await?;
        let installation = runtime.get_installation(major_version).await?;
        // A sandbox mounts its own `/tmp`.
        let paths = installation::list_sandbox_paths(std::slice::from_ref(installation));
        if let Some(path) = paths.iter().find(|path| path.starts_with("/tmp")) {
            return Err(error!(
                InvalidArgument,
                "a sandbox cannot see {}; install PostgreSQL outside /tmp and restart the node",
                path.display()
            ));
        }
        runtime.get_template(installation).await?;
        Ok(Engine::Postgres { major_version: installation.major_version })
    }

    /// Fails if this node could not run a branch of `engine` with logical replication.
    pub async fn check_logical_replication(&self, engine: Engine) -> Result<()> {
        let runtime = self.0.get_runtime().await?;
        let installation = runtime.get_installation(Some(get_major_version(engine)?)).await?;
        logical_replication::check_installation(installation.clone()).await
    }

    /// Creates the data directory of a new tenant, so that its forks share it. Otherwise the first
    /// connection to each branch would.
    pub async fn initialize_tenant(&self, tenant_id: TenantId) -> Result<()> {
        let branch =
            BranchAddress { tenant_id, principal: Principal::Admin, name: MAIN_BRANCH.into() };
        let request = SessionRequest::create_internal(branch);
        session::route_session(&self.0, &request).await.map(drop)
    }

    /// Restarts the branch's instance if it runs with other settings than the catalog has.
    pub async fn apply_instance_settings(&self, branch: BranchAddress) -> Result<()> {
        let request =
            SessionRequest { must_apply_settings: true, ..SessionRequest::create_internal(branch) };
        session::route_session(&self.0, &request).await.map(drop)
    }

    /// Replaces the passwords of `target` with those that open the branch `source_name`, for its upgrade.
    pub async fn copy_passwords(&self, source_name: String, target: BranchAddress) -> Result<()> {
        let password_source = Some(source_name);
        let request = SessionRequest { password_source, ..SessionRequest::create_internal(target) };
        session::route_session(&self.0, &request).await.map(drop)
    }

    /// Must precede every record from a client. Shortens the first start of a fork at a branch's head.
    /// For a SQLite tenant that the node has seen before, it costs one lookup in memory.
    pub async fn prepare_record(&self, tenant_id: TenantId, record: &Record) {
        if self.0.sqlite_tenants.contains_key(&tenant_id) {
            return;
        }
        // A fork token cannot read its parent, and the lookups reveal nothing to the client.
        let principal = Principal::Admin;
        let parent_name = match record {
            Record::Fork(Fork { parent, position: Position::Head, .. })
            | Record::PinnedFork(Fork { parent, position: Position::Head, .. })
            | Record::ReplaceBranch(Fork { parent, position: Position::Head, .. })
            | Record::ResetBranch { source: parent, position: Position::Head, .. } => {
                Some(parent.clone())
            }
            Record::ResetToParent { name } => {
                let request = GetBranch { tenant_id, principal, name: name.clone() };
                let lookup = self.0.cluster.query_tenant(&request);
                Box::pin(lookup).await.ok().and_then(|branch| branch.parent)
            }
            _ => None,
        };
        if let Some(name) = parent_name {
            let parent = BranchAddress { tenant_id, principal, name };
            let checkpoint = Box::pin(fork_preparation::prepare_fork(&self.0, &parent));
            checkpoint.count_as(Stage::Instance).await;
        }
    }

    /// Must precede the response to every record from a client. Waits until the source of a fork or a
    /// reset shows every commit that the new timeline has.
    pub async fn complete_record(&self, record: &Record, outcome: &RecordOutcome) -> Result<()> {
        let RecordOutcome::Branch { branch, .. } = outcome else { return Ok(()) };
        let source_name = match record {
            _ if branch.engine == Engine::Sqlite => None,
            Record::Fork(fork)
            | Record::PinnedFork(fork)
            | Record::ReplaceBranch(fork)
            | Record::CreateOrphan { fork, content: OrphanContent::ParentPages } => {
                Some(fork.parent.clone())
            }
            Record::ResetBranch { source, .. } => Some(source.clone()),
            Record::ResetToParent { .. } => branch.parent.clone(),
            _ => None,
        };
        let Some(name) = source_name else { return Ok(()) };
        let source =
            BranchAddress { tenant_id: branch.tenant_id, principal: Principal::Admin, name };
        commit_visibility::wait_for_parent(&self.0, &source, branch.fork_lsn).boxed().await
    }
}

/// Serves [`SPAWNER_SUBCOMMAND`], with the files that an instance needs. The process must have one thread.
pub fn run_sandbox_spawner() -> anyhow::Result<()> {
    pagefork_sandbox::run_sandbox_spawner(&installation::list_sandbox_files())
}

fn get_major_version(engine: Engine) -> Result<u8> {
    match engine {
        Engine::Postgres { major_version } => Ok(major_version),
        Engine::Sqlite => Err(error!(
            InvalidArgument,
            "this tenant's engine is sqlite; connect to the branch's url with a libSQL client"
        )),
    }
}
