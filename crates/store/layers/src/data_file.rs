//! Data files: immutable concatenations of objects (layers and collected sets) of many segments.
//!
//! A data file has no header; the manifest locates its objects and carries the format version. An
//! object is a tree of blocks. Each reference to a block holds the block's checksum and its offset
//! within the object, so an object can be copied to another file or node as plain bytes.
//!
//! Invariant: a file's name is a random 64-bit number, so it is never reused.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use pagefork_platform::{AlignedBuffer, DIRECT_IO_ALIGNMENT, Environment, File, IoMode};
use pagefork_types::{Error, Result, ensure, error};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

use crate::{
    StoreOptions,
    block_cache::BlockCache,
    collected_set_cache::CollectedSetCache,
    location::{BlockHandle, FileId, Location, compute_block_checksum},
    memory::{MemoryAccount, TenantAccounts},
};

const FILE_SUFFIX: &str = ".layers";

impl FileId {
    pub(crate) fn parse_file_name(name: &str) -> Option<Self> {
        u64::from_str_radix(name.strip_suffix(FILE_SUFFIX)?, 16).ok().map(Self)
    }
}

/// Classifies a failure to open or read a data file. Only missing or unreadable bytes are `Corrupt`,
/// which starts a repair. After any other failure, such as `EAGAIN` or `EMFILE`, a retry can succeed.
pub fn convert_read_error(cause: io::Error) -> Error {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    match cause.kind() {
        InvalidData | NotFound | UnexpectedEof => error!(Corrupt, "{cause}"),
        _ => error!(Unavailable, "{cause}"),
    }
}

/// A part of a data file, aligned for direct I/O.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileRange {
    pub file_id: FileId,
    pub offset: u64,
    pub length: u64,
}

impl FileRange {
    /// Returns the smallest range that contains `start..end`.
    pub(crate) fn new(file_id: FileId, start: u64, end: u64) -> Self {
        let offset = start - start % DIRECT_IO_ALIGNMENT as u64;
        Self { file_id, offset, length: end.next_multiple_of(DIRECT_IO_ALIGNMENT as u64) - offset }
    }
}

/// Keeps its bytes on the disk.
#[derive(Clone)]
pub(crate) struct Object {
    pub location: Location,
    _extent: Arc<Extent>,
}

impl Object {
    fn new(location: Location, file: Arc<DataFile>) -> Self {
        let range = location.offset..location.offset + location.length;
        let extent = Arc::new(Extent { range, _file: file.clone() });
        let mut extents = file.extents.lock();
        if extents.len() == extents.capacity() {
            extents.retain(|extent| extent.strong_count() > 0);
            let count = extents.len();
            extents.reserve(count);
        }
        extents.push(Arc::downgrade(&extent));
        Self { location, _extent: extent }
    }
}

struct Extent {
    range: Range<u64>,
    _file: Arc<DataFile>,
}

#[derive(Default)]
pub(crate) struct DataFile {
    pub length: AtomicU64,
    /// Whether a manifest on the disk may refer to the file.
    pub is_published: AtomicBool,
    /// The size of the holes that this process has punched.
    pub punched_bytes: AtomicU64,
    extents: Mutex<Vec<Weak<Extent>>>,
}

