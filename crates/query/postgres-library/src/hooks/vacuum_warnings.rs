//! `VACUUM` or `ANALYZE` of a whole database warns its owner about each shared catalog, which only a
//! superuser and autovacuum process. Those warnings do not reach the client.

use crate::{bindings::*, global::Global, server::run_with_error_handler};

/// The start of the `NoticeResponse` field that names the function of the permission check.
const ROUTINE_FIELD_PREFIX: &[u8] = b"Rvacuum_is_";

static IS_IN_DATABASE_VACUUM: Global<bool> = Global::new(false);

pub unsafe fn run_command(statement: *mut Node, execute: impl Fn() + Copy) {
    if (*statement).type_ != T_VacuumStmt || !(*statement.cast::<VacuumStmt>()).rels.is_null() {
        return execute();
    }
    IS_IN_DATABASE_VACUUM.set(true);
    run_with_error_handler(execute, || IS_IN_DATABASE_VACUUM.set(false));
    IS_IN_DATABASE_VACUUM.set(false);
}

pub fn is_notice_suppressed(body: &[u8]) -> bool {
    IS_IN_DATABASE_VACUUM.get()
        && body.split(|&byte| byte == 0).any(|field| field.starts_with(ROUTINE_FIELD_PREFIX))
        && body.split(|&byte| byte == b'"').nth(1).is_some_and(|name| name.starts_with(b"pg_"))
}
