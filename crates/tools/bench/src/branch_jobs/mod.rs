//! `pagefork bench branch-jobs`: the main job, from the load of its data set to its report.

mod backend;
mod cluster_backend;
mod commit_probe;
mod copy_backend;
mod data_set;
pub mod failover;
mod failures;
mod faults;
mod http_client;
mod job;
mod job_threads;
mod load_generator;
mod loader;
pub mod merge;
mod model;
mod node_router;
mod options;
pub mod overload;
mod postgres_backend;
pub mod production;
mod queries;
mod rate_search;
mod report;
mod rolling_upgrade;
mod shard_samples;
mod shards;
mod statistics;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use pagefork_sdk::ApiClient;
use tokio::{sync::Semaphore, time::Instant};
use tokio_util::sync::CancellationToken;

use self::{
    backend::Target,
    copy_backend::CopyBackend,
    data_set::DataSetOptions,
    job::JobContext,
    load_generator::{LoadGenerator, Phase, Window},
    loader::Loader,
    model::Tenant,
    options::{BackendKind, Profile},
    postgres_backend::PostgresBackend,
    rate_search::RateSearch,
    report::{Measurement, Trial},
    shard_samples::{ShardSamples, WindowSamples},
};
pub use self::{
    backend::{BranchRef, JobError},
    cluster_backend::ClusterBackend,
    options::BranchJobsOptions,
    report::Report,
    statistics::Step,
};
use crate::{
    harness::Interrupt,
    postgres::{local_server::LocalServer, neon::NeonServer},
    random::create_random,
    temporary_cluster::TemporaryCluster,
};

const PEAK_RATE: f64 = 500.0;
const RATE_BEFORE_PEAK: f64 = 17.0;
/// After the peak, as many jobs end concurrently as have arrived in this time.
const ENDING_JOB_SECONDS: f64 = 1.0;
/// A rate that passed its trial can fail the longer run. The next attempt uses this share of it.
const CONFIRMATION_BACKOFF: f64 = 0.85;
const MAX_CONFIRMATION_COUNT: usize = 4;
/// With fewer, `--backend template` would evict the catalogs of its databases.
const MIN_SHARED_BUFFER_MEGABYTES: u64 = 256;
/// Above this, queueing in the load generator is a large part of the measured latencies.
const MAX_GENERATOR_UTILIZATION: f64 = 0.8;

pub async fn run_branch_jobs(options: BranchJobsOptions, interrupt: Interrupt) -> Result<Report> {
    options.check_engine()?;
    let measure = |target| interrupt.run_until_set(measure_target(&options, target));
    let create_cluster_backend = |urls: &[String], token: &str, cluster| {
        let backend = ClusterBackend::new(urls, token, options.retention_seconds, cluster)?;
        let backend =
            backend.with_engine(options.data_set.engine, options.postgres.postgres_version);
        anyhow::Ok(Arc::new(
            backend
                .with_url_routing(options.follow_urls)
                .with_round_robin(options.round_robin)
                .with_operation_counters(),
        ))
    };
    let warn_of_remaining_tenants = |deletion: Result<()>| {
        if let Err(error) = deletion {
            eprintln!("The benchmark's tenants may remain: {error:#}");
        }
    };
    match options.backend {
        BackendKind::Copy => {
            let max_copied_bytes = u64::from(options.max_copied_megabytes) * 1_000_000;
            measure(Target::from_peer(CopyBackend::new(
                options.cluster.create_directory()?,
                max_copied_bytes,
            )))
            .await
        }
        BackendKind::Template => {
            let server = LocalServer::start(
                &options.postgres.find_installation()?,
                options.cluster.create_directory()?,
                (options.data_set.data_megabytes / 4).max(MIN_SHARED_BUFFER_MEGABYTES),
                options.template_strategy,
            )
            .await?;
            measure(Target::from_peer(PostgresBackend::new(Arc::new(server)))).await
        }
        BackendKind::Neon => {
            let server = Arc::new(NeonServer::new(&options.postgres)?);
            let result = measure(Target::from_peer(PostgresBackend::new(server.clone()))).await;
            warn_of_remaining_tenants(server.delete_tenants().await);
            result
        }
        BackendKind::Pagefork if !options.url.is_empty() => {
            let token =
                options.token.as_ref().context("--url needs the admin token in PAGEFORK_TOKEN")?;
            let backend = create_cluster_backend(&options.url, token, None)?;
            let result = measure(backend.clone().create_target()).await;
            warn_of_remaining_tenants(backend.delete_tenants().await);
            result
        }
        BackendKind::Pagefork => {
            let cluster_options = options.get_cluster_options();
            let cluster =
                Arc::new(interrupt.run_until_set(TemporaryCluster::start(&cluster_options)).await?);
            let description = cluster.nodes.get_description();
            let (urls, token) = (&description.query_urls, &description.admin_token);
            let backend = create_cluster_backend(urls, token, Some(cluster.clone()))?;
            let result = measure(backend.create_target()).await;
            if !result.as_ref().is_ok_and(|report| report.wrong_answers == 0) {
                cluster.print_log_tails();
            }
            result
        }
    }
}

