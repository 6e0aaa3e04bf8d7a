//! Reports a schema change to the page file system before its commit record is written.
//!
//! A tenant's definition is a schema change, unless it affects relations, types or functions, and all
//! of them are temporary.

use std::ffi::CStr;

use pagefork_instance_memory::Operation;

use crate::{
    bindings::*,
    global::Global,
    node_calls::call_node,
    server::{get_command_name, is_definition, matches_any_pattern},
};

/// Any other definition changes an object that [`count_object`] ignores, even if it also affects
/// temporary ones.
#[rustfmt::skip]
const COUNTED_COMMANDS: &[&CStr] = &[
    c"* DOMAIN", c"* FUNCTION", c"* INDEX", c"* PROCEDURE", c"* ROUTINE", c"* SEQUENCE", c"* TABLE",
    c"* TYPE", c"* VIEW", c"CLUSTER", c"CREATE TABLE AS", c"EXECUTE", c"EXPLAIN", c"SELECT INTO",
];

#[derive(Clone, Copy, PartialEq)]
enum SchemaState {
    Unchanged,
    Changed,
    ChangeReported,
}

/// The state in the current transaction.
static SCHEMA_STATE: Global<SchemaState> = Global::new(SchemaState::Unchanged);
/// The numbers of objects that statements have affected.
static PERMANENT_COUNT: Global<u64> = Global::new(0);
static TEMPORARY_COUNT: Global<u64> = Global::new(0);
/// The last object that was created. Its row is visible only after the statement.
static CREATED_OBJECT: Global<Option<ObjectAddress>> = Global::new(None);
/// A top-level definition is running. With CONCURRENTLY, it commits several transactions.
pub static IS_DEFINITION_UNCOMMITTED: Global<bool> = Global::new(false);

pub fn has_changed_schema() -> bool {
    SCHEMA_STATE.get() != SchemaState::Unchanged
}

pub fn reset_state() {
    SCHEMA_STATE.set(SchemaState::Unchanged);
}

pub unsafe fn report_pending_change() {
    if IS_DEFINITION_UNCOMMITTED.take() || SCHEMA_STATE.get() == SchemaState::Changed {
        // It fails only if the commit will.
        let _ = call_node(Operation::ReportSchemaChange, 0);
        SCHEMA_STATE.set(SchemaState::ChangeReported);
    }
}

pub unsafe fn record_object(object: ObjectAddress, is_new: bool) {
    if is_new { CREATED_OBJECT.set(Some(object)) } else { count_object(object) }
}

/// Ignores an object whose row is not visible.
unsafe fn count_object(object: ObjectAddress) {
    let namespace_id = match object.classId {
        RelationRelationId => get_rel_namespace(object.objectId),
        ProcedureRelationId => get_func_namespace(object.objectId),
        TypeRelationId if get_typtype(object.objectId) != 0 => get_object_namespace(&object),
        _ => 0,
    };
    if namespace_id != 0 {
        let is_temporary = isAnyTempNamespace(namespace_id);
        (if is_temporary { &TEMPORARY_COUNT } else { &PERMANENT_COUNT }).update(|count| count + 1);
    }
}

unsafe fn count_created_object() {
    if let Some(object) = CREATED_OBJECT.take() {
        count_object(object);
    }
}

pub unsafe fn run_command(
    statement: *mut PlannedStmt,
    context: ProcessUtilityContext,
    execute: impl Fn() + Copy,
) {
    if context == PROCESS_UTILITY_SUBCOMMAND || !is_definition(statement) || superuser() {
        return execute();
    }
    // The object may belong to an enclosing definition.
    count_created_object();
    let (previous_permanent_count, previous_temporary_count) =
        (PERMANENT_COUNT.get(), TEMPORARY_COUNT.get());
    let command = get_command_name(statement);
    // Inside a transaction block it commits nothing, and its failure may abort only a savepoint.
    let may_commit = context == PROCESS_UTILITY_TOPLEVEL && !IsTransactionBlock();
    IS_DEFINITION_UNCOMMITTED.set_if(may_commit);
    execute();
    // Only the statement's first commit is reported, so that its previous_lsn undoes all of it.
    let has_committed = may_commit && !IS_DEFINITION_UNCOMMITTED.take();
    if has_committed || has_changed_schema() {
        return;
    }
    CommandCounterIncrement();
    count_created_object();
    if PERMANENT_COUNT.get() != previous_permanent_count
        || TEMPORARY_COUNT.get() == previous_temporary_count
        || !matches_any_pattern(command, COUNTED_COMMANDS)
    {
        SCHEMA_STATE.set(SchemaState::Changed);
    }
    // Its temporary objects say nothing about an enclosing definition.
    TEMPORARY_COUNT.set(previous_temporary_count);
}
