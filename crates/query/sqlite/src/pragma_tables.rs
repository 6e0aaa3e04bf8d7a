//! The table-valued functions of the emulated pragmas. SQLite's own would describe the pooled connection.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    mem, ptr,
};

use rusqlite::ffi::{self, sqlite3_vtab, sqlite3_vtab_cursor};

use crate::{context::get_active_context, database_file::Transaction};

/// Has one row and one column.
struct PragmaTable {
    name: &'static CStr,
    schema: &'static CStr,
    /// `None` for `journal_mode`. The function returns `None` if a speculative snapshot lacks the value.
    get_integer: Option<fn(&Transaction) -> Option<i64>>,
}

static TABLES: [PragmaTable; 3] = [
    PragmaTable {
        name: c"pragma_busy_timeout",
        schema: c"CREATE TABLE x(timeout)",
        get_integer: Some(|transaction| Some(transaction.busy_timeout.as_millis() as i64)),
    },
    PragmaTable {
        name: c"pragma_data_version",
        schema: c"CREATE TABLE x(data_version)",
        get_integer: Some(|transaction| {
            (!transaction.is_speculative()).then(|| transaction.get_info().lsn.0 as i64)
        }),
    },
    PragmaTable {
        name: c"pragma_journal_mode",
        schema: c"CREATE TABLE x(journal_mode, schema HIDDEN)",
        get_integer: None,
    },
];

#[repr(C)]
struct ConnectedTable {
    base: sqlite3_vtab,
    definition: *const PragmaTable,
}

#[repr(C)]
struct TableCursor {
    base: sqlite3_vtab_cursor,
    is_at_end: bool,
}

static MODULE: ffi::sqlite3_module = ffi::sqlite3_module {
    xConnect: Some(connect_table),
    xBestIndex: Some(choose_plan),
    xDisconnect: Some(free_object),
    xOpen: Some(open_cursor),
    xClose: Some(free_object),
    xFilter: Some(rewind_cursor),
    xNext: Some(advance_cursor),
    xEof: Some(is_at_end),
    xColumn: Some(return_column),
    xRowid: Some(get_rowid),
    // SAFETY: the other fields are a version number and optional functions.
    ..unsafe { mem::zeroed() }
};

/// # Safety
///
/// `database` must be open. A failure is an allocation failure, which its context records.
pub(crate) unsafe fn replace_pragma_tables(database: *mut ffi::sqlite3) {
    for table in &TABLES {
        let definition = ptr::from_ref(table).cast_mut().cast();
        // SAFETY: by this function's contract. The module and the definition are static.
        unsafe {
            ffi::sqlite3_create_module_v2(database, table.name.as_ptr(), &MODULE, definition, None)
        };
    }
}

/// Stores in `output` a zeroed `T`, whose first field is a `Base`.
unsafe fn allocate_object<T, Base>(output: *mut *mut Base) -> c_int {
    // SAFETY: the caller passes a valid pointer, and the block has the size of `T`.
    unsafe {
        let object = ffi::sqlite3_malloc64(size_of::<T>() as u64).cast::<T>();
        if object.is_null() {
            return ffi::SQLITE_NOMEM;
        }
        object.write_bytes(0, 1);
        *output = object.cast();
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn free_object<Base>(object: *mut Base) -> c_int {
    // SAFETY: SQLite passes a result of `allocate_object` once.
    unsafe { ffi::sqlite3_free(object.cast()) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn connect_table(
    database: *mut ffi::sqlite3,
    definition: *mut c_void,
    _argument_count: c_int,
    _arguments: *const *const c_char,
    table: *mut *mut sqlite3_vtab,
    _error_message: *mut *mut c_char,
) -> c_int {
    let definition = definition.cast::<PragmaTable>();
    // SAFETY: `replace_pragma_tables` registered `definition`, and SQLite passes valid pointers.
    unsafe {
        let mut code = ffi::sqlite3_declare_vtab(database, (*definition).schema.as_ptr());
        if code == ffi::SQLITE_OK {
            code = allocate_object::<ConnectedTable, _>(table);
        }
        if code == ffi::SQLITE_OK {
            (*(*table).cast::<ConnectedTable>()).definition = definition;
        }
        code
    }
}

extern "C" fn choose_plan(_table: *mut sqlite3_vtab, _plan: *mut ffi::sqlite3_index_info) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn open_cursor(
    _table: *mut sqlite3_vtab,
    cursor: *mut *mut sqlite3_vtab_cursor,
) -> c_int {
    // SAFETY: SQLite passes a valid pointer.
    unsafe { allocate_object::<TableCursor, _>(cursor) }
}

unsafe extern "C" fn rewind_cursor(
    cursor: *mut sqlite3_vtab_cursor,
    _plan_number: c_int,
    _plan_text: *const c_char,
    _argument_count: c_int,
    _arguments: *mut *mut ffi::sqlite3_value,
) -> c_int {
    // SAFETY: SQLite passes a result of `open_cursor`.
    unsafe { (*cursor.cast::<TableCursor>()).is_at_end = false };
    ffi::SQLITE_OK
}

unsafe extern "C" fn advance_cursor(cursor: *mut sqlite3_vtab_cursor) -> c_int {
    // SAFETY: SQLite passes a result of `open_cursor`.
    unsafe { (*cursor.cast::<TableCursor>()).is_at_end = true };
    ffi::SQLITE_OK
}

unsafe extern "C" fn is_at_end(cursor: *mut sqlite3_vtab_cursor) -> c_int {
    // SAFETY: SQLite passes a result of `open_cursor`.
    unsafe { (*cursor.cast::<TableCursor>()).is_at_end.into() }
}

unsafe extern "C" fn return_column(
    cursor: *mut sqlite3_vtab_cursor,
    call: *mut ffi::sqlite3_context,
    column_index: c_int,
) -> c_int {
    // SAFETY: SQLite sets the cursor's table to a result of `connect_table`.
    let definition = unsafe { &*(*(*cursor).pVtab.cast::<ConnectedTable>()).definition };
    let Some(get_integer) = definition.get_integer else {
        let text = if column_index == 0 { c"wal" } else { c"main" };
        // SAFETY: the text is static.
        unsafe { ffi::sqlite3_result_text(call, text.as_ptr(), -1, ffi::SQLITE_STATIC()) };
        return ffi::SQLITE_OK;
    };
    let integer = get_active_context()
        .and_then(|(context, _)| context.file.borrow().transaction.as_deref().map(get_integer));
    let Some(integer) = integer else { return ffi::SQLITE_INTERNAL };
    // The statement runs again after a lookup.
    let Some(integer) = integer else { return ffi::SQLITE_INTERRUPT };
    // SAFETY: SQLite passes a valid call.
    unsafe { ffi::sqlite3_result_int64(call, integer) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_rowid(_cursor: *mut sqlite3_vtab_cursor, rowid: *mut i64) -> c_int {
    // SAFETY: SQLite passes a valid pointer.
    unsafe { *rowid = 1 };
    ffi::SQLITE_OK
}
