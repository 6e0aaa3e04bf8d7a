//! `pagefork bench failover`: the main job at a fixed rate, while one node at a time fails.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use clap::ValueEnum;
use pagefork_launcher::NodeRole;
use pagefork_sdk::ApiClient;
use pagefork_storage::admin::GetStorageStatistics;
use serde::Serialize;
use tokio::{
    sync::Semaphore,
    time::{self, Instant},
};
use tokio_util::sync::CancellationToken;

use super::{
    cluster_backend::ClusterBackend,
    commit_probe::CommitProbes,
    create_tenants,
    data_set::DataSetOptions,
    faults::{Fault, Restoration, measure_restoration, wait_for_status},
    job::JobContext,
    load_generator::{LoadGenerator, Phase, Window},
    loader::Loader,
    options::{
        STANDARD_DEPTH, STANDARD_LATENCY_LIMIT_MS, STANDARD_RETENTION_SECONDS, size_cluster,
    },
    rolling_upgrade::{UpgradeFigures, run_rolling_upgrade},
    shards::Shard,
    statistics::{Statistics, Step},
};
use crate::{
    harness::{GeneratorOptions, parse_positive_number},
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, TemporaryCluster},
};

const WINDOW_DURATION: Duration = Duration::from_secs(1);
const MAX_COMMIT_GAP_MS: f64 = 1000.0;
const MAX_PLACEMENT_MS: f64 = 1000.0;
/// A killed home ends its requests and open transactions. They belong to at most the arrivals of this time.
const MAX_INTERRUPTED_JOB_SECONDS: f64 = 0.2;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The jobs that arrive while a partition has no leader wait, and are not refused.
const MAX_ACTIVE_JOB_SECONDS: f64 = 4.0;
const MIN_ACTIVE_JOBS: usize = 1024;

#[derive(Clone, Debug, clap::Args)]
pub struct FailoverOptions {
    /// The arrival rate in jobs per second. Use half of what `branch-jobs` reaches.
    #[arg(long, default_value_t = 250.0, value_parser = parse_positive_number)]
    rate: f64,
    /// The faults to run, separated by commas [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// The measured time before each fault, its duration, and the measured time after it.
    #[arg(long, default_value_t = 8, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..=600))]
    fault_seconds: u32,
    /// The binary of the next release. The fault rolling-upgrade installs it, rolls it back, installs it again
    /// and finalizes the upgrade.
    #[arg(long, value_name = "FILE", value_parser = |path: &str| std::fs::canonicalize(path))]
    next_binary: Option<PathBuf>,
    /// Multiplies lifetimes and the TTL.
    #[arg(long, default_value_t = 1.0, value_parser = parse_positive_number, value_name = "FACTOR")]
    lifetime_scale: f64,
    /// The deepest parent.
    #[arg(long, default_value_t = STANDARD_DEPTH)]
    depth: u16,
    #[command(flatten)]
    data_set: DataSetOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    pub generator: GeneratorOptions,
}

#[derive(Debug, Serialize)]
pub struct FailoverFigures {
    rate: f64,
    data_bytes: u64,
    storage_nodes: usize,
    verified_jobs: u64,
    failed_jobs: u64,
    faults: Vec<FaultFigures>,
}

#[derive(Debug, Serialize)]
struct FaultFigures {
    fault: Fault,
    /// Jobs and probes that failed or were refused, of those that arrived in the measured time.
    errors: u64,
    /// Those of `errors` that an overloaded node refused at the fork.
    refused_jobs: u64,
    max_commit_gap_ms: f64,
    /// The slowest commit of a job.
    max_commit_ms: f64,
    /// From the failure of a home to the last fork whose `url` named it.
    #[serde(skip_serializing_if = "Option::is_none")]
    last_placement_ms: Option<f64>,
    /// For each second, the upper bound of the histogram bucket. `None` if no read reached storage.
    page_read_p99_ms: Vec<Option<f64>>,
    /// For each second, of the jobs that arrived in it.
    commit_p99_ms: Vec<f64>,
    #[serde(flatten)]
    restoration: Option<Restoration>,
    #[serde(flatten)]
    upgrade: Option<UpgradeFigures>,
}

/// A fault's measurements, whose jobs may still be alive.
struct FaultRun {
    figures: FaultFigures,
    windows: Vec<Window>,
}

struct Failover {
    cluster: TemporaryCluster,
    client: ApiClient,
    backend: Arc<ClusterBackend>,
    home_index: usize,
    probes: CommitProbes,
    generator: LoadGenerator,
    rate: f64,
    fault_seconds: u32,
    next_binary: Option<PathBuf>,
}

