//! The chunks of a stage, and the references by which the log orders the uploaded ones.

use pagefork_types::{
    PageBatch, PageNumber, Result, SegmentKey, StageId, TenantId, TenantLayout,
    compute_page_checksum, ensure, error,
};
use serde::{Deserialize, Serialize};

/// Identifies the page images of one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkReference {
    pub stage_id: StageId,
    pub first_page_number: PageNumber,
    pub last_page_number: PageNumber,
    pub size_bytes: u32,
    pub checksum: u32,
}

impl ChunkReference {
    /// Fails unless `pages` is a valid chunk.
    pub fn from_pages(
        tenant_id: TenantId,
        layout: TenantLayout,
        stage_id: StageId,
        pages: &PageBatch,
    ) -> Result<Self> {
        let (first_page_number, last_page_number) = validate_chunk(pages, layout)?;
        let bytes = pages.as_bytes();
        let (size_bytes, checksum) =
            (bytes.len() as u32, compute_page_checksum(tenant_id, 0, bytes));
        Ok(Self { stage_id, first_page_number, last_page_number, size_bytes, checksum })
    }

    /// Returns `None` if the chunk spans several segments, and so cannot be uploaded.
    pub fn find_segment(&self, tenant_id: TenantId, layout: TenantLayout) -> Option<SegmentKey> {
        let index = layout.get_segment_index(self.first_page_number);
        (index == layout.get_segment_index(self.last_page_number))
            .then_some(SegmentKey { tenant_id, index })
    }
}

/// Returns the numbers of the first and the last page.
pub fn validate_chunk(pages: &PageBatch, layout: TenantLayout) -> Result<(PageNumber, PageNumber)> {
    pages.validate(layout.page_size)?;
    ensure!(
        pages.iter().all(|write| write.is_image()),
        InvalidArgument,
        "a staged chunk must not contain deltas"
    );
    let (first_write, last_write) = (pages.iter().next().zip(pages.iter().last()))
        .ok_or_else(|| error!(InvalidArgument, "a staged chunk must not be empty"))?;
    Ok((first_write.page_number, last_write.page_number))
}
