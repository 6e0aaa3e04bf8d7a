//! The functions of the SQLite library that loaded the extension.

use std::{
    ffi::{CStr, CString, c_char, c_int, c_uint, c_void},
    mem::transmute_copy,
    ptr,
    sync::OnceLock,
};

use rusqlite::ffi::{self, sqlite3, sqlite3_file, sqlite3_stmt, sqlite3_vfs};

// Indexes in `sqlite3_api_routines`, which only ever grows.
const COMMIT_HOOK_INDEX: usize = 40;
const DATA_COUNT_INDEX: usize = 48;
const EXEC_INDEX: usize = 55;
const GET_AUTOCOMMIT_INDEX: usize = 60;
const INTERRUPT_INDEX: usize = 64;
const VERSION_NUMBER_INDEX: usize = 67;
const MPRINTF_INDEX: usize = 69;
const PROFILE_INDEX: usize = 74;
const PROGRESS_HANDLER_INDEX: usize = 75;
const RESET_INDEX: usize = 77;
const STEP_INDEX: usize = 94;
const FILE_CONTROL_INDEX: usize = 127;
const VFS_FIND_INDEX: usize = 141;
const VFS_REGISTER_INDEX: usize = 142;
const NEXT_STATEMENT_INDEX: usize = 152;
const STATEMENT_SQL_INDEX: usize = 153;
const LOG_INDEX: usize = 167;
const STATEMENT_STATUS_INDEX: usize = 170;
const FILE_NAME_INDEX: usize = 180;
const STATEMENT_BUSY_INDEX: usize = 184;
const URI_PARAMETER_INDEX: usize = 189;
const AUTO_EXTENSION_INDEX: usize = 192;
const TRACE_INDEX: usize = 214;
const TRANSACTION_STATE_INDEX: usize = 252;
const DATABASE_NAME_INDEX: usize = 264;
/// An earlier SQLite completes a `COMMIT` that `failed_release` interrupts.
const MIN_VERSION_NUMBER: c_int = 3_040_001;

type RowCallback = unsafe extern "C" fn(*mut c_void, c_int, *mut *mut c_char, *mut c_void) -> c_int;
type EntryPoint = unsafe extern "C" fn(*mut sqlite3, *mut c_void, *const c_void) -> c_int;
type CommitCallback = unsafe extern "C" fn(*mut c_void) -> c_int;
type ProgressCallback = unsafe extern "C" fn(*mut c_void) -> c_int;
type ProfileCallback = unsafe extern "C" fn(*mut c_void, *const c_char, u64);
type TraceCallback = unsafe extern "C" fn(c_uint, *mut c_void, *mut c_void, *const c_char) -> c_int;

static HOST: OnceLock<Host> = OnceLock::new();

pub struct Host {
    api: *const *const c_void,
    pub version_number: c_int,
    /// Opens everything that is not a branch.
    pub default_vfs: *mut sqlite3_vfs,
    /// Identifies the files that the extension's VFS has opened.
    branch_methods: &'static ffi::sqlite3_io_methods,
    pub vfs_register: unsafe extern "C" fn(*mut sqlite3_vfs, c_int) -> c_int,
    pub auto_extension: unsafe extern "C" fn(EntryPoint) -> c_int,
    pub next_statement: unsafe extern "C" fn(*mut sqlite3, *mut sqlite3_stmt) -> *mut sqlite3_stmt,
    pub get_data_count: unsafe extern "C" fn(*mut sqlite3_stmt) -> c_int,
    pub get_statement_status: unsafe extern "C" fn(*mut sqlite3_stmt, c_int, c_int) -> c_int,
    pub is_statement_busy: unsafe extern "C" fn(*mut sqlite3_stmt) -> c_int,
    pub step: unsafe extern "C" fn(*mut sqlite3_stmt) -> c_int,
    pub reset: unsafe extern "C" fn(*mut sqlite3_stmt) -> c_int,
    pub get_statement_sql: unsafe extern "C" fn(*mut sqlite3_stmt) -> *const c_char,
    pub get_autocommit: unsafe extern "C" fn(*mut sqlite3) -> c_int,
    pub interrupt: unsafe extern "C" fn(*mut sqlite3),
    exec: unsafe extern "C" fn(
        *mut sqlite3,
        *const c_char,
        RowCallback,
        *mut c_void,
        *mut c_void,
    ) -> c_int,
    file_control: unsafe extern "C" fn(*mut sqlite3, *const c_char, c_int, *mut c_void) -> c_int,
    pub commit_hook: unsafe extern "C" fn(*mut sqlite3, CommitCallback, *mut c_void) -> *mut c_void,
    /// Absent from a build with `SQLITE_OMIT_DEPRECATED`.
    pub profile:
        Option<unsafe extern "C" fn(*mut sqlite3, ProfileCallback, *mut c_void) -> *mut c_void>,
    /// Absent from a build with `SQLITE_OMIT_PROGRESS_CALLBACK`.
    pub progress_handler:
        Option<unsafe extern "C" fn(*mut sqlite3, c_int, ProgressCallback, *mut c_void)>,
    /// Absent from a build with `SQLITE_OMIT_TRACE`.
    pub trace:
        Option<unsafe extern "C" fn(*mut sqlite3, c_uint, TraceCallback, *mut c_void) -> c_int>,
    transaction_state: unsafe extern "C" fn(*mut sqlite3, *const c_char) -> c_int,
    database_name: unsafe extern "C" fn(*mut sqlite3, c_int) -> *const c_char,
    file_name: unsafe extern "C" fn(*mut sqlite3, *const c_char) -> *const c_char,
    mprintf: unsafe extern "C" fn(*const c_char, ...) -> *mut c_char,
    log: unsafe extern "C" fn(c_int, *const c_char, ...),
    uri_parameter: unsafe extern "C" fn(*const c_char, *const c_char) -> *const c_char,
}

