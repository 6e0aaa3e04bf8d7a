//! Copies a branch's roles and databases into an empty branch, through dumps.
//!
//! A dump has no dead row, WAL or statistic, and its import builds each index and materialized view again.
//!
//! Invariant: a copy fails unless its tables have the source's rows, and its definitions use the source's
//! operators and functions.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use pagefork_sqlite_transfer::BranchCopy;

use crate::{
    export::{ExportSource, export_dump, select_database},
    import::{PostgresImportOptions, import_dump},
    name_resolution::{decode_pairs, list_references},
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
    let new_databases = databases.iter().filter(|name| *name != "postgres");
    statements
        .extend(new_databases.map(|name| format!("CREATE DATABASE {}", quote_identifier(name))));

    let target = connect_for_catalog_queries(copy.client, &copy.target.url).await?;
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
    import_dump(client, &url, Some(&path), &PostgresImportOptions::default()).await?;
    report_progress(&format!("Checking database {database}"));
    compare_databases(copy, database).await
}

async fn compare_databases(copy: &BranchCopy<'_>, database: &str) -> Result<()> {
    let describe_database = async |branch_url: &str| -> Result<_> {
        let url = select_database(branch_url, Some(database));
        let client = connect_for_catalog_queries(copy.client, &url).await?;
        let rows = match copy.is_schema_only {
            true => Vec::new(),
            false => {
                client.query(include_str!("hash_tables.sql"), &[]).await.map_err(convert_error)?
            }
        };
        Ok((list_references(&client, false).await?, decode_pairs(&rows)?))
    };
    let ((expected_references, expected_hashes), (references, hashes)) =
        tokio::try_join!(describe_database(&copy.source.url), describe_database(&copy.target.url))?;
    let names = list_differing_keys(&references, &expected_references);
    ensure!(
        names.is_empty(),
        "the definitions of these objects would use other operators or functions: {names:.500}"
    );
    let names = list_differing_keys(&hashes, &expected_hashes);
    ensure!(
        names.is_empty(),
        "these tables would have other rows: {names:.500}\n\
         hint: a copy computes generated columns again, with the database's settings; to update the stored \
         values, run UPDATE ... SET column = DEFAULT"
    );
    Ok(())
}

fn list_differing_keys(
    left: &BTreeMap<String, String>,
    right: &BTreeMap<String, String>,
) -> String {
    let keys = left.keys().chain(right.keys().filter(|&key| !left.contains_key(key)));
    Vec::from_iter(keys.filter(|&key| left.get(key) != right.get(key)).map(String::as_str))
        .join(", ")
}
