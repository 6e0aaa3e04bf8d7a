//! Rebuilds the indexes of an uploaded file whose entries another version of SQLite computed differently.

use pagefork_types::{Lsn, error};

use crate::{
    Arguments, Session, SqlError, SqlResult, TableDefinition, Value,
    full_text_indexes::{
        FTS4_TABLE_QUERY, FTS5_TABLE_QUERY, FullTextModule, format_stale_row_queries,
        quote_identifier,
    },
};

/// Selects the partial indexes, and the indexes on an expression or a virtual column.
const INDEX_SOURCE: &str = "FROM sqlite_schema AS entry
    WHERE type = 'index' AND (
        EXISTS (SELECT 1 FROM pragma_index_list(entry.tbl_name) WHERE name = entry.name AND partial)
        OR EXISTS (SELECT 1 FROM pragma_index_xinfo(entry.name) WHERE cid = -2
            OR cid IN (SELECT cid FROM pragma_table_xinfo(entry.tbl_name) WHERE hidden = 2)))";

/// Returns the LSN of the commit, if there was a stale index.
pub(crate) async fn rebuild_stale_indexes(mut session: Session) -> SqlResult<Option<Lsn>> {
    let session = &mut session;
    // The checks would report violations, which are no reason to keep a stale index.
    session.execute_sequence("PRAGMA ignore_check_constraints = ON").await?;
    let (mut script, mut unverified_index) = (String::new(), None);
    let table_query = format!("SELECT DISTINCT quote(tbl_name) {INDEX_SOURCE}");
    for table in query_texts(session, &table_query).await? {
        // Only `integrity_check` compares an index with its table. If it cannot run, any index may be stale.
        if run_check(session, &format!("integrity_check({table})")).await? == Some(true)
            || run_check(session, &format!("quick_check({table})")).await? == Some(false)
        {
            continue;
        }
        let names = match can_reindex(session, &table).await? {
            true => vec![table],
            false => {
                let query = format!("SELECT quote(name) {INDEX_SOURCE} AND tbl_name = {table}");
                query_texts(session, &query).await?
            }
        };
        for name in names {
            // A node cannot rebuild an index that needs the application's collation or function.
            if can_reindex(session, &name).await? {
                script.push_str(&format!("REINDEX main.{name};"));
            } else if !is_portable_index(session, &name).await? {
                unverified_index = Some(name);
            }
        }
    }
    let mut external_table = None;
    for (module, query) in
        [(FullTextModule::Fts4, FTS4_TABLE_QUERY), (FullTextModule::Fts5, FTS5_TABLE_QUERY)]
    {
        for table in query_texts(session, query).await? {
            if !has_stale_tokens(session, module, &table).await? {
                continue;
            }
            // An external table can have the name of the shadow table, but has other column names.
            let content_query = format!(
                "SELECT name FROM pragma_table_info('{}_content') WHERE name GLOB 'c0*'",
                table.replace('\'', "''")
            );
            let name = quote_identifier(&table);
            match query_texts(session, &content_query).await?.is_empty() {
                // A rebuild would add the rows that the application has left out of the index.
                true => external_table = Some(name),
                false => {
                    script.push_str(&format!("INSERT INTO {name} ({name}) VALUES ('rebuild');"))
                }
            }
        }
    }
    let mut lsn = None;
    if !script.is_empty() {
        // With a corrupt freelist, a write could overwrite live pages.
        if run_check(session, "quick_check").await? == Some(false) {
            return Err(error!(InvalidArgument, "the file does not pass PRAGMA quick_check").into());
        }
        session.execute_sequence(&format!("BEGIN IMMEDIATE; {script} COMMIT")).await?;
        lsn = session.take_lsn();
    }
    if let Some(name) = unverified_index {
        let message = "depends on the version of SQLite, and only the application can rebuild it";
        return Err(error!(InvalidArgument, "the index {name:.128} {message}").into());
    }
    external_table.map_or(Ok(lsn), |name| {
        let message = "has indexed real numbers with the digits of an earlier SQLite";
        Err(error!(InvalidArgument, "the full-text table {name:.128} {message}").into())
    })
}

/// `name` is an SQL literal.
async fn is_portable_index(session: &mut Session, name: &str) -> SqlResult<bool> {
    let query = format!(
        "SELECT parent.sql, coalesce(entry.sql, '') FROM sqlite_schema AS entry
        JOIN sqlite_schema AS parent ON parent.type = 'table' AND parent.name = entry.tbl_name
        WHERE entry.type = 'index' AND entry.name = {name}"
    );
    let [table_sql, index_sql] = &query_texts(session, &query).await?[..] else { return Ok(false) };
    Ok(TableDefinition::parse_sql(table_sql).is_portable_index(index_sql))
}

async fn has_stale_tokens(
    session: &mut Session,
    module: FullTextModule,
    table: &str,
) -> SqlResult<bool> {
    let name = table.replace('\'', "''");
    let sql_query =
        format!("SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = '{name}'");
    let table_sql = query_texts(session, &sql_query).await?.concat();
    let column_query = format!("SELECT name FROM pragma_table_info('{name}')");
    for column in query_texts(session, &column_query).await? {
        for sql in format_stale_row_queries(module, table, &table_sql, &column) {
            match try_query_texts(session, &sql).await? {
                Some(rows) if rows.is_empty() => break,
                Some(_) => return Ok(true),
                None => {}
            }
        }
    }
    Ok(false)
}

/// Returns whether the file passes `pragma`, or `None` if that needs an application's collation or function.
async fn run_check(session: &mut Session, pragma: &str) -> SqlResult<Option<bool>> {
    let mut rows = Vec::new();
    match session.execute(&format!("PRAGMA {pragma}"), Arguments::default(), &mut rows).await {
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
async fn can_reindex(session: &mut Session, name: &str) -> SqlResult<bool> {
    Ok(!query_texts(session, &format!("EXPLAIN REINDEX main.{name}")).await?.is_empty())
}

/// Returns no text if SQLite refuses `sql` for this file, as for corruption or an application's collation.
async fn query_texts(session: &mut Session, sql: &str) -> SqlResult<Vec<String>> {
    Ok(try_query_texts(session, sql).await?.unwrap_or_default())
}

async fn try_query_texts(session: &mut Session, sql: &str) -> SqlResult<Option<Vec<String>>> {
    let mut rows = Vec::new();
    match session.execute(sql, Arguments::default(), &mut rows).await {
        Err(SqlError::Sql { code, .. }) if code != "SQLITE_NOMEM" => return Ok(None),
        result => result?,
    };
    let get_text = |value| match value {
        Value::Text(text) => Some(text.into_owned()),
        _ => None,
    };
    Ok(Some(rows.into_iter().flatten().filter_map(get_text).collect()))
}
