//! `--setup-key` and `pagefork branch setup`: runs a command once on a branch that many runs then fork.
//!
//! Invariant: a setup is completed only if its command has succeeded, and no signal has interrupted this process.

use std::{collections::BTreeSet, process::ExitCode, time::Duration};

use anyhow::{Context, Result};
use clap::builder::NonEmptyStringValueParser;
use pagefork_sdk::{ApiClient, Branch, Precondition, SetupRequest, SetupState};
use tokio::time::{self, Instant};

use super::{
    duration::parse_seconds,
    fork_runner::{ForkRunner, get_interruption_code, inherit_database, send_with_retries},
    position::PositionOptions,
};

/// The longest time for which a killed setup delays the other runs.
const CLAIM_TTL_SECONDS: u64 = 45;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A waiting run learns of the result after at most this fraction of its wait.
const POLL_INTERVAL_DIVISOR: u32 = 10;

#[derive(clap::Args)]
pub struct SetupOptions {
    pub tenant: String,
    /// The branch to fork [default: the fork of the enclosing `branch run`, or main].
    #[arg(long, value_name = "BRANCH")]
    pub parent: Option<String>,
    #[command(flatten)]
    pub position: PositionOptions,
    /// The PostgreSQL database in DATABASE_URL [default: that of the enclosing `branch run`, or the tenant's].
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    database: Option<String>,
    /// Runs with the same token, parent and key share one result of --setup. Use a hash of the migrations.
    #[arg(long, value_name = "KEY", requires = "setup", value_parser = NonEmptyStringValueParser::new())]
    setup_key: Option<String>,
    /// A shell command that prepares the data, such as a migration.
    #[arg(long, value_name = "COMMAND", requires = "setup_key", value_parser = NonEmptyStringValueParser::new())]
    setup: Option<String>,
    /// How long a new result of --setup is used [default: 1h].
    #[arg(long, value_name = "DURATION", requires = "setup_key", value_parser = parse_seconds)]
    setup_ttl: Option<u64>,
}

pub enum SetupOutcome {
    Ready(Box<Branch>),
    Failed(ExitCode),
    /// There is no setup, or the caller must run it on its own fork.
    NotShared,
}

impl SetupOptions {
    /// Prints the name of the branch that holds the result.
    pub async fn run(self, client: &ApiClient) -> Result<ExitCode> {
        match self.prepare_setup(client, usize::MAX).await? {
            SetupOutcome::Ready(result) => println!("{}", result.name),
            SetupOutcome::Failed(code) => return Ok(code),
            SetupOutcome::NotShared => unreachable!("the command requires --setup-key"),
        }
        Ok(ExitCode::SUCCESS)
    }

    pub fn get_database(&self) -> Option<String> {
        inherit_database(&self.tenant, self.database.clone())
    }

    /// Waits for the result, and runs the setup if no other process does.
    pub async fn prepare_setup(
        &self,
        client: &ApiClient,
        max_failed_count: usize,
    ) -> Result<SetupOutcome> {
        let Some(key) = &self.setup_key else { return Ok(SetupOutcome::NotShared) };
        let request = SetupRequest {
            // The command prepares only one database. An argument cannot contain a NUL.
            key: self.get_database().map_or(key.clone(), |name| format!("{key}\0{name}")),
            parent: self.parent.clone(),
            lsn: self.position.lsn,
            timestamp: self.position.timestamp,
            ttl_seconds: Some(CLAIM_TTL_SECONDS),
        };
        let (start_time, mut other_claim_ids) = (Instant::now(), BTreeSet::new());
        loop {
            if let Some(code) = get_interruption_code() {
                return Ok(SetupOutcome::Failed(code));
            }
            let claim_time = Instant::now();
            let claim_setup = async |it: &ApiClient| it.claim_setup(&self.tenant, &request).await;
            let setup = send_with_retries(client, claim_setup).await?;
            match setup.state {
                SetupState::Ready => return Ok(SetupOutcome::Ready(setup.branch.into())),
                SetupState::Claimed => {
                    return self
                        .run_claimed_setup(client, request, &setup.branch, claim_time)
                        .await;
                }
                SetupState::Running if other_claim_ids.is_empty() => {
                    eprintln!("note: waiting for another run of the setup with key {key:?}");
                }
                SetupState::Running => {}
            }
            other_claim_ids.insert(setup.branch.id);
            if other_claim_ids.len() > max_failed_count {
                return Ok(SetupOutcome::NotShared);
            }
            let interval = start_time.elapsed() / POLL_INTERVAL_DIVISOR;
            time::sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
        }
    }

    async fn run_claimed_setup(
        &self,
        client: &ApiClient,
        request: SetupRequest,
        claim: &Branch,
        claim_time: Instant,
    ) -> Result<SetupOutcome> {
        let runner = ForkRunner::new(client, &self.tenant, claim);
        let run_and_complete = async {
            let code = self.run_setup(&runner).await?;
            if code != ExitCode::SUCCESS {
                return Ok(SetupOutcome::Failed(code));
            }
            let client = client.with_precondition(&Precondition {
                tenant_id: Some(claim.tenant_id),
                source_timeline_id: Some(claim.timeline_id),
                ..Precondition::default()
            });
            let request = SetupRequest { ttl_seconds: self.setup_ttl, ..request };
            let complete_setup =
                async |it: &ApiClient| it.complete_setup(&self.tenant, &request).await;
            let setup = (send_with_retries(&client, complete_setup).await)
                .context("cannot store the setup's result; its branch may have expired, or its parent was reset")?;
            Ok(SetupOutcome::Ready(setup.branch.into()))
        };
        let outcome = runner.renew_during(CLAIM_TTL_SECONDS, claim_time, run_and_complete).await;
        runner.delete_fork().await;
        outcome
    }

    /// Succeeds at once without `--setup`.
    pub async fn run_setup(&self, runner: &ForkRunner<'_>) -> Result<ExitCode> {
        let Some(command) = &self.setup else { return Ok(ExitCode::SUCCESS) };
        // The setup runs only sometimes, so it must neither consume the run's input nor add to its output.
        // With `-e`, a failure in the middle of a script fails the setup.
        let script = format!("exec </dev/null >&2; {command}");
        let arguments = ["sh", "-ec", &script].map(Into::into);
        let code = runner.run_command(&arguments, self.get_database().as_deref()).await?;
        // A program may handle a signal by stopping early with the status 0.
        let code = get_interruption_code().unwrap_or(code);
        if code != ExitCode::SUCCESS {
            eprintln!("error: the setup command failed or was interrupted");
        }
        Ok(code)
    }
}
