//! Omits the checkpoint that ends a short recovery, as the promotion of a standby does. The replayed pages
//! stay dirty in shared buffers, and the next recovery starts at the same position as this one.
//!
//! Invariant: the checkpoint is taken if recovery has replayed a copy of pages. `hooks/copied_pages.rs`
//! relies on it for sequences, and `policy.rs` of `pagefork-volume` for databases.

use std::{
    ffi::c_int,
    slice,
    sync::atomic::{AtomicI32, AtomicU8, Ordering::SeqCst},
};

use crate::{bindings::*, global::Global};

/// Without a checkpoint, each fork of this branch would replay the same WAL again.
const MAX_REPLAYED_BYTES: u64 = 128 << 10;
const REQUEST_FLAGS: u32 =
    CHECKPOINT_END_OF_RECOVERY | CHECKPOINT_IMMEDIATE | CHECKPOINT_WAIT | CHECKPOINT_REQUESTED;
/// The resource managers whose records can contain a copy.
const MANAGER_IDS: [RmgrIds; 3] = [RM_XLOG_ID, RM_DBASE_ID, RM_SEQ_ID];

type RedoFunction = Option<unsafe extern "C" fn(*mut XLogReaderState)>;

/// The first fields of the server's private `CheckpointerShmemStruct`, in versions 15 to 18.
#[repr(C)]
struct CheckpointerState {
    pid: AtomicI32,
    /// A spinlock, whose first byte is not 0 while it is held.
    lock: [AtomicU8; size_of::<slock_t>()],
    started_count: AtomicI32,
    done_count: AtomicI32,
    failed_count: AtomicI32,
    flags: AtomicI32,
}

/// Present in the startup process while the checkpoint can be omitted.
static CHECKPOINTER: Global<Option<&CheckpointerState>> = Global::new(None);
static ORIGINAL_FUNCTIONS: Global<[RedoFunction; MANAGER_IDS.len()]> = Global::new([None; _]);

/// Runs in a clone's postmaster, before it has a child.
pub unsafe fn enable_omission() {
    let (name, mut is_found) = (c"Checkpointer Data".as_ptr(), false);
    let state = ShmemInitStruct(name, CheckpointerShmemSize(), &mut is_found);
    CHECKPOINTER.set(is_found.then(|| &*state.cast()));
    let wrap_function = |id| {
        (&raw mut RmgrTable)
            .cast::<RmgrData>()
            .add(id as usize)
            .as_mut()?
            .rm_redo
            .replace(replay_record)
    };
    ORIGINAL_FUNCTIONS.set(MANAGER_IDS.map(wrap_function));
}

unsafe extern "C" fn replay_record(reader: *mut XLogReaderState) {
    let record = &*(*reader).record;
    if may_copy_pages(record) {
        CHECKPOINTER.set(None);
    }
    let index = MANAGER_IDS.iter().position(|&id| id == record.header.xl_rmid.into());
    let original = index.and_then(|index| ORIGINAL_FUNCTIONS.get()[index]);
    original.expect("only the functions of MANAGER_IDS are wrapped")(reader);
}

unsafe fn may_copy_pages(record: &DecodedXLogRecord) -> bool {
    match record.header.xl_rmid.into() {
        RM_XLOG_ID => u32::from(record.header.xl_info) & !XLR_INFO_MASK == XLOG_FPI,
        // The record ends with the columns `log_cnt` and `is_called`. `nextval()` logs a count of 0.
        RM_SEQ_ID => {
            let data = slice::from_raw_parts(record.main_data, record.main_data_len as usize);
            !matches!(data, [.., 0, 0, 0, 0, 0, 0, 0, 0, _])
        }
        _ => true,
    }
}

/// Precedes each signal. If it wakes the checkpointer for the end of recovery, this marks that request as
/// completed. A checkpointer that has already taken the request performs it.
pub unsafe fn complete_request(signaled_pid: c_int) {
    let Some(state) = CHECKPOINTER.get().filter(|_| MyBackendType == B_STARTUP) else { return };
    let is_first_request = || {
        let fields = [&state.started_count, &state.done_count, &state.failed_count, &state.flags];
        fields.map(|field| field.load(SeqCst)) == [0, 0, 0, REQUEST_FLAGS as i32]
    };
    if state.pid.load(SeqCst) == signaled_pid
        && is_first_request()
        && GetXLogInsertRecPtr() - GetRedoRecPtr() <= MAX_REPLAYED_BYTES
        && state.lock[0].swap(1, SeqCst) == 0
    {
        if is_first_request() {
            state.flags.store(0, SeqCst);
            state.started_count.store(1, SeqCst);
            state.done_count.store(1, SeqCst);
        }
        state.lock[0].store(0, SeqCst);
    }
}
