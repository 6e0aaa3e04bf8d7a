use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Result, SegmentIndex, ensure};

/// The index of a page in a timeline, from 0. `PageNumber::MAX` itself is not addressable.
pub type PageNumber = u32;

/// A half-open range of pages. An `end` of `PageNumber::MAX` covers every page from `start` on.
pub type PageRange = Range<PageNumber>;

/// How a tenant's bytes are divided. Fixed when the tenant is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantLayout {
    pub page_size: u32,
    pub pages_per_segment: u32,
}

impl TenantLayout {
    pub const MAX_PAGE_SIZE: u32 = 32 * 1024;

    pub fn validate(&self) -> Result<()> {
        ensure!(
            self.page_size.is_power_of_two()
                && (64..=Self::MAX_PAGE_SIZE).contains(&self.page_size),
            InvalidArgument,
            "page_size={} must be a power of two from 64 to {}",
            self.page_size,
            Self::MAX_PAGE_SIZE
        );
        ensure!(self.pages_per_segment > 0, InvalidArgument, "pages_per_segment must not be 0");
        Ok(())
    }

    pub fn get_segment_index(&self, page_number: PageNumber) -> SegmentIndex {
        SegmentIndex(page_number / self.pages_per_segment)
    }

    pub fn get_segment_pages(&self, index: SegmentIndex) -> PageRange {
        let start = index.0.saturating_mul(self.pages_per_segment);
        start..start.saturating_add(self.pages_per_segment)
    }
}

/// Returns, for each page that a byte range overlaps, the overlap within the page and within the
/// range.
pub fn split_by_page(
    offset: u64,
    length: usize,
    page_size: usize,
) -> impl Iterator<Item = (PageNumber, Range<usize>, Range<usize>)> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let position = offset + start as u64;
        let page_offset = (position % page_size as u64) as usize;
        let part = start..length.min(start + page_size - page_offset);
        start = part.end;
        let page_number = (position / page_size as u64) as PageNumber;
        (!part.is_empty()).then(|| (page_number, page_offset..page_offset + part.len(), part))
    })
}
