//! The discards of a file layer, in parts that the cache can hold.
//!
//! A root block stores all discards of its layer, and there can be millions. When it is decoded, a long
//! list is replaced with the handles of its parts, which a lookup reads like any other block.

use pagefork_types::{Lsn, PageNumber, Result, TimelineId, codec, error};

use crate::{
    discard::{Discard, DiscardSet, PageSet},
    lineage::Ancestry,
    location::{BlockHandle, compute_block_checksum},
    position::Position,
};

pub(crate) enum LayerDiscards {
    Inline(DiscardSet),
    /// In stored order, in which the discards that a read sees have ascending LSNs.
    Blocks(Vec<DiscardBlock>),
}

impl LayerDiscards {
    /// The encoding of `discards` ends at `end_offset` of the layer's object.
    pub fn new(discards: Vec<Discard>, mut end_offset: u64, max_block_discards: usize) -> Self {
        if discards.len() <= max_block_discards {
            return Self::Inline(discards.into_iter().collect());
        }
        let mut blocks = Vec::with_capacity(discards.len().div_ceil(max_block_discards));
        for discards in discards.chunks(max_block_discards).rev() {
            end_offset = blocks.push_mut(DiscardBlock::new(discards, end_offset)).handle.offset;
        }
        blocks.reverse();
        Self::Blocks(blocks)
    }

    pub fn list_blocks(&self) -> &[DiscardBlock] {
        match self {
            Self::Inline(_) => &[],
            Self::Blocks(blocks) => blocks,
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Inline(set) => set.get_size_bytes(),
            Self::Blocks(blocks) => {
                blocks.iter().map(|block| size_of_val(block) + block.pages.get_size_bytes()).sum()
            }
        }
    }
}

/// Consecutive discards within a root block, and their bounds.
pub(crate) struct DiscardBlock {
    pub handle: BlockHandle,
    min_position: Position,
    max_timeline_id: TimelineId,
    max_lsn: Lsn,
    pages: PageSet,
}

impl DiscardBlock {
    fn new(discards: &[Discard], end_offset: u64) -> Self {
        let mut bytes = Vec::new();
        discards.iter().for_each(|discard| codec::encode_into(discard, &mut bytes));
        let positions = discards.iter().map(|discard| (discard.timeline_id, discard.lsn));
        Self {
            handle: BlockHandle {
                offset: end_offset - bytes.len() as u64,
                length: bytes.len() as u32,
                checksum: compute_block_checksum(&bytes),
            },
            min_position: positions.clone().min().unwrap_or_default(),
            max_timeline_id: positions.clone().max().unwrap_or_default().0,
            max_lsn: positions.map(|(_, lsn)| lsn).max().unwrap_or_default(),
            pages: discards.iter().map(|discard| discard.start..discard.end).collect(),
        }
    }

    pub fn decode_discards(mut bytes: &[u8]) -> Result<DiscardSet> {
        let mut discards = Vec::new();
        while !bytes.is_empty() {
            let discard;
            (discard, bytes) = postcard::take_from_bytes(bytes)
                .map_err(|cause| error!(Corrupt, "cannot decode a discard: {cause}"))?;
            discards.push(discard);
        }
        Ok(discards.into_iter().collect())
    }

    /// Returns `false` if `ancestry` sees none of the block's discards of `page_number` in `min_lsn..=max_lsn`.
    pub fn may_have_discard(
        &self,
        ancestry: &Ancestry,
        page_number: PageNumber,
        min_lsn: Lsn,
        max_lsn: Lsn,
    ) -> bool {
        self.max_lsn >= min_lsn
            && self.pages.contains_page(page_number)
            && (ancestry.find_step(self.max_timeline_id, max_lsn))
                .is_some_and(|step| (step.timeline_id, step.max_lsn) >= self.min_position)
    }
}
