//! The VFS. It opens the connection's database and anonymous temporary files, and never a path.
//!
//! No journal outlives its transaction, so none is ever hot and nothing needs to be synced. The file
//! has no shared-memory methods, so SQLite cannot switch to WAL mode.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    ptr, slice,
    sync::LazyLock,
};

use pagefork_sqlite_format::header::{CACHE_CHECK_READ, INVALID_HEADER_BYTE};
use pagefork_types::{Result, ensure};
use rusqlite::ffi::{self, sqlite3_file, sqlite3_vfs};

use crate::{
    SqlError, SqlResult,
    allocator::MEMORY_METHODS,
    compile_options::check_compile_options,
    context::{Context, get_active_context},
    coroutine,
    counters::locate_counter_fields,
    database_file::DatabaseFile,
    erasure::erase_free_space,
    functions::provide_math_functions,
    journal_file::JournalFile,
    page_cache_hook::install_page_cache_hook,
    schema_edits::SchemaPages,
    temporary_file::TemporaryFile,
};

pub(crate) const VFS_NAME: &CStr = c"pagefork";
pub(crate) const DATABASE_NAME: &CStr = c"main.db";

/// Installs the allocator and the VFS, once per process.
pub(crate) fn initialize_sqlite() -> Result<()> {
    static RESULT: LazyLock<Result<()>> = LazyLock::new(|| {
        check_compile_options(|option| {
            // SAFETY: the option is a C string. The call does not initialize SQLite.
            unsafe { ffi::sqlite3_compileoption_used(option.as_ptr()) != 0 }
        })?;
        // SAFETY: SQLite copies the memory methods, and the registered VFS is never freed. The
        // default VFS's clock, sleep and randomness methods ignore their VFS argument.
        unsafe {
            let code = ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &MEMORY_METHODS);
            ensure!(
                code == ffi::SQLITE_OK,
                Internal,
                "SQLite was initialized before the first SqliteEngine was created"
            );
            // Memory statistics hold a process-wide mutex during every allocation.
            let code = ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int);
            ensure!(code == ffi::SQLITE_OK, Internal, "SQLITE_CONFIG_MEMSTATUS returned {code}");
            // A connection's arena replaces lookaside memory and preallocated pages.
            ffi::sqlite3_config(ffi::SQLITE_CONFIG_LOOKASIDE, 0 as c_int, 0 as c_int);
            let no_buffer = ptr::null_mut::<c_void>();
            ffi::sqlite3_config(ffi::SQLITE_CONFIG_PAGECACHE, no_buffer, 0 as c_int, 0 as c_int);
            install_page_cache_hook();
            provide_math_functions();
            let vfs = sqlite3_vfs {
                iVersion: 2,
                szOsFile: size_of::<OpenFile>() as c_int,
                pNext: ptr::null_mut(),
                zName: VFS_NAME.as_ptr(),
                xOpen: Some(open_file),
                xDelete: Some(delete_file),
                xAccess: Some(check_access),
                xFullPathname: Some(get_full_path),
                xDlOpen: None,
                ..*ffi::sqlite3_vfs_find(ptr::null())
            };
            let code = ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
            ensure!(code == ffi::SQLITE_OK, Internal, "sqlite3_vfs_register returned {code}");
        }
        locate_counter_fields()
    });
    RESULT.clone()
}

#[repr(C)]
struct OpenFile {
    base: sqlite3_file,
    context: *const Context,
    content: FileContent,
}

enum FileContent {
    /// The context has its state.
    Database,
    Journal(JournalFile),
    Temporary(TemporaryFile),
}

impl FileContent {
    fn is_database(&self) -> bool {
        matches!(self, Self::Database)
    }

    fn get_size_bytes(&self, database: &mut DatabaseFile) -> SqlResult<u64> {
        Ok(match self {
            Self::Database => database.get_transaction()?.get_size_bytes(),
            Self::Journal(file) => file.get_size_bytes(),
            Self::Temporary(file) => file.get_size_bytes(),
        })
    }
}

