//! Compares two positions of a SQLite tenant. It reads the rows that the changed pages can affect.

mod changed_ranges;
mod database_file;
mod rows;
mod tree_rows;

use std::{collections::HashMap, hash::RandomState, time::Duration};

use anyhow::{Context, Result, ensure};
use pagefork_sdk::{ApiClient, ApiError, BranchDiff, ChangedPagesOptions, SqlStream};
use tokio::{
    time::{Instant, sleep},
    try_join,
};

use self::{
    changed_ranges::{PageChanges, RowidRanges},
    database_file::PageSource,
    rows::{RowQuery, find_rowid_name, read_rows},
    tree_rows::read_tree_rows,
};
use crate::{
    MemoryLimit,
    comparison::{SchemaObject, Table, TablePair, compare_schemas, list_added_columns},
    row_comparison::RowComparison,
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
    let page_numbers = if is_schema_only { Some(&[][..]) } else { changes.page_numbers.as_deref() };
    let result = compare_positions([&mut base, &mut head], sources, page_numbers, limit).await;
    // A stream that stays open expires.
    let _ = tokio::join!(base.close(), head.close());
    result
}

/// Only `page_numbers` differ, if they are known.
async fn compare_positions(
    [base, head]: [&mut SqlStream; 2],
    sources: [PageSource<'_>; 2],
    page_numbers: Option<&[u32]>,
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
    // The pages only narrow the comparison. Without them, SQL reads every row, and reports any lasting failure.
    let page_changes = match page_numbers {
        Some([]) => return Ok(diff),
        Some(page_numbers) => PageChanges::read(sources, page_numbers).await.ok(),
        None => None,
    };
    let definitions = [&base_schema, &head_schema].map(|schema| {
        let tables = schema.iter().filter(|object| object.table.is_some());
        HashMap::<&str, &str>::from_iter(tables.map(|it| (&*it.name, &*it.definition)))
    });
    let hash_builder = RandomState::new();
    let mut last_resume_time = Instant::now();
    for (name, pair) in tables {
        let ranges = match (&page_changes, pair) {
            (Some(changes), [Some(base), Some(head)])
                if has_same_records([base, head], definitions.each_ref().map(|it| it[name])) =>
            {
                changes.find_changed_ranges([base, head]).await.unwrap_or_default()
            }
            _ => None,
        };
        let is_unchanged = ranges.as_ref().is_some_and(|ranges| ranges.iter().all(Vec::is_empty));
        let ranges = ranges.filter(|_| find_rowid_name(pair).is_some());
        let (mut comparison, mut retry_count, mut is_interrupted) =
            (RowComparison::new(name, limit), 0, false);
        while !is_unchanged && comparison.needs_pass() {
            let attempt = async {
                if is_interrupted {
                    sleep(RETRY_DELAY).await;
                    try_join!(restart_transaction(base), restart_transaction(head))?;
                }
                if needs_collation([&mut *base, &mut *head], pair).await? {
                    return compare_trees(sources, pair, &hash_builder, &mut comparison).await;
                }
                let streams = [&mut *base, &mut *head];
                compare_tables(streams, pair, ranges.as_ref(), &hash_builder, &mut comparison).await
            };
            let result = attempt.await;
            is_interrupted =
                retry_count < MAX_RETRY_COUNT && result.as_ref().is_err_and(is_interruption);
            match is_interrupted {
                true => retry_count += 1,
                false => result.with_context(|| format!("in table {name:?}"))?,
            }
        }
        diff.tables.extend(comparison.into_change());
        if last_resume_time.elapsed() > MAX_IDLE_DURATION {
            // After a failure, the next table's retry begins the transactions.
            let _ = tokio::join!(resume_transaction(base), resume_transaction(head));
            last_resume_time = Instant::now();
        }
    }
    Ok(diff)
}

/// Returns whether a stored record is the same row in both tables, which differ at most by `ADD COLUMN`.
fn has_same_records([base, head]: [&Table; 2], [base_sql, sql]: [&str; 2]) -> bool {
    // `ADD COLUMN` inserts its text after the last column.
    let prefix_length =
        base_sql.bytes().zip(sql.bytes()).take_while(|(left, right)| left == right).count();
    let suffix = &base_sql.as_bytes()[prefix_length..];
    let is_insertion = sql.len() > base_sql.len() && sql.as_bytes().ends_with(suffix);
    (base_sql == sql || is_insertion && head.record_layout.len() > base.record_layout.len())
        && head.record_layout.starts_with(&base.record_layout)
        && (base.has_rowids, &base.encoding) == (head.has_rowids, &head.encoding)
}

async fn compare_tables(
    [base, head]: [&mut SqlStream; 2],
    pair: TablePair<'_>,
    ranges: Option<&[RowidRanges; 2]>,
    hash_builder: &RandomState,
    comparison: &mut RowComparison,
) -> Result<()> {
    let update_condition = format_update_condition(head, pair).await?;
    let base_query =
        RowQuery::new(pair, update_condition.as_ref().map(|_| "0"), ranges.map(|it| &it[0]));
    let query = RowQuery::new(pair, update_condition.as_deref(), ranges.map(|it| &it[1]));
    let streams = try_join!(
        read_rows(pair[0].and(Some(base)), &base_query, hash_builder),
        read_rows(pair[1].and(Some(head)), &query, hash_builder)
    )?;
    comparison.run_pass(streams.into()).await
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
    pair: TablePair<'_>,
    hash_builder: &RandomState,
    comparison: &mut RowComparison,
) -> Result<()> {
    if let [Some(base), Some(head)] = pair {
        ensure!(
            (&base.columns, &base.encoding, base.has_rowids)
                == (&head.columns, &head.encoding, head.has_rowids),
            "its key has an application's collation, so its rows can be compared only if its columns are \
             unchanged; use --schema-only"
        );
    }
    let streams = [0, 1].map(|index| read_tree_rows(sources[index], pair[index], hash_builder));
    comparison.run_pass(streams).await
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
