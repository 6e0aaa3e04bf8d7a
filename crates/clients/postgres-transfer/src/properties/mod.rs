//! The locale, settings and grants of a PostgreSQL database itself, which `pg_dump` and `pg_restore` apply only to
//! a database that they create.
//!
//! An export appends a script for the settings and grants. After an archive, which `pg_restore` does not read
//! beyond its last block, the script is followed by its length as a big-endian `u64`, and `FOOTER_MAGIC`.
//!
//! Invariant: the start of such an export declares the script, so that an import detects every truncation.

mod locale;

use std::{fs::File, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result, ensure};
use pagefork_sdk::ApiClient;
use rustix::fs::{OFlags, fcntl_setfl};
use tokio_postgres::Client;

pub use self::locale::DatabaseLocale;
use crate::session::convert_error;

/// The first and the last line of a plain export.
pub const EXPORT_HEADER: &[u8] = b"-- Pagefork export";
pub const EXPORT_TRAILER: &[u8] = b"-- Pagefork export complete";
pub const ARCHIVE_MAGIC: &[u8] = b"PGDMP";
/// The third part of an archive's format version. `pg_dump` writes 0, and `pg_restore` accepts any value.
const REVISION_OFFSET: usize = ARCHIVE_MAGIC.len() + 2;
const REVISION_WITH_PROPERTIES: u8 = 80;
const SCRIPT_HEADER: &str =
    "-- Settings and grants of the database\nSET client_encoding = 'UTF8';\n";
const SESSION_PREFIX: &str = "-- Pagefork session: ";
const FOOTER_MAGIC: &[u8] = b"pagefork database properties 1\n";
const FOOTER_BYTES: usize = size_of::<u64>() + FOOTER_MAGIC.len();

/// Opens a session whose queries cannot resolve to the functions or operators of a less privileged role.
pub async fn connect_for_catalog_queries(api_client: &ApiClient, url: &str) -> Result<Client> {
    let client = api_client.connect_postgres(url).await.map_err(convert_error)?;
    let settings = "SET search_path = pg_catalog; SET standard_conforming_strings = on;
        SELECT set_config(name, '0', false) FROM pg_settings
        WHERE name IN ('statement_timeout', 'transaction_timeout', 'idle_in_transaction_session_timeout')";
    client.batch_execute(settings).await.map_err(convert_error)?;
    Ok(client)
}

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns an identifier that is valid in every encoding.
pub fn escape_identifier(name: &str) -> String {
    if name.is_ascii() {
        return quote_identifier(name);
    }
    let escapes = name.chars().map(|character| format!("\\+{:06X}", u32::from(character)));
    format!("U&\"{}\"", String::from_iter(escapes))
}

/// `client` must come from [`connect_for_catalog_queries`].
pub async fn list_property_statements(client: &Client) -> Result<String> {
    query_script(client, &expand_placeholders(include_str!("list_statements.sql"))).await
}

/// `client` must come from [`connect_for_catalog_queries`].
pub async fn list_role_settings(client: &Client) -> Result<Vec<String>> {
    let sql = expand_placeholders(include_str!("list_role_settings.sql"));
    client.query_scalar(&sql, &[]).await.map_err(convert_error)
}

fn expand_placeholders(sql: &str) -> String {
    sql.replace("{setting_value}", include_str!("format_setting_value.sql"))
        .replace("{is_session_setting}", include_str!("is_session_setting.sql"))
}

/// A dump computes its materialized views again, so these must precede it.
pub async fn list_session_statements(client: &Client) -> Result<String> {
    query_script(client, &expand_placeholders(include_str!("list_session_statements.sql"))).await
}

/// Later sessions must evaluate an index's functions as the import did. `client` must come from [`connect_for_catalog_queries`].
pub async fn list_inherited_settings(client: &Client) -> Result<String> {
    query_script(client, &expand_placeholders(include_str!("list_inherited_settings.sql"))).await
}

