//! Reads and verifies blocks, through the node's cache.

use std::sync::{Arc, atomic::Ordering};

use bytes::Bytes;
use pagefork_platform::AlignedBuffer;
use pagefork_types::{Error, Result, TimelineId, error};
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use rustc_hash::FxBuildHasher;

use crate::{
    data_file::{BlockHandle, DataFiles, FileId, FileRange, Object, compute_block_checksum},
    file_layer::{IndexEntry, LayerRoot},
};

/// Few, so that the index block of a page with very many writers fits in one.
const CACHE_SHARD_COUNT: usize = 8;
/// The key, the cache's own entry and the buffer's reference count.
const CACHE_ENTRY_BYTES: usize = 192;
const TYPICAL_BLOCK_BYTES: u64 = 2048;
/// The earlier disk reads that a job keeps.
const MAX_WINDOW_COUNT: usize = 16;
/// Missing ranges that are at most this far apart are read together.
const MAX_GAP_BYTES: u64 = 8192;

#[derive(Debug)]
pub enum ReadError {
    /// Continue the read after adding the content of its missing ranges.
    CacheMiss,
    /// Continue the read after adding the links from this timeline up to the root.
    UnknownAncestor(TimelineId),
    Failed(Error),
}

pub(crate) type ReadResult<T> = Result<T, ReadError>;

impl From<Error> for ReadError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl From<ReadError> for Error {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Failed(error) => error,
            ReadError::CacheMiss => error!(Unavailable, "a block is not in the cache"),
            ReadError::UnknownAncestor(id) => error!(Unavailable, "timeline_id={id} is unknown"),
        }
    }
}

#[derive(Clone)]
pub(crate) enum CachedBlock {
    Root(Arc<LayerRoot>),
    Index(Arc<[IndexEntry]>),
    Run(Bytes),
}

#[derive(Clone)]
pub(crate) struct BlockWeighter;

/// A file and an offset in it.
type BlockKey = (FileId, u64);
pub(crate) type WeightedCache = Cache<BlockKey, CachedBlock, BlockWeighter, FxBuildHasher>;

impl Weighter<BlockKey, CachedBlock> for BlockWeighter {
    fn weight(&self, _key: &BlockKey, block: &CachedBlock) -> u64 {
        let size_bytes = match block {
            CachedBlock::Root(root) => root.get_size_bytes(),
            CachedBlock::Index(entries) => size_of_val(&**entries),
            CachedBlock::Run(bytes) => bytes.len(),
        };
        // An allocator has four size classes per power of two, and a page with its header is just
        // past one.
        let class_step = (size_bytes.next_power_of_two() / 8).max(1);
        (CACHE_ENTRY_BYTES + size_bytes.next_multiple_of(class_step)) as u64
    }
}

/// Index and root blocks have a cache of their own, so that runs cannot evict them and a read from
/// the disk usually costs only its data block. Runs get the space that they leave.
pub(crate) struct BlockCache {
    pub indexes: WeightedCache,
    pub runs: WeightedCache,
}

impl BlockCache {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { indexes: create_cache(capacity_bytes / 2), runs: create_cache(capacity_bytes / 2) }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.indexes.weight() + self.runs.weight()
    }

    /// Must be called periodically. It leaves the indexes room to grow until the next call.
    pub fn divide_capacity(&self, capacity_bytes: u64) {
        let index_bytes = (2 * self.indexes.weight()).clamp(capacity_bytes / 4, capacity_bytes / 2);
        self.indexes.set_capacity(index_bytes);
        self.runs.set_capacity(capacity_bytes - index_bytes);
    }
}

