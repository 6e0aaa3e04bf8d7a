//! Decodes a SQL value from Hrana's JSON, for both the server and the client.

use std::borrow::Cow;

use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD};
use serde::Deserialize;
use serde_json::value::RawValue;

/// Text without escapes is borrowed from the input.
#[derive(Deserialize)]
#[serde(try_from = "ValueFields<'a>", bound(deserialize = "'de: 'a"))]
pub enum SqlValue<'a> {
    Null,
    Integer(i64),
    Float(f64),
    Text(Cow<'a, str>),
    Blob(Vec<u8>),
}

/// serde borrows a `Cow` only when it is a field by itself, not inside an `Option`.
#[derive(Deserialize)]
pub struct BorrowedText<'a>(#[serde(borrow)] pub Cow<'a, str>);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ValueType {
    Null,
    Integer,
    Float,
    Text,
    Blob,
}

#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
struct ValueFields<'a> {
    r#type: ValueType,
    /// Unparsed, because serde_json rejects `1e999`, the only way to write an infinity in JSON.
    value: Option<&'a RawValue>,
    base64: Option<BorrowedText<'a>>,
}

impl<'a> TryFrom<ValueFields<'a>> for SqlValue<'a> {
    type Error = &'static str;

    fn try_from(fields: ValueFields<'a>) -> Result<Self, Self::Error> {
        let json = fields.value.map_or("", RawValue::get);
        match fields.r#type {
            ValueType::Null => Ok(Self::Null),
            ValueType::Integer => (json.trim_matches('"').parse().map(Self::Integer))
                .map_err(|_| "the `value` of an integer must be a decimal 64-bit signed integer"),
            ValueType::Float => {
                json.parse().map(Self::Float).map_err(|_| "the `value` of a float must be a number")
            }
            ValueType::Text => (serde_json::from_str(json)
                .map(|BorrowedText(text)| Self::Text(text)))
            .map_err(|_| "the `value` of a text must be a string without unpaired surrogates"),
            ValueType::Blob => (fields.base64)
                .and_then(|BorrowedText(text)| {
                    STANDARD_NO_PAD.decode(text.trim_end_matches('=')).ok()
                })
                .map(Self::Blob)
                .ok_or("the `base64` of a blob must be a string in standard Base64"),
        }
    }
}
