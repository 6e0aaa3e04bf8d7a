//! `pagefork import` and `pagefork export`.

use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use pagefork_postgres_transfer::{
    ExportSource, PostgresImportOptions, check_dump, export_dump, import_dump,
};
use pagefork_sdk::{ApiClient, Branch, ExportOptions, is_postgres_url};
use pagefork_sqlite::{SqliteEngine, provide_math_functions};
use pagefork_sqlite_transfer::{
    ExportFormat, Import, ImportSource, TransferSummary, create_progress_bar, export_to_file,
    export_to_writer, run_until_signal,
};
use serde_json::json;

use super::{
    directory_import::import_directory,
    live_import::LiveImportOptions,
    obstacles::print_obstacles,
    output::{Output, escape_text},
    position::PositionOptions,
    temporary_branch::{run_at_position, run_on_temporary_branch},
};

const DIRECTORY_JOB_COUNT: u16 = 16;

pub const IMPORT_EXAMPLES: &str = "\
The import of a file is one commit. It never writes to FILE, which may be in use.

Examples:
  pagefork import acme main app.db
  pagefork import acme main dump.sql
  pagefork import acme main - < dump.sql
  pagefork import shop main shop.dump      # PostgreSQL: any format of pg_dump
  pagefork import shop main shop.sql.gz --check
  pagefork import shop main --from postgresql://app@db.example.com/shop --follow
  pagefork import --directory /srv/customers";

pub const EXPORT_EXAMPLES: &str = "\
Examples:
  pagefork export acme main app.db
  pagefork export acme main before.db --timestamp 2027-01-06T08:00:00Z
  pagefork export shop main shop.dump      # PostgreSQL: an archive, or a script for .sql and -
  pagefork export acme main - | gzip > app.db.gz";

#[derive(Args)]
pub struct ImportCommand {
    #[arg(required_unless_present = "directory")]
    tenant: Option<String>,
    #[arg(required_unless_present = "directory")]
    branch: Option<String>,
    /// A database file or an SQL dump, or - for standard input.
    #[arg(required_unless_present_any = ["directory", "from"], conflicts_with = "from")]
    file: Option<PathBuf>,
    /// Import each database under this directory into a tenant named after its file. Requires the
    /// admin token. Run it again to continue after an interruption.
    #[arg(long, conflicts_with = "tenant")]
    directory: Option<PathBuf>,
    /// With --directory, the number of concurrent imports [default: 16]. With --from, the number of
    /// sessions that copy, index or compare at once [default: 4].
    #[arg(long, conflicts_with = "file", value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: Option<u16>,
    /// Do not run SQLite's integrity_check on the file first.
    #[arg(long)]
    skip_integrity_check: bool,
    /// PostgreSQL: change nothing, and list every statement that would fail. It runs the dump without
    /// its rows on a temporary fork.
    #[arg(long, conflicts_with = "directory")]
    check: bool,
    #[command(flatten)]
    postgres_options: PostgresImportOptions,
    #[command(flatten)]
    live_options: LiveImportOptions,
}

#[derive(Args)]
pub struct ExportCommand {
    tenant: String,
    branch: String,
    /// The file to create, or - for standard output.
    file: PathBuf,
    #[command(flatten)]
    position: PositionOptions,
    /// Replace FILE if it exists.
    #[arg(long)]
    force: bool,
    /// SQLite: copy the pages as they are. It is faster and needs half the disk space, but keeps deleted
    /// values in full-text indexes and statistics.
    #[arg(long)]
    raw: bool,
    /// PostgreSQL: the database to export. Required if the branch has others than postgres.
    #[arg(long, value_name = "NAME")]
    database: Option<String>,
    /// PostgreSQL: omit invalid unique and exclusion indexes instead of failing.
    #[arg(long)]
    skip_invalid_indexes: bool,
}

