//! Checks a source file with the version of SQLite that query nodes run.

use std::collections::HashSet;

use pagefork_sqlite::{IndexedTable, quote_identifier};
use pagefork_sqlite_format::free_space::{FreeSpace, PageReferenceCheck};
use rusqlite::{Connection, Result};

use crate::{
    error_kinds::{is_corruption, is_sql_error},
    full_text::{is_intact_partial_index, query_texts},
};

/// Describes why [`PageReferenceCheck`] fails, if it does.
pub(crate) fn find_reference_conflict(
    connection: &Connection,
    free_space: &FreeSpace,
) -> Result<Option<String>> {
    let find_conflict = || {
        let mut check = free_space.create_reference_check();
        let mut statement = connection.prepare(PageReferenceCheck::QUERY)?;
        for page_number in statement.query_map([], |row| row.get(0))? {
            if let Err(error) = check.add_reference(page_number?) {
                return Ok(Some(error.message.to_string()));
            }
        }
        Ok(None)
    };
    match find_conflict() {
        Err(error) if is_corruption(&error) || is_sql_error(&error) => Ok(Some(error.to_string())),
        result => result,
    }
}

/// Skips the checks that need a collation, a function or a module of the application.
pub(crate) fn find_corruption(connection: &Connection) -> Result<Option<String>> {
    // A constraint may call a function that only the application defines.
    connection.execute_batch("PRAGMA ignore_check_constraints = on")?;
    let mut partial_tables = HashSet::new();
    let mut run_check = |pragma: &str, argument: &str| {
        let sql = format!("PRAGMA {pragma}({argument})");
        match connection.query_row(&sql, [], |row| row.get::<_, String>(0)) {
            Err(error) if is_sql_error(&error) => Ok(None),
            Err(error) if is_corruption(&error) => Ok(Some(error.to_string())),
            Ok(text) if is_unverifiable_index(&text) => Ok(None),
            Ok(text) => match parse_index_mismatch(&text) {
                Some(table)
                    if partial_tables.contains(table)
                        || is_intact_partial_index(connection, table)? =>
                {
                    partial_tables.insert(table.to_owned());
                    Ok(None)
                }
                _ => Ok(Some(text)),
            },
            Err(error) => Err(error),
        }
    };
    let is_problem = |text: &String| text != "ok";
    if let Some(text) = run_check("integrity_check", "1")? {
        return Ok(Some(text).filter(is_problem));
    }
    // This one evaluates no index expression.
    if let Some(text) = run_check("quick_check", "1")?.filter(is_problem) {
        return Ok(Some(text));
    }
    let mut tables =
        connection.prepare("SELECT quote(name) FROM sqlite_schema WHERE type = 'table'")?;
    for name in tables.query_map([], |row| row.get::<_, String>(0))? {
        let name = name?;
        let text = match run_check("integrity_check", &name)? {
            None => run_check("quick_check", &name)?,
            text => text,
        };
        if let Some(text) = text.filter(is_problem) {
            return Ok(Some(text));
        }
    }
    Ok(None)
}

/// Returns an index that depends on the version of SQLite, and that `integrity_check` skips because its
/// table needs a collation or a function of the application.
pub(crate) fn find_unverifiable_index(connection: &Connection) -> Result<Option<String>> {
    for IndexedTable { name, definition, indexes } in list_indexed_tables(connection)? {
        let Some((index, _)) =
            indexes.into_iter().find(|(_, sql)| !definition.is_portable_index(sql))
        else {
            continue;
        };
        let sql = format!("PRAGMA integrity_check({})", quote_identifier(&name));
        if connection.prepare(&sql).is_err_and(|error| is_sql_error(&error)) {
            return Ok(Some(index));
        }
    }
    Ok(None)
}

fn list_indexed_tables(connection: &Connection) -> Result<Vec<IndexedTable>> {
    let mut statement = connection.prepare(IndexedTable::QUERY)?;
    let rows =
        statement.query_map([], |row| <(_, _, _, _)>::try_from(row).map(<[String; 4]>::from))?;
    Ok(IndexedTable::parse_rows(&rows.collect::<Result<Vec<_>>>()?))
}

/// Returns no rows if the file is corrupt, or the query needs a function of the application.
fn ignore_refusal<T>(result: Result<Vec<T>>) -> Result<Vec<T>> {
    match result {
        Err(error) if is_corruption(&error) || is_sql_error(&error) => Ok(Vec::new()),
        result => result,
    }
}

/// Returns the message of the first [`pagefork_sqlite::ImportCheck`] that fails. Skips those that cannot run.
pub(crate) fn run_import_checks(
    connection: &Connection,
    checks_integrity: bool,
) -> Result<Option<String>> {
    for IndexedTable { name, definition, indexes } in
        ignore_refusal(list_indexed_tables(connection))?
    {
        for check in
            indexes.iter().flat_map(|(index, sql)| definition.list_import_checks(&name, index, sql))
        {
            if (checks_integrity || !check.is_optional)
                && !ignore_refusal(query_texts(connection, &check.query, []))?.is_empty()
            {
                return Ok(Some(check.message));
            }
        }
    }
    Ok(None)
}

/// Returns the table, if `message` reports a full-text index that differs from its content.
pub(crate) fn parse_index_mismatch(message: &str) -> Option<&str> {
    let parse_fts5 =
        || message.strip_prefix("fts5: checksum mismatch for table \"")?.strip_suffix('"');
    (message.strip_prefix("malformed inverted index for FTS3 table main."))
        .or_else(|| message.strip_prefix("malformed inverted index for FTS4 table main."))
        .or_else(|| message.strip_prefix("malformed inverted index for FTS5 table main."))
        .or_else(parse_fts5)
}

/// Returns whether `message` is about a full-text index that needs a function of the application.
fn is_unverifiable_index(message: &str) -> bool {
    message.starts_with("unable to validate the inverted index")
        && message.ends_with("SQL logic error")
}

/// A dump copies a full-text index, whose tokens for a `REAL` depend on the version of SQLite. This
/// rebuilds each one that differs from the content that its table stores.
pub(crate) fn rebuild_full_text_indexes(connection: &Connection) -> Result<()> {
    let sql = "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage = 0
        AND sql NOT LIKE '%content=%' AND name || '_content' IN (SELECT name FROM sqlite_schema)";
    let tables: Vec<String> =
        connection.prepare(sql)?.query_map([], |row| row.get(0))?.collect::<Result<_>>()?;
    for table in tables {
        let name = quote_identifier(&table);
        let sql = format!("PRAGMA integrity_check({name})");
        // `find_corruption` reports every other result.
        let result = connection.query_row(&sql, [], |row| row.get::<_, String>(0));
        if result.is_ok_and(|message| parse_index_mismatch(&message) == Some(&table)) {
            connection.execute_batch(&format!("INSERT INTO {name} ({name}) VALUES ('rebuild')"))?;
        }
    }
    Ok(())
}
