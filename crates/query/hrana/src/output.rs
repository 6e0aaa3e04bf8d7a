//! The JSON that clients receive, written directly into the response buffer.

use std::io::{self, Write};

use base64::{engine::general_purpose::STANDARD, write::EncoderWriter};
use bytes::Bytes;
use pagefork_auth::get_public_code;
use pagefork_sqlite::{Column, ExecutionSummary, Row, SqlError, StatementDescription, Value};
use pagefork_types::{Result, ensure, error};
use serde::Serialize;
use serde_json::{Serializer, ser::Formatter};

use crate::limits::{MAX_RESPONSE_BYTES, Permit, REQUEST_OVERHEAD_BYTES};

const INITIAL_CAPACITY_BYTES: usize = 1024;
/// The tenant is charged in steps of this size, so that most rows take no lock.
const CHARGE_STEP_BYTES: usize = 128 * 1024;
/// A message can quote a client's input of any length.
const MAX_ERROR_MESSAGE_BYTES: usize = 2048;
/// JSON allows these in a string, but `turso-serverless` ends a cursor's line at each.
const UNICODE_LINE_BREAKS: [char; 3] = ['\u{85}', '\u{2028}', '\u{2029}'];

/// Escapes [`UNICODE_LINE_BREAKS`].
struct SingleLineFormatter;

impl Formatter for SingleLineFormatter {
    fn write_string_fragment<W: Write + ?Sized>(
        &mut self,
        writer: &mut W,
        text: &str,
    ) -> io::Result<()> {
        let mut start_index = 0;
        for (index, line_break) in find_unicode_line_breaks(text) {
            write!(writer, "{}\\u{:04x}", &text[start_index..index], u32::from(line_break))?;
            start_index = index + line_break.len_utf8();
        }
        writer.write_all(&text.as_bytes()[start_index..])
    }
}

fn find_unicode_line_breaks(text: &str) -> impl Iterator<Item = (usize, char)> {
    let searched_text = if text.is_ascii() { "" } else { text };
    searched_text.char_indices().filter(|(_, character)| UNICODE_LINE_BREAKS.contains(character))
}

#[derive(Default)]
pub struct JsonBuffer(pub Vec<u8>);

impl JsonBuffer {
    /// Appends text that is already JSON.
    pub fn write_raw(&mut self, json: &str) {
        self.0.extend_from_slice(json.as_bytes());
    }

    pub fn write_json(&mut self, value: &(impl Serialize + ?Sized)) {
        let mut serializer = Serializer::with_formatter(&mut self.0, SingleLineFormatter);
        value.serialize(&mut serializer).expect("serialization into a Vec must not fail");
    }

    /// Precedes each element of an array.
    pub fn write_separator(&mut self) {
        if self.0.last() != Some(&b'[') {
            self.0.push(b',');
        }
    }

    fn write_integer_string(&mut self, integer: i64) {
        self.write_raw("\"");
        self.write_raw(itoa::Buffer::new().format(integer));
        self.write_raw("\"");
    }

