//! Replaces the page faults of each new process with huge pages. A kernel without them uses small ones.

use std::{hint::black_box, io, ptr, slice};

use libc::*;

use crate::{
    bindings::BufferBlocks,
    system::{check_result, map_memory},
};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The first loaded object is the executable.
unsafe extern "C" fn copy_first_object(
    object: *mut dl_phdr_info,
    _: usize,
    result: *mut c_void,
) -> c_int {
    let object = &*object;
    *result.cast() =
        (object.dlpi_addr, slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()));
    1
}

/// Moves the server's code to anonymous memory. `fork` copies its page table entries, whereas each new process
/// would fault on every part of the executable file that it uses.
pub unsafe fn remap_server_code() -> io::Result<()> {
    let mut executable: (Elf64_Addr, &[Elf64_Phdr]) = (0, &[]);
    dl_iterate_phdr(Some(copy_first_object), (&raw mut executable).cast());
    let ((base_address, headers), page_bytes) = (executable, getauxval(AT_PAGESZ) as usize);
    for header in headers.iter().filter(|it| (it.p_type, it.p_flags) == (PT_LOAD, PF_R | PF_X)) {
        let address = (base_address + header.p_vaddr) as usize;
        let start = address - address % page_bytes;
        let end = (address + header.p_memsz as usize).next_multiple_of(page_bytes);
        remap_code(start, end - start)?;
    }
    Ok(())
}

/// Returns inaccessible memory whose address is congruent to `offset`, modulo the size of a huge page.
pub unsafe fn reserve_addresses(offset: usize, size_bytes: usize) -> io::Result<*mut c_void> {
    let (area_bytes, flags) = (size_bytes + HUGE_PAGE_BYTES, MAP_PRIVATE | MAP_ANONYMOUS);
    let area =
        check_result("mmap", map_memory(ptr::null_mut(), area_bytes, PROT_NONE, flags, -1, 0))?
            as usize;
    Ok((area + offset.wrapping_sub(area) % HUGE_PAGE_BYTES) as *mut c_void)
}

unsafe fn remap_code(start: usize, size_bytes: usize) -> io::Result<()> {
    // The copy has the same offset within a huge page as the original.
    let copy = reserve_addresses(start, size_bytes)?;
    check_result("mprotect", mprotect(copy, size_bytes, PROT_READ | PROT_WRITE))?;
    madvise(copy, size_bytes, MADV_HUGEPAGE);
    ptr::copy_nonoverlapping(start as *const u8, copy as *mut u8, size_bytes);
    check_result("mprotect", mprotect(copy, size_bytes, PROT_READ | PROT_EXEC))?;
    let result = mremap(copy, size_bytes, size_bytes, MREMAP_MAYMOVE | MREMAP_FIXED, start);
    check_result("mremap", result as isize).map(drop)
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

/// Backs the first shared buffers with a huge page, because the server uses them in order. Unlike
/// `MADV_HUGEPAGE`, this advice of Linux 6.1 applies to shared memory by default.
pub unsafe fn collapse_first_buffers() {
    let page =
        BufferBlocks.map_addr(|address| (address + HUGE_PAGE_BYTES / 2) & !(HUGE_PAGE_BYTES - 1));
    // The kernel collapses only a range that has a page.
    page.read_volatile();
    madvise(page.cast(), HUGE_PAGE_BYTES, MADV_COLLAPSE);
}
