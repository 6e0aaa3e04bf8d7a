//! The functions that open a path, or change a directory.

use std::{ffi::CStr, os::fd::RawFd};

use libc::*;
use pagefork_instance_memory::{Errno, OpenFlags, Operation, Request};

use super::{
    DATA_DIRECTORY, IS_IN_DATA_DIRECTORY, LOCK_FILE_PATH, convert_result, find_volume_path,
    open_files::OpenFile, replication_slots::persist_slot_change,
};
use crate::node::get_client;

unsafe fn dispatch_call(
    path: *const c_char,
    operation: Operation,
    call_kernel: impl FnOnce() -> c_long,
) -> c_int {
    let Some(path) = find_volume_path(path) else { return call_kernel() as c_int };
    convert_result(get_client().send_path_request(Request::new(operation, 0, 0), path).and(Ok(0)))
}

fn truncate_path(path: &[u8], size: u64) -> Result<c_int, Errno> {
    let file = OpenFile::open_path(path, OpenFlags::WRONLY)?;
    file.resize_file(Operation::SetSize, size).and(file.close_file()).and(Ok(0))
}

replace_functions! {
    fn [chdir](path: *const c_char) -> c_int {
        let result = syscall(SYS_chdir, path) as c_int;
        if result == 0 {
            IS_IN_DATA_DIRECTORY.set(CStr::from_ptr(path) == DATA_DIRECTORY);
        }
        result
    }

    /// Linux passes the variadic argument `mode` like a named one.
    fn [open, open64](path: *const c_char, flags: c_int, mode: c_uint) -> RawFd {
        let path = if CStr::from_ptr(path) == c"postmaster.pid" { LOCK_FILE_PATH.as_ptr() } else { path };
        let Some(path) = find_volume_path(path) else {
            return syscall(SYS_openat, AT_FDCWD, path, flags, mode) as RawFd;
        };
        let flags = OpenFlags::from_bits_retain(flags as c_uint);
        convert_result(OpenFile::open_path(path, flags).map(OpenFile::get_descriptor))
    }

    /// `open` with `_FORTIFY_SOURCE`.
    fn [__open_2, __open64_2](path: *const c_char, flags: c_int) -> RawFd {
        open(path, flags, 0)
    }

    fn [access](path: *const c_char, mode: c_int) -> c_int {
        dispatch_call(path, Operation::GetPathStatus, || syscall(SYS_faccessat, AT_FDCWD, path, mode))
    }

    fn [mkdir](path: *const c_char, mode: c_uint) -> c_int {
        dispatch_call(path, Operation::CreateDirectory, || syscall(SYS_mkdirat, AT_FDCWD, path, mode))
    }

    fn [rmdir](path: *const c_char) -> c_int {
        dispatch_call(path, Operation::RemoveDirectory, || syscall(SYS_unlinkat, AT_FDCWD, path, AT_REMOVEDIR))
    }

    fn [unlink](path: *const c_char) -> c_int {
        dispatch_call(path, Operation::RemoveFile, || syscall(SYS_unlinkat, AT_FDCWD, path, 0))
    }

    fn [rename](path: *const c_char, new_path: *const c_char) -> c_int {
        match (find_volume_path(path), find_volume_path(new_path)) {
            (None, None) => syscall(SYS_renameat2, AT_FDCWD, path, AT_FDCWD, new_path, 0) as c_int,
            (Some(path), Some(new_path)) => {
                let result = get_client().rename_file(path, new_path);
                convert_result(result.and_then(|_| persist_slot_change(new_path)).and(Ok(0)))
            }
            _ => convert_result(Err(Errno::XDEV)),
        }
    }

    fn [truncate, truncate64](path: *const c_char, size: u64) -> c_int {
        match find_volume_path(path) {
            Some(path) => convert_result(truncate_path(path, size)),
            None => syscall(SYS_truncate, path, size) as c_int,
        }
    }
}
