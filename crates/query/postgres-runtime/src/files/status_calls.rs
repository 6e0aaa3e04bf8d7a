//! `stat` and its variants. The names that begin with two underscores are those of glibc before 2.33.

use std::{mem, os::fd::RawFd};

use libc::*;
use pagefork_instance_memory::{Errno, FileKind, FileStatus, Operation, Request};

use super::{convert_result, find_volume_path, open_files::OpenFile};
use crate::node::get_client;

const BLOCK_BYTES: u32 = 8192;
/// The unit of `st_blocks`.
const SECTOR_BYTES: u64 = 512;

/// Takes the arguments of `fstatat`. Returns `None` if the kernel has the file.
unsafe fn find_status(
    directory: RawFd,
    path: *const c_char,
    flags: c_int,
) -> Option<Result<FileStatus, Errno>> {
    if directory == AT_FDCWD {
        let (request, path) =
            (Request::new(Operation::GetPathStatus, 0, 0), find_volume_path(path)?);
        return Some(get_client().send_path_request(request, path).map(|reply| reply.status));
    }
    let is_descriptor = flags & AT_EMPTY_PATH != 0 && (path.is_null() || *path == 0);
    OpenFile::from_descriptor(directory).filter(|_| is_descriptor).map(OpenFile::get_status)
}

fn get_mode(status: FileStatus) -> mode_t {
    if status.kind == FileKind::Directory { S_IFDIR | 0o700 } else { S_IFREG | 0o600 }
}

unsafe fn write_status(
    directory: RawFd,
    path: *const c_char,
    output: *mut stat,
    flags: c_int,
) -> c_int {
    let Some(result) = find_status(directory, path, flags) else {
        return syscall(SYS_newfstatat, directory, path, output, flags) as c_int;
    };
    convert_result(result.map(|status| {
        output.write(mem::zeroed());
        let output = &mut *output;
        (output.st_ino, output.st_nlink, output.st_mode) =
            (status.inode_number.into(), 1, get_mode(status));
        (output.st_uid, output.st_gid) = (geteuid(), getegid());
        (output.st_size, output.st_blksize) = (status.size as _, BLOCK_BYTES as _);
        output.st_blocks = status.size.div_ceil(SECTOR_BYTES) as _;
        0
    }))
}

replace_functions! {
    fn [stat, stat64](path: *const c_char, output: *mut stat) -> c_int {
        write_status(AT_FDCWD, path, output, 0)
    }

    fn [__xstat, __xstat64](_version: c_int, path: *const c_char, output: *mut stat) -> c_int {
        stat(path, output)
    }

    fn [lstat, lstat64](path: *const c_char, output: *mut stat) -> c_int {
        write_status(AT_FDCWD, path, output, AT_SYMLINK_NOFOLLOW)
    }

    fn [__lxstat, __lxstat64](_version: c_int, path: *const c_char, output: *mut stat) -> c_int {
        lstat(path, output)
    }

    fn [fstat, fstat64](descriptor: RawFd, output: *mut stat) -> c_int {
        match descriptor {
            ..0 => convert_result(Err(Errno::BADF)),
            _ => write_status(descriptor, c"".as_ptr(), output, AT_EMPTY_PATH),
        }
    }

    fn [__fxstat, __fxstat64](_version: c_int, descriptor: RawFd, output: *mut stat) -> c_int {
        fstat(descriptor, output)
    }

    /// `std` uses it for all metadata.
    fn [statx](directory: RawFd, path: *const c_char, flags: c_int, mask: c_uint, output: *mut statx) -> c_int {
        let Some(result) = find_status(directory, path, flags) else {
            return syscall(SYS_statx, directory, path, flags, mask, output) as c_int;
        };
        convert_result(result.map(|status| {
            output.write(mem::zeroed());
            let output = &mut *output;
            output.stx_mask = STATX_TYPE | STATX_MODE | STATX_INO | STATX_SIZE;
            (output.stx_mode, output.stx_blksize) = (get_mode(status) as u16, BLOCK_BYTES);
            (output.stx_ino, output.stx_size) = (status.inode_number.into(), status.size);
            0
        }))
    }
}
