//! The WAL format, version 1. The version is stored in the `disk` file.
//!
//! A segment is a sequence of batches. A batch is one write and one sync. It starts at a multiple of
//! [`BLOCK_BYTES`], so no write touches a sector that holds synced data. Little-endian:
//!
//! ```text
//! batch:  header_crc32c: u32, body_crc32c: u32, body_length: u64, disk_id: u64,
//!         segment_number: u64, sequence: u64, first_segment_number: u64, body, zero padding
//! body:   (record_length: u32, Record in `pagefork_types::codec`)*
//! ```
//!
//! `header_crc32c` covers the rest of the header. The random `disk_id` and the `segment_number` tell a
//! header from user data and from the previous content of a recycled segment.

use bytes::{Buf, BufMut};
use crc_fast::crc32_iscsi;
use pagefork_platform::{AlignedBuffer, DIRECT_IO_ALIGNMENT};
use pagefork_types::{Result, error};
use serde::{Deserialize, Serialize};

use crate::{
    generations::Generations,
    raft_types::{Entry, LogId, ReplicaId, Vote},
};

pub(super) const BLOCK_BYTES: usize = DIRECT_IO_ALIGNMENT;
pub(super) const HEADER_BYTES: usize = 48;
const LENGTH_BYTES: usize = 4;

/// What a replica keeps besides its entries. Every segment starts with the state of every replica.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub vote: Option<Vote>,
    /// A durable snapshot covers the entries up to this one.
    pub last_purged: Option<LogId>,
    pub generations: Generations,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Record {
    pub replica_id: ReplicaId,
    pub change: Change,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Change {
    Append {
        entry: Entry,
        last_committed: Option<LogId>,
    },
    Truncate {
        first_removed_index: u64,
    },
    /// The state as releases without generations wrote it.
    SetLegacyState {
        vote: Option<Vote>,
        last_purged: Option<LogId>,
    },
    SetState(HardState),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct BatchHeader {
    pub body_checksum: u32,
    pub body_length: usize,
    pub disk_id: u64,
    pub segment_number: u64,
    /// Increases by one with every batch.
    pub sequence: u64,
    /// The oldest segment that is still needed.
    pub first_segment_number: u64,
}

impl BatchHeader {
    pub fn encode_into(&self, batch: &mut [u8]) {
        let (checksum, fields) = batch[..HEADER_BYTES].split_at_mut(4);
        let mut cursor = &mut *fields;
        cursor.put_u32_le(self.body_checksum);
        cursor.put_u64_le(self.body_length as u64);
        cursor.put_u64_le(self.disk_id);
        cursor.put_u64_le(self.segment_number);
        cursor.put_u64_le(self.sequence);
        cursor.put_u64_le(self.first_segment_number);
        checksum.copy_from_slice(&crc32_iscsi(fields).to_le_bytes());
    }

    /// Returns `None` unless `bytes` starts with a header.
    pub fn decode_from(bytes: &[u8]) -> Option<Self> {
        let mut header = bytes.get(..HEADER_BYTES)?;
        (header.get_u32_le() == crc32_iscsi(header)).then(|| Self {
            body_checksum: header.get_u32_le(),
            body_length: header.get_u64_le() as usize,
            disk_id: header.get_u64_le(),
            segment_number: header.get_u64_le(),
            sequence: header.get_u64_le(),
            first_segment_number: header.get_u64_le(),
        })
    }

    /// Returns the body of the batch that starts `bytes`, if it is intact.
    pub fn get_body<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        let body = bytes.get(HEADER_BYTES..)?.get(..self.body_length)?;
        (crc32_iscsi(body) == self.body_checksum).then_some(body)
    }
}

/// Returns the bytes that a batch occupies in its segment.
pub(super) fn get_batch_length(body_length: usize) -> usize {
    (HEADER_BYTES + body_length).next_multiple_of(BLOCK_BYTES)
}

impl Record {
    /// Returns the bytes that the record occupies in a body.
    pub fn get_framed_length(&self) -> usize {
        let flavor = postcard::ser_flavors::Size::default();
        LENGTH_BYTES + postcard::serialize_with_flavor(self, flavor).expect("a record has a size")
    }

    /// Writes the record at `*offset`, advances `offset`, and returns the encoding without its length.
    pub fn encode_into<'a>(&self, batch: &'a mut AlignedBuffer, offset: &mut usize) -> &'a [u8] {
        let (length, remainder) = batch[*offset..].split_at_mut(LENGTH_BYTES);
        let encoding = postcard::to_slice(self, remainder).expect("the batch has space");
        length.copy_from_slice(&(encoding.len() as u32).to_le_bytes());
        *offset += LENGTH_BYTES + encoding.len();
        encoding
    }
}

/// Removes the first record from `body`, and returns its encoding.
pub(super) fn split_record<'a>(body: &mut &'a [u8]) -> Result<&'a [u8]> {
    let length = body.try_get_u32_le().ok();
    length
        .and_then(|length| body.split_off(..length as usize))
        .ok_or_else(|| error!(Corrupt, "a record exceeds its batch"))
}
