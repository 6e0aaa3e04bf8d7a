//! The file system interface. Every call blocks, except [`AsyncReader`]'s; use
//! `Environment::run_blocking`.
//!
//! Disk assumptions: a power loss keeps what `sync_data` and `sync_directory` confirmed. Of any other
//! write it keeps an arbitrary subset of sectors, and it may undo any other create, rename or remove.

use std::{
    any::Any,
    io,
    ops::{Deref, DerefMut, Range},
    path::Path,
    sync::Arc,
};

use async_trait::async_trait;
use parking_lot::Mutex;

/// The alignment of offsets, lengths and buffers under [`IoMode::Direct`].
pub const DIRECT_IO_ALIGNMENT: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoMode {
    Buffered,
    /// Bypasses the kernel's page cache. Requires an [`AlignedBuffer`].
    Direct,
}

pub trait FileSystem: Send + Sync + 'static {
    /// Creates an empty file for reading and writing, and truncates any file at `path`.
    fn create_file(&self, path: &Path, mode: IoMode) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file for reading and writing.
    fn open_file(&self, path: &Path, mode: IoMode) -> io::Result<Arc<dyn File>>;
    /// Returns the file's content, or `None` if it does not exist.
    fn read_file(&self, path: &Path) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open_file(path, IoMode::Buffered) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut bytes, 0)?;
        Ok(Some(bytes))
    }
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;
    /// Open handles keep working.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Durably creates the directory and its missing ancestors.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the names of the directory's entries, sorted.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the free space of the volume that holds `path`.
    fn get_available_bytes(&self, path: &Path) -> io::Result<u64>;
    /// Returns a reader that keeps up to `queue_depth` reads at the disk. Call it within a runtime.
    fn create_async_reader(&self, queue_depth: usize) -> io::Result<Box<dyn AsyncReader>>;
}

/// Reads files of its file system that are open in [`IoMode::Direct`], without blocking a thread.
#[async_trait]
pub trait AsyncReader: Send + Sync + 'static {
    /// Fills `buffer` and returns it.
    async fn read_exact_at(
        &self,
        file: Arc<dyn File>,
        buffer: AlignedBuffer,
        offset: u64,
    ) -> io::Result<AlignedBuffer>;
}

pub trait File: Any + Send + Sync {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()>;
    fn sync_data(&self) -> io::Result<()>;
    fn get_length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Frees the space of `range`, which is aligned for direct I/O. Its content is then unspecified.
    fn punch_hole(&self, range: Range<u64>) -> io::Result<()>;
}

/// A buffer for a read of up to this size is reused, which saves zeroing it.
const MAX_POOLED_BYTES: usize = 4 * DIRECT_IO_ALIGNMENT;
const MAX_POOLED_COUNT: usize = 128;

static POOLED_ALLOCATIONS: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

/// A buffer whose address and length are multiples of [`DIRECT_IO_ALIGNMENT`].
pub struct AlignedBuffer {
    allocation: Vec<u8>,
    range: Range<usize>,
    is_pooled: bool,
}

impl AlignedBuffer {
    /// Allocates `min_length` zeros, rounded up to the alignment.
    pub fn new(min_length: usize) -> Self {
        let length = min_length.next_multiple_of(DIRECT_IO_ALIGNMENT);
        Self::from_allocation(vec![0; length + DIRECT_IO_ALIGNMENT], length, false)
    }

    /// Like [`Self::new`], but may hold the bytes of an earlier read, so the caller must overwrite it.
    pub fn new_for_read(min_length: usize) -> Self {
        if min_length > MAX_POOLED_BYTES {
            return Self::new(min_length);
        }
        let allocation = POOLED_ALLOCATIONS.lock().pop();
        let allocation =
            allocation.unwrap_or_else(|| vec![0; MAX_POOLED_BYTES + DIRECT_IO_ALIGNMENT]);
        Self::from_allocation(allocation, min_length.next_multiple_of(DIRECT_IO_ALIGNMENT), true)
    }

    fn from_allocation(allocation: Vec<u8>, length: usize, is_pooled: bool) -> Self {
        let start = allocation.as_ptr().align_offset(DIRECT_IO_ALIGNMENT);
        Self { allocation, range: start..start + length, is_pooled }
    }
}

impl Drop for AlignedBuffer {
    fn drop(&mut self) {
        if self.is_pooled
            && let mut allocations = POOLED_ALLOCATIONS.lock()
            && allocations.len() < MAX_POOLED_COUNT
        {
            allocations.push(std::mem::take(&mut self.allocation));
        }
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.allocation[self.range.clone()]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation[self.range.clone()]
    }
}
