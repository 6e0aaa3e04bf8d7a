//! The format of a layer in a data file.
//!
//! Format (versioned by the manifest; structures use `pagefork_types::codec`):
//! - A **run** is a data block with consecutive versions of one page on one timeline: an image or a
//!   delta, then only deltas. Each version is a [`VersionHeader`] and its payload.
//! - An **index block** is a `Vec<IndexEntry>` with one entry per run, in key order. It holds all
//!   entries of its pages, unless one page alone exceeds `max_index_block_entries` or `max_batch_runs`.
//! - The **lineage block** is a `Vec<TimelineLink>`: the layer's timelines and their ancestors.
//! - The **root block** is a [`StoredRoot`].

use std::sync::OnceLock;

use pagefork_types::{PageNumber, Result, codec};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{
    discard::Discard, layer_discards::LayerDiscards, location::BlockHandle, version::VersionKey,
};

#[derive(Serialize, Deserialize)]
pub(crate) struct VersionHeader {
    /// From the LSN in the run's index entry.
    pub lsn_offset: u64,
    pub checksum: [u8; 4],
    pub encoding: u8,
    pub payload_length: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct IndexEntry {
    /// The key of the run's first version.
    pub key: VersionKey,
    pub block: BlockHandle,
    /// The LSN of the last version minus that of the first.
    pub lsn_span: u64,
    /// The bytes of the versions after the first.
    pub trailing_bytes: u32,
    /// An upper bound on the runs that reconstruct a version of this run, this one included.
    pub chain_runs: u8,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct IndexBlock {
    pub first_key: VersionKey,
    pub last_page_number: PageNumber,
    pub handle: BlockHandle,
    /// A filter of the pages that have a run with a base: one bit for each page number modulo 128. It
    /// is known once a merge has loaded the block.
    #[serde(skip)]
    pub chained_pages: OnceLock<[u64; 2]>,
}

/// Its discards are sorted.
pub(crate) type StoredRoot = LayerRoot<Vec<Discard>>;

#[derive(Serialize, Deserialize)]
pub(crate) struct LayerRoot<Discards = LayerDiscards> {
    /// The pages that have a version in the layer.
    pub pages: RoaringBitmap,
    pub index_blocks: Vec<IndexBlock>,
    pub discards: Discards,
    pub lineage: BlockHandle,
}

impl LayerRoot {
    /// `block` starts at `offset` of the layer's object.
    pub fn decode_block(block: &[u8], offset: u64, max_block_discards: usize) -> Result<Self> {
        let StoredRoot { pages, index_blocks, discards, lineage } = codec::decode(block)?;
        let end_offset = offset + (block.len() - codec::encode(&lineage).len()) as u64;
        let discards = LayerDiscards::new(discards, end_offset, max_block_discards);
        Ok(Self { pages, index_blocks, discards, lineage })
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of::<Self>()
            + self.pages.serialized_size()
            + size_of_val(&*self.index_blocks)
            + self.discards.get_size_bytes()
    }
}
