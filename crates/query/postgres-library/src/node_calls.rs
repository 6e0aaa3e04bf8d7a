//! Calls from a backend to its query node. A call is the lookup of a name in the data directory, and
//! its result is the lookup's errno. `fuse/target.rs` of `pagefork-volume` has the other side.

use std::{ffi::c_int, fmt::Display, process};

use crate::{
    libc,
    server::{DISK_FULL, IO_ERROR, raise_error},
};

/// The kernel would cache ENOENT.
pub const CALL_SUCCEEDED: c_int = libc::EEXIST;

pub unsafe fn call_node(method: impl Display) -> c_int {
    // The kernel serializes the lookups of one name.
    let name = format!("pagefork.call.{method}.{}\0", process::id());
    libc::access(name.as_ptr().cast(), libc::F_OK);
    *libc::__errno_location()
}

/// Waits until the files are persisted, or raises an error.
pub unsafe fn persist_files() {
    let message = "cannot persist the files that the command has written";
    match call_node("persist_data") {
        CALL_SUCCEEDED => {}
        libc::ENOSPC => raise_error(DISK_FULL, format_args!("{message}: the disks are full")),
        _ => raise_error(IO_ERROR, message),
    }
}
