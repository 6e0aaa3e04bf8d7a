//! Evaluates windows against the limits and the conditions of the benchmark.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{
    cluster_backend::INSTANCE_ROLE,
    load_generator::Window,
    options::{LatencyLimits, Profile},
    shard_samples::ShardSamples,
    statistics::{Statistics, Step},
};
use crate::{
    harness::get_unix_seconds,
    latency::LatencySummary,
    operation_counts::OperationCounts,
    stage_counters::{RequestStages, StageMeans},
    usage::MaintenanceCounts,
};

const MAX_FAILURE_RATIO: f64 = 0.001;
const MAX_MEMORY_BYTES: u64 = 16 << 30;
/// Disk use is level if the last window ends at most this factor above the first.
const MAX_DISK_GROWTH: f64 = 1.1;

#[derive(Debug, Serialize)]
pub struct Report {
    pub benchmark: &'static str,
    pub backend: super::BackendKind,
    pub engine: pagefork_sdk::Engine,
    pub profile: Profile,
    pub seed: u64,
    #[serde(flatten)]
    pub measurement: Measurement,
    pub limits_met: bool,
    #[serde(flatten)]
    pub limits: LatencyLimits,
    /// Over the whole run, warm-ups and trials included.
    pub wrong_answers: u64,
    pub first_wrong_answer: Option<String>,
    pub unmet_conditions: Vec<String>,
    pub tenants: usize,
    pub depth: usize,
    pub data_bytes: u64,
    pub load_seconds: f64,
    pub trials: Vec<Trial>,
    /// With `--shard`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub samples: Option<ShardSamples>,
}

