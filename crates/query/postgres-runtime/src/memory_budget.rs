//! Limits the sum of the sessions' memory by failing allocations, which the server reports as `out of memory`.
//! The kernel could only kill a process, and with it the instance.
//!
//! The sum consists of the heaps of the processes that run transactions, and of `/tmp`, which holds the shared
//! memory of parallel queries. Each process adds its heap in whole units, so one below a unit never fails.
//! `free` leaves most blocks resident, so a freed block counts until an allocation replaces it or the process trims its heap.

use std::{
    alloc::{GlobalAlloc, Layout},
    mem,
    os::fd::RawFd,
    ptr,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
};

use libc::*;
use pagefork_instance_memory::commit_table::CommitTable;

use crate::{bindings::*, global::Global, node::get_commit_table, system::fail_with_errno};

/// The uncounted memory of a hundred sessions stays below half of the limit.
const UNITS_PER_LIMIT: i64 = 256;
/// Smaller allocations may exceed the limit by a quarter, because not every library survives their failure.
const MIN_LARGE_BYTES: i64 = 128 << 10;
/// A trim visits every free block, so a large heap is trimmed only once this fraction of it has been freed.
const TRIM_DIVISOR: i64 = 16;
/// A statement reuses its freed blocks for each row, so this many units may stay free until its request or transaction ends.
const MAX_FREED_UNITS: i64 = 4;
/// Keeps the sums from overflowing.
const MAX_REQUEST_BYTES: usize = 1 << 48;

// The second names of the functions that this module replaces.
unsafe extern "C" {
    fn __libc_calloc(count: usize, size_bytes: usize) -> *mut c_void;
    fn __libc_free(block: *mut c_void);
    fn __libc_malloc(size_bytes: usize) -> *mut c_void;
    fn __libc_memalign(alignment: usize, size_bytes: usize) -> *mut c_void;
    fn __libc_realloc(block: *mut c_void, size_bytes: usize) -> *mut c_void;
}

#[derive(Clone, Copy)]
struct Budget {
    table: &'static CommitTable,
    limit_bytes: i64,
}

static BUDGET: Global<Option<Budget>> = Global::new(None);
/// The growth of this process's heap since [`join_budget`]. A library's threads allocate too.
static HEAP_BYTES: AtomicI64 = AtomicI64::new(0);
/// The part of [`HEAP_BYTES`] that has been freed since the last trim, and not allocated again.
static FREED_BYTES: AtomicI64 = AtomicI64::new(0);

/// Follows each transaction, the first of which is a part of the login.
pub unsafe fn join_budget() {
    let mut limit = mem::zeroed::<rlimit>();
    if BUDGET.get().is_none() && getrlimit(RLIMIT_DATA, &mut limit) == 0 {
        let limit_bytes = limit.rlim_cur.min(MAX_REQUEST_BYTES as u64) as i64;
        BUDGET.set(Some(Budget { table: get_commit_table(), limit_bytes }));
    }
    release_freed_memory();
}

/// Also follows each request, because an idle session cannot trim its heap for another one.
pub unsafe fn release_freed_memory() {
    if let Some(budget) = BUDGET.get() {
        budget.limit_freed_bytes(1);
    }
}

/// Precedes the exit of each process.
pub fn leave_budget() {
    if let Some(budget) = BUDGET.take() {
        budget.add_bytes(-HEAP_BYTES.load(Relaxed));
    }
}

impl Budget {
    /// Returns the new sum of the heaps if it has grown.
    fn add_bytes(self, size_bytes: i64) -> Option<i64> {
        let unit_bytes = self.limit_bytes / UNITS_PER_LIMIT;
        let round_down = |bytes: i64| bytes.max(0) / unit_bytes * unit_bytes;
        let previous_bytes = HEAP_BYTES.fetch_add(size_bytes, Relaxed);
        let added_bytes = round_down(previous_bytes + size_bytes) - round_down(previous_bytes);
        if added_bytes == 0 {
            return None;
        }
        let sum_bytes = self.table.allocated_bytes.fetch_add(added_bytes, Relaxed) + added_bytes;
        (added_bytes > 0).then_some(sum_bytes)
    }

    /// Follows the release of `size_bytes` to the allocator.
    unsafe fn record_freed_bytes(self, size_bytes: i64) {
        FREED_BYTES.fetch_add(size_bytes, Relaxed);
        self.limit_freed_bytes(MAX_FREED_UNITS);
    }

    unsafe fn limit_freed_bytes(self, unit_count: i64) {
        let max_bytes = self.limit_bytes / UNITS_PER_LIMIT * unit_count;
        if FREED_BYTES.load(Relaxed) >= max_bytes.max(HEAP_BYTES.load(Relaxed) / TRIM_DIVISOR) {
            self.trim_heap();
        }
    }

    /// Returns the pages of free blocks to the kernel. Returns false if nothing has been freed since the last trim.
    unsafe fn trim_heap(self) -> bool {
        let freed_bytes = FREED_BYTES.swap(0, Relaxed);
        if freed_bytes > 0 {
            // The callers of `free` rely on `errno`.
            let errno = *__errno_location();
            malloc_trim(0);
            *__errno_location() = errno;
            self.add_bytes(-freed_bytes);
        }
        freed_bytes > 0
    }

