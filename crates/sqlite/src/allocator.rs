//! SQLite's allocator: Rust's global allocator, with each block charged to its connection.
//!
//! It enforces two limits that SQLite has no setting for: memory per connection, and recursion depth
//! (a chain of generated columns has no other bound).
//!
//! Invariant: a context is not freed while a block is charged to it.

use std::{
    alloc::{self, Layout},
    ffi::{c_int, c_void},
    ptr,
};

use rusqlite::ffi;

use crate::{SqlError, context::Context, coroutine::get_active_context};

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

/// Returns whether the running call may allocate `added_bytes`, and records the reason if not.
fn check_limits(context: &Context, is_too_deep: bool, added_bytes: usize) -> bool {
    let max_bytes = context.max_allocated_bytes;
    let message = if is_too_deep {
        "the statement is nested too deeply".to_owned()
    } else if context.allocated_bytes.get() + added_bytes > max_bytes {
        format!("the statement needs more than {max_bytes} bytes of memory")
    } else {
        return true;
    };
    context.record_error(SqlError::from_result_code(ffi::SQLITE_NOMEM, message));
    false
}

/// Initializes the header of a new allocation, which may be null, and returns its block.
unsafe fn charge_block(start: *mut u8, size_bytes: usize, owner: *const Context) -> *mut c_void {
    if start.is_null() {
        return ptr::null_mut();
    }
    // SAFETY: the allocation has the layout for `size_bytes`, and `owner` is null or live.
    unsafe {
        if let Some(owner) = owner.as_ref() {
            owner.allocated_bytes.update(|bytes| bytes + size_bytes);
        }
        start.cast::<Header>().write(Header { size_bytes, owner });
        start.cast::<Header>().add(1).cast()
    }
}

unsafe fn refund_block(header: &Header) {
    // SAFETY: by the invariant of this module.
    if let Some(owner) = unsafe { header.owner.as_ref() } {
        owner.allocated_bytes.update(|bytes| bytes - header.size_bytes);
    }
}

unsafe extern "C" fn allocate_block(size: c_int) -> *mut c_void {
    let size_bytes = size as usize;
    let owner = match get_active_context() {
        Some((context, is_too_deep)) if check_limits(context, is_too_deep, size_bytes) => context,
        Some(_) => return ptr::null_mut(),
        None => ptr::null(),
    };
    // SAFETY: the layout is not empty.
    unsafe { charge_block(alloc::alloc(get_layout(size_bytes)), size_bytes, owner) }
}

unsafe extern "C" fn free_block(block: *mut c_void) {
    // SAFETY: SQLite passes only live blocks of this allocator.
    unsafe {
        let start = block.cast::<Header>().sub(1);
        refund_block(&*start);
        alloc::dealloc(start.cast(), get_layout((*start).size_bytes));
    }
}

unsafe extern "C" fn resize_block(block: *mut c_void, size: c_int) -> *mut c_void {
    let size_bytes = size as usize;
    // SAFETY: SQLite passes only live blocks of this allocator.
    unsafe {
        let start = block.cast::<Header>().sub(1);
        let header = start.read();
        if let Some((context, is_too_deep)) = get_active_context()
            && !check_limits(context, is_too_deep, size_bytes.saturating_sub(header.size_bytes))
        {
            return ptr::null_mut();
        }
        let layout = get_layout(header.size_bytes);
        let start = alloc::realloc(start.cast(), layout, get_layout(size_bytes).size());
        if !start.is_null() {
            refund_block(&header);
        }
        charge_block(start, size_bytes, header.owner)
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
