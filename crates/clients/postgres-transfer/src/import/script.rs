//! Reads a script, and runs its statements and rows in an import's transaction.

use std::{collections::BTreeMap, pin::pin};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{SinkExt, future::join3};
use pagefork_sqlite_transfer::sql_splitter::{
    BYTE_ORDER_MARK, INPUT_CHUNK_BYTES, UNTERMINATED_STATEMENT_MESSAGE,
};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio_postgres::{Client, Statement, error::SqlState, types::Type};

use super::{
    cluster_roles::{ClusterRoles, adapt_role_statement},
    script_database::ScriptDatabase,
    transaction::ImportTransaction,
};
use crate::{
    extension_tables::{ExtensionTable, parse_extension_name},
    properties::{EXPORT_HEADER, EXPORT_TRAILER, list_session_statements, quote_identifier},
    session::{convert_error, read_setting, take_statement},
    splitter::{EncodedStatement, PostgresSplitter, list_tokens},
    xml_columns::NewlinePadder,
};

pub const DUMP_HEADER: &[u8] = b"-- PostgreSQL database dump";
pub const DUMP_TRAILER: &[u8] = b"-- PostgreSQL database dump complete";
const CLUSTER_DUMP_HEADER: &[u8] = b"-- PostgreSQL database cluster dump";
const CLUSTER_DUMP_TRAILER: &[u8] = b"-- PostgreSQL database cluster dump complete";

pub async fn apply_stored_settings(transaction: &mut ImportTransaction<'_>) -> Result<()> {
    run_script(transaction, &b"SET client_encoding = 'UTF8'; SET array_nulls = on;\n"[..]).await?;
    let session_statements = list_session_statements(transaction.client).await?;
    run_script(transaction, session_statements.as_bytes()).await
}

/// Returns a long line in parts, and nothing at the end of the input.
async fn read_line(input: &mut (impl AsyncBufRead + Unpin), line: &mut Vec<u8>) -> Result<usize> {
    Ok(input.take(INPUT_CHUNK_BYTES as u64).read_until(b'\n', line).await?)
}

pub async fn run_script(
    transaction: &mut ImportTransaction<'_>,
    input: impl AsyncRead + Unpin,
) -> Result<()> {
    Box::pin(run_adapted_script(transaction, input, None)).await
}

