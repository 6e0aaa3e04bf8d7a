//! `pagefork bench large-database`: loads, forks and verifies one large SQLite database beside quiet tenants.

mod database;
mod storage_loss;

use std::{
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use pagefork_sdk::ApiClient;
use serde::Serialize;
use tokio_util::sync::CancellationToken;

use self::{
    database::{Database, PAYLOAD_BYTES},
    storage_loss::{StorageLossFigures, lose_storage_node},
};
use crate::{
    harness::{GeneratorOptions, Interrupt, parse_seconds},
    latency::{LatencyHistogram, LatencySummary},
    noisy_neighbor::{QuietFigures, QuietOptions, QuietTenants, delete_tenants},
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

const ROWS_PER_MEGABYTE: i64 = 1_000_000 / PAYLOAD_BYTES;
/// Three replicas must remain after the loss of one node.
const MIN_STORAGE_NODE_COUNT: usize = 4;

type Report = TargetReport<LargeDatabaseFigures>;

#[derive(Clone, Debug, clap::Args)]
pub struct LargeDatabaseOptions {
    /// The payload of the large database's rows.
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(i64).range(1..=2_000_000))]
    data_megabytes: i64,
    /// End the load after this time, and continue with the rows that it has inserted.
    #[arg(long, value_parser = parse_seconds, value_name = "SECONDS")]
    load_timeout: Option<Duration>,
    /// The time for which the quiet tenants are measured before the load.
    #[arg(long, default_value = "40", value_parser = parse_seconds, value_name = "SECONDS")]
    idle_seconds: Duration,
    /// The timed forks of the large database, and of one of 1 MB.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(i64).range(1..=100_000))]
    forks: i64,
    /// Use the cluster with these query nodes instead of a temporary one. PAGEFORK_TOKEN holds its admin token.
    #[arg(long, value_delimiter = ',')]
    url: Vec<String>,
    /// Wait until you have stopped a storage node of the cluster at --url, and drain that node.
    #[arg(long, requires = "url")]
    wait_for_storage_loss: bool,
    #[command(flatten)]
    quiet: QuietOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Debug, Serialize)]
pub struct LargeDatabaseFigures {
    loaded_megabytes: f64,
    load_megabytes_per_second: f64,
    large_fork: LatencySummary,
    small_fork: LatencySummary,
    /// One-row commits at depths 1 to 30.
    chain_commit: LatencySummary,
    storage_loss: Option<StorageLossFigures>,
    verified_rows: i64,
    retried_requests: u64,
    phases: Vec<PhaseFigures>,
}

#[derive(Debug, Serialize)]
struct PhaseFigures {
    phase: &'static str,
    seconds: f64,
    quiet: QuietFigures,
}

/// Measures the quiet tenants during each step of the benchmark.
struct PhaseRecorder {
    quiet_tenants: Arc<QuietTenants>,
    phases: Vec<PhaseFigures>,
}

impl PhaseRecorder {
    /// Returns the result of `step`, and its duration in seconds.
    async fn run_phase<T>(
        &mut self,
        phase: &'static str,
        step: impl Future<Output = Result<T>>,
    ) -> Result<(T, f64)> {
        let (end, start) = (CancellationToken::new(), Instant::now());
        let run_step = async {
            let _end_on_drop = end.clone().drop_guard();
            Ok((step.await?, start.elapsed().as_secs_f64()))
        };
        let ((result, seconds), quiet) =
            tokio::try_join!(run_step, self.quiet_tenants.measure(end.clone()))?;
        eprintln!(
            "{phase}: {seconds:.1} s; quiet tenants had a p99 page read of {:.1} ms and {} errors",
            quiet.page_read.p99_ms, quiet.errors
        );
        self.phases.push(PhaseFigures { phase, seconds, quiet });
        Ok((result, seconds))
    }
}

pub async fn run_large_database(
    mut options: LargeDatabaseOptions,
    interrupt: Interrupt,
) -> Result<Report> {
    if let Some(url) = options.url.first() {
        let token = std::env::var("PAGEFORK_TOKEN");
        let token = token.context("--url needs the admin token in PAGEFORK_TOKEN")?;
        let prefix = format!("bench-{:08x}-", rand::random::<u32>());
        let result = interrupt.run_until_set(run_phases(&options, &token, &prefix, None)).await;
        if let Err(error) = delete_tenants(&ApiClient::new(url, &token)?, &prefix).await {
            eprintln!("The benchmark's tenants may remain: {error:#}");
        }
        return result;
    }
    options.cluster.storage_nodes = options.cluster.storage_nodes.max(MIN_STORAGE_NODE_COUNT);
    let run = async {
        let cluster = TemporaryCluster::start(&options.cluster).await?;
        let description = cluster.nodes.get_description();
        options.url = description.query_urls;
        let result = run_phases(&options, &description.admin_token, "", Some(&cluster)).await;
        result.inspect_err(|_| cluster.print_log_tails())
    };
    interrupt.run_until_set(run).await
}

