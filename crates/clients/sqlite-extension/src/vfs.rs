//! The VFS. A name that is a URL is a branch, or one of its journals. The default VFS gets all others.
//!
//! A journal is an anonymous file, because it never outlives its transaction.

use std::{
    env,
    ffi::{CStr, c_char, c_int},
    fs,
    path::PathBuf,
    ptr,
    sync::OnceLock,
};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_vfs};
use tempfile::SpooledTempFile;

use crate::{
    branch_file::BranchFile,
    connection::Endpoint,
    error::{FileError, Result, report_error},
    host::{Host, get_host},
    io_methods::{FileContent, IS_SUPER_JOURNAL_REFUSED, OpenFile},
    local_file::{SyncHook, install_sync_hook},
    settings::configure_connection,
};

const MAX_JOURNAL_MEMORY_BYTES: usize = 4 << 20;

pub unsafe fn register_vfs(host: &Host) -> c_int {
    static RESULT_CODE: OnceLock<c_int> = OnceLock::new();
    // SAFETY: the registered VFS is never freed. The inherited methods of the default VFS, for
    // libraries, randomness, sleep and time, ignore their VFS argument.
    *RESULT_CODE.get_or_init(|| unsafe {
        let default_vfs = *host.default_vfs;
        let vfs = sqlite3_vfs {
            szOsFile: (get_hook_offset() + size_of::<SyncHook>()).max(size_of::<OpenFile>())
                as c_int,
            pNext: ptr::null_mut(),
            zName: c"pagefork".as_ptr(),
            xOpen: Some(open_file),
            xDelete: Some(delete_file),
            xAccess: Some(check_access),
            xFullPathname: Some(get_full_path),
            ..default_vfs
        };
        match (host.auto_extension)(configure_connection) {
            ffi::SQLITE_OK => (host.vfs_register)(Box::leak(Box::new(vfs)), 0),
            code => code,
        }
    })
}

/// A local file's [`SyncHook`] follows the state of the default VFS.
fn get_hook_offset() -> usize {
    // SAFETY: the default VFS lives as long as the process.
    (unsafe { (*get_host().default_vfs).szOsFile } as usize)
        .next_multiple_of(align_of::<SyncHook>())
}

/// Calls a method of the default VFS.
macro_rules! call_default_vfs {
    ($method:ident($($argument:expr),*)) => {{
        let vfs = get_host().default_vfs;
        (*vfs).$method.map_or(ffi::SQLITE_MISUSE, |method| method(vfs, $($argument),*))
    }};
}

/// `name` must be null or a C string.
unsafe fn get_url<'a>(name: *const c_char) -> Option<&'a str> {
    // SAFETY: by this function's contract.
    let name = unsafe { CStr::from_ptr(name.as_ref()?) }.to_str().ok()?;
    let (scheme, _) = name.split_once("://")?;
    scheme.bytes().all(|byte| byte.is_ascii_alphabetic()).then_some(name)
}

unsafe extern "C" fn open_file(
    _vfs: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut sqlite3_file,
    mut flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `file` has `szOsFile` bytes, and `name` and `output_flags` are null or valid.
    unsafe {
        let Some(url) = get_url(name) else {
            let code = call_default_vfs!(xOpen(name, file, flags, output_flags));
            if code == ffi::SQLITE_OK && flags & ffi::SQLITE_OPEN_MAIN_DB != 0 {
                install_sync_hook(file, file.byte_add(get_hook_offset()).cast());
            }
            return code;
        };
        (*file).pMethods = ptr::null();
        let content = if flags & ffi::SQLITE_OPEN_MAIN_DB != 0 {
            let branch = match open_branch(url, |key| get_host().get_uri_parameter(name, key)) {
                Ok(branch) => branch,
                Err(error) => {
                    return report_error(&error, error.get_result_code(ffi::SQLITE_CANTOPEN));
                }
            };
            if !branch.is_writable {
                flags &= !(ffi::SQLITE_OPEN_READWRITE | ffi::SQLITE_OPEN_CREATE);
                flags |= ffi::SQLITE_OPEN_READONLY;
            }
            FileContent::Branch(Box::new(branch))
        } else if flags & ffi::SQLITE_OPEN_SUPER_JOURNAL != 0 {
            IS_SUPER_JOURNAL_REFUSED.set(true);
            let message = "when the main database is a branch, a transaction can write to at most one \
                           attached database; use separate transactions";
            return report_error(
                &FileError::new("invalid_argument", message),
                ffi::SQLITE_CANTOPEN,
            );
        } else if flags & ffi::SQLITE_OPEN_WAL == 0 {
            FileContent::Journal(SpooledTempFile::new(MAX_JOURNAL_MEMORY_BYTES))
        } else {
            return ffi::SQLITE_CANTOPEN;
        };
        file.cast::<OpenFile>().write(OpenFile::new(content));
        if !output_flags.is_null() {
            *output_flags = flags;
        }
    }
    ffi::SQLITE_OK
}

fn open_branch(url: &str, get_parameter: impl Fn(&CStr) -> Option<String>) -> Result<BranchFile> {
    // These make SQLite skip the locks, which are what opens a snapshot.
    if get_parameter(c"immutable").or(get_parameter(c"nolock")).is_some() {
        let message = "the URI parameters immutable and nolock are not supported";
        return Err(FileError::new("invalid_argument", message));
    }
    let token = match (get_parameter(c"token"), get_parameter(c"token_file")) {
        (Some(token), _) => token,
        (None, Some(path)) => fs::read_to_string(&path).map_err(|cause| {
            FileError::new("invalid_argument", format!("cannot read token_file={path:?}: {cause}"))
        })?,
        (None, None) => env::var("PAGEFORK_TOKEN").unwrap_or_default(),
    };
    let ca_file = get_parameter(c"ca_file").map(PathBuf::from);
    BranchFile::open(Endpoint::new(url, &token, ca_file.as_deref())?)
}

unsafe extern "C" fn delete_file(
    _vfs: *mut sqlite3_vfs,
    name: *const c_char,
    sync: c_int,
) -> c_int {
    // SAFETY: SQLite passes a C string.
    unsafe {
        match get_url(name) {
            Some(_) => ffi::SQLITE_OK,
            None => call_default_vfs!(xDelete(name, sync)),
        }
    }
}

unsafe extern "C" fn check_access(
    _vfs: *mut sqlite3_vfs,
    name: *const c_char,
    flags: c_int,
    exists: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a C string and a valid pointer.
    unsafe {
        if get_url(name).is_none() {
            return call_default_vfs!(xAccess(name, flags, exists));
        }
        *exists = 0;
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_full_path(
    _vfs: *mut sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `name` is a C string, and `output` has `capacity` bytes.
    unsafe {
        match get_url(name) {
            Some(url) if url.len() >= capacity as usize => return ffi::SQLITE_CANTOPEN,
            Some(url) => output.copy_from_nonoverlapping(name, url.len() + 1),
            None => return call_default_vfs!(xFullPathname(name, capacity, output)),
        }
    }
    ffi::SQLITE_OK
}
