//! The checks of full-text indexes with external content, which `PRAGMA integrity_check` does not decide.

use std::sync::mpsc;

use pagefork_sqlite::{
    FTS5_TABLE_QUERY, FullTextModule, format_stale_row_queries, parse_module_name, parse_option,
    quote_identifier,
};
use rusqlite::{
    Connection, Params, Result,
    hooks::{AuthAction, AuthContext, Authorization},
};

use crate::error_kinds::{is_corruption, is_sql_error};

/// Returns an FTS5 table that has an earlier SQLite's tokens for a real number. Skips a table that needs a
/// tokenizer or a function of the application.
pub(crate) fn find_stale_fts5_table(connection: &Connection) -> Result<Option<String>> {
    for table in query_texts(connection, FTS5_TABLE_QUERY, [])? {
        let table_sql = read_table_sql(connection, &table)?;
        let sql = "SELECT name FROM pragma_table_info(?, 'main')";
        let columns = ignore_sql_error(query_texts(connection, sql, [&table]))?.unwrap_or_default();
        let module = FullTextModule::Fts5;
        let mut checks = Vec::from_iter(
            columns.iter().map(|it| format_stale_row_queries(module, &table, &table_sql, it)),
        );
        for query in module.format_source_statements(&table, &table_sql).unwrap_or_default() {
            let sources = ignore_sql_error(query_texts(connection, &query, []))?;
            checks
                .extend(sources.iter().flatten().map(|it| module.format_queries(&table, None, it)));
        }
        for queries in checks {
            for sql in queries {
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

/// Returns a full-text table that may refer to implicit rowids: those of its external content, or, if it
/// is contentless, those of any table.
pub(crate) fn find_index_of_implicit_rowids(connection: &mut Connection) -> Result<Option<String>> {
    const ORDINARY_TABLE_QUERY: &str = "SELECT name FROM pragma_table_list
        WHERE schema = 'main' AND type = 'table' AND NOT wr AND name NOT GLOB 'sqlite_*'";
    for table in list_virtual_tables(connection, &["fts4", "fts5"])? {
        let sql = read_table_sql(connection, &table)?;
        let (content_tables, key) = match parse_option(&sql, "content") {
            None => continue,
            Some(name) if name.is_empty() => {
                (query_texts(connection, ORDINARY_TABLE_QUERY, [])?, "_rowid_".into())
            }
            Some(name) => {
                (vec![name], parse_option(&sql, "content_rowid").unwrap_or("rowid".into()))
            }
        };
        for content_table in content_tables {
            let [content, key] = [&content_table, &key].map(|name| quote_identifier(name));
            let key_query =
                format!("SELECT quote(content.{key}) FROM {content} AS content LIMIT 1");
            // The dump of an empty table is the same with `--preserve-rowids`.
            if reads_implicit_rowid(connection, &key_query)?
                && !query_texts(connection, &key_query, [])?.is_empty()
            {
                return Ok(Some(table));
            }
        }
    }
    Ok(None)
}

pub(crate) fn list_virtual_tables(
    connection: &Connection,
    modules: &[&str],
) -> Result<Vec<String>> {
    let mut tables = Vec::new();
    let sql = "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage = 0";
    for table in query_texts(connection, sql, [])? {
        let module = parse_module_name(&read_table_sql(connection, &table)?);
        tables.extend(module.filter(|module| modules.contains(&&**module)).map(|_| table));
    }
    Ok(tables)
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

pub(crate) fn read_table_sql(connection: &Connection, table: &str) -> Result<String> {
    let sql = "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ?";
    Ok(query_texts(connection, sql, [table])?.concat())
}

pub(crate) fn query_texts(
    connection: &Connection,
    sql: &str,
    arguments: impl Params,
) -> Result<Vec<String>> {
    connection.prepare(sql)?.query_map(arguments, |row| row.get(0))?.collect()
}

fn ignore_sql_error<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if is_sql_error(&error) => Ok(None),
        result => result.map(Some),
    }
}
