//! A dump omits the rows that an extension's script inserts, even if they were updated or deleted since.

use std::pin::pin;

use anyhow::{Context, Result};
use futures_util::{SinkExt, TryStreamExt};
use pagefork_sqlite_transfer::BranchCopy;
use tokio::try_join;
use tokio_postgres::Client;

use crate::{
    export::select_database,
    name_resolution::decode_pairs,
    properties::connect_for_catalog_queries,
    session::{convert_error, enable_writes},
};

/// An import creates each materialized view after those that it reads.
const LIST_REBUILD_STATEMENTS: &str = "SELECT format(
        CASE relkind WHEN 'm' THEN 'REFRESH MATERIALIZED VIEW %s;' ELSE 'REINDEX INDEX %s;' END, oid::regclass)
    FROM pg_class LEFT JOIN pg_index ON indexrelid = oid
    WHERE relkind = 'm' AND relispopulated OR relkind = 'i' AND coalesce(indexprs, indpred) IS NOT NULL
    ORDER BY relkind, oid";

/// Gives each extension's table in the target the source's rows, and rebuilds what may have read the former ones.
pub async fn copy_extension_tables(copy: &BranchCopy<'_>, database: &str) -> Result<()> {
    let hash_tables = async |branch_url: &str| -> Result<_> {
        let url = select_database(branch_url, Some(database));
        let client = connect_for_catalog_queries(copy.client, &url).await?;
        let rows = client.query(include_str!("hash_tables.sql"), &[&true]).await;
        Ok((client, decode_pairs(&rows.map_err(convert_error)?)?))
    };
    let ((source, mut source_hashes), (target, target_hashes)) =
        try_join!(hash_tables(&copy.source.url), hash_tables(&copy.target.url))?;
    source_hashes.retain(|name, hash| target_hashes.get(name) != Some(hash));
    if source_hashes.is_empty() {
        return Ok(());
    }
    enable_writes(&target).await?;
    for name in source_hashes.keys() {
        (replace_rows(&source, &target, name).await.map_err(convert_error))
            .with_context(|| format!("cannot copy the rows of the extension's table {name}"))?;
    }
    let statements = target.query_scalar::<String, _>(LIST_REBUILD_STATEMENTS, &[]).await;
    let script = format!("RESET search_path; {}", statements.map_err(convert_error)?.concat());
    target.batch_execute(&script).await.map_err(convert_error)
}

async fn replace_rows(
    source: &Client,
    target: &Client,
    table: &str,
) -> Result<(), tokio_postgres::Error> {
    target.batch_execute(&format!("DELETE FROM ONLY {table}")).await?;
    let mut chunks =
        pin!(source.copy_out(&format!("COPY {table} TO STDOUT (FORMAT binary)")).await?);
    let mut sink = pin!(target.copy_in(&format!("COPY {table} FROM STDIN (FORMAT binary)")).await?);
    while let Some(chunk) = chunks.try_next().await? {
        sink.feed(chunk).await?;
    }
    sink.finish().await.map(drop)
}
