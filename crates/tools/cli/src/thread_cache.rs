//! Gives a thread the small blocks that it freed last, which are still in its core's cache.
//!
//! mimalloc allocates from one page until that is full, so in a large heap most new blocks are a cache
//! miss. journal/decisions/request-path.md has the gain.
//!
//! Invariant: a block of at most [`MAX_BLOCK_BYTES`] comes from mimalloc with the layout of its class.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
    sync::atomic::Ordering,
};

use mimalloc::MiMalloc;
use pagefork_rpc::ALLOCATION_COUNT;

const ALIGNMENT: usize = 16;
/// Holds a page, an HTTP read buffer, a request's future, and a chunk of a SQLite arena.
const MAX_BLOCK_BYTES: usize = 16 << 10;
const CLASS_COUNT: usize = get_class_index(MAX_BLOCK_BYTES) + 1;
/// All lists of a thread together hold less than 2 MiB.
const MAX_LIST_LENGTH: usize = 16;
/// A thread updates [`ALLOCATION_COUNT`] once in this many allocations.
const COUNT_BATCH_SIZE: u64 = 1024;

pub struct ThreadCachingAllocator;

/// There are four size classes for each power of two, as in mimalloc.
const fn get_class_index(size_bytes: usize) -> usize {
    let unit_index = (size_bytes - 1) / ALIGNMENT;
    let shift = (unit_index | 4).ilog2() as usize - 2;
    shift * 4 + (unit_index >> shift)
}

fn get_class_layout(class_index: usize) -> Layout {
    let shift = (class_index / 4).saturating_sub(1);
    let size_bytes = ((class_index - shift * 4 + 1) << shift) * ALIGNMENT;
    Layout::from_size_align(size_bytes, ALIGNMENT).expect("a class is small")
}

fn find_class_index(layout: Layout) -> Option<usize> {
    (layout.size() <= MAX_BLOCK_BYTES && layout.align() <= ALIGNMENT)
        .then(|| get_class_index(layout.size()))
}

/// The addresses are outside the blocks, because reading a link from a block would wait for its cache miss.
#[repr(C)]
struct FreeList {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_LIST_LENGTH],
}

impl FreeList {
    const fn new() -> Self {
        Self { length: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; _] }
    }

    fn pop_block(&self) -> Option<*mut u8> {
        self.length.set(self.length.get().checked_sub(1)?);
        Some(self.blocks[self.length.get()].get())
    }

    /// Returns `false` if the list is full. `block` must be free, and of the list's class.
    fn push_block(&self, block: *mut u8) -> bool {
        let has_room = self.length.get() < MAX_LIST_LENGTH;
        if has_room {
            self.blocks[self.length.get()].set(block);
            self.length.update(|length| length + 1);
        }
        has_room
    }
}

struct ThreadCache {
    lists: [FreeList; CLASS_COUNT],
    allocation_count: Cell<u64>,
}

impl ThreadCache {
    fn count_allocation(&self) {
        self.allocation_count.update(|count| count + 1);
        if self.allocation_count.get().is_multiple_of(COUNT_BATCH_SIZE) {
            ALLOCATION_COUNT.fetch_add(COUNT_BATCH_SIZE, Ordering::Relaxed);
        }
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (class_index, list) in self.lists.iter().enumerate() {
            while let Some(block) = list.pop_block() {
                // SAFETY: by the invariant of this module.
                unsafe { MiMalloc.dealloc(block, get_class_layout(class_index)) };
            }
        }
    }
}

thread_local! {
    static CACHE: ThreadCache = const { ThreadCache { lists: [const { FreeList::new() }; _], allocation_count: Cell::new(0) } };
}

// SAFETY: a class's layout covers every layout of that class, and a block is in at most one list. The
// methods that use `CACHE` are never inlined, because a SQLite call may resume on another thread.
unsafe impl GlobalAlloc for ThreadCachingAllocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class_index = find_class_index(layout);
        let pop_block = |cache: &ThreadCache| {
            cache.count_allocation();
            cache.lists[class_index?].pop_block()
        };
        // SAFETY: neither layout is empty.
        let allocate = || unsafe { MiMalloc.alloc(class_index.map_or(layout, get_class_layout)) };
        CACHE.try_with(pop_block).ok().flatten().unwrap_or_else(allocate)
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class_index = find_class_index(layout);
        // SAFETY: the caller passes a block of this allocator with its layout, and no longer uses it.
        unsafe {
            let push_block = |index: usize| {
                CACHE.try_with(|cache| cache.lists[index].push_block(block)) == Ok(true)
            };
            if !class_index.is_some_and(push_block) {
                MiMalloc.dealloc(block, class_index.map_or(layout, get_class_layout));
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: by the caller's contract, and a new block has `layout.size()` bytes.
        unsafe {
            if find_class_index(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: by the caller's contract. Both blocks have the bytes that are copied.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(size_bytes, layout.align());
            match (find_class_index(layout), find_class_index(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, size_bytes),
                (class_index, new_class_index) if class_index == new_class_index => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, size_bytes.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn choose_the_smallest_class_that_holds_a_size() {
        let get_class_bytes = |class_index| get_class_layout(class_index).size();
        for size_bytes in 1..=MAX_BLOCK_BYTES {
            let class_index = get_class_index(size_bytes);
            assert!(get_class_bytes(class_index) >= size_bytes);
            assert!(class_index == 0 || get_class_bytes(class_index - 1) < size_bytes);
        }
        assert!((0..CLASS_COUNT).map(get_class_bytes).sum::<usize>() * MAX_LIST_LENGTH < 2 << 20);
    }

    #[test]
    fn keep_content_across_classes_and_zero_a_reused_block() {
        let mut bytes = Vec::new();
        for length in 1..2 * MAX_BLOCK_BYTES {
            bytes.reserve_exact(1);
            bytes.push(length as u8);
            assert!(vec![0u8; length].iter().all(|&byte| byte == 0));
        }
        bytes.truncate(100);
        bytes.shrink_to_fit();
        assert_eq!(bytes, Vec::from_iter(1..=100));
    }
}