// SAFETY: the functions and the default VFS are thread-safe, and live as long as the process.
unsafe impl Send for Host {}
// SAFETY: as for `Send`.
unsafe impl Sync for Host {}

/// Returns `None`, and sets `error_message`, if the calling library cannot use the extension.
pub unsafe fn initialize_host(
    api: *const *const c_void,
    branch_methods: &'static ffi::sqlite3_io_methods,
    error_message: *mut *mut c_char,
) -> Option<&'static Host> {
    // SAFETY: the caller passes the API table. The calling library frees the message, so it must allocate it.
    unsafe {
        let result = read_api_table(api, branch_methods);
        if let (Err(message), Some(output)) = (result, error_message.as_mut()) {
            let mprintf: unsafe extern "C" fn(*const c_char, ...) -> *mut c_char =
                transmute_copy(&*api.add(MPRINTF_INDEX));
            *output = mprintf(message.as_ptr());
        }
        result.ok()
    }
}

unsafe fn read_api_table(
    api: *const *const c_void,
    branch_methods: &'static ffi::sqlite3_io_methods,
) -> Result<&'static Host, &'static CStr> {
    // SAFETY: the caller passes the API table, which has this entry in every version.
    let version_number = unsafe {
        transmute_copy::<_, unsafe extern "C" fn() -> c_int>(&*api.add(VERSION_NUMBER_INDEX))()
    };
    if version_number < MIN_VERSION_NUMBER {
        return Err(c"the extension needs SQLite 3.40.1 or later; put the release archive's lib directory, which has libsqlite3.so.0, in LD_LIBRARY_PATH");
    }
    // SAFETY: the table of this version has these entries, with these types.
    let host = HOST.get_or_init(|| unsafe {
        let vfs_find: unsafe extern "C" fn(*const c_char) -> *mut sqlite3_vfs =
            transmute_copy(&*api.add(VFS_FIND_INDEX));
        Host {
            api,
            version_number,
            branch_methods,
            auto_extension: transmute_copy(&*api.add(AUTO_EXTENSION_INDEX)),
            next_statement: transmute_copy(&*api.add(NEXT_STATEMENT_INDEX)),
            get_data_count: transmute_copy(&*api.add(DATA_COUNT_INDEX)),
            get_statement_status: transmute_copy(&*api.add(STATEMENT_STATUS_INDEX)),
            is_statement_busy: transmute_copy(&*api.add(STATEMENT_BUSY_INDEX)),
            step: transmute_copy(&*api.add(STEP_INDEX)),
            reset: transmute_copy(&*api.add(RESET_INDEX)),
            get_statement_sql: transmute_copy(&*api.add(STATEMENT_SQL_INDEX)),
            get_autocommit: transmute_copy(&*api.add(GET_AUTOCOMMIT_INDEX)),
            interrupt: transmute_copy(&*api.add(INTERRUPT_INDEX)),
            exec: transmute_copy(&*api.add(EXEC_INDEX)),
            file_control: transmute_copy(&*api.add(FILE_CONTROL_INDEX)),
            commit_hook: transmute_copy(&*api.add(COMMIT_HOOK_INDEX)),
            profile: transmute_copy(&*api.add(PROFILE_INDEX)),
            progress_handler: transmute_copy(&*api.add(PROGRESS_HANDLER_INDEX)),
            trace: transmute_copy(&*api.add(TRACE_INDEX)),
            transaction_state: transmute_copy(&*api.add(TRANSACTION_STATE_INDEX)),
            database_name: transmute_copy(&*api.add(DATABASE_NAME_INDEX)),
            default_vfs: vfs_find(ptr::null()),
            vfs_register: transmute_copy(&*api.add(VFS_REGISTER_INDEX)),
            file_name: transmute_copy(&*api.add(FILE_NAME_INDEX)),
            mprintf: transmute_copy(&*api.add(MPRINTF_INDEX)),
            log: transmute_copy(&*api.add(LOG_INDEX)),
            uri_parameter: transmute_copy(&*api.add(URI_PARAMETER_INDEX)),
        }
    });
    let message =
        c"another SQLite library of this process has loaded the extension; load a copy of its file";
    (host.api == api).then_some(host).ok_or(message)
}

