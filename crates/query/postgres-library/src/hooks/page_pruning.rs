//! Keeps the scans of a new fork from pruning dead rows. The WAL record of a pruned page has its
//! image, so a scan would copy the parent's table. `VACUUM`, `ALTER TABLE` and index builds
//! compute a new horizon, and prune as usual.
//!
//! Invariant: the horizon is only ever lowered, and a query restores it, also if it fails. After `COPY`,
//! the next new snapshot does.

use std::ffi::c_int;

use crate::{
    bindings::*,
    global::Global,
    node_calls::{CALL_SUCCEEDED, call_node},
    server::{is_temporary_relation, iterate_list, run_with_error_handler},
    system::read_monotonic_nanos,
};

/// `GlobalVisState` of `procarray.c`: the lower and upper bound of the oldest transaction ID whose
/// deleted rows are still needed.
type Horizon = [u64; 2];

/// `FirstNormalFullTransactionId`, so every deleted row is needed.
const MIN_HORIZON: Horizon = [3; 2];
const DEFERRAL_STATE_TTL_NANOS: u64 = 1_000_000_000;
/// After this many commits, a session's writes prune again, or each update of one row would take longer.
const MAX_UNPRUNED_COMMIT_COUNT: u64 = 100;

/// A `COPY` has begun, and not yet checked its table. It scans without the executor.
pub static IS_COPY_STARTING: Global<bool> = Global::new(false);
/// This process's commits with a transaction ID.
pub static COMMIT_COUNT: Global<u64> = Global::new(0);
/// This process's horizon for all ordinary tables.
static HORIZON: Global<Option<*mut Horizon>> = Global::new(None);

/// Follows a statement's permission check. The server returns the horizon's address only for an open table.
pub unsafe fn prepare_scans(range_table: *mut List) {
    let is_ordinary_table = |entry: &&RangeTblEntry| {
        entry.rtekind == RTE_RELATION
            && entry.relid >= FirstNormalObjectId
            && [RELKIND_RELATION, RELKIND_MATVIEW].contains(&(entry.relkind as u8))
            && !is_temporary_relation(entry.relid)
    };
    if HORIZON.get().is_none()
        && let Some(entry) = iterate_list(range_table).find(is_ordinary_table)
    {
        let relation = relation_open(entry.relid, AccessShareLock as c_int);
        HORIZON.set(Some(GlobalVisTestFor(relation).cast()));
        relation_close(relation, AccessShareLock as c_int);
    }
    if IS_COPY_STARTING.take()
        && let Some(horizon) = find_deferring_horizon()
    {
        horizon.write(MIN_HORIZON);
    }
}

unsafe fn find_deferring_horizon() -> Option<*mut Horizon> {
    HORIZON.get().filter(|_| is_persist_deferred())
}

pub unsafe fn run_query(query: *mut QueryDesc, execute: impl Fn() + Copy) {
    // The first field of a `QueryDesc` is its operation.
    let is_select = *query.cast::<CmdType>() == CMD_SELECT;
    if is_select || COMMIT_COUNT.get() < MAX_UNPRUNED_COMMIT_COUNT {
        run_without_pruning(execute)
    } else {
        execute()
    }
}

unsafe fn run_without_pruning(execute: impl Fn() + Copy) {
    let Some(horizon) = find_deferring_horizon() else {
        return execute();
    };
    let outer_horizon = horizon.replace(MIN_HORIZON);
    run_with_error_handler(execute, || horizon.write(outer_horizon));
    horizon.write(outer_horizon);
}

/// An instance that has stopped deferring never defers again.
unsafe fn is_persist_deferred() -> bool {
    static IS_DEFERRED: Global<bool> = Global::new(true);
    static EXPIRY_NANOS: Global<u64> = Global::new(0);
    if IS_DEFERRED.get() && read_monotonic_nanos() >= EXPIRY_NANOS.get() {
        IS_DEFERRED.set(call_node("check_is_deferring") == CALL_SUCCEEDED);
        EXPIRY_NANOS.set(read_monotonic_nanos() + DEFERRAL_STATE_TTL_NANOS);
    }
    IS_DEFERRED.get()
}
