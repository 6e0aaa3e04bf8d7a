//! `opendir` and its streams. A small directory is listed with one request.

use std::{mem, ptr};

use libc::*;
use pagefork_instance_memory::{Errno, decode_entry};

use super::{convert_pointer, convert_result, find_volume_path};
use crate::{
    bindings::{B_STARTUP, MyBackendType},
    node::get_client,
    system::find_original,
};

/// Set in the pointer to a [`Directory`]. The address of glibc's own stream is even.
const TAG_BIT: usize = 1;

struct Directory {
    path: Vec<u8>,
    /// The node's last reply, and how much of it has been returned.
    entries: Vec<u8>,
    offset: usize,
    next_position: Option<u64>,
    entry: dirent64,
}

/// A recovery lists every database four times, to find unlogged relations, and once to remove a relcache file. No
/// branch stores the latter, and one with this file has none of the former; see `unlogged_conversion.rs`.
unsafe fn is_futile_search(path: &[u8]) -> bool {
    path == b"base"
        && MyBackendType == B_STARTUP
        && access(c"pagefork.conversion".as_ptr(), F_OK) == 0
}

impl Directory {
    unsafe fn open_path(path: &[u8]) -> Result<*mut DIR, Errno> {
        let (entries, next_position) = match is_futile_search(path) {
            true => Default::default(),
            false => get_client().list_directory(path, 0)?,
        };
        let directory =
            Self { path: path.into(), entries, offset: 0, next_position, entry: mem::zeroed() };
        Ok(Box::into_raw(directory.into()).map_addr(|address| address | TAG_BIT).cast())
    }

    fn from_stream(stream: *mut DIR) -> Option<*mut Self> {
        (stream.addr() & TAG_BIT != 0).then(|| stream.map_addr(|address| address & !TAG_BIT).cast())
    }

    /// Returns null at the end.
    fn read_entry(&mut self) -> Result<*mut dirent64, Errno> {
        if self.offset == self.entries.len()
            && let Some(position) = self.next_position
        {
            (self.entries, self.next_position) =
                match get_client().list_directory(&self.path, position) {
                    // A removed directory has no further entries.
                    Err(Errno::NOENT) => Default::default(),
                    result => result?,
                };
            self.offset = 0;
        }
        let mut input = &self.entries[self.offset..];
        let Some((name, is_directory)) = decode_entry(&mut input) else {
            return Ok(ptr::null_mut());
        };
        self.offset = self.entries.len() - input.len();
        for (target, &byte) in self.entry.d_name.iter_mut().zip(name.iter().chain(&[0])) {
            *target = byte as c_char;
        }
        // Inode number 0 would mark a removed entry.
        (self.entry.d_ino, self.entry.d_reclen) = (1, size_of::<dirent64>() as u16);
        self.entry.d_type = if is_directory { DT_DIR } else { DT_REG };
        Ok(&raw mut self.entry)
    }
}

replace_functions! {
    fn [opendir](path: *const c_char) -> *mut DIR {
        match find_volume_path(path) {
            Some(path) => convert_pointer(Directory::open_path(path)),
            None => find_original!(c"opendir", unsafe extern "C" fn(*const c_char) -> *mut DIR)(path),
        }
    }

    fn [readdir, readdir64](stream: *mut DIR) -> *mut dirent64 {
        match Directory::from_stream(stream) {
            Some(directory) => convert_pointer((*directory).read_entry()),
            None => find_original!(c"readdir64", unsafe extern "C" fn(*mut DIR) -> *mut dirent64)(stream),
        }
    }

    fn [dirfd](stream: *mut DIR) -> c_int {
        match Directory::from_stream(stream) {
            Some(_) => convert_result(Err(Errno::NOTSUP)),
            None => find_original!(c"dirfd", unsafe extern "C" fn(*mut DIR) -> c_int)(stream),
        }
    }

    fn [closedir](stream: *mut DIR) -> c_int {
        let Some(directory) = Directory::from_stream(stream) else {
            return find_original!(c"closedir", unsafe extern "C" fn(*mut DIR) -> c_int)(stream);
        };
        drop(Box::from_raw(directory));
        0
    }
}
