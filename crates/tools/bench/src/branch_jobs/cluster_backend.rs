//! Runs the job against Pagefork, through the REST API and Hrana, with each tenant's own token.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use async_trait::async_trait;
use futures_util::{
    StreamExt, TryStreamExt,
    future::{join_all, select_ok, try_join_all},
    stream,
};
use pagefork_sdk::{
    ApiClient, ApiError, Batch, Branch, CreateBranchRequest, CreateTenantRequest,
    EncodedPipelineResponse, Engine, PipelineRequest, StreamRequest, StreamResponse,
    parse_json_body,
};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use serde::Serialize;
use tokio::time::{self, Instant};
use tokio_postgres::error::SqlState;

use super::{
    backend::{Answer, Backend, BranchRef, ForkAnswer, JobError, Session, Statement, Target},
    http_client::{HttpClient, HttpRequest, HttpResponse},
    node_router::NodeRouter,
    postgres_backend::PostgresBackend,
};
use crate::postgres;
use crate::{
    data_error::is_data_error,
    operation_counts::OperationCounter,
    page_request::{TimedPage, read_timed_page},
    temporary_cluster::{ROLES, TemporaryCluster},
    usage::{QueryNodeTotals, UsageSample},
};

/// The PostgreSQL instances in a [`UsageSample`].
pub const INSTANCE_ROLE: &str = "postgres";
/// A paused query node must not delay the next window for long.
const METRICS_TIMEOUT: Duration = Duration::from_secs(5);
/// Only a `Host` header. No connection is opened to it.
const BALANCER_HOST: &str = "balancer.invalid";
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_DELETION_COUNT: usize = 16;

pub struct ClusterBackend {
    /// One for each query node.
    admin_clients: Vec<ApiClient>,
    /// In the same order.
    http_clients: Vec<HttpClient>,
    /// The names of tenants and branches need no percent-encoding.
    tenants: RwLock<FxHashMap<String, Arc<TenantAccess>>>,
    retention_seconds: u64,
    engine: Engine,
    postgres_version: Option<u8>,
    follows_urls: bool,
    /// Counts the requests, with `--round-robin`.
    round_robin_counter: Option<AtomicUsize>,
    pub router: Arc<NodeRouter>,
    /// When a fork's `url` last named the unlisted node.
    last_placement_time: Mutex<Option<Instant>>,
    has_health_checks: AtomicBool,
    query_node_totals: Mutex<QueryNodeTotals>,
    /// `None` for a cluster that the benchmark did not start.
    cluster: Option<Arc<TemporaryCluster>>,
    /// By the name of the role.
    operation_counters: Vec<(&'static str, OperationCounter)>,
}

struct TenantAccess {
    token: String,
    is_refreshing: AtomicBool,
}

fn find_node_indexes(clients: &[ApiClient], urls: &[String]) -> Vec<usize> {
    let find_index = |url| clients.iter().position(|client| client.get_url() == url);
    urls.iter().map(String::as_str).filter_map(find_index).collect()
}

impl ClusterBackend {
    pub fn new(
        urls: &[String],
        admin_token: &str,
        retention_seconds: u64,
        cluster: Option<Arc<TemporaryCluster>>,
    ) -> anyhow::Result<Self> {
        let admin_clients = urls.iter().map(|url| ApiClient::new(url, admin_token));
        let admin_clients = admin_clients.collect::<Result<_, _>>()?;
        Ok(Self {
            admin_clients,
            http_clients: urls.iter().map(|url| HttpClient::new(url)).collect::<Result<_, _>>()?,
            tenants: RwLock::default(),
            retention_seconds,
            engine: Engine::Sqlite,
            postgres_version: None,
            follows_urls: false,
            round_robin_counter: None,
            router: Arc::new(NodeRouter::new(urls.len())),
            last_placement_time: Mutex::default(),
            has_health_checks: AtomicBool::new(false),
            query_node_totals: Mutex::default(),
            cluster,
            operation_counters: Vec::new(),
        })
    }

    pub fn with_engine(self, engine: Engine, postgres_version: Option<u8>) -> Self {
        Self { engine, postgres_version, ..self }
    }

    pub fn with_url_routing(self, follows_urls: bool) -> Self {
        Self { follows_urls, ..self }
    }

    pub fn with_round_robin(mut self, is_enabled: bool) -> Self {
        if is_enabled {
            self.round_robin_counter = Some(AtomicUsize::new(0));
            self.http_clients.iter_mut().for_each(|client| client.host = BALANCER_HOST.into());
        }
        self
    }

    pub fn take_last_placement_time(&self) -> Option<Instant> {
        self.last_placement_time.lock().take()
    }

