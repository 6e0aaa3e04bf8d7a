//! Confines tenant SQL, and observes what a statement does while SQLite compiles it.

use std::{
    ffi::{CStr, c_char, c_int, c_void},
    ptr,
};

use rusqlite::ffi;

use crate::{
    SqlError,
    authorizer_state::{AuthorizerState, SqlSource},
    context::{Context, ContextPointer, get_active_context},
    coroutine,
    database_file::Transaction,
    functions::replace_functions,
    pragma::{InterceptedPragma, PragmaPolicy, get_pragma_policy},
    pragma_tables::replace_pragma_tables,
    value::MAX_VALUE_BYTES,
};

pub(crate) const MAX_SQL_BYTES: usize = 16 << 20;
/// One LIKE or GLOB cannot yield, and takes the product of its pattern's and its text's lengths. A
/// replacement would disable SQLite's use of indexes for them.
const MAX_PATTERN_BYTES: c_int = 1024;
const MAX_PRAGMA_VALUE_BYTES: usize = 32;
/// Virtual machine instructions between two checks of the time slice.
const PROGRESS_INTERVAL: c_int = 512;

/// # Safety
///
/// `context` must outlive `database`.
pub(crate) unsafe fn install_sandbox(database: *mut ffi::sqlite3, context: ContextPointer) {
    // SAFETY: by this function's contract.
    unsafe {
        ffi::sqlite3_limit(database, ffi::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES);
        ffi::sqlite3_limit(database, ffi::SQLITE_LIMIT_SQL_LENGTH, MAX_SQL_BYTES as c_int);
        ffi::sqlite3_limit(database, ffi::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, MAX_PATTERN_BYTES);
        ffi::sqlite3_limit(database, ffi::SQLITE_LIMIT_WORKER_THREADS, 0);
        configure_option(database, ffi::SQLITE_DBCONFIG_ENABLE_FKEY, Some(true));
        configure_option(database, ffi::SQLITE_DBCONFIG_DEFENSIVE, Some(true));
        // VACUUM needs one.
        ffi::sqlite3_limit(database, ffi::SQLITE_LIMIT_ATTACHED, 1);
        replace_functions(database);
        replace_pragma_tables(database);
        ffi::sqlite3_set_authorizer(database, Some(authorize_action), context.as_ptr().cast());
        ffi::sqlite3_progress_handler(
            database,
            PROGRESS_INTERVAL,
            Some(handle_progress),
            ptr::null_mut(),
        );
    }
}

/// Sets a boolean `SQLITE_DBCONFIG` option unless `value` is `None`, and returns it.
pub(crate) unsafe fn configure_option(
    database: *mut ffi::sqlite3,
    option: c_int,
    value: Option<bool>,
) -> bool {
    let mut result: c_int = 0;
    // SAFETY: the caller passes an open connection, and boolean options take these arguments.
    unsafe { ffi::sqlite3_db_config(database, option, value.map_or(-1, c_int::from), &mut result) };
    result != 0
}

/// Records each interrupt, because SQLite ignores or converts the error of some nested statements.
extern "C" fn handle_progress(_data: *mut c_void) -> c_int {
    let (Ok(()), Some((context, _))) = (coroutine::yield_if_due(), get_active_context()) else {
        return 1;
    };
    let file = context.file.borrow();
    let transaction = file.transaction.as_deref();
    // SQLite can call this handler between a statement's commit and its return.
    let is_complete = transaction.is_some_and(|it| it.is_committed && !it.is_running_query);
    let is_interrupted = !is_complete
        && (transaction.is_some_and(Transaction::is_speculation_expired)
            || coroutine::check_interrupt().is_err());
    if is_interrupted {
        context.record_error(SqlError::create_interrupt());
    }
    is_interrupted.into()
}

