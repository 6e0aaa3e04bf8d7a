//! Builds a local database from an SQL script, so that its import is as atomic as that of a file.

use std::{
    io::{BufRead, BufReader, Read},
    path::Path,
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use rusqlite::{
    Connection,
    hooks::{AuthAction, AuthContext, Authorization},
};

use crate::{
    full_text::find_index_of_implicit_rowids,
    integrity::rebuild_full_text_indexes,
    sql_splitter::{StatementSplitter, UNTERMINATED_STATEMENT_MESSAGE},
};

const CHUNK_BYTES: usize = 256 * 1024;
/// The `sqlite3` shell, for which dumps are written, does not enforce foreign keys.
const SETTINGS: &str = "PRAGMA foreign_keys = off; PRAGMA synchronous = off;
    PRAGMA locking_mode = exclusive; PRAGMA cache_size = -32768";
/// Follows the `ROLLBACK;` of a failed `.dump`.
const FAILED_DUMP_COMMENT: &[u8] = b" -- due to errors";
const FOREIGN_DUMP_MARKERS: [&str; 3] = ["PostgreSQL database dump", "MySQL dump", "MariaDB dump"];
/// A dump creates a virtual table with one of these, and copies its shadow tables.
const VIRTUAL_TABLE_PREFIXES: [&str; 2] =
    ["INSERT INTO sqlite_schema", "INSERT INTO sqlite_master"];
/// `--preserve-rowids` names the rowid by its first alias that is not a column.
const ROWID_COLUMN_LISTS: [&str; 3] = ["(rowid,", "(_rowid_,", "(oid,"];
/// A dump has one of these even if the last `AUTOINCREMENT` table was dropped, so that nothing creates `sqlite_sequence`.
const SEQUENCE_DELETIONS: [&str; 2] =
    ["DELETE FROM sqlite_sequence;", r#"DELETE FROM "sqlite_sequence";"#];

const FILE_IMPORT_HINT: &str = "if the application defines it, import the database file instead";

pub(crate) fn build_database(script: impl Read, path: &Path, checks_integrity: bool) -> Result<()> {
    let mut connection = Connection::open(path)?;
    connection.execute_batch(SETTINGS)?;
    connection.authorizer(Some(|context: AuthContext<'_>| match context.action {
        // VACUUM attaches a temporary database. A name that is not a literal is `Unknown`.
        AuthAction::Attach { filename: "" } => Authorization::Allow,
        AuthAction::Attach { .. } | AuthAction::Unknown { .. } => Authorization::Deny,
        _ => Authorization::Allow,
    }))?;

    let mut decoder = DecodeReaderBytesBuilder::new();
    let decoder = decoder.utf8_passthru(true).strip_bom(true).build(script);
    let mut script = BufReader::with_capacity(CHUNK_BYTES, decoder);
    let (mut splitter, mut has_crlf) = (StatementSplitter::default(), None);
    let (mut chunk, mut is_first_chunk) = (Vec::new(), true);
    let (mut statement_count, called_collation) = (0_u64, Arc::default());
    let (mut copies_virtual_table, mut preserves_rowids) = (false, false);
    loop {
        chunk.clear();
        script.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut chunk)?;
        if std::mem::take(&mut is_first_chunk) {
            check_dialect(&chunk)?;
        }
        // `FAILED_DUMP_COMMENT` must be in the chunk of its statement.
        script.by_ref().take(CHUNK_BYTES as u64).read_until(b'\n', &mut chunk)?;
        // A CRLF must not span two chunks.
        if chunk.ends_with(b"\r") && script.fill_buf()?.starts_with(b"\n") {
            chunk.push(b'\n');
            script.consume(1);
        }
        has_crlf = has_crlf.or_else(|| {
            let index = chunk.iter().position(|&byte| byte == b'\n')?;
            Some(chunk[..index].ends_with(b"\r"))
        });
        splitter.add_input(&chunk);
        while let Some(statement) = splitter.take_statement()? {
            // Converting the file's line endings has changed those inside literals too.
            let sql = match has_crlf {
                Some(true) => statement.sql.replace("\r\n", "\n"),
                _ => statement.sql,
            };
            run_statement(&connection, &sql, &called_collation).with_context(|| {
                let is_truncated = chunk.is_empty() && !connection.is_autocommit();
                let prefix = if is_truncated { "the dump is truncated at " } else { "" };
                format!("{prefix}line {}", statement.line_number)
            })?;
            statement_count += 1;
            copies_virtual_table |= VIRTUAL_TABLE_PREFIXES.iter().any(|it| sql.starts_with(it));
            preserves_rowids |= sql.starts_with("INSERT INTO ")
                && sql.split_once(" VALUES(").is_some_and(|(target, _)| {
                    ROWID_COLUMN_LISTS.iter().any(|it| target.contains(it))
                });
            ensure!(!chunk.is_empty() || statement_count == 1, UNTERMINATED_STATEMENT_MESSAGE);
            ensure!(
                sql != "ROLLBACK;"
                    || !splitter.get_unscanned_input().starts_with(FAILED_DUMP_COMMENT),
                "line {}: the dump is incomplete: .dump wrote ROLLBACK due to errors",
                statement.line_number
            );
        }
        if chunk.is_empty() {
            break;
        }
    }
    ensure!(connection.is_autocommit(), "the dump is truncated: it ends without COMMIT");
    let count_objects = "SELECT count(*) FROM sqlite_schema";
    ensure!(
        connection.query_row(count_objects, [], |row| row.get::<_, i64>(0))? > 0,
        "the script creates no table or view, or ends with ROLLBACK, as a failed .dump does"
    );
    connection.close().map_err(|(_, error)| error)?;
    // A dump inserts its virtual tables into `sqlite_schema`, where only a new connection finds them.
    let mut connection = Connection::open(path)?;
    connection.execute_batch(SETTINGS)?;
    rebuild_full_text_indexes(&connection)?;
    if checks_integrity
        && copies_virtual_table
        && !preserves_rowids
        && let Some(table) = find_index_of_implicit_rowids(&mut connection)?
    {
        bail!(
            "the full-text table {table:?} may refer to rows whose rowids the dump omits; \
             import the database file or the output of `.dump --preserve-rowids`, or rebuild the \
             index after an import with --skip-integrity-check"
        );
    }
    Ok(connection.close().map_err(|(_, error)| error)?)
}

