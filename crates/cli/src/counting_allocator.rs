//! Counts allocations and reallocations for [`pagefork_rpc::ProcessCounters`].

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    sync::atomic::Ordering,
};

use pagefork_rpc::ALLOCATION_COUNT;

/// A thread updates the shared counter once in this many allocations.
const BATCH_SIZE: u64 = 1024;

thread_local! {
    static THREAD_ALLOCATION_COUNT: Cell<u64> = const { Cell::new(0) };
}

pub struct CountingAllocator<A>(pub A);

/// Not inlined: a coroutine moves between threads, so a caller must not keep the counter's address.
#[inline(never)]
fn count_allocation() {
    let count = THREAD_ALLOCATION_COUNT.get() + 1;
    THREAD_ALLOCATION_COUNT.set(count);
    if count.is_multiple_of(BATCH_SIZE) {
        ALLOCATION_COUNT.fetch_add(BATCH_SIZE, Ordering::Relaxed);
    }
}

// SAFETY: every call goes unchanged to the inner allocator, and counting does not allocate.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CountingAllocator<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_allocation();
        // SAFETY: the caller's contract is the same.
        unsafe { self.0.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_allocation();
        // SAFETY: the caller's contract is the same.
        unsafe { self.0.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        count_allocation();
        // SAFETY: the caller's contract is the same.
        unsafe { self.0.realloc(block, layout, size_bytes) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's contract is the same.
        unsafe { self.0.dealloc(block, layout) }
    }
}