/// `database` is the one that the script creates, with the name of the import's target.
pub async fn run_adapted_script(
    transaction: &mut ImportTransaction<'_>,
    input: impl AsyncRead + Unpin,
    mut database: Option<(ScriptDatabase, &str)>,
) -> Result<()> {
    let (mut is_cluster_dump, mut roles) = (false, ClusterRoles::default());
    let mut input = BufReader::with_capacity(INPUT_CHUNK_BYTES, input);
    let (mut splitter, mut line) = (PostgresSplitter::default(), Vec::new());
    let (mut is_complete, mut data_line_count) = (true, 0);
    let (mut is_export_complete, mut statement_count) = (true, 0_u64);
    loop {
        line.clear();
        read_line(&mut input, &mut line).await?;
        if splitter.is_between_statements() {
            match line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&line).trim_ascii() {
                DUMP_HEADER => is_complete = false,
                CLUSTER_DUMP_HEADER => {
                    (is_complete, is_cluster_dump) = (false, true);
                    set_self_grants(transaction.client, "''").await?;
                }
                DUMP_TRAILER | CLUSTER_DUMP_TRAILER => {
                    is_complete = true;
                    if is_cluster_dump {
                        let result = finish_roles(transaction, &mut roles).await;
                        transaction.handle_result(result).await?;
                    }
                    let result = transaction.finish_dump().await;
                    transaction.handle_result(result).await?;
                }
                EXPORT_HEADER => is_export_complete = false,
                EXPORT_TRAILER => is_export_complete = true,
                text if text.starts_with(b"\\restrict ") || text.starts_with(b"\\unrestrict ") => {
                    line = b"\n".into();
                }
                text @ [b'\\', ..] => {
                    ensure!(
                        !is_cluster_dump,
                        "an import has one database; import the output of pg_dumpall --roles-only, and then a pg_dump of each database"
                    );
                    let result =
                        run_psql_command(transaction, text, database.as_mut().map(|it| &mut it.0))
                            .await;
                    transaction.handle_result(result).await?;
                    line = b"\n".into();
                }
                text if transaction.extension_tables.parse_line(text)? => line = b"\n".into(),
                text if transaction.xml_columns.parse_line(text)? => {}
                text if transaction.row_hashes.parse_line(text)? => {}
                text => transaction.name_resolution.parse_line(text)?,
            }
        }
        splitter.add_input(&line);
        while let Some(EncodedStatement { bytes, line_number }) =
            take_statement(&mut splitter, transaction.client).await?
        {
            let line_number = line_number + data_line_count;
            let run_adapted_statement = async {
                let sql = String::from_utf8_lossy(&bytes);
                if !is_complete {
                    transaction.set_search_path(&sql).await?;
                }
                if let Some(creation) = roles.take_pending_creation(&sql) {
                    transaction.run_statement(&creation).await?;
                }
                let replacement = match &database {
                    Some((database, target_name)) => database.adapt_statement(&sql, target_name)?,
                    None if is_cluster_dump => adapt_role_statement(&sql, &mut roles),
                    None => add_extension_version(&sql, &transaction.extension_versions),
                };
                let tables = list_tables_to_restore(transaction, &sql).await?;
                let line_count = match replacement {
                    None if transaction.skips_rows && is_row_load(&sql) => {
                        skip_rows(&sql, &mut input).await
                    }
                    None => run_encoded_statement(transaction, &bytes, &mut input).await,
                    Some(replacement) if replacement.is_empty() => Ok(0),
                    Some(replacement) => {
                        ensure!(
                            sql.as_bytes() == bytes,
                            "it is not UTF-8; repeat the dump with --encoding=UTF8"
                        );
                        run_encoded_statement(transaction, replacement.as_bytes(), &mut input).await
                    }
                }?;
                restore_extension_rows(transaction, tables).await.map(|()| line_count)
            };
            let result =
                run_adapted_statement.await.map(|line_count| data_line_count += line_count);
            transaction
                .handle_result(result.with_context(|| format!("line {line_number}")))
                .await?;
            statement_count += 1;
            ensure!(!line.is_empty() || statement_count == 1, UNTERMINATED_STATEMENT_MESSAGE);
        }
        if line.is_empty() {
            ensure!(is_complete && is_export_complete, "the dump is truncated");
            return Ok(());
        }
    }
}

/// Returns whether the server has the setting, which is new in version 16.
async fn set_self_grants(client: &Client, value: &str) -> Result<bool> {
    let has_setting = read_setting(client, "server_version_num").await?.parse::<u32>()? >= 160_000;
    if has_setting {
        let sql = format!("SET createrole_self_grant = {value}");
        client.batch_execute(&sql).await.map_err(convert_error)?;
    }
    Ok(has_setting)
}

/// Follows the last statement of `pg_dumpall`.
async fn finish_roles(
    transaction: &mut ImportTransaction<'_>,
    roles: &mut ClusterRoles,
) -> Result<()> {
    let has_self_grants = set_self_grants(transaction.client, "DEFAULT").await?;
    let statements = [roles.take_pending_creation(""), roles.take_final_grant(has_self_grants)];
    for sql in statements.into_iter().flatten() {
        transaction.run_statement(&sql).await?;
    }
    Ok(())
}

async fn run_psql_command(
    transaction: &mut ImportTransaction<'_>,
    line: &[u8],
    database: Option<&mut ScriptDatabase>,
) -> Result<()> {
    let Some(starts_session) = database.and_then(|database| database.take_command(line)) else {
        bail!(
            "psql's command {:.40} is not supported; use pg_dump with --format=custom",
            String::from_utf8_lossy(line)
        );
    };
    if starts_session {
        run_script(transaction, &b"RESET SESSION AUTHORIZATION; RESET ALL;\n"[..]).await?;
        apply_stored_settings(transaction).await?;
    }
    Ok(())
}

