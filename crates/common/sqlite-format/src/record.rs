//! Decodes and compares records: <https://sqlite.org/fileformat2.html#record_format>.

use std::cmp::Ordering;

use crate::varint::split_varint;

/// The variants are in SQLite's sort order.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Field<'a> {
    Null,
    /// The integer orders the values that round to the same real number.
    Number(f64, i64),
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Collation {
    Binary,
    NoCase,
}

impl Field<'_> {
    pub fn from_integer(value: i64) -> Self {
        Self::Number(value as f64, value)
    }

    pub(crate) fn compare_with(self, other: Self, collation: Collation) -> Option<Ordering> {
        match (self, other, collation) {
            (Self::Text(left), Self::Text(right), Collation::NoCase) => {
                let [left, right] = [left, right].map(|it| it.iter().map(u8::to_ascii_lowercase));
                Some(left.cmp(right))
            }
            _ => self.partial_cmp(&other),
        }
    }
}

/// Stops at a malformed field.
pub fn list_fields(record: &[u8]) -> impl Iterator<Item = Field<'_>> {
    let split_record = || {
        let (header, body) = record.split_at_checked(split_varint(record)?.0 as usize)?;
        Some((split_varint(header)?.1, body))
    };
    let (mut serial_types, mut body) = split_record().unwrap_or_default();
    std::iter::from_fn(move || {
        let serial_type;
        (serial_type, serial_types) = split_varint(serial_types)?;
        let length = match serial_type as usize {
            index @ ..12 => [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0][index],
            serial_type => (serial_type - 12) / 2,
        };
        let bytes = body.split_off(..length)?;
        Some(match serial_type {
            0 | 10 | 11 => Field::Null,
            1..=6 => {
                let sign = -i64::from(bytes[0] >> 7);
                Field::from_integer(bytes.iter().fold(sign, |sum, &it| sum << 8 | i64::from(it)))
            }
            7 => {
                let value = f64::from_be_bytes(*bytes.first_chunk()?);
                Field::Number(value, value as i64)
            }
            8 | 9 => Field::from_integer(serial_type as i64 - 8),
            _ if serial_type % 2 == 0 => Field::Blob(bytes),
            _ => Field::Text(bytes),
        })
    })
}
