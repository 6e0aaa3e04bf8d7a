//! Copies each role's SCRAM verifier to a file that is committed with the WAL, so that a query node
//! can check a password without an instance. `role_login` of `pagefork-postgres` reads the files.
//!
//! Invariant: while the marker exists, the files match the committed rows of `pg_authid`. A transaction
//! that changes a role removes the marker before its commit record, and restores it afterwards. It
//! holds one lock meanwhile.

use std::{
    collections::BTreeSet,
    ffi::{CStr, CString, c_char, c_void},
    fs::{self, File},
    io, ptr,
};

use super::verifier_access::CAN_READ_VERIFIERS;
use crate::{
    bindings::*,
    global::Global,
    server::{IO_ERROR, encode_sqlstate, get_fixed_columns, raise_error},
};

const VERIFIER_DIRECTORY: &str = "pg_wal/pagefork.verifiers";
const MARKER_PATH: &str = "pg_wal/pagefork.verifiers.complete";
const INVALID_PASSWORD: i32 = encode_sqlstate(b"28P01");

static CHANGED_ROLE_IDS: Global<BTreeSet<Oid>> = Global::new(BTreeSet::new());
/// The names that the changed roles had before a change, which may be a rename or a drop.
static FORMER_NAMES: Global<BTreeSet<CString>> = Global::new(BTreeSet::new());
static MUST_RESTORE_MARKER: Global<bool> = Global::new(false);
static LOGIN_VERIFIER: Global<*mut c_char> = Global::new(ptr::null_mut());

/// Only the startup packet can set them, and the proxy's values are its last.
pub unsafe fn define_settings() {
    DefineCustomStringVariable(
        c"pagefork.login_verifier".as_ptr(),
        c"The verifier that the client's password has matched.".as_ptr(),
        ptr::null(),
        LOGIN_VERIFIER.as_ptr(),
        c"".as_ptr(),
        PGC_BACKEND,
        GUC_NO_SHOW_ALL as _,
        Some(check_login_verifier),
        None,
        None,
    );
    DefineCustomBoolVariable(
        c"pagefork.can_read_verifiers".as_ptr(),
        c"Whether queries can read passwords. It requires the tenant token or the admin token."
            .as_ptr(),
        ptr::null(),
        CAN_READ_VERIFIERS.as_ptr(),
        false,
        PGC_BACKEND,
        GUC_NO_SHOW_ALL as _,
        None,
        None,
        None,
    );
}

/// Runs in the login's transaction, where an error ends the session.
unsafe extern "C" fn check_login_verifier(
    value: *mut *mut c_char,
    _: *mut *mut c_void,
    source: GucSource,
) -> bool {
    if source == PGC_S_CLIENT && **value != 0 {
        let verifier = find_verifier(GetUserNameFromId(GetSessionUserId(), false));
        if superuser() || verifier != Some(CStr::from_ptr(*value)) {
            let message = "password authentication failed: the password has changed or expired";
            raise_error(INVALID_PASSWORD, message);
        }
    }
    // Neither SHOW nor a parallel worker gets the value.
    **value = 0;
    true
}

/// Omits an expired password, and an MD5 hash.
unsafe fn find_verifier<'a>(role_name: *const c_char) -> Option<&'a CStr> {
    let verifier = get_role_password(role_name, &mut ptr::null());
    (!verifier.is_null())
        .then(|| CStr::from_ptr(verifier))
        .filter(|verifier| verifier.to_bytes().starts_with(b"SCRAM-SHA-256$"))
}

fn update_set<T, R>(global: &Global<BTreeSet<T>>, update: impl FnOnce(&mut BTreeSet<T>) -> R) -> R {
    let mut set = global.take();
    let result = update(&mut set);
    global.set(set);
    result
}

/// The change is not visible yet.
pub unsafe fn record_role_change(role_id: Oid) {
    let name = GetUserNameFromId(role_id, true);
    if !name.is_null() {
        update_set(&FORMER_NAMES, |names| names.insert(CStr::from_ptr(name).into()));
    }
    update_set(&CHANGED_ROLE_IDS, |ids| ids.insert(role_id));
}

pub unsafe fn prepare_commit() {
    if update_set(&CHANGED_ROLE_IDS, |ids| ids.is_empty()) {
        return;
    }
    LockSharedObject(AuthIdRelationId, 0, 0, ExclusiveLock as _);
    CommandCounterIncrement();
    if !check_result(ignore_missing_file(fs::remove_file(MARKER_PATH))) {
        // The query node rewrites all files before the next login of a role.
        if !superuser() {
            return;
        }
        check_result(ignore_missing_file(fs::remove_dir_all(VERIFIER_DIRECTORY)));
        record_all_roles();
    }
    check_result(fs::create_dir_all(VERIFIER_DIRECTORY));
    check_result(remove_former_files());
    while let Some(role_id) = update_set(&CHANGED_ROLE_IDS, BTreeSet::pop_first) {
        let name = GetUserNameFromId(role_id, true);
        if !name.is_null()
            && let Some(verifier) = find_verifier(name)
        {
            check_result(fs::write(format_path(CStr::from_ptr(name)), verifier.to_bytes()));
        }
    }
    MUST_RESTORE_MARKER.set(true);
}

pub fn end_transaction(is_committed: bool) {
    CHANGED_ROLE_IDS.take();
    FORMER_NAMES.take();
    if MUST_RESTORE_MARKER.take() && is_committed {
        // After a failure, the query node rewrites all files.
        let _ = File::create(MARKER_PATH).and_then(|file| file.sync_data());
    }
}

unsafe fn record_all_roles() {
    let relation = relation_open(AuthIdRelationId, AccessShareLock as _);
    let scan = systable_beginscan(relation, 0, false, ptr::null_mut(), 0, ptr::null_mut());
    while let Some(tuple) = systable_getnext(scan).as_ref() {
        // The OID is the first column.
        let role_id = *get_fixed_columns::<Oid>(tuple);
        update_set(&CHANGED_ROLE_IDS, |ids| ids.insert(role_id));
    }
    systable_endscan(scan);
    relation_close(relation, AccessShareLock as _);
}

fn remove_former_files() -> io::Result<()> {
    for name in FORMER_NAMES.take() {
        ignore_missing_file(fs::remove_file(format_path(&name)))?;
    }
    Ok(())
}

fn format_path(role_name: &CStr) -> String {
    let digits = String::from_iter(role_name.to_bytes().iter().map(|byte| format!("{byte:02x}")));
    format!("{VERIFIER_DIRECTORY}/{digits}")
}

/// Returns whether the file existed.
fn ignore_missing_file(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|()| true),
    }
}

unsafe fn check_result<T: Copy>(result: io::Result<T>) -> T {
    result.map_err(|error| error.kind()).unwrap_or_else(|kind| {
        raise_error(IO_ERROR, format_args!("cannot update {VERIFIER_DIRECTORY}: {kind}"))
    })
}
