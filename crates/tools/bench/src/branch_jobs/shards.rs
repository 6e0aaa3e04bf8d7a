//! Divides one run among several load generators, its *shards*, and merges their reports.
//!
//! Invariants:
//! - Every shard computes the arrivals of the whole run, and starts those of its own tenants. Together they run
//!   exactly the jobs of a single generator with the same flags.
//! - One shard sends all requests of a tenant, so its model of that tenant is complete.
//! - Shards exchange no messages. Each listens on no port, and reaches only the query nodes.

use std::{
    path::PathBuf,
    str::FromStr,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use pagefork_sdk::ApiClient;
use serde::{Deserialize, Serialize};
use tokio::time::{self, Instant};

use super::{
    BranchJobsOptions,
    backend::Backend,
    load_generator::{Phase, Window},
    options::LatencyLimits,
    report::{Measurement, Trial},
    statistics::Statistics,
};
use crate::{
    harness::print_json_line,
    usage::{PageReadHistogram, UsageSample},
};

const START_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The longest wait for the other shards to load their tenants.
const START_TIMEOUT: Duration = Duration::from_secs(3600);
/// The shards' measured times must coincide except for this share, or their rates would not add up.
const MAX_START_SKEW_SHARE: f64 = 0.05;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    index: usize,
    count: usize,
}

impl Default for Shard {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_pair = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let shard = text.split_once('/').and_then(parse_pair).filter(|it| it.index < it.count);
        shard.ok_or("expected INDEX/COUNT, with INDEX from 0 to COUNT - 1")
    }
}

impl Shard {
    pub fn has_tenant(self, tenant_index: usize) -> bool {
        tenant_index % self.count == self.index
    }

