//! Page contents as a pure function of a page number and a version.

use bytes::Bytes;
use pagefork_types::PageNumber;
use rand::Rng;

use crate::random::create_random;

pub const PAGE_SIZE: usize = 4096;
pub const PAGES_PER_MEGABYTE: u32 = 1_000_000 / PAGE_SIZE as u32;
const RECORD_BYTES: usize = 128;

/// Two versions with the same `image` differ only in one record of the page, so a commit stores a
/// delta. The default is the version that a tenant is loaded with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PageVersion {
    pub image: u32,
    pub edit: u32,
}

impl PageVersion {
    pub fn from_edit(edit: u32) -> Self {
        Self { image: 0, edit }
    }
}

/// Returns the bytes of a page that an edit changes.
pub fn get_edited_range(page_number: PageNumber) -> std::ops::Range<usize> {
    let start = page_number as usize * RECORD_BYTES % PAGE_SIZE;
    start..start + RECORD_BYTES
}

/// Half of each record is random and half is constant, so a page compresses to a little over half.
pub fn generate_page(salt: u64, page_number: PageNumber, version: PageVersion) -> Bytes {
    let mut page = vec![b'.'; PAGE_SIZE];
    let mut random = create_random(salt, &[page_number.into(), version.image.into()]);
    for record in page.chunks_exact_mut(RECORD_BYTES) {
        random.fill_bytes(&mut record[..RECORD_BYTES / 2]);
    }
    create_random(random.next_u64(), &[version.edit.into()])
        .fill_bytes(&mut page[get_edited_range(page_number)]);
    page.into()
}
