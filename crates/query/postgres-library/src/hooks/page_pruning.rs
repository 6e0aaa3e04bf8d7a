//! Keeps scans from pruning dead rows where their WAL does harm. The record of a pruned page has its image. In
//! a new fork that would copy the parent's table, and on full disks every later commit would wait behind it.
//!
//! A scan asks `procarray.c` whether a row's 32-bit transaction ID precedes the process's horizon. The server takes
//! that ID's epoch from `definitely_needed`, so with [`EPOCH_OFFSET`] in that field, no row is removable. New snapshots
//! only raise the field, and so keep the offset. `maybe_needed` stays exact, and with it each test of a 64-bit ID.
//!
//! Invariant: a statement leaves the offset as it found it, also if it fails. `VACUUM` never has it.

use std::{ffi::CStr, mem};

use pagefork_instance_memory::Operation;

use crate::{
    READ_CALLBACK,
    bindings::*,
    global::Global,
    node_calls::call_node,
    server::{matches_any_pattern, run_with_error_handler},
    system::read_monotonic_nanos,
};

/// `GlobalVisState` of `procarray.c`.
#[repr(C)]
struct Horizon {
    definitely_needed: u64,
    maybe_needed: u64,
}

/// No server reaches such an epoch.
const EPOCH_OFFSET: u64 = 1 << 62;
const STATEMENT_STATE_TTL_NANOS: u64 = 1_000_000_000;
/// The disks can fill during a scan, so it asks again when it reads a page that the shared buffers lack.
const SCAN_STATE_TTL_NANOS: u64 = 10_000_000;
/// After this many commits, a session's writes prune again, or each update of one row would take longer.
const MAX_UNPRUNED_COMMIT_COUNT: u64 = 100;
/// These scan tables without the executor.
const SCANNING_COMMANDS: &[&CStr] =
    &[c"ALTER DOMAIN", c"ALTER TABLE", c"COPY", c"CREATE INDEX", c"CREATE TABLE", c"REINDEX"];

/// This process's commits with a transaction ID.
pub static COMMIT_COUNT: Global<u64> = Global::new(0);

/// Returns this process's horizon for all ordinary tables. The server selects it by the fields of a relation.
unsafe fn get_horizon() -> *mut Horizon {
    let (mut class, mut relation): (FormData_pg_class, RelationData) = mem::zeroed();
    class.relkind = RELKIND_RELATION as _;
    (relation.rd_id, relation.rd_rel) = (FirstNormalObjectId, &raw mut class);
    GlobalVisTestFor(&raw mut relation).cast()
}

pub unsafe fn run_query(operation: CmdType, execute: impl Fn() + Copy) {
    if operation == CMD_SELECT || COMMIT_COUNT.get() < MAX_UNPRUNED_COMMIT_COUNT {
        run_scans(execute)
    } else {
        execute()
    }
}

pub unsafe fn run_command(command: &CStr, execute: impl Fn() + Copy) {
    if matches_any_pattern(command, SCANNING_COMMANDS) { run_scans(execute) } else { execute() }
}

unsafe fn run_scans(execute: impl Fn() + Copy) {
    let horizon = get_horizon();
    let outer_offset = (*horizon).definitely_needed & EPOCH_OFFSET;
    let outer_callback = READ_CALLBACK.get();
    let restore_horizon = move || {
        READ_CALLBACK.set(outer_callback);
        if (*horizon).definitely_needed & EPOCH_OFFSET != 0 {
            let bound = ((*horizon).definitely_needed & !EPOCH_OFFSET).max((*horizon).maybe_needed);
            (*horizon).definitely_needed = bound | outer_offset;
        }
    };
    stop_harmful_pruning(STATEMENT_STATE_TTL_NANOS);
    READ_CALLBACK.set(Some(|| stop_harmful_pruning(SCAN_STATE_TTL_NANOS)));
    run_with_error_handler(execute, restore_horizon);
    restore_horizon();
}

/// Asks the node unless its last answer is younger than `ttl_nanos`.
unsafe fn stop_harmful_pruning(ttl_nanos: u64) {
    static IS_HARMFUL: Global<bool> = Global::new(false);
    static FETCH_NANOS: Global<u64> = Global::new(0);
    let horizon = get_horizon();
    if (*horizon).definitely_needed & EPOCH_OFFSET != 0 {
        return;
    }
    if read_monotonic_nanos() >= FETCH_NANOS.get() + ttl_nanos {
        IS_HARMFUL.set(call_node(Operation::CheckIsPruningHarmful, 0).is_ok());
        FETCH_NANOS.set(read_monotonic_nanos());
    }
    if IS_HARMFUL.get() {
        (*horizon).definitely_needed |= EPOCH_OFFSET;
    }
}
