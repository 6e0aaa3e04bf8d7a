//! `pagefork cluster releases` and `finalize`.

use std::process::ExitCode;

use anyhow::Result;

use crate::client_commands::{ClientOptions, confirmation::Consequence};

pub async fn print_releases(options: ClientOptions) -> Result<ExitCode> {
    let result = options.run_command(async |client, output| {
        let releases = client.list_releases().await?;
        if !output.is_json {
            let fields = ["id", "role", "address", "release", "max_cluster_version"];
            output.print_list(&releases.nodes, &fields)?;
        }
        Ok(output.print_message(&releases, &describe_version(releases.cluster_version))?)
    });
    result.await
}

pub async fn finalize_upgrade(options: ClientOptions) -> Result<ExitCode> {
    let result = options.run_command(async |client, output| {
        output.confirm_action("Finalize the upgrade", Consequence::Permanent)?;
        let upgrade = client.finalize_upgrade().await?;
        Ok(output.print_message(&upgrade, &describe_version(upgrade.cluster_version))?)
    });
    result.await
}

fn describe_version(cluster_version: u32) -> String {
    format!("The cluster has version {cluster_version}.")
}
