//! The functions of the SQLite library that loaded the extension.

use std::{
    ffi::{CStr, CString, c_char, c_int, c_void},
    mem::transmute_copy,
    ptr,
    sync::OnceLock,
};

use rusqlite::ffi::sqlite3_vfs;

// Indexes in `sqlite3_api_routines`, which only ever grows. The last is from SQLite 3.8.7.
const MPRINTF_INDEX: usize = 69;
const VFS_FIND_INDEX: usize = 141;
const VFS_REGISTER_INDEX: usize = 142;
const LOG_INDEX: usize = 167;
const URI_PARAMETER_INDEX: usize = 189;

static HOST: OnceLock<Host> = OnceLock::new();

pub struct Host {
    /// Opens everything that is not a branch.
    pub default_vfs: *mut sqlite3_vfs,
    pub vfs_register: unsafe extern "C" fn(*mut sqlite3_vfs, c_int) -> c_int,
    mprintf: unsafe extern "C" fn(*const c_char, ...) -> *mut c_char,
    log: unsafe extern "C" fn(c_int, *const c_char, ...),
    uri_parameter: unsafe extern "C" fn(*const c_char, *const c_char) -> *const c_char,
}

// SAFETY: the functions and the default VFS are thread-safe, and live as long as the process.
unsafe impl Send for Host {}
// SAFETY: as for `Send`.
unsafe impl Sync for Host {}

/// Returns the host that loaded the extension first.
pub unsafe fn initialize_host(api: *const *const c_void) -> &'static Host {
    // SAFETY: the caller passes the API table, whose entries have these types.
    HOST.get_or_init(|| unsafe {
        let vfs_find: unsafe extern "C" fn(*const c_char) -> *mut sqlite3_vfs =
            transmute_copy(&*api.add(VFS_FIND_INDEX));
        Host {
            default_vfs: vfs_find(ptr::null()),
            vfs_register: transmute_copy(&*api.add(VFS_REGISTER_INDEX)),
            mprintf: transmute_copy(&*api.add(MPRINTF_INDEX)),
            log: transmute_copy(&*api.add(LOG_INDEX)),
            uri_parameter: transmute_copy(&*api.add(URI_PARAMETER_INDEX)),
        }
    })
}

pub fn get_host() -> &'static Host {
    HOST.get().expect("SQLite calls the VFS only after the entry point")
}

impl Host {
    /// Returns a copy of `text` that SQLite frees.
    pub fn allocate_text(&self, text: &str) -> *mut c_char {
        // SAFETY: the argument is a C string.
        unsafe { (self.mprintf)(c"%s".as_ptr(), convert_text(text).as_ptr()) }
    }

    pub fn log_message(&self, result_code: c_int, message: &str) {
        // SAFETY: the argument is a C string.
        unsafe { (self.log)(result_code, c"%s".as_ptr(), convert_text(message).as_ptr()) }
    }

    /// `file_name` must be what SQLite passed to `xOpen` for a main database.
    pub unsafe fn get_uri_parameter(
        &self,
        file_name: *const c_char,
        name: &CStr,
    ) -> Option<String> {
        // SAFETY: by this function's contract. The result is null or a C string.
        unsafe {
            let value = (self.uri_parameter)(file_name, name.as_ptr());
            (!value.is_null()).then(|| CStr::from_ptr(value).to_string_lossy().into_owned())
        }
    }
}

fn convert_text(text: &str) -> CString {
    CString::new(text.replace('\0', " ")).expect("it has no NUL")
}
