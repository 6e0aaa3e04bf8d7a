//! `pagefork cluster`: creates a cluster's credentials, and shows its nodes.

use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Result, ensure};
use pagefork_launcher::Credentials;

use crate::client_commands::ClientOptions;

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Write a new cluster's join secret and admin token to files. It contacts no node.
    Init {
        /// The directory of the two files. It is created if it is missing.
        #[arg(long = "output-dir", value_name = "DIR", default_value = ".")]
        output_directory: PathBuf,
    },
    /// Show the nodes and log partitions. Requires the admin token.
    Status(ClientOptions),
}

impl ClusterCommand {
    pub async fn run(self) -> Result<ExitCode> {
        match self {
            Self::Init { output_directory } => initialize_cluster(&output_directory),
            Self::Status(options) => print_status(options).await,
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
        "Wrote the join secret to {}. Pass it to every `pagefork node` as --secret-file.\n\
         Wrote the admin token to {}. Client commands read it from PAGEFORK_TOKEN.",
        credentials.join_secret_path.display(),
        credentials.admin_token_path.display()
    )?;
    Ok(ExitCode::SUCCESS)
}

async fn print_status(options: ClientOptions) -> Result<ExitCode> {
    let result = options.run_command(async |client, output| {
        let status = client.get_cluster_status().await?;
        if output.is_json {
            return Ok(output.print_json(&status)?);
        }
        output.print_list(
            &status.nodes,
            &["id", "role", "state", "address", "failure_domain", "url"],
        )?;
        writeln!(output.writer, "\nLog partitions, with the preferred leader first:")?;
        output.print_list(&status.partitions, &["id", "replicas"])?;
        Ok(writeln!(output.writer, "\nReplicas of each segment: {}", status.storage_replica_count)?)
    });
    result.await
}
