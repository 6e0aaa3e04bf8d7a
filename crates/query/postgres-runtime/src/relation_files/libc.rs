//! libc, with the parameter types of the replaced calls.

use std::{cell::UnsafeCell, mem, os::fd::RawFd};

pub use ::libc::*;

pub use crate::system::{fail_with_errno, map_shared_memory};

/// A mutex in shared memory.
pub struct ProcessMutex(UnsafeCell<pthread_mutex_t>);

impl ProcessMutex {
    pub unsafe fn initialize(&self) {
        let mut attributes = mem::zeroed();
        pthread_mutexattr_init(&mut attributes);
        pthread_mutexattr_setpshared(&mut attributes, PTHREAD_PROCESS_SHARED);
        pthread_mutex_init(self.get_pointer(), &attributes);
    }

    pub fn get_pointer(&self) -> *mut pthread_mutex_t {
        self.0.get()
    }
}

unsafe extern "C" {
    pub fn __close(descriptor: RawFd) -> c_int;
    pub fn fallocate64(descriptor: RawFd, mode: c_int, offset: u64, length: u64) -> c_int;
    pub fn ftruncate64(descriptor: RawFd, size: u64) -> c_int;
    pub fn lseek64(descriptor: RawFd, offset: i64, origin: c_int) -> i64;
    pub fn open64(path: *const c_char, flags: c_int, ...) -> RawFd;
    pub fn posix_fadvise64(descriptor: RawFd, offset: u64, length: u64, advice: c_int) -> c_int;
    pub fn posix_fallocate64(descriptor: RawFd, offset: u64, length: u64) -> c_int;
    pub fn preadv64(descriptor: RawFd, buffers: *mut c_void, count: c_int, offset: u64) -> isize;
    pub fn pwrite64(descriptor: RawFd, data: *const u8, length: usize, offset: u64) -> isize;
    pub fn pwritev64(descriptor: RawFd, buffers: *const c_void, count: c_int, offset: u64)
    -> isize;
    pub fn truncate64(path: *const c_char, size: u64) -> c_int;
}
