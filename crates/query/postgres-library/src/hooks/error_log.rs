//! Keeps bound parameters out of the server's log. An error can quote them in its message, detail, hint or
//! context, so that of a statement with parameters is logged only as its SQLSTATE and format string.

use std::{
    ffi::{CStr, c_int},
    io::{self, Write},
};

use crate::{bindings::*, server::DisplayName};

/// A clone's postmaster can install another hook later, which calls this one.
pub unsafe extern "C" fn hide_parameters(error: *mut ErrorData) {
    let error = &mut *error;
    if error.elevel != ERROR as c_int || debug_query_string.is_null() {
        return;
    }
    let statement = CStr::from_ptr(debug_query_string);
    if !statement.to_bytes().windows(2).any(|pair| matches!(pair, [b'$', b'1'..=b'9'])) {
        return;
    }
    let sqlstate = DisplayName(CStr::from_ptr(unpack_sql_state(error.sqlerrcode)));
    // The error of a parallel worker arrives without its format string.
    let format = DisplayName(error.message_id.as_ref().map_or(c"", |it| CStr::from_ptr(it)));
    let statement = statement.to_string_lossy().replace('\n', "\n\t");
    let entry = format!("ERROR:  {sqlstate}: {format}\nSTATEMENT:  {statement}\n");
    // The server also ignores a failed write to its log.
    let _ = io::stderr().write_all(entry.as_bytes());
    error.output_to_server = false;
}
