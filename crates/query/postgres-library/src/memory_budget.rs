//! Makes an allocation fail before the backends together exceed the instance's memory limit. The server then
//! raises `out of memory` in that statement, whereas the kernel would kill a process and so end every session.
//!
//! The functions of libc are replaced only if the library is in `LD_PRELOAD`. The counters are atomic,
//! because an extension's library can have threads.

use std::{
    alloc::{GlobalAlloc, Layout},
    ffi::{c_char, c_int, c_void},
    ptr,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
};

use crate::{bindings::*, hooks::map_commit_table, libc};

/// A reservation exceeds its need by this much, so that few allocations access shared memory.
const STEP_BYTES: i64 = 256 << 10;
/// A backend's stack, page tables and copies of the postmaster's pages.
const PROCESS_OVERHEAD_BYTES: i64 = 1 << 20;
/// A backend that has more than this fraction of the limit is refused earlier, so the others can continue.
const LARGE_BACKEND_DIVISOR: i64 = 32;
/// These fractions of the limit stay free for what is not counted, for a large and a small backend.
const LARGE_MARGIN_DIVISOR: i64 = 8;
const SMALL_MARGIN_DIVISOR: i64 = 16;
/// libc keeps freed memory, which is not counted. It must return it after a decrease by this much.
const TRIM_BYTES: i64 = 8 << 20;
/// A backend below this size is spared the system call that measures dynamic shared memory.
const MIN_MEASURING_BYTES: i64 = 4 << 20;
const TMPFS_MAGIC: i64 = 0x0102_1994;
pub const ENOMEM: c_int = 12;

/// Since the process was forked. It is negative after the process has freed inherited memory.
static ALLOCATED_BYTES: AtomicI64 = AtomicI64::new(0);
/// The process's part of `reserved_memory_bytes`.
static RESERVED_BYTES: AtomicI64 = AtomicI64::new(0);
/// The largest reservation since libc last returned its free memory.
static PEAK_BYTES: AtomicI64 = AtomicI64::new(0);

/// `struct statfs`
#[derive(Default)]
#[repr(C)]
struct FileSystemStatus {
    magic: i64,
    block_bytes: i64,
    block_count: i64,
    free_block_count: i64,
    other_fields: [i64; 11],
}

unsafe extern "C" {
    fn __libc_calloc(count: usize, size_bytes: usize) -> *mut c_void;
    fn __libc_free(block: *mut c_void);
    fn __libc_malloc(size_bytes: usize) -> *mut c_void;
    fn __libc_memalign(alignment: usize, size_bytes: usize) -> *mut c_void;
    fn __libc_realloc(block: *mut c_void, size_bytes: usize) -> *mut c_void;
    fn fstatfs(descriptor: c_int, status: &mut FileSystemStatus) -> c_int;
    fn statfs(path: *const c_char, status: &mut FileSystemStatus) -> c_int;
    fn malloc_trim(padding_bytes: usize) -> c_int;
    fn malloc_usable_size(block: *mut c_void) -> usize;
}

/// Rust aborts if an allocation fails, so this library's own are exempt.
struct UncountedAllocator;

#[global_allocator]
static ALLOCATOR: UncountedAllocator = UncountedAllocator;

// SAFETY: libc's allocator provides the size and alignment of `layout`.
unsafe impl GlobalAlloc for UncountedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        __libc_memalign(layout.align(), layout.size()).cast()
    }

    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        __libc_free(block.cast());
    }
}

/// Runs in each new process.
pub unsafe extern "C" fn reset_counter() {
    ALLOCATED_BYTES.store(0, Relaxed);
}

/// Precedes the exit of a process. One that is killed ends the instance.
pub unsafe fn release_reservation() {
    if RESERVED_BYTES.load(Relaxed) > 0 {
        change_reservation(0);
    }
}

/// Returns whether the process may allocate `extra_bytes`. Only one that has a database is counted.
unsafe fn reserve_memory(extra_bytes: usize) -> bool {
    if MyDatabaseId == 0 {
        return true;
    }
    let used_bytes = ALLOCATED_BYTES.load(Relaxed).max(0) + PROCESS_OVERHEAD_BYTES;
    let needed_bytes = used_bytes + extra_bytes.min(usize::MAX / 4) as i64;
    (0..=2 * STEP_BYTES).contains(&(RESERVED_BYTES.load(Relaxed) - needed_bytes))
        || change_reservation(needed_bytes + STEP_BYTES)
}

