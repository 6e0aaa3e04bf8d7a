//! The functions that take a descriptor.

use std::{
    io::{IoSlice, IoSliceMut},
    os::fd::RawFd,
    slice,
};

use libc::*;
use pagefork_instance_memory::{DATA_BYTES, Errno, Operation};

use super::{convert_result, open_files::OpenFile};
use crate::{memory_budget, system::find_original};

unsafe fn dispatch_call(
    descriptor: RawFd,
    call_node: impl FnOnce(OpenFile) -> Result<isize, Errno>,
    call_kernel: impl FnOnce() -> c_long,
) -> isize {
    match OpenFile::from_descriptor(descriptor) {
        Some(file) => convert_result(call_node(file)),
        None => call_kernel() as isize,
    }
}

/// For the functions that return the error number instead of -1.
fn convert_to_errno(result: Result<(), Errno>) -> c_int {
    result.map_or_else(Errno::raw_os_error, |()| 0)
}

fn copy_range(source: OpenFile, target: OpenFile, length: usize) -> Result<isize, Errno> {
    let mut buffer = vec![0; length.min(DATA_BYTES)];
    let read_bytes = source.read_next(&mut buffer)?;
    target.write_next(&buffer[..read_bytes as usize])
}

replace_functions! {
    fn [close](descriptor: RawFd) -> c_int {
        dispatch_call(descriptor, |it| it.close_file().and(Ok(0)), || syscall(SYS_close, descriptor)) as c_int
    }

    fn [read](descriptor: RawFd, buffer: *mut u8, length: usize) -> isize {
        let call_node = |it: OpenFile| it.read_next(slice::from_raw_parts_mut(buffer, length));
        dispatch_call(descriptor, call_node, || syscall(SYS_read, descriptor, buffer, length))
    }

    /// `read` with `_FORTIFY_SOURCE`.
    fn [__read_chk](descriptor: RawFd, buffer: *mut u8, length: usize, capacity: usize) -> isize {
        assert!(length <= capacity, "length={length} exceeds the buffer's capacity={capacity}");
        read(descriptor, buffer, length)
    }

    fn [pread, pread64](descriptor: RawFd, buffer: *mut u8, length: usize, offset: u64) -> isize {
        let call_node = |it: OpenFile| {
            it.read_at(&mut [IoSliceMut::new(slice::from_raw_parts_mut(buffer, length))], offset)
        };
        dispatch_call(descriptor, call_node, || syscall(SYS_pread64, descriptor, buffer, length, offset))
    }

    fn [__pread_chk, __pread64_chk](
        descriptor: RawFd, buffer: *mut u8, length: usize, offset: u64, capacity: usize
    ) -> isize {
        assert!(length <= capacity, "length={length} exceeds the buffer's capacity={capacity}");
        pread(descriptor, buffer, length, offset)
    }

    fn [preadv, preadv64](descriptor: RawFd, buffers: *mut IoSliceMut, count: c_int, offset: u64) -> isize {
        let call_node = |it: OpenFile| it.read_at(slice::from_raw_parts_mut(buffers, count as usize), offset);
        let call_kernel = || syscall(SYS_preadv, descriptor, buffers, c_long::from(count), offset, 0usize);
        dispatch_call(descriptor, call_node, call_kernel)
    }

    fn [write](descriptor: RawFd, data: *const u8, length: usize) -> isize {
        let call_node = |it: OpenFile| it.write_next(slice::from_raw_parts(data, length));
        dispatch_call(descriptor, call_node, || syscall(SYS_write, descriptor, data, length))
    }

    fn [pwrite, pwrite64](descriptor: RawFd, data: *const u8, length: usize, offset: u64) -> isize {
        let call_node = |it: OpenFile| it.write_at(&[IoSlice::new(slice::from_raw_parts(data, length))], offset);
        dispatch_call(descriptor, call_node, || syscall(SYS_pwrite64, descriptor, data, length, offset))
    }

    fn [pwritev, pwritev64](descriptor: RawFd, buffers: *const IoSlice, count: c_int, offset: u64) -> isize {
        let call_node = |it: OpenFile| it.write_at(slice::from_raw_parts(buffers, count as usize), offset);
        let call_kernel = || syscall(SYS_pwritev, descriptor, buffers, c_long::from(count), offset, 0usize);
        dispatch_call(descriptor, call_node, call_kernel)
    }

    /// For `file_copy_method=clone`, which passes no offsets.
    fn [copy_file_range](
        source: RawFd, source_offset: *mut i64, target: RawFd, target_offset: *mut i64, length: usize, flags: c_uint
    ) -> isize {
        match [source, target].map(OpenFile::from_descriptor) {
            [Some(source), Some(target)] if source_offset.is_null() && target_offset.is_null() => {
                convert_result(copy_range(source, target, length))
            }
            _ => syscall(SYS_copy_file_range, source, source_offset, target, target_offset, length, flags) as isize,
        }
    }

    fn [lseek, lseek64](descriptor: RawFd, offset: i64, origin: c_int) -> isize {
        let call_node = |it: OpenFile| Ok(it.seek_to(offset, origin)? as isize);
        dispatch_call(descriptor, call_node, || syscall(SYS_lseek, descriptor, offset, origin))
    }

    fn [ftruncate, ftruncate64](descriptor: RawFd, size: u64) -> c_int {
        let call_node = |it: OpenFile| it.resize_file(Operation::SetSize, size).and(Ok(0));
        dispatch_call(descriptor, call_node, || syscall(SYS_ftruncate, descriptor, size)) as c_int
    }

    fn [posix_fallocate, posix_fallocate64](descriptor: RawFd, offset: u64, length: u64) -> c_int {
        if let Some(file) = OpenFile::from_descriptor(descriptor) {
            return convert_to_errno(file.resize_file(Operation::Extend, offset.saturating_add(length)));
        }
        let original = find_original!(c"posix_fallocate", unsafe extern "C" fn(RawFd, u64, u64) -> c_int);
        memory_budget::allocate_file(descriptor, length, || original(descriptor, offset, length))
    }

    /// No other file of a sandbox needs advice.
    fn [posix_fadvise, posix_fadvise64](descriptor: RawFd, offset: u64, length: u64, advice: c_int) -> c_int {
        let file = OpenFile::from_descriptor(descriptor).filter(|_| advice == POSIX_FADV_WILLNEED);
        file.map_or(0, |it| convert_to_errno(it.prefetch_range(offset, length)))
    }

    fn [fsync, fdatasync](descriptor: RawFd) -> c_int {
        dispatch_call(descriptor, |it| it.sync_file().and(Ok(0)), || syscall(SYS_fsync, descriptor)) as c_int
    }

    /// The server calls it before recovery, when all its WAL is committed.
    fn [syncfs](descriptor: RawFd) -> c_int {
        dispatch_call(descriptor, |_| Ok(0), || syscall(SYS_syncfs, descriptor)) as c_int
    }

    /// This call only starts the kernel's writeback, and no file of a sandbox has any.
    fn [sync_file_range](_descriptor: RawFd, _offset: u64, _length: u64, _flags: c_uint) -> c_int {
        0
    }
}
