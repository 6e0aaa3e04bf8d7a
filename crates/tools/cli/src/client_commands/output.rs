//! Standard output as tables or JSON. Every write returns its error, so a closed pipe cannot panic.

use std::{
    borrow::Cow,
    io::{self, BufWriter, Stdout, Write},
};

use serde::Serialize;
use serde_json::Value;
use unicode_width::UnicodeWidthStr;

/// A wider cell is printed in full, but does not widen its column.
const MAX_COLUMN_WIDTH: usize = 80;
const COLUMN_GAP_WIDTH: usize = 2;
const MAX_PENDING_ROWS: usize = 1000;
const MAX_PENDING_BYTES: usize = 1024 * 1024;

pub struct Output {
    pub writer: BufWriter<Stdout>,
    pub is_json: bool,
    /// Whether `--yes` was passed.
    pub is_confirmed: bool,
}

impl Output {
    pub fn new(is_json: bool, is_confirmed: bool) -> Self {
        Self { writer: BufWriter::with_capacity(64 * 1024, io::stdout()), is_json, is_confirmed }
    }

    pub fn print_json(&mut self, value: &impl Serialize) -> io::Result<()> {
        serde_json::to_writer_pretty(&mut self.writer, value)?;
        writeln!(self.writer)
    }

    /// Prints `value` as JSON, or else `message`.
    pub fn print_message(&mut self, value: &impl Serialize, message: &str) -> io::Result<()> {
        if self.is_json { self.print_json(value) } else { writeln!(self.writer, "{message}") }
    }

    /// Prints `object` as JSON, or else one line for each of `fields`.
    pub fn print_object(&mut self, object: &impl Serialize, fields: &[&str]) -> io::Result<()> {
        if self.is_json {
            return self.print_json(object);
        }
        let (object, mut table) = (serde_json::to_value(object)?, Table::default());
        for field in fields {
            table
                .add_row(vec![field.to_string(), format_field(&object, field)], &mut self.writer)?;
        }
        table.flush_rows(&mut self.writer)
    }

    /// Prints `entries` as a JSON array, or else as a table with a column for each of `fields`. A
    /// nested field is written as `outer/inner`.
    pub fn print_list(&mut self, entries: &[impl Serialize], fields: &[&str]) -> io::Result<()> {
        if self.is_json {
            return self.print_json(&entries);
        }
        let mut table = Table::default();
        let format_heading =
            |field: &&str| field.rsplit('/').take(1).map(str::to_uppercase).collect();
        table.add_row(fields.iter().map(format_heading).collect(), &mut self.writer)?;
        for entry in entries {
            let entry = serde_json::to_value(entry)?;
            let cells = fields.iter().map(|field| format_field(&entry, field));
            table.add_row(cells.collect(), &mut self.writer)?;
        }
        table.flush_rows(&mut self.writer)
    }
}

fn format_field(object: &Value, field: &str) -> String {
    match object.pointer(&format!("/{field}")) {
        None | Some(Value::Null) => "-".to_owned(),
        Some(Value::String(text)) => text.clone(),
        Some(value) => value.to_string(),
    }
}

/// Escapes control characters, which would break a row or act on the terminal.
pub fn escape_text(text: &str) -> Cow<'_, str> {
    if !text.contains(char::is_control) {
        return text.into();
    }
    let mut escaped_text = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control() {
            escaped_text.extend(character.escape_default());
        } else {
            escaped_text.push(character);
        }
    }
    escaped_text.into()
}

/// Aligns rows in bounded groups, so that a result of any size streams. Columns only ever widen.
#[derive(Default)]
pub struct Table {
    column_widths: Vec<usize>,
    pending_rows: Vec<Vec<String>>,
    pending_bytes: usize,
}

impl Table {
    pub fn add_row(&mut self, mut cells: Vec<String>, writer: &mut impl Write) -> io::Result<()> {
        self.column_widths.resize(self.column_widths.len().max(cells.len()), 0);
        for (cell, column_width) in cells.iter_mut().zip(&mut self.column_widths) {
            if let Cow::Owned(escaped_cell) = escape_text(cell) {
                *cell = escaped_cell;
            }
            *column_width = cell.width().clamp(*column_width, MAX_COLUMN_WIDTH);
            self.pending_bytes += cell.len();
        }
        self.pending_rows.push(cells);
        if self.pending_rows.len() >= MAX_PENDING_ROWS || self.pending_bytes >= MAX_PENDING_BYTES {
            self.flush_rows(writer)?;
        }
        Ok(())
    }

    pub fn flush_rows(&mut self, writer: &mut impl Write) -> io::Result<()> {
        self.pending_bytes = 0;
        for cells in self.pending_rows.drain(..) {
            let mut padding = 0;
            for (cell, column_width) in cells.iter().zip(&self.column_widths) {
                write!(writer, "{:padding$}{cell}", "")?;
                padding = column_width.saturating_sub(cell.width()) + COLUMN_GAP_WIDTH;
            }
            writeln!(writer)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn align_wide_characters_and_escape_control_characters() {
        let (mut table, mut text) = (Table::default(), Vec::new());
        for row in [["a", "b"], ["分支", "x\ny"]] {
            table.add_row(row.map(String::from).into(), &mut text).unwrap();
        }
        table.flush_rows(&mut text).unwrap();
        assert_eq!(String::from_utf8(text).unwrap(), "a     b\n分支  x\\ny\n");
    }
}
