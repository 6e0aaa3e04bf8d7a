//! Copies each role's SCRAM verifier to a file that is committed with the WAL, so that a query node
//! can check a password without an instance. `role_login` of `pagefork-postgres` reads the files.
//!
//! Invariant: while the marker exists, the files match the committed rows of `pg_authid`. A transaction
//! that changes a role removes the marker before its commit record, and restores it afterwards. It
//! holds one lock meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::{CStr, CString, c_char, c_void},
    fs::{self, File},
    io, ptr,
};

use super::{password_origins, verifier_access::CAN_READ_VERIFIERS};
use crate::{
    bindings::*,
    global::Global,
    server::{IO_ERROR, define_login_flag, encode_sqlstate, get_fixed_columns, raise_error},
};

const VERIFIER_DIRECTORY: &str = "pg_wal/pagefork.verifiers";
const MARKER_PATH: &str = "pg_wal/pagefork.verifiers.complete";
/// One write of this size is atomic, so a query node never reads a verifier without its origin.
const MAX_FILE_BYTES: usize = 4096;
const SCRAM_PREFIX: &str = "SCRAM-SHA-256$";
const INVALID_PASSWORD: i32 = encode_sqlstate(b"28P01");

static CHANGED_ROLE_IDS: Global<BTreeSet<Oid>> = Global::new(BTreeSet::new());
/// The names that the changed roles had before a change, which may be a rename or a drop.
static FORMER_NAMES: Global<BTreeSet<CString>> = Global::new(BTreeSet::new());
/// The verifier that each changed role had before the transaction. It is empty without a password.
static COMMITTED_VERIFIERS: Global<BTreeMap<Oid, String>> = Global::new(BTreeMap::new());
/// What the transaction's statements have set, also within savepoints that were rolled back.
static NEW_VERIFIERS: Global<BTreeSet<(Oid, String)>> = Global::new(BTreeSet::new());
static DROPPED_ROLE_IDS: Global<BTreeSet<Oid>> = Global::new(BTreeSet::new());
/// Whether the current statement sets a password, and the role that it has changed.
static HAS_PASSWORD_OPTION: Global<bool> = Global::new(false);
static STATEMENT_ROLE_ID: Global<Oid> = Global::new(0);
static SESSION_ORIGIN: Global<*mut c_char> = Global::new(ptr::null_mut());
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
    DefineCustomStringVariable(
        c"pagefork.password_origin".as_ptr(),
        c"Identifies the token and branch of the passwords that the session sets.".as_ptr(),
        ptr::null(),
        SESSION_ORIGIN.as_ptr(),
        c"".as_ptr(),
        PGC_BACKEND,
        GUC_NO_SHOW_ALL as _,
        None,
        None,
        None,
    );
    define_login_flag(
        c"pagefork.can_read_verifiers",
        c"Whether queries can read passwords. It requires the tenant token or the admin token.",
        &CAN_READ_VERIFIERS,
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
        .filter(|verifier| verifier.to_bytes().starts_with(SCRAM_PREFIX.as_bytes()))
}

/// Includes an expired password. The server accepts text around a verifier's fields that could imitate
/// an origin, so this omits a verifier with white space.
unsafe fn read_stored_verifier<'a>(role_id: Oid) -> Option<&'a str> {
    let tuple = SearchSysCache1(AUTHOID as _, role_id as _).as_mut()?;
    let mut is_null = false;
    let value = SysCacheGetAttr(AUTHOID as _, tuple, Anum_pg_authid_rolpassword as _, &mut is_null);
    let verifier = (!is_null).then(|| CStr::from_ptr(text_to_cstring(value as _)));
    ReleaseSysCache(tuple);
    (verifier?.to_str().ok())
        .filter(|it| it.starts_with(SCRAM_PREFIX) && !it.contains(char::is_whitespace))
}

fn update_set<T: Default, R>(global: &Global<T>, update: impl FnOnce(&mut T) -> R) -> R {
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
    let verifier = read_stored_verifier(role_id).unwrap_or_default();
    update_set(&COMMITTED_VERIFIERS, |verifiers| {
        verifiers.entry(role_id).or_insert_with(|| verifier.into());
    });
    STATEMENT_ROLE_ID.set(role_id);
}

