//! `pagefork demo`: the branch job at a small scale, with a result for people to read.

use anyhow::{Result, ensure};
use clap::Parser;
use pagefork_sdk::Engine;

use crate::{
    branch_jobs::{BranchJobsOptions, Report, Step, run_branch_jobs},
    harness::{print_json_line, run_benchmark},
};

/// Small enough for two cores and about 20 seconds. Forks live for 0.7 s at the median.
const SQLITE_ARGUMENTS: &str = "branch-jobs --tenants 8 --data-megabytes 40 --rate 40 \
    --warm-up 1 --duration 8 --lifetime-scale 0.07 --retention-seconds 8";

/// Each fork starts an instance, so there are fewer jobs, and each lives for longer.
const POSTGRES_ARGUMENTS: &str = "branch-jobs --engine postgres --tenants 2 --data-megabytes 20 \
    --depth 10 --rate 4 --warm-up 1 --duration 8 --lifetime-scale 0.1 --retention-seconds 8";

/// The arguments of `pagefork demo`.
#[derive(Debug, clap::Args)]
pub struct DemoCommand {
    /// sqlite or postgres.
    #[arg(long, default_value = "sqlite")]
    engine: Engine,
    /// Print the result as one line of JSON.
    #[arg(long)]
    json: bool,
}

impl DemoCommand {
    pub async fn run(self) -> Result<()> {
        let arguments = match self.engine {
            Engine::Sqlite => SQLITE_ARGUMENTS,
            Engine::Postgres => POSTGRES_ARGUMENTS,
        };
        let options = BranchJobsOptions::parse_from(arguments.split_whitespace());
        let generator = options.generator.clone();
        let report =
            run_benchmark(&generator, |interrupt| run_branch_jobs(options, interrupt)).await?;
        if self.json {
            print_json_line(&report)?;
        } else {
            print_summary(&report);
        }
        report.check_answers()?;
        ensure!(report.measurement.verified_jobs > 0, "no job succeeded");
        Ok(())
    }
}

fn print_summary(report: &Report) {
    let measurement = &report.measurement;
    println!(
        "\nEach job forked a database up to {} levels deep, read it, committed to it, read its own\n\
         writes through another query node, and deleted it. Every answer was checked against a model.\n",
        report.depth
    );
    println!("{:<26}{} ({} MB)", "Tenants", report.tenants, report.data_bytes / 1_000_000);
    println!(
        "{:<26}{} of {} in {:.0} s",
        "Verified jobs", measurement.verified_jobs, measurement.arrived_jobs, measurement.seconds
    );
    println!("{:<26}{}", "Wrong answers", report.wrong_answers);
    println!("\n{:<26}{:>8}{:>10}{:>10}", "Latency", "count", "p50 ms", "p99 ms");
    let steps = [
        ("Arrival to first row", Step::FirstRow),
        ("Fork", Step::Fork),
        ("Connect", Step::Connect),
        ("Migration", Step::Migration),
        ("Read", Step::Read),
        ("Commit", Step::Commit),
        ("Delete", Step::Delete),
    ];
    for (name, step) in steps {
        let Some(latency) = measurement.latencies.get(&step) else { continue };
        println!("{name:<26}{:>8}{:>10.2}{:>10.2}", latency.count, latency.p50_ms, latency.p99_ms);
    }
    println!(
        "\nThe demo runs at a fixed, low rate, and has removed its cluster. `pagefork up` starts one\n\
         to keep, and `pagefork bench branch-jobs{}` finds the highest rate.",
        if report.engine == Engine::Postgres { " --engine postgres" } else { "" }
    );
}
