//! The commands with which `pagefork import` ends a transaction of its script inside its own. They call
//! the steps of the server's `CommitTransaction` that affect only the session, in the same order.

use std::{
    ffi::{CStr, c_char, c_int},
    ptr,
};

use crate::{bindings::*, global::Global, server::*};

/// Without this library, the server refuses these. RESET takes no snapshot, like COMMIT.
const END_TRANSACTION: &[u8] = b"RESET pagefork_transaction";
/// The caller has established that only checks of keys can be pending.
const END_TRANSACTION_WITHOUT_CHECKS: &[u8] = b"RESET pagefork_transaction_without_checks";
/// These two switch the connection's encoding, but not the setting `client_encoding`, which belongs
/// to the script.
const USE_UTF8: &[u8] = b"RESET pagefork_utf8";
const USE_SCRIPT_ENCODING: &[u8] = b"RESET pagefork_encoding";
/// The server refuses READ WRITE after the real transaction's first query.
const ENABLE_WRITES: &[u8] = b"RESET pagefork_read_only";
/// Restores the access mode that the script's transaction has outside its own savepoints.
const RESTORE_BLOCK_MODE: &[u8] = b"RESET pagefork_block_mode";
const BEGIN_IMPORT: &[u8] = b"RESET pagefork_import";
/// Since version 16, gives the current user what `createrole_self_grant` would have, for each role that the
/// transaction has created. A `GRANT` would list all that user's memberships again for each role.
const JOIN_NEW_ROLES: &[u8] = b"RESET pagefork_new_roles";
/// A format string, whose argument is the current user's ID. That user could grant each of these roles itself.
const INSERT_MEMBERSHIPS: &CStr = c"
    WITH own AS MATERIALIZED (SELECT xmin AS creator_id, * FROM pg_auth_members WHERE member = %u),
    memberships AS (
        INSERT INTO pg_auth_members
        SELECT pg_nextoid('pg_auth_members', 'oid', 'pg_auth_members_oid_index'), roleid, member, member, false, true, true
        FROM (SELECT roleid, member FROM own WHERE grantor = 10 AND admin_option AND age(creator_id) <= 0
            EXCEPT SELECT roleid, member FROM own WHERE grantor = member) AS new_roles
        RETURNING tableoid, oid, grantor)
    INSERT INTO pg_shdepend SELECT 0, tableoid, oid, 0, 'pg_authid'::regclass, grantor, 'a' FROM memberships";
/// After [`BEGIN_IMPORT`], a command with this prefix is parsed, but not executed.
const SYNTAX_CHECK_PREFIX: &[u8] = b"/* pagefork: check syntax */";
/// The lock table grows into spare shared memory, which occupies no RAM until then.
const SPARE_SHARED_MEMORY_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Utf8State {
    Disabled,
    Enabled,
    /// From a call of `pg_client_encoding()` until the next top-level utility statement.
    Suspended,
}

static IS_IMPORT: Global<bool> = Global::new(false);
static IS_BLOCK_READ_ONLY: Global<bool> = Global::new(false);
static HAS_SET_CONSTRAINTS: Global<bool> = Global::new(false);
static HAS_RUN_COMMAND: Global<bool> = Global::new(false);
/// Since the last [`END_TRANSACTION`]. A function's command may have created a deferred trigger.
static HAS_RUN_NESTED_COMMAND: Global<bool> = Global::new(false);
/// Earlier transactions of the script may have left checks of keys.
static HAS_POSTPONED_CHECKS: Global<bool> = Global::new(false);
static HAS_FAILED_ON_POSTPONED_CHECKS: Global<bool> = Global::new(false);
/// Since the last top-level utility statement, the session user has lacked a privilege of a superuser.
static HAS_PRIVILEGE_ERROR: Global<bool> = Global::new(false);
static UTF8_STATE: Global<Utf8State> = Global::new(Utf8State::Disabled);
static HAS_CALLED_CLIENT_ENCODING: Global<bool> = Global::new(false);
/// The types that the real transaction has created.
static CREATED_TYPE_IDS: Global<*mut List> = Global::new(ptr::null_mut());
static HAS_ALTERED_COMMITTED_ENUM: Global<bool> = Global::new(false);

