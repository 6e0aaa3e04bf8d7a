//! Enforces rules that no ordinary setting can, because a session can change its settings. This file
//! has the server's hooks, and each submodule has one rule.
//!
//! Invariant: each hook is assigned once, so a library that is loaded later can wrap it.

mod bulk_writes;
mod commit_permits;
mod commits;
mod copied_pages;
mod custom_settings;
mod database_drops;
mod early_cancellation;
mod error_log;
mod extensions;
mod import_commands;
mod message_boundaries;
mod new_large_objects;
mod page_pruning;
mod password_origins;
mod passwords;
mod pooling;
mod publications;
mod raw_xml;
mod read_only;
mod relation_access;
mod schema_changes;
mod slot_access;
mod storage_quota;
mod token_roles;
mod unlogged_relations;
mod vacuum_warnings;
mod verifier_access;

use std::{
    cell::Cell,
    ffi::{c_char, c_int, c_void},
    ptr,
};

use crate::{
    background_processes,
    bindings::*,
    memory_budget,
    server::{get_command_name, is_temporary_relation},
};

/// This library is loaded first, so there is no earlier hook to call.
pub unsafe fn install_hooks() {
    libc::pthread_atfork(None, None, Some(raise_recovery_memory_limit));
    RegisterXactCallback(Some(handle_transaction_event), ptr::null_mut());
    post_parse_analyze_hook = Some(handle_analyzed_query);
    emit_log_hook = Some(error_log::hide_parameters);
    needs_fmgr_hook = Some(extensions::check_function_lookup);
    ExecutorCheckPerms_hook = Some(relation_access::check_relations);
    planner_hook = Some(plan_query);
    ExecutorStart_hook = Some(start_executor);
    ExecutorRun_hook = Some(run_executor);
    ExecutorFinish_hook = Some(finish_executor);
    ProcessUtility_hook = Some(process_utility);
    get_relation_stats_hook = Some(verifier_access::hide_planner_statistics);
    check_password_hook = Some(passwords::record_password_option);
    object_access_hook = Some(handle_object_access);
    shmem_request_hook = Some(import_commands::request_spare_shared_memory);
    message_boundaries::install_message_hook();
    raw_xml::install_output_function();
    read_only::define_setting();
    slot_access::define_setting();
    passwords::define_settings();
    pooling::define_setting();
}

/// Runs in each new process. Recovery needs twice the memory for a WAL record that its writer did.
unsafe extern "C" fn raise_recovery_memory_limit() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    if RecoveryInProgress() && libc::getrlimit(libc::RLIMIT_DATA, &mut limit) == 0 {
        limit.rlim_cur = limit.rlim_max;
        libc::setrlimit(libc::RLIMIT_DATA, &limit);
    }
}

unsafe extern "C" fn handle_transaction_event(event: XactEvent, _: *mut c_void) {
    match event {
        XACT_EVENT_PRE_COMMIT | XACT_EVENT_PRE_PREPARE => {
            unlogged_relations::stop_early_autovacuum();
            bulk_writes::persist_after_checkpoint();
            passwords::prepare_commit();
            commits::prepare_commit();
        }
        XACT_EVENT_COMMIT | XACT_EVENT_ABORT => {
            let is_committed = event == XACT_EVENT_COMMIT;
            commits::end_transaction(is_committed);
            passwords::end_transaction(is_committed);
            copied_pages::end_database_copy(is_committed);
            import_commands::reset_enum_changes();
            new_large_objects::end_transaction();
            background_processes::count_changes();
            memory_budget::join_budget();
        }
        _ => {}
    }
}

unsafe extern "C" fn handle_analyzed_query(
    _: *mut ParseState,
    query: *mut Query,
    _: *mut JumbleState,
) {
    early_cancellation::check_cancellation();
    error_log::record_statement();
    read_only::check_query(query);
    unlogged_relations::rewrite_query(query);
    extensions::configure_statement_tracking();
}

/// The planner reads the first and last rows of an index to estimate a range.
unsafe extern "C" fn plan_query(
    query: *mut Query,
    text: *const c_char,
    options: c_int,
    parameters: ParamListInfo,
) -> *mut PlannedStmt {
    let plan = Cell::new(ptr::null_mut());
    page_pruning::run_query((*query).commandType, || {
        plan.set(standard_planner(query, text, options, parameters))
    });
    plan.get()
}

unsafe extern "C" fn start_executor(query: *mut QueryDesc, flags: c_int) {
    read_only::enforce_access_mode();
    standard_ExecutorStart(query, flags);
}

unsafe extern "C" fn run_executor(
    query: *mut QueryDesc,
    direction: ScanDirection,
    row_count: u64,
    #[cfg(any(feature = "postgres15", feature = "postgres16", feature = "postgres17"))]
    runs_once: bool,
) {
    early_cancellation::check_cancellation();
    let execute = || {
        standard_ExecutorRun(
            query,
            direction,
            row_count,
            #[cfg(any(feature = "postgres15", feature = "postgres16", feature = "postgres17"))]
            runs_once,
        )
    };
    storage_quota::run_query(|| page_pruning::run_query(get_operation(query), execute));
}

