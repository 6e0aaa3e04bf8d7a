//! `fopen`. glibc's own streams make their system calls directly, so these have custom functions.

use std::{ffi::CStr, mem::MaybeUninit, os::fd::RawFd, ptr, slice};

use libc::*;
use pagefork_instance_memory::{Errno, MAX_HANDLE_COUNT, OpenFlags};

use super::{convert_pointer, convert_result, find_volume_path, open_files::OpenFile};
use crate::{global::Global, relcache_files::open_relcache_file, system::find_original};

/// A larger buffer needs fewer requests, and more page faults.
const BUFFER_BYTES: usize = 32 << 10;

/// By handle: the stream that has the file, or null.
static STREAMS: [Global<*mut FILE>; MAX_HANDLE_COUNT] = [const { Global::new(ptr::null_mut()) }; _];

struct Cookie {
    file: OpenFile,
    buffer: Box<[MaybeUninit<u8>]>,
}

/// `cookie_io_functions_t`
#[repr(C)]
struct CookieFunctions {
    read: unsafe extern "C" fn(*mut Cookie, *mut u8, usize) -> isize,
    write: unsafe extern "C" fn(*mut Cookie, *const u8, usize) -> isize,
    seek: unsafe extern "C" fn(*mut Cookie, *mut i64, c_int) -> c_int,
    close: unsafe extern "C" fn(*mut Cookie) -> c_int,
}

#[expect(improper_ctypes, reason = "glibc only passes the cookie back")]
unsafe extern "C" {
    fn fopencookie(
        cookie: *mut Cookie,
        mode: *const c_char,
        functions: CookieFunctions,
    ) -> *mut FILE;
}

unsafe extern "C" fn read_stream(cookie: *mut Cookie, buffer: *mut u8, length: usize) -> isize {
    convert_result((*cookie).file.read_next(slice::from_raw_parts_mut(buffer, length)))
}

/// Returns 0 after an error.
unsafe extern "C" fn write_stream(cookie: *mut Cookie, data: *const u8, length: usize) -> isize {
    convert_result((*cookie).file.write_next(slice::from_raw_parts(data, length))).max(0)
}

unsafe extern "C" fn seek_stream(cookie: *mut Cookie, offset: *mut i64, origin: c_int) -> c_int {
    let result = (*cookie).file.seek_to(*offset, origin);
    convert_result(result.map(|position| *offset = position).and(Ok(0)))
}

unsafe extern "C" fn close_stream(cookie: *mut Cookie) -> c_int {
    let file = Box::from_raw(cookie).file;
    STREAMS[usize::from(file.0)].set(ptr::null_mut());
    convert_result(file.close_file().and(Ok(0)))
}

fn parse_mode(mode: &[u8]) -> Result<OpenFlags, Errno> {
    let (access, mut flags) = match mode.first() {
        Some(b'r') => (OpenFlags::RDONLY, OpenFlags::empty()),
        Some(b'w') => (OpenFlags::WRONLY, OpenFlags::CREATE | OpenFlags::TRUNC),
        Some(b'a') => (OpenFlags::WRONLY, OpenFlags::CREATE | OpenFlags::APPEND),
        _ => return Err(Errno::INVAL),
    };
    flags.set(OpenFlags::EXCL, mode.contains(&b'x'));
    Ok(flags | if mode.contains(&b'+') { OpenFlags::RDWR } else { access })
}

unsafe fn open_stream(path: &[u8], mode: *const c_char) -> Result<*mut FILE, Errno> {
    let file = OpenFile::open_path(path, parse_mode(CStr::from_ptr(mode).to_bytes())?)?;
    let cookie = Box::into_raw(Cookie { file, buffer: Box::new_uninit_slice(BUFFER_BYTES) }.into());
    let functions = CookieFunctions {
        read: read_stream,
        write: write_stream,
        seek: seek_stream,
        close: close_stream,
    };
    let stream = fopencookie(cookie, mode, functions);
    if stream.is_null() {
        close_stream(cookie);
        return Err(Errno::NOMEM);
    }
    setvbuf(stream, (*cookie).buffer.as_mut_ptr().cast(), _IOFBF, BUFFER_BYTES);
    STREAMS[usize::from(file.0)].set(stream);
    Ok(stream)
}

replace_functions! {
    fn [fopen, fopen64](path: *const c_char, mode: *const c_char) -> *mut FILE {
        type Signature = unsafe extern "C" fn(*const c_char, *const c_char) -> *mut FILE;
        match find_volume_path(path) {
            Some(path) => open_relcache_file(path).unwrap_or_else(|| convert_pointer(open_stream(path, mode))),
            None => find_original!(c"fopen", Signature)(path, mode),
        }
    }

    fn [fileno](stream: *mut FILE) -> RawFd {
        match (0..=u8::MAX).find(|&handle| STREAMS[usize::from(handle)].get() == stream) {
            Some(handle) => OpenFile(handle).get_descriptor(),
            None => find_original!(c"fileno", unsafe extern "C" fn(*mut FILE) -> RawFd)(stream),
        }
    }
}
