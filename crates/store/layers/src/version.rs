//! One version of one page.

use bytes::Bytes;
use pagefork_types::{
    Lsn, PageBatch, PageEncoding, PageNumber, PageWrite, Result, TimelineId, compress_page,
};
use serde::{Deserialize, Serialize};

/// The sort order of every layer. All writers of a page are adjacent, in the order of their IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct VersionKey {
    pub page_number: PageNumber,
    pub timeline_id: TimelineId,
    pub lsn: Lsn,
}

impl VersionKey {
    pub fn new(page_number: PageNumber, timeline_id: TimelineId, lsn: Lsn) -> Self {
        Self { page_number, timeline_id, lsn }
    }

    /// Returns the key that precedes every version of `page_number`.
    pub fn create_page_start(page_number: PageNumber) -> Self {
        Self::new(page_number, TimelineId(0), Lsn::ZERO)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Version {
    pub lsn: Lsn,
    /// The writer's checksum of the whole page. Storage never recomputes it, so the reader detects a
    /// wrong reconstruction even after it has been stored as an image.
    pub checksum: u32,
    pub encoding: PageEncoding,
    pub payload: Bytes,
}

impl Version {
    /// Shares the payload of `write`, which is an entry of `batch`.
    pub fn from_write(lsn: Lsn, batch: &PageBatch, write: PageWrite<'_>) -> Self {
        let payload = batch.as_bytes().slice_ref(write.payload);
        Self { lsn, checksum: write.checksum, encoding: write.encoding, payload }
    }

    pub fn is_image(&self) -> bool {
        self.encoding != PageEncoding::Delta
    }

    pub fn as_write(&self, page_number: PageNumber) -> PageWrite<'_> {
        let Self { checksum, encoding, .. } = *self;
        PageWrite { page_number, checksum, encoding, payload: &self.payload }
    }

    pub fn apply_to(&self, page_number: PageNumber, page: &mut [u8]) -> Result<()> {
        self.as_write(page_number).apply_to(page)
    }

    /// Returns this version as an image. `page` is its reconstructed content.
    pub fn convert_to_image(&self, page: &[u8]) -> Self {
        let compressed_page = compress_page(page);
        let (encoding, payload) = match &compressed_page {
            Some(block) => (PageEncoding::CompressedImage, &block[..]),
            None => (PageEncoding::Image, page),
        };
        Self { encoding, payload: Bytes::copy_from_slice(payload), ..*self }
    }
}
