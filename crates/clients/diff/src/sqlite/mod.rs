//! Compares two positions of a SQLite tenant. It reads every row, unless no page was written between them.

mod rows;

use std::hash::RandomState;

use anyhow::{Context, Result};
use pagefork_sdk::{ApiClient, BranchDiff, ChangedPagesOptions, SqlStream};
use tokio::try_join;

use self::rows::{RowQuery, read_rows};
use crate::{
    MemoryLimit,
    comparison::{SchemaObject, compare_rows, compare_schemas},
};

/// Without `base`, compares the head of `branch` with its fork point.
pub async fn diff_sqlite_branch(
    client: &ApiClient,
    tenant: &str,
    branch: &str,
    base: Option<&str>,
    is_schema_only: bool,
    limit: MemoryLimit,
) -> Result<BranchDiff> {
    let options = ChangedPagesOptions { base: base.map(str::to_owned) };
    let changes = client.list_changed_pages(tenant, branch, &options).await?;
    let open_base = || client.open_stream_at(tenant, base.unwrap_or(branch), changes.base_lsn);
    let open_head = || client.open_stream_at(tenant, branch, changes.lsn);
    let (base_schema, head_schema) = try_join!(read_schema(open_base()), read_schema(open_head()))?;
    let (schema, tables) = compare_schemas([&base_schema, &head_schema]);
    let mut diff = BranchDiff { schema, tables: Vec::new() };
    if is_schema_only || changes.page_numbers.as_ref().is_some_and(Vec::is_empty) {
        return Ok(diff);
    }
    let hash_builder = RandomState::new();
    for (name, pair) in tables {
        let query = RowQuery::new(pair);
        let streams = try_join!(
            read_rows(pair[0].map(|_| open_base()), &query, &hash_builder),
            read_rows(pair[1].map(|_| open_head()), &query, &hash_builder)
        )?;
        diff.tables.extend(
            compare_rows(name, streams.into(), limit)
                .await
                .with_context(|| format!("in table {name:?}"))?,
        );
    }
    Ok(diff)
}

async fn read_schema(mut stream: SqlStream) -> Result<Vec<SchemaObject>> {
    let rows = stream.execute_and_close(include_str!("list_objects.sql")).await?.rows;
    rows.iter()
        .map(|row| Ok(serde_json::from_str(row[0].as_text().context("the schema is not UTF-8")?)?))
        .collect()
}
