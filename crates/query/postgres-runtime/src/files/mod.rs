//! Replaces libc's file functions, so that each operation on the data directory becomes a request to the node.
//!
//! Invariant: a function that is not replaced fails for these files. To the kernel, the data directory is empty
//! and read-only, and the descriptor of such a file is invalid.
//!
//! For any other file, a replacement makes the system call itself and changes no state, because signal handlers
//! and the threads of extensions use it too.

/// Defines a function under each of its names. A server that was built with `_FILE_OFFSET_BITS=64`, as by Meson,
/// calls those that end in 64, and so does `std`.
macro_rules! replace_functions {
    ($($(#[doc = $text:literal])* fn [$($name:ident),+] $parameters:tt -> $output:ty $body:block)*) => {
        $($(
            #[unsafe(no_mangle)]
            unsafe extern "C" fn $name $parameters -> $output $body
        )+)*
    };
}

mod descriptor_calls;
mod directory_streams;
mod file_streams;
mod open_files;
mod path_calls;
mod read_ahead;
mod replication_slots;
mod status_calls;

use std::ffi::{CStr, c_char};

use pagefork_instance_memory::Errno;

pub use self::open_files::{READ_CALLBACK, close_all_files};
use crate::{global::Global, node, system::fail_with_errno};

pub const DATA_DIRECTORY: &CStr = c"/data";
/// The lock file protects nothing in a sandbox, so it does not need the page file system.
pub const LOCK_FILE_PATH: &CStr = c"/tmp/postmaster.pid";

static IS_IN_DATA_DIRECTORY: Global<bool> = Global::new(false);

/// Returns the path within the data directory, or `None` if the kernel has the file.
unsafe fn find_volume_path<'a>(path: *const c_char) -> Option<&'a [u8]> {
    if path.is_null() || !node::is_connected() {
        return None;
    }
    match CStr::from_ptr(path).to_bytes() {
        [] => None,
        path @ [b'/', ..] => path
            .strip_prefix(DATA_DIRECTORY.to_bytes())
            .filter(|suffix| matches!(suffix, [] | [b'/', ..])),
        path => IS_IN_DATA_DIRECTORY.get().then_some(path),
    }
}

/// Returns the value, or sets `errno` and returns -1.
unsafe fn convert_result<T: From<i8>>(result: Result<T, Errno>) -> T {
    result.unwrap_or_else(|errno| T::from(fail_with_errno(errno.raw_os_error()) as i8))
}

/// Returns the pointer, or sets `errno` and returns null.
unsafe fn convert_pointer<T>(result: Result<*mut T, Errno>) -> *mut T {
    result.inspect_err(|errno| _ = fail_with_errno(errno.raw_os_error())).unwrap_or_default()
}
