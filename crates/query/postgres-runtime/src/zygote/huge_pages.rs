//! Replaces the page faults of each new process with huge pages. A kernel without them uses small ones.

use std::{hint::black_box, io, ptr, slice};

use libc::*;

use crate::system::{check_result, map_memory};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Returns inaccessible memory at the address of a huge page.
pub unsafe fn reserve_addresses(size_bytes: usize) -> io::Result<*mut c_void> {
    let (area_bytes, flags) = (size_bytes + HUGE_PAGE_BYTES, MAP_PRIVATE | MAP_ANONYMOUS);
    let area =
        check_result("mmap", map_memory(ptr::null_mut(), area_bytes, PROT_NONE, flags, -1, 0))?;
    Ok((area as usize).next_multiple_of(HUGE_PAGE_BYTES) as *mut c_void)
}

/// Returns private memory, of which `fork` copies few page table entries.
pub unsafe fn allocate_memory(size_bytes: usize) -> io::Result<&'static mut [u8]> {
    let address = reserve_addresses(size_bytes)?;
    check_result("mprotect", mprotect(address, size_bytes, PROT_READ | PROT_WRITE))?;
    madvise(address, size_bytes, MADV_HUGEPAGE);
    Ok(slice::from_raw_parts_mut(address.cast(), size_bytes))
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

/// Allocates the huge page at `address`, in a mapping of a file on a tmpfs with `huge=advise`. `MADV_COLLAPSE` would
/// need no such mount, but each call waits for all CPUs while it holds a machine-wide lock.
pub unsafe fn allocate_shared_page(address: *mut u8) {
    madvise(address.cast(), HUGE_PAGE_BYTES, MADV_HUGEPAGE);
    address.read_volatile();
}