pub async fn run_failover(options: FailoverOptions) -> Result<TargetReport<FailoverFigures>> {
    let faults = if options.faults.is_empty() { Fault::value_variants() } else { &options.faults };
    let faults: BTreeSet<_> = faults.iter().copied().collect();
    let mut cluster_options = options.cluster.clone();
    ensure!(
        cluster_options.log_nodes.min(cluster_options.storage_nodes) >= 3,
        "--log-nodes and --storage-nodes must be at least 3"
    );
    if faults.contains(&Fault::LoseStorage) {
        cluster_options.storage_nodes = cluster_options.storage_nodes.max(4);
        // No temporary fault lasts long enough for a replacement.
        let replacement_option = format!("--replacement-timeout-seconds={}", options.fault_seconds);
        cluster_options.controller_options.push(replacement_option);
    }
    let has_home_fault = faults.iter().any(|fault| fault.get_role() == Some(NodeRole::Query));
    if has_home_fault {
        cluster_options.query_nodes = cluster_options.query_nodes.max(4);
    }
    ensure!(
        cluster_options.query_nodes >= 2 || !faults.contains(&Fault::RollingUpgrade),
        "the fault rolling-upgrade needs at least 2 --query-nodes"
    );
    let cluster =
        TemporaryCluster::start(&size_cluster(&cluster_options, &options.data_set)).await?;

    let description = cluster.nodes.get_description();
    let (urls, token) = (&description.query_urls, &description.admin_token);
    // Without the cluster, the backend samples no process, so a node may be down.
    let backend = ClusterBackend::new(urls, token, STANDARD_RETENTION_SECONDS, None)?;
    let backend = Arc::new(
        backend.with_engine(options.data_set.engine, None).with_url_routing(has_home_fault),
    );
    let target = backend.clone().create_target();
    let seed = options.generator.seed;
    let tenants = create_tenants(&options.data_set, options.depth.into(), seed);
    eprintln!("Loading {} tenants", tenants.len());
    let data_bytes = Loader::new(&*target.backend).load_tenants(&tenants, Shard::default()).await?;
    let home_index =
        if has_home_fault { backend.router.unlist_first_node(&tenants[0].name) } else { 0 };
    let client = backend.get_admin_client();
    let probes = CommitProbes::create(backend.clone()).await?;

    let early_end = CancellationToken::new();
    let _stop_arrivals_on_drop = early_end.clone().drop_guard();
    let max_active_jobs = MIN_ACTIVE_JOBS.max((options.rate * MAX_ACTIVE_JOB_SECONDS) as usize);
    let context = JobContext {
        data_set: options.data_set.clone(),
        target,
        request_timeout: REQUEST_TIMEOUT,
        tenants,
        lifetime_scale: options.lifetime_scale,
        active_jobs: Arc::new(Semaphore::new(max_active_jobs)),
        accesses_parent_after_fork: false,
        early_end,
    };
    let generator = LoadGenerator::new(Arc::new(context), &options.generator)?;
    let FailoverOptions { rate, fault_seconds, next_binary, .. } = options;
    let mut failover = Failover {
        cluster,
        client,
        backend,
        home_index,
        probes,
        generator,
        rate,
        fault_seconds,
        next_binary,
    };
    eprintln!("Warming up");
    failover
        .generator
        .run_phases(&[Phase { rate, duration: WINDOW_DURATION * fault_seconds }])
        .await?;
    let mut runs = Vec::new();
    for fault in faults {
        runs.push(failover.run_fault(fault).await?);
    }
    failover.generator.wait_for_jobs().await;

    let totals = failover.generator.sum_statistics();
    if let Some(first) = &totals.first_wrong_answer {
        bail!("{} wrong answers, such as {first}", totals.wrong_answer_count);
    }
    let faults: Vec<_> = runs.into_iter().map(FaultRun::add_job_errors).collect();
    let targets = faults.iter().flat_map(|figures| figures.list_targets(rate)).collect();
    let figures = FailoverFigures {
        rate,
        data_bytes,
        storage_nodes: cluster_options.storage_nodes,
        verified_jobs: totals.verified_count,
        failed_jobs: count_errors(&totals),
        faults,
    };
    Ok(TargetReport::new("failover", figures, totals.get_latency(Step::PageProbe).count, targets))
}

fn count_errors(statistics: &Statistics) -> u64 {
    statistics.failure_count + statistics.refusal_count
}

