//! Tests of the engine on an in-memory store. tests/system/sqlite/sql_equivalence.rs compares it with
//! local SQLite on a real cluster.

mod bulk_runtime;
mod cancelled_writers;
mod early_stages;
mod execution;
mod freed_pages;
mod functions;
mod interrupts;
mod large_files;
mod memory_limits;
mod pooling;
mod sandbox;
mod scheduling;
mod small_pages;
mod stalled_locks;
mod store;
mod transactions;
mod write_queue;

use pagefork_sqlite::{Arguments, Session, SqlError, SqlResult, Value};

/// `INSERT INTO t` for `row_count` rows with a blob of 1,000 bytes.
fn format_bulk_insert(row_count: usize) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})
         INSERT INTO t SELECT randomblob(1000) FROM n"
    )
}

/// Returns the rows in the list format of the sqlite3 shell.
async fn try_query(session: &mut Session, sql: &str) -> SqlResult<String> {
    let mut rows: Vec<Vec<Value<'_>>> = Vec::new();
    session.execute(sql, Arguments::default(), &mut rows).await?;
    let format_value = |value: &Value<'_>| match value {
        Value::Null => String::new(),
        Value::Integer(integer) => integer.to_string(),
        Value::Real(real) => real.to_string(),
        Value::Text(text) => text.to_string(),
        Value::Blob(blob) => blob.escape_ascii().to_string(),
    };
    let format_row =
        |row: &Vec<Value<'_>>| row.iter().map(format_value).collect::<Vec<_>>().join("|");
    Ok(rows.iter().map(format_row).collect::<Vec<_>>().join("\n"))
}

async fn query(session: &mut Session, sql: &str) -> String {
    try_query(session, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
}

async fn run_script(session: &mut Session, sql: &str) {
    session.execute_sequence(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
}

async fn get_error_code(session: &mut Session, sql: &str) -> String {
    match try_query(session, sql).await {
        Ok(rows) => panic!("{sql:.200}: expected an error, got {rows:.200}"),
        Err(SqlError::Sql { code, .. }) => code.to_owned(),
        Err(SqlError::Store(error)) => format!("{:?}", error.code),
    }
}
