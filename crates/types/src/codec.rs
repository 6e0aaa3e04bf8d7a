//! The binary encoding of wire messages and stored metadata: `postcard`.
//!
//! The encoding is positional. Appending an enum variant keeps old bytes readable; any other change
//! to a serialized type requires a new version of the protocol or of the file that contains it.

use std::{fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{DeserializeOwned, MapAccess, Visitor},
};

use crate::{Error, ErrorCode, Result};

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("serialization into a Vec must not fail");
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let create_error = |cause: String| {
        let type_name = std::any::type_name::<T>();
        let message = format!("cannot decode {type_name} from {} bytes: {cause}", bytes.len());
        Error::new(ErrorCode::Corrupt, message)
    };
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, remainder)) => Err(create_error(format!("{} trailing bytes", remainder.len()))),
        Err(error) => Err(create_error(error.to_string())),
    }
}

/// Must deserialize every `imbl` map, whose own implementation allocates for whatever length the input
/// claims.
pub fn deserialize_map<'de, D, M, K, V>(deserializer: D) -> Result<M, D::Error>
where
    D: Deserializer<'de>,
    M: IntoIterator<Item = (K, V)> + FromIterator<(K, V)>,
    K: Deserialize<'de>,
    V: Deserialize<'de>,
{
    struct MapVisitor<M, K, V>(PhantomData<(M, K, V)>);

    impl<'de, M: FromIterator<(K, V)>, K: Deserialize<'de>, V: Deserialize<'de>> Visitor<'de>
        for MapVisitor<M, K, V>
    {
        type Value = M;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("a map")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<M, A::Error> {
            std::iter::from_fn(|| entries.next_entry().transpose()).collect()
        }
    }

    deserializer.deserialize_map(MapVisitor(PhantomData))
}
