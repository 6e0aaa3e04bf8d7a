//! Benchmarks and the demo.

/// The subcommands of `pagefork bench`.
#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Run the branch job: fork, read, migrate, commit, wait, read again, delete.
    BranchJobs,
}

impl BenchCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        anyhow::bail!("the benchmarks are not implemented yet")
    }
}

/// The arguments of `pagefork demo`.
#[derive(Debug, clap::Args)]
pub struct DemoCommand {}

impl DemoCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        anyhow::bail!("the demo is not implemented yet")
    }
}
