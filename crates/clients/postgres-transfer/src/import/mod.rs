//! `pagefork import` into a branch of a PostgreSQL tenant, from any of `pg_dump`'s formats.
//!
//! `pg_restore` converts an archive to a script, and this module runs the script. Unlike `psql`, it
//! executes no shell command that a script contains.
//!
//! Invariants:
//! - The import is one transaction, which commits only if the whole dump has been read.
//! - The dump's locale and settings apply before its first statement.
//! - The import's own queries resolve functions, operators and types only in `pg_catalog`, because a
//!   less privileged role may own others on the search path.

mod archive_definition;
mod connection;
mod grantor;
mod roles;
mod source;
mod target_database;
mod transaction;

use std::{path::Path, pin::pin, process::Stdio};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use futures_util::{SinkExt, future::join3};
use pagefork_sdk::ApiClient;
use pagefork_sqlite_transfer::{
    run_until_signal,
    sql_splitter::{BYTE_ORDER_MARK, INPUT_CHUNK_BYTES, UNTERMINATED_STATEMENT_MESSAGE},
};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio_postgres::{Client, Statement, error::SqlState, types::Type};

use self::{
    archive_definition::StoredSetting,
    connection::ImportConnection,
    source::{Archive, DumpSource},
    target_database::TargetDatabase,
    transaction::ImportTransaction,
};
use crate::{
    export::{create_tool_command, select_database},
    properties::{EXPORT_HEADER, EXPORT_TRAILER, list_session_statements, read_archive_properties},
    session::{convert_error, read_setting, take_statement},
    splitter::{EncodedStatement, PostgresSplitter, list_tokens},
};

const DUMP_HEADER: &[u8] = b"-- PostgreSQL database dump";
const DUMP_TRAILER: &[u8] = b"-- PostgreSQL database dump complete";
const SKIP_SETTING_MESSAGE: &str = "--skip-setting applies only to an archive of pg_dump";

#[derive(Args, Default, PartialEq)]
pub struct PostgresImportOptions {
    /// PostgreSQL: the existing database to import into [default: postgres].
    #[arg(long, value_name = "NAME", conflicts_with = "directory")]
    database: Option<String>,
    /// PostgreSQL: do not apply the dump's locale and encoding. Text can then sort differently.
    #[arg(long, conflicts_with = "directory")]
    skip_locale: bool,
    /// PostgreSQL: do not apply this database setting of an archive of pg_dump. Can be repeated.
    #[arg(long = "skip-setting", value_name = "NAME", conflicts_with = "directory")]
    skipped_settings: Vec<String>,
}

/// `path` is `None` for standard input. Returns a position that contains the import.
pub async fn import_dump(
    api_client: &ApiClient,
    branch_url: &str,
    path: Option<&Path>,
    options: &PostgresImportOptions,
) -> Result<u64> {
    let url = &select_database(branch_url, options.database.as_deref());
    let source = run_until_signal(DumpSource::open_path(path)).await?;
    let target = run_until_signal(TargetDatabase::read_state(api_client, url)).await?;
    let new_locale = (source.get_locale())
        .filter(|locale| !options.skip_locale && !locale.is_equivalent(&target.locale));
    if let Some(locale) = new_locale {
        run_until_signal(target.replace_locale(locale)).await.map_err(|cause| {
            anyhow::anyhow!(
                "the dump's locale is {locale}, and database {:?} cannot change to it from {}: \
                 {cause:#}\nhint: --skip-locale keeps the database's locale, in which text can sort and \
                 compare differently",
                target.name,
                target.locale
            )
        })?;
    }
    let has_new_locale = new_locale.is_some();
    let import = async {
        let connection = run_until_signal(ImportConnection::connect(api_client, url)).await?;
        let transaction = run_until_signal(load_dump(&connection, source, &target, options));
        let lsn = transaction.await?.commit().await?;
        if let Err(error) = run_until_signal(analyze_tables(&connection.client)).await {
            eprintln!("warning: the import was committed, but ANALYZE failed: {error:#}");
        }
        Ok(lsn)
    };
    let result = import.await;
    if result.is_err()
        && has_new_locale
        && let Err(error) = run_until_signal(target.replace_locale(&target.locale)).await
    {
        eprintln!("warning: database {:?} keeps the dump's locale: {error:#}", target.name);
    }
    result
}

/// The caller commits the result.
async fn load_dump<'a>(
    connection: &'a ImportConnection,
    source: DumpSource,
    target: &TargetDatabase<'_>,
    options: &PostgresImportOptions,
) -> Result<ImportTransaction<'a>> {
    let mut transaction = ImportTransaction::begin(connection).await?;
    match source {
        DumpSource::Script { input, .. } => {
            ensure!(options.skipped_settings.is_empty(), SKIP_SETTING_MESSAGE);
            run_script(&mut transaction, input).await?;
        }
        DumpSource::Archive(archive) => {
            run_archive(&mut transaction, &archive, target, &options.skipped_settings).await?;
        }
    }
    Ok(transaction)
}

/// A dump has no planner statistics before version 18.
async fn analyze_tables(client: &Client) -> Result<()> {
    client.batch_execute("ANALYZE").await.map_err(convert_error)
}