impl ImportCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        // A dump or an integrity check can evaluate them in the local SQLite.
        provide_math_functions();
        let checks_integrity = !self.skip_integrity_check;
        if let Some(directory) = &self.directory {
            let import = import_directory(
                client,
                directory,
                self.jobs.unwrap_or(DIRECTORY_JOB_COUNT),
                checks_integrity,
                output,
            );
            return run_until_signal(import).await;
        }
        let (tenant, branch) = self.tenant.zip(self.branch).expect("clap requires the arguments");
        let Some(file) = self.file else {
            let target = (&*tenant, &*branch);
            let (options, is_check) = (&self.postgres_options, self.check);
            let import =
                self.live_options.run(client, target, options, self.jobs, is_check, output);
            return Box::pin(import).await;
        };
        let Branch { url, logical_bytes, .. } = client.get_branch(&tenant, &branch).await?;
        if is_postgres_url(&url) {
            let path = (!is_standard_stream(&file)).then_some(file.as_path());
            if self.check {
                let request = pagefork_sdk::CreateBranchRequest {
                    parent: Some(branch),
                    ..Default::default()
                };
                let check_fork = async |fork: &Branch| {
                    run_until_signal(Box::pin(check_dump(
                        client,
                        &fork.url,
                        path,
                        &self.postgres_options,
                    )))
                    .await
                };
                let result = run_on_temporary_branch(client, &tenant, request, check_fork).await;
                return print_obstacles(
                    &result.with_context(|| format!("cannot check {file:?}"))?,
                    output,
                );
            }
            let import = import_dump(client, &url, path, &self.postgres_options);
            let lsn = import.await.with_context(|| format!("cannot import {file:?}"))?;
            return Ok(
                output.print_message(&json!({ "lsn": lsn }), &format!("Imported at lsn={lsn}."))?
            );
        }
        ensure!(
            self.postgres_options == PostgresImportOptions::default() && !self.check,
            "--check, --database, --skip-locale and --skip-setting apply only to a PostgreSQL tenant"
        );

        // The server refuses this too, but only after the source has been read, which can take long.
        if logical_bytes > 0 {
            let result = client.execute_sql(&tenant, &branch, SqliteEngine::USER_OBJECT_QUERY);
            ensure!(
                result.await?.rows.is_empty(),
                "branch {branch:?} is not empty; import into a new tenant, or drop all tables and views first"
            );
        }
        let source = match is_standard_stream(&file) {
            true => ImportSource::StandardInput,
            false => ImportSource::Path(file.clone()),
        };
        let import = async {
            let import =
                Import::prepare_source(source, checks_integrity, create_progress_bar()).await?;
            import.upload_and_verify(client, &tenant, &branch).await
        };
        let summary =
            run_until_signal(import).await.with_context(|| format!("cannot import {file:?}"))?;
        let Some(row_bytes) = summary.unreadable_row_bytes else {
            return print_summary("Imported and verified", &summary, output);
        };
        eprintln!(
            "warning: SQL on the branch cannot read a row of {row_bytes} bytes; the extension and an export can"
        );
        print_summary("Imported", &summary, output)
    }
}

impl ExportCommand {
    pub async fn run(self, client: &ApiClient, output: &mut Output) -> Result<()> {
        let Self { tenant, branch, file, position, force, raw, database, skip_invalid_indexes } =
            self;
        let description = client.get_branch(&tenant, &branch).await?;
        if is_postgres_url(&description.url) {
            ensure!(!raw, "--raw applies only to a SQLite tenant");
            let path = (!is_standard_stream(&file)).then_some(file.as_path());
            let print_warning = |message: &str| eprintln!("warning: {}", escape_text(message));
            let export = async |source: &Branch| {
                let source = ExportSource {
                    url: &source.url,
                    is_schema_only: false,
                    skips_invalid_indexes: skip_invalid_indexes,
                    is_for_copy: false,
                };
                run_until_signal(export_dump(
                    client,
                    source,
                    database.as_deref(),
                    path,
                    force,
                    print_warning,
                ))
                .await
            };
            (run_at_position(client, &tenant, &description, position, export).await)
                .with_context(|| format!("cannot export to {file:?}"))?;
            let Some(path) = path else { return Ok(()) };
            let size_bytes = path.metadata()?.len();
            let message = format!("Exported {}.", ByteSize(size_bytes).display().si());
            return Ok(output.print_message(&json!({ "size_bytes": size_bytes }), &message)?);
        }
        ensure!(database.is_none(), "--database applies only to a PostgreSQL tenant");
        ensure!(
            !skip_invalid_indexes,
            "--skip-invalid-indexes applies only to a PostgreSQL tenant"
        );
        // The schema can name them.
        provide_math_functions();
        let format = if raw { ExportFormat::Raw } else { ExportFormat::Vacuumed };
        let PositionOptions { lsn, timestamp } = position;
        let options = ExportOptions { lsn, timestamp, raw: true };
        let export = client.export_database(&tenant, &branch, &options).await?;
        let progress = create_progress_bar();
        if is_standard_stream(&file) {
            ensure!(!io::stdout().is_terminal(), "standard output is a terminal; redirect it");
            return export_to_writer(export, format, &mut tokio::io::stdout(), &progress)
                .await
                .map(drop);
        }
        let summary = (run_until_signal(export_to_file(export, format, &file, force, &progress))
            .await)
            .with_context(|| format!("cannot export to {file:?}"))?;
        progress.finish_and_clear();
        print_summary("Exported", &summary, output)
    }
}

fn is_standard_stream(file: &Path) -> bool {
    file.as_os_str() == "-"
}

fn print_summary(verb: &str, summary: &TransferSummary, output: &mut Output) -> Result<()> {
    let size = ByteSize(summary.size_bytes).display().si();
    Ok(output.print_message(summary, &format!("{verb} {size} at lsn={}.", summary.lsn))?)
}
