//! Tells the node's pooler which session state a backend has. `pool/mod.rs` of `pagefork-postgres` has
//! the other side.

use std::{
    ffi::{CStr, c_char},
    mem::MaybeUninit,
    slice,
};

use pagefork_instance_memory::pool_messages::*;

use crate::{bindings::*, global::Global, server::*};

const MAX_SERIALIZED_BYTES: usize = 32 << 10;
const MAX_REPORT_BYTES: usize = 8 << 10;
#[rustfmt::skip]
const STATELESS_COMMANDS: &[NodeTag] = &[
    T_CopyStmt, T_LockStmt, T_NotifyStmt, T_TransactionStmt, T_VariableSetStmt, T_VariableShowStmt,
];
/// `DISCARD ALL` keeps the seed, and a temporary slot.
const PERMANENT_FUNCTIONS: &[&CStr] = &[c"setseed", c"pg_c*_replication_slot"];
const LOCK_FUNCTIONS: &[&CStr] = &[c"pg_*advisory_lock*", c"pg_advisory_unlock*"];
/// Each transaction assigns the first three anew. `role` is reported last.
#[rustfmt::skip]
const OMITTED_SETTINGS: &[&CStr] = &[
    c"transaction_deferrable", c"transaction_isolation", c"transaction_read_only", c"role",
    c"session_authorization",
];

static IS_POOLED: Global<bool> = Global::new(false);
static IS_LOGIN: Global<bool> = Global::new(true);
static FLAGS: Global<u8> = Global::new(0);
static LAST_REPORT: Global<Vec<u8>> = Global::new(Vec::new());

/// Only the startup packet can set it, and the proxy's value is its last.
pub unsafe fn define_setting() {
    define_login_flag(
        c"pagefork.pooled",
        c"Whether the backend belongs to the node's pooler.",
        &IS_POOLED,
    );
}

fn add_flag(flag: u8) {
    FLAGS.update(|flags| flags | flag);
}

pub fn record_permanent_state() {
    add_flag(HAS_PERMANENT_STATE);
}

pub unsafe fn record_function_call(function_id: Oid) {
    if IS_POOLED.get() && is_built_in_function(function_id) && is_volatile_function(function_id) {
        add_flag(inspect_function_name(function_id, |name| {
            if matches_any_pattern(name, PERMANENT_FUNCTIONS) {
                HAS_PERMANENT_STATE
            } else if matches_any_pattern(name, LOCK_FUNCTIONS) {
                HAS_CHANGED_OBJECTS
            } else {
                0
            }
        }));
    }
}

pub unsafe fn run_command(statement: *mut Node, command: &CStr, execute: impl Fn() + Copy) {
    if !IS_POOLED.get() || STATELESS_COMMANDS.contains(&(*statement).type_) {
        return execute();
    }
    add_flag(HAS_CHANGED_OBJECTS);
    if command == c"DEALLOCATE" {
        // The client may have prepared the statement on another backend.
        let name = (*statement.cast::<DeallocateStmt>()).name;
        DropPreparedStatement(name, false);
        return send_message(DEALLOCATION, CStr::from_ptr(name).to_bytes());
    }
    execute();
    if command == c"DEALLOCATE ALL" || command == c"DISCARD ALL" {
        send_message(DEALLOCATION, b"");
    }
}

/// Precedes each `ReadyForQuery` outside a transaction.
pub unsafe fn report_state() {
    if !IS_POOLED.get() {
        return;
    }
    let mut buffer = MaybeUninit::<[u8; MAX_SERIALIZED_BYTES]>::uninit();
    let start = buffer.as_mut_ptr().cast::<u8>();
    let report = (EstimateGUCStateSpace() <= MAX_SERIALIZED_BYTES).then(|| {
        SerializeGUCState(MAX_SERIALIZED_BYTES, start.cast());
        let length = start.cast::<usize>().read_unaligned();
        let role = CStr::from_ptr(GetConfigOption(c"role".as_ptr(), false, false));
        encode_report(slice::from_raw_parts(start.add(size_of::<usize>()), length), role)
    });
    let mut report = report.flatten().unwrap_or_else(|| vec![HAS_PERMANENT_STATE]);
    report[0] |= FLAGS.take();
    IS_LOGIN.set(false);
    let must_send = report[0] != 0 || report != LAST_REPORT.take();
    let body = &raw const report[..];
    LAST_REPORT.set(report);
    if must_send {
        send_message(STATE_REPORT, &*body);
    }
}

/// `entries` has the format of `serialize_variable` in guc.c. Returns `None` if another backend cannot
/// adopt the settings.
fn encode_report(mut entries: &[u8], role: &CStr) -> Option<Vec<u8>> {
    let mut report = vec![0];
    let sources = match IS_LOGIN.get() {
        true => PGC_S_GLOBAL..=PGC_S_DATABASE_USER,
        false => PGC_S_SESSION..=PGC_S_SESSION,
    };
    while !entries.is_empty() {
        let (name, value) = (take_string(&mut entries)?, take_string(&mut entries)?);
        if !take_string(&mut entries)?.is_empty() {
            // The line number follows a file name.
            take_integer(&mut entries)?;
        }
        let [source, _context, _role_id] = [(); 3].map(|()| take_integer(&mut entries));
        if sources.contains(&source?) {
            if name == c"seed" {
                return None;
            } else if !OMITTED_SETTINGS.contains(&name) {
                report.extend([name, value].iter().flat_map(|text| text.to_bytes_with_nul()));
            }
        }
    }
    report.extend([c"role", role].iter().flat_map(|text| text.to_bytes_with_nul()));
    (report.len() <= MAX_REPORT_BYTES).then_some(report)
}

fn take_string<'a>(bytes: &mut &'a [u8]) -> Option<&'a CStr> {
    let text = CStr::from_bytes_until_nul(bytes).ok()?;
    *bytes = &bytes[text.count_bytes() + 1..];
    Some(text)
}

fn take_integer(bytes: &mut &[u8]) -> Option<u32> {
    Some(u32::from_ne_bytes(bytes.split_off(..size_of::<u32>())?.try_into().ok()?))
}

unsafe fn send_message(message_type: u8, body: &[u8]) {
    if let Some(put_message) = (*PqCommMethods).putmessage {
        put_message(message_type as c_char, body.as_ptr().cast(), body.len());
    }
}
