//! The kernel's inode numbers: a volume ID, which is never reused, above the bits of an `InodeId`.

use std::ffi::OsStr;

use fuser::INodeNo;
use pagefork_pagefs::InodeId;
use pagefork_types::Lsn;

use crate::page_index::layout::FILE_OFFSET_BITS;

/// No domain has both of the top two bits of an `InodeId`.
const LSN_FILE_BITS: u64 = 3 << (InodeId::BITS - 2);
const LSN_MASK: u64 = (1 << (InodeId::BITS - 2)) - 1;

#[derive(Clone, Copy)]
pub(crate) enum Node {
    File(InodeId),
    /// Each LSN is a different file, so the kernel never serves an old one from its cache. Only the
    /// LSN's low bits are significant.
    LsnFile(Lsn),
    /// See `BLOCKS_FILE_NAME`.
    BlocksFile,
}

pub(crate) fn encode_node(volume_id: u64, node: Node) -> INodeNo {
    let bits = match node {
        Node::File(id) => id.to_bits().into(),
        Node::LsnFile(lsn) => LSN_FILE_BITS | (lsn.0 & LSN_MASK),
        Node::BlocksFile => InodeId::UNASSIGNED.to_bits().into(),
    };
    INodeNo(volume_id << InodeId::BITS | bits)
}

/// Accepts only the name that the mount has given a volume, because a directory can have no second one.
pub(crate) fn parse_volume_name(name: &OsStr) -> Option<u64> {
    let volume_id: u64 = name.to_str()?.parse().ok()?;
    (volume_id.leading_zeros() >= InodeId::BITS && *volume_id.to_string() == *name)
        .then_some(volume_id)
}

/// The mount's root has volume ID 0.
pub(crate) fn decode_node(number: INodeNo) -> (u64, Node) {
    let id = InodeId::from_bits((number.0 % (1 << InodeId::BITS)) as u32);
    let node = match id {
        Some(InodeId::UNASSIGNED) => Node::BlocksFile,
        Some(id) => Node::File(id),
        None => Node::LsnFile(Lsn(number.0 & LSN_MASK)),
    };
    (number.0 >> InodeId::BITS, node)
}

/// Converts an offset in [`Node::BlocksFile`] to a file and an offset in it.
pub(crate) fn decode_block_offset(offset: u64) -> Option<(InodeId, u64)> {
    let id = InodeId::from_bits((offset >> FILE_OFFSET_BITS) as u32)?;
    Some((id, offset % (1 << FILE_OFFSET_BITS)))
}

/// Returns the last LSN up to `head_lsn` with the low bits of `file_lsn`.
pub(crate) fn complete_lsn(file_lsn: Lsn, head_lsn: Lsn) -> Lsn {
    Lsn(head_lsn.0.saturating_sub(head_lsn.0.wrapping_sub(file_lsn.0) & LSN_MASK))
}