/// Returns whether a file may grow by `size_bytes`. Only a segment of dynamic shared memory takes memory.
/// Its reservation ends at the next allocation, when [`compute_budget`] can measure it.
pub unsafe fn reserve_file_memory(descriptor: c_int, size_bytes: u64) -> bool {
    let mut status = FileSystemStatus::default();
    fstatfs(descriptor, &mut status);
    status.magic != TMPFS_MAGIC || reserve_memory(size_bytes as usize)
}

#[cold]
unsafe fn change_reservation(new_bytes: i64) -> bool {
    let Some(table) = map_commit_table() else { return true };
    let old_bytes = RESERVED_BYTES.load(Relaxed);
    let change_bytes = new_bytes - old_bytes;
    // The node has admitted a new session, and an error in a critical section would end the instance.
    let is_exempt =
        change_bytes < 0 || old_bytes == 0 || CritSectionCount > 0 || proc_exit_inprogress;
    let max_total_bytes = if is_exempt { i64::MAX } else { compute_budget(new_bytes) };
    let add_change = |total_bytes: u64| {
        Some(total_bytes.saturating_add_signed(change_bytes))
            .filter(|&it| it as i64 <= max_total_bytes)
    };
    let is_granted = table.reserved_memory_bytes.fetch_update(Relaxed, Relaxed, add_change).is_ok();
    if is_granted {
        RESERVED_BYTES.fetch_add(change_bytes, Relaxed);
        if PEAK_BYTES.fetch_max(new_bytes, Relaxed) - new_bytes > TRIM_BYTES && new_bytes > 0 {
            PEAK_BYTES.store(new_bytes, Relaxed);
            malloc_trim(0);
        }
    }
    is_granted
}

/// Returns what all backends may have, if this one has `own_bytes`. Its resource limit is the instance's limit.
unsafe fn compute_budget(own_bytes: i64) -> i64 {
    let mut limit = libc::ResourceLimit::default();
    libc::getrlimit(libc::RLIMIT_DATA, &mut limit);
    let limit_bytes = limit.soft_limit as i64;
    let is_large = own_bytes > limit_bytes / LARGE_BACKEND_DIVISOR;
    let margin_bytes =
        limit_bytes / if is_large { LARGE_MARGIN_DIVISOR } else { SMALL_MARGIN_DIVISOR };
    let mut status = FileSystemStatus::default();
    if own_bytes >= MIN_MEASURING_BYTES {
        statfs(c"/dev/shm".as_ptr(), &mut status);
    }
    let segment_bytes = (status.block_count - status.free_block_count) * status.block_bytes;
    limit_bytes - margin_bytes - segment_bytes - i64::from(NBuffers) * i64::from(BLCKSZ)
}

/// `old_bytes` is the size of the block that a successful `allocate` frees.
unsafe fn allocate_counted(
    old_bytes: usize,
    new_bytes: usize,
    allocate: impl FnOnce() -> *mut c_void,
) -> *mut c_void {
    if new_bytes > old_bytes && !reserve_memory(new_bytes - old_bytes) {
        *libc::__errno_location() = ENOMEM;
        return ptr::null_mut();
    }
    let block = allocate();
    if !block.is_null() || new_bytes == 0 {
        ALLOCATED_BYTES.fetch_add(malloc_usable_size(block) as i64 - old_bytes as i64, Relaxed);
    }
    block
}

#[unsafe(no_mangle)]
unsafe extern "C" fn malloc(size_bytes: usize) -> *mut c_void {
    allocate_counted(0, size_bytes, || __libc_malloc(size_bytes))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn calloc(count: usize, size_bytes: usize) -> *mut c_void {
    allocate_counted(0, count.saturating_mul(size_bytes), || __libc_calloc(count, size_bytes))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn realloc(block: *mut c_void, size_bytes: usize) -> *mut c_void {
    allocate_counted(malloc_usable_size(block), size_bytes, || __libc_realloc(block, size_bytes))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn free(block: *mut c_void) {
    ALLOCATED_BYTES.fetch_sub(malloc_usable_size(block) as i64, Relaxed);
    __libc_free(block);
    reserve_memory(0);
}
