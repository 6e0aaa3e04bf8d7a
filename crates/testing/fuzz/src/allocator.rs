//! The global allocator of every test binary that uses this crate. It counts per thread, so that
//! concurrent tests do not disturb each other.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

thread_local! {
    /// The bytes allocated minus those freed since the measurement began, and their maximum.
    static USAGE: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn add_bytes(bytes: isize) {
    let (current_bytes, peak_bytes) = USAGE.get();
    let current_bytes = current_bytes.saturating_add(bytes);
    USAGE.set((current_bytes, peak_bytes.max(current_bytes)));
}

// SAFETY: both methods pass their arguments to `System`, and the counting does not allocate.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        add_bytes(layout.size() as isize);
        // SAFETY: the caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        add_bytes(-(layout.size() as isize));
        // SAFETY: `pointer` came from `System` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns the result of `operation`, and the most memory that it held at once on this thread.
pub(crate) fn measure_peak_bytes<T>(operation: impl FnOnce() -> T) -> (T, usize) {
    USAGE.set((0, 0));
    (operation(), USAGE.get().1 as usize)
}
