//! Runs the statements of the SQLite workloads on PostgreSQL, with results and errors of the same types.

use futures_util::TryStreamExt;
use pagefork_sdk::{ApiError, SqlError, Statement, StatementResult, Value};
use tokio_postgres::{
    Client, Row,
    error::SqlState,
    types::{ToSql, Type},
};

/// Takes one round trip. `statement` numbers its parameters as SQLite does, from `?1`.
pub async fn execute_statement(
    client: &Client,
    statement: &Statement,
) -> Result<StatementResult, ApiError> {
    let arguments = statement.args.iter().map(|value| -> (&(dyn ToSql + Sync), Type) {
        match value {
            Value::Null => (&None::<i64>, Type::INT8),
            Value::Integer(integer) => (integer, Type::INT8),
            Value::Float(float) => (float, Type::FLOAT8),
            Value::Text(text) => (text, Type::TEXT),
            Value::Blob(blob) => (blob, Type::BYTEA),
        }
    });
    let (sql, arguments) = (statement.sql.replace('?', "$"), Vec::from_iter(arguments));
    let mut stream =
        std::pin::pin!(client.query_typed_raw(&sql, arguments).await.map_err(convert_error)?);
    let mut rows = Vec::new();
    while let Some(row) = stream.try_next().await.map_err(convert_error)? {
        let values = (0..row.len()).map(|index| convert_value(&row, index));
        let values = values.collect::<Result<_, _>>();
        rows.push(values.map_err(|error| create_sql_error(SqlState::DATATYPE_MISMATCH, &error))?);
    }
    let affected_row_count = stream.rows_affected().unwrap_or(0);
    Ok(StatementResult { rows, affected_row_count, ..StatementResult::default() })
}

fn convert_value(row: &Row, index: usize) -> Result<Value, tokio_postgres::Error> {
    Ok(match *row.columns()[index].type_() {
        Type::INT4 => Value::Integer(row.try_get::<_, i32>(index)?.into()),
        Type::INT8 => Value::Integer(row.try_get(index)?),
        Type::BYTEA => Value::Blob(row.try_get(index)?),
        _ => Value::Text(row.try_get(index)?),
    })
}

fn create_sql_error(code: SqlState, error: &dyn std::error::Error) -> ApiError {
    SqlError { code: Some(code.code().to_owned()), message: error.to_string() }.into()
}

pub fn convert_error(error: tokio_postgres::Error) -> ApiError {
    match error.as_db_error() {
        // After a connection failure, a commit may have been applied.
        Some(cause) if *cause.code() != SqlState::CONNECTION_FAILURE => {
            create_sql_error(cause.code().clone(), cause)
        }
        _ => ApiError::Transport(format!("{:#}", anyhow::Error::new(error))),
    }
}
