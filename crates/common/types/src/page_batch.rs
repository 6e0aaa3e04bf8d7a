//! A packed list of page writes. The writer encodes it once, and log and storage nodes pass slices
//! of it along without decoding pages.
//!
//! Format: entries in ascending page order, little-endian, each
//! `page_number: u32, checksum: u32, encoding: u8, payload_length: u16, payload`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    PageNumber, Result, SegmentIndex, TenantId, TenantLayout, compress_page, decompress_page,
    delta, ensure, error,
};

const ENTRY_HEADER_BYTES: usize = 11;

/// Returns the CRC-32C of `page`, bound to its tenant and page number so that a misdirected page
/// fails verification.
pub fn compute_page_checksum(tenant_id: TenantId, page_number: PageNumber, page: &[u8]) -> u32 {
    let mut identity = [0; 16];
    identity[..8].copy_from_slice(&tenant_id.0.to_le_bytes());
    identity[8..12].copy_from_slice(&page_number.to_le_bytes());
    identity[12..].copy_from_slice(&crc_fast::crc32_iscsi(page).to_le_bytes());
    crc_fast::crc32_iscsi(&identity)
}

pub fn verify_page_checksum(
    tenant_id: TenantId,
    page_number: PageNumber,
    page: &[u8],
    expected_checksum: u32,
) -> Result<()> {
    let checksum = compute_page_checksum(tenant_id, page_number, page);
    ensure!(
        checksum == expected_checksum,
        Corrupt,
        "page_number={page_number} has checksum={checksum:#010x}, expected {expected_checksum:#010x}"
    );
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum PageEncoding {
    Image = 0,
    /// The whole page as one LZ4 block.
    CompressedImage = 1,
    /// Operations on the previous visible version.
    Delta = 2,
}

impl PageEncoding {
    pub fn from_tag(tag: u8) -> Option<Self> {
        [Self::Image, Self::CompressedImage, Self::Delta].get(usize::from(tag)).copied()
    }
}

/// One entry of a [`PageBatch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageWrite<'a> {
    pub page_number: PageNumber,
    /// The checksum of the whole page after this write; see [`compute_page_checksum`].
    pub checksum: u32,
    pub encoding: PageEncoding,
    pub payload: &'a [u8],
}

impl<'a> PageWrite<'a> {
    pub fn is_image(&self) -> bool {
        self.encoding != PageEncoding::Delta
    }