fn create_tenants(data_set: &DataSetOptions, depth: usize, seed: u64) -> Vec<Tenant> {
    // Runs that share a cluster at --url must not share names, even with the same seed.
    let run_id: u32 = rand::random();
    let mut random = create_random(seed, &[u64::MAX]);
    let tenants = data_set.generate_tenants(seed).into_iter().enumerate();
    let create_tenant = |(index, data)| {
        let depth =
            if data_set.deep_tenant_count.is_some_and(|count| index >= count) { 0 } else { depth };
        Tenant::new(format!("bench-{run_id:08x}-{index}"), data, depth, &mut random)
    };
    tenants.map(create_tenant).collect()
}

struct LoadedDataSet {
    tenants: Vec<Tenant>,
    data_bytes: u64,
    load_seconds: f64,
}

async fn measure_target(options: &BranchJobsOptions, target: Target) -> Result<Report> {
    let data_set = load_data_set(options, &Loader::new(&*target.backend)).await?;
    if let Some(shard) = options.shard {
        let client = ApiClient::new(&options.url[0], options.token.as_deref().unwrap_or_default())?;
        shard.wait_for_other_shards(options.generator.seed, &client, &*target.backend).await?;
    }
    run_jobs(options, target, data_set, 1).await
}

async fn load_data_set(options: &BranchJobsOptions, loader: &Loader<'_>) -> Result<LoadedDataSet> {
    let tenants = create_tenants(&options.data_set, options.get_depth(), options.generator.seed);
    eprintln!(
        "Loading {} tenants, with parents 0 to {} levels deep",
        tenants.len(),
        options.get_depth()
    );
    let load_start = Instant::now();
    let data_bytes = loader.load_tenants(&tenants, options.shard.unwrap_or_default()).await?;
    let load_seconds = load_start.elapsed().as_secs_f64();
    eprintln!("Loaded {} MB in {load_seconds:.1} s", data_bytes / 1_000_000);
    Ok(LoadedDataSet { tenants, data_bytes, load_seconds })
}

async fn run_jobs(
    options: &BranchJobsOptions,
    target: Target,
    LoadedDataSet { tenants, data_bytes, load_seconds }: LoadedDataSet,
    prober_count: usize,
) -> Result<Report> {
    let mut unmet_conditions = options.list_unmet_conditions()?;
    let early_end = CancellationToken::new();
    let _stop_arrivals_on_drop = early_end.clone().drop_guard();
    let active_jobs = Arc::new(Semaphore::new(options.max_active_jobs as usize));
    let context = JobContext {
        data_set: options.data_set.clone(),
        target,
        request_timeout: options.request_timeout,
        tenants,
        lifetime_scale: options.get_lifetime_scale(),
        active_jobs: active_jobs.clone(),
        accesses_parent_after_fork: false,
        early_end: early_end.clone(),
    };
    let generator = LoadGenerator::new(Arc::new(context), &options.generator)?
        .with_shard(options.shard.unwrap_or_default())
        .with_prober_count(prober_count);
    let mut run = Run { options, generator, trials: Vec::new(), periods: Vec::new() };
    let windows = match (options.profile, options.rate) {
        (Profile::Peak, rate) => {
            let rate = rate.unwrap_or(PEAK_RATE);
            let windows = run.run_peak(rate).await?;
            // All live jobs now send their last read, and on PostgreSQL each starts an instance.
            let ending_job_count = (rate * ENDING_JOB_SECONDS).ceil() as u32;
            let unused_count = options.max_active_jobs.saturating_sub(ending_job_count);
            active_jobs.acquire_many(unused_count).await?.forget();
            early_end.cancel();
            windows
        }
        (Profile::Steady, Some(rate)) => run.run_fixed_rates(rate).await?,
        (Profile::Steady, None) => run.search_highest_rate().await?,
    };
    run.generator.wait_for_jobs().await;
    let measure_trial =
        |windows: &Vec<_>| Trial::from(Measurement::new(windows, options.get_limits()));
    run.trials.extend(run.periods.iter().map(measure_trial));

    let measurement = Measurement::from_profile(options.profile, &windows, options.get_limits());
    if options.profile == Profile::Steady {
        unmet_conditions.extend(measurement.describe_disk_growth());
    }
    unmet_conditions.extend(measurement.list_unmet_conditions());
    if windows
        .iter()
        .any(|it| it.usage_at_start.has_unreachable_node || it.usage_at_end.has_unreachable_node)
    {
        unmet_conditions
            .push("a query node was unreachable, so some page reads are not counted".into());
    }
    let thread_count = options.generator.get_thread_count()?;
    if options.backend == BackendKind::Pagefork
        && measurement.generator_cores > thread_count as f64 * MAX_GENERATOR_UTILIZATION
    {
        unmet_conditions.push("the load generator was saturated; raise --generator-threads".into());
    }
    let totals = run.generator.sum_statistics();
    Ok(Report {
        benchmark: "branch-jobs",
        backend: options.backend,
        engine: options.data_set.engine,
        profile: options.profile,
        seed: options.generator.seed,
        limits_met: measurement.exceeded_limits.is_empty() && totals.wrong_answer_count == 0,
        measurement,
        limits: options.get_limits(),
        wrong_answers: totals.wrong_answer_count,
        first_wrong_answer: totals.first_wrong_answer,
        unmet_conditions,
        tenants: options.data_set.tenant_count as usize,
        depth: options.get_depth(),
        data_bytes,
        load_seconds,
        trials: run.trials,
        samples: options.shard.map(|shard| {
            let periods = run.periods.iter().chain([&windows]);
            let periods = periods.map(|windows| windows.iter().map(WindowSamples::new).collect());
            ShardSamples { shard, periods: periods.collect() }
        }),
    })
}

