//! An extension's script runs as the superuser, with the tenant's schema on its search path. Most
//! scripts were not written for that, so a tenant's object could take the place of one that they name.
//!
//! Invariant: such a script uses no function or relation of a tenant, and no restricted built-in function.
//! Nothing that it defines belongs to a tenant, or depends on a tenant's object other than a schema or an extension.

use std::{ffi::CStr, ptr};

use crate::{bindings::*, global::Global, server::*};

const STATEMENT_STATISTICS: &CStr = c"pg_stat_statements";
const TRACK_SETTING: &CStr = c"pg_stat_statements.track";
const GRANT_RESET_FUNCTION: &CStr = c"DO $$ DECLARE function_id regprocedure; BEGIN
    FOR function_id IN SELECT oid FROM pg_proc
        WHERE proname = 'pg_stat_statements_reset' AND probin LIKE '%pg_stat_statements'
            AND NOT has_function_privilege('postgres', oid, 'EXECUTE WITH GRANT OPTION')
    LOOP EXECUTE format('GRANT EXECUTE ON FUNCTION %s TO postgres WITH GRANT OPTION', function_id);
    END LOOP; END $$";
/// A format string, whose argument is the extension's ID.
const CHECK_DEFINITIONS: &str = concat!(include_str!("check_extension_definitions.sql"), "\0");

static HAS_CONFIGURED_TRACKING: Global<bool> = Global::new(false);
/// The last extension for which the current command has run a superuser's script, or 0.
static UNCHECKED_EXTENSION_ID: Global<Oid> = Global::new(0);

unsafe fn is_in_superuser_script() -> bool {
    creating_extension && superuser()
}

unsafe fn refuse_object(kind: &str, name: *const std::ffi::c_char) -> ! {
    raise_error(
        INSUFFICIENT_PRIVILEGE,
        format_args!(
            "an extension's script runs as a superuser, and must not use {kind} {}; rename or drop it, \
             or install the extension in another schema",
            DisplayName(CStr::from_ptr(name))
        ),
    )
}

pub unsafe fn check_function(function_id: Oid) {
    if !is_in_superuser_script() {
        return;
    }
    let Some(tuple) = SearchSysCache1(PROCOID as _, function_id as _).as_mut() else { return };
    let owner_id = get_fixed_columns::<FormData_pg_proc>(tuple).proowner;
    let has_default_privileges = heap_attisnull(tuple, Anum_pg_proc_proacl as _, ptr::null_mut());
    ReleaseSysCache(tuple);
    // The constraint of a tenant's domain could call a function such as `pg_read_file`.
    if !superuser_arg(owner_id) || (function_id < FirstNormalObjectId && !has_default_privileges) {
        refuse_object("function", get_func_name(function_id));
    }
}

/// The server calls this before it inlines or looks up a function that is not built in, such as a trigger's.
pub unsafe extern "C" fn check_function_lookup(function_id: Oid) -> bool {
    check_function(function_id);
    false
}

pub unsafe fn check_relation(relation_id: Oid) {
    if !is_in_superuser_script() {
        return;
    }
    let Some(tuple) = SearchSysCache1(RELOID as _, relation_id as _).as_mut() else { return };
    let owner_id = get_fixed_columns::<FormData_pg_class>(tuple).relowner;
    ReleaseSysCache(tuple);
    if !superuser_arg(owner_id) {
        refuse_object("relation", get_rel_name(relation_id));
    }
}

/// Checks the definitions of the extension whose scripts have ended. With `CASCADE`, one command installs several.
unsafe fn check_previous_extension(next_extension_id: Oid) {
    let extension_id = UNCHECKED_EXTENSION_ID.replace(next_extension_id);
    if extension_id != 0 && extension_id != next_extension_id {
        CommandCounterIncrement();
        run_superuser_sql(psprintf(CHECK_DEFINITIONS.as_ptr().cast(), extension_id));
    }
}

pub unsafe fn run_command(statement: *mut Node, execute: impl Fn() + Copy) {
    if is_in_superuser_script() {
        check_previous_extension(CurrentExtensionObject);
    }
    let (name, may_run_update) = match (*statement).type_ {
        T_CreateExtensionStmt => {
            let CreateExtensionStmt { extname, options, .. } = *statement.cast();
            let is_version = |option: &DefElem| CStr::from_ptr(option.defname) == c"new_version";
            (extname, iterate_list(options).any(is_version))
        }
        T_AlterExtensionStmt => ((*statement.cast::<AlterExtensionStmt>()).extname, true),
        _ => return execute(),
    };
    // Its update scripts edit the definitions of a tenant's functions as text, and execute the result.
    if may_run_update && matches_any_pattern(CStr::from_ptr(name), &[c"postgis*"]) {
        let message = "permission denied to select a version of PostGIS; an export and import installs the current one";
        raise_error(INSUFFICIENT_PRIVILEGE, message);
    }
    run_with_error_handler(execute, || UNCHECKED_EXTENSION_ID.set(0));
    check_previous_extension(0);
    set_up_statement_statistics();
}

unsafe fn set_up_statement_statistics() {
    CommandCounterIncrement();
    if creating_extension || get_extension_oid(STATEMENT_STATISTICS.as_ptr(), true) == 0 {
        return;
    }
    HAS_CONFIGURED_TRACKING.set(false);
    // The server then records the privilege as the extension's own, and a dump omits it.
    creating_extension = true;
    run_with_error_handler(
        || run_superuser_sql(GRANT_RESET_FUNCTION.as_ptr()),
        || creating_extension = false,
    );
    creating_extension = false;
}

/// Precedes each query. Only the sessions of a database with `pg_stat_statements` pay for tracking.
pub unsafe fn configure_statement_tracking() {
    if HAS_CONFIGURED_TRACKING.get() || IsInParallelMode() || !IsTransactionState() {
        return;
    }
    HAS_CONFIGURED_TRACKING.set(true);
    let is_preloaded = !GetConfigOption(TRACK_SETTING.as_ptr(), true, false).is_null();
    if is_preloaded && get_extension_oid(STATEMENT_STATISTICS.as_ptr(), true) != 0 {
        for (name, value) in [(TRACK_SETTING, c"top"), (c"compute_query_id", c"on")] {
            // A rollback does not undo a value from this source.
            SetConfigOption(name.as_ptr(), value.as_ptr(), PGC_SUSET, PGC_S_OVERRIDE);
        }
    }
}