/// Returns the tables of the extension that `sql` creates. The rows of an existing extension must not change.
async fn list_tables_to_restore(
    transaction: &mut ImportTransaction<'_>,
    sql: &str,
) -> Result<Vec<ExtensionTable>> {
    const FIND_EXTENSION: &str =
        "SELECT FROM pg_catalog.pg_extension WHERE extname OPERATOR(pg_catalog.=) $1";
    let (client, tables) = (transaction.client, transaction.extension_tables.take_tables(sql));
    for table @ ExtensionTable { extension, name, .. } in &tables {
        let rows = client.query_typed(FIND_EXTENSION, &[(extension, Type::NAME)]).await;
        ensure!(
            rows.map_err(convert_error)?.is_empty() || table.has_exported_rows(client).await?,
            "the target already has extension {extension:?}, with other built-in rows in {name} than the \
             export\nhint: drop the extension first, or import into a new database"
        );
    }
    Ok(if transaction.skips_rows { Vec::new() } else { tables })
}

async fn restore_extension_rows(
    transaction: &mut ImportTransaction<'_>,
    tables: Vec<ExtensionTable>,
) -> Result<()> {
    for table in tables {
        if !table.has_exported_rows(transaction.client).await? {
            (run_script(transaction, table.script.as_bytes()).await)
                .with_context(|| format!("in the rows of the extension's table {}", table.name))?;
        }
    }
    Ok(())
}

fn add_extension_version(sql: &str, versions: &BTreeMap<String, String>) -> Option<String> {
    let version = quote_identifier(versions.get(parse_extension_name(sql)?)?);
    Some(format!("{} VERSION {version}", sql.trim_end_matches(';')))
}

fn is_row_load(sql: &str) -> bool {
    let mut tokens = list_tokens(sql);
    tokens.next().is_some_and(|token| token.eq_ignore_ascii_case("insert"))
        || is_copy(sql) && tokens.any(|token| token.eq_ignore_ascii_case("stdin"))
}

/// Returns the number of lines that it has read from `input`.
async fn skip_rows(sql: &str, input: &mut (impl AsyncBufRead + Unpin)) -> Result<usize> {
    if is_copy(sql) { read_rows(input, async |_| Ok(())).await } else { Ok(0) }
}

/// Returns the number of lines that it has read from `input`.
async fn run_statement(
    transaction: &mut ImportTransaction<'_>,
    sql: &str,
    input: &mut (impl AsyncBufRead + Unpin),
) -> Result<usize> {
    if is_copy(sql) {
        transaction.begin_data_statement(sql).await?;
        let padder = transaction.xml_columns.create_padder(sql);
        let line_count = copy_rows(transaction.client, sql, padder, input).await?;
        return transaction.finish_statement(sql).await.map(|()| line_count);
    }
    transaction.run_statement(sql).await.map(|()| 0)
}

fn is_copy(sql: &str) -> bool {
    list_tokens(sql).next().is_some_and(|token| token.eq_ignore_ascii_case("copy"))
}

/// The driver sends and receives only UTF-8. Under another `client_encoding`, the server first converts
/// `bytes`, and the connection uses UTF-8 for the duration of the statement.
async fn run_encoded_statement(
    transaction: &mut ImportTransaction<'_>,
    bytes: &[u8],
    input: &mut (impl AsyncBufRead + Unpin),
) -> Result<usize> {
    const CONVERT_TEXT: &str =
        "SELECT pg_catalog.convert_to(pg_catalog.convert_from($1, $2), 'UTF8')";
    let (client, text) = (transaction.client, str::from_utf8(bytes));
    // This saves each row of a dump a round trip.
    if let Ok(sql) = text
        && list_tokens(sql).next().is_some_and(|token| token.eq_ignore_ascii_case("insert"))
    {
        return run_statement(transaction, sql, input).await;
    }
    let encoding = read_setting(client, "client_encoding").await?;
    let mut sql = match text {
        Ok(sql) if ["SQL_ASCII", "UNICODE", "UTF8"].contains(&&*encoding) || is_copy(sql) => {
            return run_statement(transaction, sql, input).await;
        }
        Ok(sql) if sql.is_ascii() => sql.to_owned(),
        _ => {
            let parameters = [(&bytes as _, Type::BYTEA), (&encoding as _, Type::NAME)];
            let row = client.query_typed_one(CONVERT_TEXT, &parameters).await;
            String::from_utf8(row.map_err(convert_error)?.try_get(0)?)?
        }
    };
    if is_copy(&sql) {
        // The rows are not converted.
        sql = add_encoding_option(&sql, &encoding);
    }
    transaction.end_series(&sql).await?;
    client.batch_execute("RESET pagefork_utf8").await.map_err(convert_error)?;
    let line_count = run_statement(transaction, &sql, input).await?;
    client.batch_execute("RESET pagefork_encoding").await.map_err(convert_error)?;
    Ok(line_count)
}

