//! `pagefork sql`: streams a script to one connection, and its results to standard output.

use std::{
    io::{self, IsTerminal},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use pagefork_sdk::{
    ApiClient, ApiError, Batch, CursorEntry, SqlStream, StreamRequest, StreamResponse,
    is_postgres_url,
};
use pagefork_sqlite_transfer::sql_splitter::{
    INPUT_CHUNK_BYTES, ScriptStatement, StatementSplitter,
};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::{
    output::Output, postgres_sql, sql_output::ResultPrinter, sql_progress::ScriptProgress,
};

pub const EXAMPLES: &str = "\
Outside BEGIN and COMMIT, each statement commits by itself.

Examples:
  pagefork sql acme main 'CREATE TABLE t (x); INSERT INTO t VALUES (1); SELECT * FROM t'
  pagefork sql acme feature/login < migration.sql
  pagefork sql acme main --lsn 42 --json 'SELECT count(*) FROM t'";

const MAX_BATCH_STATEMENTS: usize = 1000;
/// A statement may run for long without a row, so the user decides when to interrupt it.
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct SqlCommand {
    tenant: String,
    branch: String,
    /// Statements separated by semicolons [default: standard input].
    #[arg(allow_hyphen_values = true, value_parser = parse_sql_argument)]
    sql: Option<String>,
    /// Read the branch as of this position.
    #[arg(long)]
    lsn: Option<u64>,
}

/// A script may start with a `--` comment, but a mistyped option must not pass as one.
fn parse_sql_argument(sql: &str) -> Result<String, &'static str> {
    let is_option = sql.starts_with("--") && !sql.contains('\n');
    if is_option { Err("unknown option") } else { Ok(sql.to_owned()) }
}

impl SqlCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        let url = client.get_branch(&self.tenant, &self.branch).await?.url;
        let input: Box<dyn AsyncRead + Unpin> = match self.sql.filter(|sql| sql != "-") {
            Some(sql) => Box::new(io::Cursor::new(sql)),
            None => {
                if io::stdin().is_terminal() {
                    eprintln!("Enter statements that end with ';'. Press Ctrl-D to exit.");
                }
                Box::new(tokio::io::stdin())
            }
        };
        let mut printer = ResultPrinter::new(output);
        if is_postgres_url(&url) {
            ensure!(
                self.lsn.is_none(),
                "PostgreSQL cannot read at a position; fork there with `pagefork branch create --lsn`"
            );
            let result = postgres_sql::run_script(client, &url, input, &mut printer).await;
            let print_result = printer.finish_output();
            return result.and(print_result.map_err(Into::into));
        }

        let statement_client = client.with_timeout(STATEMENT_TIMEOUT);
        let mut stream = match self.lsn {
            Some(lsn) => statement_client.open_stream_at(&self.tenant, &self.branch, lsn),
            None => statement_client.open_stream(&self.tenant, &self.branch),
        };
        let mut progress = ScriptProgress::default();
        let result = run_script(input, &mut stream, &mut printer, &mut progress).await;
        let print_result = printer.finish_output();

        // Closing rolls back an open transaction, which would otherwise hold the branch's lock.
        stream.set_client(&client.with_timeout(CLOSE_TIMEOUT));
        match result {
            Ok(()) => progress.check_final_state(close_stream(&mut stream).await)?,
            Err(error) => {
                let has_stream = stream.get_baton().is_some();
                let had_transaction =
                    has_stream && matches!(close_stream(&mut stream).await, Ok(false));
                if had_transaction && has_known_outcome(&error) {
                    return Err(error.context("the transaction was rolled back after an error"));
                }
                return Err(error);
            }
        }
        Ok(print_result?)
    }
}

/// Returns whether every statement that was sent has a definite result. Otherwise a `COMMIT` may have
/// applied, whatever the stream's state is. An I/O error of standard output abandons the results.
fn has_known_outcome(error: &anyhow::Error) -> bool {
    !error.is::<io::Error>() && !error.downcast_ref().is_some_and(ApiError::may_be_applied)
}

/// Returns whether the connection was in autocommit mode.
async fn close_stream(stream: &mut SqlStream) -> Result<bool> {
    let response =
        stream.send_pipeline(&[StreamRequest::GetAutocommit, StreamRequest::Close]).await?;
    let result = response.results.into_iter().next().transpose()?;
    Ok(result == Some(StreamResponse::GetAutocommit(true)))
}

/// Runs the statements that are complete after each read, so that a pipe or terminal gets its
/// results without waiting for more input.
async fn run_script(
    mut input: impl AsyncRead + Unpin,
    stream: &mut SqlStream,
    printer: &mut ResultPrinter<'_>,
    progress: &mut ScriptProgress,
) -> Result<()> {
    let (mut splitter, mut chunk) = (StatementSplitter::default(), vec![0; INPUT_CHUNK_BYTES]);
    loop {
        let length = input.read(&mut chunk).await.context("cannot read standard input")?;
        splitter.add_input(&chunk[..length]);
        let mut statements = std::iter::from_fn(|| splitter.take_statement().transpose());
        loop {
            let mut batch = Vec::new();
            let split_result = (statements.by_ref().take(MAX_BATCH_STATEMENTS))
                .try_for_each(|statement| statement.map(|statement| batch.push(statement)));
            if batch.is_empty() {
                split_result?;
                break;
            }
            run_batch(batch, stream, printer, progress).await?;
            split_result?;
        }
        printer.flush_output()?;
        if length == 0 {
            return Ok(());
        }
    }
}

async fn run_batch(
    statements: Vec<ScriptStatement>,
    stream: &mut SqlStream,
    printer: &mut ResultPrinter<'_>,
    progress: &mut ScriptProgress,
) -> Result<()> {
    let line_numbers: Vec<_> = statements.iter().map(|statement| statement.line_number).collect();
    let batch = Batch::from_statements(statements.into_iter().map(|statement| statement.sql));
    let mut cursor = (stream.open_cursor(&batch).await)
        .map_err(|error| progress.describe_request_error(error.into(), line_numbers[0]))?;
    let (mut completed_count, mut failure) = (0, None);
    while let Some(entry) = cursor.read_entry().await? {
        match entry {
            CursorEntry::StepBegin { columns, .. } => printer.begin_result(columns)?,
            CursorEntry::Row(row) => printer.print_row(row)?,
            CursorEntry::StepEnd { affected_row_count } => {
                completed_count += 1;
                printer.end_result(Some(affected_row_count))?;
            }
            CursorEntry::StepError { error, .. } => failure = Some(error),
        }
    }
    match (failure, line_numbers.get(completed_count)) {
        (None, None) => {
            batch.steps.iter().for_each(|step| progress.record_success(&step.statement.sql));
            Ok(())
        }
        (Some(error), Some(line_number)) => {
            Err(ApiError::from(error)).context(format!("line {line_number}"))
        }
        _ => bail!(ApiError::Transport(format!(
            "the server reported {completed_count} of {} statements",
            line_numbers.len()
        ))),
    }
}
