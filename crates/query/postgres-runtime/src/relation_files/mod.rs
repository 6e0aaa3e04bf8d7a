//! Replaces the system calls with which a clone accesses relation files, so that most of them need no
//! FUSE request. `page_index` of `pagefork-volume` has the node's side. Each replacement calls the
//! original under its second name, such as `pread64`.

mod file_key;
mod libc;
mod open_files;
mod page_index;
mod write_batches;

use std::{
    ffi::{CStr, c_char, c_int, c_uint},
    fs::File,
    io::{self, IoSlice, IoSliceMut},
    os::fd::RawFd,
    slice,
    sync::atomic::Ordering::Relaxed,
};

use pagefork_instance_memory::page_index as layout;

pub use self::write_batches::flush_all_files;
use self::{
    file_key::FileKey,
    open_files::{complete_open, find_file_key},
    page_index::{BLOCK_BYTES, PAGE_INDEX, PageIndex},
};
use crate::{
    commit_table::find_commit_table, global::Global, memory_budget, system::find_original,
};

/// With this many, advice to prefetch is ignored. Each adds a request to a queue that all tenants share.
const MAX_PENDING_READ_COUNT: u64 = 128;

/// Where this process's last write of a page ended, and its last write of a page of zeros.
static WRITE_ENDS: [Global<Option<(FileKey, u64)>>; 2] = [const { Global::new(None) }; _];

/// Runs in a clone's postmaster, before it has a child.
pub unsafe fn enable_replacements(page_index: File) -> io::Result<()> {
    page_index::attach_page_index(page_index)?;
    write_batches::create_slots()
}

fn find_by_descriptor(descriptor: RawFd) -> Option<(&'static PageIndex, FileKey)> {
    Some((PAGE_INDEX.get()?, find_file_key(descriptor)?))
}

unsafe fn find_by_path(path: *const c_char) -> Option<(&'static PageIndex, FileKey)> {
    Some((PAGE_INDEX.get()?, FileKey::parse_path(CStr::from_ptr(path))?))
}

unsafe fn call_on_volume<T: From<i8>>(descriptor: RawFd, call: impl FnOnce() -> T) -> T {
    match complete_open(descriptor) {
        true => call_without_batch(find_file_key(descriptor), call),
        false => T::from(-1),
    }
}

unsafe fn call_on_path(path: *const c_char, call: impl FnOnce() -> c_int) -> c_int {
    call_without_batch(find_by_path(path).map(|(_, key)| key), call)
}

/// Returns -1 and sets `errno` if a flush fails. A batch that begins during `call` can have an outdated size.
unsafe fn call_without_batch<T: From<i8>>(key: Option<FileKey>, call: impl FnOnce() -> T) -> T {
    let Some(key) = key else { return call() };
    let result = write_batches::flush_file(key).map(|()| call());
    result.and_then(|output| write_batches::flush_file(key).and(Ok(output))).unwrap_or(T::from(-1))
}