static FILE_METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    xSync: Some(sync_file),
    xFileSize: Some(get_file_size),
    xLock: Some(lock_file),
    xUnlock: Some(unlock_file),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(control_file),
    xSectorSize: None,
    xDeviceCharacteristics: Some(get_device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

unsafe extern "C" fn open_file(
    _vfs: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `file` has `szOsFile` bytes, and `name` and `output_flags` are null or valid.
    unsafe {
        (*file).pMethods = ptr::null();
        let Some((context, _)) = get_active_context() else {
            return ffi::SQLITE_CANTOPEN;
        };
        let create_file = || TemporaryFile::new(context.scratch_space.clone(), context.tenant_id);
        // The journal of a temporary database has no name.
        let content = if name.is_null() {
            FileContent::Temporary(create_file())
        } else if flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0 {
            FileContent::Journal(JournalFile::new(create_file()))
        } else if CStr::from_ptr(name) == DATABASE_NAME {
            FileContent::Database
        } else {
            return ffi::SQLITE_CANTOPEN;
        };
        let base = sqlite3_file { pMethods: &FILE_METHODS };
        file.cast::<OpenFile>().write(OpenFile { base, context, content });
        context.open_files.borrow_mut().push(file);
        if !output_flags.is_null() {
            *output_flags = flags;
        }
    }
    ffi::SQLITE_OK
}

extern "C" fn delete_file(_vfs: *mut sqlite3_vfs, _name: *const c_char, _sync: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_access(
    _vfs: *mut sqlite3_vfs,
    _name: *const c_char,
    _flags: c_int,
    exists: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a valid pointer.
    unsafe { *exists = 0 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_full_path(
    _vfs: *mut sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `name` is a C string, and `output` has `capacity` bytes.
    unsafe { ffi::sqlite3_snprintf(capacity, output, c"%s".as_ptr(), name) };
    ffi::SQLITE_OK
}

pub(crate) unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    // SAFETY: `open_file` initialized the file, and SQLite closes it once.
    unsafe {
        let context = &*(*file.cast::<OpenFile>()).context;
        context.open_files.borrow_mut().retain(|open_file| *open_file != file);
        file.cast::<OpenFile>().drop_in_place();
    }
    ffi::SQLITE_OK
}

/// Runs a file method. Records its error for the session, and returns `error_code` to SQLite.
unsafe fn run_method(
    file: *mut sqlite3_file,
    error_code: c_int,
    method: impl FnOnce(&Context, &mut FileContent) -> SqlResult<c_int>,
) -> c_int {
    // SAFETY: `open_file` initialized the file, and a context outlives its connection's files.
    let (context, content) = unsafe {
        let file = &mut *file.cast::<OpenFile>();
        (&*file.context, &mut file.content)
    };
    method(context, content).unwrap_or_else(|error| {
        context.record_error(error);
        error_code
    })
}

unsafe extern "C" fn read_file(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: `buffer` has `length` bytes, which are only written.
    let buffer = unsafe { slice::from_raw_parts_mut(buffer.cast::<u8>(), length as usize) };
    let offset = offset as u64;
    let read = |context: &Context, content: &mut FileContent| {
        // Some opcodes read a whole table without calling the progress handler.
        coroutine::yield_if_due()?;
        let mut database = context.file.borrow_mut();
        if content.is_database() && (offset, buffer.len()) == CACHE_CHECK_READ {
            match database.update_pager_position()? {
                true => buffer.fill(INVALID_HEADER_BYTE),
                false => buffer.copy_from_slice(&database.pager_version),
            }
            return Ok(ffi::SQLITE_OK);
        }
        let size_bytes = content.get_size_bytes(&mut database)?;
        let available_bytes = size_bytes.saturating_sub(offset).min(buffer.len() as u64);
        let (available, missing) = buffer.split_at_mut(available_bytes as usize);
        match content {
            FileContent::Temporary(file) => file.read_at(available, offset.min(size_bytes))?,
            FileContent::Journal(file) => {
                file.read_at(&mut database, available, offset.min(size_bytes))?
            }
            FileContent::Database => {
                database.get_transaction()?.read_at(available, offset)?;
                database.update_pager_version(available, offset);
            }
        }
        missing.fill(0);
        Ok(if missing.is_empty() { ffi::SQLITE_OK } else { ffi::SQLITE_IOERR_SHORT_READ })
    };
    // SAFETY: SQLite passes an open file.
    unsafe { run_method(file, ffi::SQLITE_IOERR_READ, read) }
}

unsafe extern "C" fn write_file(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes an open file and `length` bytes.
    unsafe {
        let bytes = slice::from_raw_parts(bytes.cast::<u8>(), length as usize);
        run_method(file, ffi::SQLITE_IOERR_WRITE, |context, content| {
            coroutine::yield_if_due()?;
            match content {
                FileContent::Temporary(file) => file.write_at(bytes, offset as u64)?,
                FileContent::Journal(file) => {
                    file.write_at(&mut context.file.borrow_mut(), bytes, offset as u64)?
                }
                FileContent::Database => {
                    let mut database = context.file.borrow_mut();
                    database.get_transaction()?.write_at(bytes, offset as u64)?;
                    database.update_pager_version(bytes, offset as u64);
                }
            }
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, size: i64) -> c_int {
    // SAFETY: SQLite passes an open file.
    unsafe {
        run_method(file, ffi::SQLITE_IOERR_TRUNCATE, |context, content| {
            match content {
                FileContent::Temporary(file) => file.truncate(size as u64)?,
                FileContent::Journal(file) => file.truncate(size as u64)?,
                FileContent::Database => {
                    context.file.borrow_mut().get_transaction()?.truncate(size as u64)?
                }
            }
            Ok(ffi::SQLITE_OK)
        })
    }
}

extern "C" fn sync_file(_file: *mut sqlite3_file, _flags: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_file_size(file: *mut sqlite3_file, size: *mut i64) -> c_int {
    // SAFETY: SQLite passes an open file and a valid pointer.
    unsafe {
        run_method(file, ffi::SQLITE_IOERR_FSTAT, |context, content| {
            *size = content.get_size_bytes(&mut context.file.borrow_mut())? as i64;
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn lock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: SQLite passes an open file. `SQLITE_BUSY` fails the statement and keeps its
    // transaction open, whatever error the session then reports.
    unsafe {
        run_method(file, ffi::SQLITE_BUSY, |context, content| {
            if content.is_database() && level >= ffi::SQLITE_LOCK_RESERVED {
                context.file.borrow_mut().get_transaction()?.begin_write()?;
            }
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn unlock_file(file: *mut sqlite3_file, _level: c_int) -> c_int {
    // SAFETY: SQLite passes an open file.
    unsafe {
        run_method(file, ffi::SQLITE_IOERR_UNLOCK, |context, content| {
            if content.is_database()
                && let Some(transaction) = &mut context.file.borrow_mut().transaction
                // The writes of a file session's transaction are not this connection's.
                && transaction.is_writer
            {
                transaction.discard_writes();
            }
            Ok(ffi::SQLITE_OK)
        })
    }
}

unsafe extern "C" fn check_reserved_lock(_file: *mut sqlite3_file, is_held: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a valid pointer.
    unsafe { *is_held = 0 };
    ffi::SQLITE_OK
}

/// Commits at `SQLITE_FCNTL_COMMIT_PHASETWO`. It is the only call that follows every write and
/// truncation of a commit, and that a rollback never makes.
unsafe extern "C" fn control_file(
    file: *mut sqlite3_file,
    operation: c_int,
    _argument: *mut c_void,
) -> c_int {
    let control = |context: &Context, content: &mut FileContent| {
        if operation != ffi::SQLITE_FCNTL_COMMIT_PHASETWO || !content.is_database() {
            return Ok(ffi::SQLITE_NOTFOUND);
        }
        // The statement will report this error, so it must have no effect.
        context.error.borrow().clone().map_or(Ok(()), Err::<(), SqlError>)?;
        let mut database = context.file.borrow_mut();
        if database.get_transaction()?.is_scratch {
            return Ok(ffi::SQLITE_OK);
        }
        let (transaction, may_change_schema) =
            (database.get_transaction()?, context.authorizer.may_change_schema.get());
        transaction.has_schema_edit =
            may_change_schema && SchemaPages::default().has_edit(transaction)?;
        erase_free_space(transaction, None)?;
        coroutine::check_interrupt()?;
        transaction.commit(may_change_schema)?;
        database.update_pager_position()?;
        Ok(ffi::SQLITE_OK)
    };
    // SAFETY: SQLite passes an open file. An I/O error makes it roll back and discard its cache.
    unsafe { run_method(file, ffi::SQLITE_IOERR, control) }
}

extern "C" fn get_device_characteristics(_file: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
        | ffi::SQLITE_IOCAP_SAFE_APPEND
        | ffi::SQLITE_IOCAP_SEQUENTIAL
}