impl DataFile {
    /// Returns the ranges of the file's [`Object`]s.
    pub fn list_open_ranges(&self) -> Vec<Range<u64>> {
        let extents = self.extents.lock();
        extents.iter().filter_map(|extent| Some(extent.upgrade()?.range.clone())).collect()
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.length.load(Ordering::Relaxed) - self.punched_bytes.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct IoCounters {
    /// Disk reads on behalf of page reads.
    pub foreground_read_count: AtomicU64,
    pub read_bytes: AtomicU64,
    pub written_bytes: AtomicU64,
}

/// The data files of one store, and the resources that its segments share.
pub(crate) struct DataFiles {
    pub environment: Environment,
    pub directory: PathBuf,
    pub options: StoreOptions,
    pub cache: BlockCache,
    pub collected_sets: CollectedSetCache,
    pub counters: IoCounters,
    pub is_walk_naive: AtomicBool,
    /// In-memory layers and staged chunks.
    pub unflushed_memory: TenantAccounts,
    /// Lineage, collected sets and retention rules.
    pub metadata_memory: MemoryAccount,
    pub files: Mutex<BTreeMap<FileId, Arc<DataFile>>>,
    pub handles: Cache<FileId, Arc<dyn File>, quick_cache::UnitWeighter, rustc_hash::FxBuildHasher>,
}

impl DataFiles {
    pub fn new(environment: Environment, directory: PathBuf, options: StoreOptions) -> Self {
        let handle_options = quick_cache::OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(options.max_open_files)
            .weight_capacity(options.max_open_files as u64)
            .build()
            .expect("both capacities are set");
        let (weighter, hasher, lifecycle) =
            (quick_cache::UnitWeighter, Default::default(), Default::default());
        Self {
            environment,
            directory,
            cache: BlockCache::new(&options),
            collected_sets: CollectedSetCache::new(&options),
            options,
            counters: IoCounters::default(),
            is_walk_naive: AtomicBool::new(false),
            unflushed_memory: TenantAccounts::default(),
            metadata_memory: MemoryAccount::default(),
            files: Mutex::default(),
            handles: Cache::with_options(handle_options, weighter, hasher, lifecycle),
        }
    }

    pub fn get_path(&self, file_id: FileId) -> PathBuf {
        self.directory.join(format!("{:016x}{FILE_SUFFIX}", file_id.0))
    }

    pub fn open_file(&self, file_id: FileId) -> Result<Arc<dyn File>> {
        self.handles.get(&file_id).map_or_else(|| self.reopen_file(file_id), Ok)
    }

    /// Replaces the cached descriptor, through which a removed or replaced file would still be readable.
    pub fn reopen_file(&self, file_id: FileId) -> Result<Arc<dyn File>> {
        let handle =
            self.environment.file_system.open_file(&self.get_path(file_id), IoMode::Direct);
        let handle = handle.map_err(convert_read_error)?;
        self.handles.insert(file_id, handle.clone());
        Ok(handle)
    }

    /// Adds a file from an earlier run. After an error, it is registered with a length of zero.
    pub fn register_file(&self, file_id: FileId) -> Result<()> {
        let length =
            self.open_file(file_id).and_then(|file| file.get_length().map_err(convert_read_error));
        let file = DataFile {
            length: length.clone().unwrap_or(0).into(),
            is_published: true.into(),
            ..DataFile::default()
        };
        self.files.lock().insert(file_id, Arc::new(file));
        length.map(drop)
    }

    pub fn open_object(&self, location: Location) -> Result<Object> {
        let file = self.files.lock().get(&location.file_id).cloned();
        let end = location.offset.saturating_add(location.length);
        let file =
            file.filter(|file| end <= file.length.load(Ordering::Relaxed)).ok_or_else(|| {
                error!(
                    Corrupt,
                    "{} is missing or truncated",
                    self.get_path(location.file_id).display()
                )
            })?;
        Ok(Object::new(location, file))
    }

    pub fn read_range(&self, range: FileRange) -> Result<AlignedBuffer> {
        let mut buffer = AlignedBuffer::new(range.length as usize);
        let result = self.open_file(range.file_id)?.read_exact_at(&mut buffer, range.offset);
        result.map_err(convert_read_error)?;
        self.counters.read_bytes.fetch_add(range.length, Ordering::Relaxed);
        Ok(buffer)
    }

    /// Calls `visit` with up to `step_bytes` of `object` from `offset`, unverified.
    pub fn read_object_part<T>(
        &self,
        object: &Object,
        offset: u64,
        visit: impl FnOnce(&[u8]) -> T,
    ) -> Result<T> {
        let location = object.location;
        ensure!(
            offset < location.length,
            InvalidArgument,
            "offset={offset} is outside an object of length={}",
            location.length
        );
        let length = (location.length - offset).min(self.options.step_bytes as u64);
        let start = location.offset + offset;
        let range = FileRange::new(location.file_id, start, start + length);
        Ok(visit(&self.read_range(range)?[(start - range.offset) as usize..][..length as usize]))
    }

    /// Removes the files that no object refers to and for which `is_removable` holds.
    pub fn remove_files(&self, is_removable: impl Fn(FileId, &DataFile) -> bool) {
        let removed_files: Vec<_> = (self.files.lock())
            .extract_if(.., |&id, file| Arc::strong_count(file) == 1 && is_removable(id, file))
            .collect();
        for (file_id, file) in removed_files {
            self.handles.remove(&file_id);
            match self.environment.file_system.remove_file(&self.get_path(file_id)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    tracing::warn!(%error, "cannot remove a data file");
                    // A file with a corrupt inode stays until the file system is repaired.
                    if error.kind() != io::ErrorKind::InvalidData {
                        self.files.lock().insert(file_id, file);
                    }
                }
                _ => {}
            }
        }
    }
}

/// Appends objects to a new data file, which is created by the first write.
pub(crate) struct FileWriter {
    files: Arc<DataFiles>,
    pub file_id: FileId,
    file: Arc<DataFile>,
    handle: Option<Arc<dyn File>>,
    buffer: AlignedBuffer,
    buffered_bytes: usize,
    written_bytes: u64,
    object_offset: u64,
    /// After a failed write, appends are ignored and [`Self::sync_file`] fails.
    status: Result<()>,
}

impl FileWriter {
    pub fn new(files: Arc<DataFiles>) -> Self {
        let file_id = FileId(files.environment.random.generate_u64());
        let file = Arc::<DataFile>::default();
        let previous_file = files.files.lock().insert(file_id, file.clone());
        assert!(previous_file.is_none(), "the random source repeated {file_id:?}");
        Self {
            buffer: AlignedBuffer::new(files.options.step_bytes),
            files,
            file_id,
            file,
            handle: None,
            buffered_bytes: 0,
            written_bytes: 0,
            object_offset: 0,
            status: Ok(()),
        }
    }