impl Failover {
    async fn run_fault(&mut self, fault: Fault) -> Result<FaultRun> {
        let (nodes, client) = (&self.cluster.nodes, &self.client);
        nodes.wait_until_serving().await?;
        wait_for_status(client, |status| status.count_degraded_segments() == Some(0)).await?;
        eprintln!("Fault: {}", fault.get_name());
        let duration = WINDOW_DURATION * self.fault_seconds;
        let is_over = CancellationToken::new();
        let (mut last_placement_ms, mut upgrade) = (None, None);
        let inject_fault = async {
            time::sleep(duration).await;
            let mut restoration = None;
            match fault.choose_node(nodes, self.home_index).await? {
                None if fault == Fault::RollingUpgrade => {
                    let next_binary = self.next_binary.as_deref();
                    upgrade = Some(run_rolling_upgrade(nodes, &self.backend, next_binary).await?);
                    time::sleep(duration).await
                }
                None => time::sleep(duration).await,
                Some(node_id) if fault == Fault::LoseStorage => {
                    let address = nodes.get_node(node_id).address;
                    let statistics = nodes.get_rpc_client().call(
                        &address,
                        &GetStorageStatistics,
                        REQUEST_TIMEOUT,
                    );
                    let store = statistics.await?.store;
                    fault.inject(nodes, node_id, duration).await?;
                    let bytes = store.live_bytes + store.unflushed_bytes;
                    restoration = Some(
                        measure_restoration(client, node_id, store.segment_count, bytes).await?,
                    );
                }
                Some(node_id) if fault.get_role() == Some(NodeRole::Query) => {
                    let start = Instant::now();
                    let get_placement_time = async {
                        time::sleep(duration).await;
                        Ok(self.backend.take_last_placement_time())
                    };
                    let (time, ()) = tokio::try_join!(biased; get_placement_time, fault.inject(nodes, node_id, duration))?;
                    last_placement_ms = time.map(|time| (time - start).as_secs_f64() * 1000.0);
                }
                Some(node_id) => fault.inject(nodes, node_id, duration).await?,
            }
            is_over.cancel();
            anyhow::Ok(restoration)
        };
        let phases = vec![
            Phase { rate: self.rate, duration: WINDOW_DURATION };
            3 * self.fault_seconds as usize
        ];
        let apply_load = async {
            let (mut windows, mut max_gap, mut errors) = (Vec::new(), Duration::ZERO, 0);
            // Only a restoration or an upgrade outlasts the first round.
            while !is_over.is_cancelled() {
                let probes = self.probes.run_until(Instant::now() + 3 * duration);
                let (new_windows, probe) =
                    tokio::try_join!(self.generator.run_phases(&phases), probes)?;
                windows.extend(new_windows);
                (max_gap, errors) = (max_gap.max(probe.max_gap), errors + probe.error_count);
            }
            anyhow::Ok((windows, max_gap, errors))
        };
        let (restoration, (windows, max_gap, errors)) = tokio::try_join!(inject_fault, apply_load)?;

        let get_page_read_p99 = |window: &Window| {
            let reads = &window.usage_at_end.page_reads;
            let reads = reads.subtract_histogram(&window.usage_at_start.page_reads);
            reads.get_quantile_bound(0.99).map(|seconds| seconds * 1000.0)
        };
        let get_commit_p99 =
            |window: &Window| window.statistics.lock().get_latency(Step::Commit).p99_ms;
        let figures = FaultFigures {
            fault,
            errors,
            refused_jobs: 0,
            max_commit_gap_ms: max_gap.as_secs_f64() * 1000.0,
            max_commit_ms: 0.0,
            page_read_p99_ms: windows.iter().map(get_page_read_p99).collect(),
            commit_p99_ms: windows.iter().map(get_commit_p99).collect(),
            last_placement_ms,
            restoration,
            upgrade,
        };
        Ok(FaultRun { figures, windows })
    }
}

impl FaultRun {
    fn add_job_errors(self) -> FaultFigures {
        let statistics =
            Statistics::sum_statistics(self.windows.iter().map(|window| &window.statistics));
        FaultFigures {
            errors: self.figures.errors + count_errors(&statistics),
            refused_jobs: statistics.refusal_count,
            max_commit_ms: statistics.get_latency(Step::Commit).max_ms,
            ..self.figures
        }
    }
}

impl FaultFigures {
    fn list_targets(&self, rate: f64) -> Vec<Target> {
        let create_target = |name, value, bound| {
            Target::require_at_most(format!("{} {name}", self.fault.get_name()), value, bound)
        };
        let find_maximum =
            |values: &mut dyn Iterator<Item = &f64>| values.copied().fold(f64::NAN, f64::max);
        let page_read_p99 = find_maximum(&mut self.page_read_p99_ms.iter().flatten());
        let commit_p99 = find_maximum(&mut self.commit_p99_ms.iter());
        let errors = create_target("errors", self.errors as f64, 0.0);
        let page_reads = create_target(
            "worst_second_page_read_p99_ms",
            page_read_p99,
            STANDARD_LATENCY_LIMIT_MS,
        );
        let commits =
            create_target("worst_second_commit_p99_ms", commit_p99, STANDARD_LATENCY_LIMIT_MS);
        let commit_gap =
            create_target("max_commit_gap_ms", self.max_commit_gap_ms, MAX_COMMIT_GAP_MS);
        match self.fault.get_role() {
            None if self.fault == Fault::RollingUpgrade => {
                vec![
                    errors,
                    commit_gap,
                    create_target("max_commit_ms", self.max_commit_ms, MAX_COMMIT_GAP_MS),
                ]
            }
            Some(NodeRole::Storage) => vec![errors, page_reads],
            Some(NodeRole::Query) => vec![
                create_target("errors", self.errors as f64, rate * MAX_INTERRUPTED_JOB_SECONDS),
                create_target(
                    "last_placement_ms",
                    self.last_placement_ms.unwrap_or(f64::NAN),
                    MAX_PLACEMENT_MS,
                ),
            ],
            Some(NodeRole::Log) => vec![errors, commit_gap],
            _ => vec![errors, page_reads, commits],
        }
    }
}
