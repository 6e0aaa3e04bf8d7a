//! `pagefork branch upgrade`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use pagefork_postgres_transfer::{BranchUpgrade, Progress};
use pagefork_sdk::{ApiClient, Branch};

use super::{
    confirmation::{Consequence, create_removal_precondition},
    live_import::{DEFAULT_JOB_COUNT, format_lag},
    output::{Output, escape_text},
};

#[derive(Args)]
pub struct UpgradeCommand {
    tenant: String,
    branch: String,
    /// The new major version. Every query node needs it.
    #[arg(long, value_name = "N")]
    postgres_version: u8,
    /// The number of sessions that copy, index or compare at once.
    #[arg(long, default_value_t = DEFAULT_JOB_COUNT, value_parser = clap::value_parser!(u16).range(1..=32))]
    jobs: u16,
}

impl UpgradeCommand {
    pub async fn run(self, client: &ApiClient, output: &Output) -> Result<Branch> {
        let Self { tenant, branch: name, postgres_version, jobs } = &self;
        let branch = &client.get_branch(tenant, name).await?;
        let version =
            branch.postgres_version.context("only a PostgreSQL branch can be upgraded")?;
        if version == *postgres_version {
            eprintln!("The branch already has PostgreSQL {version}.");
            return Ok(branch.clone());
        }
        ensure!(
            version < *postgres_version,
            "--postgres-version={postgres_version} must exceed the branch's version {version}"
        );
        ensure!(!branch.pinned, "a pinned branch cannot be upgraded");
        let precondition = create_removal_precondition(client, tenant, branch, false).await;
        let action = format!(
            "Upgrade branch {name} of tenant {tenant} from PostgreSQL {version} to {postgres_version}, \
             and end its sessions"
        );
        // The replaced data of a throwaway stays restorable until the branch expires.
        let is_permanent = !precondition.restorable && !branch.is_throwaway();
        output.confirm_action(&action, Consequence::of_deletion(is_permanent))?;
        let upgrade = BranchUpgrade {
            api_client: client,
            tenant,
            branch,
            precondition,
            postgres_version: *postgres_version,
            job_count: (*jobs).into(),
            report_progress: &|progress| match progress {
                Progress::Message(message) => eprintln!("{}", escape_text(message)),
                Progress::Lag(lag) => eprintln!("{}", format_lag(&lag)),
            },
        };
        upgrade.run_upgrade().await.with_context(|| format!("cannot upgrade branch {name:?}"))
    }
}
