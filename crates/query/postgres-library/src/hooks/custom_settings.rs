//! Lets a tenant store a custom setting such as `app.jwt_secret` for a role, database or function.
//! PostgreSQL requires the SET privilege on it, because a module could later define it as a
//! superuser's setting. So this grants it to `postgres`, unless an installed module has its prefix.

use std::{ffi::CStr, fs};

use crate::{
    bindings::*,
    server::{has_owner_privileges, iterate_list, run_superuser_sql},
};

/// The prefixes that are not the name of a file in the module directory.
const RESERVED_PREFIXES: [&str; 2] = ["pagefork", "pltclu"];
/// These built-in settings are treated alike. They only add to the branch's own logs and statistics.
const DIAGNOSTIC_SETTINGS: [&str; 3] =
    ["log_min_duration_statement", "log_lock_waits", "track_io_timing"];

/// Differs from the lock of `passwords`.
const GRANT_LOCK_ID: u16 = 1;

pub unsafe fn grant_stored_settings(statement: *mut Node) {
    let options = match (*statement).type_ {
        T_AlterRoleSetStmt => {
            return grant_setting((*statement.cast::<AlterRoleSetStmt>()).setstmt);
        }
        T_AlterDatabaseSetStmt => {
            return grant_setting((*statement.cast::<AlterDatabaseSetStmt>()).setstmt);
        }
        T_CreateFunctionStmt => (*statement.cast::<CreateFunctionStmt>()).options,
        T_AlterFunctionStmt => (*statement.cast::<AlterFunctionStmt>()).actions,
        _ => return,
    };
    for option in iterate_list::<DefElem>(options) {
        if CStr::from_ptr(option.defname) == c"set" {
            grant_setting(option.arg.cast());
        }
    }
}

unsafe fn grant_setting(statement: *const VariableSetStmt) {
    let name = (*statement).name;
    let is_granted = || pg_parameter_aclcheck(name, GetUserId(), ACL_SET as _) == ACLCHECK_OK;
    if name.is_null()
        || !has_owner_privileges()
        || !is_custom_setting(CStr::from_ptr(name))
        || is_granted()
    {
        return;
    }
    // Two concurrent grants would insert the same row. One lock for all names cannot be taken in two orders.
    LockSharedObject(AuthIdRelationId, 0, GRANT_LOCK_ID, ExclusiveLock as _);
    if is_granted() {
        return UnlockSharedObject(AuthIdRelationId, 0, GRANT_LOCK_ID, ExclusiveLock as _);
    }
    let format = c"GRANT SET ON PARAMETER %s TO postgres WITH GRANT OPTION";
    run_superuser_sql(psprintf(format.as_ptr(), quote_identifier(name)));
}

unsafe fn is_custom_setting(name: &CStr) -> bool {
    let name = name.to_string_lossy().to_ascii_lowercase();
    let Some((prefix, _)) = name.split_once('.') else {
        return DIAGNOSTIC_SETTINGS.contains(&&*name);
    };
    let module_directory = CStr::from_ptr((&raw const pkglib_path).cast()).to_string_lossy();
    // A file name can have a version, as in `postgis-3.so`.
    let has_prefix = |file: fs::DirEntry| {
        file.file_name().to_string_lossy().split(['.', '-']).next() == Some(prefix)
    };
    !RESERVED_PREFIXES.contains(&prefix)
        && fs::read_dir(&*module_directory).is_ok_and(|files| !files.flatten().any(has_prefix))
}
