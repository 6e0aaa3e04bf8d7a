//! Starts jobs in an open loop, and divides the run into measured windows.
//!
//! Invariant: arrival times depend only on the seed and the rates, never on a response. A job that
//! cannot start because too many are active counts as a failure.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use rand::{RngExt, distr::weighted::WeightedIndex, seq::IndexedRandom};
use rand_distr::{Distribution, Exp1};
use serde::{Deserialize, Serialize};
use tokio::{
    task::JoinSet,
    time::{self, Instant},
};
use tokio_util::task::TaskTracker;

use super::{
    backend::{BranchRef, JobError, apply_timeout},
    job::{Job, JobContext},
    job_threads::JobThreads,
    shards::Shard,
    statistics::{SharedStatistics, Statistics, Step},
};
use crate::{
    harness::GeneratorOptions,
    page_request::TimedPage,
    process_tree::read_machine_cpu_seconds,
    random::{Random, compute_power_law_shares, create_random},
    usage::{UsageSample, read_own_usage},
};

const MAX_TENANT_JOBS_PER_SECOND: f64 = 1000.0;
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// An upper bound on the rows in a page, for choosing pages that exist.
const ROWS_PER_PAGE: u32 = 16;
/// The first byte of each kind of SQLite b-tree page.
const PAGE_TYPES: [u8; 4] = [2, 5, 10, 13];
/// SQLite never writes the page at 1 GiB.
const LOCK_PAGE_NUMBER: u32 = (1 << 30) / 4096;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    pub rate: f64,
    pub duration: Duration,
}

/// The measurements of one [`Phase`]. Its statistics change until its last job has ended.
pub struct Window {
    pub phase: Phase,
    pub start: Instant,
    pub start_time: SystemTime,
    pub statistics: SharedStatistics,
    pub usage_at_start: UsageSample,
    pub usage_at_end: UsageSample,
    pub generator_cpu_seconds: f64,
    pub machine_cpu_seconds: f64,
    /// The jobs that had arrived and not ended at the window's end. Each has one branch.
    pub live_job_count: usize,
}

pub struct LoadGenerator {
    context: Arc<JobContext>,
    seed: u64,
    next_job_number: u64,
    jobs: TaskTracker,
    threads: Arc<JobThreads>,
    all_statistics: Vec<SharedStatistics>,
    shard: Shard,
    prober_count: usize,
}

impl LoadGenerator {
    pub fn new(context: Arc<JobContext>, options: &GeneratorOptions) -> Result<Self> {
        Ok(Self {
            context,
            seed: options.seed,
            next_job_number: 0,
            jobs: TaskTracker::new(),
            threads: Arc::new(JobThreads::start(options.get_thread_count()?)?),
            all_statistics: Vec::new(),
            shard: Shard::default(),
            prober_count: 1,
        })
    }

    pub fn with_shard(self, shard: Shard) -> Self {
        Self { shard, ..self }
    }

    /// Sets the number of concurrent page probes.
    pub fn with_prober_count(self, prober_count: usize) -> Self {
        Self { prober_count, ..self }
    }

    /// Runs the phases without a gap, and returns when their jobs have reached their lifetimes.
    pub async fn run_phases(&mut self, phases: &[Phase]) -> Result<Vec<Window>> {
        let mut usage = self.context.target.backend.sample_usage().await?;
        let mut start = Instant::now();
        let schedule: Vec<_> =
            phases.iter().map(|&phase| (phase, SharedStatistics::default())).collect();
        self.all_statistics.extend(schedule.iter().map(|(_, statistics)| statistics.clone()));
        let arrivals = Arrivals {
            context: self.context.clone(),
            jobs: self.jobs.clone(),
            threads: self.threads.clone(),
            seed: self.seed,
            next_job_number: self.next_job_number,
            schedule: schedule.clone(),
            shard: self.shard,
        };
        // A thread sleeps more precisely than Tokio's timer, whose resolution is a millisecond.
        let arrival_thread = tokio::task::spawn_blocking(move || arrivals.spawn_jobs(start));

        let mut windows = Vec::new();
        for (phase, statistics) in schedule {
            let _probers = JoinSet::from_iter((0..self.prober_count).map(|prober_index| {
                let path = [self.next_job_number, windows.len() as u64, prober_index as u64];
                let random = create_random(self.seed, &path);
                run_page_probes(self.context.clone(), self.shard, statistics.clone(), random)
            }));
            let cpu_seconds_at_start = read_own_usage()?.cpu_seconds;
            let machine_seconds_at_start = read_machine_cpu_seconds()?;
            time::sleep_until(start + phase.duration).await;
            let usage_at_end = self.context.target.backend.sample_usage().await?;
            let window = Window {
                phase,
                start,
                start_time: SystemTime::now() - start.elapsed(),
                statistics,
                usage_at_start: std::mem::replace(&mut usage, usage_at_end.clone()),
                usage_at_end,
                generator_cpu_seconds: read_own_usage()?.cpu_seconds - cpu_seconds_at_start,
                machine_cpu_seconds: read_machine_cpu_seconds()? - machine_seconds_at_start,
                live_job_count: self.jobs.len(),
            };
            window.print_progress();
            windows.push(window);
            start += phase.duration;
        }
        self.next_job_number = arrival_thread.await?;
        let is_active = |window: &Window| {
            let statistics = window.statistics.lock();
            statistics.active_end_count < statistics.arrival_count
        };
        while windows.iter().any(is_active) {
            time::sleep(Duration::from_millis(10)).await;
        }
        Ok(windows)
    }

