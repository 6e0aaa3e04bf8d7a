//! Moves the server's code to anonymous huge pages. `fork` copies their page table entries, whereas each
//! new process would fault on every part of the executable file that it uses.

use std::{
    ffi::{c_int, c_ulong, c_void},
    io, ptr, slice,
};

use super::system::*;
use crate::libc::{self, *};

const HUGE_PAGE_BYTES: usize = 2 << 20;
const AT_PHDR: c_ulong = 3;
const AT_PHNUM: c_ulong = 5;
const AT_PAGESZ: c_ulong = 6;
const PT_LOAD: u32 = 1;
const PF_READ_AND_EXECUTE: u32 = 5;
const PROT_EXEC: c_int = 4;
const MADV_HUGEPAGE: c_int = 14;
const MREMAP_MAYMOVE_AND_FIXED: c_int = 3;

/// `Elf64_Phdr`
#[repr(C)]
struct ProgramHeader {
    segment_type: u32,
    flags: u32,
    file_offset: usize,
    address: usize,
    physical_address: usize,
    file_bytes: usize,
    memory_bytes: usize,
    alignment: usize,
}

unsafe extern "C" {
    fn getauxval(name: c_ulong) -> usize;
    fn madvise(address: usize, size_bytes: usize, advice: c_int) -> c_int;
    fn mprotect(address: usize, size_bytes: usize, protection: c_int) -> c_int;
    fn mremap(address: usize, size_bytes: usize, new_size_bytes: usize, flags: c_int, ...)
    -> isize;
}

/// The first loaded object is the executable.
unsafe extern "C" fn read_base_address(
    object: &LoadedObject,
    _: usize,
    result: *mut c_void,
) -> c_int {
    *result.cast() = object.base_address;
    1
}

pub unsafe fn remap_server_code() -> io::Result<()> {
    let (mut base_address, page_bytes) = (0usize, getauxval(AT_PAGESZ));
    libc::dl_iterate_phdr(read_base_address, (&raw mut base_address).cast());
    for header in
        slice::from_raw_parts(getauxval(AT_PHDR) as *const ProgramHeader, getauxval(AT_PHNUM))
    {
        if (header.segment_type, header.flags) == (PT_LOAD, PF_READ_AND_EXECUTE) {
            let address = base_address + header.address;
            let start = address - address % page_bytes;
            remap_code(
                start,
                (address + header.memory_bytes).next_multiple_of(page_bytes) - start,
            )?;
        }
    }
    Ok(())
}

unsafe fn remap_code(start: usize, size_bytes: usize) -> io::Result<()> {
    let (area_bytes, flags) = (size_bytes + HUGE_PAGE_BYTES, MAP_PRIVATE | MAP_ANONYMOUS);
    let area =
        check_result("mmap", map_memory(ptr::null_mut(), area_bytes, PROT_NONE, flags, -1, 0))?;
    // The copy has the same offset within a huge page as the original.
    let copy = area as usize + start.wrapping_sub(area as usize) % HUGE_PAGE_BYTES;
    check_result("mprotect", mprotect(copy, size_bytes, PROT_READ | PROT_WRITE))?;
    // It fails on a kernel without transparent huge pages.
    madvise(copy, size_bytes, MADV_HUGEPAGE);
    ptr::copy_nonoverlapping(start as *const u8, copy as *mut u8, size_bytes);
    check_result("mprotect", mprotect(copy, size_bytes, PROT_READ | PROT_EXEC))?;
    let result = mremap(copy, size_bytes, size_bytes, MREMAP_MAYMOVE_AND_FIXED, start);
    check_result("mremap", result).map(drop)
}