/// An import holds a lock on each relation that it creates.
pub unsafe extern "C" fn request_spare_shared_memory() {
    RequestAddinShmemSpace(SPARE_SHARED_MEMORY_BYTES);
}

pub unsafe fn record_type_change(access: ObjectAccessType, type_id: Oid) {
    if access == OAT_POST_CREATE {
        run_in_transaction_context(|| CREATED_TYPE_IDS.update(|ids| lappend_oid(ids, type_id)));
    } else if access == OAT_POST_ALTER && type_is_enum(type_id) {
        HAS_ALTERED_COMMITTED_ENUM.set_if(!list_member_oid(CREATED_TYPE_IDS.get(), type_id));
    }
}

pub fn reset_enum_changes() {
    CREATED_TYPE_IDS.set(ptr::null_mut());
    HAS_ALTERED_COMMITTED_ENUM.set(false);
}

/// Runs while an error propagates, before a function can handle it.
pub unsafe fn record_error() {
    let sqlstate = geterrcode();
    HAS_PRIVILEGE_ERROR.set_if(
        IS_IMPORT.get() && sqlstate == INSUFFICIENT_PRIVILEGE && GetUserId() == GetSessionUserId(),
    );
    if HAS_POSTPONED_CHECKS.get() && sqlstate == OBJECT_IN_USE {
        run_in_transaction_context(|| {
            let error = CopyErrorData();
            let message = (*error).message;
            HAS_FAILED_ON_POSTPONED_CHECKS.set_if(
                !message.is_null()
                    && CStr::from_ptr(message).to_string_lossy().contains("pending trigger events"),
            );
            FreeErrorData(error);
        });
    }
}

/// Makes `pg_client_encoding()` return the script's encoding. The statement's text is already converted.
pub unsafe fn record_function_call(function_id: Oid) {
    if function_id == F_PG_CLIENT_ENCODING {
        HAS_CALLED_CLIENT_ENCODING.set(true);
        if UTF8_STATE.get() == Utf8State::Enabled {
            set_utf8_state(Utf8State::Suspended);
        }
    }
}

unsafe fn set_utf8_state(state: Utf8State) {
    let encoding = match state {
        Utf8State::Enabled => PG_UTF8 as c_int,
        _ => pg_valid_client_encoding(GetConfigOption(c"client_encoding".as_ptr(), false, false)),
    };
    if PrepareClientEncoding(encoding) < 0 || SetClientEncoding(encoding) < 0 {
        raise_error(FEATURE_NOT_SUPPORTED, "the database's encoding has no conversion from UTF8");
    }
    UTF8_STATE.set(state);
}

/// Precedes every utility statement. Returns whether it was one of the import's commands.
pub unsafe fn handle_command(
    command: &CStr,
    text: *const c_char,
    context: ProcessUtilityContext,
) -> bool {
    let is_top_level = context == PROCESS_UTILITY_TOPLEVEL;
    if is_top_level && handle_top_level_command(CStr::from_ptr(text).to_bytes()) {
        return true;
    }
    // The import needs the warning about a command without effect, which a function could suppress.
    if IS_IMPORT.get() && [c"GRANT", c"REVOKE"].contains(&command) {
        let (name, value) = (c"client_min_messages".as_ptr(), c"warning".as_ptr());
        set_config_option(
            name,
            value,
            PGC_USERSET,
            PGC_S_SESSION,
            GUC_ACTION_LOCAL,
            true,
            0,
            false,
        );
    }
    HAS_RUN_COMMAND.set(true);
    HAS_RUN_NESTED_COMMAND.set_if(!is_top_level);
    HAS_SET_CONSTRAINTS.set_if(command == c"SET CONSTRAINTS");
    false
}

