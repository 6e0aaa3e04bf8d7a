//! The checks of full-text indexes with external content, which `PRAGMA integrity_check` does not decide.

use std::sync::mpsc;

use pagefork_sqlite::{
    FTS5_TABLE_QUERY, FullTextModule, format_stale_row_queries, parse_option, quote_identifier,
};
use rusqlite::{
    Connection, Params, Result,
    hooks::{AuthAction, AuthContext, Authorization},
};

use crate::integrity::{is_corruption, is_sql_error};

/// Selects a row if the terms of an indexed document are not all in its own row, but all in another one. A gap shifts
/// every later rowid, so the last 100 such documents suffice.
const MOVED_DOCUMENT_QUERY: &str = "SELECT '' FROM (
        SELECT doc, max(term) AS term FROM temp.pagefork_dumped AS dumped
        WHERE NOT EXISTS (SELECT 1 FROM temp.pagefork_rebuilt WHERE term = dumped.term AND doc = dumped.doc)
        GROUP BY doc ORDER BY doc DESC LIMIT 100
    ) AS mismatch CROSS JOIN temp.pagefork_rebuilt AS candidate USING (term)
    WHERE NOT EXISTS (SELECT 1 FROM temp.pagefork_dumped AS dumped WHERE doc = mismatch.doc
        AND NOT EXISTS (SELECT 1 FROM temp.pagefork_rebuilt WHERE term = dumped.term AND doc = candidate.doc))
    LIMIT 1";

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

/// Returns an FTS5 table whose content has implicit rowids, and whose index refers to a missing or a different row.
pub(crate) fn find_renumbered_fts5_table(connection: &mut Connection) -> Result<Option<String>> {
    for table in query_texts(connection, FTS5_TABLE_QUERY, [])? {
        let sql = read_table_sql(connection, &table)?;
        let Some(content_table) = parse_option(&sql, "content") else { continue };
        let key_column = parse_option(&sql, "content_rowid").unwrap_or("rowid".into());
        let [sizes, content, key] = [&format!("{table}_docsize"), &content_table, &key_column]
            .map(|it| quote_identifier(it));
        let key_query = format!("SELECT content.{key} FROM {content} AS content");
        if !reads_implicit_rowid(connection, &key_query)? {
            continue;
        }
        let sql = format!("SELECT '' FROM {sizes} WHERE id NOT IN ({key_query}) LIMIT 1");
        let missing_rows = ignore_sql_error(query_texts(connection, &sql, []))?.unwrap_or_default();
        if !missing_rows.is_empty() || has_moved_document(connection, &table)? {
            return Ok(Some(table));
        }
    }
    Ok(None)
}

/// Returns whether `sql` reads a rowid that no column stores, also through views.
fn reads_implicit_rowid(connection: &mut Connection, sql: &str) -> Result<bool> {
    let (sender, tables) = mpsc::channel();
    connection.authorizer(Some(move |context: AuthContext<'_>| {
        // SQLite reports an `INTEGER PRIMARY KEY` by its column name.
        if let AuthAction::Read { table_name, column_name: "ROWID" } = context.action {
            let _ = sender.send(table_name.to_owned());
        }
        Authorization::Allow
    }))?;
    let result = connection.prepare(sql).map(drop);
    connection.authorizer(None::<fn(AuthContext<'_>) -> Authorization>)?;
    ignore_sql_error(result)?;
    let sql = "SELECT name FROM sqlite_schema WHERE name = ?1 AND rootpage > 0
        AND 'ROWID' NOT IN (SELECT name FROM pragma_table_xinfo(?1))";
    for table in tables.try_iter() {
        if !query_texts(connection, sql, [table])?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Runs [`MOVED_DOCUMENT_QUERY`] on the terms of `table` before and after a rebuild, which it rolls back. Returns `false`
/// if `table` needs a tokenizer or a function of the application.
fn has_moved_document(connection: &Connection, table: &str) -> Result<bool> {
    let name = quote_identifier(table);
    let check = format!("INSERT INTO {name} ({name}, rank) VALUES ('integrity-check', 1)");
    match connection.execute_batch(&check) {
        Err(error) if is_corruption(&error) => {}
        result => return ignore_sql_error(result).map(|_| false),
    }
    connection.execute_batch("BEGIN")?;
    let script = format!(
        "CREATE VIRTUAL TABLE temp.pagefork_terms USING fts5vocab(main, {name}, instance);
        CREATE TEMP TABLE pagefork_dumped (term, doc, PRIMARY KEY (doc, term)) WITHOUT ROWID;
        CREATE TEMP TABLE pagefork_rebuilt (term, doc, PRIMARY KEY (term, doc)) WITHOUT ROWID;
        INSERT OR IGNORE INTO temp.pagefork_dumped SELECT term, doc FROM temp.pagefork_terms ORDER BY doc;
        INSERT INTO main.{name} ({name}) VALUES ('rebuild');
        INSERT OR IGNORE INTO temp.pagefork_rebuilt SELECT term, doc FROM temp.pagefork_terms"
    );
    let rows = (connection.execute_batch(&script))
        .and_then(|()| query_texts(connection, MOVED_DOCUMENT_QUERY, []));
    let rows = ignore_sql_error(rows)?.unwrap_or_default();
    connection.execute_batch("ROLLBACK")?;
    Ok(!rows.is_empty())
}

/// Returns whether `table` is an FTS4 table of external content whose index matches the rows that it covers.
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
