//! Gives a thread the small blocks that it freed last, which are still in its core's cache.
//!
//! mimalloc allocates from one page until that is full, so in a large heap most new blocks are a cache
//! miss. A block that another thread frees costs it three more. Here such blocks change threads in batches of
//! addresses. journal/decisions/request-path.md and cache-misses.md have the gains.
//!
//! Invariant: a block of at most [`MAX_BLOCK_BYTES`] comes from mimalloc with the layout of its class.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::RefCell,
    ptr,
    sync::{Mutex, atomic::Ordering},
};

use mimalloc::MiMalloc;
use pagefork_platform::prefetch_for_write;
use pagefork_rpc::ALLOCATION_COUNT;

const ALIGNMENT: usize = 16;
/// Holds a page, an HTTP read buffer, a request's future, and a chunk of a SQLite arena.
const MAX_BLOCK_BYTES: usize = 16 << 10;
const CLASS_COUNT: usize = get_class_index(MAX_BLOCK_BYTES) + 1;
/// The classes of up to 1 KiB.
const SMALL_CLASS_COUNT: usize = get_class_index(1 << 10) + 1;
/// A thread keeps up to two batches of each class, which is less than 2 MiB in all.
const MAX_BATCH_LENGTH: usize = 16;
/// All shared lists together hold less than 20 MiB.
const MAX_SHARED_LENGTH: usize = 1024;
/// Of each block that comes from another thread.
const PREFETCHED_BYTES: usize = 128;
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

/// A large class has shorter batches, which bounds the memory of free blocks.
fn get_batch_length(class_index: usize) -> usize {
    if class_index < SMALL_CLASS_COUNT { MAX_BATCH_LENGTH } else { MAX_BATCH_LENGTH / 2 }
}

fn get_shared_capacity(class_index: usize) -> usize {
    if class_index < SMALL_CLASS_COUNT { MAX_SHARED_LENGTH } else { MAX_SHARED_LENGTH / 8 }
}

/// Free blocks of one class, the newest last. Neither adding nor removing one accesses it.
struct FreeList<const CAPACITY: usize> {
    length: usize,
    blocks: [*mut u8; CAPACITY],
}

// SAFETY: any thread may use or free a block of mimalloc.
unsafe impl<const CAPACITY: usize> Send for FreeList<CAPACITY> {}

impl<const CAPACITY: usize> FreeList<CAPACITY> {
    const fn new() -> Self {
        Self { length: 0, blocks: [ptr::null_mut(); CAPACITY] }
    }

    fn push_blocks(&mut self, blocks: &[*mut u8]) {
        self.blocks[self.length..][..blocks.len()].copy_from_slice(blocks);
        self.length += blocks.len();
    }

    fn pop_blocks(&mut self, count: usize) -> Option<&[*mut u8]> {
        self.length = self.length.checked_sub(count)?;
        Some(&self.blocks[self.length..][..count])
    }
}

type LocalList = FreeList<{ 2 * MAX_BATCH_LENGTH }>;

/// Pass batches from the threads that free a class to those that allocate it. No thread waits for their locks.
static SHARED_LISTS: [Mutex<FreeList<MAX_SHARED_LENGTH>>; CLASS_COUNT] =
    [const { Mutex::new(FreeList::new()) }; _];

impl LocalList {
    /// Returns `None` if neither this list nor the shared one has a block.
    fn pop_block(&mut self, class_index: usize) -> Option<*mut u8> {
        if self.length == 0 {
            self.take_shared_batch(class_index)?;
        }
        Some(self.pop_blocks(1)?[0])
    }

    fn take_shared_batch(&mut self, class_index: usize) -> Option<()> {
        let mut shared_list = SHARED_LISTS[class_index].try_lock().ok()?;
        self.push_blocks(shared_list.pop_blocks(get_batch_length(class_index))?);
        drop(shared_list);
        let size_bytes = get_class_layout(class_index).size().min(PREFETCHED_BYTES);
        self.blocks[..self.length].iter().for_each(|&block| prefetch_for_write(block, size_bytes));
        Some(())
    }

    /// `block` must be free, and of the class.
    unsafe fn push_block(&mut self, class_index: usize, block: *mut u8) {
        if self.length == 2 * get_batch_length(class_index) {
            self.release_oldest_batch(class_index);
        }
        self.push_blocks(&[block]);
    }

