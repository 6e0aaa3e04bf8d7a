//! Optional fields that a stored struct can gain without a new format version.
//!
//! An extensible struct has a field `extensions`. Its encoding is the number of fields whose value is not the
//! default, and then the tag and the value of each. So a new field changes no stored bytes until something sets it.
//! A release refuses a tag that it does not know, because it would lose the value in its next snapshot.

/// Defines the type of a field `extensions`. Each field is `TAG => pub name: Type`, where the type implements
/// `Default` and `PartialEq`. A tag, its type and its default value must never change.
#[macro_export]
macro_rules! define_extensions {
    (
        $(#[$attribute:meta])*
        $visibility:vis struct $name:ident {
            $(
                $(#[doc = $description:literal])*
                $(#[serde(deserialize_with = $deserialize:literal)])?
                $tag:literal => $field_visibility:vis $field:ident: $field_type:ty,
            )*
        }
    ) => {
        $(#[$attribute])*
        #[derive(Clone, Default, PartialEq)]
        $visibility struct $name {
            $($(#[doc = $description])* $field_visibility $field: $field_type,)*
        }

        #[allow(unused, non_camel_case_types, reason = "there may be no field")]
        const _: () = {
            use ::serde::{de, ser::SerializeMap};

            /// Makes a duplicate tag a compilation error.
            enum Tag {
                $($field = $tag,)*
            }

            impl ::serde::Serialize for $name {
                fn serialize<S: ::serde::Serializer>(
                    &self,
                    serializer: S,
                ) -> ::std::result::Result<S::Ok, S::Error> {
                    $(let $field = self.$field != <$field_type>::default();)*
                    let mut entries = serializer.serialize_map(Some(0 $(+ usize::from($field))*))?;
                    $(if $field {
                        entries.serialize_entry::<u32, _>(&$tag, &self.$field)?;
                    })*
                    entries.end()
                }
            }

            struct FieldVisitor;

            impl<'de> de::Visitor<'de> for FieldVisitor {
                type Value = $name;

                fn expecting(&self, formatter: &mut ::std::fmt::Formatter<'_>) -> ::std::fmt::Result {
                    formatter.write_str("a map from tags to values")
                }

                fn visit_map<A: de::MapAccess<'de>>(
                    self,
                    mut entries: A,
                ) -> ::std::result::Result<$name, A::Error> {
                    let mut extensions = $name::default();
                    loop {
                        match entries.next_key::<u32>()? {
                            $(Some($tag) => {
                                #[derive(::serde::Deserialize)]
                                struct Value($(#[serde(deserialize_with = $deserialize)])? $field_type);
                                extensions.$field = entries.next_value::<Value>()?.0;
                            })*
                            Some(tag) => return Err(de::Error::custom(format_args!("unknown tag={tag}"))),
                            None => return Ok(extensions),
                        }
                    }
                }
            }

            impl<'de> ::serde::Deserialize<'de> for $name {
                fn deserialize<D: ::serde::Deserializer<'de>>(
                    deserializer: D,
                ) -> ::std::result::Result<Self, D::Error> {
                    deserializer.deserialize_map(FieldVisitor)
                }
            }
        };
    };
}

define_extensions! {
    /// The `extensions` of a struct that has none. The first one replaces this type with a new definition.
    #[derive(Debug, Eq)]
    pub struct NoExtensions {}
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::NoExtensions;
    use crate::codec::{decode, encode};

    define_extensions! {
        #[derive(Debug)]
        struct FirstExtensions {
            0 => epoch: u64,
        }
    }

    define_extensions! {
        #[derive(Debug)]
        struct SecondExtensions {
            0 => epoch: u64,
            /// Has the deserializer that `imbl` maps need.
            #[serde(deserialize_with = "crate::codec::deserialize_map")]
            200 => names: BTreeMap<u8, String>,
        }
    }

    #[test]
    fn read_the_bytes_of_a_release_with_fewer_fields() {
        let bytes = encode(&[(NoExtensions {}, 7u8), (NoExtensions {}, 8)]);
        assert_eq!(decode(&bytes), Ok([7u8, 8].map(|id| (SecondExtensions::default(), id))));
        let bytes = encode(&(FirstExtensions { epoch: 5 }, 7u8));
        assert_eq!(decode(&bytes), Ok((SecondExtensions { epoch: 5, ..Default::default() }, 7u8)));
    }

    #[test]
    fn encode_only_the_fields_that_are_set() {
        assert_eq!(encode(&SecondExtensions::default()), [0]);
        assert_eq!(encode(&SecondExtensions { epoch: 5, ..Default::default() }), [1, 0, 5]);
        let extensions = SecondExtensions { epoch: 0, names: [(9, "a".into())].into() };
        assert_eq!(encode(&extensions), [1, 200, 1, 1, 9, 1, b'a']);
        assert_eq!(decode(&encode(&extensions)), Ok(extensions));
    }

    #[test]
    fn refuse_an_unknown_tag() {
        let bytes = encode(&SecondExtensions { epoch: 5, names: [(9, "a".into())].into() });
        assert!(decode::<FirstExtensions>(&bytes).is_err());
        assert!(decode::<NoExtensions>(&[1, 0]).is_err());
    }
}
