//! Caches runs, and other encoded blocks, back to back in large buffers.
//!
//! The query nodes keep the popular pages, so the hit ratio here is nearly proportional to the capacity.
//! An allocation for each block would waste a sixth of it (journal/measurements/storage-read-cost.md).
//!
//! Eviction follows S3-FIFO. A block that leaves its queue is copied to the main queue if it was read
//! again, and so is one that returns soon after its eviction.
//!
//! Invariant: every block in a queue has exactly one slot.

use std::{
    collections::{VecDeque, hash_map::Entry},
    hash::BuildHasher,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

pub(crate) type CacheKey = [u8; 32];

const MIN_SHARD_BYTES: u64 = 16 << 20;
const MAX_SHARD_COUNT: u64 = 16;
const MAX_BUFFER_BYTES: u64 = 128 << 10;
const MIN_BUFFERS_PER_SHARD: u64 = 64;
/// A block follows its key and its length.
const HEADER_BYTES: usize = size_of::<CacheKey>() + size_of::<u32>();
/// The memory of a slot in a half-full table.
const SLOT_BYTES: u64 = 48;
const TYPICAL_BLOCK_BYTES: u64 = 4096;
const MAX_READ_COUNT: u8 = 3;
/// A full cache gives these fractions of its capacity to [`QueueKind::Written`] and [`QueueKind::Probation`].
const WRITTEN_DIVISOR: u64 = 16;
const PROBATION_DIVISOR: u64 = 16;
/// Bounds the time of an insertion: blocks of further buffers are evicted even if they were read.
const MAX_RECYCLED_BUFFERS: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum QueueKind {
    /// Blocks that were written. Most are read once or never, so only a second read keeps one.
    Written,
    /// Blocks that were read from the disk.
    Probation,
    Main,
}

struct Slot {
    buffer_number: u32,
    offset: u32,
    queue_kind: QueueKind,
    read_count: u8,
}

#[derive(Default)]
struct Queue {
    /// Oldest first.
    buffers: VecDeque<Vec<u8>>,
    first_buffer_number: u32,
    /// Includes the unused end of every buffer but the last.
    size_bytes: u64,
}

impl Queue {
    /// Appends `parts` to one buffer, and returns its number and their offset.
    fn append_parts(&mut self, parts: &[&[u8]], buffer_bytes: usize) -> (u32, u32) {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let free_bytes = self.buffers.back().map_or(0, |last| last.capacity() - last.len());
        if free_bytes < length {
            self.size_bytes += free_bytes as u64;
            self.buffers.push_back(Vec::with_capacity(buffer_bytes.max(length)));
        }
        self.size_bytes += length as u64;
        let index = self.buffers.len() - 1;
        let offset = self.buffers[index].len();
        parts.iter().for_each(|part| self.buffers[index].extend_from_slice(part));
        (self.first_buffer_number.wrapping_add(index as u32), offset as u32)
    }

    fn pop_buffer(&mut self) -> Vec<u8> {
        let buffer = self.buffers.pop_front().expect("a queue with a size has a buffer");
        self.first_buffer_number = self.first_buffer_number.wrapping_add(1);
        self.size_bytes -=
            if self.buffers.is_empty() { buffer.len() } else { buffer.capacity() } as u64;
        buffer
    }
}

/// Returns the key and the block at the start of `bytes`.
fn split_entry(bytes: &[u8]) -> (&CacheKey, &[u8]) {
    let (key, remainder) = bytes.split_first_chunk().expect("an entry has a key");
    let (length, remainder) = remainder.split_first_chunk().expect("an entry has a length");
    (key, &remainder[..u32::from_le_bytes(*length) as usize])
}

struct Shard {
    /// By the hash of the key. Of two keys with one hash, only the first is cached.
    slots: FxHashMap<u64, Slot>,
    /// Indexed by [`QueueKind`].
    queues: [Queue; 3],
    /// Fingerprints of evicted keys. A new one replaces the one at its index.
    evicted_fingerprints: Vec<u16>,
    buffer_bytes: usize,
    capacity_bytes: u64,
}

impl Shard {
    fn get_size_bytes(&self) -> u64 {
        let queue_bytes: u64 = self.queues.iter().map(|queue| queue.size_bytes).sum();
        queue_bytes + self.slots.len() as u64 * SLOT_BYTES
    }

    /// Returns the entry of `hash` in `evicted_fingerprints`, and its own fingerprint.
    fn find_fingerprint(&mut self, hash: u64) -> (&mut u16, u16) {
        let index = hash as usize % self.evicted_fingerprints.len();
        (&mut self.evicted_fingerprints[index], (hash >> 48) as u16 | 1)
    }

    fn choose_victim_queue(&self) -> QueueKind {
        let [written, probation, main] = self.queues.each_ref().map(|queue| queue.size_bytes);
        if written > self.capacity_bytes / WRITTEN_DIVISOR || probation + main == 0 {
            QueueKind::Written
        } else if probation > self.capacity_bytes / PROBATION_DIVISOR || main == 0 {
            QueueKind::Probation
        } else {
            QueueKind::Main
        }
    }

    fn enforce_capacity(&mut self) {
        let mut recycled_count = 0;
        while self.get_size_bytes() > self.capacity_bytes {
            self.recycle_buffer(self.choose_victim_queue(), recycled_count < MAX_RECYCLED_BUFFERS);
            recycled_count += 1;
        }
    }

    /// Removes the oldest buffer of a queue. If `may_keep`, its blocks that were read move to the main queue.
    fn recycle_buffer(&mut self, queue_kind: QueueKind, may_keep: bool) {
        let buffer = self.queues[queue_kind as usize].pop_buffer();
        let min_read_count = if queue_kind == QueueKind::Written { 2 } else { 1 };
        let mut remainder = &buffer[..];
        while !remainder.is_empty() {
            let (key, block) = split_entry(remainder);
            let (entry, hash);
            (entry, remainder) = remainder.split_at(HEADER_BYTES + block.len());
            hash = FxBuildHasher.hash_one(key);
            let slot = self.slots.get_mut(&hash).expect("every block has a slot");
            if may_keep && slot.read_count >= min_read_count {
                let main_queue = &mut self.queues[QueueKind::Main as usize];
                (slot.buffer_number, slot.offset) =
                    main_queue.append_parts(&[entry], self.buffer_bytes);
                (slot.queue_kind, slot.read_count) = (QueueKind::Main, slot.read_count - 1);
            } else {
                self.slots.remove(&hash);
                if queue_kind != QueueKind::Written {
                    let (stored_fingerprint, fingerprint) = self.find_fingerprint(hash);
                    *stored_fingerprint = fingerprint;
                }
            }
        }
    }
}

pub(crate) struct RunCache {
    shards: Box<[Mutex<Shard>]>,
}

impl RunCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let shard_count = (capacity_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARD_COUNT);
        let capacity_bytes = capacity_bytes / shard_count;
        let create_shard = |_| {
            Mutex::new(Shard {
                slots: FxHashMap::default(),
                queues: Default::default(),
                evicted_fingerprints: vec![0; (capacity_bytes / TYPICAL_BLOCK_BYTES) as usize + 1],
                buffer_bytes: (capacity_bytes / MIN_BUFFERS_PER_SHARD).min(MAX_BUFFER_BYTES)
                    as usize,
                capacity_bytes,
            })
        };
        Self { shards: (0..shard_count).map(create_shard).collect() }
    }

    fn find_shard(&self, key: &CacheKey) -> (&Mutex<Shard>, u64) {
        let hash = FxBuildHasher.hash_one(key);
        (&self.shards[(hash >> 32) as u16 as usize % self.shards.len()], hash)
    }

    pub fn get_block(&self, key: &CacheKey) -> Option<Bytes> {
        let (shard, hash) = self.find_shard(key);
        let Shard { slots, queues, .. } = &mut *shard.lock();
        let slot = slots.get_mut(&hash)?;
        slot.read_count = MAX_READ_COUNT.min(slot.read_count + 1);
        let queue = &queues[slot.queue_kind as usize];
        let index = slot.buffer_number.wrapping_sub(queue.first_buffer_number) as usize;
        let (stored_key, block) = split_entry(&queue.buffers[index][slot.offset as usize..]);
        (stored_key == key).then(|| Bytes::copy_from_slice(block))
    }

    /// Unless `may_evict`, the block only fills free space.
    pub fn add_block(&self, key: &CacheKey, block: &[u8], queue_kind: QueueKind, may_evict: bool) {
        let (shard, hash) = self.find_shard(key);
        let shard = &mut *shard.lock();
        // An eviction frees a whole buffer, which is not free space.
        let size_bytes = (HEADER_BYTES + block.len()) as u64 + SLOT_BYTES;
        let min_free_bytes = size_bytes + shard.capacity_bytes / PROBATION_DIVISOR;
        if !may_evict && shard.get_size_bytes() + min_free_bytes > shard.capacity_bytes {
            return;
        }
        let (stored_fingerprint, fingerprint) = shard.find_fingerprint(hash);
        let has_returned = may_evict && *stored_fingerprint == fingerprint;
        let queue_kind = if has_returned { QueueKind::Main } else { queue_kind };
        let Entry::Vacant(entry) = shard.slots.entry(hash) else { return };
        let parts = [key, &(block.len() as u32).to_le_bytes()[..], block];
        let (buffer_number, offset) =
            shard.queues[queue_kind as usize].append_parts(&parts, shard.buffer_bytes);
        entry.insert(Slot { buffer_number, offset, queue_kind, read_count: 0 });
        shard.enforce_capacity();
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.lock().get_size_bytes()).sum()
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        for mut shard in self.shards.iter().map(Mutex::lock) {
            shard.capacity_bytes = capacity_bytes / self.shards.len() as u64;
            shard.enforce_capacity();
        }
    }

    pub fn clear(&self) {
        for mut shard in self.shards.iter().map(Mutex::lock) {
            (shard.slots, shard.queues) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const CAPACITY_BYTES: u64 = 8 << 20;
    /// The number of blocks of the average size, without any overhead, that fill the cache.
    const BLOCK_COUNT: u32 = CAPACITY_BYTES as u32 / 2048;

    fn create_block(number: u32) -> (CacheKey, Vec<u8>) {
        let key = std::array::from_fn(|index| number.to_le_bytes()[index % 4]);
        (key, key.repeat(1 + number as usize * 37 % 127))
    }

    /// Returns the number of misses.
    fn read_blocks(cache: &RunCache, numbers: Range<u32>, may_evict: bool) -> usize {
        let is_miss = |(key, expected_block): &(CacheKey, Vec<u8>)| {
            let block = cache.get_block(key).inspect(|block| assert_eq!(block, expected_block));
            cache.add_block(key, expected_block, QueueKind::Probation, may_evict);
            assert!(cache.get_size_bytes() <= CAPACITY_BYTES);
            block.is_none()
        };
        numbers.map(create_block).filter(is_miss).count()
    }

    #[test]
    fn use_most_of_the_capacity_for_blocks_and_follow_its_changes() {
        let (cache, numbers) = (RunCache::new(CAPACITY_BYTES), 0..BLOCK_COUNT * 94 / 100);
        read_blocks(&cache, numbers.clone(), true);
        assert_eq!(read_blocks(&cache, numbers.clone(), true), 0);
        for capacity_bytes in [CAPACITY_BYTES / 2, 1] {
            cache.set_capacity(capacity_bytes);
            read_blocks(&cache, numbers.clone(), true);
            assert!(cache.get_size_bytes() <= capacity_bytes);
        }
    }

    #[test]
    fn keep_reread_blocks_during_scans_and_writes() {
        let (cache, numbers) = (RunCache::new(CAPACITY_BYTES), 0..BLOCK_COUNT / 10);
        read_blocks(&cache, numbers.clone(), true);
        read_blocks(&cache, numbers.clone(), true);
        read_blocks(&cache, BLOCK_COUNT..4 * BLOCK_COUNT, true);
        for (key, block) in (4 * BLOCK_COUNT..8 * BLOCK_COUNT).map(create_block) {
            cache.add_block(&key, &block, QueueKind::Written, true);
            assert_eq!(cache.get_block(&key).unwrap(), block);
        }
        assert_eq!(read_blocks(&cache, numbers, true), 0);
    }

    #[test]
    fn evict_nothing_for_a_bulk_read() {
        let (cache, numbers) = (RunCache::new(CAPACITY_BYTES), 0..BLOCK_COUNT / 2);
        read_blocks(&cache, numbers.clone(), true);
        read_blocks(&cache, BLOCK_COUNT..4 * BLOCK_COUNT, false);
        assert_eq!(read_blocks(&cache, numbers, true), 0);
    }
}
