//! Lets `postgres` create a publication `FOR ALL TABLES`. The server reserves that for a superuser because it
//! publishes the tables of every role, which `postgres` can read anyway.
//!
//! Such a statement has no row filter, so it runs none of the tenant's code as the superuser.

use std::ffi::c_char;

use crate::{
    bindings::*,
    server::{has_owner_privileges, run_as_superuser, run_superuser_sql},
};

/// A format string, whose argument is the owner's ID. `ALTER PUBLICATION` would refuse that owner, and no other
/// publication belongs to the superuser.
const SET_OWNER: &std::ffi::CStr = c"
    WITH publication AS (
        UPDATE pg_publication SET pubowner = %u WHERE pubowner = current_user::regrole RETURNING tableoid, oid, pubowner)
    INSERT INTO pg_shdepend
    SELECT pg_database.oid, publication.tableoid, publication.oid, 0, 'pg_authid'::regclass, pubowner, 'o'
    FROM publication, pg_database WHERE datname = current_database()";

/// The server's declaration, which is the same in versions 15 to 18.
#[repr(C)]
struct CreatePublicationStmt {
    type_: NodeTag,
    pubname: *mut c_char,
    options: *mut List,
    pubobjects: *mut List,
    for_all_tables: bool,
}

pub unsafe fn run_command(statement: *mut Node, execute: impl Fn() + Copy) {
    if (*statement).type_ != T_CreatePublicationStmt
        || !(*statement.cast::<CreatePublicationStmt>()).for_all_tables
        || !has_owner_privileges()
    {
        return execute();
    }
    run_as_superuser(execute);
    CommandCounterIncrement();
    run_superuser_sql(psprintf(SET_OWNER.as_ptr(), GetUserId()));
}