    pub fn get_compressed_image(&self) -> Option<&'a [u8]> {
        (self.encoding == PageEncoding::CompressedImage).then_some(self.payload)
    }

    /// Applies the write to `page`, which for a delta holds the previous version. Does not verify
    /// the checksum.
    pub fn apply_to(&self, page: &mut [u8]) -> Result<()> {
        match self.encoding {
            PageEncoding::Delta => delta::apply_delta(self.payload, page),
            PageEncoding::Image => {
                ensure!(
                    self.payload.len() == page.len(),
                    Corrupt,
                    "image of page_number={} has {} bytes, expected {}",
                    self.page_number,
                    self.payload.len(),
                    page.len()
                );
                page.copy_from_slice(self.payload);
                Ok(())
            }
            PageEncoding::CompressedImage => decompress_page(self.payload, page).map_err(|cause| {
                error!(Corrupt, "page_number={}: {}", self.page_number, cause.message)
            }),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageBatch(Bytes);

impl PageBatch {
    /// Wraps encoded entries. Call [`Self::validate`] unless they were validated before.
    pub fn from_bytes(bytes: Bytes) -> Self {
        Self(bytes)
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    /// Unlike a clone, the result does not keep the message that contained the batch in memory.
    pub fn create_copy(&self) -> Self {
        Self(Bytes::copy_from_slice(&self.0))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the entries. Stops at the first malformed one, which [`Self::validate`] reports.
    pub fn iter(&self) -> impl Iterator<Item = PageWrite<'_>> {
        let mut remainder = &self.0[..];
        std::iter::from_fn(move || {
            let write;
            (write, remainder) = split_entry(remainder)?;
            Some(write)
        })
    }

    /// Checks the framing, the page order and each payload's bounds. Does not decompress.
    pub fn validate(&self, page_size: u32) -> Result<()> {
        let page_size = page_size as usize;
        let (mut parsed_bytes, mut min_page_number) = (0, 0);
        for PageWrite { page_number, encoding, payload, .. } in self.iter() {
            ensure!(
                (min_page_number..PageNumber::MAX).contains(&page_number),
                Corrupt,
                "page_number={page_number} is out of order or out of range"
            );
            let is_valid = match encoding {
                PageEncoding::Image => payload.len() == page_size,
                PageEncoding::CompressedImage => payload.len() < page_size,
                PageEncoding::Delta => delta::validate_delta(payload, page_size).is_ok(),
            };
            ensure!(
                is_valid,
                Corrupt,
                "{encoding:?} payload of page_number={page_number} does not fit page_size={page_size}"
            );
            parsed_bytes += ENTRY_HEADER_BYTES + payload.len();
            min_page_number = page_number + 1;
        }
        ensure!(
            parsed_bytes == self.0.len(),
            Corrupt,
            "malformed page entry at offset={parsed_bytes}"
        );
        Ok(())
    }

    /// Splits the batch into one non-empty batch per segment, in ascending order, without copying.
    pub fn split_by_segment(
        &self,
        layout: TenantLayout,
    ) -> impl Iterator<Item = (SegmentIndex, Self)> {
        let mut writes = self.iter().peekable();
        let mut end = 0;
        std::iter::from_fn(move || {
            let index = layout.get_segment_index(writes.peek()?.page_number);
            let start = end;
            while let Some(write) =
                writes.next_if(|write| layout.get_segment_index(write.page_number) == index)
            {
                end += ENTRY_HEADER_BYTES + write.payload.len();
            }
            Some((index, Self(self.0.slice(start..end))))
        })
    }
}

fn split_entry(bytes: &[u8]) -> Option<(PageWrite<'_>, &[u8])> {
    let (page_number, remainder) = bytes.split_first_chunk()?;
    let (checksum, remainder) = remainder.split_first_chunk()?;
    let (tag, remainder) = remainder.split_first()?;
    let (length, remainder) = remainder.split_first_chunk()?;
    let (payload, remainder) = remainder.split_at_checked(u16::from_le_bytes(*length).into())?;
    let write = PageWrite {
        page_number: u32::from_le_bytes(*page_number),
        checksum: u32::from_le_bytes(*checksum),
        encoding: PageEncoding::from_tag(*tag)?,
        payload,
    };
    Some((write, remainder))
}

/// Encodes a [`PageBatch`]. The caller adds pages in ascending order.
#[derive(Default)]
pub struct PageBatchBuilder {
    entries: Vec<u8>,
    payload_buffer: Vec<u8>,
}

impl PageBatchBuilder {
    /// Adds `page` as a delta against `base` if that takes at most half a page, else as an image,
    /// compressed if that saves at least an eighth.
    pub fn add_page(
        &mut self,
        tenant_id: TenantId,
        page_number: PageNumber,
        page: &[u8],
        base: Option<&[u8]>,
    ) {
        let mut buffer = std::mem::take(&mut self.payload_buffer);
        buffer.clear();
        let (encoding, payload) = if base
            .is_some_and(|base| delta::encode_delta(base, page, page.len() / 2, &mut buffer))
        {
            (PageEncoding::Delta, &buffer[..])
        } else if let Some(block) = compress_page(page) {
            buffer = block;
            (PageEncoding::CompressedImage, &buffer[..])
        } else {
            (PageEncoding::Image, page)
        };
        let checksum = compute_page_checksum(tenant_id, page_number, page);
        self.add_write(PageWrite { page_number, checksum, encoding, payload });
        self.payload_buffer = buffer;
    }

    /// Adds a write that is already encoded.
    pub fn add_write(&mut self, write: PageWrite<'_>) {
        let length =
            u16::try_from(write.payload.len()).expect("a payload is at most MAX_PAGE_SIZE");
        self.entries.reserve(ENTRY_HEADER_BYTES + write.payload.len());
        self.entries.extend_from_slice(&write.page_number.to_le_bytes());
        self.entries.extend_from_slice(&write.checksum.to_le_bytes());
        self.entries.push(write.encoding as u8);
        self.entries.extend_from_slice(&length.to_le_bytes());
        self.entries.extend_from_slice(write.payload);
    }

    pub fn get_size_bytes(&self) -> usize {
        self.entries.len()
    }

    /// Returns the batch and leaves the builder empty.
    pub fn take_batch(&mut self) -> PageBatch {
        PageBatch(std::mem::take(&mut self.entries).into())
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    const PAGE_SIZE: usize = 256;
    const TENANT_ID: TenantId = TenantId(7);

    proptest! {
        #[test]
        fn reconstruct_page_from_any_encoding(
            base in prop_oneof![vec(any::<u8>(), PAGE_SIZE), Just(vec![0; PAGE_SIZE])],
            edits in vec((0..PAGE_SIZE, any::<u8>()), 0..60),
            has_base: bool,
        ) {
            let mut expected_page = base.clone();
            for (offset, byte) in edits {
                expected_page[offset] = byte;
            }
            let mut builder = PageBatchBuilder::default();
            builder.add_page(TENANT_ID, 3, &expected_page, has_base.then_some(&base));
            let batch = builder.take_batch();
            batch.validate(PAGE_SIZE as u32).unwrap();
            let write = batch.iter().next().unwrap();
            let mut page = if has_base { base } else { vec![0xff; PAGE_SIZE] };
            write.apply_to(&mut page).unwrap();
            prop_assert_eq!(&page, &expected_page);
            prop_assert!(verify_page_checksum(TENANT_ID, 3, &page, write.checksum).is_ok());
            prop_assert!(verify_page_checksum(TENANT_ID, 4, &page, write.checksum).is_err());
            prop_assert!(verify_page_checksum(TenantId(8), 3, &page, write.checksum).is_err());
        }
    }

    fn create_batch(page_numbers: &[PageNumber]) -> PageBatch {
        let mut builder = PageBatchBuilder::default();
        for &page_number in page_numbers {
            builder.add_page(TENANT_ID, page_number, &[1; PAGE_SIZE], None);
        }
        builder.take_batch()
    }

    #[test]
    fn split_batch_at_segment_boundaries() {
        let layout = TenantLayout { page_size: PAGE_SIZE as u32, pages_per_segment: 10 };
        let parts: Vec<_> = create_batch(&[0, 9, 10, 35]).split_by_segment(layout).collect();
        let expected_parts = [(0, &[0, 9][..]), (1, &[10]), (3, &[35])]
            .map(|(index, page_numbers)| (SegmentIndex(index), create_batch(page_numbers)));
        assert_eq!(parts, expected_parts);
    }

    #[test]
    fn reject_truncated_and_unordered_batches() {
        let bytes = create_batch(&[1]).as_bytes().clone();
        for length in 1..bytes.len() {
            assert!(
                PageBatch::from_bytes(bytes.slice(..length)).validate(PAGE_SIZE as u32).is_err()
            );
        }
        assert!(create_batch(&[2, 2]).validate(PAGE_SIZE as u32).is_err());
    }
}
