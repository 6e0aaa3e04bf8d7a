//! Lets a tenant store a custom setting such as `app.jwt_secret` for a role, database or function.
//! PostgreSQL requires the SET privilege on it, because a module could later define it as a
//! superuser's setting. So this grants it to `postgres`, unless an installed module has its prefix.
//! A trusted extension's module is loaded instead, so that its own definition decides.

use std::{
    ffi::{CStr, CString},
    fs,
};

use crate::{
    bindings::*,
    global::Global,
    server::{has_owner_privileges, iterate_list, run_superuser_sql},
};

/// The prefixes that are not the name of a file in the module directory.
const RESERVED_PREFIXES: [&str; 2] = ["pagefork", "pltclu"];
/// These built-in settings are treated alike. They only add to the branch's own logs and statistics.
const DIAGNOSTIC_SETTINGS: [&str; 3] =
    ["log_min_duration_statement", "log_lock_waits", "track_io_timing"];

/// Differs from the lock of `passwords`.
const GRANT_LOCK_ID: u16 = 1;

/// The command of the last [`SettingKind::Module`]. It outlives an error, which runs no destructor.
static MODULE_COMMAND: Global<Option<CString>> = Global::new(None);

enum SettingKind {
    Custom,
    /// [`MODULE_COMMAND`] loads its module, if a tenant may create that extension.
    Module,
    Other,
}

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
    if name.is_null() || !has_owner_privileges() {
        return;
    }
    match classify_setting(CStr::from_ptr(name)) {
        SettingKind::Custom if !is_granted() => {}
        SettingKind::Module => {
            return run_superuser_sql(
                (*MODULE_COMMAND.as_ptr()).as_deref().unwrap_or(c"").as_ptr(),
            );
        }
        _ => return,
    }
    // Two concurrent grants would insert the same row. One lock for all names cannot be taken in two orders.
    LockSharedObject(AuthIdRelationId, 0, GRANT_LOCK_ID, ExclusiveLock as _);
    if is_granted() {
        return UnlockSharedObject(AuthIdRelationId, 0, GRANT_LOCK_ID, ExclusiveLock as _);
    }
    let format = c"GRANT SET ON PARAMETER %s TO postgres WITH GRANT OPTION";
    run_superuser_sql(psprintf(format.as_ptr(), quote_identifier(name)));
}

/// Returns the part of `name` before its dot, unless it is reserved.
fn find_prefix(name: &str) -> Option<&str> {
    name.split_once('.').map(|(prefix, _)| prefix).filter(|it| !RESERVED_PREFIXES.contains(it))
}

unsafe fn classify_setting(name: &CStr) -> SettingKind {
    let name = name.to_string_lossy().to_ascii_lowercase();
    if DIAGNOSTIC_SETTINGS.contains(&&*name) {
        return SettingKind::Custom;
    }
    let module_directory = CStr::from_ptr((&raw const pkglib_path).cast()).to_string_lossy();
    let (Some(prefix), Ok(files)) = (find_prefix(&name), fs::read_dir(&*module_directory)) else {
        return SettingKind::Other;
    };
    // A file name can have a version, as in `postgis-3.so`.
    let mut file_names =
        files.flatten().map(|file| file.file_name().to_string_lossy().into_owned());
    let Some(file_name) = file_names.find(|it| it.split(['.', '-']).next() == Some(prefix)) else {
        return SettingKind::Custom;
    };
    let command = format!(
        "DO $$ BEGIN IF (SELECT bool_or(trusted) FROM pg_available_extension_versions WHERE name = '{prefix}')
        THEN LOAD '$libdir/{file_name}'; END IF; END $$"
    );
    MODULE_COMMAND.set(CString::new(command).ok());
    SettingKind::Module
}
