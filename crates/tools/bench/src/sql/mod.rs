//! `pagefork bench sql`: loads, scans, point reads and commits, beside SQLite on a local file.

mod databases;
pub mod pgbench;
mod workload;

use std::time::Instant;

use anyhow::{Context, Result};
use pagefork_protocol::tenant::Position;
use pagefork_sdk::CreateTenantRequest;
use pagefork_types::MAIN_BRANCH;
use serde::Serialize;

use self::{
    databases::LocalFile,
    pgbench::PgbenchOptions,
    workload::{WarmFigures, Workload},
};
use crate::{
    harness::{GeneratorOptions, create_peak_quota},
    latency::{LatencyHistogram, LatencySummary},
    page_level::{page_cluster::PageCluster, pages::PageVersion},
    postgres::PostgresOptions,
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

const TENANT_NAME: &str = "sql";
const RETENTION_SECONDS: u64 = 60;

#[derive(Clone, Debug, clap::Args)]
pub struct SqlOptions {
    /// sqlite or postgres.
    #[arg(long, default_value = "sqlite")]
    pub engine: pagefork_sdk::Engine,
    /// The size of the table.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    data_megabytes: u32,
    /// The number of single reads, and of commits.
    #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..))]
    requests: u32,
    #[command(flatten)]
    pgbench: PgbenchOptions,
    #[command(flatten)]
    postgres: PostgresOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Debug, Serialize)]
pub struct SqlFigures {
    pagefork: DatabaseFigures,
    local_file: DatabaseFigures,
    /// A one-page commit, sent straight to the log with no lookup.
    bare_append: LatencySummary,
}

#[derive(Debug, Serialize)]
struct DatabaseFigures {
    load_megabytes_per_second: f64,
    cold_scan_megabytes_per_second: f64,
    #[serde(flatten)]
    warm: WarmFigures,
}

pub async fn run_sql(options: SqlOptions) -> Result<TargetReport<SqlFigures>> {
    let workload = Workload {
        row_count: i64::from(options.data_megabytes) * 1000,
        request_count: options.requests.into(),
        seed: (options.generator.seed as u32).into(),
    };
    let local_file = measure_local_file(&options, workload).await?;
    let temporary = TemporaryCluster::start(&options.cluster).await?;
    let cluster = PageCluster::connect(temporary, options.generator.seed).await?;
    let pagefork = measure_branch(&cluster, workload).await?;
    let bare_append = measure_appends(&cluster, options.requests).await?;

    let (warm, local_warm) = (&pagefork.warm, &local_file.warm);
    let targets = vec![
        Target::require_at_most(
            "joined warm read over the local file's",
            warm.joined_read_micros / local_warm.joined_read_micros,
            1.2,
        ),
        Target::require_at_most(
            "batched warm read over the local file's",
            warm.batched_read_micros / local_warm.batched_read_micros,
            1.2,
        ),
        Target::require_at_most(
            "median commit over a bare append",
            warm.commit.p50_ms / bare_append.p50_ms,
            1.3,
        ),
        Target::require_at_least("cold scan MB/s", pagefork.cold_scan_megabytes_per_second, 500.0),
        Target::require_at_least("load MB/s", pagefork.load_megabytes_per_second, 250.0),
    ];
    let figures = SqlFigures { pagefork, local_file, bare_append };
    Ok(TargetReport::new("sql", figures, cluster.get_verified_page_count(), targets))
}

async fn measure_local_file(options: &SqlOptions, workload: Workload) -> Result<DatabaseFigures> {
    eprintln!("Measuring a local file");
    let directory = options.cluster.create_directory()?;
    let mut file = LocalFile::create(directory.path().join("local.db"))?;
    let load_megabytes_per_second = workload.measure_load(&mut file).await?;
    file.drop_caches()?;
    Ok(DatabaseFigures {
        load_megabytes_per_second,
        cold_scan_megabytes_per_second: workload.measure_scan(&mut file).await?,
        warm: workload.measure_warm_access(&mut file).await?,
    })
}

async fn measure_branch(cluster: &PageCluster, workload: Workload) -> Result<DatabaseFigures> {
    eprintln!("Measuring a branch");
    let loader = &cluster.api_clients[0];
    let reader = cluster.api_clients.get(1).context("a cold scan needs a second query node")?;
    let request = CreateTenantRequest {
        quota: Some(create_peak_quota()),
        ..CreateTenantRequest::new(TENANT_NAME)
    };
    let token = loader.create_tenant(&request).await?.token;
    let mut stream = loader.with_token(&token)?.open_stream(TENANT_NAME, MAIN_BRANCH);
    let load_megabytes_per_second = workload.measure_load(&mut stream).await?;
    cluster.temporary.flush_everything().await?;
    cluster.temporary.drop_caches().await?;
    stream.set_client(&reader.with_token(&token)?);
    Ok(DatabaseFigures {
        load_megabytes_per_second,
        cold_scan_megabytes_per_second: workload.measure_scan(&mut stream).await?,
        warm: workload.measure_warm_access(&mut stream).await?,
    })
}

async fn measure_appends(cluster: &PageCluster, count: u32) -> Result<LatencySummary> {
    let tenant = cluster.load_tenant("appends".into(), 1, RETENTION_SECONDS).await?;
    let mut snapshot = tenant.open_snapshot(MAIN_BRANCH, Position::Head).await?;
    let mut latencies = LatencyHistogram::default();
    for edit in 1..=count {
        let start = Instant::now();
        snapshot = tenant.commit_pages(snapshot, 0..1, PageVersion::from_edit(edit)).await?;
        latencies.record_latency(start.elapsed());
    }
    tenant.verify_page(&snapshot, 0, PageVersion::from_edit(count)).await?;
    Ok(latencies.get_summary())
}
