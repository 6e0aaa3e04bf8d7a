//! Defers the background writer, the WAL writer and the autovacuum launcher, which a fork needs only if it
//! runs for long and changes many rows, and the checkpointer until a process needs it.
//!
//! Their `fork` fails, and the postmaster retries it whenever it wakes: at each connection,
//! and at least once a minute.
//!
//! Invariant: no process waits for a deferred checkpointer without requesting it. `RequestCheckpoint` and
//! `RegisterSyncRequest` sleep between their attempts, or log that it is not running. Nothing else needs it
//! before the shutdown.

use std::{
    ffi::{CStr, c_int},
    io,
    sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst},
    time::Duration,
};

use crate::{bindings::*, global::Global, server::matches_any_pattern, system::map_shared_memory};

const MIN_DEFERRAL_MICROS: i64 = 30_000_000;
/// A table can have lower thresholds than [`MIN_CHANGE_COUNT`].
const MAX_DEFERRAL_MICROS: i64 = 600_000_000;
/// By default, autovacuum neither vacuums nor analyzes a table with fewer changed rows.
const MIN_CHANGE_COUNT: i64 = 50;
/// The checkpointer and the background writer precede the startup process.
const STARTUP_FORK_INDEX: u64 = 2;
/// `RequestCheckpoint` would sleep for 100 ms, and the checkpointer normally starts within this time.
const CHECKPOINTER_START_DURATION: Duration = Duration::from_millis(5);
const MISSING_CHECKPOINTER_MESSAGE: &CStr = c"could not * checkpoint: checkpointer is not running";
const SHUTDOWN_MESSAGE: &CStr = c"received * shutdown request";
/// The messages that report a failed `fork` of the four processes, in every version.
const DEFERRED_FORK_MESSAGES: &[&CStr] = &[
    c"could not fork *checkpointer* process*",
    c"could not fork *background writer* process*",
    c"could not fork *bgwriter* process*",
    c"could not fork *[Ww][Aa][Ll]*writer* process*",
    c"could not fork *autovacuum launcher* process*",
];

struct Deferral {
    has_requested_process: AtomicBool,
    /// It permits one `fork`. The postmaster tries the checkpointer's first.
    is_checkpointer_requested: AtomicBool,
    is_checkpointer_running: AtomicBool,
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
    emit_log_hook = Some(handle_message);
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

/// Precedes each wait that has a timeout, and returns how long it should last. The caller may be waiting for the
/// checkpointer. Any other reason only starts that needlessly.
pub unsafe fn prepare_sleep(duration: Duration) -> Duration {
    static IS_FIRST_REQUEST: Global<bool> = Global::new(true);
    match request_checkpointer() && IS_FIRST_REQUEST.take() {
        true => duration.min(CHECKPOINTER_START_DURATION),
        false => duration,
    }
}

/// Returns false if it is running. The postmaster of version 15 can miss a signal, so each call sends one.
unsafe fn request_checkpointer() -> bool {
    let Some(deferral) = DEFERRAL.get().filter(|_| IsUnderPostmaster) else { return false };
    if MyBackendType == B_CHECKPOINTER {
        deferral.is_checkpointer_running.store(true, SeqCst);
    }
    let is_missing = !deferral.is_checkpointer_running.load(SeqCst);
    if is_missing {
        deferral.is_checkpointer_requested.store(true, SeqCst);
        libc::syscall(libc::SYS_kill, PostmasterPid, libc::SIGUSR1);
    }
    is_missing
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
    fn take_checkpointer_request(&self) -> bool {
        self.is_checkpointer_requested.swap(false, SeqCst)
            && !self.is_checkpointer_running.load(SeqCst)
    }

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
        && fork_index != STARTUP_FORK_INDEX
        && DEFERRAL.get().is_some_and(|it| it.is_active() && !it.take_checkpointer_request());
    HAS_REFUSED_FORK.set(is_deferred);
    is_deferred
}

/// The message after a refusal reports the failed `fork`, and names its process. If that is another than expected,
/// the deferral ends, so that the postmaster's retry succeeds. So it does for the checkpoint of a shutdown.
unsafe extern "C" fn handle_message(message: *mut ErrorData) {
    let matches_message = |patterns: &[&CStr]| {
        (*message).elevel < ERROR as c_int
            && matches_any_pattern(CStr::from_ptr((*message).message), patterns)
    };
    let has_refused_fork = HAS_REFUSED_FORK.take();
    if (has_refused_fork && matches_message(DEFERRED_FORK_MESSAGES))
        || (matches_message(&[MISSING_CHECKPOINTER_MESSAGE]) && request_checkpointer())
    {
        return (*message).output_to_server = false;
    }
    if has_refused_fork || (!IsUnderPostmaster && matches_message(&[SHUTDOWN_MESSAGE])) {
        DEFERRAL.set(None);
    }
    NEXT_LOG_HOOK.get().map_or((), |hook| hook(message))
}
