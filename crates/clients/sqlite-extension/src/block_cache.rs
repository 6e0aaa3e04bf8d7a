//! The recently used blocks of the file as the transaction sees it, and the size of the next read.
//!
//! SQLite discards its own cache after every commit of another connection. This one loses only the
//! blocks that changed.

use std::{collections::VecDeque, ops::Range};

use hashlink::LruCache;
use pagefork_sqlite_format::file_protocol::MAX_READ_BYTES;

pub const BLOCK_BYTES: u64 = 4096;
const MAX_BLOCK_COUNT: usize = 8192;
const MAX_WINDOW_BLOCKS: u64 = MAX_READ_BYTES as u64 / BLOCK_BYTES;
/// A table's leaves alternate with those of its indexes, so a scan skips blocks.
const MAX_SCAN_STRIDE: u64 = 16;
/// Lets a scan be recognized between the random reads of a join.
const TRACKED_SCAN_COUNT: usize = 4;

pub struct BlockCache {
    blocks: LruCache<u64, Box<[u8]>>,
    /// The last read of each scan. The most recent is last.
    windows: VecDeque<Range<u64>>,
}

impl BlockCache {
    pub fn new() -> Self {
        Self { blocks: LruCache::new(MAX_BLOCK_COUNT), windows: VecDeque::new() }
    }

    pub fn get_block(&mut self, index: u64) -> Option<&mut [u8]> {
        self.blocks.get_mut(&index).map(|block| &mut **block)
    }

    pub fn insert_block(&mut self, index: u64, block: &[u8]) {
        self.blocks.insert(index, block.into());
    }

    /// Removes the blocks that overlap `byte_range`.
    pub fn remove_range(&mut self, byte_range: Range<u64>) {
        let range = byte_range.start / BLOCK_BYTES..byte_range.end.div_ceil(BLOCK_BYTES);
        if range.end.saturating_sub(range.start) <= self.blocks.len() as u64 {
            range.for_each(|index| drop(self.blocks.remove(&index)));
        } else {
            self.blocks.retain(|index, _| !range.contains(index));
        }
    }

    /// Returns the blocks to read for a miss on `missing`. A scan's window doubles, in its direction.
    pub fn plan_read(&mut self, missing: Range<u64>) -> Range<u64> {
        let is_near = |window: &Range<u64>| {
            missing.start.abs_diff(window.end) <= MAX_SCAN_STRIDE
                || missing.end.abs_diff(window.start) <= MAX_SCAN_STRIDE
        };
        let previous_index = self.windows.iter().rposition(is_near);
        let window = match previous_index.and_then(|index| self.windows.remove(index)) {
            Some(previous) => {
                let length = (2 * (previous.end - previous.start))
                    .clamp(missing.end - missing.start, MAX_WINDOW_BLOCKS);
                match missing.start < previous.start {
                    true => missing.end.saturating_sub(length)..missing.end,
                    false => missing.start..missing.start + length,
                }
            }
            None => missing,
        };
        if self.windows.len() == TRACKED_SCAN_COUNT {
            // Hits do not renew a scan's window, so random reads displace each other first.
            let is_random =
                |index: &usize| self.windows[*index].end - self.windows[*index].start == 1;
            let random_indexes: Vec<_> = (0..TRACKED_SCAN_COUNT).filter(is_random).collect();
            self.windows.remove(if random_indexes.len() > 1 { random_indexes[0] } else { 0 });
        }
        self.windows.push_back(window.clone());
        window
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of reads, and of the blocks that they fetched.
    fn count_reads(indexes: impl Iterator<Item = u64>) -> (usize, u64) {
        let (mut cache, mut counts) = (BlockCache::new(), (0, 0));
        for index in indexes {
            if cache.get_block(index).is_none() {
                let window = cache.plan_read(index..index + 1);
                counts = (counts.0 + 1, counts.1 + window.end - window.start);
                window.for_each(|index| cache.insert_block(index, &[]));
            }
        }
        counts
    }

    #[test]
    fn prefetch_only_for_scans() {
        assert!(count_reads(0..2560).0 < 20);
        assert!(count_reads((0..2560).rev().step_by(3)).0 < 20);
        let random_indexes = (1..=100).map(|number| 10_000 + number * 7919);
        assert_eq!(count_reads(random_indexes.clone()), (100, 100));
        let join = random_indexes.zip(0..).flat_map(|(random_index, index)| [random_index, index]);
        assert!(count_reads(join).0 < 120);
    }
}
