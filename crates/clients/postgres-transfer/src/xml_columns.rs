//! The output function of `xml` drops a default declaration, and a value's first newline. So an export has the server
//! print the stored text instead; see `raw_xml.rs` of `pagefork-postgres-library`.
//!
//! An earlier release's export has the ordinary output, and names its `xml` columns in comments. A value that still
//! begins with a newline would lose it in the imported table's output, so an import adds one to it.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Bytes;

use crate::splitter::list_tokens;

const DIRECTIVE_PREFIX: &str = "-- Pagefork XML column: ";
pub const RAW_XML_SETTING: &str = "pagefork.raw_xml";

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
