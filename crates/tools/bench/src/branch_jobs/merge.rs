//! `pagefork bench merge`: combines the reports of a run's shards, and applies the limits to the sums.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{
    load_generator::Phase,
    options::{LatencyLimits, Profile},
    report::{Measurement, Trial},
    shard_samples::{ShardSamples, restore_windows},
    shards::Shard,
};
use crate::harness::print_json_line;

/// The shards' measured times must coincide except for this share, or their rates would not add up.
const MAX_START_SKEW_SHARE: f64 = 0.05;

/// The fields of a [`super::Report`] that are equal in all shards.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct RunParameters {
    benchmark: String,
    engine: String,
    profile: Profile,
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
    let measure_period = |period| {
        Measurement::from_profile(parameters.profile, &restore_windows(period), parameters.limits)
    };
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
