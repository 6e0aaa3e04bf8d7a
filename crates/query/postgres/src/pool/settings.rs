//! The settings that follow a pooled client from one backend to the next.

use std::iter;

use bytes::Bytes;

use crate::wire::split_string;

/// Names and values in the format of a `STATE_REPORT`, and in the database's encoding.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Settings(pub Bytes);

impl Settings {
    fn list_entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut bytes = &self.0[..];
        iter::from_fn(move || {
            let (name, rest) = split_string(bytes)?;
            let value;
            (value, bytes) = split_string(rest)?;
            Some((name, value))
        })
    }

    /// Returns the query that assigns these settings on a backend that has `current`, unless it has all.
    pub fn format_assignments(&self, current: &Self) -> Option<String> {
        let format_text = |bytes| {
            format!(
                "pg_catalog.convert_from(pg_catalog.decode('{}', 'hex'), pg_catalog.getdatabaseencoding())",
                hex::encode(bytes)
            )
        };
        let entries =
            self.list_entries().filter(|&it| !current.list_entries().any(|old| old == it));
        let calls = Vec::from_iter(entries.map(|(name, value)| {
            let (name, value) = (format_text(name), format_text(value));
            format!("pg_catalog.set_config({name}, {value}, false) IS NULL")
        }));
        (!calls.is_empty()).then(|| format!("SELECT {}", calls.join(", ")))
    }
}
