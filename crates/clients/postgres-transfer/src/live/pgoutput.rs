//! Decodes version 1 of `pgoutput`. See "Logical Replication Message Formats" in PostgreSQL's manual.

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes};

#[derive(Debug, PartialEq)]
pub enum Message {
    /// Outside a transaction, the server has sent all that commits before `sent_lsn`.
    Keepalive {
        sent_lsn: u64,
        requests_reply: bool,
    },
    Begin {
        commit_lsn: u64,
    },
    /// `commit_time` is in microseconds since the year 2000.
    Commit {
        end_lsn: u64,
        commit_time: i64,
    },
    /// Precedes the first change of a table, and the first after its definition may have changed.
    Relation {
        table_id: u32,
        has_full_identity: bool,
        columns: Vec<RelationColumn>,
    },
    Change {
        table_id: u32,
        change: RowChange,
    },
    Truncate {
        table_ids: Vec<u32>,
    },
    /// An origin or the name of a type.
    Metadata,
}

#[derive(Debug, PartialEq)]
pub struct RelationColumn {
    pub is_key: bool,
    pub name: Bytes,
    pub type_id: u32,
    pub type_modifier: i32,
}

/// An old row has only the values of the replica identity. An update has one only if those have changed,
/// if one is stored out of line, or if the identity is `FULL`.
#[derive(Debug, PartialEq)]
pub enum RowChange {
    Insert { new_row: Vec<Value> },
    Update { old_row: Option<Vec<Value>>, new_row: Vec<Value> },
    Delete { old_row: Vec<Value> },
}

#[derive(Debug, PartialEq)]
pub enum Value {
    Null,
    /// An update has kept this value, which is stored out of line.
    Unchanged,
    Text(Bytes),
}

impl Message {
    pub fn parse_copy_data(mut body: Bytes) -> Result<Self> {
        let input = &mut body;
        match input.try_get_u8()? {
            b'k' => {
                let (sent_lsn, _send_time) = (input.try_get_u64()?, input.try_get_i64()?);
                Ok(Self::Keepalive { sent_lsn, requests_reply: input.try_get_u8()? != 0 })
            }
            b'w' => {
                // Two positions and a time.
                take_bytes(input, 3 * size_of::<u64>())?;
                Self::parse_payload(input).context("the source sent an invalid pgoutput message")
            }
            tag => bail!("the source sent an unknown replication message: tag={tag}"),
        }
    }

    fn parse_payload(input: &mut Bytes) -> Result<Self> {
        Ok(match input.try_get_u8()? {
            b'B' => Self::Begin { commit_lsn: input.try_get_u64()? },
            b'C' => {
                let (_flags, _commit_lsn) = (input.try_get_u8()?, input.try_get_u64()?);
                Self::Commit { end_lsn: input.try_get_u64()?, commit_time: input.try_get_i64()? }
            }
            b'R' => {
                let table_id = input.try_get_u32()?;
                let (_schema, _name) = (take_string(input)?, take_string(input)?);
                let has_full_identity = input.try_get_u8()? == b'f';
                let columns = (0..input.try_get_u16()?).map(|_| {
                    Ok(RelationColumn {
                        is_key: input.try_get_u8()? & 1 != 0,
                        name: take_string(input)?,
                        type_id: input.try_get_u32()?,
                        type_modifier: input.try_get_i32()?,
                    })
                });
                let columns = columns.collect::<Result<_>>()?;
                Self::Relation { table_id, has_full_identity, columns }
            }
            tag @ (b'I' | b'U' | b'D') => {
                let table_id = input.try_get_u32()?;
                let mut take_row = |kinds: &[u8]| {
                    let is_present = input.first().is_some_and(|kind| kinds.contains(kind));
                    is_present.then(|| parse_row(input)).transpose()
                };
                let change = match (tag, take_row(b"KO")?, take_row(b"N")?) {
                    (b'I', None, Some(new_row)) => RowChange::Insert { new_row },
                    (b'U', old_row, Some(new_row)) => RowChange::Update { old_row, new_row },
                    (b'D', Some(old_row), None) => RowChange::Delete { old_row },
                    _ => bail!("a change of table_id={table_id} lacks a row"),
                };
                Self::Change { table_id, change }
            }
            b'T' => {
                let (table_count, _options) = (input.try_get_u32()?, input.try_get_u8()?);
                let table_ids = (0..table_count).map(|_| input.try_get_u32());
                Self::Truncate { table_ids: table_ids.collect::<Result<_, _>>()? }
            }
            b'O' | b'Y' => Self::Metadata,
            tag => bail!("tag={tag} is unknown"),
        })
    }
}

/// `input` starts with the byte that tells an old row from a new one.
fn parse_row(input: &mut Bytes) -> Result<Vec<Value>> {
    input.advance(1);
    let values = (0..input.try_get_u16()?).map(|_| match input.try_get_u8()? {
        b'n' => Ok(Value::Null),
        b'u' => Ok(Value::Unchanged),
        b't' => {
            let length = input.try_get_u32()? as usize;
            take_bytes(input, length).map(Value::Text)
        }
        kind => bail!("a value has kind={kind}"),
    });
    values.collect()
}

fn take_bytes(input: &mut Bytes, length: usize) -> Result<Bytes> {
    ensure!(length <= input.len(), "length={length} exceeds the message");
    Ok(input.split_to(length))
}

fn take_string(input: &mut Bytes) -> Result<Bytes> {
    let length = input.iter().position(|&byte| byte == 0).context("a string has no end")?;
    Ok(input.split_to(length + 1).slice(..length))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_an_update_and_refuse_each_truncation() {
        let payload = b"U\0\0\0\x07K\0\x01t\0\0\0\x011N\0\x03t\0\0\0\x012un";
        let body = Bytes::from([&b"w"[..], &[0; 24], payload].concat());
        let change = RowChange::Update {
            old_row: Some(vec![Value::Text("1".into())]),
            new_row: vec![Value::Text("2".into()), Value::Unchanged, Value::Null],
        };
        let message = Message::parse_copy_data(body.clone()).unwrap();
        assert_eq!(message, Message::Change { table_id: 7, change });
        for length in 0..body.len() {
            assert!(Message::parse_copy_data(body.slice(..length)).is_err(), "length={length}");
        }
    }
}
