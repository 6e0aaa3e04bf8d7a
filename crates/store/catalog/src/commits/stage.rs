//! The state of a transaction that is too large for one record.

use imbl::{OrdMap, OrdSet};
use pagefork_protocol::tenant::TimelineAttributes;
use pagefork_types::{
    Lsn, PageNumber, PageRange, Result, SegmentIndex, StageId, TimelineId, Timestamp, ensure,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stage {
    pub timeline_id: TimelineId,
    pub segment_indexes: OrdSet<SegmentIndex>,
    /// The start and end of each chunk's page range.
    #[serde(deserialize_with = "pagefork_types::codec::deserialize_map")]
    pub(super) chunk_ranges: OrdMap<PageNumber, PageNumber>,
    pub(super) expires_at: Timestamp,
    pub written_bytes: u64,
    pub(super) may_use_storage_reserve: bool,
}

impl Stage {
    /// Returns the range that covers every chunk.
    pub fn get_page_range(&self) -> Option<PageRange> {
        Some(self.chunk_ranges.get_min()?.0..self.chunk_ranges.get_max()?.1)
    }

    pub fn check_no_overlap(&self, range: PageRange) -> Result<()> {
        let previous_chunk = self.chunk_ranges.get_prev(&(range.end - 1));
        ensure!(
            previous_chunk.is_none_or(|(_, &end)| end <= range.start),
            InvalidArgument,
            "pages {range:?} overlap a staged chunk"
        );
        Ok(())
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct StagedCommit {
    pub lsn: Lsn,
    pub stage_id: StageId,
    pub timeline_id: TimelineId,
    pub base_attributes: TimelineAttributes,
}
