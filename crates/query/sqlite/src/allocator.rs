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
    arena::CLASS_STEP_BYTES,
    context::{Context, get_active_context},
    coroutine::yield_before_allocation,
    global_blocks::GlobalBlocks,
};

/// Precedes every block.
#[repr(C)]
struct Header {
    size_bytes: u32,
    is_in_arena: bool,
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

/// Runs `allocate` for a block of `size_bytes`. Returns null, and records the reason, if the running
/// call may not allocate.
fn run_allocation(
    owner: Option<&Context>,
    size_bytes: usize,
    is_in_arena: bool,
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
            let owner = owner.map_or(ptr::null(), ptr::from_ref);
            let header = Header { size_bytes: size_bytes as u32, is_in_arena, owner };
            // SAFETY: `allocate` returns room for the header and `size_bytes`.
            unsafe {
                start.cast::<Header>().write(header);
                start.cast::<Header>().add(1).cast()
            }
        }
        result => {
            if let (Some(owner), Err(error)) = (owner, result) {
                owner.record_error(error);
            }
            ptr::null_mut()
        }
    }
}

/// Charges `added_bytes` for a call of the global allocator, unless that returns null.
fn allocate_globally(
    owner: &Context,
    added_bytes: usize,
    allocate: impl FnOnce(&GlobalBlocks) -> *mut u8,
) -> SqlResult<*mut u8> {
    owner.memory.charge_bytes(added_bytes)?;
    let start = allocate(&owner.global_blocks);
    if start.is_null() {
        owner.memory.refund_bytes(added_bytes);
    }
    Ok(start)
}

fn allocate_for_owner(owner: Option<&Context>, size: c_int, is_too_deep: bool) -> *mut c_void {
    let size_bytes = round_size(size.max(1)) as usize;
    let layout = get_layout(size_bytes);
    let is_in_arena = owner.is_some_and(|owner| owner.arena.has_room(layout.size()));
    let block = run_allocation(owner, size_bytes, is_in_arena, is_too_deep, || match owner {
        Some(owner) if is_in_arena => owner.arena.allocate_block(layout.size(), &owner.memory),
        Some(owner) => {
            allocate_globally(owner, size_bytes, |blocks| blocks.allocate_block(layout.size()))
        }
        // SAFETY: the layout is not empty.
        None => Ok(unsafe { alloc::alloc(layout) }),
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

/// Returns the start of the block's allocation, its size, its owner, and whether it is in the arena.
unsafe fn read_header<'a>(block: *mut c_void) -> (*mut u8, usize, Option<&'a Context>, bool) {
    // SAFETY: the caller passes a live block. The owner is live by the invariant of this module.
    unsafe {
        let header = block.cast::<Header>().sub(1);
        let Header { size_bytes, is_in_arena, owner } = header.read();
        (header.cast(), size_bytes as usize, owner.as_ref(), is_in_arena)
    }
}

unsafe extern "C" fn free_block(block: *mut c_void) {
    // SAFETY: SQLite passes only live blocks of this allocator.
    unsafe {
        let (start, size_bytes, owner, is_in_arena) = read_header(block);
        owner.inspect(|owner| owner.block_count.update(|count| count - 1));
        let layout = get_layout(size_bytes);
        match owner {
            Some(owner) if is_in_arena => owner.arena.free_block(start, layout.size()),
            Some(owner) => {
                owner.memory.refund_bytes(size_bytes);
                owner.global_blocks.free_block(start, layout.size());
            }
            None => alloc::dealloc(start, layout),
        }
    }
}

/// # Safety
///
/// SQLite must never again access a block of `owner`.
pub(crate) unsafe fn free_all_blocks(owner: &Context) {
    while let Some(start) = owner.global_blocks.get_first_block() {
        // SAFETY: the list has only live blocks, and each begins with its header.
        unsafe { free_block(start.cast::<Header>().add(1).cast()) };
    }
    // The arena frees the others when it is dropped.
    owner.block_count.set(0);
}

unsafe extern "C" fn resize_block(block: *mut c_void, size: c_int) -> *mut c_void {
    let size_bytes = round_size(size.max(1)) as usize;
    let is_too_deep = get_active_context().is_some_and(|(_, is_too_deep)| is_too_deep);
    // SAFETY: SQLite passes only live blocks of this allocator.
    unsafe {
        let (start, previous_bytes, owner, is_in_arena) = read_header(block);
        let common_bytes = size_bytes.min(previous_bytes);
        if is_in_arena {
            let new_block = allocate_for_owner(owner, size, is_too_deep);
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, common_bytes);
                free_block(block);
            }
            return new_block;
        }
        let (layout, total_bytes) = (get_layout(previous_bytes), get_layout(size_bytes).size());
        let new_block = run_allocation(owner, size_bytes, false, is_too_deep, || match owner {
            Some(owner) => allocate_globally(owner, size_bytes - common_bytes, |blocks| {
                blocks.resize_block(start, layout.size(), total_bytes)
            }),
            None => Ok(alloc::realloc(start, layout, total_bytes)),
        });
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