    /// Stops and resumes the use of each query node by its `/healthz`, as a load balancer does. It never returns.
    pub async fn run_health_checks(&self) {
        self.has_health_checks.store(true, Ordering::Relaxed);
        let check_node = async |(node_index, client): (usize, &ApiClient)| loop {
            let result = client.with_timeout(HEALTH_CHECK_TIMEOUT).check_health().await;
            self.router.set_stopped(node_index, result.is_err());
            time::sleep(HEALTH_CHECK_INTERVAL).await;
        };
        join_all(self.admin_clients.iter().enumerate().map(check_node)).await;
    }

    /// Its query node is neither unlisted nor stopped.
    pub fn get_admin_client(&self) -> ApiClient {
        self.admin_clients[self.router.find_listed_node(0)].clone()
    }

    /// Adds [`crate::usage::RoleUsage::operations`] to the samples of a temporary cluster.
    pub fn with_operation_counters(self) -> Self {
        let Some(cluster) = &self.cluster else { return self };
        let counters =
            ROLES.map(|(role, name)| (name, OperationCounter::new(&cluster.nodes, role)));
        Self { operation_counters: counters.into(), ..self }
    }

    /// Its backend speaks the engine's protocol.
    pub fn create_target(self: Arc<Self>) -> Target {
        let router = self.router.clone();
        let backend: Arc<dyn Backend> = match self.engine {
            Engine::Sqlite => self,
            Engine::Postgres => Arc::new(PostgresBackend::new(self)),
        };
        Target { backend, router }
    }

    /// Purges the tenants that this backend created.
    pub async fn delete_tenants(&self) -> anyhow::Result<()> {
        let names: Vec<_> = self.tenants.read().keys().cloned().collect();
        let check_health = |client| {
            Box::pin(async move { ApiClient::check_health(client).await.map(|()| client) })
        };
        let (client, _) = select_ok(self.admin_clients.iter().map(check_health)).await?;
        let delete_tenant = |name: String| async move {
            let result = client.delete_tenant(&name, true).await;
            result.with_context(|| format!("cannot delete tenant {name}"))
        };
        let deletions = stream::iter(names).map(delete_tenant);
        deletions.buffer_unordered(MAX_CONCURRENT_DELETION_COUNT).try_collect().await
    }

    /// Returns the index of the query node that `url`, which is the URL of `branch`, names.
    fn find_node_index(&self, branch: BranchRef, url: &str) -> Result<usize, JobError> {
        let is_named = |client: &ApiClient| match self.engine {
            Engine::Sqlite => {
                url.strip_prefix(client.get_url()).is_some_and(|path| path.starts_with("/db/"))
            }
            Engine::Postgres => url == client.format_postgres_url(branch.tenant, branch.name),
        };
        self.admin_clients.iter().position(is_named).ok_or_else(|| {
            JobError::Failure(format!("--follow-urls needs the query node of url={url} in --url"))
        })
    }

    /// Gets the tenant's `query_urls` again, in the background, unless they include `node_index`.
    fn refresh_query_urls(&self, tenant: &str, node_index: usize) {
        let access = self.get_access(tenant);
        if !self.router.is_foreign_node(tenant, node_index)
            || access.is_refreshing.swap(true, Ordering::AcqRel)
        {
            return;
        }
        let (clients, router, name) =
            (self.admin_clients.clone(), self.router.clone(), tenant.to_owned());
        tokio::spawn(async move {
            if let Ok(tenant) = clients[node_index].get_tenant(&name).await {
                router.set_tenant_nodes(&name, find_node_indexes(&clients, &tenant.query_urls));
            }
            access.is_refreshing.store(false, Ordering::Release);
        });
    }

    /// A query node that does not respond is left out, unless the benchmark has started it.
    async fn sample_query_nodes(&self, sample: &mut UsageSample) -> anyhow::Result<()> {
        let get_metrics = async |client: &ApiClient| match self.cluster {
            Some(_) => client.get_metrics().await,
            None => client.with_timeout(METRICS_TIMEOUT).get_metrics().await,
        };
        let node_indexes = 0..self.admin_clients.len();
        let node_indexes =
            Vec::from_iter(node_indexes.filter(|&it| self.router.find_listed_node(it) == it));
        let clients = Vec::from_iter(node_indexes.iter().map(|&index| &self.admin_clients[index]));
        let responses = join_all(clients.into_iter().map(get_metrics)).await;
        let mut totals = self.query_node_totals.lock();
        for (node_index, response) in node_indexes.into_iter().zip(responses) {
            let url = self.admin_clients[node_index].get_url();
            match response {
                Ok(metrics) => totals.record_metrics(url, &metrics)?,
                Err(error) if self.cluster.is_none() => {
                    eprintln!("Cannot read the metrics of {url}: {error}");
                    sample.has_unreachable_node = true;
                }
                Err(error) => return Err(error.into()),
            }
        }
        (sample.page_reads, sample.stages) = (totals.page_reads.clone(), totals.stages.clone());
        Ok(())
    }

