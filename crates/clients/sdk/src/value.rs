//! SQLite values and their Hrana JSON form.

use base64::{Engine, engine::general_purpose::STANDARD_NO_PAD};
use pagefork_api::SqlValue;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};
use serde_json::value::RawValue;

#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Null,
    Integer(i64),
    Float(f64),
    Text(String),
    Blob(Vec<u8>),
}

impl Value {
    pub fn as_integer(&self) -> Option<i64> {
        if let Self::Integer(integer) = self { Some(*integer) } else { None }
    }

    pub fn as_text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }

    pub fn as_blob(&self) -> Option<&[u8]> {
        if let Self::Blob(blob) = self { Some(blob) } else { None }
    }
}

macro_rules! implement_from {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Value {
            fn from(value: $source) -> Self {
                Self::$variant(value.into())
            }
        }
    )*};
}
implement_from!(
    i32 => Integer, u32 => Integer, i64 => Integer, f64 => Float,
    &str => Text, String => Text, &[u8] => Blob, Vec<u8> => Blob
);

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        match self {
            Self::Null => map.serialize_entry("type", "null")?,
            Self::Integer(integer) => {
                map.serialize_entry("type", "integer")?;
                map.serialize_entry("value", &format_args!("{integer}"))?;
            }
            // As in SQLite.
            Self::Float(float) if float.is_nan() => map.serialize_entry("type", "null")?,
            Self::Float(float) if float.is_infinite() => {
                let text = if *float > 0.0 { "1e999" } else { "-1e999" };
                let value: &RawValue = serde_json::from_str(text).expect("it is JSON");
                map.serialize_entry("type", "float")?;
                map.serialize_entry("value", value)?;
            }
            Self::Float(float) => {
                map.serialize_entry("type", "float")?;
                map.serialize_entry("value", float)?;
            }
            Self::Text(text) => {
                map.serialize_entry("type", "text")?;
                map.serialize_entry("value", text)?;
            }
            Self::Blob(blob) => {
                map.serialize_entry("type", "blob")?;
                map.serialize_entry("base64", &STANDARD_NO_PAD.encode(blob))?;
            }
        }
        map.end()
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match SqlValue::deserialize(deserializer)? {
            SqlValue::Null => Self::Null,
            SqlValue::Integer(integer) => Self::Integer(integer),
            SqlValue::Float(float) => Self::Float(float),
            SqlValue::Text(text) => Self::Text(text.into_owned()),
            SqlValue::Blob(blob) => Self::Blob(blob),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_encoded_values() {
        let values =
            [Value::Null, i64::MIN.into(), 0.1.into(), "\"ü\n".into(), vec![0, 255].into()];
        let json = serde_json::to_string(&values).unwrap();
        assert_eq!(serde_json::from_str::<Vec<Value>>(&json).unwrap(), values);
    }

    #[test]
    fn encode_infinity_and_nan() {
        let values = [f64::INFINITY, f64::NEG_INFINITY, f64::NAN].map(Value::Float);
        let json = serde_json::to_string(&values).unwrap();
        let expected_values = [f64::INFINITY.into(), f64::NEG_INFINITY.into(), Value::Null];
        assert_eq!(serde_json::from_str::<Vec<Value>>(&json).unwrap(), expected_values);
    }

    #[test]
    fn decode_padded_blob_and_infinity() {
        let json = r#"[{"base64": "AP8=", "type": "blob"}, {"value": -1e999, "type": "float"}]"#;
        let expected_values: [Value; 2] = [vec![0, 255].into(), f64::NEG_INFINITY.into()];
        assert_eq!(serde_json::from_str::<Vec<Value>>(json).unwrap(), expected_values);
    }
}
