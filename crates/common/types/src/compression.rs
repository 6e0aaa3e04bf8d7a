//! Compresses one page as an LZ4 block. The reference library decodes PostgreSQL's pages five times as fast as
//! `lz4_flex`, which copies a run of zeros one byte at a time.

use crate::{Result, ensure, error};

/// Returns `None` unless the block saves at least an eighth of `page`.
pub fn compress_page(page: &[u8]) -> Option<Vec<u8>> {
    let mut block = vec![0; page.len() - page.len() / 8];
    let length = lz4::block::compress_to_buffer(page, None, false, &mut block).ok()?;
    block.truncate(length);
    Some(block)
}

/// Fails unless the content of `block` has the size of `page`.
pub fn decompress_page(block: &[u8], page: &mut [u8]) -> Result<()> {
    let length = lz4::block::decompress_to_buffer(block, Some(page.len() as i32), page)
        .map_err(|cause| error!(Corrupt, "cannot decompress a page: {cause}"))?;
    ensure!(length == page.len(), Corrupt, "a page has {length} bytes, expected {}", page.len());
    Ok(())
}
