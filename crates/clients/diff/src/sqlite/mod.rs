//! Compares two positions of a SQLite tenant. It reads every row, unless no page was written between them.

mod rows;
mod tree_rows;

use std::{hash::RandomState, time::Duration};

use anyhow::{Context, Result, ensure};
use pagefork_sdk::{ApiClient, ApiError, BranchDiff, ChangedPagesOptions, SqlStream, TableChange};
use tokio::{
    time::{Instant, sleep},
    try_join,
};

use self::{
    rows::{RowQuery, read_rows},
    tree_rows::{PageSource, read_tree_rows},
};
use crate::{
    MemoryLimit,
    comparison::{SchemaObject, TablePair, compare_rows, compare_schemas, list_added_columns},
};

/// Less than the server's timeout for an idle transaction.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(10);
/// For each table. Both positions are immutable, so a retry reads the same rows.
const MAX_RETRY_COUNT: u32 = 30;
const RETRY_DELAY: Duration = Duration::from_secs(1);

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
    let sources = [(base.unwrap_or(branch), changes.base_lsn), (branch, changes.lsn)]
        .map(|(branch, lsn)| PageSource { client, tenant, branch, lsn });
    let [mut base, mut head] = sources.map(|it| client.open_stream_at(tenant, it.branch, it.lsn));
    let is_schema_only = is_schema_only || changes.page_numbers.is_some_and(|it| it.is_empty());
    let result = compare_positions([&mut base, &mut head], sources, is_schema_only, limit).await;
    // A stream that stays open expires.
    let _ = tokio::join!(base.close(), head.close());
    result
}

