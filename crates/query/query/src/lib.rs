//! The query node: the REST API, the SQL endpoints and the web console on one HTTP listener.
//!
//! Invariant: a query node keeps nothing that matters, so any of them can serve any request.

mod console;
mod cpu_probe;
mod forwarded_writes;
mod limited_input;
mod local_connector;
mod machine_load;
mod memory;
mod node_load;
mod park_delay;
mod postgres_http;
mod postgres_tunnel;
mod readiness;
mod request_routing;
mod rest;
mod server;
mod shutdown;
mod stage_metrics;
mod timeout_body;
mod tls;

use std::sync::Arc;

use axum::http::Uri;
use pagefork_auth::{Authenticator, PublicCertificate};
use pagefork_hrana::{
    Activity, HranaConfig, PublicOrigin, create_hrana_service, create_memory_limit,
};
use pagefork_membership::{Homes, NodeContext};
use pagefork_postgres::{PostgresConfig, PostgresOptions, PostgresService};
use pagefork_rpc::{JoinSecret, Router};
use pagefork_sqlite::{EngineConfig, Limiter, SqliteEngine};
use pagefork_store_client::Client;
use pagefork_types::{Result, ensure};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

use crate::{
    cpu_probe::CpuProbe,
    forwarded_writes::Committer,
    machine_load::MachineLoad,
    memory::{
        NodeMemory, PAGE_CACHE_PARTS, POSTGRES_PAGE_PARTS, POSTGRES_POOL_PARTS, REQUEST_PARTS,
        SQLITE_PARTS,
    },
    node_load::NodeLoadSource,
    readiness::{Readiness, ReadinessCheck},
    rest::{AuditQueue, DiffRunner, RestState},
    server::{HttpMetrics, HttpServer},
    shutdown::ShutdownState,
};
pub use crate::{
    local_connector::LocalConnector,
    park_delay::delay_park_if_busy,
    rest::{DiffFunction, DiffJob, DiffResult},
    shutdown::QueryNode,
};

pub struct QueryConfig {
    pub http_listener: TcpListener,
    /// `None` serves clients without TLS.
    pub certificate: Option<PublicCertificate>,
    /// The base of every `url` in a response. `None` uses each request's `Host` header, which is
    /// right for a wildcard listener and for port mappings, but not behind a TLS proxy.
    pub public_url: Option<String>,
    pub join_secret: JoinSecret,
    /// Replaces the page cache's share of the memory budget.
    pub page_cache_bytes: Option<u64>,
    pub sql_thread_count: usize,
    /// Transfers the pages of scans and large commits.
    pub bulk_runtime: tokio::runtime::Handle,
    pub postgres: PostgresOptions,
    pub run_diff_job: DiffFunction,
    /// It is injected like `run_diff_job`.
    pub create_neon_router: fn(LocalConnector) -> axum::Router,
}

