//! The rules of a read token's session. It cannot write, notify, or take a transaction ID or an
//! advisory lock, also not through a SECURITY DEFINER function or a privilege granted to PUBLIC.
//!
//! Each statement starts in a read-only transaction. A session can leave that mode within a statement,
//! so the check of function calls does not depend on it.

use std::{
    ffi::{CStr, c_void},
    ptr,
};

use super::slot_access;
#[cfg(any(feature = "postgres15", feature = "postgres16"))]
use crate::bindings::MyBackendId as MyProcNumber;
use crate::{bindings::*, global::Global, server::*};

/// What a read-only transaction permits, although it writes WAL or notifies other sessions.
const WRITING_COMMANDS: &[&CStr] =
    &[c"ANALYZE", c"CHECKPOINT", c"CLUSTER", c"NOTIFY", c"REINDEX", c"VACUUM"];
/// These take a transaction ID, although they are not volatile.
const WRITING_STABLE_FUNCTIONS: &[&CStr] = &[c"pg_current_xact_id", c"txid_current"];
/// The C functions of the default extensions that `PUBLIC` may execute, and that take a transaction ID,
/// write a file or start a process.
const WRITING_EXTENSION_FUNCTIONS: &[&CStr] = &[c"autoprewarm_*", c"gettransactionid"];
/// Every other volatile built-in function is refused.
#[rustfmt::skip]
const READING_VOLATILE_FUNCTIONS: &[&CStr] = &[
    c"amvalidate", c"array_sample", c"array_shuffle", c"clock_timestamp", c"current_query",
    c"currtid2", c"currval", c"cursor_to_xml*", c"gen_random_uuid", c"lastval", c"lo_close",
    c"lo_get", c"lo_lseek*", c"lo_open", c"lo_tell*", c"loread", c"pg_*_size", c"pg_*blocking_pids",
    c"pg_*collation_actual_version", c"pg_advisory_unlock*", c"pg_cancel_backend", c"pg_control_*",
    c"pg_current_*", c"pg_export_snapshot", c"pg_get_*", c"pg_is_*", c"pg_jit_available",
    c"pg_last_*", c"pg_lock_status", c"pg_ls_*", c"pg_notification_queue_usage", c"pg_partition_*",
    c"pg_prepared_xact", c"pg_read_file", c"pg_sequence_last_value", c"pg_sleep*",
    c"pg_stat_clear_snapshot", c"pg_stat_force_next_flush", c"pg_stat_get_*",
    c"pg_terminate_backend", c"pg_xact_*", c"query_to_xml*", c"random*", c"set_config", c"setseed",
    c"timeofday", c"ts_rewrite", c"ts_stat", c"txid_status", c"uuidv?",
];

static IS_READ_ONLY: Global<bool> = Global::new(false);

pub fn is_read_only() -> bool {
    IS_READ_ONLY.get()
}

/// Only the startup packet can set it, and a parallel worker inherits it.
pub unsafe fn define_setting() {
    DefineCustomBoolVariable(
        c"pagefork.read_only".as_ptr(),
        c"Whether the session has a read token.".as_ptr(),
        ptr::null(),
        IS_READ_ONLY.as_ptr(),
        false,
        PGC_BACKEND,
        0,
        None,
        Some(apply_setting),
        None,
    );
}

/// Runs before each assignment to [`IS_READ_ONLY`]. A startup packet can have several values.
unsafe extern "C" fn apply_setting(becomes_read_only: bool, _: *mut c_void) {
    if !becomes_read_only && !is_read_only() {
        return;
    }
    // pg_read_all_data omits large objects. `check_function` refuses the functions that write them.
    lo_compat_privileges = becomes_read_only;
    // With pg_temp first in search_path, even current_schema() creates the temporary schema. A session
    // that already has an ID for it creates none. DISCARD locks the ID, so each session has its own.
    // initdb does not reach these IDs, and later objects have higher ones.
    let unused_id = (FirstNormalObjectId as i32 - 1 - MyProcNumber) as Oid;
    let namespace_id = if becomes_read_only { unused_id } else { 0 };
    SetTempNamespaceState(namespace_id, namespace_id);
}

pub unsafe fn refuse_write(operation: &CStr) -> ! {
    raise_error(
        READ_ONLY_SQL_TRANSACTION,
        format_args!("cannot execute {} with a read-only token", DisplayName(operation)),
    )
}

pub unsafe fn enforce_access_mode() {
    XactReadOnly |= is_read_only();
}

/// EXPLAIN calls this for its inner statement when it runs. It then creates the table of CREATE TABLE
/// AS without testing whether the transaction is read-only.
pub unsafe fn check_query(query: *mut Query) {
    if !is_read_only() {
        return;
    }
    let command = get_command_name(query);
    if is_definition(query) {
        refuse_write(command);
    }
    // As on a standby. The stronger modes block writers, and the strongest takes a transaction ID.
    if command == c"LOCK TABLE"
        && (*(*query).utilityStmt.cast::<LockStmt>()).mode > RowExclusiveLock as i32
    {
        refuse_write(c"LOCK TABLE in a mode above ROW EXCLUSIVE");
    }
}

pub unsafe fn run_command(command: &CStr, execute: impl Fn() + Copy) {
    if matches_any_pattern(command, WRITING_COMMANDS) {
        refuse_write(command);
    }
    enforce_access_mode();
    execute();
    // The statement may have been SET TRANSACTION READ WRITE.
    enforce_access_mode();
}

pub unsafe fn check_function(function_id: Oid) {
    if is_built_in_function(function_id) {
        inspect_function_name(function_id, |name| {
            let is_writing = match is_volatile_function(function_id) {
                true if slot_access::is_permitted_to_reader(name) => false,
                true => !matches_any_pattern(name, READING_VOLATILE_FUNCTIONS),
                false => matches_any_pattern(name, WRITING_STABLE_FUNCTIONS),
            };
            if is_writing {
                refuse_write(name);
            }
        });
    } else if is_superuser_function(function_id) {
        inspect_function_name(function_id, |name| {
            if matches_any_pattern(name, WRITING_EXTENSION_FUNCTIONS) {
                refuse_write(name);
            }
        });
    }
}

/// An extension's function belongs to the superuser, so no tenant can rename it.
unsafe fn is_superuser_function(function_id: Oid) -> bool {
    let Some(tuple) = SearchSysCache1(PROCOID as _, function_id as _).as_mut() else {
        return false;
    };
    let owner_id = get_fixed_columns::<FormData_pg_proc>(tuple).proowner;
    ReleaseSysCache(tuple);
    owner_id == BOOTSTRAP_SUPERUSERID
}