/// Runs AFTER triggers and the rest of each data-modifying WITH query.
unsafe extern "C" fn finish_executor(query: *mut QueryDesc) {
    let execute = || standard_ExecutorFinish(query);
    storage_quota::run_query(|| page_pruning::run_query(get_operation(query), execute));
}

/// It is the first field of a `QueryDesc`.
unsafe fn get_operation(query: *mut QueryDesc) -> CmdType {
    *query.cast()
}

unsafe extern "C" fn process_utility(
    statement: *mut PlannedStmt,
    text: *const c_char,
    is_tree_read_only: bool,
    context: ProcessUtilityContext,
    parameters: ParamListInfo,
    environment: *mut QueryEnvironment,
    receiver: *mut DestReceiver,
    completion: *mut QueryCompletion,
) {
    let statement = unlogged_relations::rewrite_command(statement);
    let execute = || {
        standard_ProcessUtility(
            statement,
            text,
            is_tree_read_only,
            context,
            parameters,
            environment,
            receiver,
            completion,
        )
    };
    early_cancellation::check_cancellation();
    let command = get_command_name(statement);
    let execute = || page_pruning::run_command(command, execute);
    let execute = || pooling::run_command((*statement).utilityStmt, command, execute);
    if bulk_writes::handle_persist_request((*statement).utilityStmt) {
        return;
    }
    if read_only::is_read_only() {
        return read_only::run_command(command, execute);
    }
    if import_commands::handle_command(command, text, context) {
        return pooling::record_permanent_state();
    }
    if context != PROCESS_UTILITY_SUBCOMMAND {
        storage_quota::check_command(statement);
    }
    if command == c"COPY" {
        background_processes::assume_many_changes();
    }
    if command == c"ANALYZE" {
        verifier_access::remove_verifier_statistics();
    }
    if command == c"DROP DATABASE" {
        database_drops::record_options((*statement).utilityStmt);
    }
    passwords::reset_statement();
    custom_settings::grant_stored_settings((*statement).utilityStmt);
    let execute = || extensions::run_command((*statement).utilityStmt, execute);
    let execute = || publications::run_command((*statement).utilityStmt, execute);
    let execute = || token_roles::run_command(command, execute);
    let execute = || vacuum_warnings::run_command((*statement).utilityStmt, execute);
    let execute = || bulk_writes::run_command(command, execute);
    schema_changes::run_command(statement, context, || {
        copied_pages::run_command(command, || storage_quota::run_command(command, context, execute))
    });
    new_large_objects::release_locks((*statement).utilityStmt);
    if command == c"CREATE ROLE" || command == c"ALTER ROLE" {
        passwords::record_new_verifier();
    }
}

unsafe extern "C" fn handle_object_access(
    access: ObjectAccessType,
    class_id: Oid,
    object_id: Oid,
    column_number: c_int,
    _: *mut c_void,
) {
    if access == OAT_FUNCTION_EXECUTE {
        extensions::check_function(object_id);
        pooling::record_function_call(object_id);
    }
    match (access, class_id) {
        (OAT_FUNCTION_EXECUTE, _) if read_only::is_read_only() => {
            read_only::check_function(object_id)
        }
        _ if read_only::is_read_only() => {}
        (OAT_FUNCTION_EXECUTE, _) => {
            commits::HAS_CALLED_NEXTVAL.set_if(object_id == F_NEXTVAL);
            slot_access::check_function(object_id);
            import_commands::record_function_call(object_id);
            commits::HAS_CHANGED_DATA.set_if(storage_quota::check_function(object_id));
        }
        (OAT_TRUNCATE, _) => commits::HAS_CHANGED_DATA.set_if(!is_temporary_relation(object_id)),
        (OAT_POST_CREATE | OAT_DROP | OAT_POST_ALTER, AuthIdRelationId) => {
            passwords::record_role_change(object_id)
        }
        (OAT_POST_CREATE, new_large_objects::LARGE_OBJECT_CLASS_ID) => {
            new_large_objects::record_creation(object_id)
        }
        (OAT_DROP, DatabaseRelationId) => database_drops::prepare_drop(object_id),
        (OAT_POST_CREATE, DatabaseRelationId) => copied_pages::CREATED_DATABASE_ID.set(object_id),
        (
            OAT_POST_CREATE | OAT_DROP | OAT_POST_ALTER,
            RelationRelationId | ProcedureRelationId | TypeRelationId,
        ) => {
            let object = ObjectAddress { classId: class_id, objectId: object_id, objectSubId: 0 };
            schema_changes::record_object(object, access == OAT_POST_CREATE && column_number == 0);
            if class_id == TypeRelationId {
                import_commands::record_type_change(access, object_id);
            }
        }
        _ => {}
    }
}