unsafe fn handle_top_level_command(text: &[u8]) -> bool {
    // An error that has reached the client has aborted the transaction.
    if HAS_PRIVILEGE_ERROR.take() && !IsAbortedTransactionBlockState() {
        raise_error(
            FEATURE_NOT_SUPPORTED,
            "an exception handler has caught insufficient_privilege, which a superuser would not \
             get; run that command as its own statement, or use psql",
        );
    }
    match text {
        END_TRANSACTION => {
            end_script_transaction(true);
            HAS_RUN_NESTED_COMMAND.set(false);
        }
        END_TRANSACTION_WITHOUT_CHECKS => end_script_transaction(false),
        _ => return handle_session_command(text),
    }
    true
}

/// Precedes every other top-level utility statement, such as SAVEPOINT. Returns whether it must not run.
unsafe fn handle_session_command(text: &[u8]) -> bool {
    // The second level is the savepoint that stands for the script's transaction.
    if GetCurrentTransactionNestLevel() <= 2 {
        IS_BLOCK_READ_ONLY.set(XactReadOnly);
    }
    if UTF8_STATE.get() == Utf8State::Suspended {
        set_utf8_state(Utf8State::Enabled);
    }
    match text {
        BEGIN_IMPORT => IS_IMPORT.set(true),
        USE_UTF8 => {
            set_utf8_state(Utf8State::Enabled);
            // The server reports a call only when it initializes the expression, which PL/pgSQL caches.
            if HAS_CALLED_CLIENT_ENCODING.get() {
                ResetPlanCache();
            }
        }
        USE_SCRIPT_ENCODING => set_utf8_state(Utf8State::Disabled),
        JOIN_NEW_ROLES if IS_IMPORT.get() && has_owner_privileges() => {
            run_superuser_sql(psprintf(INSERT_MEMBERSHIPS.as_ptr(), GetUserId()));
        }
        ENABLE_WRITES => XactReadOnly = false,
        RESTORE_BLOCK_MODE => XactReadOnly = IS_BLOCK_READ_ONLY.get(),
        _ => return IS_IMPORT.get() && text.starts_with(SYNTAX_CHECK_PREFIX),
    }
    true
}

unsafe fn end_script_transaction(must_fire_triggers: bool) {
    if HAS_FAILED_ON_POSTPONED_CHECKS.get() {
        raise_error(
            OBJECT_IN_USE,
            "a function's command failed on the pending checks of deferred keys of a preceding \
             INSERT or COPY; put COMMIT before this statement",
        );
    }
    // The server's state for an open savepoint would not survive these calls.
    if GetCurrentTransactionNestLevel() != 1 {
        raise_error(NO_ACTIVE_SQL_TRANSACTION, "SAVEPOINT can only be used in transaction blocks");
    }
    let mut has_closed_cursor = true;
    while has_closed_cursor {
        HAS_POSTPONED_CHECKS.set(
            !must_fire_triggers && !HAS_RUN_NESTED_COMMAND.get() && !HAS_SET_CONSTRAINTS.get(),
        );
        if !HAS_POSTPONED_CHECKS.get() {
            AfterTriggerFireDeferred();
        }
        // The call detaches this command's resource owner, which a real commit would delete.
        let resource_owner = (*ActivePortal).resowner;
        has_closed_cursor = PreCommit_Portals(false);
        (*ActivePortal).resowner = resource_owner;
    }
    // This is conditional because it leaks memory until the real transaction ends.
    if HAS_SET_CONSTRAINTS.take() {
        AfterTriggerEndXact(true);
        AfterTriggerBeginXact();
    }
    PreCommit_on_commit_actions();
    AtEOXact_LargeObject(true);
    AtEOXact_GUC(true, 1);
    AtStart_GUC();
    XactReadOnly = DefaultXactReadOnly;
    // This permits the use of new enum values. After a failed import, no index of a type that it has
    // created remains.
    if !HAS_ALTERED_COMMITTED_ENUM.get() {
        AtEOXact_Enum();
    }
    // PL/pgSQL keeps the state of an expression, with its domain constraints, until the real
    // transaction or the plan ends.
    if HAS_RUN_COMMAND.take() {
        ResetPlanCache();
    }
}
