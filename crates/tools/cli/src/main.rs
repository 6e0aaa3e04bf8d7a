//! The `pagefork` binary. Exit status: 0 on success, 1 on failure, 2 on invalid arguments.

mod client_commands;
mod cluster_command;
mod diff_job;
mod health_server;
mod help;
mod local_client;
mod memory;
mod node_command;
mod node_operations;
mod node_options;
mod process;
mod rotate_secret_command;
mod thread_cache;
mod tls_options;
mod up_command;
mod upgrade_commands;

use std::{
    io::{self, Write},
    process::ExitCode,
};

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use pagefork_auth::redact_tokens;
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
  pagefork branch run acme -- npm test     Run a command on a fork, and delete the fork

Environment:
  PAGEFORK_URL, PAGEFORK_TOKEN             The query node and token of client commands
  PAGEFORK_LOG                             The log filter, such as debug or info,pagefork_log=debug
  PAGEFORK_LOG_FORMAT                      text, or json for one object per line";

const CLUSTER_EXAMPLES: &str = "\
Examples:
  pagefork cluster init --output-dir credentials
  pagefork cluster status --wait --safe-to-stop 10.0.0.1:7711
  pagefork cluster drain 10.0.0.4:7711 10.0.0.4:7712
  pagefork cluster remove 10.0.0.4:7711 10.0.0.4:7712
  pagefork cluster verify";

const COMPLETION_EXAMPLES: &str = "\
Examples:
  pagefork completions bash > ~/.local/share/bash-completion/completions/pagefork
  pagefork completions zsh > ~/.zfunc/_pagefork
  pagefork completions fish > ~/.config/fish/completions/pagefork.fish";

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
    /// Create or rotate the join secret, manage nodes, verify replicas, or finalize an upgrade.
    #[command(subcommand, after_help = CLUSTER_EXAMPLES)]
    Cluster(ClusterCommand),
    /// Run one node of a cluster.
    Node(Box<NodeOptions>),
    /// Run a benchmark, on a temporary cluster. branch-jobs and noisy-neighbor also take --url.
    #[command(subcommand)]
    Bench(BenchCommand),
    /// Run clients while nodes fail, and check every reply against the guarantees.
    FaultTest(FaultTestCommand),
    /// Print the completion script for a shell.
    #[command(after_help = COMPLETION_EXAMPLES)]
    Completions {
        /// The shell that loads the script.
        shell: clap_complete::Shell,
    },
}

fn create_command() -> clap::Command {
    help::complete_help(Arguments::command())
}

fn parse_arguments() -> Arguments {
    let result = create_command().try_get_matches();
    result.and_then(|matches| Arguments::from_arg_matches(&matches)).unwrap_or_else(|error| {
        let message = error.to_string();
        let redacted_message = redact_tokens(&message);
        if redacted_message == message {
            error.exit()
        }
        eprintln!("{redacted_message}hint: pass a token in PAGEFORK_TOKEN, not as an argument");
        std::process::exit(error.exit_code())
    })
}

fn main() -> ExitCode {
    if std::env::args_os().nth(1).is_some_and(|name| name == pagefork_postgres::SPAWNER_SUBCOMMAND)
    {
        return u8::from(pagefork_postgres::run_sandbox_spawner().is_err()).into();
    }
    run_command(parse_arguments().command).unwrap_or_else(|error| {
        eprintln!("error: {}", redact_tokens(&format!("{error:#}")));
        ExitCode::FAILURE
    })
}

fn run_command(command: Command) -> Result<ExitCode> {
    let node_options = if let Command::Node(options) = &command { Some(options) } else { None };
    process::initialize_logging(if node_options.is_some() { "info" } else { "warn" })?;
    // The user's program would inherit the limit, and `select` fails above descriptor 1,023.
    if !matches!(&command, Command::Client(command) if command.is_branch_run()) {
        process::raise_open_file_limit()?;
    }
    memory::delay_memory_release();
    let runtime = process::create_runtime(
        node_options.map(|options| options.get_runtime_thread_count()),
        node_options.is_some_and(|options| options.delay_wakeups),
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
            Command::Completions { shell } => {
                // clap_complete panics if its writer fails.
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut create_command(), "pagefork", &mut script);
                io::stdout().write_all(&script)?
            }
        }
        Ok(ExitCode::SUCCESS)
    });
    // A blocked read of standard input, or a long query, must not delay the exit.
    runtime.shutdown_background();
    result
}
