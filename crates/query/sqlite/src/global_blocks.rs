//! The blocks of one connection that come from the global allocator, in an intrusive list.
//!
//! Most are pages that one statement allocates and frees. A hash set would cost two cache misses for each.

use std::{
    alloc::{self, Layout},
    cell::Cell,
    ptr,
};

/// Precedes each block.
struct Links {
    next: Cell<*mut Links>,
    /// The `first` or `next` that points to this block.
    referrer: *const Cell<*mut Links>,
}

/// Must not move while it has a block.
#[derive(Default)]
pub(crate) struct GlobalBlocks {
    first: Cell<*mut Links>,
}

fn get_layout(size_bytes: usize) -> Layout {
    Layout::from_size_align(size_of::<Links>() + size_bytes, align_of::<u64>())
        .expect("SQLite allocates less than 2 GiB")
}

/// Returns the start of the block's allocation. `block` must be in a list.
unsafe fn unlink_block(block: *mut u8) -> *mut u8 {
    // SAFETY: the neighbors of a listed block are live.
    unsafe {
        let links = block.cast::<Links>().sub(1);
        let Links { next, referrer } = links.read();
        (*referrer).set(next.get());
        if !next.get().is_null() {
            (*next.get()).referrer = referrer;
        }
        links.cast()
    }
}

impl GlobalBlocks {
    /// Returns the block of the allocation at `start`, which must not be in a list.
    unsafe fn link_block(&self, start: *mut u8) -> *mut u8 {
        let links = start.cast::<Links>();
        let next = self.first.replace(links);
        // SAFETY: the allocation begins with room for its links, and a listed block is live.
        unsafe {
            links.write(Links { next: Cell::new(next), referrer: &self.first });
            if !next.is_null() {
                (*next).referrer = &raw const (*links).next;
            }
            links.add(1).cast()
        }
    }

    pub fn get_first_block(&self) -> Option<*mut u8> {
        let links = self.first.get();
        (!links.is_null()).then(|| links.wrapping_add(1).cast())
    }

    /// Returns a block aligned to 8 bytes, or null.
    pub fn allocate_block(&self, size_bytes: usize) -> *mut u8 {
        // SAFETY: the layout is not empty.
        unsafe {
            let start = alloc::alloc(get_layout(size_bytes));
            if start.is_null() { start } else { self.link_block(start) }
        }
    }

    /// If the result is null, `block` stays valid.
    ///
    /// # Safety
    ///
    /// `block` must come from this list with `previous_bytes`.
    pub unsafe fn resize_block(
        &self,
        block: *mut u8,
        previous_bytes: usize,
        size_bytes: usize,
    ) -> *mut u8 {
        // SAFETY: by this function's contract.
        unsafe {
            let start = unlink_block(block);
            let new_start =
                alloc::realloc(start, get_layout(previous_bytes), get_layout(size_bytes).size());
            if new_start.is_null() {
                self.link_block(start);
                return ptr::null_mut();
            }
            self.link_block(new_start)
        }
    }

    /// # Safety
    ///
    /// `block` must come from this list with this `size_bytes`, and must not be used again.
    pub unsafe fn free_block(&self, block: *mut u8, size_bytes: usize) {
        // SAFETY: by this function's contract.
        unsafe { alloc::dealloc(unlink_block(block), get_layout(size_bytes)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_the_remaining_blocks_after_a_removal_and_a_resize() {
        for (freed_index, resized_index) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
            let list = GlobalBlocks::default();
            let blocks = [(); 3].map(|()| list.allocate_block(8));
            // SAFETY: each block is freed once, with its size.
            unsafe {
                blocks[resized_index].write(7);
                list.free_block(blocks[freed_index], 8);
                let resized_block = list.resize_block(blocks[resized_index], 8, 1 << 20);
                assert_eq!(
                    (list.get_first_block(), resized_block.read()),
                    (Some(resized_block), 7)
                );
                list.free_block(resized_block, 1 << 20);
                let last_block = blocks[3 - freed_index - resized_index];
                assert_eq!(list.get_first_block(), Some(last_block));
                list.free_block(last_block, 8);
            }
            assert_eq!(list.get_first_block(), None);
        }
    }
}
