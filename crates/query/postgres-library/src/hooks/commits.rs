//! A commit begins only after the node has confirmed the session's token. It waits for its WAL flush,
//! also with `synchronous_commit=off`, and for that of the sequence values that it has taken.

use super::{commit_permits, page_pruning, read_only, schema_changes};
use crate::{bindings::*, global::Global};

/// Also set by each `INSERT` and `UPDATE`, because an identity column takes its values without a hook.
pub static HAS_CALLED_NEXTVAL: Global<bool> = Global::new(false);
/// A statement may have changed a permanent table's rows, a large object or a sequence.
pub static HAS_CHANGED_DATA: Global<bool> = Global::new(false);

/// Precedes the WAL record of `COMMIT` and of `PREPARE TRANSACTION`.
pub unsafe fn prepare_commit() {
    // Every change to a table or catalog needs a transaction ID.
    if GetTopTransactionIdIfAny() != 0 {
        if read_only::is_read_only() {
            read_only::refuse_write(c"a write");
        }
        // The server would not flush the commit of a transaction that has written no other WAL.
        ForceSyncCommit();
        page_pruning::COMMIT_COUNT.update(|count| count + 1);
        schema_changes::report_pending_change();
        // An exiting backend only drops its temporary tables.
        if !proc_exit_inprogress {
            // Row locks, ANALYZE and temporary tables also take a transaction ID, and leave nothing to undo.
            commit_permits::announce_commit(
                HAS_CHANGED_DATA.get() || schema_changes::has_changed_schema(),
            );
        }
    } else if HAS_CALLED_NEXTVAL.get() {
        // One WAL record covers 32 values, and the transaction that wrote it may never commit.
        flush_inserted_wal();
    }
    reset_changes();
}

pub unsafe fn end_transaction(is_committed: bool) {
    commit_permits::end_commit();
    if !is_committed {
        schema_changes::IS_DEFINITION_UNCOMMITTED.set(false);
        reset_changes();
    }
}

fn reset_changes() {
    schema_changes::reset_state();
    HAS_CALLED_NEXTVAL.set(false);
    HAS_CHANGED_DATA.set(false);
}

unsafe fn flush_inserted_wal() {
    let position = GetXLogInsertRecPtr();
    let page_offset = position % u64::from(XLOG_BLCKSZ);
    // After a record that fills its page, the position includes the next header, which is not WAL yet.
    let follows_header = page_offset == size_of::<XLogPageHeaderData>() as u64
        || position % wal_segment_size as u64 == size_of::<XLogLongPageHeaderData>() as u64;
    XLogFlush(if follows_header { position - page_offset } else { position });
}
