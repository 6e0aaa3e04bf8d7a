//! Examines the relations of each query before it runs. Only a superuser changes or locks the rows of
//! a system catalog.

use std::ffi::CStr;

use super::{
    commits::{HAS_CALLED_NEXTVAL, HAS_CHANGED_DATA},
    extensions, storage_quota,
    verifier_access::find_refusal,
};
use crate::{
    bindings::*,
    server::{
        DisplayName, INSUFFICIENT_PRIVILEGE, encode_sqlstate, is_temporary_relation, iterate_list,
        raise_error,
    },
};

const OBJECT_NOT_IN_PREREQUISITE_STATE: i32 = encode_sqlstate(b"55000");

pub unsafe extern "C" fn check_relations(
    range_table: *mut List,
    #[cfg(not(feature = "postgres15"))] permissions: *mut List,
    must_raise: bool,
) -> bool {
    #[cfg(feature = "postgres15")]
    let permissions = range_table;
    for entry in iterate_list::<RTEPermissionInfo>(permissions) {
        extensions::check_relation(entry.relid);
        let requires_any = |privileges: u32| entry.requiredPerms & privileges as AclMode != 0;
        if must_raise && requires_any(!ACL_INSERT) {
            check_partition_bounds(entry.relid);
        }
        // A row lock requires ACL_UPDATE too, but names no column.
        let adds_rows = requires_any(ACL_INSERT) || !entry.updatedCols.is_null();
        HAS_CALLED_NEXTVAL.set_if(adds_rows);
        if requires_any(ACL_INSERT | ACL_UPDATE | ACL_DELETE) && !is_temporary_relation(entry.relid)
        {
            storage_quota::check_write(adds_rows);
            HAS_CHANGED_DATA.set_if(adds_rows || requires_any(ACL_DELETE));
        }
    }
    if let Some(message) = iterate_list(permissions).find_map(|entry| find_refusal(entry)) {
        if must_raise {
            raise_error(INSUFFICIENT_PRIVILEGE, message);
        }
        return false;
    }
    check_catalog_access(range_table, must_raise)
}

/// The planner omits and orders partitions by their bounds. `collations.rs` of `pagefork-postgres` adds this policy
/// to a table whose rows it could not check against them.
unsafe fn check_partition_bounds(relation_id: Oid) {
    if get_rel_relkind(relation_id) as u8 == RELKIND_PARTITIONED_TABLE
        && get_relation_policy_oid(relation_id, c"partition_check_required".as_ptr(), true) != 0
    {
        let name = DisplayName(CStr::from_ptr(get_rel_name(relation_id)));
        raise_error(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            format_args!(
                "the partition bounds of {name} could not be checked after a change of glibc or ICU; \
                 detach and attach each partition, and then drop the policy partition_check_required"
            ),
        );
    }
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
