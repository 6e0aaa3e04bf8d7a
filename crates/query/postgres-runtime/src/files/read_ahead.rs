//! Reads the pages of a scan with one request for each block. Before version 17 the server reads every page singly,
//! and every version does so in temporary files.
//!
//! Invariant: the copy of a block is used only while its content version is the one that preceded its request.

use std::io::IoSliceMut;

use pagefork_instance_memory::{BLOCK_BYTES, Errno, PAGE_BYTES};

use crate::{global::Global, node::get_client};

/// A shorter scan would often end within the block.
const MIN_SCAN_READ_COUNT: u32 = 16;
/// The pages in the server's buffers, and those that a sample omits, leave gaps.
const MAX_GAP_BYTES: u64 = 3 * PAGE_BYTES as u64;
/// The node fetches at least this far ahead of a scan that has reached [`MIN_SCAN_READ_COUNT`].
const PREFETCHED_BYTES: u64 = BLOCK_BYTES as u64;

static SCAN: Global<Option<Scan>> = Global::new(None);
static BLOCK_CONTENT: Global<Vec<u8>> = Global::new(Vec::new());

/// The process's last reads, if they ascend within one file.
#[derive(Clone, Copy)]
struct Scan {
    handle: u8,
    end_offset: u64,
    read_count: u32,
    /// Describes [`BLOCK_CONTENT`].
    block: Option<Block>,
}

#[derive(Clone, Copy)]
struct Block {
    start_offset: u64,
    end_offset: u64,
    content_version: u32,
}

/// Precedes the reuse of `handle`.
pub fn end_scan(handle: u8) {
    SCAN.set(SCAN.get().filter(|scan| scan.handle != handle));
}

/// Returns whether the node already fetches the pages up to `end_offset` for this process's scan.
pub fn is_prefetched(handle: u8, offset: u64, end_offset: u64) -> bool {
    SCAN.get().is_some_and(|scan| {
        scan.handle == handle
            && scan.read_count >= MIN_SCAN_READ_COUNT
            && offset >= scan.end_offset
            && end_offset <= scan.end_offset + PREFETCHED_BYTES
    })
}

/// Like `preadv`, for a file that is open on the node.
pub fn read_file(
    handle: u8,
    inode_number: u32,
    buffers: &mut [IoSliceMut],
    offset: u64,
) -> Result<usize, Errno> {
    let is_continued = |scan: &Scan| {
        scan.handle == handle
            && offset.checked_sub(scan.end_offset).is_some_and(|gap| gap <= MAX_GAP_BYTES)
    };
    let new_scan = Scan { handle, end_offset: offset, read_count: 0, block: None };
    let mut scan = SCAN.take().filter(is_continued).unwrap_or(new_scan);
    let mut length = None;
    if let [page] = buffers
        && page.len() == PAGE_BYTES
        && scan.read_count >= MIN_SCAN_READ_COUNT
    {
        length = scan.read_page(inode_number, page, offset)?;
    }
    let length = length.map_or_else(|| get_client().read_file(handle, buffers, offset), Ok)?;
    scan.end_offset = offset + length as u64;
    scan.read_count = scan.read_count.saturating_add(1);
    SCAN.set(Some(scan));
    Ok(length)
}

impl Scan {
    /// Returns `None` unless the block has the whole page.
    fn read_page(
        &mut self,
        inode_number: u32,
        page: &mut [u8],
        offset: u64,
    ) -> Result<Option<usize>, Errno> {
        let client = get_client();
        let content_version = client.memory.get_content_version(inode_number, offset);
        let (page_end_offset, mut content) = (offset + PAGE_BYTES as u64, BLOCK_CONTENT.take());
        let block = match self.block.take().filter(|block| page_end_offset <= block.end_offset) {
            Some(block) if block.content_version == content_version => block,
            // A scan whose pages keep changing would otherwise request a block for each of them.
            Some(_) => {
                self.read_count = 0;
                return Ok(None);
            }
            None => {
                content.resize(BLOCK_BYTES, 0);
                let remainder = &mut content[..BLOCK_BYTES - offset as usize % BLOCK_BYTES];
                let buffers = &mut [IoSliceMut::new(remainder)];
                let end_offset = offset + client.read_file(self.handle, buffers, offset)? as u64;
                Block { start_offset: offset, end_offset, content_version }
            }
        };
        let has_page = page_end_offset <= block.end_offset;
        if has_page {
            page.copy_from_slice(&content[(offset - block.start_offset) as usize..][..PAGE_BYTES]);
        }
        self.block = Some(block);
        BLOCK_CONTENT.set(content);
        Ok(has_page.then_some(PAGE_BYTES))
    }
}
