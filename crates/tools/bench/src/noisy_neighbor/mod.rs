//! `pagefork bench noisy-neighbor`: the latency of quiet tenants beside tenants that exceed their quota.
//!
//! Every request goes through the public API, so the benchmark also runs against `--url`.

mod cpu_sets;
mod noise;
mod options;
mod phases;
mod quiet;
mod report;
mod tenant;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering},
    time::Instant,
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use pagefork_sdk::ApiClient;

use self::{
    noise::{NoisyTenant, Resource},
    options::Phase,
    phases::{MANY_TENANT_COUNT, Workload, list_resources},
    report::{NodeFigures, NoisyNeighborFigures, PhaseFigures},
};
pub use self::{
    options::{NoisyNeighborOptions, QuietOptions},
    quiet::{QuietFigures, QuietTenants},
    tenant::{Tenant, extract_request_error},
};
use crate::{
    harness::Interrupt,
    targets::TargetReport,
    temporary_cluster::{ClusterOptions, TemporaryCluster},
    usage::{MaintenanceCounts, RoleUsage},
};

const DEFAULT_STORAGE_MEMORY_MEGABYTES: u64 = 1000;
const DEFAULT_QUERY_MEMORY_MEGABYTES: u64 = 2000;
/// Far less than the quiet tenants' data, so that their reads are cold.
const DEFAULT_STORAGE_CACHE_MEGABYTES: u64 = 32;
/// A fifth of the scanned data. Page requests bypass this cache.
const DEFAULT_QUERY_CACHE_MEGABYTES: u64 = 100;
const SCAN_BRANCH_COUNT: usize = 16;
const DELETION_CONCURRENCY: usize = 16;

type Report = TargetReport<NoisyNeighborFigures>;

pub async fn run_noisy_neighbor(
    mut options: NoisyNeighborOptions,
    interrupt: Interrupt,
) -> Result<Report> {
    if let Some(url) = options.url.first() {
        let token =
            options.token.as_ref().context("--url needs the admin token in PAGEFORK_TOKEN")?;
        let prefix = format!("bench-{:08x}-", rand::random::<u32>());
        let result = interrupt.run_until_set(run_phases(&options, &prefix, None)).await;
        let deletion = delete_tenants(&ApiClient::new(url, token)?, &prefix).await;
        return result.and_then(|report| deletion.map(|()| report));
    }
    let cluster_options = &mut options.cluster;
    cluster_options.storage_memory_megabytes.get_or_insert(DEFAULT_STORAGE_MEMORY_MEGABYTES);
    cluster_options.query_memory_megabytes.get_or_insert(DEFAULT_QUERY_MEMORY_MEGABYTES);
    cluster_options.storage_cache_megabytes.get_or_insert(DEFAULT_STORAGE_CACHE_MEGABYTES);
    cluster_options.query_cache_megabytes.get_or_insert(DEFAULT_QUERY_CACHE_MEGABYTES);
    cluster_options.is_isolation_disabled = options.no_isolation;
    let run = async {
        let cluster = match options.storage_cores {
            0 => TemporaryCluster::start(&options.cluster).await?,
            count => cpu_sets::start_pinned_cluster(&options.cluster, count.into()).await?,
        };
        let description = cluster.nodes.get_description();
        (options.url, options.token) = (description.query_urls, Some(description.admin_token));
        run_phases(&options, "", Some(&cluster)).await.inspect_err(|_| cluster.print_log_tails())
    };
    interrupt.run_until_set(run).await
}

/// Purges the tenants whose names begin with `prefix`.
pub async fn delete_tenants(client: &ApiClient, prefix: &str) -> Result<()> {
    let mut tenants = client.list_all_tenants(false).await?;
    tenants.retain(|tenant| tenant.name.starts_with(prefix));
    let deletions = stream::iter(tenants).map(|tenant| async move {
        let result = client.delete_tenant(&tenant.name, true).await;
        result.with_context(|| format!("cannot delete tenant {}", tenant.name))
    });
    deletions.buffer_unordered(DELETION_CONCURRENCY).try_collect().await
}