async fn compare_positions(
    [base, head]: [&mut SqlStream; 2],
    sources: [PageSource<'_>; 2],
    is_schema_only: bool,
    limit: MemoryLimit,
) -> Result<BranchDiff> {
    let (base_schema, head_schema) = try_join!(read_schema(base), read_schema(head))?;
    for schema in [&base_schema, &head_schema] {
        limit.check_size(schema.iter().map(|object| object.definition.len()).sum())?;
    }
    let (mut schema, tables) = compare_schemas([&base_schema, &head_schema]);
    // Only its rows count, because it outlasts the last table with `AUTOINCREMENT`.
    schema.retain(|change| change.name != "sqlite_sequence");
    let mut diff = BranchDiff { schema, ..Default::default() };
    if is_schema_only {
        return Ok(diff);
    }
    let hash_builder = RandomState::new();
    let mut last_resume_time = Instant::now();
    for (name, pair) in tables {
        let mut retry_count = 0;
        let change = loop {
            let attempt = async {
                if retry_count > 0 {
                    sleep(RETRY_DELAY).await;
                    try_join!(restart_transaction(base), restart_transaction(head))?;
                }
                if needs_collation([&mut *base, &mut *head], pair).await? {
                    return compare_trees(sources, name, pair, &hash_builder, limit).await;
                }
                compare_tables([&mut *base, &mut *head], name, pair, &hash_builder, limit).await
            };
            match attempt.await {
                Err(error) if retry_count < MAX_RETRY_COUNT && is_interruption(&error) => {
                    retry_count += 1
                }
                result => break result.with_context(|| format!("in table {name:?}"))?,
            }
        };
        diff.tables.extend(change);
        if last_resume_time.elapsed() > MAX_IDLE_DURATION {
            // After a failure, the next table's retry begins the transactions.
            let _ = tokio::join!(resume_transaction(base), resume_transaction(head));
            last_resume_time = Instant::now();
        }
    }
    Ok(diff)
}

async fn compare_tables(
    [base, head]: [&mut SqlStream; 2],
    name: &str,
    pair: TablePair<'_>,
    hash_builder: &RandomState,
    limit: MemoryLimit,
) -> Result<Option<TableChange>> {
    let update_condition = format_update_condition(head, pair).await?;
    let base_query = RowQuery::new(pair, update_condition.as_ref().map(|_| "0"));
    let query = RowQuery::new(pair, update_condition.as_deref());
    let streams = try_join!(
        read_rows(pair[0].and(Some(base)), &base_query, hash_builder),
        read_rows(pair[1].and(Some(head)), &query, hash_builder)
    )?;
    compare_rows(name, streams.into(), limit).await
}

/// Returns whether SQL cannot scan one of the tables, because its key has an application's collation.
async fn needs_collation(streams: [&mut SqlStream; 2], pair: TablePair<'_>) -> Result<bool> {
    for (stream, table) in streams.into_iter().zip(pair) {
        let Some(table) = table.filter(|table| !table.has_rowids) else { continue };
        match stream
            .execute(format!("SELECT 1 FROM {} NOT INDEXED LIMIT 0", table.quoted_name))
            .await
        {
            Err(error) if is_sql_error(&error) => return Ok(true),
            result => drop(result?),
        }
    }
    Ok(false)
}

async fn compare_trees(
    sources: [PageSource<'_>; 2],
    name: &str,
    pair: TablePair<'_>,
    hash_builder: &RandomState,
    limit: MemoryLimit,
) -> Result<Option<TableChange>> {
    if let [Some(base), Some(head)] = pair {
        ensure!(
            (&base.columns, &base.encoding, base.has_rowids)
                == (&head.columns, &head.encoding, head.has_rowids),
            "its key has an application's collation, so its rows can be compared only if its columns are \
             unchanged; use --schema-only"
        );
    }
    let streams = [0, 1].map(|index| read_tree_rows(sources[index], pair[index], hash_builder));
    compare_rows(name, streams, limit).await
}

/// Returns whether SQLite has refused the statement itself.
fn is_sql_error(error: &ApiError) -> bool {
    matches!(error, ApiError::Sql(_))
        && error
            .get_code()
            .is_some_and(|code| code.starts_with("SQL_") || code.starts_with("SQLITE_ERROR"))
}

/// Returns whether a query node has failed, or has lost the stream in a restart.
fn is_interruption(error: &anyhow::Error) -> bool {
    const CODES: [&str; 3] = ["STREAM_EXPIRED", "TRANSACTION_ABORTED", "UNAVAILABLE"];
    error.downcast_ref::<ApiError>().is_some_and(|error| {
        matches!(error, ApiError::Connect { .. } | ApiError::Transport(_) | ApiError::Proxy { .. })
            || error.get_code().is_some_and(|code| CODES.contains(&&*code.to_uppercase()))
    })
}

/// Returns a condition on the row `source` that holds if an added column differs from its default.
async fn format_update_condition(
    head: &mut SqlStream,
    pair: TablePair<'_>,
) -> Result<Option<String>> {
    let mut conditions = Vec::new();
    for column in list_added_columns(pair) {
        let value = match &column.initial_value {
            Some(expression) => evaluate_default(head, expression).await?,
            None => "NULL".to_owned(),
        };
        conditions.push(format!("source.{} IS NOT {value} COLLATE BINARY", column.quoted_name));
    }
    Ok((!conditions.is_empty()).then(|| format!("(1 IN ({}))", conditions.join(", "))))
}

/// Returns a literal. As in a table's definition, an identifier stands for its own text.
async fn evaluate_default(stream: &mut SqlStream, expression: &str) -> Result<String> {
    match stream.execute(format!("SELECT quote(({expression}\n))")).await {
        Ok(result) => Ok(result.rows[0][0].as_text().context("a default is not UTF-8")?.to_owned()),
        // An expression that needs the application's function equals no stored value as text either.
        Err(error) if is_sql_error(&error) => {
            let text = expression.trim_matches(['"', '`', '[', ']']);
            Ok(format!("'{}'", text.replace('\'', "''")))
        }
        Err(error) => Err(error.into()),
    }
}

/// Begins another transaction at the same position, if this one has expired while the other side was read.
async fn resume_transaction(stream: &mut SqlStream) -> Result<()> {
    if stream.execute("SELECT 1").await.is_err() {
        restart_transaction(stream).await?;
    }
    Ok(())
}

async fn restart_transaction(stream: &mut SqlStream) -> Result<()> {
    stream.set_baton(None);
    read_schema(stream).await.map(drop)
}

/// Leaves a transaction open, which retains the position.
async fn read_schema(stream: &mut SqlStream) -> Result<Vec<SchemaObject>> {
    let rows = stream
        .execute_batch(["BEGIN", include_str!("list_objects.sql")])
        .await?
        .swap_remove(1)
        .rows;
    rows.iter()
        .map(|row| Ok(serde_json::from_str(row[0].as_text().context("the schema is not UTF-8")?)?))
        .collect()
}
