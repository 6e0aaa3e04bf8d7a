//! Decides who calls the functions that change replication slots. The server checks only the attribute `REPLICATION`
//! of `pagefork_reader`, which read tokens share, and which `postgres` can assume on version 15.

use std::ffi::{CStr, c_int};

use crate::{bindings::*, global::Global, server::*};

const LOGICAL_SLOT_FUNCTIONS: &[&CStr] = &[
    c"pg_copy_logical_replication_slot",
    c"pg_create_logical_replication_slot",
    c"pg_drop_replication_slot",
    c"pg_logical_slot_*",
    c"pg_replication_slot_advance",
];
const PHYSICAL_SLOT_FUNCTIONS: &[&CStr] = &[c"pg_*_physical_replication_slot"];

unsafe extern "C" {
    static max_replication_slots: c_int;
}

static CAN_USE_SLOTS: Global<bool> = Global::new(false);

/// The node sets it for every client's session. It has an effect only in a read-only one.
pub unsafe fn define_setting() {
    define_login_flag(
        c"pagefork.can_use_slots",
        c"Whether a read-only session may use logical replication slots.",
        &CAN_USE_SLOTS,
    );
}

/// Returns whether this read-only session may call the built-in function `name`, although it is volatile.
pub unsafe fn is_permitted_to_reader(name: &CStr) -> bool {
    CAN_USE_SLOTS.get() && matches_any_pattern(name, LOGICAL_SLOT_FUNCTIONS)
}

/// Precedes each call in a session that can write.
pub unsafe fn check_function(function_id: Oid) {
    if max_replication_slots == 0 || !is_built_in_function(function_id) {
        return;
    }
    inspect_function_name(function_id, |name| {
        if [LOGICAL_SLOT_FUNCTIONS, PHYSICAL_SLOT_FUNCTIONS]
            .iter()
            .any(|it| matches_any_pattern(name, it))
        {
            raise_error(
                INSUFFICIENT_PRIVILEGE,
                format_args!(
                    "cannot execute {}: slots need a replication token, or a replication connection",
                    DisplayName(name)
                ),
            );
        }
    });
}