async fn run_archive(
    transaction: &mut ImportTransaction<'_>,
    Archive { path, definition, .. }: &Archive,
    target: &TargetDatabase<'_>,
    skipped_settings: &[String],
) -> Result<()> {
    let properties = read_archive_properties(path)?;
    ensure!(properties.is_empty() || skipped_settings.is_empty(), SKIP_SETTING_MESSAGE);
    // Unlike an export, an archive of pg_dump can hold one table for a database that is in use.
    let may_change_settings = !target.has_objects || !properties.is_empty();
    run_script(transaction, &definition.preamble[..]).await?;
    for setting in &definition.settings {
        let name = setting.get_name();
        if !skipped_settings.iter().any(|skipped_name| skipped_name.eq_ignore_ascii_case(&name)) {
            let result = store_setting(transaction, setting, &target.name, may_change_settings);
            result.await.with_context(|| {
                format!("cannot apply a setting of its database; --skip-setting={name:?} omits it")
            })?;
        }
    }
    run_script(transaction, &b"SET client_encoding = 'UTF8';\n"[..]).await?;
    let session_statements = list_session_statements(transaction.client).await?;
    run_script(transaction, session_statements.as_bytes()).await?;

    let mut command = create_tool_command("pg_restore", None);
    command.args(["--file=-", "--"]).arg(path).stdout(Stdio::piped());
    let mut child = command.spawn().context("cannot run pg_restore; install postgresql-client")?;
    run_script(transaction, child.stdout.take().expect("it is piped")).await?;
    ensure!(child.wait().await?.success(), "pg_restore cannot read it");
    run_script(transaction, &properties[..]).await.context("in the database's settings and grants")
}

async fn store_setting(
    transaction: &mut ImportTransaction<'_>,
    setting: &StoredSetting,
    database_name: &str,
    may_change_value: bool,
) -> Result<()> {
    const HASH_SETTINGS: &str = "SELECT pg_catalog.md5(ARRAY(
        SELECT entry FROM pg_catalog.pg_db_role_setting AS entry ORDER BY setdatabase, setrole
    )::pg_catalog.text)";
    let client = transaction.client;
    let hash_settings = async || -> Result<String> {
        Ok(client.query_typed_one(HASH_SETTINGS, &[]).await.map_err(convert_error)?.try_get(0)?)
    };
    let previous_hash = hash_settings().await?;
    run_script(transaction, &setting.format_statement(database_name)[..]).await?;
    ensure!(
        may_change_value || hash_settings().await? == previous_hash,
        "database {database_name:?} is not empty and has another value; change it with ALTER DATABASE"
    );
    Ok(())
}

/// Returns a long line in parts, and nothing at the end of the input.
async fn read_line(input: &mut (impl AsyncBufRead + Unpin), line: &mut Vec<u8>) -> Result<usize> {
    Ok(input.take(INPUT_CHUNK_BYTES as u64).read_until(b'\n', line).await?)
}

async fn run_script(
    transaction: &mut ImportTransaction<'_>,
    input: impl AsyncRead + Unpin,
) -> Result<()> {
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
                DUMP_TRAILER => is_complete = true,
                EXPORT_HEADER => is_export_complete = false,
                EXPORT_TRAILER => is_export_complete = true,
                text if text.starts_with(b"\\restrict ") || text.starts_with(b"\\unrestrict ") => {
                    line = b"\n".into();
                }
                text @ [b'\\', ..] => bail!(
                    "psql's command {:.40} is not supported; use pg_dump with --format=custom",
                    String::from_utf8_lossy(text)
                ),
                _ => {}
            }
        }
        splitter.add_input(&line);
        while let Some(EncodedStatement { bytes, line_number }) =
            take_statement(&mut splitter, transaction.client).await?
        {
            let line_number = line_number + data_line_count;
            let result = run_encoded_statement(transaction, &bytes, &mut input).await;
            data_line_count += result.with_context(|| format!("line {line_number}"))?;
            statement_count += 1;
            ensure!(!line.is_empty() || statement_count == 1, UNTERMINATED_STATEMENT_MESSAGE);
        }
        if line.is_empty() {
            ensure!(is_complete && is_export_complete, "the dump is truncated");
            return Ok(());
        }
    }
}

/// Returns the number of lines that it has read from `input`.
async fn run_statement(
    transaction: &mut ImportTransaction<'_>,
    sql: &str,
    input: &mut (impl AsyncBufRead + Unpin),
) -> Result<usize> {
    if is_copy(sql) {
        transaction.begin_data_statement(sql).await?;
        let line_count = copy_rows(transaction.client, sql, input).await?;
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
    input: &mut (impl AsyncBufRead + Unpin),
) -> Result<usize> {
    let statement = prepare_statement(client, sql).await?;
    let mut sink = pin!(client.copy_in::<_, Bytes>(&statement).await.map_err(convert_error)?);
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
            sink.send(std::mem::take(&mut chunk).into()).await.map_err(convert_error)?;
        }
        if is_end {
            return sink.finish().await.map(|_| line_count).map_err(convert_error);
        }
    }
}
