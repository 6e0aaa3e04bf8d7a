//! The checks of full-text indexes with external content, which `PRAGMA integrity_check` does not decide.

use pagefork_sqlite::{
    FTS5_TABLE_QUERY, FullTextModule, format_stale_row_queries, parse_option, quote_identifier,
};
use rusqlite::{Connection, Params, Result};

use crate::integrity::{is_corruption, is_sql_error};

/// Selects a row if the column `?2` of the table or view `?1` can be a rowid that no column stores. Every primary key
/// other than an `INTEGER PRIMARY KEY` has an index.
const IMPLICIT_KEY_QUERY: &str = "SELECT name FROM sqlite_schema WHERE name = ?1 COLLATE NOCASE AND CASE type
    WHEN 'view' THEN sql LIKE '%rowid%'
    WHEN 'table' THEN rootpage > 0 AND NOT EXISTS (SELECT 1 FROM pragma_table_xinfo(?1) WHERE name = ?2 COLLATE NOCASE
        OR pk AND 'pk' NOT IN (SELECT origin FROM pragma_index_list(?1))) END";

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

/// Returns an FTS5 table that differs from the rows that it covers, if a dump can have renumbered those rows.
pub(crate) fn find_renumbered_fts5_table(connection: &Connection) -> Result<Option<String>> {
    for table in query_texts(connection, FTS5_TABLE_QUERY, [])? {
        let sql = read_table_sql(connection, &table)?;
        let content_table = parse_option(&sql, "content").unwrap_or_default();
        let key_column = parse_option(&sql, "content_rowid").unwrap_or("rowid".into());
        if query_texts(connection, IMPLICIT_KEY_QUERY, [&content_table, &key_column])?.is_empty() {
            continue;
        }
        let name = quote_identifier(&table);
        let check = format!("INSERT INTO {name} ({name}, rank) VALUES ('integrity-check', 1)");
        let is_intact = match connection.execute_batch(&check) {
            Err(error) if is_corruption(&error) => is_intact_partial_index(connection, &table)?,
            // Without the application's tokenizer, only a rowid that no longer exists is evidence.
            Err(error) if is_sql_error(&error) => {
                let [sizes, content, key] =
                    [&format!("{table}_docsize"), &content_table, &key_column]
                        .map(|it| quote_identifier(it));
                let sql = format!(
                    "SELECT '' FROM {sizes} WHERE id NOT IN (SELECT {key} FROM {content}) LIMIT 1"
                );
                ignore_sql_error(query_texts(connection, &sql, []))?.unwrap_or_default().is_empty()
            }
            result => result.map(|()| true)?,
        };
        if !is_intact {
            return Ok(Some(table));
        }
    }
    Ok(None)
}

/// Returns whether `table` is a full-text table of external content whose index matches the rows that it covers.
///
/// SQLite checks a copy of the index in `temp`, beside a copy of only those rows.
pub(crate) fn is_intact_partial_index(connection: &Connection, table: &str) -> Result<bool> {
    let sql = read_table_sql(connection, table)?;
    // SQLite stores this prefix in normalized form.
    let (Some(definition), Some(content_table)) =
        (sql.strip_prefix("CREATE VIRTUAL TABLE "), parse_option(&sql, "content"))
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
             WHERE rowid IN (SELECT rowid FROM main.{})",
            format_name("_docsize")
        ),
        format!("CREATE VIRTUAL TABLE temp.{definition}"),
    ];
    let is_fts5 = query_texts(connection, FTS5_TABLE_QUERY, [])?.iter().any(|name| name == table);
    let (suffixes, check_arguments) = match is_fts5 {
        true => {
            (&["_data", "_idx", "_docsize", "_config"][..], ", rank) VALUES ('integrity-check', 1")
        }
        false => (&["_segments", "_segdir"][..], ") VALUES ('integrity-check'"),
    };
    for name in suffixes.iter().copied().map(format_name) {
        statements.push(format!("REPLACE INTO temp.{name} SELECT * FROM main.{name}"));
    }
    statements.push(format!("INSERT INTO temp.{0} ({0}{check_arguments})", format_name("")));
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
