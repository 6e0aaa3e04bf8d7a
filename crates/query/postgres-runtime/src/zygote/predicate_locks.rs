//! Copies the tables of `SERIALIZABLE` into a clone's shared memory when a process first accesses them. They are more
//! than half of the zygote's image, and most instances never use them.
//!
//! Invariant: a process can access these pages only after the copy is complete. The server passes none of them to a
//! system call, which would fail instead of raising `SIGSEGV`.

use std::{
    ffi::CStr,
    io,
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
    ptr, slice,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use libc::*;

use crate::{
    bindings::ShmemIndexEnt,
    global::Global,
    system::{check_result, create_memory_file, map_memory, map_shared_memory},
};

/// The tables are between these structures. Each page split and each dropped table reads the second.
const BOUNDARY_NAMES: [&CStr; 3] =
    [c"PREDICATELOCKTARGET hash", c"PredXactList", c"FinishedSerializableTransactions"];
const COPY_POLL_INTERVAL: timespec = timespec { tv_sec: 0, tv_nsec: 100_000 };

#[derive(Clone, Copy)]
struct Table {
    address: *mut u8,
    /// A private mapping of a file that nothing else refers to.
    content: &'static [u8],
}

/// In memory that the processes of one instance share.
struct CopyState {
    has_begun: AtomicBool,
    is_complete: AtomicBool,
}

#[derive(Clone, Copy)]
pub struct PredicateLockTables([Table; BOUNDARY_NAMES.len() - 1]);

static INACCESSIBLE_TABLES: Global<Option<(PredicateLockTables, &CopyState)>> = Global::new(None);

/// The server keeps its index of shared memory private, so this searches `segment` for the entry's key.
unsafe fn find_structure(segment: &[u8], name: &CStr) -> io::Result<Range<usize>> {
    let key = name.to_bytes_with_nul();
    let entry = memmem(segment.as_ptr().cast(), segment.len(), key.as_ptr().cast(), key.len());
    let entry = entry.cast::<ShmemIndexEnt>().as_ref();
    let entry = entry.ok_or_else(|| io::Error::other(format!("shared memory has no {name:?}")))?;
    Ok(entry.location.addr()..entry.location.addr() + entry.size)
}

impl Table {
    /// Takes the whole pages within `addresses`, and leaves zeros.
    unsafe fn take_pages(addresses: Range<usize>) -> io::Result<Self> {
        let page_bytes = getauxval(AT_PAGESZ) as usize;
        let start = addresses.start.next_multiple_of(page_bytes);
        let size_bytes = (addresses.end - start) / page_bytes * page_bytes;
        let (pages, file) =
            (slice::from_raw_parts_mut(start as *mut u8, size_bytes), create_memory_file(0)?);
        file.write_all_at(pages, 0)?;
        pages.fill(0);
        let copy =
            map_memory(ptr::null_mut(), size_bytes, PROT_READ, MAP_PRIVATE, file.as_raw_fd(), 0);
        let content = slice::from_raw_parts(check_result("mmap", copy)? as *const u8, size_bytes);
        Ok(Self { address: pages.as_mut_ptr(), content })
    }
}

impl PredicateLockTables {
    /// Runs in the zygote, before the image of its main `segment` is captured.
    pub unsafe fn take_from_segment(segment: &[u8]) -> io::Result<Self> {
        let [first, second, third] = BOUNDARY_NAMES.map(|name| find_structure(segment, name));
        let (first, second, third) = (first?, second?, third?);
        Ok(Self([
            Table::take_pages(first.end..second.start)?,
            Table::take_pages(second.end..third.start)?,
        ]))
    }

    /// Runs in a clone, once it has its own segment. Its children inherit the protection.
    pub unsafe fn restore_on_access(self) -> io::Result<()> {
        INACCESSIBLE_TABLES.set(Some((self, map_shared_memory(None)?)));
        self.set_protection(PROT_NONE).map_err(io::Error::from_raw_os_error)
    }

    unsafe fn set_protection(self, protection: c_int) -> Result<(), c_int> {
        let is_set = |it: &Table| mprotect(it.address.cast(), it.content.len(), protection) == 0;
        if self.0.iter().all(is_set) { Ok(()) } else { Err(*__errno_location()) }
    }

    fn contains_address(self, address: usize) -> bool {
        self.0.iter().any(|it| address.wrapping_sub(it.address.addr()) < it.content.len())
    }
}

/// Runs in the handler of `SIGSEGV`. Returns whether `address` has become accessible.
pub unsafe fn restore_tables(address: usize) -> bool {
    let Some((tables, state)) = INACCESSIBLE_TABLES.take() else { return false };
    if !tables.contains_address(address) || tables.set_protection(PROT_READ | PROT_WRITE).is_err() {
        return false;
    }
    if !state.has_begun.swap(true, SeqCst) {
        for Table { address, content } in tables.0 {
            address.copy_from_nonoverlapping(content.as_ptr(), content.len());
        }
        state.is_complete.store(true, SeqCst);
    }
    while !state.is_complete.load(SeqCst) {
        nanosleep(&COPY_POLL_INTERVAL, ptr::null_mut());
    }
    true
}