pub fn get_host() -> &'static Host {
    HOST.get().expect("SQLite calls the VFS only after the entry point")
}

/// `file` must be null or a file of any VFS.
pub unsafe fn has_branch_methods(file: *const sqlite3_file) -> bool {
    // SAFETY: by this function's contract.
    unsafe { file.as_ref() }.is_some_and(|file| ptr::eq(file.pMethods, get_host().branch_methods))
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

    /// Runs `sql` on the open connection `database`. Returns the first value of its last row, or `None`
    /// if it fails.
    pub unsafe fn query_text(&self, database: *mut sqlite3, sql: &str) -> Option<String> {
        unsafe extern "C" fn copy_value(
            output: *mut c_void,
            _column_count: c_int,
            values: *mut *mut c_char,
            _names: *mut c_void,
        ) -> c_int {
            // SAFETY: `output` is the string below. A row has a value, which is null or a C string.
            unsafe { *output.cast::<String>() = copy_text(*values).unwrap_or_default() };
            ffi::SQLITE_OK
        }
        let (sql, mut text) = (convert_text(sql), String::new());
        // SAFETY: by this function's contract.
        let code = unsafe {
            (self.exec)(database, sql.as_ptr(), copy_value, (&raw mut text).cast(), ptr::null_mut())
        };
        (code == ffi::SQLITE_OK).then_some(text)
    }

    /// `database` must be open, and keep its statements while the result is used.
    pub unsafe fn list_statements(
        &self,
        database: *mut sqlite3,
    ) -> impl Iterator<Item = *mut sqlite3_stmt> {
        let get_next = move |statement: &_| {
            // SAFETY: by this function's contract.
            Some(unsafe { (self.next_statement)(database, *statement) }).filter(|it| !it.is_null())
        };
        std::iter::successors(get_next(&ptr::null_mut()), get_next)
    }

    /// Returns the statements that have started and not ended. `database` must be open.
    pub unsafe fn list_active_statements(&self, database: *mut sqlite3) -> Vec<*mut sqlite3_stmt> {
        // SAFETY: by this function's contract.
        unsafe {
            let statements = self.list_statements(database);
            statements.filter(|statement| (self.is_statement_busy)(*statement) != 0).collect()
        }
    }

    /// `database` must be open.
    pub unsafe fn list_database_names(&self, database: *mut sqlite3) -> Vec<String> {
        // SAFETY: by this function's contract. The result is null or a C string.
        (0..)
            .map_while(|index| unsafe { copy_text((self.database_name)(database, index)) })
            .collect()
    }

    /// `database` must be open. Without `name`, any of its files counts.
    pub unsafe fn is_writing(&self, database: *mut sqlite3, name: Option<&str>) -> bool {
        let name = name.map(convert_text);
        let name = name.as_deref().map_or(ptr::null(), CStr::as_ptr);
        // SAFETY: by this function's contract.
        unsafe { (self.transaction_state)(database, name) == ffi::SQLITE_TXN_WRITE }
    }

    /// `database` must be open. A temporary or in-memory database has no file name.
    pub unsafe fn is_persistent(&self, database: *mut sqlite3, name: &str) -> bool {
        // SAFETY: by this function's contract. The result is null or a C string.
        unsafe { copy_text((self.file_name)(database, convert_text(name).as_ptr())) }
            .is_some_and(|file_name| !file_name.is_empty())
    }

    /// `database` must be open.
    pub unsafe fn get_file(&self, database: *mut sqlite3, name: &str) -> *mut sqlite3_file {
        // SAFETY: by this function's contract.
        unsafe { self.get_file_pointer(database, name, ffi::SQLITE_FCNTL_FILE_POINTER) }
    }

    /// `database` must be open, and `operation` must return a file.
    pub unsafe fn get_file_pointer(
        &self,
        database: *mut sqlite3,
        name: &str,
        operation: c_int,
    ) -> *mut sqlite3_file {
        let mut file: *mut sqlite3_file = ptr::null_mut();
        let output = (&raw mut file).cast();
        // SAFETY: by this function's contract.
        unsafe { (self.file_control)(database, convert_text(name).as_ptr(), operation, output) };
        file
    }

    /// `file_name` must be what SQLite passed to `xOpen` for a main database.
    pub unsafe fn get_uri_parameter(
        &self,
        file_name: *const c_char,
        name: &CStr,
    ) -> Option<String> {
        // SAFETY: by this function's contract. The result is null or a C string.
        unsafe { copy_text((self.uri_parameter)(file_name, name.as_ptr())) }
    }
}

/// `text` must be null or a C string.
pub unsafe fn copy_text(text: *const c_char) -> Option<String> {
    // SAFETY: by this function's contract.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_string_lossy().into_owned())
}

fn convert_text(text: &str) -> CString {
    CString::new(text.replace('\0', " ")).expect("it has no NUL")
}
