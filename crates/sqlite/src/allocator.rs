//! SQLite's allocator. A connection's small blocks come from its arena, and the others from Rust's
//! global allocator. Both are charged to the connection.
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
    SqlError, SqlResult,
    arena::{CLASS_STEP_BYTES, MAX_BLOCK_BYTES},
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

const _: () = assert!(size_of::<Header>().is_multiple_of(CLASS_STEP_BYTES));

fn get_layout(size_bytes: usize) -> Layout {
    Layout::from_size_align(size_of::<Header>() + size_bytes, align_of::<u64>())
        .expect("SQLite allocates less than 2 GiB")
}

/// Returns the arena's owner if a block of `size_bytes` belongs in an arena.
fn get_arena_owner(owner: Option<&Context>, size_bytes: usize) -> Option<&Context> {
    static ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| pagefork_types::experiment("ARENA", 1) == 1);
    owner.filter(|_| size_of::<Header>() + size_bytes <= MAX_BLOCK_BYTES && *ON)
}

/// Runs `allocate` for a block of `size_bytes`. Returns null, and records the reason, if the running
/// call may not allocate.
fn run_allocation(
    owner: Option<&Context>,
    size_bytes: usize,
    is_too_deep: bool,
    allocate: impl FnOnce() -> SqlResult<*mut u8>,
) -> *mut c_void {
    let start = match owner {
        None => allocate(),
        Some(_) if is_too_deep => {
            Err(SqlError::from_result_code(ffi::SQLITE_NOMEM, "the statement is nested too deeply"))
        }
        Some(_) => yield_before_allocation(size_bytes).and_then(|()| allocate()),
    };
    match start {
        Ok(start) if !start.is_null() => {
            let header = Header { size_bytes, owner: owner.map_or(ptr::null(), ptr::from_ref) };
            // SAFETY: `allocate` returns room for the header and `size_bytes`.
            unsafe {
                start.cast::<Header>().write(header);
                start.cast::<Header>().add(1).cast()
            }
        }
        result => {
            owner
                .zip(result.err())
                .into_iter()
                .for_each(|(owner, error)| owner.record_error(error));
            ptr::null_mut()
        }
    }
}

/// Charges `added_bytes` for a call of the global allocator, unless that returns null.
fn allocate_globally(
    owner: Option<&Context>,
    added_bytes: usize,
    allocate: impl FnOnce() -> *mut u8,
) -> SqlResult<*mut u8> {
    let Some(owner) = owner else { return Ok(allocate()) };
    owner.memory.charge_bytes(added_bytes)?;
    let start = allocate();
    if start.is_null() {
        owner.memory.refund_bytes(added_bytes);
    }
    Ok(start)
}

fn allocate_for_owner(owner: Option<&Context>, size: c_int, is_too_deep: bool) -> *mut c_void {
    let size_bytes = round_size(size.max(1)) as usize;
    let layout = get_layout(size_bytes);
    let block = run_allocation(owner, size_bytes, is_too_deep, || {
        match get_arena_owner(owner, size_bytes) {
            Some(owner) => owner.arena.allocate_block(layout.size(), &owner.memory),
            // SAFETY: the layout is not empty.
            None => allocate_globally(owner, size_bytes, || unsafe { alloc::alloc(layout) }),
        }
    });
    if let Some(owner) = owner.filter(|_| !block.is_null()) {
        owner.block_count.update(|count| count + 1);
    }
    block
}

extern "C" fn allocate_block(size: c_int) -> *mut c_void {
    let (owner, is_too_deep) = get_active_context().unzip();
    allocate_for_owner(owner, size, is_too_deep == Some(true))
}

/// Returns the start of the block's allocation, its size and its owner.
unsafe fn read_header<'a>(block: *mut c_void) -> (*mut u8, usize, Option<&'a Context>) {
    // SAFETY: the caller passes a live block. The owner is live by the invariant of this module.
    unsafe {
        let header = block.cast::<Header>().sub(1);
        (header.cast(), (*header).size_bytes, (*header).owner.as_ref())
    }
}

unsafe extern "C" fn free_block(block: *mut c_void) {
    // SAFETY: SQLite passes only live blocks of this allocator.
    unsafe {
        let (start, size_bytes, owner) = read_header(block);
        owner.inspect(|owner| owner.block_count.update(|count| count - 1));
        match get_arena_owner(owner, size_bytes) {
            Some(owner) => owner.arena.free_block(start, get_layout(size_bytes).size()),
            None => {
                owner.inspect(|owner| owner.memory.refund_bytes(size_bytes));
                alloc::dealloc(start, get_layout(size_bytes));
            }
        }
    }
}

unsafe extern "C" fn resize_block(block: *mut c_void, size: c_int) -> *mut c_void {
    let size_bytes = round_size(size.max(1)) as usize;
    let is_too_deep = get_active_context().is_some_and(|(_, is_too_deep)| is_too_deep);
    // SAFETY: SQLite passes only live blocks of this allocator.
    unsafe {
        let (start, previous_bytes, owner) = read_header(block);
        let common_bytes = size_bytes.min(previous_bytes);
        if get_arena_owner(owner, common_bytes).is_some() {
            let new_block = allocate_for_owner(owner, size, is_too_deep);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, common_bytes);
                free_block(block);
            }
            return new_block;
        }
        let resize =
            || alloc::realloc(start, get_layout(previous_bytes), get_layout(size_bytes).size());
        let allocate = || allocate_globally(owner, size_bytes - common_bytes, resize);
        let new_block = run_allocation(owner, size_bytes, is_too_deep, allocate);
        if let Some(owner) = owner.filter(|_| !new_block.is_null()) {
            owner.memory.refund_bytes(previous_bytes - common_bytes);
        }
        new_block
    }
}

unsafe extern "C" fn get_block_size(block: *mut c_void) -> c_int {
    // SAFETY: SQLite passes only live blocks of this allocator.
    unsafe { read_header(block).1 as c_int }
}

extern "C" fn round_size(size: c_int) -> c_int {
    (size as usize).next_multiple_of(CLASS_STEP_BYTES) as c_int
}

extern "C" fn initialize_allocator(_data: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
