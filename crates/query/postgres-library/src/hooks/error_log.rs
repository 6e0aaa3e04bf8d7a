//! Keeps bound parameters out of the server's log. An error can quote them in its message, detail, hint or
//! context, so that of a statement with parameters is logged only as its SQLSTATE and format string.
//! So is each later error of its session, because a deferred constraint or a cursor fails after the statement.

use std::{
    ffi::{CStr, c_int},
    io::{self, Write},
};

use crate::{bindings::*, global::Global, server::DisplayName};

/// The copy is outside the memory budget, and the query node keeps no more of an entry.
const MAX_STATEMENT_BYTES: usize = 2000;

static HAS_USED_PARAMETERS: Global<bool> = Global::new(false);

/// Follows the analysis of each statement. A request with many statements is searched once.
pub unsafe fn record_statement() {
    static REQUEST_TIME: Global<TimestampTz> = Global::new(0);
    let request_time = GetCurrentStatementStartTimestamp();
    if !HAS_USED_PARAMETERS.get() && REQUEST_TIME.replace(request_time) != request_time {
        let mut pairs = get_statement().to_bytes().windows(2);
        HAS_USED_PARAMETERS.set(pairs.any(|pair| matches!(pair, [b'$', b'1'..=b'9'])));
    }
}

/// It is empty during a `Sync`.
unsafe fn get_statement<'a>() -> &'a CStr {
    debug_query_string.as_ref().map_or(c"", |it| CStr::from_ptr(it))
}

/// A clone's postmaster can install another hook later, which calls this one.
pub unsafe extern "C" fn hide_parameters(error: *mut ErrorData) {
    let error = &mut *error;
    if error.elevel != ERROR as c_int {
        return;
    }
    record_statement();
    if !HAS_USED_PARAMETERS.get() {
        return;
    }
    let sqlstate = DisplayName(CStr::from_ptr(unpack_sql_state(error.sqlerrcode)));
    // The error of a parallel worker arrives without its format string.
    let format = DisplayName(error.message_id.as_ref().map_or(c"", |it| CStr::from_ptr(it)));
    let statement = get_statement().to_bytes();
    let statement = String::from_utf8_lossy(&statement[..statement.len().min(MAX_STATEMENT_BYTES)])
        .replace('\n', "\n\t");
    let entry = format!("ERROR:  {sqlstate}: {format}\nSTATEMENT:  {statement}\n");
    // The server also ignores a failed write to its log.
    let _ = io::stderr().write_all(entry.as_bytes());
    error.output_to_server = false;
}
