//! Calls from a backend to its query node. A call is the lookup of a name in the data directory, and
//! its result is the lookup's errno. `fuse/target.rs` of `pagefork-volume` has the other side.

use std::{ffi::c_int, fmt::Display, process};

use crate::server::{DISK_FULL, IO_ERROR, raise_error};

/// The kernel would cache ENOENT.
pub const CALL_SUCCEEDED: c_int = libc::EEXIST;
const PERSIST_MESSAGE: &str = "cannot persist the files that the command has written";

pub unsafe fn call_node(method: impl Display) -> c_int {
    // The kernel serializes the lookups of one name.
    let name = format!("pagefork.call.{method}.{}\0", process::id());
    libc::access(name.as_ptr().cast(), libc::F_OK);
    *libc::__errno_location()
}

/// Waits until the files are persisted. Returns false if full disks refuse that.
pub unsafe fn try_persist_files() -> bool {
    match call_node("persist_data") {
        CALL_SUCCEEDED => true,
        libc::ENOSPC => false,
        _ => raise_error(IO_ERROR, PERSIST_MESSAGE),
    }
}

pub unsafe fn persist_files() {
    if !try_persist_files() {
        raise_error(DISK_FULL, format_args!("{PERSIST_MESSAGE}: the disks are full"));
    }
}
