//! The methods of an open branch or journal. There are none for shared memory, so SQLite stays out of
//! WAL mode.

use std::{
    cell::Cell,
    ffi::{c_char, c_int, c_void},
    io::{Read, Seek, SeekFrom, Write},
    ptr, slice,
};

use rusqlite::ffi::{self, sqlite3, sqlite3_file};
use tempfile::SpooledTempFile;

use crate::{
    branch_file::BranchFile,
    busy_retry::BlockedStatements,
    commit_order::{CommitPhase, is_writing_elsewhere, select_commit_phase},
    error::{FileError, Result, report_error},
    host::{copy_text, get_host},
    journal_guard::JournalGuard,
    settings::{
        enable_fetch_method, enable_secure_delete, expire_statements, restore_normal_locking,
    },
    statement_hooks::{abort_failed_release, install_commit_hook, watch_statements},
    statement_text::{list_tokens, parse_pragma_name, read_sql, starts_with_keyword},
};

const STATUS_PRAGMAS: [&str; 2] = ["pagefork_lsn", "pagefork_error"];

thread_local! {
    /// SQLite opens a super-journal without naming the connection. The rollback then unlocks its branch on this thread.
    pub static IS_SUPER_JOURNAL_REFUSED: Cell<bool> = const { Cell::new(false) };
}

pub enum FileContent {
    Branch(Box<BranchFile>),
    Journal(SpooledTempFile),
}

#[repr(C)]
pub struct OpenFile {
    base: sqlite3_file,
    content: FileContent,
    /// The first error since the last transaction began. Those that follow it are its consequences.
    error: Option<FileError>,
    has_new_error: bool,
    /// The connection. Null for a journal.
    database: *mut sqlite3,
    is_attached: bool,
    /// Whether a second connection has opened the file through SQLite's shared cache.
    is_shared: bool,
    /// Set from a write lock until `SQLITE_FCNTL_COMMIT_PHASETWO` or the unlock.
    has_write_transaction: bool,
    /// Set when a lock of an attached branch gets `SQLITE_BUSY`, until the next lock.
    blocked_statements: Option<BlockedStatements>,
    /// Whether SQLite has compiled one of `STATUS_PRAGMAS` since the last call of a method.
    has_new_status_pragma: bool,
    /// Present from the exclusive lock of an attached branch until its unlock.
    journal_guard: Option<JournalGuard>,
}

impl OpenFile {
    pub fn new(content: FileContent) -> Self {
        Self {
            base: sqlite3_file { pMethods: &METHODS },
            content,
            error: None,
            has_new_error: false,
            database: ptr::null_mut(),
            is_attached: false,
            is_shared: false,
            has_write_transaction: false,
            blocked_statements: None,
            has_new_status_pragma: false,
            journal_guard: None,
        }
    }

    /// Like [`Self::get_database`], for a method that does without the connection.
    fn get_caller(&self) -> Option<*mut sqlite3> {
        Some(self.database).filter(|database| !self.is_shared && !database.is_null())
    }

    /// Returns the calling connection. SQLite does not say which one calls a shared file.
    fn get_database(&self) -> Result<*mut sqlite3> {
        let message = "connections that share a cache can neither write to a branch nor attach it; \
                       open it with cache=private";
        match self.is_shared {
            true => Err(FileError::new("invalid_argument", message)),
            false => Ok(self.database),
        }
    }
}

pub static METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 3,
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
    xFetch: Some(fetch_page),
    xUnfetch: Some(release_page),
};

/// `file` must be open.
unsafe fn run_method(
    file: *mut sqlite3_file,
    get_result_code: impl FnOnce(&FileError) -> c_int,
    method: impl FnOnce(&mut FileContent) -> Result<c_int>,
) -> c_int {
    // SAFETY: by this function's contract. SQLite calls one method of a file at a time.
    unsafe {
        expire_new_status_pragmas(file.cast());
        method(&mut (*file.cast::<OpenFile>()).content).unwrap_or_else(|error| {
            let result_code = get_result_code(&error);
            let file = &mut *file.cast::<OpenFile>();
            if !std::mem::replace(&mut file.has_new_error, true) {
                report_error(file.error.insert(error), result_code);
            }
            if !file.is_shared && !file.database.is_null() {
                abort_failed_release(file.database);
            }
            result_code
        })
    }
}

