//! The small heap blocks of one connection, carved from chunks that it keeps until it closes.
//!
//! A schema and its statements are thousands of small blocks. The global allocator scatters them over
//! the whole heap, so that nearly each one costs a cache miss and a TLB miss. Here they are adjacent.

use std::{
    cell::{Cell, RefCell},
    mem::MaybeUninit,
    ptr::{self, NonNull},
};

use pagefork_platform::prefetch_for_write;

use crate::{SqlResult, memory::MemoryAccount};

const MAX_BLOCK_BYTES: usize = 1024;
/// Block sizes are multiples of this.
pub(crate) const CLASS_STEP_BYTES: usize = 16;
const CHUNK_BYTES: usize = 16 << 10;
/// Bounds what one large statement leaves charged to its connection.
const MAX_CHUNK_COUNT: usize = 128;
const PREFETCHED_BYTES: usize = 4 << 10;

type Chunk = [MaybeUninit<u64>; CHUNK_BYTES / size_of::<u64>()];

pub(crate) struct Arena {
    /// For each size, the last block freed. A free block begins with the address of the next one.
    free_lists: [Cell<*mut u8>; MAX_BLOCK_BYTES / CLASS_STEP_BYTES + 1],
    /// The unused end of the last chunk.
    next_block: Cell<*mut u8>,
    remaining_bytes: Cell<usize>,
    first_chunk: Cell<*const Chunk>,
    chunks: RefCell<Vec<NonNull<Chunk>>>,
}

impl Drop for Arena {
    fn drop(&mut self) {
        for chunk in self.chunks.get_mut() {
            // SAFETY: the chunk came from `Box::leak`.
            drop(unsafe { Box::from_raw(chunk.as_ptr().cast::<MaybeUninit<Chunk>>()) });
        }
    }
}

impl Arena {
    pub fn new() -> Self {
        Self {
            free_lists: [const { Cell::new(ptr::null_mut()) }; _],
            next_block: Cell::new(ptr::null_mut()),
            remaining_bytes: Cell::new(0),
            first_chunk: Cell::new(ptr::null()),
            chunks: RefCell::default(),
        }
    }

    /// Prefetches the oldest blocks, which hold the connection's handle, B-tree and pager.
    pub fn prefetch_first_blocks(&self) {
        prefetch_for_write(self.first_chunk.get(), PREFETCHED_BYTES);
    }

    pub fn has_room(&self, size_bytes: usize) -> bool {
        size_bytes <= MAX_BLOCK_BYTES
            && (!self.free_lists[size_bytes / CLASS_STEP_BYTES].get().is_null()
                || size_bytes <= self.remaining_bytes.get()
                || self.chunks.borrow().len() < MAX_CHUNK_COUNT)
    }

    /// Returns a block aligned to 8 bytes. `size_bytes` must be a nonzero multiple of
    /// [`CLASS_STEP_BYTES`] for which the arena has room. Charges each new chunk to `account`.
    pub fn allocate_block(&self, size_bytes: usize, account: &MemoryAccount) -> SqlResult<*mut u8> {
        let free_list = &self.free_lists[size_bytes / CLASS_STEP_BYTES];
        let block = free_list.get();
        if !block.is_null() {
            // SAFETY: `free_block` wrote the link.
            free_list.set(unsafe { block.cast::<*mut u8>().read() });
            prefetch_for_write(free_list.get(), 1);
            return Ok(block);
        }
        if self.remaining_bytes.get() < size_bytes {
            account.charge_bytes(CHUNK_BYTES)?;
            let chunk = NonNull::from(Box::leak(Box::<Chunk>::new_uninit())).cast();
            if self.first_chunk.get().is_null() {
                self.first_chunk.set(chunk.as_ptr());
            }
            self.chunks.borrow_mut().push(chunk);
            self.next_block.set(chunk.as_ptr().cast());
            self.remaining_bytes.set(CHUNK_BYTES);
        }
        self.remaining_bytes.update(|bytes| bytes - size_bytes);
        prefetch_for_write(self.next_block.get().wrapping_add(MAX_BLOCK_BYTES), size_bytes);
        Ok(self.next_block.replace(self.next_block.get().wrapping_add(size_bytes)))
    }

    /// # Safety
    ///
    /// `block` must come from this arena with this `size_bytes`, and must not be used again.
    pub unsafe fn free_block(&self, block: *mut u8, size_bytes: usize) {
        let next_block = self.free_lists[size_bytes / CLASS_STEP_BYTES].replace(block);
        // SAFETY: by this function's contract.
        unsafe { block.cast::<*mut u8>().write(next_block) };
    }
}
