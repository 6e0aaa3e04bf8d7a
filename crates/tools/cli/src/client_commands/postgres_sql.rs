//! `pagefork sql` on a branch of a PostgreSQL tenant.

use std::{
    io::{self, Write},
    pin::pin,
};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::TryStreamExt;
use pagefork_postgres_transfer::{
    EncodedStatement, PostgresSplitter, convert_error, take_statement,
};
use pagefork_sdk::{ApiClient, Column, ColumnTypeRecorder, Value};
use pagefork_sqlite_transfer::sql_splitter::INPUT_CHUNK_BYTES;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_postgres::{
    Client, SimpleQueryMessage,
    error::{DbError, Severity, SqlState},
    types::Type,
};

use super::{output::escape_text, sql_output::ResultPrinter, sql_progress::ScriptProgress};

/// The two times are equal only in a transaction's first statement.
const SELECT_IF_IN_TRANSACTION: &str =
    "SELECT WHERE pg_catalog.transaction_timestamp() <> pg_catalog.statement_timestamp()";
const INVALID_RESULT_MESSAGE: &str = "the statement may have been applied, but its result is not UTF-8; \
    use neither another client_encoding nor a BINARY cursor";

/// Runs each statement once it is complete. Closing the connection rolls back an open transaction.
pub async fn run_script(
    api_client: &ApiClient,
    url: &str,
    mut input: impl AsyncRead + Unpin,
    printer: &mut ResultPrinter<'_>,
) -> Result<()> {
    let connection = api_client.connect_postgres_with_column_types(url, print_notice).await;
    let (client, recorder) = connection.context("cannot connect to the branch")?;
    let (mut splitter, mut chunk) = (PostgresSplitter::default(), vec![0; INPUT_CHUNK_BYTES]);
    let mut progress = ScriptProgress::default();
    loop {
        let length = input.read(&mut chunk).await.context("cannot read standard input")?;
        splitter.add_input(&chunk[..length]);
        while let Some(EncodedStatement { bytes, line_number }) =
            take_statement(&mut splitter, &client).await?
        {
            let sql = str::from_utf8(&bytes)
                .with_context(|| format!("line {line_number}: the statement is not UTF-8"))?;
            (run_statement(&client, &recorder, sql, printer).await)
                .with_context(|| format!("line {line_number}"))?;
            progress.record_success(sql);
        }
        printer.flush_output()?;
        if length == 0 {
            break;
        }
    }
    let messages = client.simple_query(SELECT_IF_IN_TRANSACTION).await.map_err(convert_error);
    let is_row = |message: &_| matches!(message, SimpleQueryMessage::Row(_));
    progress.check_final_state(messages.map(|messages| !messages.iter().any(is_row)))
}

/// PostgreSQL reports a `GRANT` or `REVOKE` without effect only in a warning.
fn print_notice(notice: DbError) {
    let _ = writeln!(io::stderr(), "{}: {}", notice.severity(), escape_text(notice.message()));
}

async fn run_statement(
    client: &Client,
    recorder: &ColumnTypeRecorder,
    sql: &str,
    printer: &mut ResultPrinter<'_>,
) -> Result<()> {
    ensure!(
        !sql.starts_with('\\')
            && !sql.get(..4).is_some_and(|word| word.eq_ignore_ascii_case("copy")),
        "COPY and psql's commands are not supported here; use `pagefork import` or psql"
    );
    let mut messages = pin!(client.simple_query_raw(sql).await.map_err(convert_error)?);
    let (mut has_columns, mut column_types) = (false, Vec::new());
    while let Some(message) = messages.try_next().await.map_err(convert_statement_error)? {
        match message {
            SimpleQueryMessage::RowDescription(columns) => {
                has_columns = true;
                // Values arrive as text, and only JSON needs their types.
                if printer.is_json() {
                    column_types = recorder.list_column_types();
                }
                let names = columns.iter().map(|column| Some(column.name().to_owned()));
                printer.begin_result(names.map(|name| Column { name }).collect())?;
            }
            SimpleQueryMessage::Row(row) => {
                let values = (0..row.len()).map(|index| {
                    let text = row.try_get(index).context(INVALID_RESULT_MESSAGE)?;
                    Ok(parse_value(text, column_types.get(index).and_then(Option::as_ref)))
                });
                printer.print_row(values.collect::<Result<_>>()?)?;
            }
            SimpleQueryMessage::CommandComplete(row_count) => {
                if !has_columns {
                    printer.begin_result(Vec::new())?;
                }
                printer.end_result(Some(row_count))?;
            }
            _ => {}
        }
    }
    Ok(())
}

/// A `numeric` stays text, because a JSON reader would round it.
fn parse_value(text: Option<&str>, value_type: Option<&Type>) -> Value {
    let Some(text) = text else { return Value::Null };
    let number = match value_type {
        Some(&Type::INT2 | &Type::INT4 | &Type::INT8) => text.parse().ok().map(Value::Integer),
        Some(&Type::FLOAT4 | &Type::FLOAT8) => {
            text.parse().ok().filter(|float: &f64| float.is_finite()).map(Value::Float)
        }
        _ => None,
    };
    number.unwrap_or_else(|| Value::Text(text.to_owned()))
}

/// For a statement that was sent. The end of the session leaves its outcome unknown.
fn convert_statement_error(error: tokio_postgres::Error) -> anyhow::Error {
    let may_be_applied = error.as_db_error().is_none_or(|error| {
        matches!(error.parsed_severity(), Some(Severity::Fatal | Severity::Panic))
            || [
                SqlState::TRANSACTION_RESOLUTION_UNKNOWN,
                SqlState::T_R_STATEMENT_COMPLETION_UNKNOWN,
            ]
            .contains(error.code())
    });
    let code = error.code().map_or_else(String::new, |code| format!(" (SQLSTATE {})", code.code()));
    let hint = match may_be_applied {
        true => "\nhint: the statement may have been applied; check before repeating it",
        false => "",
    };
    anyhow!("{:#}{code}{hint}", convert_error(error))
}