/// Returns the statements that must precede the archive which `properties` follows.
pub fn parse_session_statements(properties: &[u8]) -> Result<String> {
    let lines = properties.split(|&byte| byte == b'\n');
    let texts = lines.filter_map(|line| line.strip_prefix(SESSION_PREFIX.as_bytes()));
    texts.map(|json| Ok(serde_json::from_slice::<String>(json)?)).collect()
}

async fn query_script(client: &Client, sql: &str) -> Result<String> {
    let rows = client.query_typed(sql, &[]).await.map_err(convert_error)?;
    rows.iter().map(|row| Ok(row.try_get::<_, &str>(0)?)).collect()
}

/// Returns the bytes that precede a script of `pg_dump`.
pub async fn dump_script_header(client: &Client, directives: &str) -> Result<Vec<u8>> {
    let comment = DatabaseLocale::read_current(client).await?.format_comment()?;
    let statements = list_session_statements(client).await?;
    let text = format!(
        "\n{comment}{directives}SET client_encoding = 'UTF8';\nSET array_nulls = on;\n{statements}"
    );
    Ok([EXPORT_HEADER, text.as_bytes()].concat())
}

/// Returns the bytes that follow the output of `pg_dump`.
pub async fn dump_properties(
    client: &Client,
    is_archive: bool,
    directives: &str,
    inherited_settings: &str,
) -> Result<Vec<u8>> {
    let mut statements = list_property_statements(client).await? + inherited_settings;
    if is_archive && !inherited_settings.is_empty() {
        let json = serde_json::to_string(&list_session_statements(client).await?)?;
        statements += &format!("{SESSION_PREFIX}{json}\n");
    }
    if is_archive {
        statements += directives;
    }
    if is_archive && statements.is_empty() {
        return Ok(Vec::new());
    }
    let mut bytes = format!("{SCRIPT_HEADER}{statements}").into_bytes();
    if is_archive {
        bytes.extend((bytes.len() as u64).to_be_bytes());
        bytes.extend(FOOTER_MAGIC);
    } else {
        bytes.extend([EXPORT_TRAILER, b"\n"].concat());
    }
    Ok(bytes)
}

/// Declares in the header of `archive` that properties follow its last block.
pub fn mark_archive(archive: &File) -> Result<()> {
    // `pg_dump` 18 sets `O_APPEND` on its standard output, with which Linux ignores a write's offset.
    fcntl_setfl(archive, OFlags::empty())?;
    Ok(archive.write_all_at(&[REVISION_WITH_PROPERTIES], REVISION_OFFSET as u64)?)
}

/// Returns the script that follows the archive at `path`, which is empty for any but an export's.
pub fn read_archive_properties(path: &Path) -> Result<Vec<u8>> {
    let file = File::open(path)?;
    let (mut header, mut footer) = ([0; REVISION_OFFSET + 1], [0; FOOTER_BYTES]);
    let metadata = file.metadata()?;
    if metadata.is_file() {
        file.read_exact_at(&mut header, 0)?;
    }
    if !header.starts_with(ARCHIVE_MAGIC) || header[REVISION_OFFSET] != REVISION_WITH_PROPERTIES {
        return Ok(Vec::new());
    }
    let footer_offset = metadata.len().saturating_sub(FOOTER_BYTES as u64);
    file.read_exact_at(&mut footer, footer_offset)?;
    let (length, magic) = footer.split_at(size_of::<u64>());
    ensure!(
        magic == FOOTER_MAGIC,
        "the archive is truncated in the database's settings and grants"
    );
    let length = u64::from_be_bytes(length.try_into()?);
    let offset = (footer_offset.checked_sub(length))
        .with_context(|| format!("the archive's footer is corrupt: length={length}"))?;
    let mut script = vec![0; length.try_into()?];
    file.read_exact_at(&mut script, offset)?;
    Ok(script)
}