struct Run<'a> {
    options: &'a BranchJobsOptions,
    generator: LoadGenerator,
    trials: Vec<Trial>,
    /// The windows of each of `--trial-rates`.
    periods: Vec<Vec<Window>>,
}

impl Run<'_> {
    /// Returns the phases of a warm-up, and of `duration` divided into retention windows.
    fn list_phases(&self, warm_up: Phase, rate: f64, duration: Duration) -> Vec<Phase> {
        let window_count = (duration.as_secs() / self.options.retention_seconds).max(1) as u32;
        let create_window = |index| {
            let duration = duration * (index + 1) / window_count - duration * index / window_count;
            Phase { rate, duration }
        };
        [warm_up].into_iter().chain((0..window_count).map(create_window)).collect()
    }

    /// Returns the windows after the warm-up.
    async fn run_at_rate(
        &mut self,
        rate: f64,
        warm_up: Duration,
        duration: Duration,
    ) -> Result<Vec<Window>> {
        let phases = self.list_phases(Phase { rate, duration: warm_up }, rate, duration);
        Ok(self.generator.run_phases(&phases).await?.split_off(1))
    }

    async fn run_steady_state(&mut self, rate: f64) -> Result<Vec<Window>> {
        self.run_at_rate(rate, self.options.get_warm_up(), self.options.get_duration()).await
    }

    /// Returns the windows of `rate`. The trials before it leave no gap, so that shards stay simultaneous.
    async fn run_fixed_rates(&mut self, rate: f64) -> Result<Vec<Window>> {
        let BranchJobsOptions { trial_rates, trial_duration, .. } = self.options;
        let periods =
            (trial_rates.iter().map(|&rate| (rate, *trial_duration / 3, *trial_duration)))
                .chain([(rate, self.options.get_warm_up(), self.options.get_duration())]);
        let periods = Vec::from_iter(periods.map(|(rate, warm_up, duration)| {
            self.list_phases(Phase { rate, duration: warm_up }, rate, duration)
        }));
        let mut windows = self.generator.run_phases(&periods.concat()).await?.into_iter();
        let take_windows = |phases: &Vec<_>| windows.by_ref().take(phases.len()).skip(1).collect();
        self.periods = periods.iter().map(take_windows).collect();
        Ok(self.periods.pop().expect("the last period is that of rate"))
    }

    /// Returns the windows from the step on.
    async fn run_peak(&mut self, rate: f64) -> Result<Vec<Window>> {
        let warm_up = Phase {
            rate: rate * RATE_BEFORE_PEAK / PEAK_RATE,
            duration: self.options.get_warm_up(),
        };
        let phases = self.list_phases(warm_up, rate, self.options.get_duration());
        Ok(self.generator.run_phases(&phases).await?.split_off(1))
    }

    /// Returns the windows of the last steady-state run, or of the last trial if none passed.
    async fn search_highest_rate(&mut self) -> Result<Vec<Window>> {
        let duration = self.options.trial_duration;
        let mut search = RateSearch::new(self.options.first_trial_rate);
        let (mut windows, mut warm_up) = (Vec::new(), duration);
        while let Some(rate) = search.get_next_rate() {
            windows = self.run_at_rate(rate, warm_up, duration).await?;
            warm_up = duration / 3;
            search.record_trial(rate, self.record_trial(&windows));
            if self.generator.sum_statistics().wrong_answer_count > 0 {
                return Ok(windows);
            }
        }
        let Some(mut rate) = search.get_highest_passed_rate() else { return Ok(windows) };
        for _ in 0..MAX_CONFIRMATION_COUNT {
            eprintln!("Confirming {rate:.1} jobs/s");
            windows = self.run_steady_state(rate).await?;
            if self.record_trial(&windows) {
                break;
            }
            rate *= CONFIRMATION_BACKOFF;
        }
        Ok(windows)
    }

    /// Returns whether the windows have kept the limits so far.
    fn record_trial(&mut self, windows: &[Window]) -> bool {
        let trial = Trial::from(Measurement::new(windows, self.options.get_limits()));
        let Trial { rate, exceeded_limits, .. } = &trial;
        let has_passed = exceeded_limits.is_empty();
        let verdict =
            if has_passed { "within the limits".into() } else { exceeded_limits.join(", ") };
        eprintln!("{rate:7.1} jobs/s: {verdict}");
        self.trials.push(trial);
        has_passed
    }
}
