//! Replaces the server's System V segment with private memory, so that clones need no IPC namespace. The segment has
//! only a header, because `shared_memory_type` is `mmap`. The postmaster uses it to detect another server on its data directory.

use std::ptr;

use libc::*;

use crate::{bindings::PGShmemHeader, system::fail_with_errno};

const SEGMENT_ID: c_int = 0;

/// Only the server's own segment can be created.
#[unsafe(no_mangle)]
unsafe extern "C" fn shmget(_key: key_t, size_bytes: usize, flags: c_int) -> c_int {
    match size_bytes == size_of::<PGShmemHeader>() && flags & IPC_CREAT != 0 {
        true => SEGMENT_ID,
        false => fail_with_errno(ENOSYS),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn shmat(id: c_int, _address: *const c_void, _flags: c_int) -> *mut c_void {
    match id {
        SEGMENT_ID => calloc(1, size_of::<PGShmemHeader>()),
        _ => ptr::without_provenance_mut(fail_with_errno(EINVAL) as usize),
    }
}

#[unsafe(no_mangle)]
extern "C" fn shmdt(_address: *const c_void) -> c_int {
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn shmctl(_id: c_int, command: c_int, _status: *mut c_void) -> c_int {
    if command == IPC_RMID { 0 } else { fail_with_errno(EINVAL) }
}
