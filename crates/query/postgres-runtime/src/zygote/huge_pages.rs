//! Replaces the page faults of each new process with huge pages. A kernel without them uses small ones.

use std::{hint::black_box, io, ptr};

use libc::*;

use crate::{
    bindings::{BLCKSZ, BufferBlocks, NBuffers},
    system::{check_result, map_memory},
};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Returns inaccessible memory at the address of a huge page.
pub unsafe fn reserve_addresses(size_bytes: usize) -> io::Result<*mut c_void> {
    let (area_bytes, flags) = (size_bytes + HUGE_PAGE_BYTES, MAP_PRIVATE | MAP_ANONYMOUS);
    let area =
        check_result("mmap", map_memory(ptr::null_mut(), area_bytes, PROT_NONE, flags, -1, 0))?;
    Ok((area as usize).next_multiple_of(HUGE_PAGE_BYTES) as *mut c_void)
}

/// Makes a new backend's next allocations, which include its catalog caches, come from one huge page.
pub unsafe fn start_huge_heap() {
    // glibc maps a large block separately. Once that is freed, it takes smaller ones from the heap, and
    // leaves twice that much free space at the heap's end.
    free(black_box(malloc(3 * HUGE_PAGE_BYTES)));
    let block = black_box(malloc(2 * HUGE_PAGE_BYTES));
    if !block.is_null() {
        let page = block.map_addr(|address| (address + 1).next_multiple_of(HUGE_PAGE_BYTES));
        madvise(page, HUGE_PAGE_BYTES, MADV_HUGEPAGE);
        // The rest of the block precedes the huge page. It stays allocated, and is never accessed.
        black_box(realloc(block, page.addr() - block.addr()));
    }
}

/// The server uses its buffers in order, so at most one of their huge pages is partly unused. This needs a tmpfs with
/// `huge=advise`. `MADV_COLLAPSE` would not, but each call waits for all CPUs while it holds a machine-wide lock.
pub unsafe fn use_huge_buffers() {
    let start =
        BufferBlocks.map_addr(|address| (address + HUGE_PAGE_BYTES / 2) & !(HUGE_PAGE_BYTES - 1));
    let end = (BufferBlocks.addr() + NBuffers as usize * BLCKSZ as usize) & !(HUGE_PAGE_BYTES - 1);
    madvise(start.cast(), end.saturating_sub(start.addr()), MADV_HUGEPAGE);
}
