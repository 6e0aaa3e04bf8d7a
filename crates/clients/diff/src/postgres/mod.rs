//! Compares two PostgreSQL databases. Each server scans its tables, and returns two hashes for each row.

use anyhow::{Context, Result};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use pagefork_postgres_transfer::convert_error;
use pagefork_sdk::{ApiClient, BranchDiff};
use tokio::try_join;
use tokio_postgres::Client;

use crate::{
    MemoryLimit,
    comparison::{
        RowHash, SchemaObject, Table, compare_rows, compare_schemas, list_compared_columns,
    },
};

/// Gives both sessions one snapshot each, the same text for equal values, and a similar order of rows.
const BEGIN_COMPARISON: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET search_path = pg_catalog;
    SET timezone = 'UTC'; SET datestyle = 'ISO'; SET intervalstyle = postgres; SET extra_float_digits = 3;
    SET bytea_output = hex; SET lc_monetary = 'C'; SET row_security = off; SET statement_timeout = 0;
    SET idle_in_transaction_session_timeout = 0; SET synchronize_seqscans = off; SET max_parallel_workers_per_gather = 0";

pub async fn diff_postgres_databases(
    client: &ApiClient,
    base_url: &str,
    url: &str,
    is_schema_only: bool,
    limit: MemoryLimit,
) -> Result<BranchDiff> {
    let ((base, base_schema), (head, head_schema)) =
        try_join!(read_schema(client, base_url, limit), read_schema(client, url, limit))?;
    let (schema, tables) = compare_schemas([&base_schema, &head_schema]);
    let mut diff = BranchDiff { schema, tables: Vec::new() };
    for (name, pair) in tables.into_iter().filter(|_| !is_schema_only) {
        let (key, columns) = list_compared_columns(pair);
        let hashes = [if key.is_empty() { &columns } else { &key }, &columns]
            .map(|names| {
                format!("hashtextextended(ROW({})::text COLLATE \"C\", 0)", names.join(", "))
            })
            .join(", ");
        let streams =
            try_join!(read_rows(&base, pair[0], &hashes), read_rows(&head, pair[1], &hashes))?;
        diff.tables.extend(
            compare_rows(name, streams.into(), limit)
                .await
                .with_context(|| format!("in table {name:?}"))?,
        );
    }
    Ok(diff)
}

/// Returns the definition of each object below a heading, ordered by type and name.
pub async fn describe_postgres_schema(
    client: &ApiClient,
    url: &str,
    limit: MemoryLimit,
) -> Result<String> {
    let (_, objects) = read_schema(client, url, limit).await?;
    let mut entries = Vec::from_iter(objects.into_iter().map(|object| {
        format!("-- {} {}\n{}\n\n", object.object_type, object.name, object.definition)
    }));
    entries.sort_unstable();
    Ok(entries.concat())
}

/// Also returns the session, whose transaction stays open.
async fn read_schema(
    client: &ApiClient,
    url: &str,
    limit: MemoryLimit,
) -> Result<(Client, Vec<SchemaObject>)> {
    let session = client.connect_postgres(url).await.map_err(convert_error)?;
    session.batch_execute(BEGIN_COMPARISON).await.map_err(convert_error)?;
    let max_length = i32::try_from(limit.max_bytes).unwrap_or(i32::MAX);
    let rows = session.query_raw(include_str!("list_objects.sql"), [max_length]).await;
    let (mut rows, mut objects, mut size_bytes) =
        (Box::pin(rows.map_err(convert_error)?), Vec::new(), 0);
    while let Some(row) = rows.try_next().await.map_err(convert_error)? {
        let text: &str = row.try_get(0)?;
        size_bytes += text.len();
        limit.check_size(size_bytes)?;
        objects.push(serde_json::from_str(text)?);
    }
    Ok((session, objects))
}

/// Without `table`, the stream is empty.
async fn read_rows(
    session: &Client,
    table: Option<&Table>,
    hashes: &str,
) -> Result<impl Stream<Item = Result<RowHash>> + use<>> {
    let mut rows = None;
    if let Some(Table { quoted_name, .. }) = table {
        let sql = format!("SELECT {hashes} FROM ONLY {quoted_name}");
        rows =
            Some(session.query_raw(&sql, std::iter::empty::<i64>()).await.map_err(convert_error)?);
    }
    Ok(stream::iter(rows).flatten().map(|row| {
        let row = row.map_err(convert_error)?;
        Ok(RowHash {
            key: row.try_get::<_, i64>(0)? as u64,
            values: row.try_get::<_, i64>(1)? as u64,
        })
    }))
}
