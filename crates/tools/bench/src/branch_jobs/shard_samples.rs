//! The histograms and counts that a shard's report carries to `bench merge`.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{
    load_generator::{Phase, Window},
    shards::Shard,
    statistics::Statistics,
};
use crate::{
    stage_counters::StageCounters,
    usage::{PageReadHistogram, UsageSample},
};

#[derive(Debug, Serialize, Deserialize)]
pub struct ShardSamples {
    pub shard: Shard,
    /// The windows of each trial, and last those of the measurement.
    pub periods: Vec<Vec<WindowSamples>>,
}

/// A [`Window`] of a cluster at `--url`, without its instants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WindowSamples {
    pub phase: Phase,
    pub start_time: SystemTime,
    /// Until its last job had reached its lifetime.
    busy_duration: Duration,
    statistics: Statistics,
    /// Of the whole cluster.
    page_reads: PageReadHistogram,
    /// Like `page_reads`, it covers the whole cluster.
    stages: StageCounters,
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
            stages: window.usage_at_end.stages.subtract_counters(&window.usage_at_start.stages),
            generator_cpu_seconds: window.generator_cpu_seconds,
            machine_cpu_seconds: window.machine_cpu_seconds,
            live_job_count: window.live_job_count,
        }
    }

    pub fn add_shard(&mut self, other: &Self) {
        self.busy_duration = self.busy_duration.max(other.busy_duration);
        self.statistics.add_statistics(&other.statistics);
        self.generator_cpu_seconds += other.generator_cpu_seconds;
        self.machine_cpu_seconds += other.machine_cpu_seconds;
        self.live_job_count += other.live_job_count;
    }
}

/// Converts consecutive windows.
pub fn restore_windows(period: Vec<WindowSamples>) -> Vec<Window> {
    let (mut end, mut usage) = (Instant::now(), UsageSample::default());
    let restore_window = |mut samples: WindowSamples| {
        let (start, usage_at_start) = (end, usage.clone());
        usage.page_reads.add_histogram(samples.page_reads);
        usage.stages.add_counters(&samples.stages, 1.0);
        end += samples.phase.duration;
        samples.statistics.last_active_end = Some(start + samples.busy_duration);
        Window {
            phase: samples.phase,
            start,
            start_time: samples.start_time,
            statistics: Arc::new(samples.statistics.into()),
            usage_at_start,
            usage_at_end: usage.clone(),
            generator_cpu_seconds: samples.generator_cpu_seconds,
            machine_cpu_seconds: samples.machine_cpu_seconds,
            live_job_count: samples.live_job_count,
        }
    };
    period.into_iter().map(restore_window).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accumulate_the_page_reads_of_consecutive_windows() {
        let create_samples = |read_count| WindowSamples {
            phase: Phase { rate: 1.0, duration: Duration::from_secs(1) },
            start_time: SystemTime::UNIX_EPOCH,
            busy_duration: Duration::ZERO,
            statistics: Statistics::default(),
            page_reads: serde_json::from_str(&format!(r#"{{"1000":{read_count}}}"#)).unwrap(),
            stages: StageCounters::default(),
            generator_cpu_seconds: 0.0,
            machine_cpu_seconds: 0.0,
            live_job_count: 0,
        };
        let windows = restore_windows([3, 4].map(create_samples).into());
        let get_counts =
            |it: Window| [it.usage_at_start, it.usage_at_end].map(|it| it.page_reads.get_count());
        assert_eq!(Vec::from_iter(windows.into_iter().map(get_counts)), [[0, 3], [3, 7]]);
    }
}