    fn get_access(&self, tenant: &str) -> Arc<TenantAccess> {
        self.tenants.read()[tenant].clone()
    }

    fn get_client(&self, branch: BranchRef) -> ApiClient {
        let client = &self.admin_clients[self.router.skip_stopped_nodes(branch.node_index)];
        client.with_token(&self.get_access(branch.tenant).token).expect("a token is ASCII")
    }

    /// The job and the loader apply timeouts of their own.
    async fn send_request<T>(
        &self,
        branch: BranchRef<'_>,
        method: &'static str,
        path: &[&str],
        json: Option<&(impl Serialize + Sync)>,
        mut decode_response: impl FnMut(HttpResponse) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        let access = self.get_access(branch.tenant);
        let mut node_index = (self.round_robin_counter.as_ref())
            .map_or(branch.node_index, |counter| counter.fetch_add(1, Ordering::Relaxed));
        let mut remaining_node_count = self.http_clients.len();
        loop {
            let request = HttpRequest { method, path, token: &access.token, json };
            node_index = self.router.skip_stopped_nodes(node_index);
            remaining_node_count -= 1;
            match self.http_clients[node_index].send_request(request, &mut decode_response).await {
                // The manual tells the client of a failed home to use the same path on another node, and a load
                // balancer does so after a refused connection.
                Err(ApiError::Connect { .. })
                    if remaining_node_count > 0
                        && (self.router.is_unlisted_node(node_index)
                            || self.has_health_checks.load(Ordering::Relaxed)) =>
                {
                    node_index += 1
                }
                result => return result,
            }
        }
    }
}

#[async_trait]
impl Backend for ClusterBackend {
    async fn create_tenant(&self, name: &str) -> Result<(), JobError> {
        let retention_seconds = Some(self.retention_seconds);
        let quota = Some(crate::harness::create_peak_quota());
        let request = CreateTenantRequest {
            engine: Some(self.engine),
            postgres_version: self.postgres_version.filter(|_| self.engine == Engine::Postgres),
            retention_seconds,
            quota,
            ..CreateTenantRequest::new(name)
        };
        // With the key, the loader can repeat the request.
        let client = self.get_admin_client().with_idempotency_key(name)?;
        let created = client.create_tenant(&request).await?;
        if self.follows_urls {
            let node_indexes = find_node_indexes(&self.admin_clients, &created.tenant.query_urls);
            self.router.set_tenant_nodes(name, node_indexes);
        }
        let access = TenantAccess { token: created.token, is_refreshing: false.into() };
        self.tenants.write().insert(name.to_owned(), access.into());
        Ok(())
    }

    async fn fork_branch(
        &self,
        branch: BranchRef<'_>,
        parent: &str,
        ttl: Option<Duration>,
    ) -> Result<ForkAnswer, JobError> {
        let request = CreateBranchRequest {
            name: Some(branch.name.to_owned()),
            parent: Some(parent.to_owned()),
            ttl_seconds: ttl.map(|ttl| ttl.as_secs()),
            ..CreateBranchRequest::default()
        };
        let path = ["/v1/tenants/", branch.tenant, "/branches"];
        let decode_fork = |it: HttpResponse| parse_json_body::<Branch>(it.status, it.body);
        let fork = self.send_request(branch, "POST", &path, Some(&request), decode_fork).await?;
        let node_index = match self.follows_urls {
            true => self.find_node_index(branch, &fork.url)?,
            false => branch.node_index,
        };
        if self.router.is_unlisted_node(node_index) {
            *self.last_placement_time.lock() = Some(Instant::now());
        }
        self.refresh_query_urls(branch.tenant, node_index);
        Ok(ForkAnswer { position: fork.fork_lsn.into(), node_index })
    }

    async fn delete_branch(&self, branch: BranchRef<'_>) -> Result<(), JobError> {
        let path = ["/v1/tenants/", branch.tenant, "/branches/", branch.name];
        Ok(self.send_request(branch, "DELETE", &path, None::<&()>, |_| Ok(())).await?)
    }

