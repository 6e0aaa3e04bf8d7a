//! Makes the pages durable that a command writes outside shared buffers, as an index build does.
//!
//! The server logs such a page before it writes it. A checkpoint between the two has neither the page
//! nor its WAL record, so the server relies on `fsync`, which the page file system ignores.
//!
//! Invariant: if a checkpoint begins during such a command, the files are persisted before its commit.
//! If full disks refuse that, `TRUNCATE` logs its few pages again, because it must free space.

use std::ffi::CStr;

use super::read_only;
use crate::{
    bindings::*,
    global::Global,
    node_calls::{persist_files, try_persist_files},
    server::{
        NO_BACKEND_NUMBER, find_relation_id, inspect_created_files, matches_any_pattern,
        run_with_error_handler,
    },
};

/// These can span a checkpoint, and write such pages only in nested commands. `copied_pages` persists
/// a new database.
const EXEMPT_COMMANDS: &[&CStr] = &[
    c"CALL",
    c"CHECKPOINT",
    c"COPY",
    c"CREATE DATABASE",
    c"DO",
    c"DROP *",
    c"FETCH",
    c"LOCK TABLE",
];

/// During a command: the redo position at its start, or at its last persist.
static REDO_POSITION: Global<Option<XLogRecPtr>> = Global::new(None);
static IS_TRUNCATING: Global<bool> = Global::new(false);

pub unsafe fn run_command(command: &CStr, execute: impl Fn() + Copy) {
    if REDO_POSITION.get().is_some() || matches_any_pattern(command, EXEMPT_COMMANDS) {
        return execute();
    }
    REDO_POSITION.set(Some(GetRedoRecPtr()));
    IS_TRUNCATING.set(command == c"TRUNCATE TABLE");
    let execute_and_persist = || {
        execute();
        persist_after_checkpoint();
    };
    run_with_error_handler(execute_and_persist, || REDO_POSITION.set(None));
    REDO_POSITION.set(None);
}

/// Also precedes each commit, because commands such as `VACUUM FULL` commit before they return.
pub unsafe fn persist_after_checkpoint() {
    let Some(previous_position) = REDO_POSITION.get() else { return };
    let position = GetRedoRecPtr();
    if position != previous_position {
        REDO_POSITION.set(Some(position));
        if !IS_TRUNCATING.get() {
            persist_files();
        } else if !try_persist_files() {
            log_created_files();
        }
    }
}

/// `TRUNCATE` writes only to files that its subtransaction has created.
unsafe fn log_created_files() {
    CommandCounterIncrement();
    inspect_created_files(|files| {
        for &file in files {
            // A later statement of the subtransaction may have replaced the file.
            if find_relation_id(&file) != 0 {
                let page_count = smgrnblocks(smgropen(file, NO_BACKEND_NUMBER), MAIN_FORKNUM);
                let relation = CreateFakeRelcacheEntry(file);
                log_newpage_range(relation, MAIN_FORKNUM, 0, page_count, false);
                FreeFakeRelcacheEntry(relation);
            }
        }
    });
}

/// `SET pagefork.debug_persist_files = on` returns once the files are persisted, and takes no checkpoint. It
/// chooses the state from which a later recovery begins. Returns whether `statement` is that command.
pub unsafe fn handle_persist_request(statement: *mut Node) -> bool {
    let is_request = (*statement).type_ == T_VariableSetStmt && {
        let name = (*statement.cast::<VariableSetStmt>()).name;
        !name.is_null() && CStr::from_ptr(name) == c"pagefork.debug_persist_files"
    };
    if is_request && read_only::is_read_only() {
        read_only::refuse_write(c"a persist");
    } else if is_request {
        persist_files();
    }
    is_request
}
