//! The requests of a backend that access no file. `requests/calls.rs` of `pagefork-volume` has the other side.

use pagefork_instance_memory::{Errno, Operation, Request};

use crate::{
    node::get_client,
    server::{DISK_FULL, IO_ERROR, raise_error},
};

const PERSIST_MESSAGE: &str = "cannot persist the files that the command has written";

pub fn call_node(operation: Operation, argument: u64) -> Result<(), Errno> {
    get_client().send_request(Request::new(operation, 0, argument)).map(drop)
}

/// Waits until the files are persisted. Returns false if full disks refuse that.
pub unsafe fn try_persist_files() -> bool {
    match call_node(Operation::PersistData, 0) {
        Ok(()) => true,
        Err(Errno::NOSPC) => false,
        _ => raise_error(IO_ERROR, PERSIST_MESSAGE),
    }
}

pub unsafe fn persist_files() {
    if !try_persist_files() {
        raise_error(DISK_FULL, format_args!("{PERSIST_MESSAGE}: the disks are full"));
    }
}
