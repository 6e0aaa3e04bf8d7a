//! Hides the roles' password verifiers from queries, because a fork has its parent's passwords.
//!
//! In a database of an earlier release, autovacuum may have copied verifiers to `pg_statistic`.

use std::ffi::CStr;

use crate::{
    bindings::*,
    global::Global,
    server::{get_fixed_columns, run_superuser_sql},
};

const REMOVE_STATISTICS: &CStr = c"
    UPDATE pg_attribute SET attstattarget = 0
    WHERE attrelid = 'pg_authid'::regclass AND attname = 'rolpassword';
    DELETE FROM pg_statistic USING pg_attribute
    WHERE (starelid, staattnum) = (attrelid, attnum)
        AND attrelid = 'pg_authid'::regclass AND attname = 'rolpassword'";

pub static CAN_READ_VERIFIERS: Global<bool> = Global::new(false);

/// Returns the error message if `entry` could return a verifier to a session that must not read it.
pub unsafe fn find_refusal(entry: &RTEPermissionInfo) -> Option<&'static str> {
    let message = if selects_verifier(entry) {
        "permission denied for the passwords of roles: only pg_dumpall with the tenant token reads them"
    } else if entry.relid == StatisticRelationId && has_verifier_statistics() {
        "permission denied for pg_statistic, which contains passwords of roles: ANALYZE removes them"
    } else if entry.relid < FirstGenbkiObjectId
        && get_rel_namespace(entry.relid) == PG_TOAST_NAMESPACE
    {
        "permission denied for the TOAST table of a system catalog"
    } else {
        return None;
    };
    (!CAN_READ_VERIFIERS.get() && (!superuser() || creating_extension)).then_some(message)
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

unsafe fn has_verifier_statistics() -> bool {
    get_attavgwidth(AuthIdRelationId, Anum_pg_authid_rolpassword as _) > 0 && {
        let (relation_id, column_number) = (AuthIdRelationId as _, Anum_pg_authid_rolpassword as _);
        let tuple = SearchSysCache3(STATRELATTINH as _, relation_id, column_number, 0);
        let row = get_fixed_columns::<FormData_pg_statistic>(&*tuple);
        let has_values = row.stakind1 != 0;
        ReleaseSysCache(tuple);
        has_values
    }
}

/// The planner passes sampled values to the query's operators, before any permission check. Returning
/// true without filling in `_statistics` states that there are none.
pub unsafe extern "C" fn hide_planner_statistics(
    _: *mut PlannerInfo,
    entry: *mut RangeTblEntry,
    _: AttrNumber,
    _statistics: *mut VariableStatData,
) -> bool {
    (*entry).rtekind == RTE_RELATION && (*entry).relid == AuthIdRelationId
}

/// Precedes `ANALYZE`.
pub unsafe fn remove_verifier_statistics() {
    if has_verifier_statistics() {
        run_superuser_sql(REMOVE_STATISTICS.as_ptr());
    }
}
