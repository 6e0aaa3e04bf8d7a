//! Makes each table and sequence that is declared `UNLOGGED` a logged one. Its rows would otherwise be on
//! one query node, which can lose the branch at any time.
//!
//! Invariant: no statement makes a relation unlogged. Each one that the server derives, such as the elements of
//! `CREATE SCHEMA` or the sequence of an identity column, passes the utility hook too.

use std::{
    ffi::{CStr, c_char},
    ptr,
};

use crate::{bindings::*, global::Global, server::*};

unsafe fn report_change(relation: *const RangeVar) {
    let name = DisplayName(CStr::from_ptr((*relation).relname));
    let message = format_args!("UNLOGGED is ignored, so relation \"{name}\" is logged");
    report_message(NOTICE, SUCCESSFUL_COMPLETION, message);
}

unsafe fn is_unlogged(relation: *const RangeVar) -> bool {
    (*relation).relpersistence as u8 == RELPERSISTENCE_UNLOGGED
}

unsafe fn set_logged(relation: *mut RangeVar) {
    (*relation).relpersistence = RELPERSISTENCE_PERMANENT as c_char;
    report_change(relation);
}

/// Follows the analysis of a statement. `EXPLAIN ANALYZE` runs `CREATE TABLE AS` and `SELECT INTO` without
/// the utility hook, also if they are prepared.
pub unsafe fn rewrite_query(query: *mut Query) {
    let statement = (*query).utilityStmt;
    if !statement.is_null() && (*statement).type_ == T_CreateTableAsStmt {
        let relation = (*(*statement.cast::<CreateTableAsStmt>()).into).rel;
        if is_unlogged(relation) {
            set_logged(relation);
        }
    }
}

/// Returns the statement to run. It changes a copy, because `statement` can belong to a cached plan.
pub unsafe fn rewrite_command(statement: *mut PlannedStmt) -> *mut PlannedStmt {
    let node = (*statement).utilityStmt;
    if !find_created_relation(node).is_some_and(|relation| is_unlogged(relation))
        && iterate_unlogged_actions(node).next().is_none()
    {
        return statement;
    }
    let copy = copyObjectImpl(statement.cast()).cast::<PlannedStmt>();
    let node = (*copy).utilityStmt;
    if let Some(relation) = find_created_relation(node) {
        set_logged(relation);
    }
    // The server still checks the relation's kind and owner.
    for action in iterate_unlogged_actions(node) {
        (*action).subtype = AT_SetLogged;
        report_change((*node.cast::<AlterTableStmt>()).relation);
    }
    copy
}

unsafe fn find_created_relation(node: *mut Node) -> Option<*mut RangeVar> {
    match (*node).type_ {
        T_CreateStmt => Some((*node.cast::<CreateStmt>()).relation),
        T_CreateSeqStmt => Some((*node.cast::<CreateSeqStmt>()).sequence),
        _ => None,
    }
}

/// Returns each `SET UNLOGGED` of `ALTER TABLE` or `ALTER SEQUENCE`.
unsafe fn iterate_unlogged_actions(node: *mut Node) -> impl Iterator<Item = *mut AlterTableCmd> {
    let actions = match (*node).type_ {
        T_AlterTableStmt => (*node.cast::<AlterTableStmt>()).cmds,
        _ => ptr::null_mut(),
    };
    iterate_pointers::<AlterTableCmd>(actions).filter(|&it| (*it).subtype == AT_SetUnLogged)
}

/// Precedes each commit. An autovacuum worker commits once before it opens a table. It must not open one that
/// an earlier release has stored as unlogged, until `unlogged_conversion.rs` of `pagefork-postgres` has converted it.
pub unsafe fn stop_early_autovacuum() {
    static HAS_CHECKED: Global<bool> = Global::new(false);
    if MyBackendType != B_AUTOVAC_WORKER || HAS_CHECKED.replace(true) {
        return;
    }
    let relation = relation_open(RelationRelationId, AccessShareLock as _);
    let scan = systable_beginscan(relation, 0, false, ptr::null_mut(), 0, ptr::null_mut());
    while let Some(tuple) = systable_getnext(scan).as_ref() {
        let class = get_fixed_columns::<FormData_pg_class>(tuple);
        // These have no files, and so alone they cause no conversion.
        let is_partitioned =
            [RELKIND_PARTITIONED_TABLE, RELKIND_PARTITIONED_INDEX].contains(&(class.relkind as u8));
        if class.relpersistence as u8 == RELPERSISTENCE_UNLOGGED && !is_partitioned {
            raise_error(OBJECT_IN_USE, "autovacuum waits for the conversion of unlogged tables");
        }
    }
    systable_endscan(scan);
    relation_close(relation, AccessShareLock as _);
}
