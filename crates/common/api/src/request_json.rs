//! Parses a client's JSON with errors of bounded length.
//!
//! serde quotes an unexpected string in full, in up to six bytes for each of its own. serde_json builds that message
//! itself unless it is asked for a value of any type, so these wrappers ask for one and let the visitor refuse it.

use std::fmt::{self, Display, Write};

use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor, value::StrDeserializer},
    forward_to_deserialize_any,
};

use crate::BorrowedText;

const MAX_MESSAGE_CHARACTERS: usize = 300;

/// Like `serde_json::from_str`, for types whose enums have only unit variants.
pub fn parse_request_json<'a, T: Deserialize<'a>>(text: &'a str) -> serde_json::Result<T> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let value = T::deserialize(Bounded(&mut deserializer))?;
    deserializer.end().map(|()| value)
}

#[derive(Debug, Default)]
struct TruncatedError {
    message: String,
    character_count: usize,
}

impl Write for TruncatedError {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        for character in text.chars() {
            if self.character_count == MAX_MESSAGE_CHARACTERS {
                self.message.push('…');
                return Err(fmt::Error);
            }
            self.message.push(character);
            self.character_count += 1;
        }
        Ok(())
    }
}

impl Display for TruncatedError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for TruncatedError {}

impl Error for TruncatedError {
    fn custom<T: Display>(message: T) -> Self {
        let mut error = Self::default();
        // Fails at the limit, which ends the formatting.
        let _ = write!(error, "{message}");
        error
    }
}

/// Wraps a deserializer, and each visitor, seed and accessor that it reaches.
struct Bounded<T>(T);

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Bounded<D> {
    type Error = D::Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_any(Bounded(visitor))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_option(Bounded(visitor))
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_ignored_any(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        self.0.deserialize_newtype_struct(name, Bounded(visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        let BorrowedText(name) = BorrowedText::deserialize(self)?;
        visitor.visit_enum(StrDeserializer::<TruncatedError>::new(&name)).map_err(Error::custom)
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf unit unit_struct seq tuple
        tuple_struct map struct identifier
    }
}

macro_rules! forward_scalars {
    ($($method:ident($($value:ident: $type:ty)?)),*) => {$(
        fn $method<E: Error>(self $(, $value: $type)?) -> Result<V::Value, E> {
            self.0.$method($($value)?)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Bounded<V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(formatter)
    }

    forward_scalars!(
        visit_bool(value: bool), visit_i64(value: i64), visit_u64(value: u64), visit_f64(value: f64),
        visit_unit(), visit_none()
    );

    fn visit_str<E: Error>(self, text: &str) -> Result<V::Value, E> {
        self.0.visit_str::<TruncatedError>(text).map_err(E::custom)
    }

    fn visit_borrowed_str<E: Error>(self, text: &'de str) -> Result<V::Value, E> {
        self.0.visit_borrowed_str::<TruncatedError>(text).map_err(E::custom)
    }

    fn visit_some<D: Deserializer<'de>>(self, deserializer: D) -> Result<V::Value, D::Error> {
        self.0.visit_some(Bounded(deserializer))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, inner: D) -> Result<V::Value, D::Error> {
        self.0.visit_newtype_struct(Bounded(inner))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, elements: A) -> Result<V::Value, A::Error> {
        self.0.visit_seq(Bounded(elements))
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<V::Value, A::Error> {
        self.0.visit_map(Bounded(entries))
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Bounded<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(Bounded(deserializer))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Bounded<A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.0.next_element_seed(Bounded(seed))
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Bounded<A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.0.next_key_seed(Bounded(seed))
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.0.next_value_seed(Bounded(seed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    enum Kind {
        Leaf,
    }

    #[derive(Debug, PartialEq, Deserialize)]
    struct Node {
        kind: Option<Kind>,
        id: Option<i32>,
        is_open: Option<bool>,
        name: Option<String>,
        children: Option<Vec<Node>>,
    }

    #[test]
    fn parse_like_serde_json() {
        for text in [
            r#"{"kind":"Leaf","id":-1,"is_open":true,"name":"a\n","other":[1e999],"children":[{"id":null}]}"#,
            r#"{"kind":"Root"}"#,
            r#"{"id":1.5}"#,
            r#"{"id":2147483648}"#,
            r#"{"name":1}"#,
            r#"{"id":1,"id":2}"#,
            "{} x",
            "{",
        ] {
            let expected_node = serde_json::from_str::<Node>(text).ok();
            assert_eq!(parse_request_json::<Node>(text).ok(), expected_node, "{text}");
        }
    }

    #[test]
    fn truncate_each_unexpected_string() {
        for template in [
            "X",
            r#"{"kind":X}"#,
            r#"{"kind":{"Leaf":X}}"#,
            r#"{"id":X}"#,
            r#"{"is_open":X}"#,
            r#"{"children":X}"#,
            r#"{"children":[X]}"#,
            r#"{"children":[{"id":X}]}"#,
        ] {
            for characters in ["\x7f", "é", r"\n"] {
                let text = template.replace('X', &format!(r#""{}""#, characters.repeat(100_000)));
                let message = parse_request_json::<Node>(&text).unwrap_err().to_string();
                assert!(message.len() < 1000 && message.contains("column"), "{template}");
            }
        }
    }
}
