//! Moves the program's code into transparent huge pages. A request runs more code than the instruction TLB
//! covers with small pages. See journal/decisions/query-cpu-budget.md.

use std::{io, ptr};

use rustix::mm::{self, Advice, MapFlags, MprotectFlags, MremapFlags, ProtFlags};

const HUGE_PAGE_BYTES: usize = 2 << 20;

unsafe extern "C" {
    /// The linker defines both. The read-only data and the code are between them.
    static __executable_start: u8;
    static etext: u8;
}

pub fn remap_code() -> io::Result<()> {
    let start = (&raw const __executable_start).expose_provenance().next_multiple_of(HUGE_PAGE_BYTES);
    let length = ((&raw const etext).addr() - start) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    let code = ptr::with_exposed_provenance_mut(start);
    // SAFETY: the copy has the same content, and replaces the original atomically.
    unsafe {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let mapping = mm::mmap_anonymous(ptr::null_mut(), length + HUGE_PAGE_BYTES, protection, MapFlags::PRIVATE)?;
        let copy = mapping.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        mm::madvise(copy, length, Advice::LinuxHugepage)?;
        copy.copy_from_nonoverlapping(code, length);
        mm::mprotect(copy, length, MprotectFlags::READ | MprotectFlags::EXEC)?;
        mm::mremap_fixed(copy, length, length, MremapFlags::MAYMOVE, code)?;
    }
    Ok(())
}