/// Returns the result of `open`, or `None` if `path` is not that of a relation file.
pub unsafe fn open_relation(path: *const c_char, flags: c_int, mode: c_uint) -> Option<RawFd> {
    if flags & libc::O_RDWR != 0
        && CStr::from_ptr(path).to_bytes().ends_with(b"global/pg_control")
        && write_batches::flush_all_files().is_err()
    {
        return Some(-1);
    }
    let (index, key) = find_by_path(path)?;
    if write_batches::flush_file(key).is_err() {
        return Some(-1);
    }
    const CREATION_FLAGS: c_int = libc::O_RDWR | libc::O_CREAT | libc::O_EXCL;
    match flags & !libc::O_CLOEXEC {
        libc::O_RDONLY => {}
        libc::O_RDWR => {
            index.record_open(key);
            if index.has_file(key) {
                return Some(open_files::open_lazily(key, flags));
            }
        }
        // Recovery tries to create each file before it opens it.
        CREATION_FLAGS if index.has_file(key) => return Some(libc::fail_with_errno(libc::EEXIST)),
        _ => index.invalidate_file(key),
    }
    Some(open_files::add_opened_file(libc::open64(path, flags, mode), key))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn close(descriptor: RawFd) -> c_int {
    open_files::remove_descriptor(descriptor);
    libc::__close(descriptor)
}

/// The server never uses a relation file's position after it has asked for the size.
#[unsafe(no_mangle)]
unsafe extern "C" fn lseek(descriptor: RawFd, offset: i64, origin: c_int) -> i64 {
    if (offset, origin) == (0, libc::SEEK_END)
        && let Some((index, key)) = find_by_descriptor(descriptor)
        && let Some(size) = index.find_size(key).or_else(|| write_batches::find_size(key))
    {
        return size as i64;
    }
    if complete_open(descriptor) { libc::lseek64(descriptor, offset, origin) } else { -1 }
}

unsafe fn read_file(descriptor: RawFd, buffers: &mut [IoSliceMut], offset: u64) -> isize {
    if let Some((index, key)) = find_by_descriptor(descriptor) {
        let length: u64 = buffers.iter().map(|buffer| buffer.len() as u64).sum();
        index.record_read(key, offset, length);
        let mut end = offset;
        let is_in_index = buffers.iter_mut().all(|buffer| {
            end += buffer.len() as u64;
            index.read_blocks(key, end - buffer.len() as u64, buffer)
        });
        if is_in_index {
            return length as isize;
        }
        if !complete_open(descriptor)
            || write_batches::flush_range(key, offset..offset + length).is_err()
        {
            return -1;
        }
    }
    libc::preadv64(descriptor, buffers.as_mut_ptr().cast(), buffers.len() as c_int, offset)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread(
    descriptor: RawFd,
    buffer: *mut u8,
    length: usize,
    offset: u64,
) -> isize {
    read_file(descriptor, &mut [IoSliceMut::new(slice::from_raw_parts_mut(buffer, length))], offset)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn preadv(
    descriptor: RawFd,
    buffers: *mut IoSliceMut,
    count: c_int,
    offset: u64,
) -> isize {
    read_file(descriptor, slice::from_raw_parts_mut(buffers, count as _), offset)
}

fn invalidate_range(descriptor: RawFd, offset: u64, length: usize) {
    if let Some((index, key)) = find_by_descriptor(descriptor) {
        index.invalidate_range(key, offset, length as u64);
    }
}

/// Returns false if the caller must write `data` itself.
unsafe fn defer_write(descriptor: RawFd, data: &[u8], offset: u64) -> bool {
    let is_page = data.len() as u64 == BLOCK_BYTES && offset.is_multiple_of(BLOCK_BYTES);
    find_file_key(descriptor).filter(|_| is_page).is_some_and(|key| {
        let is_zero = data == [0; BLOCK_BYTES as usize];
        let previous_end =
            WRITE_ENDS[usize::from(is_zero)].replace(Some((key, offset + BLOCK_BYTES)));
        previous_end == Some((key, offset))
            && complete_open(descriptor)
            && write_batches::defer_write(descriptor, key, offset, data, is_zero)
    })
}

fn invalidate_file(file: Option<(&PageIndex, FileKey)>) {
    if let Some((index, key)) = file {
        index.invalidate_file(key);
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite(
    descriptor: RawFd,
    data: *const u8,
    length: usize,
    offset: u64,
) -> isize {
    invalidate_range(descriptor, offset, length);
    if defer_write(descriptor, slice::from_raw_parts(data, length), offset) {
        return length as isize;
    }
    call_on_volume(descriptor, || libc::pwrite64(descriptor, data, length, offset))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwritev(
    descriptor: RawFd,
    buffers: *const IoSlice,
    count: c_int,
    offset: u64,
) -> isize {
    let length = slice::from_raw_parts(buffers, count as _).iter().map(|it| it.len()).sum();
    invalidate_range(descriptor, offset, length);
    call_on_volume(descriptor, || libc::pwritev64(descriptor, buffers.cast(), count, offset))
}

/// Returns the error number instead of -1.
#[unsafe(no_mangle)]
unsafe extern "C" fn posix_fallocate(descriptor: RawFd, offset: u64, length: u64) -> c_int {
    let allocate = || libc::posix_fallocate64(descriptor, offset, length);
    if find_file_key(descriptor).is_none() {
        return memory_budget::allocate_file(descriptor, length, allocate);
    }
    invalidate_range(descriptor, offset, length as usize);
    match call_on_volume(descriptor, allocate) {
        -1 => *libc::__errno_location(),
        result => result,
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn posix_fadvise(
    descriptor: RawFd,
    offset: u64,
    length: u64,
    advice: c_int,
) -> c_int {
    match find_by_descriptor(descriptor) {
        Some((index, key)) if index.has_blocks(key, offset, length) => 0,
        _ if find_commit_table()
            .is_some_and(|it| it.pending_read_count.load(Relaxed) >= MAX_PENDING_READ_COUNT) =>
        {
            0
        }
        _ if complete_open(descriptor) => libc::posix_fadvise64(descriptor, offset, length, advice),
        _ => *libc::__errno_location(),
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn ftruncate(descriptor: RawFd, size: u64) -> c_int {
    invalidate_file(find_by_descriptor(descriptor));
    call_on_volume(descriptor, || libc::ftruncate64(descriptor, size))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn truncate(path: *const c_char, size: u64) -> c_int {
    invalidate_file(find_by_path(path));
    call_on_path(path, || libc::truncate64(path, size))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(path: *const c_char) -> c_int {
    invalidate_file(find_by_path(path));
    call_on_path(path, || libc::unlinkat(libc::AT_FDCWD, path, 0))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn stat(path: *const c_char, result: *mut u8) -> c_int {
    call_on_path(path, || {
        libc::syscall(libc::SYS_newfstatat, libc::AT_FDCWD, path, result, 0) as c_int
    })
}

/// `stat` in a server that was built with a glibc before 2.33.
#[unsafe(no_mangle)]
unsafe extern "C" fn __xstat(_: c_int, path: *const c_char, result: *mut u8) -> c_int {
    stat(path, result)
}

/// The page file system recovers a relation from WAL, and ignores its `fsync`.
#[unsafe(no_mangle)]
unsafe extern "C" fn fsync(descriptor: RawFd) -> c_int {
    match find_file_key(descriptor) {
        Some(_) => 0,
        None => find_original!(c"fsync", unsafe extern "C" fn(RawFd) -> c_int)(descriptor),
    }
}

/// This call only starts the kernel's writeback, and no file of a sandbox has any.
#[unsafe(no_mangle)]
extern "C" fn sync_file_range(_: RawFd, _: u64, _: u64, _: c_uint) -> c_int {
    0
}