fn check_dialect(first_chunk: &[u8]) -> Result<()> {
    let prefix = String::from_utf8_lossy(&first_chunk[..first_chunk.len().min(256)]);
    match FOREIGN_DUMP_MARKERS.iter().find(|marker| prefix.contains(&format!("-- {marker}"))) {
        Some(marker) => bail!("the file is a {marker}, which SQLite cannot run"),
        None => Ok(()),
    }
}

/// A collation of the application gets a placeholder, which records its name in `called_collation`. The
/// database is correct as long as none is called.
fn run_statement(
    connection: &Connection,
    sql: &str,
    called_collation: &Arc<OnceLock<String>>,
) -> Result<()> {
    let mut statement = loop {
        let message = match connection.prepare(sql) {
            Ok(statement) => break statement,
            // Its message would repeat the whole statement.
            Err(rusqlite::Error::SqlInputError { msg, .. }) => msg,
            Err(error) => error.to_string(),
        };
        if message == "no such table: sqlite_sequence" && SEQUENCE_DELETIONS.contains(&sql) {
            return Ok(());
        }
        ensure!(!message.starts_with("no such function"), "{message:.200}; {FILE_IMPORT_HINT}");
        let Some(name) = message.strip_prefix("no such collation sequence: ") else {
            bail!("{message:.200}");
        };
        let (called_collation, owned_name) = (called_collation.clone(), name.to_owned());
        connection.create_collation(name, move |left, right| {
            called_collation.get_or_init(|| owned_name.clone());
            left.cmp(right)
        })?;
    };
    let mut rows = statement.raw_query();
    while rows.next().map_err(|error| anyhow::anyhow!("{error}"))?.is_some() {}
    match called_collation.get() {
        Some(name) => bail!("no such collation sequence: {name}; {FILE_IMPORT_HINT}"),
        None => Ok(()),
    }
}