fn create_cache(capacity_bytes: u64) -> WeightedCache {
    let options = OptionsBuilder::new()
        .shards(CACHE_SHARD_COUNT)
        .estimated_items_capacity((capacity_bytes / TYPICAL_BLOCK_BYTES).max(1) as usize)
        .weight_capacity(capacity_bytes)
        .build()
        .expect("both capacities are set");
    Cache::with_options(options, BlockWeighter, FxBuildHasher, Default::default())
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadPurpose {
    /// A page read. It never blocks: it lists the ranges that it lacks, and its caller reads them.
    Foreground,
    /// A random read by a job.
    Lookup,
    /// A sequential read by a job. It reads ahead, and bypasses the cache.
    Scan,
}

/// The buffer of an earlier disk read, which may hold neighbouring blocks too.
struct Window {
    file_id: FileId,
    offset: u64,
    buffer: AlignedBuffer,
}

pub(crate) struct BlockReader {
    purpose: ReadPurpose,
    /// A disk read extends this far before its block, within the object.
    pub read_behind_bytes: u64,
    /// A disk read extends this far past its block, within the object.
    read_ahead_bytes: u64,
    /// The bytes read from the disk so far.
    pub read_bytes: u64,
    /// Most recently used last.
    windows: Vec<Window>,
    missing_ranges: Vec<FileRange>,
}

impl BlockReader {
    pub fn new(files: &DataFiles, purpose: ReadPurpose) -> Self {
        let read_ahead_bytes =
            if purpose == ReadPurpose::Scan { files.options.step_bytes as u64 / 2 } else { 0 };
        let (windows, missing_ranges) = Default::default();
        Self {
            purpose,
            read_behind_bytes: 0,
            read_ahead_bytes,
            read_bytes: 0,
            windows,
            missing_ranges,
        }
    }

    /// Returns the cached form of a block, which `decode` creates from its bytes.
    pub fn load_block(
        &mut self,
        files: &DataFiles,
        object: &Object,
        handle: BlockHandle,
        cache: &WeightedCache,
        decode: impl FnOnce(&[u8]) -> Result<CachedBlock>,
    ) -> ReadResult<CachedBlock> {
        if self.purpose == ReadPurpose::Scan {
            return Ok(decode(self.read_block(files, object, handle)?)?);
        }
        let key = (object.location.file_id, object.location.offset.wrapping_add(handle.offset));
        if let Some(block) = cache.get(&key) {
            return Ok(block);
        }
        let block = decode(self.read_block(files, object, handle)?)?;
        cache.insert(key, block.clone());
        Ok(block)
    }

    /// Returns the verified bytes of a block, without the cache.
    pub fn read_block(
        &mut self,
        files: &DataFiles,
        object: &Object,
        handle: BlockHandle,
    ) -> ReadResult<&[u8]> {
        let (location, length) = (object.location, u64::from(handle.length));
        if length == 0 || handle.offset.saturating_add(length) > location.length {
            return Err(error!(Corrupt, "{handle:?} lies outside {location:?}").into());
        }
        let start = location.offset + handle.offset;
        let window_index = self.windows.iter().rposition(|window| {
            window.file_id == location.file_id
                && window.offset <= start
                && start + length <= window.offset + window.buffer.len() as u64
        });
        let range = FileRange::new(
            location.file_id,
            start - self.read_behind_bytes.min(handle.offset),
            (start + length + self.read_ahead_bytes).min(location.offset + location.length),
        );
        let window = match window_index {
            Some(index) => self.windows.remove(index),
            None if self.purpose == ReadPurpose::Foreground => {
                self.missing_ranges.push(range);
                return Err(ReadError::CacheMiss);
            }
            None => {
                self.windows.drain(..self.windows.len().saturating_sub(MAX_WINDOW_COUNT - 1));
                self.read_bytes += range.length;
                Window {
                    file_id: range.file_id,
                    offset: range.offset,
                    buffer: files.read_range(range)?,
                }
            }
        };
        let window = self.windows.push_mut(window);
        let block = &window.buffer[(start - window.offset) as usize..][..length as usize];
        if compute_block_checksum(block) != handle.checksum && !crate::has_fault!(SkipBlockChecksum)
        {
            let file_id = location.file_id;
            return Err(
                error!(Corrupt, "checksum mismatch at offset={start} of {file_id:x?}").into()
            );
        }
        Ok(block)
    }

    /// Returns the ranges behind the cache misses so far, with neighbours joined.
    pub fn take_missing_ranges(&mut self, files: &DataFiles) -> Vec<FileRange> {
        let mut ranges = std::mem::take(&mut self.missing_ranges);
        ranges.sort_unstable();
        ranges.dedup_by(|next, range| {
            let length = range.length.max((next.offset + next.length).saturating_sub(range.offset));
            let is_joined = next.file_id == range.file_id
                && next.offset <= range.offset + range.length + MAX_GAP_BYTES
                && length <= range.length.max(files.options.step_bytes as u64);
            if is_joined {
                range.length = length;
            }
            is_joined
        });
        ranges
    }

    pub fn add_window(&mut self, files: &DataFiles, range: FileRange, buffer: AlignedBuffer) {
        files.counters.foreground_read_count.fetch_add(1, Ordering::Relaxed);
        files.counters.read_bytes.fetch_add(range.length, Ordering::Relaxed);
        self.windows.push(Window { file_id: range.file_id, offset: range.offset, buffer });
    }
}
