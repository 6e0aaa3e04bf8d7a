//! Rebuilds the indexes of an uploaded file whose entries another version of SQLite computed differently.

use std::collections::BTreeSet;

use pagefork_types::error;

use crate::{
    IndexedTable, SqlError, SqlResult, Value,
    file_connection::FileConnection,
    full_text_indexes::{
        FTS4_TABLE_QUERY, FTS5_TABLE_QUERY, FullTextModule, format_stale_row_queries,
        quote_identifier,
    },
};

/// Holds for a partial index, and for an index on an expression or a virtual column.
const IS_COMPUTED_INDEX: &str =
    "EXISTS (SELECT 1 FROM pragma_index_list(entry.tbl_name) WHERE name = entry.name AND partial)
    OR EXISTS (SELECT 1 FROM pragma_index_xinfo(entry.name) WHERE cid = -2
        OR cid IN (SELECT cid FROM pragma_table_xinfo(entry.tbl_name) WHERE hidden = 2))";

/// Returns whether it has changed the file. Fails if an index may be stale and cannot be rebuilt.
pub(crate) async fn rebuild_stale_indexes(connection: &mut FileConnection<'_>) -> SqlResult<bool> {
    let mut statements = Vec::new();
    let texts = query_texts(connection, IndexedTable::QUERY).await?;
    for table in IndexedTable::parse_rows(texts.as_chunks().0) {
        statements.extend(plan_table_repair(connection, &table).await?);
    }
    for (module, query) in
        [(FullTextModule::Fts4, FTS4_TABLE_QUERY), (FullTextModule::Fts5, FTS5_TABLE_QUERY)]
    {
        for table in query_texts(connection, query).await? {
            if !has_stale_tokens(connection, module, &table).await? {
                continue;
            }
            // An external table can have the name of the shadow table, but has other column names.
            let content_query = format!(
                "SELECT name FROM pragma_table_info('{}_content') WHERE name GLOB 'c0*'",
                table.replace('\'', "''")
            );
            let name = quote_identifier(&table);
            // A rebuild would add the rows that the application has left out of the index.
            if query_texts(connection, &content_query).await?.is_empty() {
                let message = "has indexed real numbers with the digits of an earlier SQLite; use \
                    pagefork import --skip-integrity-check, and then run its 'rebuild' command, or refill a contentless one";
                return Err(
                    error!(InvalidArgument, "the full-text table {name:.128} {message}").into()
                );
            }
            statements.push(format!("INSERT INTO {name} ({name}) VALUES ('rebuild')"));
        }
    }
    // With a corrupt freelist, a write could overwrite live pages.
    if !statements.is_empty() && run_check(connection, "quick_check").await? == Some(false) {
        let message = "the file has a stale index, and does not pass PRAGMA quick_check";
        return Err(error!(InvalidArgument, "{message}").into());
    }
    for sql in &statements {
        connection.run_statement(sql, &mut ()).await?;
    }
    Ok(!statements.is_empty())
}

/// Returns the statements that rebuild the indexes of a table, if one of them may be stale.
async fn plan_table_repair(
    connection: &mut FileConnection<'_>,
    IndexedTable { name: table_name, definition, indexes }: &IndexedTable,
) -> SqlResult<Vec<String>> {
    let quote_text = |text: &str| format!("'{}'", text.replace('\'', "''"));
    let table = quote_text(table_name);
    let mut dependent_names = Vec::new();
    for (name, sql) in indexes {
        for check in definition.list_import_checks(table_name, name, sql) {
            if !query_texts(connection, &check.query).await?.is_empty() {
                return Err(error!(InvalidArgument, "{}", check.message).into());
            }
        }
        dependent_names.extend((!definition.is_portable_index(sql)).then(|| name.clone()));
    }
    let rows =
        Vec::from_iter(indexes.iter().map(|(name, _)| format!("({}, {table})", quote_text(name))));
    let query = format!(
        "WITH entry (name, tbl_name) AS (VALUES {}) SELECT name FROM entry WHERE {IS_COMPUTED_INDEX}",
        rows.join(", ")
    );
    let mut names = BTreeSet::from_iter(query_texts(connection, &query).await?);
    names.extend(dependent_names.iter().cloned());
    // Only `integrity_check` compares an index with its table. If it cannot run, any index may be stale.
    if names.is_empty()
        || run_check(connection, &format!("integrity_check({table})")).await? == Some(true)
        || run_check(connection, &format!("quick_check({table})")).await? == Some(false)
    {
        return Ok(Vec::new());
    }
    if can_reindex(connection, &table).await? {
        return Ok(vec![format!("REINDEX main.{table}")]);
    }
    let mut statements = Vec::new();
    for name in names {
        let index = quote_text(&name);
        // A node cannot rebuild an index that needs the application's collation or function.
        if can_reindex(connection, &index).await? {
            statements.push(format!("REINDEX main.{index}"));
        } else if dependent_names.contains(&name) {
            let message = "depends on the version of SQLite, and only the application can rebuild \
                it; use pagefork import --skip-integrity-check, and then run REINDEX through the extension";
            return Err(error!(InvalidArgument, "the index {index:.128} {message}").into());
        }
    }
    Ok(statements)
}

