//! Calls of libc that the library needs in several places.

use std::{
    fs::File,
    io, mem,
    os::fd::{FromRawFd, RawFd},
    ptr,
};

use libc::*;

/// Returns the definition that this library hides. The postmaster looks it up when it loads the library, because a
/// lookup faults on the symbol table of every other library.
macro_rules! find_original {
    ($name:literal, $signature:ty) => {{
        use std::{ffi::c_void, mem, ptr};

        use $crate::global::Global;
        static ADDRESS: Global<*mut c_void> = Global::new(ptr::null_mut());
        #[used]
        #[unsafe(link_section = ".init_array")]
        static CONSTRUCTOR: unsafe extern "C" fn() = look_up_address;
        unsafe extern "C" fn look_up_address() {
            ADDRESS.set(::libc::dlsym(::libc::RTLD_NEXT, $name.as_ptr()));
        }
        // The constructor of another library can run first.
        if ADDRESS.get().is_null() {
            look_up_address();
        }
        mem::transmute::<*mut c_void, $signature>(ADDRESS.get())
    }};
}
pub(crate) use find_original;

/// Converts the result of the C function `name`, for which -1 means failure.
pub fn check_result<T: PartialEq + From<i8>>(name: &str, result: T) -> io::Result<T> {
    if result != T::from(-1) {
        return Ok(result);
    }
    let cause = io::Error::last_os_error();
    Err(io::Error::new(cause.kind(), format!("{name} failed: {cause}")))
}

pub unsafe fn read_monotonic_nanos() -> u64 {
    let mut time = mem::zeroed();
    clock_gettime(CLOCK_MONOTONIC, &mut time);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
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
    syscall(SYS_mmap, address, size_bytes, protection, flags, descriptor, offset) as isize
}

pub unsafe fn create_memory_file(size_bytes: usize) -> io::Result<File> {
    let descriptor = check_result("memfd_create", memfd_create(c"postgres".as_ptr(), 0))?;
    let file = File::from_raw_fd(descriptor);
    file.set_len(size_bytes as u64).map(|()| file)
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
