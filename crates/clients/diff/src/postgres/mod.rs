//! Compares two PostgreSQL databases. Each server scans its tables, and returns two hashes for each row.

mod passwords;
mod sequences;

use std::str::Utf8Chunk;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use pagefork_postgres_transfer::{convert_error, select_database};
use pagefork_sdk::{ApiClient, BranchDiff};
use tokio::try_join;
use tokio_postgres::{Client, error::SqlState};

use self::{
    passwords::compare_passwords,
    sequences::{SequenceValues, compare_sequences, read_sequences},
};
use crate::{
    MemoryLimit,
    comparison::{
        Column, SchemaObject, Table, compare_schemas, list_added_columns, list_compared_columns,
    },
    row_comparison::{RowComparison, RowHash},
};

/// Gives both sessions one snapshot each, the same text for equal values, and a similar order of rows.
const BEGIN_COMPARISON: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET search_path = pg_catalog;
    SET ROLE NONE; SET quote_all_identifiers = off; SET standard_conforming_strings = on; SET array_nulls = on;
    SET timezone = 'UTC'; SET datestyle = 'ISO'; SET intervalstyle = postgres; SET extra_float_digits = 3;
    SET bytea_output = hex; SET lc_monetary = 'C'; SET row_security = off; SET statement_timeout = 0;
    SET idle_in_transaction_session_timeout = 0; SET synchronize_seqscans = off; SET max_parallel_workers_per_gather = 0";
const MAX_SNAPSHOT_COUNT: usize = 20;
/// The errors that an object causes if it is dropped, renamed or locked after the snapshot.
const CONCURRENT_DDL_CODES: [SqlState; 6] = [
    SqlState::UNDEFINED_TABLE,
    SqlState::UNDEFINED_COLUMN,
    SqlState::UNDEFINED_OBJECT,
    SqlState::UNDEFINED_SCHEMA,
    SqlState::INTERNAL_ERROR,
    SqlState::T_R_DEADLOCK_DETECTED,
];

pub async fn diff_postgres_databases(
    client: &ApiClient,
    base_url: &str,
    url: &str,
    is_schema_only: bool,
    limit: MemoryLimit,
) -> Result<BranchDiff> {
    let ((base, base_schema, base_sequences), (head, head_schema, head_sequences)) = try_join!(
        read_database(client, base_url, is_schema_only, limit),
        read_database(client, url, is_schema_only, limit)
    )?;
    ensure!(base.is_some() || head.is_some(), "the database exists on neither side");
    let (schema, tables) = compare_schemas([&base_schema, &head_schema]);
    let mut diff = BranchDiff { schema, ..Default::default() };
    if head_schema.iter().any(|it| it.object_type == "role" && it.name != "postgres") {
        match compare_passwords(client, base_url, url).await? {
            Some(changes) => diff.schema.extend(changes),
            None => diff.not_compared.push("passwords".to_owned()),
        }
    }
    for (name, pair) in tables.into_iter().filter(|_| !is_schema_only) {
        let (key, columns) = list_compared_columns(pair);
        let conditions = list_added_columns(pair).into_iter().map(format_update_condition);
        let [base_hashes, hashes] = [String::new(), String::from_iter(conditions)].map(|suffix| {
            let key = if key.is_empty() { &columns } else { &key };
            let [key_hash, hash] = [key, &columns].map(|it| {
                format!("hashtextextended(ROW({})::text COLLATE \"C\", 0)", it.join(", "))
            });
            format!("{key_hash}, {hash} # (false{suffix})::integer")
        });
        let mut comparison = RowComparison::new(name, limit);
        while comparison.needs_pass() {
            let streams = try_join!(
                read_rows(base.as_ref().zip(pair[0]), &base_hashes),
                read_rows(head.as_ref().zip(pair[1]), &hashes)
            )?;
            comparison
                .run_pass(streams.into())
                .await
                .with_context(|| format!("in table {name:?}"))?;
        }
        diff.tables.extend(comparison.into_change());
    }
    diff.tables.extend(compare_sequences(&base_sequences, &head_sequences));
    Ok(diff)
}

/// Returns the definition of each object below a heading, ordered by type and name.
pub async fn describe_postgres_schema(
    client: &ApiClient,
    url: &str,
    limit: MemoryLimit,
) -> Result<String> {
    let session = client.connect_postgres(url).await.map_err(convert_error)?;
    let (objects, _) = read_schema(&session, true, limit).await?;
    let mut entries = Vec::from_iter(objects.into_iter().map(|object| {
        format!("-- {} {}\n{}\n\n", object.object_type, object.name, object.definition)
    }));
    entries.sort_unstable();
    Ok(entries.concat())
}

/// Returns a disjunct that holds if `column` differs from its initial value.
fn format_update_condition(column: &Column) -> String {
    let name = &column.quoted_name;
    match &column.initial_value {
        Some(value) => {
            format!(" OR num_nulls({name}) = 1 OR format('%s', {name}) COLLATE \"C\" <> {value}")
        }
        None => format!(" OR num_nulls({name}) = 0"),
    }
}

