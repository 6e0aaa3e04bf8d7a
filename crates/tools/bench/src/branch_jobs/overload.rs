//! `pagefork bench overload`: the branch job at multiples of the cluster's capacity.
//!
//! The *capacity* is the highest throughput while the load generator limits the active jobs. The overload phases have
//! no such limit, so only the query nodes refuse jobs. A refused job is not repeated. The same *normal* rate
//! precedes the first phase and follows the last, which shows how long the cluster needs to recover.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::{
    ClusterBackend, create_tenants,
    data_set::DataSetOptions,
    job::JobContext,
    load_generator::{LoadGenerator, Phase, Window},
    loader::Loader,
    options::{STANDARD_DEPTH, STANDARD_RETENTION_SECONDS, size_cluster},
    shards::Shard,
    statistics::Step,
};
use crate::{
    harness::{GeneratorOptions, parse_positive_number, parse_seconds},
    latency::LatencySummary,
    targets::{Target, TargetReport},
    temporary_cluster::{ClusterOptions, ROLES, TemporaryCluster},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_ACTIVE_JOB_LIMIT: usize = 16;
const FIRST_TRIAL_RATE: f64 = 1000.0;
/// A short trial on a slow cluster can start no job.
const MIN_TRIAL_THROUGHPUT: f64 = 4.0;
/// The search for the capacity ends when twice as many active jobs gain less than this factor.
const MIN_TRIAL_GAIN: f64 = 1.03;
/// The multiple of the best throughput so far that keeps the active jobs at their limit.
const TRIAL_RATE_FACTOR: f64 = 2.5;
const MIN_GOODPUT_RATIO: f64 = 0.9;
const MIN_FINISHED_RATIO: f64 = 0.999;
const MAX_FIRST_ROW_P99_MS: f64 = 100.0;
const MAX_REFUSAL_P99_MS: f64 = 20.0;
/// The normal rate, as a multiple of the capacity.
const NORMAL_RATE_FACTOR: f64 = 0.5;
const RECOVERY_WINDOW_DURATION: Duration = Duration::from_secs(2);
/// A window is normal up to this multiple of the medians before the overload. It has too few jobs for a p99.
const MAX_NORMAL_LATENCY_RATIO: f64 = 2.0;
const MAX_RECOVERY_SECONDS: f64 = 10.0;

#[derive(Clone, Debug, clap::Args)]
pub struct OverloadOptions {
    /// The capacity in jobs per second [default: measured]
    #[arg(long, value_parser = parse_positive_number, value_name = "RATE")]
    capacity: Option<f64>,
    /// The multiples of the capacity to offer, separated by commas.
    #[arg(long, default_value = "3,10", value_parser = parse_positive_number, value_delimiter = ',')]
    factors: Vec<f64>,
    /// The measured time of the capacity, of each factor, and of the recovery.
    #[arg(long, default_value = "60", value_parser = parse_seconds, value_name = "SECONDS")]
    duration: Duration,
    /// The time before each of those, in which only failed jobs count.
    #[arg(long, default_value = "20", value_parser = parse_seconds, value_name = "SECONDS")]
    warm_up: Duration,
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
pub struct OverloadFigures {
    capacity: f64,
    data_bytes: u64,
    phases: Vec<PhaseFigures>,
    recovery: RecoveryFigures,
}

#[derive(Debug, Serialize)]
struct RecoveryFigures {
    /// From the end of the overload to the end of the last window that was not normal.
    seconds: f64,
    before_overload: NormalRateFigures,
    windows: Vec<NormalRateFigures>,
}

#[derive(Debug, Serialize)]
struct NormalRateFigures {
    /// Refused or failed.
    unsuccessful_jobs: u64,
    first_row: LatencySummary,
    commit: LatencySummary,
}

#[derive(Debug, Serialize)]
struct PhaseFigures {
    factor: f64,
    jobs_per_second: f64,
    /// These three include the warm-up, and so the step to this phase's rate.
    refused_jobs: u64,
    verified_jobs: u64,
    failed_jobs: u64,
    warm_up_first_row_p99_ms: f64,
    /// From the scheduled arrival to the fork request, which is a part of `first_row`.
    dispatch: LatencySummary,
    first_row: LatencySummary,
    commit: LatencySummary,
    refusal: LatencySummary,
}

pub async fn run_overload(options: OverloadOptions) -> Result<TargetReport<OverloadFigures>> {
    let cluster_options = size_cluster(&options.cluster, &options.data_set);
    let cluster = Arc::new(TemporaryCluster::start(&cluster_options).await?);
    let description = cluster.nodes.get_description();
    let (urls, token) = (&description.query_urls, &description.admin_token);
    let backend = ClusterBackend::new(urls, token, STANDARD_RETENTION_SECONDS, None)?;
    let target = Arc::new(backend.with_engine(options.data_set.engine, None)).create_target();
    let tenants = create_tenants(&options.data_set, options.depth.into(), options.generator.seed);
    eprintln!("Loading {} tenants", tenants.len());
    let data_bytes = Loader::new(&*target.backend).load_tenants(&tenants, Shard::default()).await?;

    let early_end = CancellationToken::new();
    let _stop_arrivals_on_drop = early_end.clone().drop_guard();
    let active_jobs = Arc::new(Semaphore::new(FIRST_ACTIVE_JOB_LIMIT));
    let context = JobContext {
        data_set: options.data_set.clone(),
        target,
        request_timeout: REQUEST_TIMEOUT,
        tenants,
        lifetime_scale: options.lifetime_scale,
        active_jobs: active_jobs.clone(),
        accesses_parent_after_fork: true,
        early_end,
    };
    let mut generator = LoadGenerator::new(Arc::new(context), &options.generator)?;
    let capacity = match options.capacity {
        Some(capacity) => capacity,
        None => measure_capacity(&mut generator, &active_jobs, &options).await?,
    };
    ensure!(capacity > 0.0, "no job succeeded within --duration");
    eprintln!("The capacity is {capacity:.1} jobs/s");
    active_jobs.add_permits(Semaphore::MAX_PERMITS / 2);
    let create_phase = |factor: f64, duration| Phase { rate: factor * capacity, duration };
    let mut phases = vec![create_phase(NORMAL_RATE_FACTOR, options.warm_up); 2];
    for &factor in &options.factors {
        phases.extend([options.warm_up, options.duration].map(|it| create_phase(factor, it)));
    }
    let recovery_index = phases.len();
    let window_count = options.duration.div_duration_f64(RECOVERY_WINDOW_DURATION).ceil() as usize;
    phases.extend(vec![create_phase(NORMAL_RATE_FACTOR, RECOVERY_WINDOW_DURATION); window_count]);
    let windows = generator.run_phases(&phases).await?;
    generator.wait_for_jobs().await;

    let totals = generator.sum_statistics();
    if let Some(first) = &totals.first_wrong_answer {
        bail!("{} wrong answers, such as {first}", totals.wrong_answer_count);
    }
    let phases: Vec<_> = (options.factors.iter().zip(windows[2..].chunks(2)))
        .map(|(&factor, windows)| PhaseFigures::new(factor, &windows[0], &windows[1]))
        .collect();
    let mut targets: Vec<_> = phases.iter().flat_map(|it| it.list_targets(capacity)).collect();
    let recovery = RecoveryFigures::new(
        NormalRateFigures::new(&windows[1]),
        windows[recovery_index..].iter().map(NormalRateFigures::new).collect(),
    );
    targets.push(Target::require_at_most("recovery, s", recovery.seconds, MAX_RECOVERY_SECONDS));
    targets.extend(list_memory_targets(&cluster, &cluster_options)?);
    let verified_pages = totals.get_latency(Step::PageProbe).count;
    Ok(TargetReport::new(
        "overload",
        OverloadFigures { capacity, data_bytes, phases, recovery },
        verified_pages,
        targets,
    ))
}

/// Doubles the limit on active jobs while that raises the throughput, and then measures the best limit for longer.
async fn measure_capacity(
    generator: &mut LoadGenerator,
    active_jobs: &Semaphore,
    options: &OverloadOptions,
) -> Result<f64> {
    let mut measure_throughput = async |rate, durations: [Duration; 2]| {
        let windows =
            generator.run_phases(&durations.map(|duration| Phase { rate, duration })).await?;
        let statistics = windows[1].statistics.lock();
        let unsuccessful_count = statistics.refusal_count + statistics.failure_count;
        Ok(statistics.arrival_count.saturating_sub(unsuccessful_count) as f64
            / durations[1].as_secs_f64())
    };
    let durations = [options.warm_up, options.duration];
    let trial_durations = durations.map(|duration| duration / 8);
    let mut best_limit = FIRST_ACTIVE_JOB_LIMIT;
    let mut best_throughput = measure_throughput(FIRST_TRIAL_RATE, trial_durations).await?;
    loop {
        let rate = best_throughput.max(MIN_TRIAL_THROUGHPUT) * TRIAL_RATE_FACTOR;
        active_jobs.add_permits(best_limit);
        let throughput = measure_throughput(rate, trial_durations).await?;
        if throughput < best_throughput * MIN_TRIAL_GAIN {
            eprintln!("Measuring the capacity with {best_limit} active jobs");
            active_jobs.acquire_many(best_limit.try_into()?).await?.forget();
            return measure_throughput(rate, durations).await;
        }
        (best_limit, best_throughput) = (best_limit * 2, throughput);
    }
}

impl PhaseFigures {
    fn new(factor: f64, warm_up: &Window, window: &Window) -> Self {
        let (warm_up, statistics) = (warm_up.statistics.lock(), window.statistics.lock());
        // A cluster that falls behind finishes the window's jobs after the window has ended.
        let busy_duration =
            statistics.last_active_end.map_or(Duration::ZERO, |end| end - window.start);
        let seconds = busy_duration.max(window.phase.duration).as_secs_f64();
        Self {
            factor,
            jobs_per_second: statistics.verified_count as f64 / seconds,
            refused_jobs: warm_up.refusal_count + statistics.refusal_count,
            verified_jobs: warm_up.verified_count + statistics.verified_count,
            failed_jobs: warm_up.failure_count + statistics.failure_count,
            warm_up_first_row_p99_ms: warm_up.get_latency(Step::FirstRow).p99_ms,
            dispatch: statistics.get_latency(Step::Dispatch),
            first_row: statistics.get_latency(Step::FirstRow),
            commit: statistics.get_latency(Step::Commit),
            refusal: statistics.get_latency(Step::Refusal),
        }
    }

    fn list_targets(&self, capacity: f64) -> [Target; 4] {
        let format_name = |name| format!("{}x: {name}", self.factor);
        let finished_ratio =
            self.verified_jobs as f64 / (self.verified_jobs + self.failed_jobs) as f64;
        [
            Target::require_at_least(
                format_name("goodput / capacity"),
                self.jobs_per_second / capacity,
                MIN_GOODPUT_RATIO,
            ),
            Target::require_at_least(
                format_name("finished / admitted jobs"),
                finished_ratio,
                MIN_FINISHED_RATIO,
            ),
            Target::require_at_most(
                format_name("p99 first row, ms"),
                self.first_row.p99_ms,
                MAX_FIRST_ROW_P99_MS,
            ),
            Target::require_at_most(
                format_name("p99 refusal, ms"),
                self.refusal.p99_ms,
                MAX_REFUSAL_P99_MS,
            ),
        ]
    }
}

impl NormalRateFigures {
    fn new(window: &Window) -> Self {
        let statistics = window.statistics.lock();
        Self {
            unsuccessful_jobs: statistics.refusal_count + statistics.failure_count,
            first_row: statistics.get_latency(Step::FirstRow),
            commit: statistics.get_latency(Step::Commit),
        }
    }
}

impl RecoveryFigures {
    fn new(before_overload: NormalRateFigures, windows: Vec<NormalRateFigures>) -> Self {
        let is_normal = |window: &NormalRateFigures| {
            window.unsuccessful_jobs == 0
                && window.first_row.p50_ms
                    <= MAX_NORMAL_LATENCY_RATIO * before_overload.first_row.p50_ms
                && window.commit.p50_ms <= MAX_NORMAL_LATENCY_RATIO * before_overload.commit.p50_ms
        };
        let window_count = windows.iter().rposition(|it| !is_normal(it)).map_or(0, |it| it + 1);
        let seconds = window_count as f64 * RECOVERY_WINDOW_DURATION.as_secs_f64();
        Self { seconds, before_overload, windows }
    }
}

fn list_memory_targets(
    cluster: &TemporaryCluster,
    options: &ClusterOptions,
) -> Result<Vec<Target>> {
    let mut targets = Vec::new();
    for (role, name) in ROLES {
        let Some(budget_megabytes) = options.get_memory_megabytes(role) else { continue };
        let mut peak_bytes = 0;
        for node_id in cluster.nodes.list_node_ids(role) {
            peak_bytes =
                peak_bytes.max(cluster.nodes.read_resource_usage(node_id)?.peak_resident_bytes);
        }
        let ratio = peak_bytes as f64 / (budget_megabytes as f64 * 1e6);
        targets.push(Target::require_at_most(
            format!("{name} node's peak memory / budget"),
            ratio,
            1.0,
        ));
    }
    Ok(targets)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_figures(
        (unsuccessful_jobs, first_row_ms, commit_ms): (u64, f64, f64),
    ) -> NormalRateFigures {
        let [first_row, commit] = [first_row_ms, commit_ms]
            .map(|p50_ms| LatencySummary { p50_ms, ..LatencySummary::default() });
        NormalRateFigures { unsuccessful_jobs, first_row, commit }
    }

    #[test]
    fn end_the_recovery_with_the_last_window_that_is_not_normal() {
        let normal = (0, 30.0, 3.0);
        for (windows, expected_seconds) in [
            ([normal, (0, 60.0, 6.0), normal], 0.0),
            ([(0, 61.0, 3.0), normal, normal], 2.0),
            ([normal, (0, 30.0, 7.0), normal], 4.0),
            ([(9, 900.0, 90.0), normal, (1, 30.0, 3.0)], 6.0),
        ] {
            let recovery =
                RecoveryFigures::new(create_figures(normal), windows.map(create_figures).into());
            assert_eq!(recovery.seconds, expected_seconds, "windows={windows:?}");
        }
    }
}