    /// Counts `size_bytes` and returns true, unless that would exceed the limit even after a trim.
    unsafe fn reserve_bytes(self, size_bytes: i64) -> bool {
        self.try_reserve_bytes(size_bytes)
            || (self.trim_heap() && self.try_reserve_bytes(size_bytes))
    }

    unsafe fn try_reserve_bytes(self, size_bytes: i64) -> bool {
        let excess_bytes = if size_bytes < MIN_LARGE_BYTES { self.limit_bytes / 4 } else { 0 };
        let is_refused = self.add_bytes(size_bytes).is_some_and(|sum_bytes| {
            let mut status = mem::zeroed::<statfs64>();
            statfs64(c"/tmp".as_ptr(), &mut status);
            let shared_bytes = (status.f_blocks - status.f_bfree) as i64 * status.f_bsize;
            // An error within a commit or a critical section is a crash.
            sum_bytes + shared_bytes > self.limit_bytes + excess_bytes
                && InterruptHoldoffCount == 0
                && CritSectionCount == 0
        });
        if is_refused {
            self.add_bytes(-size_bytes);
        }
        !is_refused
    }
}

/// `allocate` replaces `previous_block`, which may be null, with a block of `size_bytes`.
unsafe fn allocate_block(
    previous_block: *mut c_void,
    size_bytes: usize,
    allocate: impl FnOnce() -> *mut c_void,
) -> *mut c_void {
    let Some(budget) = BUDGET.get() else { return allocate() };
    let previous_bytes = malloc_usable_size(previous_block) as i64;
    let reserved_bytes = (size_bytes.min(MAX_REQUEST_BYTES) as i64 - previous_bytes).max(0);
    if !budget.reserve_bytes(reserved_bytes) {
        fail_with_errno(ENOMEM);
        return ptr::null_mut();
    }
    let block = allocate();
    let block_bytes = malloc_usable_size(block) as i64;
    let (added_bytes, freed_bytes) = if block.is_null() && size_bytes > 0 {
        (0, 0)
    } else if block == previous_block {
        ((block_bytes - previous_bytes).max(0), (previous_bytes - block_bytes).max(0))
    } else {
        (block_bytes, previous_bytes)
    };
    // The allocator prefers freed blocks, which are already counted.
    let free_bytes = FREED_BYTES.update(Relaxed, Relaxed, |bytes| (bytes - added_bytes).max(0));
    budget.add_bytes(added_bytes - added_bytes.min(free_bytes) - reserved_bytes);
    if freed_bytes > 0 {
        budget.record_freed_bytes(freed_bytes);
    }
    block
}

/// Runs `allocate`, which is a `posix_fallocate`, unless it would add shared memory beyond the limit.
pub unsafe fn allocate_file(
    descriptor: RawFd,
    size_bytes: u64,
    allocate: impl FnOnce() -> c_int,
) -> c_int {
    let mut status = mem::zeroed::<statfs64>();
    let is_memory = fstatfs64(descriptor, &mut status) == 0 && status.f_type == TMPFS_MAGIC;
    let Some(budget) = BUDGET.get().filter(|_| is_memory) else { return allocate() };
    let size_bytes = size_bytes.min(MAX_REQUEST_BYTES as u64) as i64;
    if !budget.reserve_bytes(size_bytes) {
        return ENOMEM;
    }
    let result = allocate();
    budget.add_bytes(-size_bytes);
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn malloc(size_bytes: usize) -> *mut c_void {
    allocate_block(ptr::null_mut(), size_bytes, || __libc_malloc(size_bytes))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn calloc(count: usize, size_bytes: usize) -> *mut c_void {
    let total_bytes = count.saturating_mul(size_bytes);
    allocate_block(ptr::null_mut(), total_bytes, || __libc_calloc(count, size_bytes))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn realloc(block: *mut c_void, size_bytes: usize) -> *mut c_void {
    allocate_block(block, size_bytes, || __libc_realloc(block, size_bytes))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn free(block: *mut c_void) {
    let Some(budget) = BUDGET.get() else { return __libc_free(block) };
    let size_bytes = malloc_usable_size(block) as i64;
    __libc_free(block);
    budget.record_freed_bytes(size_bytes);
}

/// For memory that must not be refused. The server may have used all of the process's soft limit.
pub unsafe fn run_beyond_soft_limit<T>(allocate: impl FnOnce() -> T) -> T {
    let mut limit = mem::zeroed::<rlimit>();
    getrlimit(RLIMIT_DATA, &mut limit);
    setrlimit(RLIMIT_DATA, &rlimit { rlim_cur: limit.rlim_max, ..limit });
    let result = allocate();
    setrlimit(RLIMIT_DATA, &limit);
    result
}

/// This library's own allocations are outside the budget and the process's soft limit, because Rust aborts if one fails.
struct UncountedAllocator;

#[global_allocator]
static ALLOCATOR: UncountedAllocator = UncountedAllocator;

// SAFETY: both functions of libc fulfill the trait's contract.
unsafe impl GlobalAlloc for UncountedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let allocate = || __libc_memalign(layout.align(), layout.size());
        let block = allocate();
        if block.is_null() { run_beyond_soft_limit(allocate) } else { block }.cast()
    }

    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        __libc_free(block.cast());
    }
}