    #[inline(never)]
    fn release_oldest_batch(&mut self, class_index: usize) {
        let batch = &self.blocks[..get_batch_length(class_index)];
        let shared_list = SHARED_LISTS[class_index].try_lock().ok();
        match shared_list.filter(|list| list.length < get_shared_capacity(class_index)) {
            Some(mut shared_list) => shared_list.push_blocks(batch),
            // SAFETY: the blocks are free and of the class, and they leave the list.
            None => unsafe { free_blocks(class_index, batch) },
        }
        let batch_length = batch.len();
        self.blocks.copy_within(batch_length..self.length, 0);
        self.length -= batch_length;
    }
}

/// `blocks` must be free and of the class, and must not be used again.
unsafe fn free_blocks(class_index: usize, blocks: &[*mut u8]) {
    blocks.iter().for_each(|&block| prefetch_for_write(block, 1));
    for &block in blocks {
        // SAFETY: by the invariant of this module.
        unsafe { MiMalloc.dealloc(block, get_class_layout(class_index)) };
    }
}

struct ThreadCache {
    lists: [LocalList; CLASS_COUNT],
    allocation_count: u64,
}

impl ThreadCache {
    fn count_allocation(&mut self) {
        self.allocation_count += 1;
        if self.allocation_count.is_multiple_of(COUNT_BATCH_SIZE) {
            ALLOCATION_COUNT.fetch_add(COUNT_BATCH_SIZE, Ordering::Relaxed);
        }
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (class_index, list) in self.lists.iter().enumerate() {
            // SAFETY: a list holds free blocks of its class.
            unsafe { free_blocks(class_index, &list.blocks[..list.length]) };
        }
    }
}

thread_local! {
    /// Nothing allocates while it is borrowed.
    static CACHE: RefCell<ThreadCache> = const { RefCell::new(ThreadCache { lists: [const { FreeList::new() }; _], allocation_count: 0 }) };
}

// SAFETY: a class's layout covers every layout of that class, and a block is in at most one list. The
// methods that use `CACHE` are never inlined, because a SQLite call may resume on another thread.
unsafe impl GlobalAlloc for ThreadCachingAllocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class_index = find_class_index(layout);
        let pop_block = |cache: &RefCell<ThreadCache>| {
            let mut cache = cache.borrow_mut();
            cache.count_allocation();
            cache.lists[class_index?].pop_block(class_index?)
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
                CACHE
                    .try_with(|cache| cache.borrow_mut().lists[index].push_block(index, block))
                    .is_ok()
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
    use std::{sync::mpsc, thread};

    use super::*;

    #[test]
    fn choose_the_smallest_class_that_holds_a_size() {
        let get_class_bytes = |class_index| get_class_layout(class_index).size();
        for size_bytes in 1..=MAX_BLOCK_BYTES {
            let class_index = get_class_index(size_bytes);
            assert!(get_class_bytes(class_index) >= size_bytes);
            assert!(class_index == 0 || get_class_bytes(class_index - 1) < size_bytes);
        }
        let sum_bytes = |get_length: fn(usize) -> usize| {
            (0..CLASS_COUNT).map(|index| get_class_bytes(index) * get_length(index)).sum::<usize>()
        };
        assert!(2 * sum_bytes(get_batch_length) < 2 << 20);
        assert!(sum_bytes(get_shared_capacity) < 20 << 20);
    }

    #[test]
    fn give_no_block_to_two_owners_when_other_threads_free_them() {
        let (sender, receiver) = mpsc::sync_channel::<Vec<Vec<u8>>>(4);
        let receiver = Mutex::new(receiver);
        let create_block = |index: usize| vec![index as u8; [24, 700, 5000][index % 3]];
        thread::scope(|scope| {
            // The longest groups overflow the shared lists.
            for lengths in [[1, 50, 4000], [4000, 7, 100]] {
                let sender = sender.clone();
                scope.spawn(move || {
                    for length in lengths.repeat(10) {
                        sender.send((0..length).map(create_block).collect()).unwrap();
                    }
                });
            }
            drop(sender);
            for _ in 0..2 {
                scope.spawn(|| {
                    while let Ok(blocks) = { receiver.lock().unwrap().recv() } {
                        for (index, block) in blocks.into_iter().enumerate() {
                            assert!(block == create_block(index), "index={index}");
                        }
                    }
                });
            }
        });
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
