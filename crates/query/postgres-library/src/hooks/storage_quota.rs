//! Refuses statements at the storage quota. The log accepts all that the server has written, because a
//! failed write of WAL is a crash. DROP and TRUNCATE are never refused.
//!
//! Invariant: a statement leaves [`IS_FREEING_SPACE`] as it found it, also if it fails.

use std::{ffi::CStr, ptr};

use pagefork_instance_memory::{Errno, Operation};

use super::import_commands;
use crate::{bindings::*, global::Global, node_calls::call_node, server::*};

/// The node's results.
const QUOTA_REACHED: Errno = Errno::DQUOT;
const RESERVE_EXHAUSTED: Errno = Errno::NOSPC;
const STORAGE_STATE_TTL_MICROS: i64 = 100_000;

/// These extend relations in order to free space: with metapages, maps, catalog rows or a compact copy.
const FREEING_COMMANDS: &[&CStr] = &[c"DROP *", c"TRUNCATE TABLE", c"VACUUM"];
/// These may use the reserve.
const RESERVE_COMMANDS: &[&CStr] = &[c"ALTER TABLE", c"ANALYZE", c"REINDEX", c"VACUUM"];
const RESERVE_FUNCTIONS: &[&CStr] = &[c"lo_truncate*", c"lo_unlink", c"nextval", c"setval"];
const INSERTING_FUNCTIONS: &[&CStr] =
    &[c"lo_creat*", c"lo_from_bytea", c"lo_put", c"lowrite", c"pg_logical_emit_message"];

/// Whether the process may extend relations at the quota.
static IS_FREEING_SPACE: Global<bool> = Global::new(false);
/// Whether a query has begun to write a permanent table since the last top-level command began.
static HAS_WRITING_QUERY: Global<bool> = Global::new(false);

/// Also reports [`IS_FREEING_SPACE`] to the node.
unsafe fn fetch_storage_state() -> Option<Errno> {
    static STATE: Global<Option<Errno>> = Global::new(None);
    static FETCH_TIME: Global<TimestampTz> = Global::new(0);
    static WAS_FREEING_SPACE: Global<bool> = Global::new(false);
    let is_freeing_space = IS_FREEING_SPACE.get();
    // A function or a foreign key can run a nested statement for each row. A refusal is not reused
    // by the next statement, because this one may free space.
    if WAS_FREEING_SPACE.replace(is_freeing_space) != is_freeing_space
        || (STATE.get().is_some() && FETCH_TIME.get() <= GetCurrentStatementStartTimestamp())
        || !(0..=STORAGE_STATE_TTL_MICROS).contains(&(GetCurrentTimestamp() - FETCH_TIME.get()))
    {
        STATE.set(call_node(Operation::BeginWrite, is_freeing_space.into()).err());
        FETCH_TIME.set(GetCurrentTimestamp());
    }
    STATE.get()
}

unsafe fn set_freeing_space(is_freeing_space: bool) {
    if IS_FREEING_SPACE.replace(is_freeing_space) != is_freeing_space {
        fetch_storage_state();
    }
}

unsafe fn run_with_freeing_space(is_freeing_space: bool, execute: impl Fn() + Copy) {
    let outer_value = IS_FREEING_SPACE.get();
    set_freeing_space(is_freeing_space);
    run_with_error_handler(execute, || {
        set_freeing_space(outer_value);
        import_commands::record_error();
    });
    set_freeing_space(outer_value);
}

unsafe fn check_storage_state(may_use_reserve: bool, operation: &CStr) {
    let cause = match fetch_storage_state() {
        Some(RESERVE_EXHAUSTED) => {
            "the tenant has used up its quota max_storage_bytes and the reserve for deletions, or \
             its share of nearly full storage disks; DROP and TRUNCATE still work"
        }
        Some(QUOTA_REACHED) if !may_use_reserve => {
            "the tenant has reached its quota max_storage_bytes, or its share of nearly full \
             storage disks; delete branches, or delete data and lower retention_seconds"
        }
        _ => return,
    };
    raise_error(DISK_FULL, format_args!("cannot execute {}: {cause}", DisplayName(operation)));
}

/// Precedes a query that changes or locks rows of a permanent table.
pub unsafe fn check_write(adds_rows: bool) {
    // A trigger, such as that of ON DELETE SET NULL, is a part of an accepted statement.
    check_storage_state(!adds_rows || pg_trigger_depth(ptr::null_mut()) > 0, c"a write");
    HAS_WRITING_QUERY.set(true);
}

pub unsafe fn check_command(statement: *mut PlannedStmt) {
    let command = get_command_name(statement);
    if matches_any_pattern(command, RESERVE_COMMANDS) {
        check_storage_state(true, command);
    } else if !matches_any_pattern(command, FREEING_COMMANDS) && is_definition(statement) {
        check_storage_state(false, command);
    }
}

/// Returns whether the function is a built-in one that writes.
pub unsafe fn check_function(function_id: Oid) -> bool {
    is_built_in_function(function_id)
        && is_volatile_function(function_id)
        && inspect_function_name(function_id, |name| {
            let may_use_reserve = matches_any_pattern(name, RESERVE_FUNCTIONS);
            let is_writing = may_use_reserve || matches_any_pattern(name, INSERTING_FUNCTIONS);
            if is_writing {
                set_freeing_space(IS_FREEING_SPACE.get() && may_use_reserve);
                check_storage_state(may_use_reserve, name);
            }
            is_writing
        })
}

pub unsafe fn run_command(
    command: &CStr,
    context: ProcessUtilityContext,
    execute: impl Fn() + Copy,
) {
    if context == PROCESS_UTILITY_TOPLEVEL {
        HAS_WRITING_QUERY.set(false);
    }
    let is_freeing_space = match context {
        PROCESS_UTILITY_SUBCOMMAND => IS_FREEING_SPACE.get(),
        _ => matches_any_pattern(command, FREEING_COMMANDS),
    };
    run_with_freeing_space(is_freeing_space, execute);
}

/// The queries of a TRUNCATE trigger do not share its exemption. Without a writing query nothing
/// changes, because VACUUM FULL can run an index function's query for each row.
pub unsafe fn run_query(execute: impl Fn() + Copy) {
    run_with_freeing_space(IS_FREEING_SPACE.get() && !HAS_WRITING_QUERY.get(), execute);
}