/// The driver names each statement that it prepares with a new number, and the script may have taken that name.
async fn prepare_statement(client: &Client, sql: &str) -> Result<Statement> {
    loop {
        let (begin_result, result, end_result) = join3(
            client.batch_execute("SAVEPOINT pagefork_statement"),
            client.prepare(sql),
            client.batch_execute("ROLLBACK TO pagefork_statement; RELEASE pagefork_statement"),
        )
        .await;
        match begin_result.and(end_result).and(result) {
            Err(error) if error.code() == Some(&SqlState::DUPLICATE_PSTATEMENT) => {}
            result => return result.map_err(convert_error),
        }
    }
}

fn add_encoding_option(sql: &str, encoding: &str) -> String {
    let options = list_tokens(sql).skip_while(|token| !token.eq_ignore_ascii_case("from"));
    let options = Vec::from_iter(
        options.take_while(|&token| token != ";" && !token.eq_ignore_ascii_case("where")),
    );
    let list_start = options.iter().find(|&&token| token == "(");
    let is_name = |token: &str| token.eq_ignore_ascii_case("encoding") || token == "\"encoding\"";
    // Only a parenthesized option list accepts a value that is not a string literal.
    let is_value = |token: &str| {
        token.ends_with('\'')
            || token.starts_with('$')
            || (list_start.is_some() && !matches!(token, "," | ")"))
    };
    let has_encoding = options.windows(2).any(|pair| is_name(pair[0]) && is_value(pair[1]));
    let Some(token) = list_start.or(options.last()).filter(|_| !has_encoding) else {
        return sql.to_owned();
    };
    let (prefix, suffix) = sql.split_at(token.as_ptr().addr() - sql.as_ptr().addr() + token.len());
    let separator = if list_start.is_some() { "," } else { "" };
    format!("{prefix} ENCODING '{encoding}'{separator}{suffix}")
}

/// Sends the lines up to `\.`, and returns their number.
async fn copy_rows(
    client: &Client,
    sql: &str,
    mut padder: Option<NewlinePadder>,
    input: &mut (impl AsyncBufRead + Unpin),
) -> Result<usize> {
    let statement = prepare_statement(client, sql).await?;
    let mut sink = pin!(client.copy_in::<_, Bytes>(&statement).await.map_err(convert_error)?);
    let send_chunk = async |chunk: Bytes| {
        let padded_chunk = padder.as_mut().map(|padder| padder.pad_chunk(&chunk));
        sink.send(padded_chunk.unwrap_or(chunk)).await.map_err(convert_error)
    };
    let line_count = read_rows(input, send_chunk).await?;
    sink.finish().await.map(|_| line_count).map_err(convert_error)
}

async fn read_rows(
    input: &mut (impl AsyncBufRead + Unpin),
    mut handle_chunk: impl AsyncFnMut(Bytes) -> Result<()>,
) -> Result<usize> {
    let (mut chunk, mut line_count, mut is_line_start) = (Vec::new(), 0, true);
    loop {
        let start = chunk.len();
        ensure!(read_line(input, &mut chunk).await? > 0, "the dump is truncated");
        let is_end = is_line_start && chunk[start..].trim_ascii_end() == b"\\.";
        is_line_start = chunk.ends_with(b"\n");
        line_count += usize::from(is_line_start);
        if is_end {
            chunk.truncate(start);
        }
        if is_end || chunk.len() >= INPUT_CHUNK_BYTES {
            handle_chunk(std::mem::take(&mut chunk).into()).await?;
        }
        if is_end {
            return Ok(line_count);
        }
    }
}
