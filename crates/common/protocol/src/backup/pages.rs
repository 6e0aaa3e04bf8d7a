//! The requests with which a backup reads pages and digests from storage nodes.
//!
//! The *digest* of a position is the sum of [`compute_page_digest`] over its pages.

use crc_fast::{CrcAlgorithm::Crc64Nvme, Digest};
use pagefork_types::{
    Lsn, PageBatch, PageNumber, PageRange, Result, SegmentKey, TenantId, compute_page_checksum,
    ensure,
};
use serde::{Deserialize, Serialize};

use crate::{
    define_request, retention::TimelineLink, storage::ReadPages, verification::DigestRange,
};

/// A page of zeros counts as 0, like one that was never written.
pub fn compute_page_digest(tenant_id: TenantId, page_number: PageNumber, page: &[u8]) -> u64 {
    match page.iter().any(|&byte| byte != 0) {
        true => compute_page_checksum(tenant_id, page_number, page).into(),
        false => 0,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PagePosition {
    pub timeline: TimelineLink,
    pub lsn: Lsn,
}

impl PagePosition {
    pub fn create_read(
        self,
        segment: SegmentKey,
        wait_lsn: Lsn,
        page_numbers: Vec<PageNumber>,
    ) -> ReadPages {
        ReadPages {
            segment,
            timeline: self.timeline,
            lsn: self.lsn,
            wait_lsn,
            page_numbers,
            fork_point_pages: Vec::new(),
            is_fallback: false,
        }
    }
}

/// Reads at most `MAX_PAGES_PER_READ` pages in total, from any number of positions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadBlocks {
    pub segment: SegmentKey,
    pub wait_lsn: Lsn,
    pub reads: Vec<BlockRead>,
}
define_request!(338, ReadBlocks => BlockList);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockRead {
    pub position: PagePosition,
    /// The block may hold deltas against the pages of this position.
    pub delta_base: Option<PagePosition>,
    /// Ascending.
    pub page_numbers: Vec<PageNumber>,
}

/// One block for each read. The receiver lacks the bases of the deltas, so it cannot check their page checksums.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockList {
    blocks: Vec<PageBatch>,
    checksum: u64,
}

impl BlockList {
    pub fn new(blocks: Vec<PageBatch>) -> Self {
        let mut digest = Digest::new(Crc64Nvme);
        blocks.iter().for_each(|block| digest.update(block.as_bytes()));
        Self { blocks, checksum: digest.finalize() }
    }

    pub fn into_verified_blocks(self) -> Result<Vec<PageBatch>> {
        let Self { blocks, checksum } = Self::new(self.blocks);
        ensure!(
            checksum == self.checksum,
            Corrupt,
            "the blocks have checksum={checksum:#x}, expected {:#x}",
            self.checksum
        );
        Ok(blocks)
    }
}

/// Computes differences between the digests of positions, within one segment. The replica reads only the
/// pages that have a version or a discard between the two positions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComparePositions {
    pub segment: SegmentKey,
    pub wait_lsn: Lsn,
    /// The argument of [`compute_page_digest`]. For a restored tenant, it is the ID of the original.
    pub checksum_tenant_id: TenantId,
    /// Whether the sender knows that every position is retained.
    pub is_pinned: bool,
    /// Other pages are omitted.
    pub pages: PageRange,
    pub comparisons: Vec<Comparison>,
}
define_request!(339, ComparePositions => DigestDifferences);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comparison {
    pub position: PagePosition,
    /// `None` is the empty database that precedes a root timeline.
    pub base: Option<PagePosition>,
    /// The ranges that connect the two positions in the timeline tree. Any two ranges of a request are
    /// equal or disjoint.
    pub path: Vec<DigestRange>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DigestDifferences {
    /// For the first comparisons, the digest of `position` minus that of `base`, wrapping. `None` if either
    /// is not retained.
    pub differences: Vec<Option<u64>>,
    /// The pages that the last difference omits, in parts that can be requested concurrently.
    pub remaining_pages: Vec<PageRange>,
}
