//! Invariant: while a backend executes or waits, its sent bytes end at a message boundary, so the proxy
//! can insert a probe. The server itself sends a full buffer and keeps the rest of the last message.

use std::{
    ffi::{c_char, c_int},
    ptr, slice,
};

use libc::EOF;

use super::{early_cancellation, pooling, vacuum_warnings::is_notice_suppressed};
use crate::{bindings::*, global::Global, memory_budget};

const MESSAGE_HEADER_BYTES: usize = 5;
/// `PQ_SEND_BUFFER_SIZE` of libpq/pqcomm.c
const SEND_BUFFER_BYTES: usize = 8192;

static SOCKET_METHODS: Global<*const PQcommMethods> = Global::new(ptr::null());
static BUFFERED_BYTES: Global<usize> = Global::new(0);

pub unsafe fn install_message_hook() {
    SOCKET_METHODS.set(PqCommMethods);
    let methods = PQcommMethods { putmessage: Some(put_whole_message), ..*PqCommMethods };
    PqCommMethods = Box::into_raw(Box::new(methods));
}

unsafe extern "C" fn put_whole_message(
    message_type: c_char,
    body: *const c_char,
    body_bytes: usize,
) -> c_int {
    let PQcommMethods {
        flush: Some(flush),
        is_send_pending: Some(is_send_pending),
        putmessage: Some(put_message),
        ..
    } = *SOCKET_METHODS.get()
    else {
        unreachable!("the server defines every method of a socket")
    };
    if message_type as u8 == b'N'
        && is_notice_suppressed(slice::from_raw_parts(body.cast(), body_bytes))
    {
        return 0;
    }
    if message_type as u8 == b'Z' {
        early_cancellation::end_request();
        memory_budget::release_freed_memory();
        if *body as u8 == b'I' {
            pooling::report_state();
        }
    }
    let message_bytes = MESSAGE_HEADER_BYTES + body_bytes;
    if BUFFERED_BYTES.get() + message_bytes > SEND_BUFFER_BYTES && flush() != 0 {
        return EOF;
    }
    BUFFERED_BYTES.update(|bytes| message_bytes + if is_send_pending() { bytes } else { 0 });
    match put_message(message_type, body, body_bytes) {
        0 if BUFFERED_BYTES.get() > SEND_BUFFER_BYTES => flush(),
        result => result,
    }
}
