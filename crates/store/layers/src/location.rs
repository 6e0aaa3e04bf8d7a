//! The addresses of objects and blocks in data files.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId(pub(crate) u64);

/// A file and an offset in it.
pub(crate) type BlockKey = (FileId, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockHandle {
    /// From the start of the object.
    pub offset: u64,
    pub length: u32,
    /// The CRC-32C of the block, little-endian.
    pub checksum: [u8; 4],
}

pub(crate) fn compute_block_checksum(block: &[u8]) -> [u8; 4] {
    crc_fast::crc32_iscsi(block).to_le_bytes()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Location {
    pub file_id: FileId,
    pub offset: u64,
    pub length: u64,
    pub root: BlockHandle,
}

impl Location {
    pub fn get_block_key(&self, handle: BlockHandle) -> BlockKey {
        (self.file_id, self.offset.wrapping_add(handle.offset))
    }
}
