//! `pagefork branch run`: runs a command on a fork that lives exactly as long.
//!
//! Invariant: the fork has a TTL from its creation on, so it expires if this process is killed.

use std::{ffi::OsString, process::ExitCode};

use anyhow::Result;
use pagefork_sdk::{ApiClient, Branch, CreateBranchRequest, Precondition};
use tokio::time::Instant;

use super::{
    branch_setup::{SetupOptions, SetupOutcome},
    duration::parse_seconds,
    fork_runner::{ForkRunner, send_with_retries},
};

/// With more failed setups of other runs, waiting for each in turn would take longer than running it.
const MAX_FAILED_SETUP_COUNT: usize = 2;

#[derive(clap::Args)]
pub struct RunCommand {
    #[command(flatten)]
    options: SetupOptions,
    /// How long the fork survives if this process is killed.
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds, default_value = "5m")]
    ttl: u64,
    /// If the command fails, keep the fork for this long, such as 2h.
    #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
    keep_on_failure: Option<u64>,
    /// Keep the fork on one query node, which answers without asking the log.
    #[arg(long)]
    pinned: bool,
    /// The program and its arguments. No shell interprets them.
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

impl RunCommand {
    pub async fn run(self, client: &ApiClient) -> Result<ExitCode> {
        let SetupOptions { tenant, parent, position, .. } = &self.options;
        loop {
            let mut request = CreateBranchRequest {
                ttl_seconds: Some(self.ttl),
                pinned: self.pinned,
                ..CreateBranchRequest::default()
            };
            let (mut fork_client, mut has_shared_setup) = (client.clone(), false);
            match self.options.prepare_setup(client, MAX_FAILED_SETUP_COUNT).await? {
                SetupOutcome::Failed(code) => return Ok(code),
                SetupOutcome::Ready(result) => {
                    fork_client = client.with_precondition(&Precondition {
                        tenant_id: Some(result.tenant_id),
                        ..Precondition::default()
                    });
                    (request.parent, has_shared_setup) = (Some(result.name), true);
                }
                SetupOutcome::NotShared => {
                    (request.parent, request.lsn, request.timestamp) =
                        (parent.clone(), position.lsn, position.timestamp);
                }
            }
            let fork_time = Instant::now();
            let create_fork = async |it: &ApiClient| it.create_branch(tenant, &request).await;
            match send_with_retries(&fork_client, create_fork).await {
                // The setup's result has just expired.
                Err(error) if has_shared_setup && error.get_code() == Some("branch_not_found") => {}
                fork => return self.run_on_fork(client, &fork?, fork_time, has_shared_setup).await,
            }
        }
    }

    async fn run_on_fork(
        &self,
        client: &ApiClient,
        fork: &Branch,
        fork_time: Instant,
        has_shared_setup: bool,
    ) -> Result<ExitCode> {
        let runner = ForkRunner::new(client, &self.options.tenant, fork);
        let run_commands = async {
            let setup_code = match has_shared_setup {
                true => ExitCode::SUCCESS,
                false => self.options.run_setup(&runner).await?,
            };
            if setup_code != ExitCode::SUCCESS {
                return Ok(setup_code);
            }
            runner.run_command(&self.command, self.options.get_database().as_deref()).await
        };
        let result = runner.renew_during(self.ttl, fork_time, run_commands).await;
        match (self.keep_on_failure, &result) {
            (Some(seconds @ 1..), Ok(code)) if *code != ExitCode::SUCCESS => {
                runner.keep_fork(seconds).await
            }
            _ => runner.delete_fork().await,
        }
        result
    }
}
