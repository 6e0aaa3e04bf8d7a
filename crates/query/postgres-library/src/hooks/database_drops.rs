//! Records `DROP DATABASE` in the branch's history when the database becomes invalid. That follows the end
//! of its last session, and precedes the statement's commit.

use std::ffi::CStr;

use super::{commit_permits, schema_changes};
use crate::{
    bindings::*,
    global::Global,
    server::{DisplayName, OBJECT_IN_USE, get_fixed_columns, iterate_list, raise_error},
};

/// The last `DROP DATABASE` has the option `FORCE`.
static IS_FORCED: Global<bool> = Global::new(false);

/// `statement` is a `DROP DATABASE`.
pub unsafe fn record_options(statement: *mut Node) {
    let mut options = iterate_list::<DefElem>((*statement.cast::<DropdbStmt>()).options);
    IS_FORCED.set(options.any(|option| CStr::from_ptr(option.defname) == c"force"));
}

/// The server calls its hook once it has locked the database and checked the owner, but before its other
/// checks and its wait. So this repeats them.
pub unsafe fn prepare_drop(database_id: Oid) {
    let tuple = SearchSysCache1(DATABASEOID as _, database_id as Datum);
    let FormData_pg_database { datname, datistemplate, .. } = *get_fixed_columns(&*tuple);
    ReleaseSysCache(tuple);
    if datistemplate || database_id == MyDatabaseId || CountDBSubscriptions(database_id) > 0 {
        return;
    }
    if IS_FORCED.get() {
        TerminateOtherDBBackends(database_id);
    }
    if CountOtherDBBackends(database_id, &mut 0, &mut 0) {
        let name = DisplayName(CStr::from_ptr(datname.data.as_ptr()));
        raise_error(
            OBJECT_IN_USE,
            format_args!("database \"{name}\" is being accessed by other users"),
        );
    }
    commit_permits::announce_commit(true);
    commit_permits::end_commit();
    schema_changes::report_pending_change();
    // The commit is no further change, because no position after the invalidation can undo the statement.
    schema_changes::reset_state();
}
