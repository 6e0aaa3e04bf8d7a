//! `pagefork bench fork`: creates and deletes branches through the REST API, and does nothing else.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Result, ensure};
use pagefork_protocol::tenant::Position;
use pagefork_sdk::{ApiClient, CreateBranchRequest};
use serde::Serialize;

use super::{
    page_cluster::{PageCluster, PageTenant},
    pages::{PAGES_PER_MEGABYTE, PageVersion},
};
use crate::{
    closed_loop::{Throughput, run_closed_loop},
    harness::GeneratorOptions,
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
    usage::RoleUsage,
};

const RETENTION_SECONDS: u64 = 60;
/// Longer than a run. A branch with a TTL is gone as soon as it is deleted.
const TTL_SECONDS: u64 = 24 * 60 * 60;
/// The number of forks in each batch that a page is read through.
const VERIFIED_FORK_COUNT: u64 = 100;
const WARM_UP_FORKS_PER_CONNECTION: u64 = 10;

#[derive(Clone, Debug, clap::Args)]
pub struct ForkOptions {
    /// The number of tenants, of 1 MB each.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    tenants: u32,
    /// The size of the large parent.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    large_parent_megabytes: u32,
    /// The forks of each latency measurement, which sends one request at a time.
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u64).range(1..))]
    latency_forks: u64,
    /// The forks of each throughput measurement.
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u64).range(1..))]
    throughput_forks: u64,
    /// The requests in flight during a throughput measurement.
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    /// The number of branches whose memory and disk use is measured.
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    idle_branches: u64,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Debug, Serialize)]
pub struct ForkFigures {
    small_parent_latency: BatchFigures,
    large_parent_latency: BatchFigures,
    large_parent_megabytes: u32,
    many_tenants_throughput: BatchFigures,
    one_parent_throughput: BatchFigures,
    idle_branches: u64,
    /// The growth of each role's nodes together, divided by the branches and by the log's replicas.
    bytes_per_idle_branch: BTreeMap<&'static str, IdleBranchBytes>,
}

#[derive(Debug, Serialize)]
struct BatchFigures {
    create: Throughput,
    delete: Throughput,
}

#[derive(Debug, Serialize)]
struct IdleBranchBytes {
    memory: f64,
    disk: f64,
}

/// Forks that are spread evenly over the `main` of some tenants.
struct ForkBatch {
    api_clients: Vec<ApiClient>,
    tenants: Vec<PageTenant>,
    prefix: &'static str,
}

impl ForkBatch {
    fn new(cluster: &PageCluster, tenants: &[PageTenant], prefix: &'static str) -> Arc<Self> {
        Arc::new(Self {
            api_clients: cluster.api_clients.clone(),
            tenants: tenants.to_vec(),
            prefix,
        })
    }

    fn get_fork(&self, index: u64) -> (&ApiClient, &PageTenant, String) {
        let tenant_count = self.tenants.len();
        let client = &self.api_clients[index as usize / tenant_count % self.api_clients.len()];
        (client, &self.tenants[index as usize % tenant_count], format!("{}-{index}", self.prefix))
    }

    async fn create_fork(self: Arc<Self>, index: u64) -> Result<()> {
        let (client, tenant, name) = self.get_fork(index);
        let request = CreateBranchRequest {
            name: Some(name),
            ttl_seconds: Some(TTL_SECONDS),
            ..Default::default()
        };
        let branch = client.create_branch(&tenant.name, &request).await?;
        ensure!(
            Some(&branch.name) == request.name.as_ref() && branch.fork_lsn >= tenant.loaded_lsn.0,
            "WRONG ANSWER: {request:?} of a parent at lsn={} returned {branch:?}",
            tenant.loaded_lsn
        );
        Ok(())
    }

    async fn delete_fork(self: Arc<Self>, index: u64) -> Result<()> {
        let (client, tenant, name) = self.get_fork(index);
        Ok(client.delete_branch(&tenant.name, &name, false).await?)
    }

    /// Checks that exactly `count` forks exist, and reads a page through some of them.
    async fn verify_forks(&self, count: u64) -> Result<()> {
        let mut fork_count = 0;
        for tenant in &self.tenants {
            fork_count += self.api_clients[0].get_usage(&tenant.name).await?.branch_count - 1;
        }
        ensure!(fork_count == count, "WRONG ANSWER: {fork_count} forks exist, expected {count}");
        for index in (0..count).step_by((count / VERIFIED_FORK_COUNT) as usize | 1) {
            let (_, tenant, name) = self.get_fork(index);
            let page_number = (index * 7919 % u64::from(tenant.page_count)) as u32;
            let snapshot = tenant.open_snapshot(&name, Position::Head).await?;
            tenant.verify_page(&snapshot, page_number, PageVersion::default()).await?;
        }
        Ok(())
    }

    async fn measure_batch(
        self: Arc<Self>,
        concurrency: usize,
        count: u64,
    ) -> Result<BatchFigures> {
        let create = run_closed_loop(&self, concurrency, count, Self::create_fork).await?;
        self.verify_forks(count).await?;
        let delete = run_closed_loop(&self, concurrency, count, Self::delete_fork).await?;
        self.verify_forks(0).await?;
        eprintln!(
            "{}: {:.0} forks/s, p99 {} ms",
            self.prefix, create.per_second, create.latency.p99_ms
        );
        Ok(BatchFigures { create, delete })
    }
}