/// Also returns the session, whose transaction stays open. A missing database has no session, and only the objects
/// that all databases share.
async fn read_database(
    client: &ApiClient,
    url: &str,
    is_schema_only: bool,
    limit: MemoryLimit,
) -> Result<(Option<Client>, Vec<SchemaObject>, SequenceValues)> {
    match client.connect_postgres(url).await {
        Err(error) if error.code() == Some(&SqlState::INVALID_CATALOG_NAME) => {}
        session => {
            let session = session.map_err(convert_error)?;
            let (objects, sequences) = read_schema(&session, is_schema_only, limit).await?;
            return Ok((Some(session), objects, sequences));
        }
    }
    let url = select_database(url, Some("template1"));
    let session = client.connect_postgres(&url).await.map_err(convert_error)?;
    let (mut objects, _) = read_schema(&session, true, limit).await?;
    objects.retain(|SchemaObject { object_type, name, .. }| match object_type.as_str() {
        "role" => true,
        "database" => name != "template1",
        "setting" => name.ends_with(" in every database") || name.contains(" in database "),
        "privileges" => name.starts_with("parameter "),
        _ => false,
    });
    Ok((None, objects, SequenceValues::new()))
}

/// Definitions, names and the files of tables follow the newest catalog instead of the snapshot. A transaction is
/// therefore used only if it lists the same schema as the preceding one, and has locked its tables unchanged.
async fn read_schema(
    session: &Client,
    is_schema_only: bool,
    limit: MemoryLimit,
) -> Result<(Vec<SchemaObject>, SequenceValues)> {
    let (mut previous_objects, mut cause) = (None, anyhow!("its schema or tables kept changing"));
    for _ in 0..MAX_SNAPSHOT_COUNT {
        session.batch_execute(BEGIN_COMPARISON).await.map_err(convert_error)?;
        let attempt = async {
            let objects = list_objects(session, limit).await?;
            let is_stable = previous_objects.as_ref() == Some(&objects)
                && (is_schema_only || lock_tables(session, &objects).await?);
            let sequences = match is_stable && !is_schema_only {
                true => read_sequences(session).await?,
                false => SequenceValues::new(),
            };
            anyhow::Ok((objects, sequences, is_stable))
        };
        match attempt.await {
            Ok((objects, sequences, true)) => return Ok((objects, sequences)),
            Ok((objects, _, false)) => previous_objects = Some(objects),
            Err(error) => {
                let error = error.downcast::<tokio_postgres::Error>()?;
                let is_transient =
                    error.code().is_some_and(|code| CONCURRENT_DDL_CODES.contains(code));
                cause = convert_error(error);
                if !is_transient {
                    return Err(cause);
                }
            }
        }
        session.batch_execute("ROLLBACK").await.map_err(convert_error)?;
    }
    Err(cause
        .context(format!("cannot read one state of a branch in {MAX_SNAPSHOT_COUNT} attempts")))
}

/// Returns whether each table still has the name, columns and file that the snapshot shows.
async fn lock_tables(session: &Client, objects: &[SchemaObject]) -> Result<bool> {
    let names =
        Vec::from_iter(objects.iter().filter_map(|it| Some(&it.table.as_ref()?.quoted_name)));
    // `LOCK TABLE` refuses a materialized view.
    let queries = names.iter().map(|name| format!("SELECT FROM ONLY {name} LIMIT 0;"));
    session.batch_execute(&String::from_iter(queries)).await?;
    let row = session.query_one(include_str!("count_unchanged_tables.sql"), &[&names]).await?;
    Ok(row.try_get::<_, i64>(0)? == names.len() as i64)
}

async fn list_objects(session: &Client, limit: MemoryLimit) -> Result<Vec<SchemaObject>> {
    let max_length = i32::try_from(limit.max_bytes).unwrap_or(i32::MAX);
    let rows = session.query_raw(include_str!("list_objects.sql"), [max_length]).await;
    let (mut rows, mut objects, mut size_bytes) = (Box::pin(rows?), Vec::<SchemaObject>::new(), 0);
    while let Some(row) = rows.try_next().await? {
        let text = &decode_text(row.try_get(0)?, r"\\x");
        size_bytes += text.len();
        limit.check_size(size_bytes)?;
        objects.push(serde_json::from_str(text)?);
    }
    objects.sort_by(|left, right| {
        (&left.name, &left.object_type).cmp(&(&right.name, &right.object_type))
    });
    Ok(objects)
}

/// A shared catalog has the encoding of whichever session wrote it. Each invalid byte becomes `prefix` and its digits.
fn decode_text(bytes: &[u8], prefix: &str) -> String {
    let decode_chunk = |chunk: Utf8Chunk<'_>| {
        let escapes = chunk.invalid().iter().map(|byte| format!("{prefix}{byte:02x}"));
        chunk.valid().to_owned() + &String::from_iter(escapes)
    };
    bytes.utf8_chunks().map(decode_chunk).collect()
}

/// Without `source`, the stream is empty.
async fn read_rows(
    source: Option<(&Client, &Table)>,
    hashes: &str,
) -> Result<impl Stream<Item = Result<RowHash>> + use<>> {
    let mut rows = None;
    if let Some((session, Table { quoted_name, .. })) = source {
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