/// Registers the node's RPC routes and starts to serve HTTP.
pub async fn start_query_node(
    context: NodeContext,
    config: QueryConfig,
    router: &mut Router,
) -> Result<QueryNode> {
    let NodeContext {
        environment,
        cluster,
        address,
        data_directory,
        memory_budget_bytes,
        isolation,
    } = context;
    let QueryConfig {
        http_listener,
        certificate,
        public_url,
        join_secret,
        page_cache_bytes,
        sql_thread_count,
        bulk_runtime,
        postgres,
        run_diff_job,
        create_neon_router,
    } = config;
    let public_url = public_url.as_deref().map(normalize_public_url).transpose()?;

    let mut registry = Registry::default();
    registry.register_collector(Box::new(stage_metrics::StageMetrics));
    let http_metrics = HttpMetrics::register(&mut registry);
    let memory = NodeMemory::new(memory_budget_bytes);
    registry.register_collector(Box::new(memory.clone()));
    let cache_bytes = page_cache_bytes.unwrap_or(memory.get_part_bytes(PAGE_CACHE_PARTS));
    let client = Client::create_with_bulk_runtime(
        environment.clone(),
        cluster.clone(),
        cache_bytes,
        &mut registry,
        Some(bulk_runtime),
    );
    tokio::spawn(memory.clone().resize_page_cache(client.clone(), cache_bytes));
    let pacing = pagefork_store_client::BatchPacing::from_core_count(sql_thread_count);
    client.set_batch_pacing(pacing);
    let engine_config = EngineConfig {
        isolation,
        thread_count: sql_thread_count,
        pacing_interval: pacing.max_interval,
        memory_share: memory.sqlite.clone(),
        ..EngineConfig::new(data_directory.join("tmp"), memory.get_part_bytes(SQLITE_PARTS))
    };
    let authenticator =
        Authenticator::start(&join_secret, &environment, cluster.clone(), &data_directory).await;
    let audit_queue =
        AuditQueue::start(environment.clone(), cluster.clone(), &data_directory, &mut registry)
            .await;

    let protocols = ["http/1.1", pagefork_postgres::ALPN_PROTOCOL];
    let tls_acceptor = certificate.as_ref().map(|it| it.create_acceptor(&protocols));

    let postgres_config = PostgresConfig {
        options: postgres,
        isolation,
        client: client.clone(),
        cluster: cluster.clone(),
        authenticator: authenticator.clone(),
        tls_acceptor: tls_acceptor.clone(),
        certificate: certificate.clone(),
        address: address.clone(),
        directory: data_directory.join("postgres"),
        volume_memory_bytes: memory.get_part_bytes(POSTGRES_PAGE_PARTS),
        volume_memory_share: memory.postgres_pages.clone(),
        pool_memory_bytes: memory.get_part_bytes(POSTGRES_POOL_PARTS),
        pool_memory_share: memory.postgres_pools.clone(),
    };
    let postgres = PostgresService::new(postgres_config, router, &mut registry);
    let shutdown = ShutdownState::default();
    let engine = SqliteEngine::new(client.clone(), engine_config)?;
    let readiness =
        Arc::new(Readiness::start(cluster.clone(), address.clone(), shutdown.stopping.clone()));
    let readiness_check = ReadinessCheck(readiness.clone(), client.clone());
    let load_source = NodeLoadSource {
        postgres: postgres.clone(),
        readiness: readiness.clone(),
        client: client.clone(),
        engine: engine.clone(),
        cpu_probe: CpuProbe::start()?.into(),
        machine_load: MachineLoad::new()?.into(),
        refusals: Default::default(),
    };
    registry.register_collector(Box::new(load_source.clone()));
    let homes =
        Homes::new(environment.clone(), cluster.clone(), address.clone(), load_source, router);
    postgres.set_homes(&homes);
    let hrana_config = HranaConfig {
        activity: Activity::new(&mut registry, router),
        homes: homes.clone(),
        engine: engine.clone(),
        authenticator: authenticator.clone(),
        cluster: cluster.clone(),
        address: address.clone(),
        public_origin: PublicOrigin {
            public_url: public_url.clone(),
            has_tls: tls_acceptor.is_some(),
        },
        join_secret,
        work_tracker: shutdown.sql_work.clone(),
        memory_limiter: Limiter::create_with_share(
            create_memory_limit(memory.get_part_bytes(REQUEST_PARTS)),
            memory.requests.clone(),
        ),
    };
    client.start_storage_monitor(address.clone());
    client.start_log_monitor(address.clone());
    let url_prefix = if tls_acceptor.is_some() { "https://" } else { "http://" };
    let hrana = create_hrana_service(hrana_config, router);
    let committer =
        Committer { engine: engine.clone(), hrana: hrana.clone(), shutdown: shutdown.clone() };
    client.enable_forwarding(address.clone(), router, move |branch, write| {
        committer.clone().run_write(branch, write)
    });
    client.enable_pinning(address.clone(), router);
    let server = HttpServer::new(
        authenticator.clone(),
        hrana.clone(),
        postgres.clone(),
        &memory,
        http_metrics,
    );
    let diff_runner = DiffRunner::new(run_diff_job, memory_budget_bytes);
    let state = RestState {
        diff_runner: diff_runner.clone(),
        initial_url: rest::get_published_url(&cluster.get_map(), &address).map(str::to_owned),
        environment,
        cluster: cluster.clone(),
        address,
        client: client.clone(),
        authenticator,
        audit_queue,
        engine: engine.clone(),
        postgres: postgres.clone(),
        public_url,
        url_prefix,
        homes,
        registry,
        readiness,
    };
    let routes = rest::create_router(Arc::new(state));
    let postgres_routes = postgres_tunnel::PostgresRoutes {
        postgres: postgres.clone(),
        engine,
        password_hasher: Arc::new(postgres_http::PasswordHasher::new()),
        memory_limiter: hrana.get_memory_limiter(),
    };
    let connector = diff_runner.connector.get_or_init(|| LocalConnector {
        runtime: tokio::runtime::Handle::current(),
        router: routes.clone(),
        hrana,
        postgres: postgres.clone(),
    });
    let routes = routes
        .merge(create_neon_router(connector.clone()))
        .merge(postgres_tunnel::create_router(postgres_routes.clone()))
        .merge(postgres_http::create_router(postgres_routes));
    tokio::spawn(server.serve_http(http_listener, tls_acceptor, routes, shutdown.clone()));
    Ok(QueryNode { cluster, client, shutdown, postgres, readiness: readiness_check })
}

/// Returns `url` without a trailing slash.
fn normalize_public_url(url: &str) -> Result<String> {
    let is_valid = url.parse().is_ok_and(|uri: Uri| {
        matches!(uri.scheme_str(), Some("http" | "https")) && !url.contains(['@', '?', '#'])
    });
    ensure!(
        is_valid,
        InvalidArgument,
        "public_url must have the form http[s]://HOST[:PORT][/PATH], without credentials"
    );
    Ok(url.trim_end_matches('/').to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validate_public_url() {
        assert_eq!(normalize_public_url("https://db.test/x/").unwrap(), "https://db.test/x");
        for url in ["db.test:80", "ftp://db.test", "http://a:b@db.test", "http://db.test/?a", ""] {
            assert!(normalize_public_url(url).is_err(), "url={url:?}");
        }
    }
}