/// Precedes each change of what `pagefork_lsn` and `pagefork_error` report. SQLite takes their values when it compiles
/// them, and compiles a pragma again only after it has run, so this runs each that has not.
///
/// `file` must be open and not borrowed.
unsafe fn expire_new_status_pragmas(file: *mut OpenFile) {
    let host = get_host();
    // SAFETY: by this function's contract. These pragmas access no file, and the statements belong to `database`.
    unsafe {
        if std::mem::take(&mut (*file).has_new_status_pragma)
            && let Some(database) = (*file).get_caller()
        {
            for statement in host.list_statements(database) {
                if (host.get_statement_status)(statement, ffi::SQLITE_STMTSTATUS_RUN, 0) == 0
                    && (host.is_statement_busy)(statement) == 0
                    && parse_pragma_name(&read_sql(statement))
                        .is_some_and(|name| STATUS_PRAGMAS.contains(&&*name))
                {
                    (host.step)(statement);
                    (host.reset)(statement);
                }
            }
        }
    }
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite closes an open file once.
    unsafe { file.cast::<OpenFile>().drop_in_place() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn read_file(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: `buffer` has `length` bytes, which are written before they are read.
    let buffer = unsafe { slice::from_raw_parts_mut(buffer.cast::<u8>(), length as usize) };
    // SAFETY: SQLite passes an open file.
    let database = unsafe { &*file.cast::<OpenFile>() }.get_caller();
    let read = |content: &mut FileContent| {
        let read_bytes = match content {
            FileContent::Branch(branch) => {
                // SAFETY: the connection is open.
                unsafe { validate_branch(branch, database) }?;
                // SAFETY: the connection is open.
                let is_copy = || database.is_some_and(|it| unsafe { is_only_serializing(it) });
                branch.check_root_page(offset as u64, buffer.len(), is_copy)?;
                branch.read_at(buffer, offset as u64)?
            }
            FileContent::Journal(journal) => {
                let length = journal.seek(SeekFrom::End(0))?.saturating_sub(offset as u64);
                let (available, missing) = buffer.split_at_mut(buffer.len().min(length as usize));
                journal.seek(SeekFrom::Start(offset as u64))?;
                journal.read_exact(available)?;
                missing.fill(0);
                available.len()
            }
        };
        Ok(if read_bytes == buffer.len() { ffi::SQLITE_OK } else { ffi::SQLITE_IOERR_SHORT_READ })
    };
    // SAFETY: SQLite passes an open file, which `run_method` does not borrow during the callback.
    unsafe { run_method(file, |error| handle_read_error(file, error), read) }
}

/// Maps nothing. With an `mmap_size`, SQLite calls this before it looks for a page of a query in its own cache, and it
/// calls no other method for such a page.
unsafe extern "C" fn fetch_page(
    file: *mut sqlite3_file,
    _offset: i64,
    _length: c_int,
    page: *mut *mut c_void,
) -> c_int {
    // SAFETY: SQLite passes a valid pointer and an open file, which `run_method` does not borrow during the callback.
    unsafe {
        *page = ptr::null_mut();
        let database = (*file.cast::<OpenFile>()).get_caller();
        let validate = |content: &mut FileContent| {
            if let FileContent::Branch(branch) = content {
                validate_branch(branch, database)?;
            }
            Ok(ffi::SQLITE_OK)
        };
        run_method(file, |error| handle_read_error(file, error), validate)
    }
}

extern "C" fn release_page(_file: *mut sqlite3_file, _offset: i64, _page: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}

/// `database` must be open. A shared cache has none, and keeps its snapshot, because any of its connections may serialize.
unsafe fn validate_branch(branch: &mut BranchFile, database: Option<*mut sqlite3>) -> Result<()> {
    // SAFETY: by this function's contract.
    branch.validate_branch(|| database.is_none_or(|it| unsafe { is_serializing(it) }))
}

/// Returns whether `sqlite3_serialize` is running, which keeps its snapshot open with a row of `page_count`. In earlier
/// versions of SQLite it returns zeros for a refused page, and reports success. `database` must be open.
unsafe fn is_serializing(database: *mut sqlite3) -> bool {
    let host = get_host();
    // SAFETY: by this function's contract.
    unsafe {
        host.list_active_statements(database).into_iter().any(|statement| {
            (host.get_data_count)(statement) > 0
                && parse_pragma_name(&read_sql(statement)).is_some_and(|name| name == "page_count")
        })
    }
}

/// Returns whether `sqlite3_serialize` has a transaction of its own. `database` must be open.
unsafe fn is_only_serializing(database: *mut sqlite3) -> bool {
    let host = get_host();
    // SAFETY: by this function's contract.
    unsafe {
        (host.get_autocommit)(database) != 0
            && host.list_active_statements(database).len() == 1
            && is_serializing(database)
    }
}

/// Returns the result code. SQLite rolls back after `SQLITE_IOERR`, which a program that continues may not notice, and
/// its next write would commit on the branch's successor. `SQLITE_ABORT` keeps the transaction, but can also keep half
/// of a statement's writes, which only a lost branch is sure to refuse.
///
/// `file` must be open and not borrowed.
unsafe fn handle_read_error(file: *mut sqlite3_file, error: &FileError) -> c_int {
    // SAFETY: by this function's contract. The only connection of the file is calling it.
    unsafe {
        let database = (*file.cast::<OpenFile>()).get_caller().filter(|_| error.is_branch_lost());
        let has_other_writes = database.is_some_and(|it| is_writing_elsewhere(it, file));
        let FileContent::Branch(branch) = &mut (*file.cast::<OpenFile>()).content else {
            return error.get_write_result_code(ffi::SQLITE_IOERR_READ);
        };
        let code = match branch.has_changes() {
            true => error.get_write_result_code(ffi::SQLITE_IOERR_READ),
            false if database.is_none() => error.get_result_code(ffi::SQLITE_IOERR_READ),
            false if !has_other_writes => return ffi::SQLITE_ABORT,
            false => ffi::SQLITE_IOERR_READ,
        };
        if database.is_some_and(|database| (get_host().get_autocommit)(database) == 0) {
            let message = format!("{}; open a new connection", error.message);
            branch.permanent_error = Some(FileError::new(&error.code, message));
        }
        code
    }
}

unsafe extern "C" fn write_file(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: `bytes` has `length` bytes.
    let bytes = unsafe { slice::from_raw_parts(bytes.cast::<u8>(), length as usize) };
    // SAFETY: SQLite passes an open file.
    let open_file = unsafe { &mut *file.cast::<OpenFile>() };
    // A commit writes the first page first, and a cache spill never writes it.
    if (open_file.journal_guard.as_mut()).is_some_and(|it| std::mem::take(&mut it.has_unopened_wal))
        && offset > 0
    {
        // SAFETY: a file with a guard has one connection, which is calling it.
        unsafe { install_commit_hook(open_file.database) };
    }
    let write = |content: &mut FileContent| {
        match content {
            FileContent::Branch(branch) => branch.write_at(bytes, offset as u64)?,
            FileContent::Journal(journal) => {
                journal.seek(SeekFrom::Start(offset as u64))?;
                journal.write_all(bytes)?;
            }
        }
        Ok(ffi::SQLITE_OK)
    };
    // SAFETY: SQLite passes an open file.
    unsafe { run_method(file, |error| error.get_write_result_code(ffi::SQLITE_IOERR_WRITE), write) }
}

unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, size: i64) -> c_int {
    let truncate = |content: &mut FileContent| {
        match content {
            FileContent::Branch(branch) => branch.truncate(size as u64)?,
            FileContent::Journal(journal) => journal.set_len(size as u64)?,
        }
        Ok(ffi::SQLITE_OK)
    };
    // SAFETY: SQLite passes an open file.
    unsafe {
        run_method(file, |error| error.get_write_result_code(ffi::SQLITE_IOERR_TRUNCATE), truncate)
    }
}

extern "C" fn sync_file(_file: *mut sqlite3_file, _flags: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_file_size(file: *mut sqlite3_file, size: *mut i64) -> c_int {
    // SAFETY: SQLite passes an open file and a valid pointer.
    unsafe {
        run_method(
            file,
            |_| ffi::SQLITE_IOERR_FSTAT,
            |content| {
                *size = match content {
                    FileContent::Branch(branch) => branch.size_bytes,
                    FileContent::Journal(journal) => journal.seek(SeekFrom::End(0))?,
                } as i64;
                Ok(ffi::SQLITE_OK)
            },
        )
    }
}

unsafe extern "C" fn lock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    IS_SUPER_JOURNAL_REFUSED.set(false);
    // SAFETY: SQLite passes an open file.
    let open_file: &mut OpenFile = unsafe { &mut *file.cast() };
    let blocked_statements = open_file.blocked_statements.take();
    let (database, is_attached) = (open_file.get_database(), open_file.is_attached);
    let caller = database.as_ref().ok().copied();
    // SAFETY: the connection is open.
    let has_active_statement =
        || caller.is_none_or(|it| unsafe { !get_host().list_active_statements(it).is_empty() });
    // SAFETY: the connection is open. The pragmas call the file's methods, so it is not borrowed yet.
    let attachment_result = unsafe {
        match database {
            _ if !is_attached => Ok(()),
            Err(error) => Err(error),
            Ok(database)
                if level == ffi::SQLITE_LOCK_SHARED
                    && blocked_statements.is_some_and(|it| it.is_retry(database)) =>
            {
                Ok(())
            }
            Ok(database) if level == ffi::SQLITE_LOCK_SHARED => {
                enable_secure_delete(database);
                enable_fetch_method(database);
                watch_statements(database, false);
                restore_normal_locking(database)
            }
            // SQLite takes every exclusive lock before it commits any database. A main branch is
            // the first to commit, so its commit is early enough for this check.
            Ok(database) => select_commit_phase(database, file, false).map(drop),
        }
    };
    let lock = |content: &mut FileContent| match content {
        FileContent::Branch(branch) => {
            attachment_result?;
            match level {
                ffi::SQLITE_LOCK_SHARED => {
                    branch.begin_read()?;
                    // SAFETY: the connection is open.
                    branch.record_shared_lock(|| unsafe {
                        caller.is_some_and(|it| is_changing_journal_mode(it))
                    });
                    Ok(ffi::SQLITE_OK)
                }
                // SQLite then repeats the statement, with the page count that it has now read.
                // The backup API, which locks without a statement, has no savepoint and no retry.
                _ if std::mem::take(&mut branch.needs_statement_restart)
                    && has_active_statement() =>
                {
                    Ok(ffi::SQLITE_SCHEMA)
                }
                _ if branch.begin_write()? => Ok(ffi::SQLITE_OK),
                _ => Ok(ffi::SQLITE_BUSY),
            }
        }
        FileContent::Journal(_) => Ok(ffi::SQLITE_OK),
    };
    // As in `handle_read_error`. A statement takes this lock before its first write to any database.
    let get_result_code = |error: &FileError| match level {
        ffi::SQLITE_LOCK_RESERVED if error.is_branch_lost() => ffi::SQLITE_ABORT,
        _ => error.get_result_code(ffi::SQLITE_IOERR_LOCK),
    };
    // SAFETY: SQLite passes an open file.
    unsafe {
        (*file.cast::<OpenFile>()).has_new_error = false;
        let result_code = run_method(file, get_result_code, lock);
        let open_file = &mut *file.cast::<OpenFile>();
        open_file.has_write_transaction |=
            level > ffi::SQLITE_LOCK_SHARED && result_code == ffi::SQLITE_OK;
        if is_attached && level == ffi::SQLITE_LOCK_EXCLUSIVE && result_code == ffi::SQLITE_OK {
            open_file.journal_guard = Some(JournalGuard::install(open_file.database, file));
        }
        if is_attached && result_code == ffi::SQLITE_BUSY {
            open_file.blocked_statements = BlockedStatements::mark_statements(open_file.database);
        }
        if result_code == ffi::SQLITE_SCHEMA
            && let FileContent::Branch(branch) = &mut open_file.content
            && std::mem::take(&mut branch.needs_statement_expiry)
            && let Some(database) = caller
        {
            expire_statements(database);
        }
        result_code
    }
}

/// That pragma locks the file in the pager, without updating the B-tree's page count. `database` must be open.
unsafe fn is_changing_journal_mode(database: *mut ffi::sqlite3) -> bool {
    let host = get_host();
    // SAFETY: by this function's contract.
    unsafe {
        host.list_active_statements(database).into_iter().any(|statement| {
            let sql = read_sql(statement);
            starts_with_keyword(&sql, "pragma")
                && list_tokens(&sql).zip(list_tokens(&sql).skip(1)).any(|(name, operator)| {
                    matches!(operator, "=" | "(")
                        && name
                            .trim_matches(['\'', '"', '`', '[', ']'])
                            .eq_ignore_ascii_case("journal_mode")
                })
                && (host.get_data_count)(statement) == 0
        })
    }
}

unsafe extern "C" fn unlock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    // SAFETY: SQLite passes an open file.
    let file = unsafe { &mut *file.cast::<OpenFile>() };
    file.journal_guard = None;
    if let FileContent::Branch(branch) = &mut file.content {
        let is_rollback = std::mem::take(&mut file.has_write_transaction);
        // A commit can also fail in another database, or at its super-journal.
        if (IS_SUPER_JOURNAL_REFUSED.take() || is_rollback || branch.has_changes())
            && !file.is_shared
            && !file.database.is_null()
        {
            // SAFETY: the only connection of the file is calling it.
            unsafe { abort_failed_release(file.database) };
        }
        if level == ffi::SQLITE_LOCK_NONE { branch.end_read() } else { branch.end_write() }
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_reserved_lock(_file: *mut sqlite3_file, is_held: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a valid pointer.
    unsafe { *is_held = 0 };
    ffi::SQLITE_OK
}

/// Commits a branch if `phase`, which SQLite has just completed, is the one that it commits in.
///
/// `file` must be an open database.
unsafe fn finish_commit_phase(
    file: *mut sqlite3_file,
    phase: CommitPhase,
    has_super_journal: bool,
) -> c_int {
    // SAFETY: by this function's contract.
    let commit_phase = unsafe {
        let database = (*file.cast::<OpenFile>()).get_database();
        database.and_then(|database| select_commit_phase(database, file, has_super_journal))
    };
    let commit = |content: &mut FileContent| match content {
        // A rollback syncs too.
        FileContent::Branch(branch)
            if branch.is_committing() || (phase == CommitPhase::Second && branch.has_changes()) =>
        {
            let commit_phase = commit_phase.inspect_err(|_| branch.record_failed_commit())?;
            if commit_phase == CommitPhase::First || phase == CommitPhase::Second {
                branch.commit()?;
            }
            Ok(ffi::SQLITE_OK)
        }
        _ => Ok(ffi::SQLITE_NOTFOUND),
    };
    // SAFETY: by this function's contract.
    unsafe { run_method(file, |error| error.get_write_result_code(ffi::SQLITE_IOERR), commit) }
}

unsafe extern "C" fn control_file(
    file: *mut sqlite3_file,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    // SAFETY: SQLite passes an open file. A pragma's argument is its result, its name and its value.
    unsafe {
        match operation {
            ffi::SQLITE_FCNTL_SYNC => {
                finish_commit_phase(file, CommitPhase::First, !argument.is_null())
            }
            ffi::SQLITE_FCNTL_COMMIT_PHASETWO => {
                (*file.cast::<OpenFile>()).has_write_transaction = false;
                finish_commit_phase(file, CommitPhase::Second, false)
            }
            ffi::SQLITE_FCNTL_PDB => {
                let database = *argument.cast::<*mut sqlite3>();
                let open_file = &mut *file.cast::<OpenFile>();
                open_file.is_shared =
                    !std::mem::replace(&mut open_file.database, database).is_null();
                // No statement exists yet while a connection opens its main database.
                if !(get_host().next_statement)(database, ptr::null_mut()).is_null() {
                    (*file.cast::<OpenFile>()).is_attached = true;
                    watch_statements(database, true);
                    // The first lock tries again, and reports a failure.
                    let _ = restore_normal_locking(database);
                }
                ffi::SQLITE_OK
            }
            ffi::SQLITE_FCNTL_PRAGMA => {
                let [result, name, value] = &mut *argument.cast::<[*mut c_char; 3]>();
                let [name, value] = [*name, *value]
                    .map(|text| copy_text(text).unwrap_or_default().to_ascii_lowercase());
                (*file.cast::<OpenFile>()).has_new_status_pragma |=
                    STATUS_PRAGMAS.contains(&&*name);
                let Some(text) = run_pragma(&*file.cast(), &name, &value) else {
                    return ffi::SQLITE_NOTFOUND;
                };
                *result = get_host().allocate_text(&text);
                ffi::SQLITE_OK
            }
            _ => ffi::SQLITE_NOTFOUND,
        }
    }
}

fn run_pragma(file: &OpenFile, name: &str, value: &str) -> Option<String> {
    let FileContent::Branch(branch) = &file.content else { return None };
    match (name, value) {
        // An exclusive lock would keep one snapshot forever.
        ("locking_mode", "normal") => None,
        ("locking_mode", _) => Some("normal".to_owned()),
        // These keep the values of `configure_connection`.
        ("secure_delete", "" | "on") | ("synchronous", "" | "off") => None,
        ("secure_delete", _) => Some("1".to_owned()),
        ("synchronous", _) if !file.is_attached => Some("0".to_owned()),
        ("mmap_size", "") => None,
        ("mmap_size", _) if !value.parse::<i64>().is_ok_and(|size| size > 0) => {
            Some("0".to_owned())
        }
        ("pagefork_lsn", _) => Some(branch.lsn.to_string()),
        ("pagefork_error", _) => {
            Some(file.error.as_ref().map(ToString::to_string).unwrap_or_default())
        }
        _ => None,
    }
}

extern "C" fn get_device_characteristics(_file: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
        | ffi::SQLITE_IOCAP_SAFE_APPEND
        | ffi::SQLITE_IOCAP_SEQUENTIAL
}
