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
use crate::usage::{PageReadHistogram, UsageSample};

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
