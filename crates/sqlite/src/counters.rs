//! `last_insert_rowid()`, `changes()` and `total_changes()`, which belong to the session and not to
//! the pooled connection. SQLite can set only the first, so the other two are redefined.

use std::ffi::c_int;

use rusqlite::ffi;
use serde::{Deserialize, Serialize};

use crate::context::{Context, ContextPointer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SessionCounters {
    pub last_insert_rowid: i64,
    pub change_count: i64,
    pub total_change_count: i64,
}

/// The counters at the start of the running statement.
#[derive(Clone, Copy, Default)]
pub(crate) struct CounterBaseline {
    session: SessionCounters,
    connection_total_change_count: i64,
}

pub(crate) unsafe fn load_counters(
    database: *mut ffi::sqlite3,
    context: &Context,
    session: SessionCounters,
) {
    // SAFETY: the caller passes an open connection.
    let connection_total_change_count = unsafe {
        ffi::sqlite3_set_last_insert_rowid(database, session.last_insert_rowid);
        ffi::sqlite3_total_changes64(database)
    };
    context.counter_baseline.set(CounterBaseline { session, connection_total_change_count });
}

/// `has_run_row_change` says that an INSERT, UPDATE or DELETE ended after [`load_counters`], which
/// SQLite's total does not show if it changed no row.
pub(crate) unsafe fn read_counters(
    database: *mut ffi::sqlite3,
    context: &Context,
    has_run_row_change: bool,
) -> SessionCounters {
    let CounterBaseline { session, connection_total_change_count } = context.counter_baseline.get();
    // SAFETY: the caller passes an open connection.
    unsafe {
        let added_count = ffi::sqlite3_total_changes64(database) - connection_total_change_count;
        SessionCounters {
            last_insert_rowid: ffi::sqlite3_last_insert_rowid(database),
            change_count: match has_run_row_change || added_count != 0 {
                true => ffi::sqlite3_changes64(database),
                false => session.change_count,
            },
            total_change_count: session.total_change_count.wrapping_add(added_count),
        }
    }
}

/// `context` must outlive `database`.
pub(crate) unsafe fn define_counter_functions(
    database: *mut ffi::sqlite3,
    context: ContextPointer,
) -> c_int {
    type Function =
        unsafe extern "C" fn(*mut ffi::sqlite3_context, c_int, *mut *mut ffi::sqlite3_value);
    let functions: [(_, Function); 2] =
        [(c"changes", return_count::<false>), (c"total_changes", return_count::<true>)];
    let codes = functions.map(|(name, function)| {
        let (flags, data) = (ffi::SQLITE_UTF8 | ffi::SQLITE_INNOCUOUS, context.as_ptr().cast());
        // SAFETY: by this function's contract.
        unsafe {
            ffi::sqlite3_create_function_v2(
                database,
                name.as_ptr(),
                0,
                flags,
                data,
                Some(function),
                None,
                None,
                None,
            )
        }
    });
    codes.into_iter().find(|&code| code != ffi::SQLITE_OK).unwrap_or(ffi::SQLITE_OK)
}

unsafe extern "C" fn return_count<const IS_TOTAL: bool>(
    call: *mut ffi::sqlite3_context,
    _argument_count: c_int,
    _arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: the function's user data is its connection's context.
    unsafe {
        let context = &*ffi::sqlite3_user_data(call).cast::<Context>();
        let counters = read_counters(ffi::sqlite3_context_db_handle(call), context, false);
        let count = if IS_TOTAL { counters.total_change_count } else { counters.change_count };
        ffi::sqlite3_result_int64(call, count);
    }
}