    /// Announces the end of this shard's load by creating an empty tenant, and waits for those of the others.
    pub async fn wait_for_other_shards(
        self,
        options: &BranchJobsOptions,
        backend: &dyn Backend,
    ) -> Result<()> {
        let format_name = |index| format!("bench-seed-{}-shard-{index}", options.generator.seed);
        backend.create_tenant(&format_name(self.index)).await?;
        let url = &options.url[self.index % options.url.len()];
        let client = ApiClient::new(url, options.token.as_deref().unwrap_or_default())?;
        let deadline = Instant::now() + START_TIMEOUT;
        for index in 0..self.count {
            while let Err(error) = client.get_tenant(&format_name(index)).await {
                ensure!(
                    Instant::now() < deadline,
                    "shard {index} has not loaded its tenants within {START_TIMEOUT:?}: {error}"
                );
                time::sleep(START_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}

/// The part of a shard's report that only the merge reads.
#[derive(Debug, Serialize, Deserialize)]
pub struct ShardSamples {
    pub shard: Shard,
    /// The windows of each trial, and last those of the measurement.
    pub periods: Vec<Vec<WindowSamples>>,
}

/// A [`Window`] of a cluster at `--url`, without its instants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WindowSamples {
    phase: Phase,
    start_time: SystemTime,
    /// Until its last job had reached its lifetime.
    busy_duration: Duration,
    statistics: Statistics,
    /// Of the whole cluster.
    page_reads: PageReadHistogram,
    generator_cpu_seconds: f64,
    machine_cpu_seconds: f64,
    live_job_count: usize,
}

impl WindowSamples {
    pub fn new(window: &Window) -> Self {
        let statistics = window.statistics.lock().clone();
        Self {
            phase: window.phase,
            start_time: window.start_time,
            busy_duration: statistics.last_active_end.unwrap_or(window.start) - window.start,
            statistics,
            page_reads: (window.usage_at_end.page_reads)
                .subtract_histogram(&window.usage_at_start.page_reads),
            generator_cpu_seconds: window.generator_cpu_seconds,
            machine_cpu_seconds: window.machine_cpu_seconds,
            live_job_count: window.live_job_count,
        }
    }

    fn add_shard(&mut self, other: &Self) {
        self.busy_duration = self.busy_duration.max(other.busy_duration);
        self.statistics.add_statistics(&other.statistics);
        self.generator_cpu_seconds += other.generator_cpu_seconds;
        self.machine_cpu_seconds += other.machine_cpu_seconds;
        self.live_job_count += other.live_job_count;
    }
}

/// Converts consecutive windows.
fn restore_windows(period: Vec<WindowSamples>) -> Vec<Window> {
    let mut end = Instant::now();
    let restore_window = |mut samples: WindowSamples| {
        let start = end;
        end += samples.phase.duration;
        samples.statistics.last_active_end = Some(start + samples.busy_duration);
        Window {
            phase: samples.phase,
            start,
            start_time: samples.start_time,
            statistics: Arc::new(samples.statistics.into()),
            usage_at_start: UsageSample::default(),
            usage_at_end: UsageSample { page_reads: samples.page_reads, ..UsageSample::default() },
            generator_cpu_seconds: samples.generator_cpu_seconds,
            machine_cpu_seconds: samples.machine_cpu_seconds,
            live_job_count: samples.live_job_count,
        }
    };
    period.into_iter().map(restore_window).collect()
}

/// The fields of a [`super::Report`] that are equal in all shards.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct RunParameters {
    benchmark: String,
    engine: String,
    seed: u64,
    tenants: usize,
    depth: usize,
    #[serde(flatten)]
    limits: LatencyLimits,
}

/// The other fields of a [`super::Report`] that do not follow from its windows.
#[derive(Clone, Serialize, Deserialize)]
struct RunTotals {
    wrong_answers: u64,
    first_wrong_answer: Option<String>,
    unmet_conditions: Vec<String>,
    data_bytes: u64,
    load_seconds: f64,
}

impl RunTotals {
    fn add_shard(&mut self, other: Self) {
        self.wrong_answers += other.wrong_answers;
        self.first_wrong_answer = self.first_wrong_answer.take().or(other.first_wrong_answer);
        self.unmet_conditions.retain(|condition| !other.unmet_conditions.contains(condition));
        self.unmet_conditions.extend(other.unmet_conditions);
        self.data_bytes += other.data_bytes;
        self.load_seconds = self.load_seconds.max(other.load_seconds);
    }
}

#[derive(Deserialize)]
struct ShardReport {
    #[serde(flatten)]
    parameters: RunParameters,
    #[serde(flatten)]
    totals: RunTotals,
    samples: ShardSamples,
}

impl ShardReport {
    fn list_phases(&self) -> Vec<Vec<Phase>> {
        self.samples.periods.iter().map(|it| it.iter().map(|it| it.phase).collect()).collect()
    }
}

#[derive(Serialize)]
struct MergedReport {
    #[serde(flatten)]
    parameters: RunParameters,
    #[serde(flatten)]
    measurement: Measurement,
    limits_met: bool,
    #[serde(flatten)]
    totals: RunTotals,
    shards: usize,
    trials: Vec<Trial>,
}

#[derive(Debug, clap::Args)]
pub struct MergeOptions {
    /// The output of each shard.
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

pub fn print_merged_report(options: &MergeOptions) -> Result<()> {
    let read_report = |path: &PathBuf| {
        let parse_file = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
        parse_file()
            .with_context(|| format!("cannot read a shard's report from {}", path.display()))
    };
    let report = merge_reports(options.files.iter().map(read_report).collect::<Result<_>>()?)?;
    print_json_line(&report)?;
    let wrong_answer_count = report.totals.wrong_answers;
    ensure!(wrong_answer_count == 0, "the shards found {wrong_answer_count} wrong answers");
    Ok(())
}

fn merge_reports(mut reports: Vec<ShardReport>) -> Result<MergedReport> {
    reports.sort_by_key(|report| report.samples.shard.index);
    let count = reports.len();
    for (index, report) in reports.iter().enumerate() {
        let shard = report.samples.shard;
        ensure!(
            shard == Shard { index, count },
            "expected one report of each of {} shards",
            shard.count
        );
        ensure!(
            report.parameters == reports[0].parameters
                && report.list_phases() == reports[0].list_phases(),
            "shard {index} ran with other flags than shard 0"
        );
    }
    let ShardReport { parameters, mut totals, mut samples } = reports.remove(0);
    let mut is_simultaneous = true;
    for report in reports {
        totals.add_shard(report.totals);
        for (sums, period) in samples.periods.iter_mut().zip(&report.samples.periods) {
            let duration: Duration = period.iter().map(|window| window.phase.duration).sum();
            for (sum, window) in sums.iter_mut().zip(period) {
                let skew = sum.start_time.duration_since(window.start_time);
                is_simultaneous &= skew.unwrap_or_else(|error| error.duration())
                    <= duration.mul_f64(MAX_START_SKEW_SHARE);
                sum.add_shard(window);
            }
        }
    }
    ensure!(samples.periods.iter().all(|period| !period.is_empty()), "a period has no window");
    let measure_period = |period| Measurement::new(&restore_windows(period), parameters.limits);
    let mut measurements = Vec::from_iter(samples.periods.into_iter().map(measure_period));
    let mut measurement = measurements.pop().context("the reports have no measurement")?;
    if !is_simultaneous {
        let limit = "the shards did not run at the same time, or their clocks differ";
        measurement.exceeded_limits.push(limit.into());
    }
    Ok(MergedReport {
        limits_met: measurement.exceeded_limits.is_empty() && totals.wrong_answers == 0,
        parameters,
        measurement,
        totals,
        shards: count,
        trials: measurements.into_iter().map(Trial::from).collect(),
    })
}