/// Precedes each utility statement.
pub fn reset_statement() {
    HAS_PASSWORD_OPTION.set(false);
}

/// `CREATE ROLE` and `ALTER ROLE` call this before they change the role.
pub unsafe extern "C" fn record_password_option(
    _: *const c_char,
    _: *const c_char,
    _: PasswordType,
    _: Datum,
    _: bool,
) {
    HAS_PASSWORD_OPTION.set(true);
}

/// Follows each successful `CREATE ROLE` and `ALTER ROLE`.
pub unsafe fn record_new_verifier() {
    if HAS_PASSWORD_OPTION.take() {
        CommandCounterIncrement();
        let role_id = STATEMENT_ROLE_ID.get();
        if let Some(verifier) = read_stored_verifier(role_id) {
            update_set(&NEW_VERIFIERS, |verifiers| verifiers.insert((role_id, verifier.into())));
        }
    }
}

pub unsafe fn prepare_commit() {
    if update_set(&CHANGED_ROLE_IDS, |ids| ids.is_empty()) {
        return;
    }
    LockSharedObject(AuthIdRelationId, 0, 0, ExclusiveLock as _);
    CommandCounterIncrement();
    let is_complete = check_result(ignore_missing_file(fs::remove_file(MARKER_PATH)));
    update_origins();
    if !is_complete {
        // The query node rewrites all files before the next login of a role.
        if !superuser() {
            return;
        }
        check_result(remove_all_files());
        record_all_roles();
    }
    check_result(fs::create_dir_all(VERIFIER_DIRECTORY));
    check_result(remove_former_files());
    while let Some(role_id) = update_set(&CHANGED_ROLE_IDS, BTreeSet::pop_first) {
        let name = GetUserNameFromId(role_id, true);
        if !name.is_null()
            && find_verifier(name).is_some()
            && let Some(verifier) = read_stored_verifier(role_id)
        {
            check_result(write_verifier_file(role_id, CStr::from_ptr(name), verifier));
        }
    }
    MUST_RESTORE_MARKER.set(true);
}

/// Stores the origins of the transaction's passwords, and finds the roles that it has dropped.
unsafe fn update_origins() {
    while let Some(role_id) = update_set(&COMMITTED_VERIFIERS, |it| it.keys().next().copied()) {
        if GetUserNameFromId(role_id, true).is_null() {
            update_set(&DROPPED_ROLE_IDS, |ids| ids.insert(role_id));
        }
        let verifier = read_stored_verifier(role_id).unwrap_or_default();
        check_result(store_origin(role_id, verifier, CStr::from_ptr(SESSION_ORIGIN.get())));
    }
}

fn store_origin(role_id: Oid, verifier: &str, origin: &CStr) -> io::Result<()> {
    let committed_verifier =
        update_set(&COMMITTED_VERIFIERS, |it| it.remove(&role_id)).unwrap_or_default();
    if !update_set(&NEW_VERIFIERS, |it| it.contains(&(role_id, verifier.into()))) {
        return Ok(());
    }
    password_origins::add_line(role_id, &committed_verifier, verifier, &origin.to_string_lossy())
}

fn write_verifier_file(role_id: Oid, role_name: &CStr, verifier: &str) -> io::Result<()> {
    match password_origins::find_line(role_id, verifier)? {
        Some(line) if line.len() <= MAX_FILE_BYTES => fs::write(format_path(role_name), line),
        _ => Ok(()),
    }
}

/// Keeps the directory, because its absence shows that no release has accepted the branch's passwords.
fn remove_all_files() -> io::Result<()> {
    if !fs::exists(VERIFIER_DIRECTORY)? {
        return password_origins::require_origins();
    }
    fs::read_dir(VERIFIER_DIRECTORY)?.try_for_each(|entry| fs::remove_file(entry?.path()))
}

pub fn end_transaction(is_committed: bool) {
    CHANGED_ROLE_IDS.take();
    FORMER_NAMES.take();
    COMMITTED_VERIFIERS.take();
    NEW_VERIFIERS.take();
    for role_id in DROPPED_ROLE_IDS.take().into_iter().filter(|_| is_committed) {
        // A remaining file only takes space.
        let _ = password_origins::remove_file(role_id);
    }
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