async fn run_phases(
    options: &LargeDatabaseOptions,
    token: &str,
    prefix: &str,
    cluster: Option<&TemporaryCluster>,
) -> Result<Report> {
    // The quiet tenants share no connection with the large one, as separate customers would not.
    let create_clients =
        || options.url.iter().map(|url| ApiClient::new(url, token)).collect::<Result<Vec<_>, _>>();
    let (clients, seed) = (create_clients()?, options.generator.seed);
    eprintln!("Loading {} quiet tenants", options.quiet.quiet_tenants);
    let quiet_tenants = QuietTenants::load(&create_clients()?, prefix, options.quiet, seed).await?;
    let mut recorder = PhaseRecorder { quiet_tenants: quiet_tenants.into(), phases: Vec::new() };
    let mut small_database = Database::create(&clients, format!("{prefix}small"), seed).await?;
    small_database.load_rows(ROWS_PER_MEGABYTE, None).await?;
    let mut database = Database::create(&clients, format!("{prefix}large"), seed).await?;

    let wait_idly = async {
        tokio::time::sleep(options.idle_seconds).await;
        Ok(())
    };
    recorder.run_phase("idle", wait_idly).await?;
    let load = database.load_rows(options.data_megabytes * ROWS_PER_MEGABYTE, options.load_timeout);
    let ((), load_seconds) = recorder.run_phase("load", load).await?;
    let forks = measure_forks([&database, &small_database], options.forks);
    let ([large_fork, small_fork], _) = recorder.run_phase("fork", forks).await?;
    let (deep_branch, _) = recorder.run_phase("depth", database.write_fork_chain()).await?;
    let mut storage_loss = None;
    if cluster.is_some() || options.wait_for_storage_loss {
        let loss = lose_storage_node(&clients[0], cluster);
        storage_loss = Some(recorder.run_phase("storage-loss", loss).await?.0);
    }
    recorder.run_phase("verify", database.verify_rows(&deep_branch, clients.len())).await?;

    let loaded_megabytes = database.row_count as f64 / ROWS_PER_MEGABYTE as f64;
    let figures = LargeDatabaseFigures {
        loaded_megabytes,
        load_megabytes_per_second: loaded_megabytes / load_seconds,
        large_fork,
        small_fork,
        chain_commit: deep_branch.commit_latency,
        storage_loss,
        verified_rows: database.row_count,
        retried_requests: database.retry_count.into_inner(),
        phases: recorder.phases,
    };
    let verified_pages = recorder.quiet_tenants.verified_page_count.load(Ordering::Relaxed);
    let targets = figures.list_targets(options.data_megabytes as f64);
    Ok(TargetReport::new("large-database", figures, verified_pages, targets))
}

/// The databases take turns, so that both see the same conditions.
async fn measure_forks(databases: [&Database; 2], fork_count: i64) -> Result<[LatencySummary; 2]> {
    let mut histograms = <[LatencyHistogram; 2]>::default();
    for number in 0..fork_count {
        for (database, histogram) in databases.iter().zip(&mut histograms) {
            histogram.record_latency(database.measure_fork(number).await?);
        }
    }
    Ok(histograms.map(|histogram| histogram.get_summary()))
}

impl LargeDatabaseFigures {
    fn list_targets(&self, expected_megabytes: f64) -> Vec<Target> {
        let fork_ratio = self.large_fork.p50_ms / self.small_fork.p50_ms;
        let mut targets = vec![
            Target::require_at_least("loaded MB", self.loaded_megabytes, expected_megabytes),
            Target::require_at_least("load MB/s", self.load_megabytes_per_second, 200.0),
            Target::require_at_most("median fork, large over small", fork_ratio, 1.2),
        ];
        targets.extend(self.phases.iter().map(|PhaseFigures { phase, quiet, .. }| {
            let name = format!("{phase}: quiet p99 page read, ms");
            Target::require_at_most(name, quiet.page_read.p99_ms, 20.0)
        }));
        targets
    }
}
