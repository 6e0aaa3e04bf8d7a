//! Refuses a statement that would lock tokens out of their roles. Before version 16, `CREATEROLE` can
//! change every role that is not a superuser, and no client could undo that.

use std::ffi::CStr;

use crate::{
    bindings::*,
    server::{DisplayName, INSUFFICIENT_PRIVILEGE, get_fixed_columns, raise_error},
};

const TOKEN_ROLE_NAMES: [&CStr; 2] = [c"postgres", c"pagefork_reader"];
const ROLE_COMMANDS: [&CStr; 3] = [c"ALTER ROLE", c"DROP ROLE", c"REVOKE ROLE"];
const PROPERTY_NAMES: [&str; 4] = [
    "its name and LOGIN",
    "unlimited connections",
    "CREATEROLE",
    "the privileges of pg_read_all_data",
];

/// Returns whether the role has each of [`PROPERTY_NAMES`].
unsafe fn read_properties(role_name: &CStr) -> [bool; 4] {
    let role_id = get_role_oid(role_name.as_ptr(), true);
    let Some(tuple) = SearchSysCache1(AUTHOID as _, role_id as _).as_mut() else {
        return [false; _];
    };
    let role: FormData_pg_authid = *get_fixed_columns(tuple);
    ReleaseSysCache(tuple);
    let can_read = has_privs_of_role(role_id, get_role_oid(c"pg_read_all_data".as_ptr(), false));
    [role.rolcanlogin, role.rolconnlimit < 0, role.rolcreaterole, can_read]
}

pub unsafe fn run_command(command: &CStr, execute: impl Fn() + Copy) {
    if !ROLE_COMMANDS.contains(&command) {
        return execute();
    }
    let previous_properties = TOKEN_ROLE_NAMES.map(|name| read_properties(name));
    execute();
    CommandCounterIncrement();
    for (role_name, previous) in TOKEN_ROLE_NAMES.into_iter().zip(previous_properties) {
        let current = read_properties(role_name);
        if let Some(index) = (0..current.len()).find(|&index| previous[index] && !current[index]) {
            let (name, property) = (DisplayName(role_name), PROPERTY_NAMES[index]);
            raise_error(
                INSUFFICIENT_PRIVILEGE,
                format_args!("role \"{name}\" must keep {property}, because tokens log in as it"),
            );
        }
    }
}
