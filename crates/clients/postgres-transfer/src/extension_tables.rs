//! `pg_dump` omits the rows that an extension's script inserts, even if they were updated or deleted since. An
//! export has them in comments, and an import applies them directly after `CREATE EXTENSION`, before any
//! expression has read them. An extension's sequence counts as a table with one row.

use std::pin::pin;

use anyhow::{Context, Result};
use futures_util::TryStreamExt;
use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, Row};

use crate::{properties::escape_identifier, session::convert_error, splitter::list_tokens};

const DIRECTIVE_PREFIX: &str = "-- Pagefork extension rows: ";
/// Keeps a directive shorter than the longest line that an import reads at once.
const MAX_PART_CHARACTERS: usize = 16 << 10;
/// The rollback releases the tables' locks. See `ExportSnapshot`.
const BEGIN_READ: &str = "SAVEPOINT pagefork_rows;
    SET LOCAL extra_float_digits = 3; SET LOCAL DateStyle = ISO; SET LOCAL IntervalStyle = postgres";
const END_READ: &str = "ROLLBACK TO pagefork_rows; RELEASE pagefork_rows";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Directive {
    Table(ExtensionTable),
    /// Continues the `script` of the preceding table.
    Script(String),
}

#[derive(Serialize, Deserialize)]
pub struct ExtensionTable {
    pub extension: String,
    pub name: String,
    /// Returns `hash` if the table has the exported rows.
    hash_query: String,
    hash: String,
    /// Replaces the table's rows with the exported ones.
    #[serde(skip)]
    pub script: String,
}

impl ExtensionTable {
    pub async fn has_exported_rows(&self, client: &Client) -> Result<bool> {
        Ok(query_hash(client, &self.hash_query).await? == self.hash)
    }
}

async fn query_hash(client: &Client, sql: &str) -> Result<String> {
    Ok(client.query_typed_one(sql, &[]).await.map_err(convert_error)?.try_get(0)?)
}

/// `client` must come from [`crate::properties::connect_for_catalog_queries`], and be in a transaction.
pub async fn dump_extension_rows(client: &Client) -> Result<String> {
    let mut output = String::new();
    let rows = client.query(include_str!("list_extension_tables.sql"), &[]).await;
    for row in rows.map_err(convert_error)? {
        let [schema, table] = [row.try_get(1)?, row.try_get(2)?].map(escape_identifier);
        let columns = row.try_get::<_, Vec<&str>>(3)?.into_iter().map(escape_identifier);
        let (name, columns) = (format!("{schema}.{table}"), Vec::from_iter(columns).join(", "));
        let dump_filter: &str = row.try_get(4)?;
        let source =
            format!("ONLY {name} WHERE ctid NOT IN (SELECT ctid FROM ONLY {name} {dump_filter})");
        let hash_query = format!(
            "SELECT concat(count(*), ' ', sum(hashtextextended(ROW({columns})::text COLLATE \"C\", 0))) FROM {source}"
        );
        let mut script = format!(
            "DELETE FROM {source};\nCOPY {name} ({columns}) FROM stdin (ENCODING 'UTF8');\n"
        );

        client.batch_execute(BEGIN_READ).await.map_err(convert_error)?;
        let hash = query_hash(client, &hash_query).await?;
        let copy_sql = format!("COPY (SELECT {columns} FROM {source}) TO STDOUT");
        let mut lines = pin!(client.copy_out(&copy_sql).await.map_err(convert_error)?);
        while let Some(line) = lines.try_next().await.map_err(convert_error)? {
            script += str::from_utf8(&line)?;
        }
        script += "\\.\n";
        client.batch_execute(END_READ).await.map_err(convert_error)?;

        let extension = row.try_get(0)?;
        let table = ExtensionTable { extension, name, hash_query, hash, script };
        append_directives(&mut output, table)?;
    }
    let rows = client.query(include_str!("list_extension_sequences.sql"), &[]).await;
    for row in rows.map_err(convert_error)? {
        append_directives(&mut output, read_sequence(client, &row).await?)?;
    }
    Ok(output)
}

/// `row` is one of `list_extension_sequences.sql`.
async fn read_sequence(client: &Client, row: &Row) -> Result<ExtensionTable> {
    let [schema, sequence] = [row.try_get(1)?, row.try_get(2)?].map(escape_identifier);
    let name = format!("{schema}.{sequence}");
    // The result is also the last two arguments of `setval`.
    let hash_query = format!("SELECT concat(last_value, ', ', is_called::text) FROM {name}");
    client.batch_execute(BEGIN_READ).await.map_err(convert_error)?;
    let hash = query_hash(client, &hash_query).await?;
    client.batch_execute(END_READ).await.map_err(convert_error)?;

    let script = format!("SELECT pg_catalog.setval(tableoid, {hash}) FROM {name};\n");
    Ok(ExtensionTable { extension: row.try_get(0)?, name, hash_query, hash, script })
}

fn append_directives(output: &mut String, mut table: ExtensionTable) -> Result<()> {
    let mut add_directive = |directive: Directive| {
        *output += &format!("{DIRECTIVE_PREFIX}{}\n", serde_json::to_string(&directive)?);
        anyhow::Ok(())
    };
    let script = std::mem::take(&mut table.script);
    add_directive(Directive::Table(table))?;
    for line in script.split_inclusive('\n') {
        for part in Vec::from_iter(line.chars()).chunks(MAX_PART_CHARACTERS) {
            add_directive(Directive::Script(String::from_iter(part)))?;
        }
    }
    Ok(())
}

/// The directives of the dump that an import is reading.
#[derive(Default)]
pub struct ExtensionTables(Vec<ExtensionTable>);

impl ExtensionTables {
    /// Returns whether `line` is a directive.
    pub fn parse_line(&mut self, line: &[u8]) -> Result<bool> {
        const MESSAGE: &str = "a comment of the export is truncated or corrupt";
        let Some(json) = line.strip_prefix(DIRECTIVE_PREFIX.as_bytes()) else { return Ok(false) };
        match serde_json::from_slice(json).context(MESSAGE)? {
            Directive::Table(table) => self.0.push(table),
            Directive::Script(part) => self.0.last_mut().context(MESSAGE)?.script += &part,
        }
        Ok(true)
    }

    /// Removes and returns the tables of the extension that `sql`, a statement of `pg_dump`, creates.
    pub fn take_tables(&mut self, sql: &str) -> Vec<ExtensionTable> {
        let name = parse_extension_name(sql);
        self.0.extract_if(.., |table| Some(&*table.extension) == name).collect()
    }
}

/// Returns the name of the extension that `sql`, a statement of `pg_dump`, creates.
pub fn parse_extension_name(sql: &str) -> Option<&str> {
    let name = list_tokens(sql.strip_prefix("CREATE EXTENSION IF NOT EXISTS ")?).next()?;
    Some(name.trim_matches('"'))
}
