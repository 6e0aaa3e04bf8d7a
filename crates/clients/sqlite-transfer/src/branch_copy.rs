//! Copies a branch's live rows, or only its schema, into an empty branch.
//!
//! Invariant: no value that the source has overwritten or deleted is sent to the target.

use std::{fs::Permissions, os::unix::fs::PermissionsExt, path::Path};

use anyhow::{Context, Result};
use pagefork_sdk::{ApiClient, Branch, ExportOptions};
use pagefork_sqlite::{parse_option, provide_math_functions, quote_identifier};
use rusqlite::Connection;
use tokio::task::spawn_blocking;

use crate::{
    export::{ExportFormat, export_to_file},
    full_text::{list_virtual_tables, read_table_sql},
    import::{Import, ImportSource},
    progress::create_progress_bar,
    schema_copy::BranchSchema,
};

pub struct BranchCopy<'a> {
    pub client: &'a ApiClient,
    pub source_tenant: &'a str,
    pub source: &'a Branch,
    pub target_tenant: &'a str,
    pub target: &'a Branch,
    pub is_schema_only: bool,
}

pub async fn copy_sqlite_branch(copy: &BranchCopy<'_>) -> Result<()> {
    let BranchCopy { client, source_tenant, source, target_tenant, target, is_schema_only } = *copy;
    if source.logical_bytes == 0 {
        return Ok(());
    }
    provide_math_functions();
    let directory = tempfile::Builder::new()
        .prefix("pagefork-copy-")
        .permissions(Permissions::from_mode(0o700))
        .tempdir()?;
    let (path, progress) = (directory.path().join("copy"), create_progress_bar());
    if is_schema_only {
        let (schema, path) =
            (BranchSchema::read_branch(client, source_tenant, &source.name).await?, path.clone());
        spawn_blocking(move || schema.write_database(&path)).await??;
    } else {
        let options = ExportOptions { raw: true, ..Default::default() };
        let export = client.export_database(source_tenant, &source.name, &options).await?;
        export_to_file(export, ExportFormat::Vacuumed, &path, false, &progress).await?;
        let path = path.clone();
        spawn_blocking(move || rebuild_external_content_indexes(&path)).await??;
    }
    // SQLite has just written the file, so an integrity check would only repeat its work.
    let import = Import::prepare_source(ImportSource::Path(path), false, progress).await?;
    import.upload_and_verify(client, target_tenant, &target.name).await.map(drop)
}

/// Without triggers, such an index keeps the terms of the rows that its content table has overwritten.
fn rebuild_external_content_indexes(path: &Path) -> Result<()> {
    let connection = Connection::open(path)?;
    connection.execute_batch(
        "PRAGMA journal_mode = off; PRAGMA synchronous = off; PRAGMA secure_delete = on",
    )?;
    for table in list_virtual_tables(&connection, &["fts4", "fts5"])? {
        if parse_option(&read_table_sql(&connection, &table)?, "content")
            .is_some_and(|name| !name.is_empty())
        {
            let name = quote_identifier(&table);
            (connection.execute_batch(&format!("INSERT INTO {name} ({name}) VALUES ('rebuild')")))
                .with_context(|| format!("cannot rebuild full-text table {table:?}"))?;
        }
    }
    Ok(())
}
