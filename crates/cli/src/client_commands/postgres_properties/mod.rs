//! The settings and grants of a PostgreSQL database itself, which `pg_dump` and `pg_restore` apply only to
//! a database that they create.
//!
//! If there are any, an export appends a script for them. After an archive, which `pg_restore` does not read
//! beyond its last block, the script is followed by its length as a big-endian `u64`, and `FOOTER_MAGIC`.

use std::{fs::File, os::unix::fs::FileExt, path::Path};

use anyhow::{Context, Result};
use tokio_postgres::Client;

use super::postgres_sql::convert_error;

const SCRIPT_HEADER: &str =
    "-- Settings and grants of the database\nSET client_encoding = 'UTF8';\n";
const FOOTER_MAGIC: &[u8] = b"pagefork database properties 1\n";
const FOOTER_BYTES: usize = size_of::<u64>() + FOOTER_MAGIC.len();

/// Returns the bytes that follow the output of `pg_dump`.
pub async fn dump_properties(client: &Client, is_archive: bool) -> Result<Vec<u8>> {
    let settings = "SET search_path = pg_catalog; SET standard_conforming_strings = on";
    client.batch_execute(settings).await.map_err(convert_error)?;
    let statements = client.query_scalar(include_str!("list_statements.sql"), &[]).await;
    let statements: Vec<String> = statements.map_err(convert_error)?;
    if statements.is_empty() {
        return Ok(Vec::new());
    }
    let mut bytes = format!("{SCRIPT_HEADER}{}", statements.concat()).into_bytes();
    if is_archive {
        bytes.extend((bytes.len() as u64).to_be_bytes());
        bytes.extend(FOOTER_MAGIC);
    }
    Ok(bytes)
}

/// Returns the script that follows the archive at `path`, which is empty for any but an export's.
pub fn read_archive_properties(path: &Path) -> Result<Vec<u8>> {
    let (file, mut footer) = (File::open(path)?, [0; FOOTER_BYTES]);
    let metadata = file.metadata()?;
    let footer_offset = metadata.len().checked_sub(FOOTER_BYTES as u64);
    let Some(footer_offset) = footer_offset.filter(|_| metadata.is_file()) else {
        return Ok(Vec::new());
    };
    file.read_exact_at(&mut footer, footer_offset)?;
    let Some(length) = footer.strip_suffix(FOOTER_MAGIC) else { return Ok(Vec::new()) };
    let length = u64::from_be_bytes(length.try_into()?);
    let offset = (footer_offset.checked_sub(length))
        .with_context(|| format!("the archive's footer is corrupt: length={length}"))?;
    let mut script = vec![0; length.try_into()?];
    file.read_exact_at(&mut script, offset)?;
    Ok(script)
}