impl Report {
    pub fn check_answers(&self) -> anyhow::Result<()> {
        match &self.first_wrong_answer {
            None => Ok(()),
            Some(first) => anyhow::bail!("{} wrong answers, such as {first}", self.wrong_answers),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Trial {
    pub rate: f64,
    pub seconds: f64,
    pub exceeded_limits: Vec<String>,
    pub start_unix_seconds: f64,
    pub jobs_per_second: f64,
    pub failed_jobs: u64,
    pub refused_jobs: u64,
    pub first_row_p99_ms: f64,
    pub commit_p99_ms: f64,
    pub page_read_p99_ms: Option<f64>,
    pub page_reads: u64,
    pub stages: BTreeMap<String, RequestStages>,
    pub query_nodes: BTreeMap<String, StageMeans>,
}

impl From<Measurement> for Trial {
    fn from(measurement: Measurement) -> Self {
        Self {
            rate: measurement.offered_rate,
            seconds: measurement.seconds,
            exceeded_limits: measurement.exceeded_limits,
            start_unix_seconds: measurement.start_unix_seconds,
            jobs_per_second: measurement.jobs_per_second,
            failed_jobs: measurement.failed_jobs,
            refused_jobs: measurement.refused_jobs,
            first_row_p99_ms: measurement.first_row_p99_ms,
            commit_p99_ms: measurement.commit_p99_ms,
            page_read_p99_ms: measurement.page_read_p99_ms,
            page_reads: measurement.page_reads,
            stages: measurement.stages,
            query_nodes: measurement.query_nodes,
        }
    }
}

/// The figures of consecutive windows. A job belongs to the window in which it arrived.
#[derive(Debug, Serialize)]
pub struct Measurement {
    pub jobs_per_second: f64,
    /// `None` if the server's processes are not visible.
    pub jobs_per_core_second: Option<f64>,
    pub offered_rate: f64,
    pub start_unix_seconds: f64,
    pub seconds: f64,
    pub exceeded_limits: Vec<String>,
    pub arrived_jobs: u64,
    pub verified_jobs: u64,
    pub failed_jobs: u64,
    /// The part of `failed_jobs` that did not start because of `--max-active-jobs` or an overloaded query node.
    pub refused_jobs: u64,
    /// The number of failures with each message, without its names and numbers.
    pub failure_messages: BTreeMap<String, u64>,
    pub checked_deletions: u64,
    pub checked_expiries: u64,
    pub first_row_p99_ms: f64,
    pub commit_p99_ms: f64,
    /// The upper bound of the histogram bucket. `None` if no read reached a storage node.
    pub page_read_p99_ms: Option<f64>,
    pub page_reads: u64,
    pub latencies: BTreeMap<Step, LatencySummary>,
    /// Where the query nodes' requests spent their time, by kind.
    pub stages: BTreeMap<String, RequestStages>,
    /// The same for all requests of each query node, by its URL.
    pub query_nodes: BTreeMap<String, StageMeans>,
    pub server_cores: f64,
    pub generator_cores: f64,
    /// Everything on the machine, kernel threads and other programs included.
    pub machine_cores: f64,
    /// The sum of the nodes' peak resident sizes since they started.
    pub peak_memory_bytes: u64,
    /// The memory of the PostgreSQL instances at the end, which `peak_memory_bytes` leaves out.
    pub instance_memory_bytes: u64,
    pub roles: BTreeMap<&'static str, RoleReport>,
    pub maintenance: Option<MaintenanceCounts>,
    pub windows: Vec<WindowReport>,
}

#[derive(Debug, Serialize)]
pub struct RoleReport {
    pub cores: f64,
    pub peak_memory_bytes: u64,
    pub disk_bytes: u64,
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub per_job: Option<OperationCounts>,
}

#[derive(Debug, Serialize)]
pub struct WindowReport {
    pub rate: f64,
    pub start_unix_seconds: f64,
    pub seconds: f64,
    pub arrived_jobs: u64,
    /// Of `arrived_jobs`, whenever they failed. It includes `refused_jobs`.
    pub failed_jobs: u64,
    pub refused_jobs: u64,
    /// The failures that occurred during this window, whenever their jobs arrived.
    pub failures: u64,
    pub first_row_p99_ms: f64,
    pub commit_p99_ms: f64,
    pub page_read_p99_ms: Option<f64>,
    pub latencies: BTreeMap<Step, LatencySummary>,
    pub live_branches: usize,
    pub disk_bytes: u64,
}

impl Measurement {
    pub fn new(windows: &[Window], limits: LatencyLimits) -> Self {
        let (first, last) = (&windows[0], &windows[windows.len() - 1]);
        let (usage_at_start, usage_at_end) = (&first.usage_at_start, &last.usage_at_end);
        let statistics =
            Statistics::sum_statistics(windows.iter().map(|window| &window.statistics));
        let seconds: f64 = windows.iter().map(|window| window.phase.duration.as_secs_f64()).sum();
        // A backend that falls behind finishes the windows' jobs after the windows have ended.
        let busy_seconds =
            statistics.last_active_end.map_or(0.0, |end| (end - first.start).as_secs_f64());
        let jobs_per_second = statistics.verified_count as f64 / seconds.max(busy_seconds);

        let mut roles = BTreeMap::new();
        for ((role, end), start) in usage_at_end.roles.iter().zip(usage_at_start.roles.values()) {
            let report = RoleReport {
                cores: (end.cpu_seconds - start.cpu_seconds) / seconds,
                peak_memory_bytes: end.peak_resident_bytes,
                disk_bytes: end.disk_bytes,
                disk_read_bytes: end.disk_read_bytes - start.disk_read_bytes,
                disk_written_bytes: end.disk_written_bytes - start.disk_written_bytes,
                per_job: (end.operations.zip(start.operations))
                    .map(|(end, start)| end.compute_per_job(start, jobs_per_second * seconds)),
            };
            roles.insert(*role, report);
        }
        let server_cores = roles.values().fold(0.0, |sum, role| sum + role.cores);
        let page_reads = usage_at_end.page_reads.subtract_histogram(&usage_at_start.page_reads);
        let stages = usage_at_end.stages.subtract_counters(&usage_at_start.stages);
        let generator_cpu_seconds: f64 =
            windows.iter().map(|window| window.generator_cpu_seconds).sum();
        let memory_bytes: u64 = roles.values().map(|role| role.peak_memory_bytes).sum();
        let instance_memory_bytes = roles.get(INSTANCE_ROLE).map_or(0, |it| it.peak_memory_bytes);
        let mut measurement = Self {
            jobs_per_second,
            jobs_per_core_second: (server_cores > 0.0).then(|| jobs_per_second / server_cores),
            offered_rate: last.phase.rate,
            start_unix_seconds: get_unix_seconds(first.start_time),
            seconds,
            exceeded_limits: Vec::new(),
            arrived_jobs: statistics.arrival_count,
            verified_jobs: statistics.verified_count,
            failed_jobs: statistics.failure_count + statistics.refusal_count,
            refused_jobs: statistics.refusal_count,
            failure_messages: statistics.failures.counts_by_message.clone(),
            checked_deletions: statistics.checked_deletion_count,
            checked_expiries: statistics.checked_expiry_count,
            first_row_p99_ms: statistics.get_latency(Step::FirstRow).p99_ms,
            commit_p99_ms: statistics.get_latency(Step::Commit).p99_ms,
            page_read_p99_ms: page_reads.get_p99_bound_ms(),
            page_reads: page_reads.get_count(),
            latencies: statistics.list_latencies(),
            stages: stages.summarize_kinds(),
            query_nodes: stages.summarize_nodes(),
            server_cores,
            generator_cores: generator_cpu_seconds / seconds,
            machine_cores: windows.iter().map(|it| it.machine_cpu_seconds).sum::<f64>() / seconds,
            peak_memory_bytes: memory_bytes - instance_memory_bytes,
            instance_memory_bytes,
            roles,
            maintenance: (usage_at_end.maintenance.zip(usage_at_start.maintenance))
                .map(|(end, start)| end.subtract_counts(start)),
            windows: windows.iter().map(|window| WindowReport::new(window, &statistics)).collect(),
        };
        measurement.exceeded_limits = measurement.list_exceeded_limits(limits);
        measurement
    }

    fn list_exceeded_limits(&self, limits: LatencyLimits) -> Vec<String> {
        let latencies = [
            ("first row", self.first_row_p99_ms, limits.first_row_limit_ms),
            ("commit", self.commit_p99_ms, limits.latency_limit_ms),
            ("page read", self.page_read_p99_ms.unwrap_or(0.0), limits.latency_limit_ms),
        ];
        let mut exceeded_limits: Vec<_> = latencies
            .into_iter()
            .filter(|&(_, milliseconds, limit_ms)| milliseconds > limit_ms)
            .map(|(name, milliseconds, _)| format!("p99 {name} is {milliseconds:.1} ms"))
            .collect();
        if self.arrived_jobs == 0 {
            exceeded_limits.push("no job arrived".into());
        } else if self.failed_jobs as f64 > self.arrived_jobs as f64 * MAX_FAILURE_RATIO {
            exceeded_limits
                .push(format!("{} of {} jobs failed", self.failed_jobs, self.arrived_jobs));
        }
        exceeded_limits
    }

    /// Like [`Self::new`], but with the peak profile each window must keep the limits alone.
    pub fn from_profile(profile: Profile, windows: &[Window], limits: LatencyLimits) -> Self {
        let mut measurement = Self::new(windows, limits);
        let list_limits = |(index, window)| {
            let exceeded_limits = Self::new(window, limits).exceeded_limits;
            exceeded_limits.into_iter().map(move |limit| format!("window {index}: {limit}"))
        };
        if profile == Profile::Peak {
            measurement.exceeded_limits =
                windows.chunks(1).enumerate().flat_map(list_limits).collect();
        }
        measurement
    }

    /// Returns `None` if disk use is level.
    pub fn describe_disk_growth(&self) -> Option<String> {
        let (first_bytes, last_bytes) =
            (self.windows[0].disk_bytes, self.windows.last()?.disk_bytes);
        (last_bytes as f64 > first_bytes as f64 * MAX_DISK_GROWTH)
            .then(|| format!("disk use grew from {first_bytes} to {last_bytes} bytes"))
    }

    /// Returns the conditions that only a measurement can show to be unmet.
    pub fn list_unmet_conditions(&self) -> Vec<String> {
        let mut conditions = Vec::new();
        if self.peak_memory_bytes > MAX_MEMORY_BYTES {
            conditions.push("memory use exceeds 16 GiB".into());
        }
        let idle_tasks = self.maintenance.iter().flat_map(MaintenanceCounts::list_idle_tasks);
        conditions.extend(idle_tasks.map(|task| format!("no {task} ran in the measured windows")));
        conditions
    }
}

impl WindowReport {
    /// `totals` are the statistics of all windows.
    fn new(window: &Window, totals: &Statistics) -> Self {
        let statistics = window.statistics.lock();
        let (start_unix_seconds, seconds) =
            (get_unix_seconds(window.start_time), window.phase.duration.as_secs_f64());
        let period = start_unix_seconds as u64..(start_unix_seconds + seconds) as u64;
        let page_reads =
            window.usage_at_end.page_reads.subtract_histogram(&window.usage_at_start.page_reads);
        Self {
            rate: window.phase.rate,
            start_unix_seconds,
            seconds,
            arrived_jobs: statistics.arrival_count,
            failed_jobs: statistics.failure_count + statistics.refusal_count,
            refused_jobs: statistics.refusal_count,
            failures: totals.failures.count_in_period(period),
            page_read_p99_ms: page_reads.get_p99_bound_ms(),
            latencies: statistics.list_latencies(),
            first_row_p99_ms: statistics.get_latency(Step::FirstRow).p99_ms,
            commit_p99_ms: statistics.get_latency(Step::Commit).p99_ms,
            live_branches: window.live_job_count,
            disk_bytes: window.usage_at_end.roles.values().map(|usage| usage.disk_bytes).sum(),
        }
    }
}