unsafe extern "C" fn authorize_action(
    context: *mut c_void,
    action: c_int,
    first: *const c_char,
    second: *const c_char,
    database_name: *const c_char,
    _trigger_name: *const c_char,
) -> c_int {
    // SAFETY: each argument is null or a C string that outlives this call.
    let get_bytes =
        |text: *const c_char| unsafe { text.as_ref().map(|_| CStr::from_ptr(text).to_bytes()) };
    // SAFETY: `install_sandbox` registered this pointer.
    let context = unsafe { &*context.cast::<Context>() };
    let state = &context.authorizer;
    let source = state.source.get();
    let result = match action {
        _ if source == SqlSource::Engine => Ok(ffi::SQLITE_OK),
        // VACUUM attaches a temporary database.
        ffi::SQLITE_ATTACH if source == SqlSource::Nested && get_bytes(first) == Some(b"") => {
            state.may_change_schema.set(true);
            Ok(ffi::SQLITE_OK)
        }
        ffi::SQLITE_ATTACH => Err("ATTACH and VACUUM INTO are not allowed".to_owned()),
        ffi::SQLITE_PRAGMA => {
            let name = String::from_utf8_lossy(get_bytes(first).unwrap_or_default());
            let is_temporary = get_bytes(database_name) == Some(b"temp");
            authorize_pragma(state, name.to_ascii_lowercase(), get_bytes(second), is_temporary)
                .inspect(|&code| state.has_run_pragma.update(|flag| flag || code == ffi::SQLITE_OK))
        }
        ffi::SQLITE_DROP_TABLE if source == SqlSource::Tenant => {
            let name = String::from_utf8_lossy(get_bytes(first).unwrap_or_default());
            state.dropped_table.set(Some(name.into_owned()));
            Ok(ffi::SQLITE_OK)
        }
        // The index of a constraint belongs to a new table, and only its name can have this prefix.
        ffi::SQLITE_CREATE_INDEX
            if source == SqlSource::Tenant
                && get_bytes(first).is_some_and(|index| !index.starts_with(b"sqlite_")) =>
        {
            let name = String::from_utf8_lossy(get_bytes(second).unwrap_or_default());
            state.indexed_table.set(Some(name.into_owned()));
            Ok(ffi::SQLITE_OK)
        }
        // Planner statistics are loaded with the schema.
        ffi::SQLITE_ANALYZE => {
            state.may_change_schema.set(true);
            Ok(ffi::SQLITE_OK)
        }
        // FTS5 validates its cached options with a counter, which siblings can have in common.
        ffi::SQLITE_INSERT
            if source == SqlSource::Nested
                && get_bytes(first).is_some_and(|table| table.ends_with(b"_config")) =>
        {
            state.may_change_schema.set(true);
            Ok(ffi::SQLITE_OK)
        }
        _ => Ok(ffi::SQLITE_OK),
    };
    result.unwrap_or_else(|message| {
        context.record_error(SqlError::from_result_code(ffi::SQLITE_AUTH, message));
        ffi::SQLITE_DENY
    })
}

fn authorize_pragma(
    state: &AuthorizerState,
    name: String,
    value: Option<&[u8]>,
    is_temporary: bool,
) -> Result<c_int, String> {
    let is_from_tenant = state.source.get() == SqlSource::Tenant;
    match get_pragma_policy(&name) {
        PragmaPolicy::Native => {
            state.may_defer_foreign_keys.update(|flag| flag || name == "defer_foreign_keys");
            Ok(ffi::SQLITE_OK)
        }
        PragmaPolicy::Denied => Err(format!("PRAGMA {name} is not allowed")),
        PragmaPolicy::Unknown => Ok(ffi::SQLITE_IGNORE),
        PragmaPolicy::Flag | PragmaPolicy::Setting | PragmaPolicy::Fixed
            if value.is_none() && name != "mmap_size" =>
        {
            Ok(ffi::SQLITE_OK)
        }
        // FTS5 reads the connection's real `data_version`.
        PragmaPolicy::Emulated if value.is_none() && !is_from_tenant => Ok(ffi::SQLITE_OK),
        PragmaPolicy::Setting if is_temporary => Ok(ffi::SQLITE_IGNORE),
        _ if value.is_some_and(|value| value.len() > MAX_PRAGMA_VALUE_BYTES) => {
            Err(format!("the value of PRAGMA {name} exceeds {MAX_PRAGMA_VALUE_BYTES} bytes"))
        }
        _ => {
            if is_from_tenant {
                let value = value.map(|value| String::from_utf8_lossy(value).to_ascii_lowercase());
                state.intercepted_pragma.set(Some(InterceptedPragma { name, value }));
            }
            Ok(ffi::SQLITE_IGNORE)
        }
    }
}
