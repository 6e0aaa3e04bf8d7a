//! Lets a statement yield whenever it fetches a page from SQLite's cache.
//!
//! A tenant can store any bytes, by an import or through the extension. In a B-tree whose pages share
//! their children, `count(*)` visits a few cached pages for years, and neither reads, allocates nor
//! calls the progress handler.

use std::{
    ffi::{c_int, c_uint},
    mem, ptr,
    sync::OnceLock,
};

use rusqlite::ffi::{self, sqlite3_pcache, sqlite3_pcache_page};

use crate::coroutine;

type FetchPage =
    unsafe extern "C" fn(*mut sqlite3_pcache, c_uint, c_int) -> *mut sqlite3_pcache_page;

static DEFAULT_FETCH_PAGE: OnceLock<FetchPage> = OnceLock::new();

/// # Safety
///
/// SQLite must not be initialized yet.
pub(crate) unsafe fn install_page_cache_hook() {
    // SAFETY: by this function's contract. SQLite fills the methods, and then copies them.
    unsafe {
        let mut methods: ffi::sqlite3_pcache_methods2 = mem::zeroed();
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETPCACHE2, &raw mut methods);
        DEFAULT_FETCH_PAGE.get_or_init(|| methods.xFetch.expect("SQLite has a default page cache"));
        methods.xFetch = Some(fetch_page);
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_PCACHE2, &raw const methods);
    }
}

unsafe extern "C" fn fetch_page(
    cache: *mut sqlite3_pcache,
    key: c_uint,
    create_flag: c_int,
) -> *mut sqlite3_pcache_page {
    // For a mere lookup, null would mean that the page is not cached.
    if create_flag != 0 && coroutine::yield_before_page_fetch().is_err() {
        return ptr::null_mut();
    }
    let fetch_page = DEFAULT_FETCH_PAGE.get().expect("it is set before the hook is installed");
    // SAFETY: the arguments are SQLite's own.
    unsafe { fetch_page(cache, key, create_flag) }
}
