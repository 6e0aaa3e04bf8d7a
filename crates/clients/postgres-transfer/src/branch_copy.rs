//! Copies a branch's roles and databases into an empty branch, through dumps.
//!
//! A dump has no dead row, WAL or statistic, and its import builds each index and materialized view again.

use anyhow::{Context, Result};
use pagefork_sqlite_transfer::BranchCopy;

use crate::{
    export::{ExportSource, export_dump, select_database},
    import::{PostgresImportOptions, import_dump},
    properties::{connect_for_catalog_queries, quote_identifier},
    session::convert_error,
};

const LIST_DATABASES: &str =
    "SELECT datname FROM pg_database WHERE datname NOT IN ('template0', 'template1') ORDER BY oid";

pub async fn copy_postgres_branch(
    copy: &BranchCopy<'_>,
    report_progress: impl Fn(&str),
) -> Result<()> {
    let source = connect_for_catalog_queries(copy.client, &copy.source.url).await?;
    let list_texts =
        async |sql| source.query_scalar::<String, _>(sql, &[]).await.map_err(convert_error);
    let mut statements = list_texts(include_str!("list_role_statements.sql")).await?;
    let databases = list_texts(LIST_DATABASES).await?;
    let target = connect_for_catalog_queries(copy.client, &copy.target.url).await?;
    let existing_databases =
        target.query_scalar::<String, _>(LIST_DATABASES, &[]).await.map_err(convert_error)?;
    let new_databases = databases.iter().filter(|name| !existing_databases.contains(name));
    statements
        .extend(new_databases.map(|name| format!("CREATE DATABASE {}", quote_identifier(name))));

    for statement in statements {
        target.batch_execute(&statement).await.map_err(convert_error).context(statement)?;
    }
    // An import that changes the locale needs the database without sessions.
    drop((source, target));
    for database in &databases {
        (copy_database(copy, database, &report_progress).await)
            .with_context(|| format!("cannot copy database {database:?}"))?;
    }
    Ok(())
}

async fn copy_database(
    copy: &BranchCopy<'_>,
    database: &str,
    report_progress: &impl Fn(&str),
) -> Result<()> {
    let BranchCopy { client, source, target, is_schema_only, .. } = *copy;
    let directory = tempfile::tempdir()?;
    // A script, because an archive would spend most of the time on compression.
    let path = directory.path().join("dump.sql");
    report_progress(&format!("Exporting database {database}"));
    let source = ExportSource { url: &source.url, is_temporary_fork: false, is_schema_only };
    let report_warning = |message: &str| report_progress(&format!("warning: {message}"));
    export_dump(client, source, Some(database), Some(&path), false, report_warning).await?;
    report_progress(&format!("Importing database {database}"));
    let url = select_database(&target.url, Some(database));
    import_dump(client, &url, Some(&path), &PostgresImportOptions::default()).await.map(drop)
}
