//! Defers the background writer, the WAL writer and the autovacuum launcher, which a fork needs only if it
//! runs for long and changes many rows.
//!
//! Their `fork` fails, and the postmaster retries it whenever it wakes: at each connection,
//! and at least once a minute. The checkpointer is not deferred, because statements wait for it.

use std::{
    ffi::{CStr, c_int},
    io,
    sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst},
};

use crate::{bindings::*, global::Global, server::matches_any_pattern, system::map_shared_memory};

const MIN_DEFERRAL_MICROS: i64 = 30_000_000;
/// A table can have lower thresholds than [`MIN_CHANGE_COUNT`].
const MAX_DEFERRAL_MICROS: i64 = 600_000_000;
/// By default, autovacuum neither vacuums nor analyzes a table with fewer changed rows.
const MIN_CHANGE_COUNT: i64 = 50;
/// The postmaster first starts the checkpointer, the background writer and the startup process.
const REQUIRED_FORK_INDEXES: [u64; 2] = [0, 2];
/// The messages that report a failed `fork` of the three processes, in every version.
const DEFERRED_FORK_MESSAGES: &[&CStr] = &[
    c"could not fork *background writer* process*",
    c"could not fork *bgwriter* process*",
    c"could not fork *[Ww][Aa][Ll]*writer* process*",
    c"could not fork *autovacuum launcher* process*",
];

struct Deferral {
    has_requested_process: AtomicBool,
    /// At least the number of changed rows in the server's statistics.
    change_count: AtomicI64,
}

/// In shared memory. It is absent if the instance defers no process.
static DEFERRAL: Global<Option<&Deferral>> = Global::new(None);
static NEXT_LOG_HOOK: Global<emit_log_hook_type> = Global::new(None);
static FORK_COUNT: Global<u64> = Global::new(0);
static HAS_REFUSED_FORK: Global<bool> = Global::new(false);
/// The postmaster's next `fork` creates a backend.
pub static HAS_ACCEPTED_CONNECTION: Global<bool> = Global::new(false);

pub unsafe fn enable_deferral() -> io::Result<()> {
    DEFERRAL.set(Some(map_shared_memory(None)?));
    NEXT_LOG_HOOK.set(emit_log_hook);
    emit_log_hook = Some(hide_refusal);
    Ok(())
}

/// A process asks the postmaster for a parallel worker or for autovacuum with `SIGUSR1`. The startup
/// process only reports its progress with it.
pub unsafe fn record_signal(pid: c_int, signal: c_int) {
    if let Some(deferral) = DEFERRAL.get()
        && (pid, signal) == (PostmasterPid, libc::SIGUSR1)
        && !RecoveryInProgress()
    {
        deferral.has_requested_process.store(true, SeqCst);
    }
}

/// Follows each transaction. Each changed row has a WAL record of its own, except those of `COPY`.
pub unsafe fn count_changes() {
    static COUNTED_RECORDS: Global<i64> = Global::new(0);
    add_changes(pgWalUsage.wal_records - COUNTED_RECORDS.replace(pgWalUsage.wal_records));
}

/// Reports changes of an unknown number of rows: those of a `COPY`, or of an earlier run whose statistics
/// the server loads.
pub fn assume_many_changes() {
    add_changes(MIN_CHANGE_COUNT);
}

fn add_changes(count: i64) {
    if let Some(deferral) = DEFERRAL.get().filter(|_| count > 0) {
        deferral.change_count.fetch_add(count, SeqCst);
    }
}

impl Deferral {
    unsafe fn is_active(&self) -> bool {
        let has_work = self.change_count.load(SeqCst) >= MIN_CHANGE_COUNT;
        let duration_micros = if has_work { MIN_DEFERRAL_MICROS } else { MAX_DEFERRAL_MICROS };
        !self.has_requested_process.load(SeqCst)
            && (0..duration_micros).contains(&(GetCurrentTimestamp() - PgStartTime))
    }
}

/// Precedes each `fork` of the postmaster. Returns whether it must fail.
pub unsafe fn defer_fork() -> bool {
    let fork_index = FORK_COUNT.replace(FORK_COUNT.get() + 1);
    let is_deferred = !HAS_ACCEPTED_CONNECTION.take()
        && !REQUIRED_FORK_INDEXES.contains(&fork_index)
        && DEFERRAL.get().is_some_and(|deferral| deferral.is_active());
    HAS_REFUSED_FORK.set(is_deferred);
    is_deferred
}

/// The next message reports the failed `fork`, and names its process. If that is another than expected,
/// the deferral ends, so that the postmaster's retry succeeds.
unsafe extern "C" fn hide_refusal(message: *mut ErrorData) {
    if !HAS_REFUSED_FORK.take() {
        return NEXT_LOG_HOOK.get().map_or((), |hook| hook(message));
    }
    if matches_any_pattern(CStr::from_ptr((*message).message), DEFERRED_FORK_MESSAGES) {
        (*message).output_to_server = false;
    } else {
        DEFERRAL.set(None);
    }
}
