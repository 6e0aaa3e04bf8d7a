//! `pagefork cluster`: creates a cluster's credentials, shows and changes its nodes, and verifies its replicas.

use std::{
    io::{self, IsTerminal, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Result, ensure};
use pagefork_launcher::Credentials;

use crate::{
    client_commands::ClientOptions,
    node_operations::{DrainCommand, RemoveCommand, StatusCommand},
    rotate_secret_command::RotateSecretCommand,
    upgrade_commands::{finalize_upgrade, print_releases},
};

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Write a new cluster's join secret to a file. It contacts no node.
    Init {
        /// The directory of the file `join-secret`. It is created if it is missing.
        #[arg(long = "output-dir", value_name = "DIR", default_value = ".")]
        output_directory: PathBuf,
    },
    /// Show the nodes, the log partitions and the segments that lack a replica. Requires the admin token.
    Status(StatusCommand),
    /// Move the replicas of live or dead nodes to others, and wait until they hold none. Requires the
    /// admin token.
    Drain(DrainCommand),
    /// Remove drained nodes, or query nodes, from the cluster. Requires the admin token.
    Remove(RemoveCommand),
    /// Compare the replicas of every segment and check their checksums. Exits with 1 if one differs,
    /// is corrupt or is incomplete. Requires the admin token.
    Verify(ClientOptions),
    /// Show the cluster version, and the release that each node runs. Requires the admin token.
    Releases(ClientOptions),
    /// End a rolling upgrade. The previous release cannot run afterwards. Requires the admin token.
    Finalize(ClientOptions),
    /// Replace the join secret while the cluster serves. It changes the secret file twice, and each
    /// time waits until you have copied the file to every node.
    RotateSecret(RotateSecretCommand),
}

impl ClusterCommand {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Init { output_directory } => initialize_cluster(&output_directory),
            Self::Status(command) => command.run().await,
            Self::Drain(command) => command.run().await,
            Self::Remove(command) => command.run().await,
            Self::Verify(options) => verify_replicas(options).await,
            Self::Releases(options) => print_releases(options).await,
            Self::Finalize(options) => finalize_upgrade(options).await,
            Self::RotateSecret(command) => command.run().await,
        }
    }
}

fn initialize_cluster(output_directory: &Path) -> Result<ExitCode> {
    let secret_path = Credentials::get_join_secret_path(output_directory);
    ensure!(
        !secret_path.try_exists()?,
        "{} already exists, and a cluster cannot run without its secret; pass another --output-dir",
        secret_path.display()
    );
    let credentials = Credentials::open_or_create(output_directory)?;
    writeln!(
        io::stdout(),
        "Wrote the join secret to {0}. Pass it to every `pagefork node` as --secret-file.\n\
         Once the controllers run, this command prints the admin token:\n  \
         pagefork key recover --secret-file {0} --join CONTROLLER_ADDRESS",
        credentials.join_secret_path.display()
    )?;
    Ok(ExitCode::SUCCESS)
}

async fn verify_replicas(options: ClientOptions) -> Result<ExitCode> {
    let result = options.run_command(async |client, output| {
        let result = client.verify_cluster(|total| {
            if total.next_cursor.is_some() && io::stderr().is_terminal() {
                let _ = write!(io::stderr(), "{} segments so far\r", total.segment_count);
            }
        });
        let result = result.await?;
        if !output.is_json && !result.problems.is_empty() {
            let fields = ["kind", "tenant_id", "segment_index", "node_id", "message"];
            output.print_list(&result.problems, &fields)?;
        }
        let summary = format!(
            "Checked {} segments, and compared their replicas at {} positions.",
            result.segment_count, result.compared_position_count
        );
        output.print_message(&result, &summary)?;
        ensure!(result.problems.is_empty(), "{} replicas have a problem", result.problems.len());
        Ok(())
    });
    result.await
}
