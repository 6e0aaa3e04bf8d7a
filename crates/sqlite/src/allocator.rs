//! SQLite's allocator: Rust's global allocator, with each block charged to its connection.
//!
//! It enforces the limits that SQLite has no setting for: those of [`crate::memory`], and recursion
//! depth (a chain of generated columns has no other bound).
//!
//! Invariant: a context is not freed while a block is charged to it.

use std::{
    alloc::{self, Layout},
    ffi::{c_int, c_void},
    ptr,
};

use rusqlite::ffi;

use crate::{
    SqlError,
    context::Context,
    coroutine::{get_active_context, yield_before_allocation},
};

/// Precedes every block.
#[repr(C)]
struct Header {
    size_bytes: usize,
    /// Null for a block allocated outside a coroutine.
    owner: *const Context,
}

pub(crate) const MEMORY_METHODS: ffi::sqlite3_mem_methods = ffi::sqlite3_mem_methods {
    xMalloc: Some(allocate_block),
    xFree: Some(free_block),
    xRealloc: Some(resize_block),
    xSize: Some(get_block_size),
    xRoundup: Some(round_size),
    xInit: Some(initialize_allocator),
    xShutdown: None,
    pAppData: ptr::null_mut(),
};

fn get_layout(size_bytes: usize) -> Layout {
    Layout::from_size_align(size_of::<Header>() + size_bytes, align_of::<u64>())
        .expect("SQLite allocates less than 2 GiB")
}

/// Charges `owner`, which may be null, for a block that grows to `size_bytes`. Returns `false`, and
/// records the reason, if the running call may not allocate.
unsafe fn charge_owner(
    owner: *const Context,
    size_bytes: usize,
    added_bytes: usize,
    is_too_deep: bool,
) -> bool {
    // SAFETY: by the invariant of this module.
    let Some(owner) = (unsafe { owner.as_ref() }) else { return true };
    let result = match is_too_deep {
        true => {
            Err(SqlError::from_result_code(ffi::SQLITE_NOMEM, "the statement is nested too deeply"))
        }
        false => yield_before_allocation(size_bytes)
            .and_then(|()| owner.memory.charge_bytes(added_bytes)),
    };
    result.map_err(|error| owner.record_error(error)).is_ok()
}

unsafe fn refund_owner(owner: *const Context, removed_bytes: usize) {
    // SAFETY: by the invariant of this module.
    if let Some(owner) = unsafe { owner.as_ref() } {
        owner.memory.refund_bytes(removed_bytes);
    }
}

/// Initializes the header of an allocation with the layout for `header.size_bytes`.
unsafe fn initialize_block(start: *mut u8, header: Header) -> *mut c_void {
    // SAFETY: by this function's contract.
    unsafe {
        start.cast::<Header>().write(header);
        start.cast::<Header>().add(1).cast()
    }
}

unsafe extern "C" fn allocate_block(size: c_int) -> *mut c_void {
    let size_bytes = size as usize;
    let (owner, is_too_deep) = get_active_context()
        .map_or((ptr::null(), false), |(context, is_too_deep)| {
            (ptr::from_ref(context), is_too_deep)
        });
    // SAFETY: `owner` is null or live, and the layout is not empty.
    unsafe {
        if !charge_owner(owner, size_bytes, size_bytes, is_too_deep) {
            return ptr::null_mut();
        }
        let start = alloc::alloc(get_layout(size_bytes));
        if start.is_null() {
            refund_owner(owner, size_bytes);
            return ptr::null_mut();
        }
        initialize_block(start, Header { size_bytes, owner })
    }
}

unsafe extern "C" fn free_block(block: *mut c_void) {
    // SAFETY: SQLite passes only live blocks of this allocator.
    unsafe {
        let start = block.cast::<Header>().sub(1);
        let Header { size_bytes, owner } = start.read();
        refund_owner(owner, size_bytes);
        alloc::dealloc(start.cast(), get_layout(size_bytes));
    }
}

unsafe extern "C" fn resize_block(block: *mut c_void, size: c_int) -> *mut c_void {
    let size_bytes = size as usize;
    let is_too_deep = get_active_context().is_some_and(|(_, is_too_deep)| is_too_deep);
    // SAFETY: SQLite passes only live blocks of this allocator.
    unsafe {
        let start = block.cast::<Header>().sub(1);
        let Header { size_bytes: previous_bytes, owner } = start.read();
        let added_bytes = size_bytes.saturating_sub(previous_bytes);
        if !charge_owner(owner, size_bytes, added_bytes, is_too_deep) {
            return ptr::null_mut();
        }
        let layout = get_layout(previous_bytes);
        let start = alloc::realloc(start.cast(), layout, get_layout(size_bytes).size());
        if start.is_null() {
            refund_owner(owner, added_bytes);
            return ptr::null_mut();
        }
        refund_owner(owner, previous_bytes.saturating_sub(size_bytes));
        initialize_block(start, Header { size_bytes, owner })
    }
}

unsafe extern "C" fn get_block_size(block: *mut c_void) -> c_int {
    // SAFETY: SQLite passes only live blocks of this allocator.
    unsafe { (*block.cast::<Header>().sub(1)).size_bytes as c_int }
}

extern "C" fn round_size(size: c_int) -> c_int {
    (size + 7) & !7
}

extern "C" fn initialize_allocator(_data: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
