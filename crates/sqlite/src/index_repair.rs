//! Rebuilds the indexes of an uploaded file whose entries another version of SQLite computed differently.

use pagefork_types::{Lsn, error};

use crate::{Arguments, Session, SqlError, SqlResult, Value};

/// Returns, as SQL literals, the tables that have a partial index, or an index on an expression or a virtual column.
const TABLE_QUERY: &str = "SELECT DISTINCT quote(tbl_name) FROM sqlite_schema AS entry
    WHERE type = 'index' AND (
        EXISTS (SELECT 1 FROM pragma_index_list(entry.tbl_name) WHERE name = entry.name AND partial)
        OR EXISTS (SELECT 1 FROM pragma_index_xinfo(entry.name) WHERE cid = -2
            OR cid IN (SELECT cid FROM pragma_table_xinfo(entry.tbl_name) WHERE hidden = 2)))";

/// Returns the LSN of the commit, if there was a stale index.
pub(crate) async fn rebuild_stale_indexes(mut session: Session) -> SqlResult<Option<Lsn>> {
    let session = &mut session;
    // The checks would report violations, which are no reason to keep a stale index.
    session.execute_sequence("PRAGMA ignore_check_constraints = ON").await?;
    let mut script = String::new();
    for table in query_texts(session, TABLE_QUERY).await? {
        // Only `integrity_check` compares an index with its table.
        let messages = query_texts(session, &format!("PRAGMA integrity_check({table})")).await?;
        if messages.iter().any(|message| message != "ok")
            && query_texts(session, &format!("PRAGMA quick_check({table})")).await? == ["ok"]
        {
            script.push_str(&format!("REINDEX main.{table};"));
        }
    }
    if script.is_empty() {
        return Ok(None);
    }
    // With a corrupt freelist, a write could overwrite live pages.
    if query_texts(session, "PRAGMA quick_check").await? != ["ok"] {
        return Err(error!(InvalidArgument, "the file does not pass PRAGMA quick_check").into());
    }
    session.execute_sequence(&format!("BEGIN IMMEDIATE; {script} COMMIT")).await?;
    Ok(session.take_lsn())
}

/// Returns no text if SQLite refuses `sql` for this file, as for corruption or an application's collation.
async fn query_texts(session: &mut Session, sql: &str) -> SqlResult<Vec<String>> {
    let mut rows = Vec::new();
    match session.execute(sql, Arguments::default(), &mut rows).await {
        Err(SqlError::Sql { code, .. }) if code != "SQLITE_NOMEM" => return Ok(Vec::new()),
        result => result?,
    };
    let get_text = |value| match value {
        Value::Text(text) => Some(text.into_owned()),
        _ => None,
    };
    Ok(rows.into_iter().flatten().filter_map(get_text).collect())
}
