//! Compares two positions of a SQLite tenant. It reads only the rows of the changed pages, if those are known.

mod changed_rowids;
mod pages;

use std::hash::{BuildHasher, RandomState};

use anyhow::{Context, Result, bail};
use futures_util::{Stream, stream};
use pagefork_sdk::{ApiClient, Batch, BranchDiff, ChangedPagesOptions, CursorEntry, Value};
use tokio::try_join;

use self::{
    changed_rowids::{ChangedRowids, find_changed_rowids},
    pages::Snapshot,
};
use crate::{
    MemoryLimit,
    comparison::{
        RowHash, SchemaObject, TablePair, compare_rows, compare_schemas, list_compared_columns,
    },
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
    let base =
        Snapshot { client, tenant, branch: base.unwrap_or(branch), lsn: changes.base_lsn, limit };
    let head = Snapshot { client, tenant, branch, lsn: changes.lsn, limit };
    let (base_schema, head_schema) = try_join!(read_schema(base), read_schema(head))?;
    let (schema, tables) = compare_schemas([&base_schema, &head_schema]);
    let mut diff = BranchDiff { schema, tables: Vec::new() };
    if is_schema_only {
        return Ok(diff);
    }
    let root_pages = tables.values().filter_map(|&pair| find_common_root(pair)).collect();
    let changed_rowids = match changes.page_numbers {
        Some(page_numbers) if page_numbers.is_empty() => return Ok(diff),
        Some(page_numbers) => find_changed_rowids([base, head], &page_numbers, root_pages).await?,
        None => None,
    };
    let hasher = RandomState::new();
    for (name, pair) in tables {
        let Some(query) = create_row_query(pair, changed_rowids.as_ref(), diff.schema.is_empty())
        else {
            continue;
        };
        let streams = try_join!(
            read_rows(base, pair[0].and(Some(&query)), &hasher),
            read_rows(head, pair[1].and(Some(&query)), &hasher)
        )?;
        diff.tables.extend(
            compare_rows(name, streams.into(), limit)
                .await
                .with_context(|| format!("in table {name:?}"))?,
        );
    }
    Ok(diff)
}

async fn read_schema(snapshot: Snapshot<'_>) -> Result<Vec<SchemaObject>> {
    let rows =
        snapshot.open_stream().execute_and_close(include_str!("list_objects.sql")).await?.rows;
    rows.iter()
        .map(|row| Ok(serde_json::from_str(row[0].as_text().context("the schema is not UTF-8")?)?))
        .collect()
}

/// Returns the root page of a table whose unchanged pages hold unchanged rows.
fn find_common_root([base, head]: TablePair<'_>) -> Option<u32> {
    let (base, head) = base.zip(head)?;
    base.root_page
        .filter(|_| base.root_page == head.root_page && head.columns.starts_with(&base.columns))
}

struct RowQuery {
    sql: String,
    /// The key precedes the other columns.
    key_length: usize,
}

/// Returns `None` if the pages show that the table has the same rows.
fn create_row_query(
    pair: TablePair<'_>,
    changes: Option<&ChangedRowids>,
    has_same_schema: bool,
) -> Option<RowQuery> {
    let (mut key, columns) = list_compared_columns(pair);
    let tables = Vec::from_iter(pair.into_iter().flatten());
    let is_unused = |name: &&str| {
        !tables
            .iter()
            .flat_map(|table| &table.columns)
            .any(|column| column.quoted_name.eq_ignore_ascii_case(name))
    };
    let has_rowids = tables.iter().all(|table| table.root_page.is_some());
    let rowid = [r#""rowid""#, r#""_rowid_""#, r#""oid""#]
        .into_iter()
        .find(is_unused)
        .filter(|_| has_rowids);
    if key.is_empty() {
        key = rowid.map_or_else(|| columns.clone(), |rowid| vec![rowid]);
    }
    let mut source = format!("{} AS source", tables[0].quoted_name);
    match (changes, find_common_root(pair).zip(rowid)) {
        (Some(changes), Some((root_page, rowid))) => {
            let ranges = serde_json::json!(changes.ranges_by_root.get(&root_page)?);
            source = format!(
                "json_each('{ranges}') AS bounds CROSS JOIN {source} \
                 ON source.{rowid} BETWEEN bounds.value ->> 0 AND bounds.value ->> 1"
            );
        }
        (Some(changes), None) if !has_rowids && has_same_schema && !changes.has_index_page => {
            return None;
        }
        _ => {}
    }
    // The constant keeps the list valid for tables without a common column.
    let names =
        String::from_iter(key.iter().chain(&columns).map(|name| format!("source.{name}, ")));
    Some(RowQuery { sql: format!("SELECT {names}0 FROM {source}"), key_length: key.len() })
}

/// Without `query`, the stream is empty.
async fn read_rows<'a>(
    snapshot: Snapshot<'_>,
    query: Option<&RowQuery>,
    hasher: &'a RandomState,
) -> Result<impl Stream<Item = Result<RowHash>> + use<'a>> {
    let mut state = None;
    if let Some(RowQuery { sql, key_length }) = query {
        let batch = Batch::from_statements([sql.as_str()]);
        state = Some((snapshot.open_stream().open_cursor(&batch).await?, *key_length));
    }
    let hash_values =
        move |values: &[Value]| serde_json::to_vec(values).map(|bytes| hasher.hash_one(bytes));
    Ok(stream::try_unfold(state, move |state| async move {
        let Some((mut cursor, key_length)) = state else { return Ok(None) };
        loop {
            match cursor.read_entry().await?.context("the response ended before the last row")? {
                CursorEntry::StepBegin { .. } => {}
                CursorEntry::Row(row) => {
                    let hash = RowHash {
                        key: hash_values(&row[..key_length])?,
                        values: hash_values(&row)?,
                    };
                    return Ok(Some((hash, Some((cursor, key_length)))));
                }
                CursorEntry::StepEnd { .. } => return Ok(None),
                CursorEntry::StepError { error, .. } => bail!("{}", error.message),
            }
        }
    }))
}
