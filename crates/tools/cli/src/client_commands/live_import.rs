//! `pagefork import --from`.

use std::{
    cell::RefCell,
    env,
    io::{self, Write},
    os::unix::process::CommandExt,
    process::Command,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use pagefork_postgres_transfer::{
    Lag, LiveImport, LiveImportMode, PostgresImportOptions, Progress, SourceServer, split_password,
};
use pagefork_sdk::{ApiClient, Branch, CreateBranchRequest, is_postgres_url};
use pagefork_sqlite_transfer::run_until_signal;
use serde_json::json;

use super::{
    obstacles::print_obstacles,
    output::{Output, escape_text},
    temporary_branch::run_on_temporary_branch,
};

const PASSWORD_VARIABLE: &str = "PAGEFORK_SOURCE_PASSWORD";
pub const DEFAULT_JOB_COUNT: u16 = 4;

#[derive(Args)]
pub struct LiveImportOptions {
    /// PostgreSQL: copy the database of this running server into an empty one. Its password can be in
    /// PAGEFORK_SOURCE_PASSWORD. The same command resumes an interrupted import.
    #[arg(long, value_name = "URL", conflicts_with_all = ["directory", "skip_integrity_check"])]
    from: Option<String>,
    /// With --from, keep applying the source's changes, and print the lag.
    #[arg(long, requires = "from", conflicts_with = "file")]
    follow: bool,
    /// With --from, once the source has no writes: apply its last changes, copy the sequences, compare
    /// the tables, and drop the replication slot.
    #[arg(long, requires = "from", conflicts_with = "file")]
    cutover: bool,
    /// With --cutover, compare the tables while the application still writes. Then make the source
    /// read-only and end its sessions.
    #[arg(long, requires = "cutover", conflicts_with = "file")]
    stop_writes: bool,
    /// With --from, end an unfinished import and drop its replication slot. The copied rows remain.
    #[arg(long, requires = "from", conflicts_with_all = ["file", "follow", "cutover", "check"])]
    cancel: bool,
}

impl LiveImportOptions {
    pub async fn run(
        self,
        client: &ApiClient,
        (tenant, branch_name): (&str, &str),
        options: &PostgresImportOptions,
        job_count: Option<u16>,
        is_check: bool,
        output: &mut Output,
    ) -> Result<()> {
        let url = self.from.expect("clap requires a file or --from");
        hide_password(&url)?;
        let server = &SourceServer::parse_url(&url, env::var(PASSWORD_VARIABLE).ok())?;
        let branch = &client.get_branch(tenant, branch_name).await?;
        ensure!(is_postgres_url(&branch.url), "--from applies only to a PostgreSQL tenant");
        let mode = match (self.cancel, self.cutover, self.follow) {
            (true, ..) => LiveImportMode::Cancel,
            (_, true, _) => LiveImportMode::Cutover { stops_writes: self.stop_writes },
            (.., true) => LiveImportMode::Follow,
            _ => LiveImportMode::Copy,
        };
        let output = RefCell::new(output);
        let import = LiveImport {
            api_client: client,
            tenant,
            branch,
            server,
            mode,
            options,
            job_count: job_count.unwrap_or(DEFAULT_JOB_COUNT).into(),
            report_progress: &|progress| match progress {
                Progress::Message(message) => eprintln!("{}", escape_text(message)),
                // A closed pipe must not stop the import.
                Progress::Lag(lag) => drop(print_lag(&mut output.borrow_mut(), &lag)),
            },
        };
        if is_check {
            let request =
                CreateBranchRequest { parent: Some(branch_name.into()), ..Default::default() };
            let check_fork = async |branch: &Branch| {
                run_until_signal(LiveImport { branch, ..import }.list_obstacles()).await
            };
            let obstacles = run_on_temporary_branch(client, tenant, request, check_fork).await?;
            return print_obstacles(&obstacles, &mut output.borrow_mut());
        }
        import.run_import().await.context("cannot import from the source")?;
        let lsn = client.get_branch(tenant, branch_name).await?.head_lsn;
        let verb = if self.cancel { "Cancelled the import" } else { "Imported" };
        let message = format!("{verb} at lsn={lsn}.");
        Ok(output.borrow_mut().print_message(&json!({ "lsn": lsn }), &message)?)
    }
}

fn print_lag(output: &mut Output, lag: &Lag) -> io::Result<()> {
    let line = if output.is_json { serde_json::to_string(lag)? } else { format_lag(lag) };
    writeln!(output.writer, "{line}")?;
    output.writer.flush()
}

pub fn format_lag(Lag { lag_bytes, lag_seconds, applied_transactions }: &Lag) -> String {
    format!(
        "lag_bytes={lag_bytes} lag_seconds={lag_seconds:.3} applied_transactions={applied_transactions}"
    )
}

/// If `url` has a password, replaces this process with one that has it in the environment, because every
/// user can read a process's arguments.
fn hide_password(url: &str) -> Result<()> {
    let (public_url, Some(password)) = split_password(url)? else { return Ok(()) };
    let mut arguments = env::args_os().map(|argument| match argument.to_str() {
        Some(text) => text.replace(url, &public_url).into(),
        None => argument,
    });
    let mut command = Command::new(env::current_exe()?);
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    Err(command.env(PASSWORD_VARIABLE, password).exec()).context("cannot restart the command")
}
