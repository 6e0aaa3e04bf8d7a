//! Reads and verifies blocks, through the node's cache.

use std::sync::atomic::Ordering;

use pagefork_platform::AlignedBuffer;
use pagefork_types::{Error, Result, TenantId, TimelineId, error};

use crate::{
    block_cache::{BlockKind, CachedBlock},
    data_file::{BlockHandle, DataFiles, FileId, FileRange, Object, compute_block_checksum},
};

/// The earlier disk reads that a job keeps, unless it scans many layers.
const MIN_WINDOW_CAPACITY: usize = 16;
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
    Foreground { tenant_id: TenantId, is_bulk: bool },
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
    /// Most recently used last.
    windows: Vec<Window>,
    window_capacity: usize,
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
            window_capacity: MIN_WINDOW_CAPACITY,
            missing_ranges,
        }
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

    /// Returns the cached form of a block, which `decode` creates from its bytes.
    pub fn load_block(
        &mut self,
        files: &DataFiles,
        object: &Object,
        handle: BlockHandle,
        kind: BlockKind,
        decode: impl FnOnce(&[u8]) -> Result<CachedBlock>,
    ) -> ReadResult<CachedBlock> {
        let (tenant_id, is_bulk) = match self.purpose {
            ReadPurpose::Foreground { tenant_id, is_bulk } => (tenant_id, is_bulk),
            ReadPurpose::Lookup(tenant_id) => (tenant_id, true),
            ReadPurpose::Scan => return Ok(decode(self.read_block(files, object, handle)?)?),
        };
        let key = object.location.get_block_key(handle);
        if let Some(block) = files.cache.get_block(key, kind) {
            return Ok(block);
        }
        let block = decode(self.read_block(files, object, handle)?)?;
        files.cache.add_block(key, &block, tenant_id, is_bulk);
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
