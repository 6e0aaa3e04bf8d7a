//! Replaces the calls with which a clone's start would make many FUSE requests for other files than relations.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    os::fd::RawFd,
};

use super::page_index::PAGE_INDEX;
use crate::{
    bindings::*,
    libc::{self, find_original},
    server::matches_any_pattern,
};

/// `root.rs` of `pagefork-sandbox` creates it.
const EMPTY_DIRECTORY: &CStr = c"/empty";
/// It holds a whole cache of relation descriptions.
const STREAM_BUFFER_BYTES: usize = 256 << 10;

#[unsafe(no_mangle)]
unsafe extern "C" fn opendir(path: *const c_char) -> *mut c_void {
    let name = CStr::from_ptr(path).to_bytes();
    let is_empty = MyBackendType == B_STARTUP
        && PAGE_INDEX.get().is_some_and(|index| index.is_empty_for_recovery(name));
    let original = find_original!(c"opendir", unsafe extern "C" fn(*const c_char) -> *mut c_void);
    original(if is_empty && super::HAS_INTERPOSED_OPEN.get() {
        EMPTY_DIRECTORY.as_ptr()
    } else {
        path
    })
}

/// The first session writes `pg_internal.init`, by default with one request for each page.
#[unsafe(no_mangle)]
unsafe extern "C" fn fopen(path: *const c_char, mode: *const c_char) -> *mut c_void {
    let stream = libc::fopen64(path, mode);
    if !stream.is_null()
        && !TopTransactionContext.is_null()
        && matches_any_pattern(CStr::from_ptr(path), &[c"*/pg_internal.init.*"])
    {
        // The server closes the stream before it ends the transaction, which frees the buffer.
        let buffer = MemoryContextAllocExtended(
            TopTransactionContext,
            STREAM_BUFFER_BYTES,
            MCXT_ALLOC_NO_OOM as c_int,
        );
        libc::setvbuf(stream, buffer, libc::FULL_BUFFERING, STREAM_BUFFER_BYTES);
    }
    stream
}

/// Recovery begins with this call. No file of a sandbox has pages that the kernel must write back.
#[unsafe(no_mangle)]
extern "C" fn syncfs(_: RawFd) -> c_int {
    0
}
