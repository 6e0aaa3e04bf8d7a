//! Cancels a request that the proxy still held when its cancel request arrived. An idle backend ignores
//! `SIGINT`, so `cancellation.rs` of `pagefork-postgres` sends `SIGUSR2` instead.
//!
//! Invariant: such a cancellation ends with the next `ReadyForQuery`.

use std::{
    ffi::c_int,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use crate::{
    global::Global,
    server::{encode_sqlstate, raise_error},
};

const QUERY_CANCELED: c_int = encode_sqlstate(b"57014");

static IS_CANCELLED: AtomicBool = AtomicBool::new(false);

/// Precedes each `ReadyForQuery`. The first is that of the login, and follows the server's own signal setup.
pub unsafe fn end_request() {
    static HAS_HANDLER: Global<bool> = Global::new(false);
    extern "C" fn handle_signal(_: c_int) {
        IS_CANCELLED.store(true, SeqCst);
    }
    if !HAS_HANDLER.replace(true) {
        libc::signal(libc::SIGUSR2, handle_signal as *const () as libc::sighandler_t);
    }
    IS_CANCELLED.store(false, SeqCst);
}

/// Follows the analysis of each statement, and precedes its execution. A driver can send those as two requests.
pub unsafe fn check_cancellation() {
    if IS_CANCELLED.swap(false, SeqCst) {
        raise_error(QUERY_CANCELED, "canceling statement due to user request");
    }
}