async fn load_workload(options: &NoisyNeighborOptions, prefix: &str) -> Result<Workload> {
    // Quiet and noisy tenants share no connection, as separate customers would not.
    let create_clients = || {
        let token = options.token.as_deref().unwrap_or_default();
        options.url.iter().map(|url| ApiClient::new(url, token)).collect::<Result<Vec<_>, _>>()
    };
    eprintln!("Loading {} quiet tenants", options.quiet.quiet_tenants);
    let quiet_tenants = Arc::new(
        QuietTenants::load(&create_clients()?, prefix, options.quiet, options.generator.seed)
            .await?,
    );

    eprintln!("Loading the noisy tenants");
    let (clients, phases) = (create_clients()?, options.list_phases());
    let resources: BTreeSet<_> = phases.iter().flat_map(|&phase| list_resources(phase)).collect();
    let (mut noisy_tenants, mut many_tenants) = (BTreeMap::new(), Vec::new());
    let scan_bytes = options.scan_megabytes * 1_000_000;
    for &resource in resources {
        let (size_bytes, branch_count) =
            if resource == Resource::ReadPages { (scan_bytes, SCAN_BRANCH_COUNT) } else { (0, 0) };
        let name = format!("{prefix}noisy-{resource:?}");
        noisy_tenants.insert(
            resource,
            NoisyTenant::create(&clients, name, options.noisy_engine, size_bytes, branch_count)
                .await?,
        );
    }
    if phases.contains(&Phase::ManyTenants) || phases.contains(&Phase::Overload) {
        for index in 0..MANY_TENANT_COUNT {
            let (name, size_bytes) =
                (format!("{prefix}busy-{index}"), scan_bytes / MANY_TENANT_COUNT as u64);
            many_tenants.push(
                NoisyTenant::create(&clients, name, options.noisy_engine, size_bytes, 1).await?,
            );
        }
    }
    let (options, admin_client, capacities) =
        (options.clone(), clients[0].clone(), BTreeMap::new());
    Ok(Workload { options, admin_client, quiet_tenants, noisy_tenants, many_tenants, capacities })
}

async fn run_phases(
    options: &NoisyNeighborOptions,
    prefix: &str,
    cluster: Option<&TemporaryCluster>,
) -> Result<Report> {
    let mut workload = load_workload(options, prefix).await?;
    if let Some(cluster) = cluster {
        cluster.flush_everything().await?;
    }
    workload.measure_capacities().await?;
    let mut phases = Vec::new();
    for &phase in options.list_phases() {
        let loads = workload.prepare_phase(phase).await?;
        let (first_sample, start) = (NodeSample::take(cluster).await?, Instant::now());
        let (quiet, noise) = workload.run_phase(phase, loads).await?;
        let (seconds, last_sample) =
            (start.elapsed().as_secs_f64(), NodeSample::take(cluster).await?);
        let nodes = (first_sample.zip(last_sample))
            .map(|(first, last)| last.compare_with(&first, seconds, &options.cluster));
        let figures = PhaseFigures { phase, seconds, quiet, noise, nodes };
        figures.print_progress(&workload.capacities);
        phases.push(figures);
    }
    let unmet_conditions = options.list_unmet_conditions(cluster.is_some());
    let figures =
        NoisyNeighborFigures { unmet_conditions, capacities: workload.capacities, phases };
    let verified_pages = workload.quiet_tenants.verified_page_count.load(Ordering::Relaxed);
    let targets = figures.list_targets();
    Ok(TargetReport::new("noisy-neighbor", figures, verified_pages, targets))
}

/// The counters of a temporary cluster's nodes.
struct NodeSample {
    roles: BTreeMap<&'static str, RoleUsage>,
    maintenance: MaintenanceCounts,
    page_read_count: u64,
    disk_read_count: u64,
    congestion_count: u64,
    pending_job_count: u64,
}

impl NodeSample {
    async fn take(cluster: Option<&TemporaryCluster>) -> Result<Option<Self>> {
        let Some(cluster) = cluster else { return Ok(None) };
        let mut roles = cluster.sample_roles().await?;
        roles.insert("postgres", cluster.sample_instances().await?);
        Ok(Some(Self {
            roles,
            maintenance: cluster.count_maintenance().await?,
            page_read_count: cluster.sum_storage_statistic(|node| node.page_read_count).await?,
            disk_read_count: cluster.count_disk_reads().await?,
            congestion_count: cluster.sum_storage_statistic(|node| node.congestion_count).await?,
            pending_job_count: cluster.sum_storage_statistic(|node| node.pending_job_count).await?,
        }))
    }

    fn compare_with(&self, earlier: &Self, seconds: f64, options: &ClusterOptions) -> NodeFigures {
        let compute_cores = |(&role, usage): (&&'static str, &RoleUsage)| {
            (role, (usage.cpu_seconds - earlier.roles[role].cpu_seconds) / seconds)
        };
        let budgets = [
            ("log", options.log_nodes, Some(options.log_memory_megabytes)),
            ("storage", options.storage_nodes, options.storage_memory_megabytes),
            ("query", options.query_nodes, options.query_memory_megabytes),
        ];
        let compute_memory_ratio =
            |(role, node_count, megabytes): (&'static str, usize, Option<u64>)| {
                let budget_bytes = node_count as f64 * megabytes? as f64 * 1e6;
                Some((role, self.roles[role].peak_resident_bytes as f64 / budget_bytes))
            };
        NodeFigures {
            cores: self.roles.iter().map(compute_cores).collect(),
            peak_memory_ratios: budgets.into_iter().filter_map(compute_memory_ratio).collect(),
            disk_reads_per_page: (self.disk_read_count - earlier.disk_read_count) as f64
                / (self.page_read_count - earlier.page_read_count) as f64,
            maintenance: self.maintenance.subtract_counts(earlier.maintenance),
            congestion_events: self.congestion_count - earlier.congestion_count,
            pending_jobs_at_end: self.pending_job_count,
        }
    }
}