async fn has_stale_tokens(
    connection: &mut FileConnection<'_>,
    module: FullTextModule,
    table: &str,
) -> SqlResult<bool> {
    let name = table.replace('\'', "''");
    let sql_query =
        format!("SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = '{name}'");
    let table_sql = query_texts(connection, &sql_query).await?.concat();
    let column_query = format!("SELECT name FROM pragma_table_info('{name}')");
    let columns = query_texts(connection, &column_query).await?;
    let mut checks = Vec::from_iter(
        columns.iter().map(|column| format_stale_row_queries(module, table, &table_sql, column)),
    );
    for sql in module.format_source_statements(table, &table_sql).unwrap_or_default() {
        let sources = query_texts(connection, &sql).await?;
        checks.extend(sources.iter().map(|source| module.format_queries(table, None, source)));
    }
    for queries in checks {
        for sql in queries {
            match try_query_texts(connection, &sql).await? {
                Some(rows) if rows.is_empty() => break,
                Some(_) => return Ok(true),
                None => {}
            }
        }
    }
    Ok(false)
}

/// Returns whether the file passes `pragma`, or `None` if that needs an application's collation or function.
async fn run_check(connection: &mut FileConnection<'_>, pragma: &str) -> SqlResult<Option<bool>> {
    let mut rows = Vec::new();
    match connection.run_statement(&format!("PRAGMA {pragma}"), &mut rows).await {
        Err(SqlError::Sql { code, .. }) if code != "SQLITE_NOMEM" => {
            return Ok((!code.starts_with("SQLITE_ERROR")).then_some(false));
        }
        result => result?,
    };
    Ok(Some(rows.iter().flatten().all(
        |value| matches!(value, Value::Text(text) if text == "ok" || is_full_text_message(text)),
    )))
}

/// A full-text index is stored in ordinary rows, so its state cannot make `REINDEX` unsafe. SQLite
/// checks the b-trees and the freelist first, and reports them in separate messages.
fn is_full_text_message(message: &str) -> bool {
    ["unable to validate the inverted index", "malformed inverted index", "fts5: "]
        .iter()
        .any(|prefix| message.starts_with(prefix))
}

/// `name` is a table or an index, as an SQL literal.
async fn can_reindex(connection: &mut FileConnection<'_>, name: &str) -> SqlResult<bool> {
    Ok(!query_texts(connection, &format!("EXPLAIN REINDEX main.{name}")).await?.is_empty())
}

/// Returns no text if SQLite refuses `sql` for this file, as for corruption or an application's collation.
async fn query_texts(connection: &mut FileConnection<'_>, sql: &str) -> SqlResult<Vec<String>> {
    Ok(try_query_texts(connection, sql).await?.unwrap_or_default())
}

async fn try_query_texts(
    connection: &mut FileConnection<'_>,
    sql: &str,
) -> SqlResult<Option<Vec<String>>> {
    let mut rows = Vec::new();
    match connection.run_statement(sql, &mut rows).await {
        Err(SqlError::Sql { code, .. }) if code != "SQLITE_NOMEM" => return Ok(None),
        result => result?,
    };
    let get_text = |value| match value {
        Value::Text(text) => Some(text.into_owned()),
        _ => None,
    };
    Ok(Some(rows.into_iter().flatten().filter_map(get_text).collect()))
}
