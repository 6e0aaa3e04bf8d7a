//! `pagefork bench churn`: disk use during days of branching and overwriting, with time compressed.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use pagefork_protocol::{
    record::Record, retention::RETENTION_GRACE_PERIOD, tenant::TenantSettingsUpdate,
};
use serde::Serialize;
use tokio::time::{self, Instant};

use super::{
    churn_postgres::PostgresChurnWorkload,
    churn_workload::{ChurnWorkload, STEPS_PER_DAY},
    page_cluster::PageCluster,
    pages::PAGES_PER_MEGABYTE,
};
use crate::{
    harness::{GeneratorOptions, parse_seconds},
    random::create_random,
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

const RETENTION_DAYS: u32 = 3;
const SAMPLES_PER_DAY: u32 = 4;
/// Less than the data, so that memory does not hide it.
const DEFAULT_STORAGE_MEMORY_MEGABYTES: u64 = 256;
/// How long after the grace period the cutoff may take to pass the last commit.
const CUTOFF_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, clap::Args)]
pub struct ChurnOptions {
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    tenants: u32,
    /// Additional tenants that run PostgreSQL.
    #[arg(long, default_value_t = 0)]
    postgres_tenants: u32,
    /// The size of each tenant.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    tenant_megabytes: u32,
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u32).range(1..=1000))]
    days: u32,
    /// The real time of one day. Retention is three days.
    #[arg(long, default_value = "20", value_parser = parse_seconds, value_name = "SECONDS")]
    day_seconds: Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

/// Sizes count one replica.
#[derive(Debug, Serialize)]
pub struct ChurnFigures {
    #[serde(flatten)]
    with_gc: RunFigures,
    /// After a full compaction at the end of the last day, with the retention window in place.
    compacted_bytes: u64,
    /// What a full compaction keeps once the retention window has passed the last commit.
    bytes_without_history: u64,
    stored_versions: f64,
    needed_versions: u64,
    without_gc: RunFigures,
}

#[derive(Debug, Serialize)]
struct RunFigures {
    samples: Vec<DiskSample>,
    /// The encoded bytes of all commits after the load.
    committed_bytes: u64,
    /// The bytes that a storage node wrote to disk, over `committed_bytes`.
    write_amplification: f64,
    /// More than days times `--day-seconds` if the cluster did not keep the pace.
    seconds: f64,
}

#[derive(Debug, Serialize)]
struct DiskSample {
    day: f64,
    storage_bytes: u64,
    log_bytes: u64,
}

struct ChurnRun {
    cluster: PageCluster,
    workloads: Vec<ChurnWorkload>,
    postgres_workloads: Vec<PostgresChurnWorkload>,
}

pub async fn run_churn(mut options: ChurnOptions) -> Result<TargetReport<ChurnFigures>> {
    options.cluster.storage_memory_megabytes.get_or_insert(DEFAULT_STORAGE_MEMORY_MEGABYTES);
    let mut run = ChurnRun::start(&options).await?;
    let with_gc = run.run_days(&options).await?;
    run.cluster.temporary.compact_everything().await?;
    let compacted_bytes = run.sample_disk(0).await?.storage_bytes;
    // The model does not know PostgreSQL's pages, so none of them may remain.
    try_join_all(run.postgres_workloads.drain(..).map(PostgresChurnWorkload::verify_and_purge))
        .await?;
    let needed_versions = run.workloads.iter().map(ChurnWorkload::count_needed_versions).sum();
    let stored_versions = run.collect_history(needed_versions).await?;
    let bytes_without_history = run.sample_disk(0).await?.storage_bytes;
    try_join_all(run.workloads.iter().map(ChurnWorkload::verify_needed_versions)).await?;
    let mut verified_page_count = run.cluster.get_verified_page_count();
    drop(run);

    eprintln!("Repeating the days without GC");
    options.cluster.storage_options.push("--disable-garbage-collection".to_owned());
    let mut run = ChurnRun::start(&options).await?;
    let without_gc = run.run_days(&options).await?;
    verified_page_count += run.cluster.get_verified_page_count();

    // Disk use can be level only once the first writes have left the retention window.
    let first_level_day = f64::from(options.days.min(RETENTION_DAYS + 1));
    let level_samples = with_gc.samples.iter().filter(|sample| sample.day >= first_level_day);
    let peak_bytes = level_samples.map(|sample| sample.storage_bytes).max().unwrap_or(0);
    let targets = vec![
        Target::require_at_most(
            "peak disk use over the compacted size",
            peak_bytes as f64 / compacted_bytes as f64,
            1.5,
        ),
        Target::require_at_most(
            "stored versions that are not needed",
            stored_versions - needed_versions as f64,
            0.0,
        ),
    ];
    let figures = ChurnFigures {
        with_gc,
        compacted_bytes,
        bytes_without_history,
        stored_versions,
        needed_versions,
        without_gc,
    };
    Ok(TargetReport::new("churn", figures, verified_page_count, targets))
}

