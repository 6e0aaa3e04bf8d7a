//! The C library's declarations that `std` lacks. They are equal on x86-64 and AArch64 Linux.

use std::{
    cell::UnsafeCell,
    ffi::{c_char, c_int, c_long, c_void},
    io,
    os::fd::RawFd,
    ptr,
};

pub const ENOMEM: c_int = 12;
pub const EEXIST: c_int = 17;
pub const EMFILE: c_int = 24;
pub const ENOSPC: c_int = 28;
pub const EDQUOT: c_int = 122;
pub const SIGUSR2: c_int = 12;
pub const EOF: c_int = -1;
pub const F_OK: c_int = 0;
pub const STANDARD_INPUT: RawFd = 0;
pub const AT_FDCWD: RawFd = -100;
pub const O_RDONLY: c_int = 0;
pub const O_RDWR: c_int = 2;
pub const O_CREAT: c_int = 0o100;
pub const O_EXCL: c_int = 0o200;
pub const O_CLOEXEC: c_int = 0o2_000_000;
pub const O_PATH: c_int = 0o10_000_000;
pub const SEEK_END: c_int = 2;
pub const PROT_NONE: c_int = 0;
pub const PROT_READ: c_int = 1;
pub const PROT_WRITE: c_int = 2;
pub const MAP_SHARED: c_int = 1;
pub const MAP_PRIVATE: c_int = 2;
pub const MAP_FIXED: c_int = 0x10;
pub const MAP_ANONYMOUS: c_int = 0x20;
pub const FALLOC_FL_ZERO_RANGE: c_int = 0x10;
pub const MADV_REMOVE: c_int = 9;
pub const SYS_NEWFSTATAT: c_long = cfg_select! {
    target_arch = "x86_64" => 262,
    any(target_arch = "aarch64", target_arch = "riscv64") => 79,
};
const SYS_MMAP: c_long = cfg_select! {
    target_arch = "x86_64" => 9,
    any(target_arch = "aarch64", target_arch = "riscv64") => 222,
};
const CLOCK_MONOTONIC: c_int = 1;
const PTHREAD_PROCESS_SHARED: c_int = 1;
pub const RTLD_NEXT: isize = -1;
pub const RLIMIT_DATA: c_int = 2;
pub const TMPFS_MAGIC: i64 = 0x0102_1994;

/// `struct statfs64`
#[repr(C)]
#[derive(Default)]
pub struct FileSystemStatus {
    pub magic: i64,
    pub block_bytes: i64,
    pub block_count: i64,
    pub free_block_count: i64,
    other_fields: [i64; 11],
}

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

/// A `pthread_mutex_t` in shared memory.
#[repr(C)]
pub struct ProcessMutex(UnsafeCell<[u64; 6]>);

impl ProcessMutex {
    pub unsafe fn initialize(&self) {
        let mut attributes = 0;
        pthread_mutexattr_init(&mut attributes);
        pthread_mutexattr_setpshared(&mut attributes, PTHREAD_PROCESS_SHARED);
        pthread_mutex_init(self, &attributes);
    }
}

type ForkHandler = Option<unsafe extern "C" fn()>;
type ObjectVisitor = unsafe extern "C" fn(&LoadedObject, usize, *mut c_void) -> c_int;

