//! Releases the lock that a command takes on a large object which its own transaction has created. No other session
//! can see that object, and an import's one transaction would fill the lock table with such locks.

use std::{collections::BTreeSet, ffi::c_int};

use crate::{bindings::*, global::Global, server::iterate_pointers};

pub const LARGE_OBJECT_CLASS_ID: Oid = 2613;
const SHARE_UPDATE_EXCLUSIVE_LOCK: LOCKMODE = 4;
const ACCESS_EXCLUSIVE_LOCK: LOCKMODE = 8;
const GRANT_TAKES_LOCK: bool =
    !cfg!(any(feature = "postgres15", feature = "postgres16", feature = "postgres17"));

static CREATED_IDS: Global<BTreeSet<Oid>> = Global::new(BTreeSet::new());

// The first fields of the server's declarations, which are the same in versions 15 to 18.
#[repr(C)]
struct AlterOwnerStmt(NodeTag, ObjectType, *mut RangeVar, *mut Node);
#[repr(C)]
struct CommentStmt(NodeTag, ObjectType, *mut Node);
#[repr(C)]
struct GrantStmt(NodeTag, bool, c_int, ObjectType, *mut List);

unsafe extern "C" {
    fn oidparse(node: *mut Node) -> Oid;
    fn UnlockDatabaseObject(class_id: Oid, object_id: Oid, column_number: u16, mode: LOCKMODE);
}

pub fn record_creation(object_id: Oid) {
    let mut ids = CREATED_IDS.take();
    ids.insert(object_id);
    CREATED_IDS.set(ids);
}

pub fn end_transaction() {
    CREATED_IDS.take();
}

/// Follows each successful utility statement.
pub unsafe fn release_locks(statement: *mut Node) {
    if (*statement).type_ == T_AlterOwnerStmt
        && let AlterOwnerStmt(_, OBJECT_LARGEOBJECT, _, object) = *statement.cast()
    {
        release_lock(object, ACCESS_EXCLUSIVE_LOCK);
    } else if (*statement).type_ == T_CommentStmt
        && let CommentStmt(_, OBJECT_LARGEOBJECT, object) = *statement.cast()
    {
        release_lock(object, SHARE_UPDATE_EXCLUSIVE_LOCK);
    } else if GRANT_TAKES_LOCK
        && (*statement).type_ == T_GrantStmt
        && let GrantStmt(_, _, _, OBJECT_LARGEOBJECT, objects) = *statement.cast()
    {
        iterate_pointers(objects).for_each(|object| release_lock(object, AccessShareLock as _));
    }
}

unsafe fn release_lock(object: *mut Node, mode: LOCKMODE) {
    let (object_id, ids) = (oidparse(object), CREATED_IDS.take());
    let is_new = ids.contains(&object_id);
    CREATED_IDS.set(ids);
    if is_new {
        UnlockDatabaseObject(LARGE_OBJECT_CLASS_ID, object_id, 0, mode);
    }
}
