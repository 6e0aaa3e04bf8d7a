//! Keeps a local WAL file from committing before an attached branch can refuse their transaction.
//!
//! A cache spill takes the branch's exclusive lock early. SQLite then calls no method of the branch before the first
//! phase of each earlier database, which in WAL mode is that database's commit. Its WAL therefore refuses writes.
//! A WAL that is not open yet has no methods to replace, so a commit hook refuses the transaction instead.

use std::{
    cell::RefCell,
    ffi::{c_int, c_void},
    ptr,
    sync::{Arc, Weak},
};

use pagefork_sqlite_format::header::{HEADER_BYTES, SqliteHeader};
use rusqlite::ffi::{self, sqlite3, sqlite3_file, sqlite3_io_methods};

use crate::{
    commit_order::create_atomicity_error,
    error::report_error,
    host::{get_host, has_branch_methods},
};

/// The open journals of the earlier local databases refuse writes until this is dropped.
pub struct JournalGuard {
    token: Arc<()>,
    /// Whether one of those databases is in WAL mode, and SQLite has yet to open its WAL.
    pub has_unopened_wal: bool,
}

/// Replaces the methods of a journal until it is closed.
#[repr(C)]
struct WriteHook {
    methods: sqlite3_io_methods,
    original_methods: *const sqlite3_io_methods,
    /// The last guard, and the name of the journal's database on its connection.
    owner: RefCell<(Weak<()>, String)>,
}

impl JournalGuard {
    /// `branch` must be a database of the open connection `database`, which writes to no other persistent one.
    pub unsafe fn install(database: *mut sqlite3, branch: *mut sqlite3_file) -> Self {
        let host = get_host();
        let mut guard = Self { token: Arc::default(), has_unopened_wal: false };
        // SAFETY: by this function's contract. A journal with methods is open.
        unsafe {
            let names = host.list_database_names(database).into_iter();
            for name in names.take_while(|name| host.get_file(database, name) != branch) {
                let file =
                    host.get_file_pointer(database, &name, ffi::SQLITE_FCNTL_JOURNAL_POINTER);
                let database_file = host.get_file(database, &name);
                if !host.is_persistent(database, &name) || has_branch_methods(database_file) {
                    continue;
                }
                if file.as_ref().is_some_and(|file| !file.pMethods.is_null()) {
                    *(*install_hook(file)).owner.borrow_mut() =
                        (Arc::downgrade(&guard.token), name);
                } else {
                    guard.has_unopened_wal |= has_wal_header(database_file);
                }
            }
        }
        guard
    }
}

/// Needs no lock, like SQLite's own first read of the header. `file` must be null or a database file.
unsafe fn has_wal_header(file: *mut sqlite3_file) -> bool {
    let mut bytes = [0; HEADER_BYTES];
    // SAFETY: by this function's contract. A file with methods is open.
    unsafe {
        let read = file.as_ref().and_then(|file| file.pMethods.as_ref()?.xRead);
        read.map(|read| read(file, bytes.as_mut_ptr().cast(), HEADER_BYTES as c_int, 0));
    }
    SqliteHeader::parse(&bytes).is_ok_and(|header| header.is_wal_mode())
}

/// `file` must be open.
unsafe fn install_hook(file: *mut sqlite3_file) -> *const WriteHook {
    static CLOSE_METHOD: unsafe extern "C" fn(*mut sqlite3_file) -> c_int = close_file;
    // SAFETY: by this function's contract. Only the methods in a `WriteHook` have `CLOSE_METHOD`.
    unsafe {
        let original_methods = (*file).pMethods;
        if !(*original_methods).xClose.is_some_and(|it| ptr::fn_addr_eq(it, CLOSE_METHOD)) {
            let (close, write) = (Some(CLOSE_METHOD), Some(write_file as _));
            let methods = sqlite3_io_methods { xClose: close, xWrite: write, ..*original_methods };
            let hook = WriteHook { methods, original_methods, owner: RefCell::default() };
            (*file).pMethods = Box::into_raw(Box::new(hook)).cast();
        }
        (*file).pMethods.cast()
    }
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    // SAFETY: only the methods in a `WriteHook` have this function, and SQLite closes an open file once.
    unsafe {
        let hook = Box::from_raw((*file).pMethods.cast::<WriteHook>().cast_mut());
        (*file).pMethods = hook.original_methods;
        (*hook.original_methods).xClose.map_or(ffi::SQLITE_OK, |close| close(file))
    }
}

unsafe extern "C" fn write_file(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: only the methods in a `WriteHook` have this function.
    unsafe {
        let hook = &*(*file).pMethods.cast::<WriteHook>();
        if let (guard, name) = &*hook.owner.borrow()
            && guard.strong_count() > 0
        {
            return report_error(&create_atomicity_error(name), ffi::SQLITE_IOERR_WRITE);
        }
        let write = (*hook.original_methods).xWrite;
        write.map_or(ffi::SQLITE_MISUSE, |write| write(file, bytes, length, offset))
    }
}