    async fn execute_statements(
        &self,
        branch: BranchRef<'_>,
        mut statements: Vec<Statement>,
        mut session: Option<&mut Session>,
    ) -> Result<Answer, JobError> {
        let baton = session.as_mut().and_then(|session| session.baton.take());
        let request = match statements.len() {
            1 => StreamRequest::Execute { statement: statements.remove(0) },
            _ => StreamRequest::Batch { batch: Batch::from_statements(statements) },
        };
        let requests = [request, StreamRequest::Close];
        let is_ending = session.as_ref().is_none_or(|session| session.is_ending);
        let requests = &requests[..if is_ending { 2 } else { 1 }];
        let body = PipelineRequest { baton: baton.as_deref(), requests };
        let path = ["/db/", branch.tenant, "/", branch.name, "/v3/pipeline"];
        let decode_response = |it: HttpResponse| {
            let mut encoded: EncodedPipelineResponse = parse_json_body(it.status, it.body)?;
            if let Some(session) = &mut session {
                session.baton = encoded.baton.take();
            }
            encoded.decode_results(requests, it.lsn)
        };
        let mut response =
            self.send_request(branch, "POST", &path, Some(&body), decode_response).await?;
        let results = match response.results.swap_remove(0).map_err(ApiError::from)? {
            StreamResponse::Execute(result) => vec![result],
            StreamResponse::Batch(steps) => {
                steps.into_iter().flatten().collect::<Result<_, _>>().map_err(ApiError::from)?
            }
            _ => unreachable!("the SDK decodes a response according to its request"),
        };
        Ok(Answer::new(results, response.lsn))
    }

    async fn read_raw_page(
        &self,
        branch: BranchRef<'_>,
        page_number: u32,
    ) -> Option<Result<TimedPage, JobError>> {
        let node_index = self.router.skip_unlisted_node(branch.node_index);
        let client = self.get_client(BranchRef { node_index, ..branch });
        let page = read_timed_page(&client, branch.tenant, branch.name, page_number).await;
        Some(page.map_err(JobError::from))
    }

    async fn sample_usage(&self) -> anyhow::Result<UsageSample> {
        let mut sample = UsageSample::default();
        if let Some(cluster) = &self.cluster {
            // Measuring the directories is slow, so the operations are read at the same time.
            let read_operations =
                self.operation_counters.iter().map(|(_, it)| it.read_counts(&cluster.nodes));
            let (roles, operations) =
                tokio::join!(cluster.sample_roles(), try_join_all(read_operations));
            sample.roles = roles?;
            for ((role, _), counts) in self.operation_counters.iter().zip(operations?) {
                sample.roles.entry(role).or_default().operations = Some(counts);
            }
            if self.engine == Engine::Postgres {
                sample.roles.insert(INSTANCE_ROLE, cluster.sample_instances().await?);
            }
            sample.maintenance = Some(cluster.count_maintenance().await?);
        }
        self.sample_query_nodes(&mut sample).await?;
        Ok(sample)
    }
}

#[async_trait]
impl postgres::PostgresServer for ClusterBackend {
    async fn create_tenant(&self, name: &str) -> Result<(), JobError> {
        Backend::create_tenant(self, name).await
    }

    async fn fork_branch(
        &self,
        branch: BranchRef<'_>,
        parent: &str,
        ttl: Option<Duration>,
    ) -> Result<usize, JobError> {
        Backend::fork_branch(self, branch, parent, ttl).await.map(|fork| fork.node_index)
    }

    async fn delete_branch(&self, branch: BranchRef<'_>) -> Result<(), JobError> {
        Backend::delete_branch(self, branch).await
    }

    fn get_login(&self, branch: BranchRef<'_>) -> Result<postgres::Login, JobError> {
        let client = self.get_client(branch);
        let url = client.format_postgres_url(branch.tenant, branch.name);
        Ok(postgres::Login {
            url,
            password: Some(String::from_utf8_lossy(client.get_token()).into()),
        })
    }

    async fn open_connection(
        &self,
        branch: BranchRef<'_>,
    ) -> Result<tokio_postgres::Client, JobError> {
        Ok(self.get_client(branch).connect_postgres(&self.get_login(branch)?.url).await?)
    }

    async fn sample_usage(&self) -> anyhow::Result<UsageSample> {
        Backend::sample_usage(self).await
    }
}

impl From<ApiError> for JobError {
    fn from(error: ApiError) -> Self {
        match error.get_code() {
            Some(code)
                if code.eq_ignore_ascii_case("branch_not_found")
                    || code == SqlState::INVALID_CATALOG_NAME.code() =>
            {
                Self::BranchNotFound(error.to_string())
            }
            Some(pagefork_sdk::OVERLOADED_CODE) => Self::Overloaded(error.to_string()),
            Some(code) if is_data_error(&error) => Self::WrongAnswer(format!("{code}: {error}")),
            _ => Self::Failure(error.to_string()),
        }
    }
}