impl ChurnRun {
    async fn start(options: &ChurnOptions) -> Result<Self> {
        let seed = options.generator.seed;
        let cluster =
            PageCluster::connect(TemporaryCluster::start(&options.cluster).await?, seed).await?;
        let retention_seconds = (options.day_seconds * RETENTION_DAYS).as_secs().max(1);
        let page_count = options.tenant_megabytes * PAGES_PER_MEGABYTE;
        let tenants =
            cluster.load_tenants("tenant", options.tenants, page_count, retention_seconds).await?;
        let load_postgres_tenant = |index: u32| {
            let clients = &cluster.api_clients;
            PostgresChurnWorkload::load_tenant(
                clients[index as usize % clients.len()].clone(),
                format!("postgres-{index}"),
                options.tenant_megabytes,
                retention_seconds,
                create_random(seed, &[u64::MAX, index.into()]),
            )
        };
        let postgres_workloads =
            try_join_all((0..options.postgres_tenants).map(load_postgres_tenant)).await?;
        cluster.temporary.compact_everything().await?;
        let create_workload = |(index, tenant)| {
            ChurnWorkload::new(
                tenant,
                Duration::from_secs(retention_seconds),
                create_random(seed, &[index]),
            )
        };
        Ok(Self {
            workloads: (0..).zip(tenants).map(create_workload).collect(),
            postgres_workloads,
            cluster,
        })
    }

    async fn run_days(&mut self, options: &ChurnOptions) -> Result<RunFigures> {
        let (committed_bytes_before, written_bytes_before) = self.count_written_bytes().await?;
        let mut samples = vec![self.sample_disk(0).await?];
        let start = Instant::now();
        for step in 0..options.days * STEPS_PER_DAY {
            tokio::try_join!(
                try_join_all(self.workloads.iter_mut().map(|it| it.run_step(step))),
                try_join_all(self.postgres_workloads.iter_mut().map(|it| it.run_step(step))),
            )?;
            let step_count = step + 1;
            time::sleep_until(start + options.day_seconds * step_count / STEPS_PER_DAY).await;
            if step_count.is_multiple_of(STEPS_PER_DAY / SAMPLES_PER_DAY) {
                let sample = self.sample_disk(step_count).await?;
                if step_count.is_multiple_of(STEPS_PER_DAY) {
                    eprintln!("Day {}: {} MB", sample.day, sample.storage_bytes / 1_000_000);
                }
                samples.push(sample);
            }
        }
        let seconds = start.elapsed().as_secs_f64();
        let (committed_bytes, written_bytes) = self.count_written_bytes().await?;
        let committed_bytes = committed_bytes - committed_bytes_before;
        let write_amplification =
            (written_bytes - written_bytes_before) as f64 / committed_bytes as f64;
        Ok(RunFigures { samples, committed_bytes, write_amplification, seconds })
    }

    /// Returns the bytes that were committed, and those that one storage replica wrote to disk.
    async fn count_written_bytes(&self) -> Result<(u64, u64)> {
        let mut committed_bytes = 0;
        let names = self.workloads.iter().map(|workload| &workload.tenant.name);
        for name in
            Vec::from_iter(names.chain(self.postgres_workloads.iter().map(|it| &it.tenant_name)))
        {
            committed_bytes += self.cluster.api_clients[0].get_usage(name).await?.written_bytes;
        }
        let storage = self.cluster.temporary.sample_roles().await?["storage"];
        Ok((
            committed_bytes,
            storage.disk_written_bytes / self.cluster.storage_replica_count as u64,
        ))
    }

    async fn sample_disk(&self, step_count: u32) -> Result<DiskSample> {
        let roles = self.cluster.temporary.sample_roles().await?;
        Ok(DiskSample {
            day: f64::from(step_count) / f64::from(STEPS_PER_DAY),
            storage_bytes: roles["storage"].disk_bytes / self.cluster.storage_replica_count as u64,
            log_bytes: roles["log"].disk_bytes / self.cluster.log_replica_count as u64,
        })
    }

    /// Ends the retention windows and collects until only `needed_versions` remain, or until a
    /// timeout. Returns the mean number of versions in a replica.
    async fn collect_history(&self, needed_versions: u64) -> Result<f64> {
        eprintln!("Ending the retention windows");
        for workload in &self.workloads {
            let update = TenantSettingsUpdate { retention_seconds: Some(0), ..Default::default() };
            workload.tenant.append_record(Record::UpdateTenant(update)).await?;
        }
        time::sleep(RETENTION_GRACE_PERIOD).await;
        let deadline = Instant::now() + CUTOFF_TIMEOUT;
        loop {
            self.cluster.temporary.compact_everything().await?;
            let version_count = self
                .cluster
                .temporary
                .sum_storage_statistic(|statistics| statistics.store.version_count)
                .await?;
            let stored_versions = version_count as f64 / self.cluster.storage_replica_count as f64;
            if stored_versions <= needed_versions as f64 || Instant::now() > deadline {
                return Ok(stored_versions);
            }
            time::sleep(Duration::from_secs(1)).await;
        }
    }
}
