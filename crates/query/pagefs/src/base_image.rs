//! The first pages of the `Data` domain as `initdb` leaves them. A tenant stores them as one compressed
//! *archive*, and a node keeps one decoded copy for all tenants whose archives are equal.
//!
//! Format: the archive is a Zstandard frame of `page_count: u32, indexes: [u32; page_count]` and the distinct
//! pages, which `indexes` select. The image's pages begin with the superblock, and the archive's follow them.
//! At offset 512, the superblock has `digest: [u8; 32], page_count: u32, archive_bytes: u32`, and then one bit
//! for each page of the image, lowest first. It is set once the stored page replaces the image's.
//!
//! Invariant: an image is cached only under the SHA-256 digest of its archive, so no tenant can change the
//! pages of another.

use std::{
    collections::VecDeque,
    io::{Read, Write},
    sync::{Arc, OnceLock},
};

use aws_lc_rs::digest::{SHA256, digest};
use bytes::{Buf, BufMut, Bytes};
use pagefork_types::{PageNumber, PageRange, compress_page};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::{
    DirtyPages, Domain, FileError, FileResult, PAGE_SIZE,
    error::ensure_valid,
    format::{BASE_IMAGE_FORMAT_VERSION, Superblock},
};

const REFERENCE_OFFSET: usize = 512;
/// The output of `initdb` spans about 4,500 pages, of which 1,100 are distinct.
const MAX_PAGE_COUNT: usize = 16_384;
const MAX_DECODED_BYTES: usize = 32 << 20;
/// Each minor release of PostgreSQL has another image, of about 9 MB.
const MAX_CACHED_IMAGE_COUNT: usize = 8;
/// Level 19 saves another eighth, and takes ten times as long.
const COMPRESSION_LEVEL: i32 = 12;
/// The three databases have nearly equal pages, at a distance of up to one database.
const WINDOW_BITS: u32 = 24;

type Digest = [u8; 32];

pub struct BaseImage {
    digest: Digest,
    pub(crate) archive: Bytes,
    pub(crate) pages: Vec<Bytes>,
    /// See [`crate::PageLocation::Image`].
    compressed_pages: Vec<OnceLock<Bytes>>,
}

/// The images that a node has used last, the most recent first.
#[derive(Default)]
pub struct BaseImageCache(Mutex<VecDeque<Arc<BaseImage>>>);

/// The pages that a file system reads from its image.
pub(crate) struct BaseLayer {
    image: Arc<BaseImage>,
    /// Includes the commit in progress, whose pages take precedence over all others.
    replaced_bits: Vec<u8>,
}

fn get_first_page_number() -> PageNumber {
    Domain::Data.get_superblock_page()
}

fn compute_digest(archive: &[u8]) -> Digest {
    digest(&SHA256, archive).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn compress_pages(pages: &[Bytes]) -> std::io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::new(Vec::new(), COMPRESSION_LEVEL)?;
    encoder.window_log(WINDOW_BITS)?;
    encoder.long_distance_matching(true)?;
    let (mut indexes, mut distinct_pages) = (FxHashMap::default(), Vec::new());
    encoder.write_all(&(pages.len() as u32).to_le_bytes())?;
    for page in pages {
        let index = *indexes.entry(page).or_insert_with(|| {
            distinct_pages.push(page);
            distinct_pages.len() as u32 - 1
        });
        encoder.write_all(&index.to_le_bytes())?;
    }
    distinct_pages.into_iter().try_for_each(|page| encoder.write_all(page))?;
    encoder.finish()
}

impl BaseImage {
    pub(crate) fn from_pages(pages: &[Bytes]) -> FileResult<Self> {
        Self::decode(compress_pages(pages)?.into())
    }

    fn decode(archive: Bytes) -> FileResult<Self> {
        let mut content = Vec::new();
        zstd::Decoder::with_buffer(&archive[..])
            .and_then(|decoder| decoder.take(MAX_DECODED_BYTES as u64).read_to_end(&mut content))
            .map_err(|cause| {
                FileError::Corrupt(format!("cannot decode the base image: {cause}"))
            })?;
        let mut content = Bytes::from(content.into_boxed_slice());
        let page_count = content.try_get_u32_le().unwrap_or(0) as usize;
        ensure_valid!(
            (1..=MAX_PAGE_COUNT).contains(&page_count) && page_count * 4 <= content.len(),
            "the base image has page_count={page_count} and {} bytes",
            content.len()
        );
        let (mut indexes, mut pages) = (content.split_to(page_count * 4), Vec::new());
        while let Ok(index) = indexes.try_get_u32_le() {
            let offset = index as usize * PAGE_SIZE;
            ensure_valid!(
                offset + PAGE_SIZE <= content.len(),
                "the base image has no page {index}"
            );
            pages.push(content.slice(offset..offset + PAGE_SIZE));
        }
        let compressed_pages = vec![OnceLock::new(); page_count];
        Ok(Self { digest: compute_digest(&archive), archive, pages, compressed_pages })
    }

