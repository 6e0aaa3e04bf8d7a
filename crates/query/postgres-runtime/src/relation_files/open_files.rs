//! The relation files that this process has open. One that is in the page index is opened lazily: until
//! the volume is needed, its descriptor is a placeholder on which all I/O fails with `EBADF`.

use std::{ffi::c_int, os::fd::RawFd};

use super::{file_key::FileKey, libc};
use crate::global::Global;

/// `max_files_per_process` is far lower.
const MAX_DESCRIPTOR_COUNT: usize = 1024;

#[derive(Clone, Copy)]
#[repr(u32)]
enum OpenFile {
    Other,
    /// Has the flags of `open`.
    Lazy(FileKey, c_int),
    Opened(FileKey),
}

/// By descriptor. An extension's thread only reads the elements of its own descriptors.
static OPEN_FILES: [Global<OpenFile>; MAX_DESCRIPTOR_COUNT] =
    [const { Global::new(OpenFile::Other) }; _];

pub fn find_file_key(descriptor: RawFd) -> Option<FileKey> {
    match OPEN_FILES.get(descriptor as usize)?.get() {
        OpenFile::Other => None,
        OpenFile::Lazy(key, _) | OpenFile::Opened(key) => Some(key),
    }
}

pub unsafe fn open_lazily(key: FileKey, flags: c_int) -> RawFd {
    let placeholder = libc::open64(c"/".as_ptr(), libc::O_PATH | libc::O_CLOEXEC);
    add_descriptor(placeholder, OpenFile::Lazy(key, flags))
}

/// `descriptor` and the result are results of `open`.
pub unsafe fn add_opened_file(descriptor: RawFd, key: FileKey) -> RawFd {
    add_descriptor(descriptor, OpenFile::Opened(key))
}

unsafe fn add_descriptor(descriptor: RawFd, file: OpenFile) -> RawFd {
    if let Some(element) = OPEN_FILES.get(descriptor as usize) {
        element.set(file);
    } else if descriptor >= 0 {
        // The server then closes other files, and tries again.
        libc::__close(descriptor);
        return libc::fail_with_errno(libc::EMFILE);
    }
    descriptor
}

pub fn remove_descriptor(descriptor: RawFd) {
    if find_file_key(descriptor).is_some() {
        OPEN_FILES[descriptor as usize].set(OpenFile::Other);
    }
}

/// Replaces a placeholder with the volume's file. If that fails, it sets `errno` and returns false.
/// The server itself closes and reopens these files at any time, so it tolerates a late `open`.
pub unsafe fn complete_open(descriptor: RawFd) -> bool {
    let Some(element) = OPEN_FILES.get(descriptor as usize) else { return true };
    let OpenFile::Lazy(key, flags) = element.get() else { return true };
    let opened_descriptor = libc::open64(key.format_path().as_ptr(), flags);
    if opened_descriptor < 0 {
        return false;
    }
    let is_replaced = libc::dup3(opened_descriptor, descriptor, flags & libc::O_CLOEXEC) >= 0;
    libc::__close(opened_descriptor);
    if is_replaced {
        element.set(OpenFile::Opened(key));
    }
    is_replaced
}