unsafe extern "C" {
    pub fn __close(descriptor: RawFd) -> c_int;
    pub fn __errno_location() -> *mut c_int;
    pub fn access(path: *const c_char, mode: c_int) -> c_int;
    fn clock_gettime(clock_id: c_int, time: &mut [u64; 2]) -> c_int;
    pub fn dl_iterate_phdr(visit: ObjectVisitor, argument: *mut c_void) -> c_int;
    pub fn dlsym(handle: isize, name: *const c_char) -> *mut c_void;
    pub fn dup3(source: RawFd, target: RawFd, flags: c_int) -> c_int;
    pub fn fallocate64(descriptor: RawFd, mode: c_int, offset: u64, length: u64) -> c_int;
    pub fn fnmatch(pattern: *const c_char, name: *const c_char, flags: c_int) -> c_int;
    pub fn fstatfs64(descriptor: RawFd, status: &mut FileSystemStatus) -> c_int;
    pub fn getrlimit(resource: c_int, limit: &mut ResourceLimit) -> c_int;
    pub fn gnu_get_libc_version() -> *const c_char;
    pub fn madvise(address: usize, size_bytes: usize, advice: c_int) -> c_int;
    pub fn malloc_trim(padding_bytes: usize) -> c_int;
    pub fn malloc_usable_size(block: *mut c_void) -> usize;
    pub fn pthread_atfork(prepare: ForkHandler, parent: ForkHandler, child: ForkHandler) -> c_int;
    pub fn pthread_mutex_lock(mutex: &ProcessMutex) -> c_int;
    pub fn pthread_mutex_trylock(mutex: &ProcessMutex) -> c_int;
    pub fn pthread_mutex_unlock(mutex: &ProcessMutex) -> c_int;
    fn pthread_mutex_init(mutex: &ProcessMutex, attributes: &u64) -> c_int;
    fn pthread_mutexattr_init(attributes: &mut u64) -> c_int;
    fn pthread_mutexattr_setpshared(attributes: &mut u64, value: c_int) -> c_int;
    pub fn signal(number: c_int, handler: extern "C" fn(c_int)) -> usize;
    pub fn statfs64(path: *const c_char, status: &mut FileSystemStatus) -> c_int;
    pub fn syscall(number: c_long, ...) -> c_long;
    pub fn setrlimit(resource: c_int, limit: &ResourceLimit) -> c_int;
}

// The second names of functions that this library replaces.
unsafe extern "C" {
    pub fn __libc_calloc(count: usize, size_bytes: usize) -> *mut c_void;
    pub fn __libc_free(block: *mut c_void);
    pub fn __libc_malloc(size_bytes: usize) -> *mut c_void;
    pub fn __libc_memalign(alignment: usize, size_bytes: usize) -> *mut c_void;
    pub fn __libc_realloc(block: *mut c_void, size_bytes: usize) -> *mut c_void;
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
    pub fn unlinkat(directory: RawFd, path: *const c_char, flags: c_int) -> c_int;
}

/// Returns the definition that this library hides.
macro_rules! find_original {
    ($name:literal, $signature:ty) => {{
        use std::{ffi::c_void, mem, ptr};

        use $crate::{global::Global, libc};
        static ADDRESS: Global<*mut c_void> = Global::new(ptr::null_mut());
        if ADDRESS.get().is_null() {
            ADDRESS.set(libc::dlsym(libc::RTLD_NEXT, $name.as_ptr()));
        }
        mem::transmute::<*mut c_void, $signature>(ADDRESS.get())
    }};
}
pub(crate) use find_original;

pub unsafe fn read_monotonic_nanos() -> u64 {
    let mut time = [0; 2];
    clock_gettime(CLOCK_MONOTONIC, &mut time);
    time[0] * 1_000_000_000 + time[1]
}

pub unsafe fn fail_with_errno(errno: c_int) -> c_int {
    *__errno_location() = errno;
    -1
}

/// The original `mmap`, which the library interposes.
pub unsafe fn map_memory(
    address: *mut c_void,
    size_bytes: usize,
    protection: c_int,
    flags: c_int,
    descriptor: RawFd,
    offset: i64,
) -> isize {
    let [protection, flags, descriptor] = [protection, flags, descriptor].map(c_long::from);
    syscall(SYS_MMAP, address, size_bytes, protection, flags, descriptor, offset) as isize
}

/// Maps the start of `file`, or else zeros. Child processes share the result.
pub unsafe fn map_shared_memory<T>(file: Option<RawFd>) -> io::Result<&'static T> {
    let flags = MAP_SHARED | if file.is_some() { 0 } else { MAP_ANONYMOUS };
    match map_memory(
        ptr::null_mut(),
        size_of::<T>(),
        PROT_READ | PROT_WRITE,
        flags,
        file.unwrap_or(-1),
        0,
    ) {
        -1 => Err(io::Error::last_os_error()),
        address => Ok(&*(address as *const T)),
    }
}