    fn get_page_range(&self) -> PageRange {
        get_first_page_number()..get_first_page_number() + self.pages.len() as u32
    }
}

impl BaseImageCache {
    fn find_image(&self, digest: &Digest) -> Option<Arc<BaseImage>> {
        let images = &mut *self.0.lock();
        let image = images.remove(images.iter().position(|image| image.digest == *digest)?)?;
        Some(images.push_front_mut(image).clone())
    }

    /// Returns the cached image that is equal to `image`.
    pub fn add_image(&self, image: BaseImage) -> Arc<BaseImage> {
        self.find_image(&image.digest).unwrap_or_else(|| {
            let images = &mut *self.0.lock();
            images.truncate(MAX_CACHED_IMAGE_COUNT - 1);
            images.push_front_mut(image.into()).clone()
        })
    }
}

impl BaseLayer {
    pub fn new(image: Arc<BaseImage>) -> Self {
        Self { replaced_bits: vec![0; image.pages.len().div_ceil(8)], image }
    }

    /// `page` is the superblock. It reads the archive unless `cache` has the image.
    pub fn load(
        page: &[u8],
        cache: &BaseImageCache,
        read_pages: impl FnOnce(PageRange) -> FileResult<Vec<Bytes>>,
    ) -> FileResult<Option<Self>> {
        if Superblock::decode_version(page) != BASE_IMAGE_FORMAT_VERSION {
            return Ok(None);
        }
        let (digest, mut input) =
            page[REFERENCE_OFFSET..].split_first_chunk().expect("a page exceeds the reference");
        let [page_count, archive_bytes] = [(); 2].map(|()| input.get_u32_le() as usize);
        ensure_valid!(
            page_count <= MAX_PAGE_COUNT && archive_bytes <= MAX_DECODED_BYTES,
            "the superblock has a base image of page_count={page_count} and archive_bytes={archive_bytes}"
        );
        let image = match cache.find_image(digest) {
            Some(image) => image,
            None => {
                let start = get_first_page_number() + page_count as u32;
                let end = start + archive_bytes.div_ceil(PAGE_SIZE) as u32;
                let mut archive = read_pages(start..end)?.concat();
                archive.truncate(archive_bytes);
                ensure_valid!(
                    compute_digest(&archive) == *digest,
                    "the base image does not have the digest in the superblock"
                );
                cache.add_image(BaseImage::decode(archive.into())?)
            }
        };
        ensure_valid!(
            image.pages.len() == page_count,
            "the base image has {} pages, expected page_count={page_count}",
            image.pages.len()
        );
        let replaced_bits = input[..page_count.div_ceil(8)].to_vec();
        Ok(Some(Self { image, replaced_bits }))
    }

    fn is_replaced(&self, index: usize) -> bool {
        self.replaced_bits[index / 8] & 1 << (index % 8) != 0
    }

    /// Returns `None` if the page must be read from the timeline.
    fn find_index(&self, page_number: PageNumber) -> Option<usize> {
        let index = page_number.checked_sub(get_first_page_number())? as usize;
        (index < self.image.pages.len() && !self.is_replaced(index)).then_some(index)
    }

    pub fn find_page(&self, page_number: PageNumber) -> Option<Bytes> {
        Some(self.image.pages[self.find_index(page_number)?].clone())
    }

    pub fn find_compressed_page(&self, page_number: PageNumber) -> Option<Bytes> {
        let index = self.find_index(page_number)?;
        let page = &self.image.pages[index];
        let create_content =
            || compress_page(page).map_or(page.clone(), |it| Bytes::copy_from_slice(&it));
        Some(self.image.compressed_pages[index].get_or_init(create_content).clone())
    }

    pub fn list_replaced_pages(&self) -> impl Iterator<Item = PageNumber> {
        self.image.get_page_range().filter(|&number| self.find_index(number).is_none())
    }

    /// Marks the pages that `changes` replace, and adds the superblock that records them.
    pub fn record_changes(&mut self, superblock: &Superblock, changes: &mut DirtyPages) {
        let (BaseImage { digest, archive, pages, .. }, range) =
            (&*self.image, self.image.get_page_range());
        let discards = changes.list_discards().flat_map(|it| it.start..it.end.min(range.end));
        for page_number in
            changes.list_page_numbers().take_while(|&it| it < range.end).chain(discards)
        {
            let index = (page_number - range.start) as usize;
            self.replaced_bits[index / 8] |= 1 << (index % 8);
        }
        let mut page = vec![0; PAGE_SIZE];
        superblock.encode(BASE_IMAGE_FORMAT_VERSION, &mut page);
        let mut output = &mut page[REFERENCE_OFFSET..];
        output.put_slice(digest);
        output.put_u32_le(pages.len() as u32);
        output.put_u32_le(archive.len() as u32);
        output.put_slice(&self.replaced_bits);
        changes.write_page(range.start, page.into());
    }
}
