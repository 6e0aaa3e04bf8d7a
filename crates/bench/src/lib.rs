//! Benchmarks and the demo.
//!
//! Invariants: a benchmark checks every answer, and fails after a wrong one. It prints progress on
//! stderr and one line of JSON on stdout. It leaves no process or file behind, also when interrupted.

mod branch_jobs;
mod demo;
mod harness;
mod latency;
mod random;
mod temporary_cluster;
mod usage;

use anyhow::Result;

use crate::{
    branch_jobs::{BranchJobsOptions, run_branch_jobs},
    harness::{print_json_line, run_benchmark},
};
pub use demo::DemoCommand;

/// The subcommands of `pagefork bench`.
#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Run the main job: fork, read, migrate, commit, wait, read again, delete.
    BranchJobs(Box<BranchJobsOptions>),
}

impl BenchCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::BranchJobs(options) => {
                let generator = options.generator.clone();
                let report =
                    run_benchmark(&generator, |interrupt| run_branch_jobs(*options, interrupt))
                        .await?;
                print_json_line(&report)?;
                report.check_answers()
            }
        }
    }
}
