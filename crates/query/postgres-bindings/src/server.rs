//! The server's macros and idioms that the bindings lack: errors, lists and memory contexts.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    fmt,
    io::Write,
    panic::Location,
    ptr, slice,
};

use crate::{bindings::*, global::Global};

pub const SUCCESSFUL_COMPLETION: c_int = encode_sqlstate(b"00000");
pub const FEATURE_NOT_SUPPORTED: c_int = encode_sqlstate(b"0A000");
pub const READ_ONLY_SQL_TRANSACTION: c_int = encode_sqlstate(b"25006");
pub const NO_ACTIVE_SQL_TRANSACTION: c_int = encode_sqlstate(b"25P01");
pub const INSUFFICIENT_PRIVILEGE: c_int = encode_sqlstate(b"42501");
pub const DISK_FULL: c_int = encode_sqlstate(b"53100");
pub const OBJECT_IN_USE: c_int = encode_sqlstate(b"55006");
pub const IO_ERROR: c_int = encode_sqlstate(b"58030");
/// The owner of a relation that is not temporary.
pub const NO_BACKEND_NUMBER: c_int = -1;
const MAX_MESSAGE_BYTES: usize = 1023;

/// `MAKE_SQLSTATE`
pub const fn encode_sqlstate(characters: &[u8]) -> c_int {
    match characters {
        [] => 0,
        [first, rest @ ..] => (*first - b'0') as c_int | encode_sqlstate(rest) << 6,
    }
}

/// `ereport(ERROR, ...)`
#[track_caller]
pub unsafe fn raise_error(sqlstate: c_int, message: impl fmt::Display + Copy) -> ! {
    report_message(ERROR, sqlstate, message);
    unreachable!("errfinish returned at level ERROR")
}

/// `ereport(level, ...)`
#[track_caller]
pub unsafe fn report_message(level: u32, sqlstate: c_int, message: impl fmt::Display + Copy) {
    let mut buffer = [0u8; MAX_MESSAGE_BYTES + 1];
    // A longer message is truncated.
    let _ = write!(&mut buffer[..MAX_MESSAGE_BYTES], "{message}");
    let (file, line) = (Location::caller().file_as_c_str(), Location::caller().line());
    if errstart(level as c_int, ptr::null()) {
        errcode(sqlstate);
        errmsg_internal(c"%s".as_ptr(), buffer.as_ptr());
        errfinish(file.as_ptr(), line as c_int, c"pagefork".as_ptr());
    }
}

/// `PG_TRY` with a `PG_CATCH` block that runs `handle_error` and raises the error again.
pub unsafe fn run_with_error_handler<F: Fn() + Copy>(body: F, handle_error: impl Fn() + Copy) {
    type Callback = unsafe extern "C" fn(*const c_void);
    unsafe extern "C" {
        fn pagefork_try_call(function: Callback, argument: *const c_void) -> bool;
    }
    unsafe extern "C" fn call_closure<F: Fn()>(closure: *const c_void) {
        (*closure.cast::<F>())();
    }
    if !pagefork_try_call(call_closure::<F>, (&raw const body).cast()) {
        handle_error();
        pg_re_throw();
    }
}

/// What `body` allocates lasts until the top-level transaction ends.
pub unsafe fn run_in_transaction_context(body: impl Fn() + Copy) {
    let outer_context = CurrentMemoryContext;
    CurrentMemoryContext = TopTransactionContext;
    body();
    CurrentMemoryContext = outer_context;
}

/// `GETSTRUCT`
pub unsafe fn get_fixed_columns<T>(tuple: &HeapTupleData) -> &T {
    &*tuple.t_data.byte_add((*tuple.t_data).t_hoff.into()).cast()
}

/// Returns whether the current user has the privileges of a write token's role.
pub unsafe fn has_owner_privileges() -> bool {
    has_privs_of_role(GetUserId(), get_role_oid(c"postgres".as_ptr(), true))
}

/// Runs `sql` with [`run_as_superuser`].
pub unsafe fn run_superuser_sql(sql: *const c_char) {
    run_as_superuser(|| {
        SPI_connect();
        SPI_execute(sql, false, 0);
        SPI_finish();
    });
}

/// Runs `execute` as the bootstrap superuser. It resolves names only to built-in objects.
pub unsafe fn run_as_superuser(execute: impl Fn() + Copy) {
    let (mut user_id, mut context) = (0, 0);
    GetUserIdAndSecContext(&mut user_id, &mut context);
    // After an error, the abort of the transaction or savepoint restores the user and the setting.
    SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, context | SECURITY_LOCAL_USERID_CHANGE as i32);
    let nest_level = NewGUCNestLevel();
    let (name, value) = (c"search_path".as_ptr(), c"pg_catalog, pg_temp".as_ptr());
    set_config_option(name, value, PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
    execute();
    AtEOXact_GUC(true, nest_level);
    SetUserIdAndSecContext(user_id, context);
}

