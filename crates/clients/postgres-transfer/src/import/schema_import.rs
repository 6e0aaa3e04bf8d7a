//! Imports the part of a schema that precedes the rows, for an import from a running server.

use std::path::Path;

use anyhow::{Result, bail};
use pagefork_sdk::ApiClient;
use pagefork_sqlite_transfer::SignalListener;
use tokio_postgres::Client;

use super::{
    Archive, DumpSource, ImportConnection, ImportTransaction, PostgresImportOptions,
    TargetDatabase, check_source, run_archive, run_with_dump_locale,
};
use crate::{export::select_database, session::convert_error};

const ALL_SECTIONS: &[&str] = &["--no-tablespaces"];
const FIRST_SECTION: &[&str] = &["--no-tablespaces", "--section=pre-data"];

/// Like [`super::check_dump`], for the archive of [`import_schema`].
pub async fn check_schema(
    api_client: &ApiClient,
    branch_url: &str,
    path: &Path,
    options: &PostgresImportOptions,
) -> Result<Vec<String>> {
    let url = &select_database(branch_url, options.database.as_deref());
    let open_source = async || {
        let archive = expect_archive(DumpSource::open_path(Some(path)).await?)?;
        Ok(DumpSource::Archive(Archive { restore_arguments: ALL_SECTIONS, ..archive }))
    };
    check_source(api_client, url, options, open_source).await
}

/// `path` is an archive without rows, and `directives` are those of an export. This first runs the
/// whole archive and rolls it back, so that no definition fails after hours of copying. `finish` runs last in the
/// transaction that commits.
pub async fn import_schema(
    api_client: &ApiClient,
    branch_url: &str,
    path: &Path,
    directives: &str,
    options: &PostgresImportOptions,
    finish: impl AsyncFnOnce(&Client) -> Result<()>,
) -> Result<()> {
    let import = async |connection: &ImportConnection,
                        source,
                        target: &TargetDatabase<'_>,
                        signals: &mut SignalListener| {
        let mut archive = expect_archive(source)?;
        let mut run_sections = async |arguments, last_sql| {
            archive.restore_arguments = arguments;
            let mut transaction = ImportTransaction::begin(connection).await?;
            transaction.is_partial_dump = arguments == FIRST_SECTION;
            for line in directives.lines() {
                transaction.name_resolution.parse_line(line.as_bytes())?;
                transaction.extension_tables.parse_line(line.as_bytes())?;
            }
            run_archive(&mut transaction, &archive, target, &options.skipped_settings).await?;
            connection.client.batch_execute(last_sql).await.map_err(convert_error)
        };
        signals.run_until_signal(run_sections(ALL_SECTIONS, "ROLLBACK")).await?;
        signals.run_until_signal(run_sections(FIRST_SECTION, "RESET ALL; RESET ROLE")).await?;
        finish(&connection.client).await?;
        connection.client.batch_execute("COMMIT").await.map_err(convert_error)
    };
    run_with_dump_locale(api_client, branch_url, Some(path), options, import).await
}

fn expect_archive(source: DumpSource) -> Result<Archive> {
    let DumpSource::Archive(archive) = source else { bail!("pg_dump has written no archive") };
    Ok(archive)
}