    fn write_value(&mut self, value: &Value<'_>) {
        match value {
            Value::Null => self.write_raw(r#"{"type":"null""#),
            Value::Integer(integer) => {
                self.write_raw(r#"{"type":"integer","value":"#);
                self.write_integer_string(*integer);
            }
            Value::Real(real) => {
                self.write_raw(r#"{"type":"float","value":"#);
                match *real {
                    f64::INFINITY => self.write_raw("1e999"),
                    f64::NEG_INFINITY => self.write_raw("-1e999"),
                    _ => self.write_json(real),
                }
            }
            Value::Text(text) => {
                self.write_raw(r#"{"type":"text","value":"#);
                self.write_json(text);
            }
            Value::Blob(blob) => {
                self.write_raw(r#"{"type":"blob","base64":""#);
                // The encoder writes its last block when it is dropped.
                EncoderWriter::new(&mut self.0, &STANDARD)
                    .write_all(blob)
                    .expect("a write into a Vec must not fail");
                self.write_raw("\"");
            }
        }
        self.write_raw("}");
    }

    pub fn write_columns(&mut self, columns: &[Column]) {
        self.write_raw(r#""cols":["#);
        for column in columns {
            self.write_separator();
            self.write_raw(r#"{"name":"#);
            self.write_json(column.name.as_str());
            self.write_raw(r#","decltype":"#);
            self.write_json(&column.declared_type.as_deref());
            self.write_raw("}");
        }
        self.write_raw("]");
    }

    pub fn write_summary(&mut self, summary: ExecutionSummary) {
        self.write_raw(r#""affected_row_count":"#);
        self.write_json(&summary.affected_row_count);
        self.write_raw(r#","last_insert_rowid":"#);
        match summary.last_insert_rowid {
            Some(rowid) => self.write_integer_string(rowid),
            None => self.write_raw("null"),
        }
    }

    pub fn write_description(&mut self, description: &StatementDescription) {
        self.write_raw(r#"{"params":["#);
        for name in &description.parameter_names {
            self.write_separator();
            self.write_raw(r#"{"name":"#);
            self.write_json(name);
            self.write_raw("}");
        }
        self.write_raw("],");
        self.write_columns(&description.columns);
        self.write_raw(r#","is_explain":"#);
        self.write_json(&description.is_explain);
        self.write_raw(r#","is_readonly":"#);
        self.write_json(&description.is_read_only);
        self.write_raw("}");
    }

    /// For an error of SQLite, `code` is the primary result code, which is what applications that
    /// were written for libSQL compare.
    pub fn write_error(&mut self, error: &SqlError) {
        let (extended_code, message) = match error {
            SqlError::Sql { code, message } => (*code, message),
            SqlError::Store(error) => (get_public_code(&error.code), &error.message),
        };
        let code = get_primary_code(extended_code);
        self.write_raw(r#"{"code":"#);
        self.write_json(code);
        if code != extended_code {
            self.write_raw(r#","extended_code":"#);
            self.write_json(extended_code);
        }
        self.write_raw(r#","message":"#);
        self.write_json(&message[..message.floor_char_boundary(MAX_ERROR_MESSAGE_BYTES)]);
        self.write_raw("}");
    }
}

/// Maps `SQLITE_CONSTRAINT_UNIQUE` to `SQLITE_CONSTRAINT`, and a code of another origin to itself.
pub fn get_primary_code(code: &str) -> &str {
    match code.match_indices('_').nth(1) {
        Some((index, _)) if code.starts_with("SQLITE_") => &code[..index],
        _ => code,
    }
}

/// Returns the length of `text` as a JSON string, without the quotes.
fn count_escaped_bytes(text: &str) -> usize {
    let get_length = |byte| match byte {
        b'"' | b'\\' | 0x08 | b'\t' | b'\n' | 0x0c | b'\r' => 2,
        ..0x20 => 6,
        _ => 1,
    };
    let added_lengths =
        find_unicode_line_breaks(text).map(|(_, character)| 6 - character.len_utf8());
    text.bytes().map(get_length).chain(added_lengths).sum()
}

fn count_column_bytes(columns: &[Column]) -> usize {
    let get_size = |column: &Column| {
        r#"{"name":"","decltype":null},"#.len()
            + count_escaped_bytes(&column.name)
            + column.declared_type.as_deref().map_or(0, count_escaped_bytes)
    };
    columns.iter().map(get_size).sum()
}

/// A response buffer that is bounded and charged to its tenant.
pub struct Output {
    pub json: JsonBuffer,
    permit: Permit,
}

impl AsRef<[u8]> for Output {
    fn as_ref(&self) -> &[u8] {
        &self.json.0
    }
}

impl Output {
    pub fn new(permit: Permit) -> Self {
        Self { json: JsonBuffer(Vec::with_capacity(INITIAL_CAPACITY_BYTES)), permit }
    }

    pub fn get_length(&self) -> usize {
        self.json.0.len()
    }

    pub fn truncate_to(&mut self, length: usize) {
        self.json.0.truncate(length);
    }

    /// Fails unless the output may grow by `additional_bytes`.
    pub fn reserve_bytes(&mut self, additional_bytes: usize) -> Result<()> {
        let length = self.get_length() + additional_bytes;
        if length <= REQUEST_OVERHEAD_BYTES {
            return Ok(());
        }
        ensure!(
            length <= MAX_RESPONSE_BYTES,
            TooLarge,
            "the response exceeds {MAX_RESPONSE_BYTES} bytes; select fewer rows, or stream them \
             with a cursor (v3/cursor over HTTP, open_cursor over WebSocket)"
        );
        self.permit.grow_to(length.next_multiple_of(CHARGE_STEP_BYTES))
    }

    /// Precedes [`JsonBuffer::write_columns`].
    pub fn reserve_columns(&mut self, columns: &[Column]) -> Result<()> {
        self.reserve_bytes(count_column_bytes(columns))
    }

    /// Precedes [`JsonBuffer::write_description`].
    pub fn reserve_description(&mut self, description: &StatementDescription) -> Result<()> {
        let get_size = |name: &Option<String>| {
            r#"{"name":null},"#.len() + name.as_deref().map_or(0, count_escaped_bytes)
        };
        let parameter_bytes: usize = description.parameter_names.iter().map(get_size).sum();
        self.reserve_bytes(parameter_bytes + count_column_bytes(&description.columns))
    }

    /// Charges the error results of a complete response, which are written without a reservation.
    pub fn charge_errors(&mut self) -> Result<()> {
        if self.get_length() <= self.permit.get_amount() + CHARGE_STEP_BYTES {
            return Ok(());
        }
        self.permit.grow_to(self.get_length()).map_err(|cause| {
            error!(OutcomeUnknown, "the request has run, but its results were discarded: {cause}")
        })
    }

    /// After an error the output ends in a partial row.
    pub fn write_row(&mut self, row: &mut Row<'_>) -> Result<()> {
        self.json.write_raw("[");
        for value in row.iter_values() {
            match &value {
                Value::Text(text) => self.reserve_bytes(count_escaped_bytes(text))?,
                Value::Blob(blob) => self.reserve_bytes(blob.len().div_ceil(3) * 4)?,
                _ => {}
            }
            self.json.write_separator();
            self.json.write_value(&value);
        }
        self.json.write_raw("]");
        self.reserve_bytes(0)
    }

    /// Empties the output. The tenant stays charged until the returned bytes are dropped.
    pub fn take_bytes(&mut self) -> Bytes {
        let json = std::mem::take(&mut self.json);
        Bytes::from_owner(Self { json, permit: self.permit.take_amount() })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::request::{Argument, parse_json};

    #[test]
    fn count_the_escaped_bytes_of_each_character() {
        for text in ('\0'..='\u{2030}').map(String::from) {
            let mut json = JsonBuffer::default();
            json.write_json(&text);
            assert_eq!(count_escaped_bytes(&text) + 2, json.0.len());
        }
    }

    #[test]
    fn charge_the_error_results_of_unread_responses() {
        let limit =
            pagefork_sqlite::Limit { unit: "bytes", per_tenant: 1 << 20, per_node: 1 << 30 };
        let limiter = crate::limits::Limiter::new(limit);
        let create_response = || {
            let mut output = Output::new(limiter.create_empty_permit(pagefork_types::TenantId(1)));
            output.json.write_raw(&" ".repeat(600_000));
            output.charge_errors().map(|()| output.take_bytes())
        };
        let response = create_response().unwrap();
        assert!(create_response().is_err());
        drop(response);
        create_response().unwrap();
    }

    fn generate_value() -> impl Strategy<Value = Value<'static>> {
        use proptest::num::f64::{INFINITE, NEGATIVE, NORMAL, POSITIVE, SUBNORMAL, ZERO};
        prop_oneof![
            Just(Value::Null),
            prop_oneof![any::<i64>(), Just(i64::MIN), Just(i64::MAX)].prop_map(Value::Integer),
            (POSITIVE | NEGATIVE | NORMAL | SUBNORMAL | ZERO | INFINITE).prop_map(Value::Real),
            any::<Vec<char>>().prop_map(|text| Value::Text(text.into_iter().collect())),
            any::<Vec<u8>>().prop_map(|blob| Value::Blob(blob.into())),
        ]
    }

    proptest! {
        #[test]
        fn round_trip_values(expected_value in generate_value()) {
            let mut json = JsonBuffer::default();
            json.write_value(&expected_value);
            let Argument(value) = parse_json(&json.0).unwrap();
            // Unlike `==`, the debug format distinguishes -0.0 from 0.0.
            prop_assert_eq!(format!("{value:?}"), format!("{expected_value:?}"));
        }
    }
}
