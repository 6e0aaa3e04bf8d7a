//! Benchmarks and the demo.
//!
//! Invariants: a benchmark checks every answer, and fails after a wrong one. It prints progress on
//! stderr and one line of JSON on stdout. It leaves no process or file behind, also when interrupted.

mod branch_jobs;
mod closed_loop;
mod data_error;
mod demo;
mod harness;
mod hot_branch;
mod latency;
mod noisy_neighbor;
mod operation_counts;
mod page_level;
mod page_request;
mod postgres;
mod process_tree;
mod random;
mod sql;
mod stage_counters;
mod storage_admin;
mod targets;
mod temporary_cluster;
mod test_suite;
mod transfer;
mod usage;

use anyhow::Result;

use crate::{
    branch_jobs::{
        BranchJobsOptions,
        failover::{FailoverOptions, run_failover},
        merge::{MergeOptions, print_merged_report},
        overload::{OverloadOptions, run_overload},
        production::{ProductionOptions, run_production},
        run_branch_jobs,
    },
    harness::{print_json_line, run_and_print, run_benchmark},
    hot_branch::{HotBranchOptions, run_hot_branch},
    noisy_neighbor::{NoisyNeighborOptions, run_noisy_neighbor},
    page_level::{
        backup::{BackupOptions, run_backup},
        churn::{ChurnOptions, run_churn},
        deleted_branches::{DeletedBranchesOptions, run_deleted_branches},
        depth::{DepthOptions, run_depth},
        fork::{ForkOptions, run_fork},
        page_reads::{PageReadsOptions, run_page_reads},
        restart::{RestartOptions, run_restart},
    },
    sql::{SqlOptions, pgbench::run_pgbench, run_sql},
    test_suite::{TestSuiteOptions, run_test_suites},
    transfer::{TransferOptions, run_transfer},
};
pub use demo::DemoCommand;

/// The subcommands of `pagefork bench`.
#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Run the main job: fork, read, migrate, commit, wait, read again, delete.
    BranchJobs(Box<BranchJobsOptions>),
    /// Combine the reports of `branch-jobs --shard` into one.
    Merge(MergeOptions),
    /// Run the peak profile on 40,000 tenants of both engines, beside a database of 200 GB and a load of 50 GB.
    Production(ProductionOptions),
    /// Run the main job at multiples of the cluster's capacity.
    Overload(Box<OverloadOptions>),
    /// Commit to one branch from many clients, through one and several query nodes.
    HotBranch(HotBranchOptions),
    /// Create and delete branches, and measure the cost of an idle one.
    Fork(ForkOptions),
    /// Fork, write and delete millions of branches without a TTL, and measure the memory that they keep.
    DeletedBranches(DeletedBranchesOptions),
    /// Read pages through deep, wide and long ancestries.
    Depth(DepthOptions),
    /// Measure page reads per core-second of the storage nodes.
    PageReads(PageReadsOptions),
    /// Measure disk use during a week of branching and overwriting, with time compressed.
    Churn(ChurnOptions),
    /// Measure the latency of quiet tenants beside tenants that exceed their quotas.
    NoisyNeighbor(Box<NoisyNeighborOptions>),
    /// Run the main job while one node at a time is killed, paused or lost.
    Failover(Box<FailoverOptions>),
    /// Time and verify a first backup, an incremental one, and a restore into a new cluster.
    Backup(BackupOptions),
    /// Measure the time until a cluster with very many tenants and branches serves again.
    Restart(RestartOptions),
    /// Load, scan, read and commit, beside the same engine on a local disk.
    Sql(Box<SqlOptions>),
    /// Run the test suites of Django and SQLAlchemy on forks, beside a local PostgreSQL server.
    TestSuite(Box<TestSuiteOptions>),
    /// Time and verify the import and the export of a SQLite file.
    Transfer(TransferOptions),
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
            Self::Production(options) => {
                let generator = options.generator.clone();
                let run = |interrupt| run_production(options, interrupt);
                let report = run_benchmark(&generator, run).await?;
                print_json_line(&report)?;
                report.check_answers()
            }
            Self::Merge(options) => print_merged_report(&options),
            Self::NoisyNeighbor(options) => {
                let generator = options.generator.clone();
                let run = |interrupt| run_noisy_neighbor(*options, interrupt);
                print_json_line(&run_benchmark(&generator, run).await?)
            }
            Self::Overload(options) => {
                run_and_print(options.generator.clone(), run_overload(*options)).await
            }
            Self::HotBranch(options) => {
                run_and_print(options.generator.clone(), run_hot_branch(options)).await
            }
            Self::Fork(options) => {
                run_and_print(options.generator.clone(), run_fork(options)).await
            }
            Self::DeletedBranches(options) => {
                run_and_print(options.generator.clone(), run_deleted_branches(options)).await
            }
            Self::Depth(options) => {
                run_and_print(options.generator.clone(), run_depth(options)).await
            }
            Self::PageReads(options) => {
                run_and_print(options.generator.clone(), run_page_reads(options)).await
            }
            Self::Failover(options) => {
                run_and_print(options.generator.clone(), run_failover(*options)).await
            }
            Self::Backup(options) => {
                run_and_print(options.generator.clone(), run_backup(options)).await
            }
            Self::Restart(options) => {
                run_and_print(options.generator.clone(), run_restart(options)).await
            }
            Self::Sql(options) if options.engine == pagefork_sdk::Engine::Postgres => {
                let generator = options.generator.clone();
                print_json_line(&run_benchmark(&generator, |it| run_pgbench(*options, it)).await?)
            }
            Self::Sql(options) => run_and_print(options.generator.clone(), run_sql(*options)).await,
            Self::TestSuite(options) => {
                run_and_print(options.generator.clone(), run_test_suites(*options)).await
            }
            Self::Transfer(options) => {
                run_and_print(options.generator.clone(), run_transfer(options)).await
            }
            Self::Churn(options) => {
                run_and_print(options.generator.clone(), run_churn(options)).await
            }
        }
    }
}
