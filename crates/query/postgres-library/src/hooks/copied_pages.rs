//! Makes recovery exact after the statements that copy pages. Every fork is a recovery.
//!
//! A sequence's `log_cnt` counts the values that its last WAL record covers in advance. A copy keeps
//! that count, although its own record covers none, so `nextval()` would return them without writing WAL.

use std::ffi::{CStr, c_int};

use crate::{
    bindings::*,
    global::Global,
    node_calls::persist_files,
    server::{edit_buffer, find_relation_id, inspect_created_files, matches_any_pattern},
};

const SEQUENCE_COPYING_COMMANDS: &[&CStr] = &[c"ALTER SEQUENCE", c"ALTER TABLE"];

/// The last database that CREATE DATABASE has inserted.
pub static CREATED_DATABASE_ID: Global<Oid> = Global::new(0);
/// The database whose copy is complete but uncommitted.
static UNCOMMITTED_DATABASE_ID: Global<Option<Oid>> = Global::new(None);

pub unsafe fn run_command(command: &CStr, execute: impl Fn() + Copy) {
    if command == c"CREATE DATABASE" {
        execute();
        finish_database_copy();
    } else if matches_any_pattern(command, SEQUENCE_COPYING_COMMANDS) {
        let previous_file_count = inspect_created_files(<[_]>::len);
        execute();
        inspect_created_files(|files| {
            for file in &files[..files.len().saturating_sub(previous_file_count)] {
                let relation_id = find_relation_id(file);
                if get_rel_relkind(relation_id) as u8 == RELKIND_SEQUENCE {
                    reset_log_count(relation_id);
                }
            }
        });
    } else {
        execute();
    }
}

/// This needs no WAL: a recovery ends with a checkpoint, after which `nextval()` ignores `log_cnt`.
unsafe fn reset_log_count(sequence_id: Oid) {
    let relation = relation_open(sequence_id, AccessShareLock as c_int);
    edit_buffer(ReadBuffer(relation, 0), |page| {
        let tuple = page.add((*page.cast::<PageHeaderData>()).pd_upper.into());
        let row = tuple.add((*tuple.cast::<HeapTupleHeaderData>()).t_hoff.into());
        (*row.cast::<FormData_pg_sequence_data>()).log_cnt = 0;
    });
    relation_close(relation, AccessShareLock as c_int);
}

unsafe fn finish_database_copy() {
    UNCOMMITTED_DATABASE_ID.set(Some(CREATED_DATABASE_ID.get()));
    InterruptHoldoffCount += 1;
    // The new database's sequences cannot be opened from this one.
    RequestCheckpoint((CHECKPOINT_IMMEDIATE | CHECKPOINT_FORCE | CHECKPOINT_WAIT) as c_int);
    // No committed copy may be replayed. The replay of STRATEGY file_copy would copy the template's later
    // changes, and that of wal_log zeros the pages without a standard layout, such as a BRIN range map.
    persist_files();
    InterruptHoldoffCount -= 1;
}

/// The server removes the copy only if it aborts within `createdb()`. This repeats the steps of that
/// function's callback.
pub unsafe fn end_database_copy(is_committed: bool) {
    let Some(database_id) = UNCOMMITTED_DATABASE_ID.take().filter(|_| !is_committed) else {
        return;
    };
    DropDatabaseBuffers(database_id);
    ForgetDatabaseSyncRequests(database_id);
    EmitProcSignalBarrier(PROCSIGNAL_BARRIER_SMGRRELEASE);
    rmtree(GetDatabasePath(database_id, DEFAULTTABLESPACE_OID), true);
    // An `xl_dbase_drop_rec` with one tablespace.
    let mut record = [database_id, 1, DEFAULTTABLESPACE_OID];
    XLogBeginInsert();
    XLogRegisterData(record.as_mut_ptr().cast(), size_of_val(&record) as _);
    XLogFlush(XLogInsert(RM_DBASE_ID as u8, (XLOG_DBASE_DROP | XLR_SPECIAL_REL_UPDATE) as u8));
}