pub async fn run_fork(options: ForkOptions) -> Result<TargetReport<ForkFigures>> {
    // Memory that an earlier measurement has freed would hide growth, so this has its own cluster.
    let (cluster, tenants) = start_cluster(&options).await?;
    let bytes_per_idle_branch = measure_idle_branches(&options, &cluster, &tenants).await?;
    let idle_verified_page_count = cluster.get_verified_page_count();
    drop((cluster, tenants));

    let (cluster, tenants) = start_cluster(&options).await?;
    eprintln!("Loading a parent of {} MB", options.large_parent_megabytes);
    let page_count = options.large_parent_megabytes * PAGES_PER_MEGABYTE;
    let large_tenant = [cluster.load_tenant("large".into(), page_count, RETENTION_SECONDS).await?];
    // The load's disk writes would otherwise delay the log's fsyncs in the first measurement only.
    cluster.temporary.compact_everything().await?;
    let measure_latency = |tenants, prefix| {
        ForkBatch::new(&cluster, tenants, prefix).measure_batch(1, options.latency_forks)
    };
    let measure_throughput = |tenants, prefix| {
        ForkBatch::new(&cluster, tenants, prefix)
            .measure_batch(options.concurrency.into(), options.throughput_forks)
    };
    let figures = ForkFigures {
        small_parent_latency: measure_latency(&tenants[..1], "small-parent").await?,
        large_parent_latency: measure_latency(&large_tenant, "large-parent").await?,
        large_parent_megabytes: options.large_parent_megabytes,
        many_tenants_throughput: measure_throughput(&tenants, "many-tenants").await?,
        one_parent_throughput: measure_throughput(&tenants[..1], "one-parent").await?,
        idle_branches: options.idle_branches,
        bytes_per_idle_branch,
    };
    let targets = figures.list_targets();
    let verified_page_count = idle_verified_page_count + cluster.get_verified_page_count();
    Ok(TargetReport::new("fork", figures, verified_page_count, targets))
}

async fn start_cluster(options: &ForkOptions) -> Result<(PageCluster, Vec<PageTenant>)> {
    let temporary = TemporaryCluster::start(&options.cluster).await?;
    let cluster = PageCluster::connect(temporary, options.generator.seed).await?;
    let tenants = cluster
        .load_tenants("small", options.tenants, PAGES_PER_MEGABYTE, RETENTION_SECONDS)
        .await?;
    Ok((cluster, tenants))
}

async fn measure_idle_branches(
    options: &ForkOptions,
    cluster: &PageCluster,
    tenants: &[PageTenant],
) -> Result<BTreeMap<&'static str, IdleBranchBytes>> {
    eprintln!("Creating {} idle branches", options.idle_branches);
    cluster.temporary.compact_everything().await?;
    // Connections and their buffers are a fixed cost, so they exist before the first sample.
    let concurrency = usize::from(options.concurrency);
    let warm_up_count = WARM_UP_FORKS_PER_CONNECTION * concurrency as u64;
    ForkBatch::new(cluster, tenants, "warm-up").measure_batch(concurrency, warm_up_count).await?;
    let batch = ForkBatch::new(cluster, tenants, "idle");
    let usage_before = cluster.temporary.sample_roles().await?;
    run_closed_loop(&batch, concurrency, options.idle_branches, ForkBatch::create_fork).await?;
    batch.verify_forks(options.idle_branches).await?;
    let usage_after = cluster.temporary.sample_roles().await?;
    let replica_count = options.idle_branches as f64 * cluster.log_replica_count as f64;
    let compute_growth = |role, get_bytes: fn(&RoleUsage) -> u64| {
        (get_bytes(&usage_after[role]) as f64 - get_bytes(&usage_before[role]) as f64)
            / replica_count
    };
    let compute_bytes = |role| IdleBranchBytes {
        memory: compute_growth(role, |usage| usage.resident_bytes),
        disk: compute_growth(role, |usage| usage.disk_bytes),
    };
    Ok(usage_after.keys().map(|&role| (role, compute_bytes(role))).collect())
}

impl ForkFigures {
    fn list_targets(&self) -> Vec<Target> {
        let (small, large) = (&self.small_parent_latency, &self.large_parent_latency);
        let size_ratio = large.create.latency.p50_ms / small.create.latency.p50_ms;
        let sum_roles = |get_bytes: fn(&IdleBranchBytes) -> f64| {
            self.bytes_per_idle_branch.values().map(|bytes| get_bytes(bytes).max(0.0)).sum()
        };
        vec![
            Target::require_at_most("p99 ms of a fork", small.create.latency.p99_ms, 2.0),
            Target::require_at_most(
                "p99 ms of a fork of the large parent",
                large.create.latency.p99_ms,
                2.0,
            ),
            Target::require_at_most("p99 ms of a deletion", small.delete.latency.p99_ms, 2.0),
            Target::require_at_most("p50 of the large parent over the small one", size_ratio, 1.2),
            Target::require_at_least(
                "forks per second",
                self.many_tenants_throughput.create.per_second,
                50_000.0,
            ),
            Target::require_at_least(
                "deletions per second",
                self.many_tenants_throughput.delete.per_second,
                50_000.0,
            ),
            Target::require_at_least(
                "forks per second of one parent",
                self.one_parent_throughput.create.per_second,
                20_000.0,
            ),
            Target::require_at_most(
                "memory bytes per idle branch and replica",
                sum_roles(|bytes| bytes.memory),
                512.0,
            ),
            Target::require_at_most(
                "disk bytes per idle branch and replica",
                sum_roles(|bytes| bytes.disk),
                512.0,
            ),
        ]
    }
}
