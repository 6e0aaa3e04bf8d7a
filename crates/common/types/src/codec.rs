//! The binary encoding of wire messages and stored metadata: `postcard`.
//!
//! The encoding is positional. Appending an enum variant keeps old bytes readable; any other change
//! to a serialized type requires a new version of the protocol or of the file that contains it.
//! [`decode_version`] reads the earlier versions of a file whose structs have only gained fields, and
//! [`crate::define_extensions`] adds a field without a new version.

mod extensions;

use std::{cell::Cell, fmt, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{DeserializeOwned, MapAccess, Visitor},
};

pub use self::extensions::NoExtensions;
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

/// Like [`encode_into`], but grows `buffer` only once. Growing a large buffer needs twice its memory.
pub fn encode_large_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    let size_bytes = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    buffer.reserve_exact(size_bytes.expect("computing a size must not fail"));
    encode_into(value, buffer);
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(create_decoding_error::<T>(
            bytes,
            format_args!("{} trailing bytes", remainder.len()),
        )),
    }
}

/// Returns the value at the start of `bytes`, and the bytes that follow it.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    postcard::take_from_bytes(bytes).map_err(|error| create_decoding_error::<T>(bytes, error))
}

fn create_decoding_error<T>(bytes: &[u8], cause: impl fmt::Display) -> Error {
    let type_name = std::any::type_name::<T>();
    let message = format!("cannot decode {type_name} from {} bytes: {cause}", bytes.len());
    Error::new(ErrorCode::Corrupt, message)
}

thread_local! {
    /// The argument of the running [`decode_version`]. Serde passes no context to a nested field.
    static DECODED_VERSION: Cell<u32> = const { Cell::new(u32::MAX) };
}

/// Decodes bytes that were written in `format_version`. See [`deserialize_since`].
pub fn decode_version<T: DeserializeOwned>(bytes: &[u8], format_version: u32) -> Result<T> {
    struct VersionGuard(u32);

    impl Drop for VersionGuard {
        fn drop(&mut self) {
            DECODED_VERSION.set(self.0);
        }
    }

    let _guard = VersionGuard(DECODED_VERSION.replace(format_version));
    decode(bytes)
}

/// Deserializes a field that `FORMAT_VERSION` added. In an earlier version it has its default value.
pub fn deserialize_since<'de, const FORMAT_VERSION: u32, D, T>(
    deserializer: D,
) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    if DECODED_VERSION.get() < FORMAT_VERSION {
        return Ok(T::default());
    }
    T::deserialize(deserializer)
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

/// [`deserialize_map`] for a field that `FORMAT_VERSION` added. In an earlier version the map is empty.
pub fn deserialize_map_since<'de, const FORMAT_VERSION: u32, D, M, K, V>(
    deserializer: D,
) -> Result<M, D::Error>
where
    D: Deserializer<'de>,
    M: IntoIterator<Item = (K, V)> + FromIterator<(K, V)>,
    K: Deserialize<'de>,
    V: Deserialize<'de>,
{
    if DECODED_VERSION.get() < FORMAT_VERSION {
        return Ok(M::from_iter([]));
    }
    deserialize_map(deserializer)
}
