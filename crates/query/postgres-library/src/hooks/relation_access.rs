//! Examines the relations of each query before it runs. Only a superuser changes or locks the rows of
//! a system catalog. A fork has its parent's passwords, so a token of limited scope reads no verifier.

use std::ffi::CStr;

use super::{commits::HAS_CHANGED_DATA, passwords::CAN_READ_VERIFIERS, storage_quota};
use crate::{
    bindings::*,
    server::{
        DisplayName, INSUFFICIENT_PRIVILEGE, is_temporary_relation, iterate_list, raise_error,
    },
};

#[cfg(feature = "postgres15")]
type RTEPermissionInfo = RangeTblEntry;

pub unsafe extern "C" fn check_relations(
    range_table: *mut List,
    #[cfg(not(feature = "postgres15"))] permissions: *mut List,
    must_raise: bool,
) -> bool {
    #[cfg(feature = "postgres15")]
    let permissions = range_table;
    for entry in iterate_list::<RTEPermissionInfo>(permissions) {
        let requires_any = |privileges: u32| entry.requiredPerms & privileges as AclMode != 0;
        if requires_any(ACL_INSERT | ACL_UPDATE | ACL_DELETE) && !is_temporary_relation(entry.relid)
        {
            // A row lock requires ACL_UPDATE too, but names no column.
            let adds_rows = requires_any(ACL_INSERT) || !entry.updatedCols.is_null();
            storage_quota::check_write(adds_rows);
            HAS_CHANGED_DATA.set_if(adds_rows || requires_any(ACL_DELETE));
        }
    }
    if !CAN_READ_VERIFIERS.get()
        && iterate_list(permissions).any(|entry| selects_verifier(entry))
        && !superuser()
    {
        let message = "permission denied for the passwords of roles: they require the tenant token";
        if must_raise {
            raise_error(INSUFFICIENT_PRIVILEGE, message);
        }
        return false;
    }
    check_catalog_access(range_table, must_raise)
}

/// A system view reads its relations as the bootstrap superuser. Of those views, only `pg_shadow`
/// returns the verifier.
unsafe fn selects_verifier(entry: &RTEPermissionInfo) -> bool {
    if entry.relid >= FirstNormalObjectId || entry.checkAsUser == BOOTSTRAP_SUPERUSERID {
        return false;
    }
    let column_name = match entry.relid {
        AuthIdRelationId => c"rolpassword",
        id if id >= FirstGenbkiObjectId && CStr::from_ptr(get_rel_name(id)) == c"pg_shadow" => {
            c"passwd"
        }
        _ => return false,
    };
    // Column 0 is the whole row.
    [0, get_attnum(entry.relid, column_name.as_ptr())].into_iter().any(|number| {
        bms_is_member(i32::from(number) - FirstLowInvalidHeapAttributeNumber, entry.selectedCols)
    })
}

/// `pg_write_all_data` covers the system views, and an updatable view writes to its catalog with the
/// privileges of its owner, a superuser. `range_table` includes the relations under each view. The
/// script of a trusted extension runs as the superuser.
unsafe fn check_catalog_access(range_table: *mut List, must_raise: bool) -> bool {
    let refused_entry = iterate_list::<RangeTblEntry>(range_table).find(|entry| {
        entry.rtekind == RTE_RELATION
            && entry.rellockmode > AccessShareLock as i32
            && IsCatalogRelationOid(entry.relid)
            && !superuser()
    });
    if let Some(entry) = refused_entry.filter(|_| must_raise) {
        let name = DisplayName(CStr::from_ptr(get_rel_name(entry.relid)));
        raise_error(INSUFFICIENT_PRIVILEGE, format_args!("permission denied for table {name}"));
    }
    refused_entry.is_none()
}
