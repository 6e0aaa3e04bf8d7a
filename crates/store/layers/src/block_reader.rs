//! Reads and verifies blocks, through the node's cache.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use pagefork_platform::AlignedBuffer;
use pagefork_types::{Error, Result, TenantId, TimelineId, error};

use crate::{
    block_cache::{CachedBlock, create_encoded_index_key, create_run_key},
    data_file::{DataFiles, FileRange, Object},
    layer_format::IndexEntry,
    location::{BlockHandle, BlockKey, FileId, compute_block_checksum},
    run_cache::QueueKind,
};

/// The earlier disk reads that a job keeps, unless it scans many layers.
const MIN_WINDOW_CAPACITY: usize = 16;
const MIN_RECENT_BLOCK_CAPACITY: usize = 32;
/// A lookup needs a layer's root, and the index blocks of its own timeline and of its ancestors.
const RECENT_BLOCKS_PER_LAYER: usize = 4;
/// A scan reads ahead by at least this fraction of a step.
const MIN_READ_AHEAD_DIVISOR: usize = 8;
/// Below this, the alignment of disk reads wastes much of them.
const MIN_READ_AHEAD_BYTES: usize = 8192;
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

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadPurpose {
    /// A page read. It never blocks: it lists the ranges that it lacks, and its caller reads them.
    Foreground { tenant_id: TenantId, is_bulk: bool, is_fallback: bool },
    /// A random read by a job.
    Lookup(TenantId),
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
    /// The bytes of the encoded index blocks that it has found in the cache, and decoded again.
    pub decoded_bytes: u64,
    /// Most recently used last.
    windows: Vec<Window>,
    window_capacity: usize,
    missing_ranges: Vec<FileRange>,
    /// The blocks of lookups whose page numbers ascend. Most recently used last.
    recent_blocks: Vec<(BlockKey, CachedBlock)>,
    recent_block_capacity: usize,
}

impl BlockReader {
    pub fn new(files: &DataFiles, purpose: ReadPurpose) -> Self {
        let read_ahead_bytes =
            if purpose == ReadPurpose::Scan { files.options.step_bytes as u64 / 2 } else { 0 };
        let (windows, missing_ranges, recent_blocks) = Default::default();
        Self {
            purpose,
            read_behind_bytes: 0,
            read_ahead_bytes,
            read_bytes: 0,
            decoded_bytes: 0,
            windows,
            window_capacity: MIN_WINDOW_CAPACITY,
            missing_ranges,
            recent_blocks,
            recent_block_capacity: MIN_RECENT_BLOCK_CAPACITY,
        }
    }

    /// Returns a reader for lookups that each visit `layer_count` layers in the same order. With less room than all of
    /// those need, each block would be evicted just before its next use.
    pub fn new_lookup(files: &DataFiles, tenant_id: TenantId, layer_count: usize) -> Self {
        let recent_block_capacity =
            MIN_RECENT_BLOCK_CAPACITY.max(RECENT_BLOCKS_PER_LAYER * layer_count);
        Self { recent_block_capacity, ..Self::new(files, ReadPurpose::Lookup(tenant_id)) }
    }

    /// Returns a reader that scans `layer_count` layers side by side. It keeps a window on the index and
    /// on the data of each, and reads ahead so little that refilling all of them costs about one step.
    pub fn new_scan(files: &DataFiles, layer_count: usize) -> Self {
        let divisor = layer_count.clamp(2, MIN_READ_AHEAD_DIVISOR);
        Self {
            read_ahead_bytes: (files.options.step_bytes / divisor).max(MIN_READ_AHEAD_BYTES) as u64,
            window_capacity: MIN_WINDOW_CAPACITY.max(3 * layer_count),
            ..Self::new(files, ReadPurpose::Scan)
        }
    }

    /// Returns a root block or an index block, which `decode` creates from its bytes.
    pub fn load_block(
        &mut self,
        files: &DataFiles,
        object: &Object,
        handle: BlockHandle,
        decode: impl FnOnce(&[u8]) -> Result<CachedBlock>,
    ) -> ReadResult<CachedBlock> {
        let key = object.location.get_block_key(handle);
        let tenant_id = match self.purpose {
            ReadPurpose::Scan => return Ok(decode(self.read_block(files, object, handle)?)?),
            ReadPurpose::Foreground { tenant_id, is_fallback: false, .. } => {
                return self.load_through_cache(files, object, handle, Some(tenant_id), decode);
            }
            // Every replica merges, but only one serves the segment's reads. The others keep its index
            // blocks encoded, in a third of the space.
            ReadPurpose::Lookup(tenant_id) | ReadPurpose::Foreground { tenant_id, .. } => {
                (handle == object.location.root).then_some(tenant_id)
            }
        };
        let block = match self.recent_blocks.iter().rposition(|(other_key, _)| *other_key == key) {
            Some(index) => self.recent_blocks.remove(index).1,
            None => self.load_through_cache(files, object, handle, tenant_id, decode)?,
        };
        if self.recent_blocks.len() == self.recent_block_capacity {
            self.recent_blocks.remove(0);
        }
        self.recent_blocks.push((key, block.clone()));
        Ok(block)
    }

    /// Caches the block decoded if `tenant_id` is given and has an allowance, and else encoded.
    fn load_through_cache(
        &mut self,
        files: &DataFiles,
        object: &Object,
        handle: BlockHandle,
        tenant_id: Option<TenantId>,
        decode: impl FnOnce(&[u8]) -> Result<CachedBlock>,
    ) -> ReadResult<CachedBlock> {
        let (cache, key) = (&files.cache, object.location.get_block_key(handle));
        if let Some(block) = cache.indexes.get(&key) {
            return Ok(block);
        }
        let encoded_key = create_encoded_index_key(key);
        let cached_bytes = cache.runs.get_block(&encoded_key);
        self.decoded_bytes += cached_bytes.as_ref().map_or(0, |bytes| bytes.len() as u64);
        let bytes = match &cached_bytes {
            Some(bytes) => bytes,
            None => self.read_block(files, object, handle)?,
        };
        let block = decode(bytes)?;
        if !tenant_id.is_some_and(|tenant_id| cache.add_index_block(key, &block, tenant_id)) {
            cache.runs.add_block(&encoded_key, bytes, QueueKind::Probation, true);
        }
        Ok(block)
    }

    /// Returns the bytes of a run. Only those of a small page read evict others from the cache.
    pub fn load_run(
        &mut self,
        files: &DataFiles,
        object: &Object,
        entry: &IndexEntry,
    ) -> ReadResult<Bytes> {
        let (tenant_id, is_bulk) = match self.purpose {
            ReadPurpose::Foreground { tenant_id, is_bulk, .. } => (tenant_id, is_bulk),
            ReadPurpose::Lookup(tenant_id) => (tenant_id, true),
            ReadPurpose::Scan => {
                return Ok(Bytes::copy_from_slice(self.read_block(files, object, entry.block)?));
            }
        };
        let (cache, key) = (&files.cache, create_run_key(tenant_id, entry));
        if let Some(run) = cache.runs.get_block(&key) {
            return Ok(run);
        }
        let run = self.read_block(files, object, entry.block)?;
        cache.runs.add_block(&key, run, QueueKind::Probation, !(is_bulk && cache.is_isolating));
        Ok(Bytes::copy_from_slice(run))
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
            None if matches!(self.purpose, ReadPurpose::Foreground { .. }) => {
                self.missing_ranges.push(range);
                return Err(ReadError::CacheMiss);
            }
            None => {
                self.windows.drain(..self.windows.len().saturating_sub(self.window_capacity - 1));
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
