//! A loadable SQLite extension. Its VFS, `pagefork`, opens a branch's URL as a database file.
//!
//! Invariants:
//! - SQLite's shared lock is a snapshot, its reserved lock is the branch lock, and its commit is one
//!   commit of the branch.
//! - It calls SQLite only through the host's API table, and starts no thread.

mod block_cache;
mod branch_file;
mod busy_retry;
mod commit_order;
mod connection;
mod error;
mod host;
mod io_methods;
mod journal_guard;
mod local_file;
mod settings;
mod statement_hooks;
mod statement_text;
mod vfs;

use std::ffi::{c_char, c_int, c_void};

use rusqlite::ffi;

/// Registers the VFS for the rest of the process.
///
/// # Safety
///
/// `api` must be the host's `sqlite3_api_routines`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn sqlite3_pagefork_init(
    _database: *mut ffi::sqlite3,
    error_message: *mut *mut c_char,
    api: *const *const c_void,
) -> c_int {
    // SAFETY: by this function's contract.
    let Some(host) = (unsafe { host::initialize_host(api, &io_methods::METHODS, error_message) })
    else {
        return ffi::SQLITE_ERROR;
    };
    // SAFETY: `host` has the functions of the calling library.
    match unsafe { vfs::register_vfs(host) } {
        ffi::SQLITE_OK => ffi::SQLITE_OK_LOAD_PERMANENTLY,
        code => code,
    }
}
