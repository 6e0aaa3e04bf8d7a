//! Defers the background writer, the WAL writer and the autovacuum launcher, which a short-lived fork
//! never needs. Their `fork` fails, and the postmaster retries it whenever it wakes: at each connection,
//! and at least once a minute. The checkpointer is not deferred, because statements wait for it.

use std::{
    ffi::{CStr, c_int},
    io,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use crate::{bindings::*, global::Global, server::matches_any_pattern, system::map_shared_memory};

const DEFERRAL_MICROS: i64 = 30_000_000;
/// The postmaster first starts the checkpointer, the background writer and the startup process.
const REQUIRED_FORK_INDEXES: [u64; 2] = [0, 2];
/// The messages that report a failed `fork` of the three processes, in every version.
const DEFERRED_FORK_MESSAGES: &[&CStr] = &[
    c"could not fork *background writer* process*",
    c"could not fork *bgwriter* process*",
    c"could not fork *[Ww][Aa][Ll]*writer* process*",
    c"could not fork *autovacuum launcher* process*",
];

/// In shared memory. It is absent if the instance defers no process.
static HAS_REQUESTED_PROCESS: Global<Option<&AtomicBool>> = Global::new(None);
static NEXT_LOG_HOOK: Global<emit_log_hook_type> = Global::new(None);
static FORK_COUNT: Global<u64> = Global::new(0);
static HAS_REFUSED_FORK: Global<bool> = Global::new(false);
/// The postmaster's next `fork` creates a backend.
pub static HAS_ACCEPTED_CONNECTION: Global<bool> = Global::new(false);

pub unsafe fn enable_deferral() -> io::Result<()> {
    HAS_REQUESTED_PROCESS.set(Some(map_shared_memory(None)?));
    NEXT_LOG_HOOK.set(emit_log_hook);
    emit_log_hook = Some(hide_refusal);
    Ok(())
}

/// A process asks the postmaster for a parallel worker or for autovacuum with `SIGUSR1`. The startup
/// process only reports its progress with it.
pub unsafe fn record_signal(pid: c_int, signal: c_int) {
    if let Some(flag) = HAS_REQUESTED_PROCESS.get()
        && (pid, signal) == (PostmasterPid, libc::SIGUSR1)
        && !RecoveryInProgress()
    {
        flag.store(true, SeqCst);
    }
}

/// Precedes each `fork` of the postmaster. Returns whether it must fail.
pub unsafe fn defer_fork() -> bool {
    let fork_index = FORK_COUNT.replace(FORK_COUNT.get() + 1);
    let is_deferred = !HAS_ACCEPTED_CONNECTION.take()
        && !REQUIRED_FORK_INDEXES.contains(&fork_index)
        && HAS_REQUESTED_PROCESS.get().is_some_and(|flag| !flag.load(SeqCst))
        && (0..DEFERRAL_MICROS).contains(&(GetCurrentTimestamp() - PgStartTime));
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
        HAS_REQUESTED_PROCESS.set(None);
    }
}