    pub fn get_length(&self) -> u64 {
        self.written_bytes + self.buffered_bytes as u64
    }

    pub fn check_status(&self) -> Result<()> {
        self.status.clone()
    }

    pub fn begin_object(&mut self) {
        self.object_offset = self.get_length();
    }

    /// Returns the bytes appended since [`Self::begin_object`].
    pub fn get_object_length(&self) -> u64 {
        self.get_length() - self.object_offset
    }

    pub fn finish_object(&self, root: BlockHandle) -> Object {
        let (offset, length) = (self.object_offset, self.get_object_length());
        let location = Location { file_id: self.file_id, offset, length, root };
        Object::new(location, self.file.clone())
    }

    pub fn append_block(&mut self, block: &[u8]) -> BlockHandle {
        let offset = self.get_object_length();
        self.append_bytes(block);
        let length = u32::try_from(block.len()).expect("a block is smaller than 4 GiB");
        BlockHandle { offset, length, checksum: compute_block_checksum(block) }
    }

    pub fn append_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let length = bytes.len().min(self.buffer.len() - self.buffered_bytes);
            self.buffer[self.buffered_bytes..][..length].copy_from_slice(&bytes[..length]);
            self.buffered_bytes += length;
            bytes = &bytes[length..];
            if self.buffered_bytes == self.buffer.len() {
                self.write_buffer();
            }
        }
    }

    fn write_buffer(&mut self) {
        let length = self.buffered_bytes.next_multiple_of(DIRECT_IO_ALIGNMENT);
        self.buffer[self.buffered_bytes..length].fill(0);
        if self.status.is_ok() {
            self.status = self.write_aligned(length).map_err(Error::from);
        }
        self.written_bytes += length as u64;
        self.buffered_bytes = 0;
    }

    fn write_aligned(&mut self, length: usize) -> io::Result<()> {
        let handle = match &self.handle {
            Some(handle) => handle,
            None => {
                let path = self.files.get_path(self.file_id);
                let file_system = &self.files.environment.file_system;
                self.handle.insert(file_system.create_file(&path, IoMode::Direct)?)
            }
        };
        handle.write_all_at(&self.buffer[..length], self.written_bytes)?;
        self.file.length.fetch_add(length as u64, Ordering::Relaxed);
        self.files.counters.written_bytes.fetch_add(length as u64, Ordering::Relaxed);
        Ok(())
    }

    /// Makes the file's content durable, but not its name. Nothing may be appended afterwards.
    pub fn sync_file(&mut self) -> Result<()> {
        if self.buffered_bytes > 0 {
            self.write_buffer();
        }
        self.check_status()?;
        Ok(self.handle.as_ref().map_or(Ok(()), |handle| handle.sync_data())?)
    }
}
