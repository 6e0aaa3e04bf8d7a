//! The checks of full-text indexes with external content, which `PRAGMA integrity_check` does not decide.

use pagefork_sqlite::{
    FTS5_TABLE_QUERY, FullTextModule, format_stale_row_queries, parse_content_option,
    quote_identifier,
};
use rusqlite::{Connection, Params, Result};

use crate::integrity::{is_corruption, is_sql_error};

/// Returns an FTS5 table that has an earlier SQLite's tokens for a real number. Skips a table that needs a
/// tokenizer or a function of the application.
pub(crate) fn find_stale_fts5_table(connection: &Connection) -> Result<Option<String>> {
    for table in query_texts(connection, FTS5_TABLE_QUERY, [])? {
        let table_sql = read_table_sql(connection, &table)?;
        let sql = "SELECT name FROM pragma_table_info(?, 'main')";
        for column in ignore_sql_error(query_texts(connection, sql, [&table]))?.unwrap_or_default()
        {
            for sql in format_stale_row_queries(FullTextModule::Fts5, &table, &table_sql, &column) {
                match ignore_sql_error(query_texts(connection, &sql, []))? {
                    Some(rows) if rows.is_empty() => break,
                    Some(_) => return Ok(Some(table)),
                    None => {}
                }
            }
        }
    }
    Ok(None)
}

/// Returns whether `table` is an FTS4 table of external content whose index matches the rows that it covers.
///
/// SQLite checks a copy of the index in `temp`, beside a copy of only those rows.
pub(crate) fn is_intact_partial_index(connection: &Connection, table: &str) -> Result<bool> {
    let sql = read_table_sql(connection, table)?;
    // SQLite stores this prefix in normalized form.
    let (Some(definition), Some(content_table)) =
        (sql.strip_prefix("CREATE VIRTUAL TABLE "), parse_content_option(&sql))
    else {
        return Ok(false);
    };
    let format_name = |suffix| quote_identifier(&format!("{table}{suffix}"));
    let column_query = "SELECT name FROM pragma_table_xinfo(?, 'main') WHERE hidden != 1";
    let columns = ignore_sql_error(query_texts(connection, column_query, [&content_table]))?;
    let columns =
        Vec::from_iter(columns.iter().flatten().map(|it| quote_identifier(it))).join(", ");
    let content_table = quote_identifier(&content_table);
    let mut statements = vec![
        format!("CREATE TEMP TABLE {content_table} ({columns})"),
        format!(
            "INSERT INTO temp.{content_table} (_rowid_, {columns})
             SELECT rowid, * FROM main.{content_table}
             WHERE rowid IN (SELECT docid FROM main.{})",
            format_name("_docsize")
        ),
        format!("CREATE VIRTUAL TABLE temp.{definition}"),
    ];
    for name in ["_segments", "_segdir"].map(format_name) {
        statements.push(format!("INSERT INTO temp.{name} SELECT * FROM main.{name}"));
    }
    statements
        .push(format!("INSERT INTO temp.{0} ({0}) VALUES ('integrity-check')", format_name("")));
    connection.execute_batch("SAVEPOINT index_copy")?;
    let result = statements.iter().try_for_each(|sql| connection.execute(sql, []).map(drop));
    match result {
        Err(error) if !is_corruption(&error) && !is_sql_error(&error) => Err(error),
        _ => {
            connection.execute_batch("ROLLBACK TO index_copy; RELEASE index_copy")?;
            Ok(result.is_ok())
        }
    }
}

fn read_table_sql(connection: &Connection, table: &str) -> Result<String> {
    let sql = "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ?";
    Ok(query_texts(connection, sql, [table])?.concat())
}

fn query_texts(connection: &Connection, sql: &str, arguments: impl Params) -> Result<Vec<String>> {
    connection.prepare(sql)?.query_map(arguments, |row| row.get(0))?.collect()
}

fn ignore_sql_error<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_sql_error(&error) => Ok(None),
        result => result.map(Some),
    }
}
