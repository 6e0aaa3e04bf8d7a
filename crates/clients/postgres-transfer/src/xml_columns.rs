//! The output function of `xml` drops a value's first newline, also after a declaration that it omits. A value that
//! still begins with one would lose it in the imported table's output, so an import adds a newline to it.
//!
//! An export names its `xml` columns in comments. Any other dump gives the result that `psql` gives.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio_postgres::Client;

use crate::{session::convert_error, splitter::list_tokens};

const DIRECTIVE_PREFIX: &str = "-- Pagefork XML column: ";
/// A domain has the output function of its base type. A name in a `SQL_ASCII` database need not be UTF-8.
const LIST_COLUMNS: &str = "SELECT convert_to(format('%I.%I', nspname, relname), encoding), convert_to(quote_ident(attname), encoding)
    FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid JOIN pg_class ON pg_class.oid = attrelid
        JOIN pg_namespace ON pg_namespace.oid = relnamespace,
        (SELECT CASE getdatabaseencoding() WHEN 'SQL_ASCII' THEN 'SQL_ASCII' ELSE 'UTF8' END::name) AS names (encoding)
    WHERE typoutput = 'xml_out'::regproc AND relkind IN ('r', 'p') AND relpersistence <> 't' ORDER BY 1, 2";

/// `client` must come from [`crate::properties::connect_for_catalog_queries`].
pub async fn dump_xml_columns(client: &Client) -> Result<String> {
    let rows = client.query(LIST_COLUMNS, &[]).await.map_err(convert_error)?;
    let format_line = |row: &tokio_postgres::Row| {
        let names = [row.try_get(0)?, row.try_get(1)?].map(String::from_utf8_lossy);
        Ok(format!("{DIRECTIVE_PREFIX}{}\n", serde_json::to_string(&names)?))
    };
    rows.iter().map(format_line).collect()
}

/// The directives of the dump that an import is reading: the quoted names of columns, by that of their table.
#[derive(Default)]
pub struct XmlColumns(BTreeMap<String, Vec<String>>);

impl XmlColumns {
    /// Returns whether `line` is a directive.
    pub fn parse_line(&mut self, line: &[u8]) -> Result<bool> {
        let Some(json) = line.strip_prefix(DIRECTIVE_PREFIX.as_bytes()) else { return Ok(false) };
        let [table, column]: [String; 2] = serde_json::from_slice(json)
            .context("a comment of the export is truncated or corrupt")?;
        self.0.entry(table).or_default().push(column);
        Ok(true)
    }

    /// Returns `None` unless `sql`, a `COPY` statement of `pg_dump`, loads a table with an `xml` column.
    pub fn create_padder(&self, sql: &str) -> Option<NewlinePadder> {
        let mut tokens = list_tokens(sql).skip(1);
        let table = String::from_iter(tokens.by_ref().take_while(|&token| token != "("));
        let names = self.0.get(&table)?;
        let tokens = Vec::from_iter(tokens.take_while(|&token| token != ")"));
        let columns = tokens.split(|&token| token == ",");
        let xml_flags = columns.map(|tokens| names.contains(&tokens.concat())).collect();
        Some(NewlinePadder { xml_flags, column_index: 0, field_length: 0, previous_byte: 0 })
    }
}

/// Doubles the leading `\n` of `xml` fields in the text format of `COPY`.
pub struct NewlinePadder {
    xml_flags: Vec<bool>,
    column_index: usize,
    field_length: usize,
    previous_byte: u8,
}

impl NewlinePadder {
    /// `chunk` can end at any byte.
    pub fn pad_chunk(&mut self, chunk: &[u8]) -> Bytes {
        let mut output = Vec::with_capacity(chunk.len());
        for &byte in chunk {
            output.push(byte);
            if (self.field_length, self.previous_byte, byte) == (1, b'\\', b'n')
                && self.xml_flags.get(self.column_index) == Some(&true)
            {
                output.extend(br"\n");
            }
            (self.column_index, self.field_length) = match byte {
                b'\t' => (self.column_index + 1, 0),
                b'\n' => (0, 0),
                _ => (self.column_index, self.field_length + 1),
            };
            self.previous_byte = byte;
        }
        output.into()
    }
}
