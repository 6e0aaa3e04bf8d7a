//! Reads the first few blocks of a lazily opened file through the volume's file of all blocks. That takes one
//! FUSE request each, and no lookup, inode, readahead or copy in the kernel's page cache.

use std::{ffi::c_int, io::IoSliceMut, os::fd::RawFd};

use super::{file_key::FileKey, layout::BLOCKS_FILE_NAME, open_files, page_index::PageIndex};
use crate::{global::Global, libc};

/// A descriptor that reads more than this is probably scanned.
const MAX_DIRECT_BYTES: u64 = 256 << 10;

static BLOCKS_FILE: Global<RawFd> = Global::new(-1);

/// Returns where the file begins in the file of all blocks, if its next read would be direct.
pub fn find_file_offset(index: &PageIndex, key: FileKey, descriptor: RawFd) -> Option<u64> {
    open_files::find_direct_bytes(descriptor).filter(|&bytes| bytes < MAX_DIRECT_BYTES)?;
    index.find_direct_offset(key)
}

/// Returns `None` after an error. The caller then reads the file itself.
pub unsafe fn read_blocks(
    descriptor: RawFd,
    buffers: &mut [IoSliceMut],
    offset: u64,
) -> Option<isize> {
    if BLOCKS_FILE.get() < 0 {
        let flags = libc::O_RDONLY | libc::O_DIRECT | libc::O_CLOEXEC;
        BLOCKS_FILE.set(libc::open64(BLOCKS_FILE_NAME.as_ptr(), flags));
    }
    let count = buffers.len() as c_int;
    let length = libc::preadv64(BLOCKS_FILE.get(), buffers.as_mut_ptr().cast(), count, offset);
    open_files::add_direct_bytes(descriptor, length.try_into().ok()?);
    Some(length)
}