/// `list` is null or contains pointers to `T`.
pub unsafe fn iterate_list<'a, T: 'a>(list: *const List) -> impl Iterator<Item = &'a T> {
    iterate_pointers(list).map(|pointer| &*pointer)
}

/// Like [`iterate_list`], for a caller that changes the elements.
pub unsafe fn iterate_pointers<T>(list: *const List) -> impl Iterator<Item = *mut T> {
    let length = list.as_ref().map_or(0, |list| list.length as usize);
    (0..length).map(move |index| (*(*list).elements.add(index)).ptr_value.cast())
}

/// Displays a name of the server without allocating.
#[derive(Clone, Copy)]
pub struct DisplayName<'a>(pub &'a CStr);

impl fmt::Display for DisplayName<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.to_bytes().utf8_chunks().try_for_each(|chunk| formatter.write_str(chunk.valid()))
    }
}

pub unsafe fn matches_any_pattern(name: &CStr, patterns: &[&CStr]) -> bool {
    // In a multibyte locale `fnmatch` converts both strings, so the literal ends of a pattern are compared first.
    let has_literal_ends = |pattern: &CStr| {
        let mut literals = pattern.to_bytes().split(|byte| b"*?[]".contains(byte));
        literals.next().is_none_or(|prefix| name.to_bytes().starts_with(prefix))
            && literals.next_back().is_none_or(|suffix| name.to_bytes().ends_with(suffix))
    };
    (patterns.iter())
        .any(|it| has_literal_ends(it) && libc::fnmatch(it.as_ptr(), name.as_ptr(), 0) == 0)
}

/// Returns the command tag, such as `CREATE TABLE`, of a parse tree, a `Query` or a `PlannedStmt`.
pub unsafe fn get_command_name<T>(statement: *mut T) -> &'static CStr {
    CStr::from_ptr(GetCommandTagName(CreateCommandTag(statement.cast())))
}

pub unsafe fn is_definition<T>(statement: *mut T) -> bool {
    GetCommandLogLevel(statement.cast()) == LOGSTMT_DDL
}

pub unsafe fn is_temporary_relation(relation_id: Oid) -> bool {
    isAnyTempNamespace(get_rel_namespace(relation_id))
}

/// Passes the files that the current subtransaction has created, newest first, without temporary ones.
pub unsafe fn inspect_created_files<T>(inspect: impl Fn(&[RelFileLocator]) -> T + Copy) -> T {
    let mut files = ptr::null_mut();
    let file_count = smgrGetPendingDeletes(false, &mut files) as usize;
    if file_count == 0 {
        return inspect(&[]);
    }
    let result = inspect(slice::from_raw_parts(files, file_count));
    pfree(files.cast());
    result
}

/// `BufferGetPage` for a shared buffer.
pub unsafe fn get_buffer_page(buffer: Buffer) -> *mut c_char {
    BufferBlocks.add((buffer - 1) as usize * BLCKSZ as usize)
}

/// Changes the page of a pinned shared buffer without WAL, and releases the buffer.
pub unsafe fn edit_buffer(buffer: Buffer, edit: impl Fn(*mut c_char) + Copy) {
    LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE as c_int);
    edit(get_buffer_page(buffer));
    MarkBufferDirty(buffer);
    UnlockReleaseBuffer(buffer);
}

/// Returns 0 if no relation of the current database has the file.
pub unsafe fn find_relation_id(file: &RelFileLocator) -> Oid {
    cfg_select! {
        feature = "postgres15" => RelidByRelfilenode(file.spcNode, file.relNode),
        _ => RelidByRelfilenumber(file.spcOid, file.relNumber),
    }
}

pub fn is_built_in_function(function_id: Oid) -> bool {
    function_id < FirstGenbkiObjectId
}

pub unsafe fn is_volatile_function(function_id: Oid) -> bool {
    func_volatile(function_id) as u8 == PROVOLATILE_VOLATILE
}

pub unsafe fn inspect_function_name<T>(function_id: Oid, inspect: impl Fn(&CStr) -> T + Copy) -> T {
    let name = get_func_name(function_id);
    let result = inspect(CStr::from_ptr(name));
    pfree(name.cast());
    result
}

/// Defines a hidden setting that is off unless the startup packet sets it.
pub unsafe fn define_login_flag(
    name: &'static CStr,
    description: &'static CStr,
    value: &'static Global<bool>,
) {
    DefineCustomBoolVariable(
        name.as_ptr(),
        description.as_ptr(),
        ptr::null(),
        value.as_ptr(),
        false,
        PGC_BACKEND,
        GUC_NO_SHOW_ALL as _,
        None,
        None,
        None,
    );
}
