//! The `pagefork` binary. Exit status: 0 on success, 1 on failure, 2 on invalid arguments.

mod client_commands;
mod cluster_command;
mod memory;
mod node_command;
mod node_operations;
mod node_options;
mod process;
mod tls_options;
mod up_command;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use pagefork_bench::{BenchCommand, DemoCommand};
use pagefork_fault_test::FaultTestCommand;

use crate::{
    client_commands::ClientCommand, cluster_command::ClusterCommand, node_options::NodeOptions,
    up_command::UpCommand,
};

const EXAMPLES: &str = "\
Examples:
  pagefork demo                            Run verified branch jobs on a temporary cluster
  pagefork up                              Run a local cluster, and print how to connect
  pagefork tenant create acme              Create a database with the branch main
  pagefork sql acme main 'SELECT 1'        Run SQL on a branch
  pagefork branch create acme feature      Fork main as the branch feature

Environment:
  PAGEFORK_URL, PAGEFORK_TOKEN             The query node and token of client commands
  PAGEFORK_LOG                             The log filter, such as debug or info,pagefork_log=debug";

/// Shared storage for many databases, with instant writable branches.
#[derive(Parser)]
#[command(name = "pagefork", version, after_help = EXAMPLES)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a temporary local cluster, run verified branch jobs, print the result and clean up.
    Demo(DemoCommand),
    /// Run a local cluster in the foreground, one process per node.
    Up(UpCommand),
    #[command(flatten)]
    Client(ClientCommand),
    /// Create a cluster's credentials, show its nodes, or verify its replicas.
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Run one node of a cluster.
    Node(Box<NodeOptions>),
    /// Run a benchmark, on a temporary cluster or against --url.
    #[command(subcommand)]
    Bench(BenchCommand),
    /// Run clients while nodes fail, and check every reply against the guarantees.
    FaultTest(FaultTestCommand),
}

fn main() -> ExitCode {
    if std::env::args_os().nth(1).is_some_and(|name| name == pagefork_postgres::SPAWNER_SUBCOMMAND)
    {
        return u8::from(pagefork_postgres::run_sandbox_spawner().is_err()).into();
    }
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run_command(command: Command) -> Result<ExitCode> {
    let node_options = if let Command::Node(options) = &command { Some(options) } else { None };
    process::initialize_logging(if node_options.is_some() { "info" } else { "warn" })?;
    process::raise_open_file_limit()?;
    memory::delay_memory_release();
    let runtime = process::create_runtime(
        node_options.and_then(|options| options.get_worker_thread_count()),
    )?;
    let result = runtime.block_on(async {
        match command {
            Command::Demo(command) => command.run().await?,
            Command::Up(command) => command.run().await?,
            Command::Client(command) => return command.run().await,
            Command::Cluster(command) => return command.run().await,
            Command::Node(options) => node_command::run_node(*options).await?,
            Command::Bench(command) => command.run().await?,
            Command::FaultTest(command) => return command.run().await,
        }
        Ok(ExitCode::SUCCESS)
    });
    // A blocked read of standard input, or a long query, must not delay the exit.
    runtime.shutdown_background();
    result
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn validate_argument_definitions() {
        super::Arguments::command().debug_assert();
    }
}
