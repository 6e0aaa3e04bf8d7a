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
        let message = format!("The cluster has version {}.", releases.cluster_version);
        Ok(output.print_message(&releases, &message)?)
    });
    result.await
}

pub async fn finalize_upgrade(options: ClientOptions) -> Result<ExitCode> {
    let result = options.run_command(async |client, output| {
        output.confirm_action("Finalize the upgrade", Consequence::Permanent)?;
        let previous_version = client.list_releases().await?.cluster_version;
        let upgrade = client.finalize_upgrade().await?;
        let adverb = if upgrade.cluster_version == previous_version { "already" } else { "now" };
        let message = format!("The cluster {adverb} has version {}.", upgrade.cluster_version);
        Ok(output.print_message(&upgrade, &message)?)
    });
    result.await
}
