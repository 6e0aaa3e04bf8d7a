//! Prints the results of statements as their rows arrive.

use std::io::{self, Write};

use base64::{Engine, engine::general_purpose::STANDARD};
use pagefork_sdk::{Column, Value};

use super::output::{Output, Table};

/// Prints one table for each statement that has columns, or one JSON array with an object for each
/// statement.
pub struct ResultPrinter<'a> {
    output: &'a mut Output,
    table: Table,
    has_results: bool,
    /// `Some` between the beginning and the end of a result.
    row_count: Option<u64>,
}

impl<'a> ResultPrinter<'a> {
    pub fn new(output: &'a mut Output) -> Self {
        Self { output, table: Table::default(), has_results: false, row_count: None }
    }

    pub fn is_json(&self) -> bool {
        self.output.is_json
    }

    pub fn begin_result(&mut self, columns: Vec<Column>) -> io::Result<()> {
        let names: Vec<_> =
            columns.into_iter().map(|column| column.name.unwrap_or_default()).collect();
        let writer = &mut self.output.writer;
        self.row_count = Some(0);
        if self.output.is_json {
            write!(writer, "{}\n{{\"columns\":", if self.has_results { "," } else { "[" })?;
            serde_json::to_writer(&mut *writer, &names)?;
            write!(writer, ",\"rows\":[")?;
        } else if names.is_empty() {
            return Ok(());
        } else {
            if self.has_results {
                writeln!(writer)?;
            }
            self.table.add_row(names, writer)?;
        }
        self.has_results = true;
        Ok(())
    }

    pub fn print_row(&mut self, row: Vec<Value>) -> io::Result<()> {
        let writer = &mut self.output.writer;
        if !self.output.is_json {
            return self.table.add_row(row.into_iter().map(format_value).collect(), writer);
        }
        let row_count = self.row_count.get_or_insert(0);
        writer.write_all(if *row_count == 0 { b"[" } else { b",[" })?;
        *row_count += 1;
        for (index, value) in row.into_iter().enumerate() {
            writer.write_all(if index == 0 { b"" } else { b"," })?;
            match value {
                Value::Null => write!(writer, "null")?,
                Value::Text(text) => serde_json::to_writer(&mut *writer, &text)?,
                Value::Blob(blob) => {
                    write!(writer, "{{\"base64\":\"{}\"}}", STANDARD.encode(blob))?
                }
                number => write!(writer, "{}", format_value(number))?,
            }
        }
        writer.write_all(b"]")
    }

    /// `affected_row_count` is `None` if the statement did not complete.
    pub fn end_result(&mut self, affected_row_count: Option<u64>) -> io::Result<()> {
        let writer = &mut self.output.writer;
        match (self.row_count.take(), self.output.is_json, affected_row_count) {
            (None, ..) => Ok(()),
            (_, false, _) => std::mem::take(&mut self.table).flush_rows(writer),
            (_, true, Some(count)) => write!(writer, "],\"affected_row_count\":{count}}}"),
            (_, true, None) => write!(writer, "],\"failed\":true}}"),
        }
    }

    pub fn flush_output(&mut self) -> io::Result<()> {
        self.output.writer.flush()
    }

    /// Completes the output, after a failure too.
    pub fn finish_output(mut self) -> io::Result<()> {
        self.end_result(None)?;
        if self.output.is_json {
            writeln!(self.output.writer, "{}]", if self.has_results { "\n" } else { "[" })?;
        }
        Ok(())
    }
}

/// A number's form is valid in both SQL and JSON.
fn format_value(value: Value) -> String {
    match value {
        Value::Null => "NULL".to_owned(),
        Value::Integer(integer) => integer.to_string(),
        Value::Float(f64::INFINITY) => "9e999".to_owned(),
        Value::Float(f64::NEG_INFINITY) => "-9e999".to_owned(),
        Value::Float(float) => format!("{float:?}"),
        Value::Text(text) => text,
        Value::Blob(blob) => format!("X'{}'", hex::encode_upper(blob)),
    }
}
