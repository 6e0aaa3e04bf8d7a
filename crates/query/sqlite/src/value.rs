//! The values that enter and leave a statement.

use std::{borrow::Cow, ffi::c_int};

use compact_str::CompactString;
use pagefork_sqlite_format::header::MAX_ROW_BYTES;
use serde::{Deserialize, Serialize};

pub(crate) const MAX_VALUE_BYTES: c_int = MAX_ROW_BYTES as c_int;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value<'a> {
    Null,
    Integer(i64),
    /// May be infinite. SQLite stores NaN as NULL.
    Real(f64),
    /// A result row returns text that is not UTF-8 as a `Blob`, so that no byte is lost.
    Text(Cow<'a, str>),
    Blob(Cow<'a, [u8]>),
}

impl Value<'_> {
    /// Returns about the size of its encoding.
    pub(crate) fn get_size_bytes(&self) -> usize {
        1 + match self {
            Self::Null => 0,
            Self::Integer(_) | Self::Real(_) => 8,
            Self::Text(text) => text.len(),
            Self::Blob(blob) => blob.len(),
        }
    }

    pub(crate) fn borrow_value(&self) -> Value<'_> {
        match self {
            Self::Text(text) => Value::Text(Cow::Borrowed(text)),
            Self::Blob(blob) => Value::Blob(Cow::Borrowed(blob)),
            value => value.clone(),
        }
    }

    pub fn into_owned(self) -> Value<'static> {
        match self {
            Self::Null => Value::Null,
            Self::Integer(integer) => Value::Integer(integer),
            Self::Real(real) => Value::Real(real),
            Self::Text(text) => Value::Text(text.into_owned().into()),
            Self::Blob(blob) => Value::Blob(blob.into_owned().into()),
        }
    }
}

/// Every parameter needs an argument, and every argument a parameter.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arguments<'a> {
    pub positional: &'a [Value<'a>],
    /// A name may omit its `:`, `@` or `$` prefix. It takes precedence over a positional argument.
    pub named: &'a [(Cow<'a, str>, Value<'a>)],
}

/// Short strings are stored inline, because each execution of a statement reads all of its columns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    pub name: CompactString,
    pub declared_type: Option<CompactString>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExecutionSummary {
    /// The rows that this statement inserted, updated or deleted; 0 for any other statement.
    pub affected_row_count: u64,
    /// The session's `last_insert_rowid()` if the statement is an INSERT, UPDATE or DELETE.
    pub last_insert_rowid: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatementDescription {
    /// With their prefixes; `None` for `?` and for an unused index.
    pub parameter_names: Vec<Option<String>>,
    pub columns: Vec<Column>,
    pub is_explain: bool,
    pub is_read_only: bool,
}
