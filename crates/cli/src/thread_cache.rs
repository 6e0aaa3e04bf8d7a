//! Gives a thread the blocks that it freed last, which are still in its core's cache.
//!
//! mimalloc allocates from one page until that is full, so most new blocks are a cache miss, and it returns
//! a block that another thread allocated with an atomic operation.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

const ALIGNMENT: usize = 16;
/// Holds a page with its header.
const MAX_BLOCK_BYTES: usize = 5120;
const CLASS_COUNT: usize = get_class(MAX_BLOCK_BYTES).0 + 1;
pub static DEPTH: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);

pub struct ThreadCachingAllocator<A>(pub A);

/// Returns the index and the block size of a size class. There are four for each power of two, as in mimalloc.
const fn get_class(size_bytes: usize) -> (usize, usize) {
    let unit_index = (size_bytes - 1) / ALIGNMENT;
    let shift = (unit_index | 4).ilog2() as usize - 2;
    (shift * 4 + (unit_index >> shift), (((unit_index >> shift) + 1) << shift) * ALIGNMENT)
}

/// A free block begins with the address of the next one.
struct FreeList {
    first_block: Cell<*mut u8>,
    length: Cell<usize>,
}

struct ThreadCache([FreeList; CLASS_COUNT]);

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for list in &self.0 {
            while let Some(block) = list.pop_block() {
                // SAFETY: a list holds only free blocks of mimalloc.
                unsafe { mimalloc::sys::mi_free(block.cast()) };
            }
        }
    }
}

impl FreeList {
    fn pop_block(&self) -> Option<*mut u8> {
        let block = Some(self.first_block.get()).filter(|block| !block.is_null())?;
        // SAFETY: `push_block` wrote the link.
        self.first_block.set(unsafe { block.cast::<*mut u8>().read() });
        self.length.update(|length| length - 1);
        Some(block)
    }

    unsafe fn push_block(&self, block: *mut u8) -> bool {
        if self.length.get() >= DEPTH.load(std::sync::atomic::Ordering::Relaxed) {
            return false;
        }
        // SAFETY: the block is free.
        unsafe { block.cast::<*mut u8>().write(self.first_block.replace(block)) };
        self.length.update(|length| length + 1);
        true
    }
}

thread_local! {
    static CACHE: ThreadCache = const {
        ThreadCache([const { FreeList { first_block: Cell::new(ptr::null_mut()), length: Cell::new(0) } }; _])
    };
}

fn find_class(layout: Layout) -> Option<(usize, Layout)> {
    (layout.size() <= MAX_BLOCK_BYTES && layout.align() <= ALIGNMENT).then(|| {
        let (index, size_bytes) = get_class(layout.size());
        // SAFETY: the size is small and the alignment is a power of two.
        (index, unsafe { Layout::from_size_align_unchecked(size_bytes, ALIGNMENT) })
    })
}

// SAFETY: a block has its class's layout.
unsafe impl<A: GlobalAlloc> GlobalAlloc for ThreadCachingAllocator<A> {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((index, layout)) = find_class(layout) else { return unsafe { self.0.alloc(layout) } };
        let block = CACHE.try_with(|cache| cache.0[index].pop_block()).ok().flatten();
        block.unwrap_or_else(|| unsafe { self.0.alloc(layout) })
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some((index, layout)) = find_class(layout) else { return unsafe { self.0.dealloc(block, layout) } };
        if CACHE.try_with(|cache| unsafe { cache.0[index].push_block(block) }) != Ok(true) {
            unsafe { self.0.dealloc(block, layout) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if find_class(layout).is_none() { return self.0.alloc_zeroed(layout); }
            let block = self.alloc(layout);
            if !block.is_null() { block.write_bytes(0, layout.size()); }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(size_bytes, layout.align());
            match (find_class(layout), find_class(new_layout)) {
                (None, None) => self.0.realloc(block, layout, size_bytes),
                (class, new_class) if class == new_class => block,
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
