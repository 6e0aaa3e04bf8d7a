//! The C library's declarations that `std` lacks. They are equal on x86-64 and AArch64 Linux.

use std::ffi::{c_char, c_int, c_void};

pub const EEXIST: c_int = 17;
pub const ENOSPC: c_int = 28;
pub const EDQUOT: c_int = 122;
pub const EOF: c_int = -1;
pub const F_OK: c_int = 0;
pub const RLIMIT_DATA: c_int = 2;

#[repr(C)]
#[derive(Default)]
pub struct ResourceLimit {
    pub soft_limit: u64,
    pub hard_limit: u64,
}

/// The first fields of `dl_phdr_info`.
#[repr(C)]
pub struct LoadedObject {
    pub base_address: usize,
    pub path: *const c_char,
}

type ForkHandler = Option<unsafe extern "C" fn()>;
type ObjectVisitor = unsafe extern "C" fn(&LoadedObject, usize, *mut c_void) -> c_int;

unsafe extern "C" {
    pub fn __errno_location() -> *mut c_int;
    pub fn access(path: *const c_char, mode: c_int) -> c_int;
    pub fn dl_iterate_phdr(visit: ObjectVisitor, argument: *mut c_void) -> c_int;
    pub fn fnmatch(pattern: *const c_char, name: *const c_char, flags: c_int) -> c_int;
    pub fn getrlimit(resource: c_int, limit: &mut ResourceLimit) -> c_int;
    pub fn gnu_get_libc_version() -> *const c_char;
    pub fn pthread_atfork(prepare: ForkHandler, parent: ForkHandler, child: ForkHandler) -> c_int;
    pub fn setrlimit(resource: c_int, limit: &ResourceLimit) -> c_int;
}