    /// Waits for every job to end.
    pub async fn wait_for_jobs(&self) {
        eprintln!("Waiting for {} live jobs to end", self.jobs.len());
        self.jobs.close();
        self.jobs.wait().await;
    }

    /// Returns the sum over all phases, warm-ups and trials included.
    pub fn sum_statistics(&self) -> Statistics {
        Statistics::sum_statistics(&self.all_statistics)
    }
}

impl Window {
    fn print_progress(&self) {
        let statistics = self.statistics.lock();
        eprintln!(
            "{:7.1} jobs/s for {:.0?}: p99 first row {:.1} ms, p99 commit {:.1} ms, {} live, \
             {} failed, {} refused",
            self.phase.rate,
            self.phase.duration,
            statistics.get_latency(Step::FirstRow).p99_ms,
            statistics.get_latency(Step::Commit).p99_ms,
            self.live_job_count,
            statistics.failure_count + statistics.wrong_answer_count,
            statistics.refusal_count,
        );
    }
}

struct Arrivals {
    context: Arc<JobContext>,
    jobs: TaskTracker,
    threads: Arc<JobThreads>,
    seed: u64,
    next_job_number: u64,
    schedule: Vec<(Phase, SharedStatistics)>,
    shard: Shard,
}

impl Arrivals {
    /// Blocks until the end of the schedule, and returns the next unused job number.
    fn spawn_jobs(mut self, mut start: Instant) -> u64 {
        for (phase, statistics) in &self.schedule {
            let busiest_share = match self.context.data_set.busiest_tenant_share {
                1.0 => 1.0,
                share => share.min(MAX_TENANT_JOBS_PER_SECOND / phase.rate),
            };
            let shares = compute_power_law_shares(self.context.tenants.len(), busiest_share);
            let tenant_indexes = WeightedIndex::new(shares).expect("the shares are positive");
            let mut offset_seconds = 0.0;
            loop {
                let number = self.next_job_number;
                self.next_job_number += 1;
                let mut random = create_random(self.seed, &[number]);
                offset_seconds += random.sample::<f64, _>(Exp1) / phase.rate;
                if offset_seconds >= phase.duration.as_secs_f64() {
                    break;
                }
                let tenant_index = tenant_indexes.sample(&mut random);
                if !self.shard.has_tenant(tenant_index) {
                    continue;
                }
                let arrival = start + Duration::from_secs_f64(offset_seconds);
                while let Some(delay) = arrival.checked_duration_since(Instant::now())
                    && !self.context.early_end.is_cancelled()
                {
                    std::thread::sleep(delay.min(Duration::from_millis(100)));
                }
                if self.context.early_end.is_cancelled() {
                    return number;
                }
                self.spawn_job(tenant_index, number, arrival, statistics.clone(), random);
            }
            start += phase.duration;
        }
        self.next_job_number
    }

    fn spawn_job(
        &self,
        tenant_index: usize,
        number: u64,
        arrival: Instant,
        statistics: SharedStatistics,
        mut random: Random,
    ) {
        statistics.lock().arrival_count += 1;
        let Ok(permit) = self.context.active_jobs.clone().try_acquire_owned() else {
            return statistics.lock().record_refusal();
        };
        let context = self.context.clone();
        let job = async move {
            let job = Job::new(&context, tenant_index, number, &statistics, &mut random);
            job.run_job(arrival, permit, random).await;
        };
        self.jobs.spawn_on(job, self.threads.choose_thread(number));
    }
}

/// Reads uniformly chosen pages of the parents through the public interface, as a cross-check of the
/// latency that the query nodes report.
async fn run_page_probes(
    context: Arc<JobContext>,
    shard: Shard,
    statistics: SharedStatistics,
    mut random: Random,
) {
    for node_index in 0.. {
        time::sleep(PROBE_INTERVAL).await;
        let tenant_index = random.random_range(0..context.tenants.len());
        if !shard.has_tenant(tenant_index) {
            continue;
        }
        let tenant = &context.tenants[tenant_index];
        let parent = tenant.parents.choose(&mut random).expect("a tenant has the parent main");
        let page_count = tenant.data.get_total_row_count() as u32 / ROWS_PER_PAGE;
        let page_number = random.random_range(1..page_count);
        let branch = BranchRef { tenant: &tenant.name, name: &parent.name, node_index };
        let start = Instant::now();
        let read =
            async { context.target.backend.read_raw_page(branch, page_number).await.transpose() };
        let error = match apply_timeout(context.request_timeout, read).await {
            Ok(None) => return,
            Ok(Some(TimedPage { page, storage_duration })) => {
                statistics.lock().record_latency(Step::ProbeRead, storage_duration);
                statistics.lock().record_latency(Step::PageProbe, start.elapsed());
                let is_b_tree_page = page.first().is_some_and(|byte| PAGE_TYPES.contains(byte));
                // An overflow page begins with the high byte of a page number.
                let is_overflow_page = tenant.data.blob_bytes.is_some() && page.first() == Some(&0);
                if is_b_tree_page || is_overflow_page || page_number == LOCK_PAGE_NUMBER {
                    continue;
                }
                JobError::WrongAnswer("not a b-tree page".into())
            }
            Err(error) => error,
        };
        let context = format!("page {page_number} of {}/{}", tenant.name, parent.name);
        statistics.lock().record_error(error.add_context(context));
    }
}
