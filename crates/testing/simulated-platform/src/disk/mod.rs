//! An in-memory disk with the power-loss behaviour that `pagefork_platform::FileSystem` specifies.
//!
//! Invariant: a file system and its files belong to one process. After that process crashes, every
//! call on them fails and changes nothing.
//!
//! `/dev/shm` is a tmpfs: a power loss empties it, and disk copies and sizes do not include it.

mod async_reader;

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    ops::{Range, RangeInclusive},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use pagefork_platform::{AsyncReader, DIRECT_IO_ALIGNMENT, File, FileSystem, IoMode};
use parking_lot::{Mutex, MutexGuard};
use rand::{
    RngExt, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{SeededRandom, disk::async_reader::DelayedReader, file_content::FileContent};

const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;
const TMPFS_DIRECTORY: &str = "/dev/shm";

type Inode = Arc<Mutex<FileContent>>;

/// A class of calls that can be made to fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskOperation {
    Read,
    /// Writes, resizes, creates, renames and removes. A failed write stores a prefix of its bytes.
    Write,
    /// After a failed `sync_data`, later syncs succeed without making the same sectors durable.
    Sync,
}

/// Clones refer to the same disk.
#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<DiskState>>);

/// The content of a disk at one instant.
#[derive(Clone, Default)]
pub struct DiskCopy {
    directories: BTreeSet<PathBuf>,
    files: BTreeMap<PathBuf, FileContent>,
}

struct DiskState {
    random: SeededRandom,
    directories: BTreeSet<PathBuf>,
    files: BTreeMap<PathBuf, Inode>,
    durable_files: BTreeMap<PathBuf, Inode>,
    unsynced_links: Vec<LinkChange>,
    capacity_bytes: u64,
    delay_range: RangeInclusive<Duration>,
    process_id: u64,
    mutation_count: u64,
    crash_mutation_count: Option<u64>,
    error_probabilities: BTreeMap<DiskOperation, f64>,
    unreadable_paths: BTreeSet<PathBuf>,
    inodes_with_bad_sectors: Vec<Inode>,
}

/// A create, rename or remove. It is atomic in a power loss.
struct LinkChange {
    inode: Inode,
    removed_path: Option<PathBuf>,
    added_path: Option<PathBuf>,
}

impl LinkChange {
    fn apply_to(&self, files: &mut BTreeMap<PathBuf, Inode>) {
        if let Some(path) = &self.removed_path
            && files.get(path).is_some_and(|inode| Arc::ptr_eq(inode, &self.inode))
        {
            files.remove(path);
        }
        if let Some(path) = &self.added_path {
            files.insert(path.clone(), self.inode.clone());
        }
    }
}

impl SimulatedDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            random: SeededRandom::seed_from_u64(seed),
            directories: BTreeSet::new(),
            files: BTreeMap::new(),
            durable_files: BTreeMap::new(),
            unsynced_links: Vec::new(),
            capacity_bytes: DEFAULT_CAPACITY_BYTES,
            delay_range: Duration::ZERO..=Duration::from_millis(2),
            process_id: 0,
            mutation_count: 0,
            crash_mutation_count: None,
            error_probabilities: BTreeMap::new(),
            unreadable_paths: BTreeSet::new(),
            inodes_with_bad_sectors: Vec::new(),
        })))
    }

    /// Returns the file system of the current process. Call this again after a crash.
    pub fn get_file_system(&self) -> Arc<dyn FileSystem> {
        Arc::new(ProcessDisk { disk: self.clone(), process_id: self.get_process_id() })
    }

    /// Invalidates all handles. Unsynced changes stay visible, and stay unsynced.
    pub fn crash_process(&self) {
        self.0.lock().crash_process();
    }

    /// Lets `mutation_count` more writes and syncs succeed, and crashes the process in the next one.
    /// Follow it with [`Self::lose_power`] for a power loss at that point.
    pub fn schedule_crash(&self, mutation_count: u64) {
        let mut state = self.0.lock();
        state.crash_mutation_count = Some(state.mutation_count + mutation_count);
    }

    /// Crashes the process, and loses a random subset of the unsynced changes.
    pub fn lose_power(&self) {
        let state = &mut *self.0.lock();
        state.crash_process();
        let loss_probability = *[1.0, 1.0, 0.5, 0.1].choose(&mut state.random).expect("not empty");
        for change in std::mem::take(&mut state.unsynced_links) {
            if !state.random.random_bool(loss_probability) {
                change.apply_to(&mut state.durable_files);
            }
        }
        state.durable_files.retain(|path, _| !path.starts_with(TMPFS_DIRECTORY));
        // Copying gives each path its own inode, even if a rename left two links to one.
        for inode in state.durable_files.values_mut() {
            let mut content = inode.lock().clone();
            content.lose_power(loss_probability, &mut state.random);
            *inode = Arc::new(Mutex::new(content));
        }
        state.files = state.durable_files.clone();
    }

    /// Crashes the process and removes everything.
    pub fn wipe_content(&self) {
        self.restore_copy(&DiskCopy::default());
    }

    /// Removes a directory that is empty.
    pub fn remove_directory(&self, path: &Path) {
        assert!(self.0.lock().directories.remove(path), "{path:?} does not exist");
    }

    pub fn create_copy(&self) -> DiskCopy {
        let state = self.0.lock();
        let files =
            state.list_disk_files().map(|(path, inode)| (path.clone(), inode.lock().clone()));
        DiskCopy { directories: state.directories.clone(), files: files.collect() }
    }

    /// Like [`Self::create_copy`], with the tmpfs. Restoring it returns to a machine that has not rebooted.
    pub fn create_machine_copy(&self) -> DiskCopy {
        let state = self.0.lock();
        let files = state.files.iter().map(|(path, inode)| (path.clone(), inode.lock().clone()));
        DiskCopy { directories: state.directories.clone(), files: files.collect() }
    }

    /// Crashes the process and durably replaces the content with `copy`.
    pub fn restore_copy(&self, copy: &DiskCopy) {
        let mut state = self.0.lock();
        state.crash_process();
        state.directories.retain(|path| path.starts_with(TMPFS_DIRECTORY));
        state.directories.extend(copy.directories.iter().cloned());
        state.files.retain(|path, _| path.starts_with(TMPFS_DIRECTORY));
        for (path, mut content) in copy.files.clone() {
            content.complete_sync();
            state.files.insert(path, Arc::new(Mutex::new(content)));
        }
        state.durable_files = state.files.clone();
        state.unsynced_links.clear();
    }

    pub fn flip_bit(&self, path: &Path, bit_index: u64) {
        self.0.lock().get_inode(path).expect("the file exists").lock().flip_bit(bit_index);
    }

    /// Flips a bit in a random nonzero sector of the file. Returns `false` if it has none.
    pub fn flip_random_bit(&self, path: &Path) -> bool {
        let mut state = self.0.lock();
        let inode = state.get_inode(path).expect("the file exists");
        let mut content = inode.lock();
        let Some(range) = content.get_nonzero_ranges().choose(&mut state.random) else {
            return false;
        };
        content.flip_bit(state.random.random_range(range.start * 8..range.end * 8));
        true
    }

    /// Makes each later call of class `operation` fail with `probability`, also after a crash.
    pub fn set_error_probability(&self, operation: DiskOperation, probability: f64) {
        self.0.lock().error_probabilities.insert(operation, probability);
    }

    /// Makes opening `path` fail with `InvalidData`, as a corrupt inode does.
    pub fn mark_file_unreadable(&self, path: &Path) {
        self.0.lock().unreadable_paths.insert(path.to_owned());
    }

    /// Makes every read of `path` fail with an I/O error.
    pub fn mark_sectors_bad(&self, path: &Path) {
        let mut state = self.0.lock();
        let inode = state.get_inode(path).expect("the file exists");
        state.inodes_with_bad_sectors.push(inode);
    }

    /// Growing a file past a total of `capacity_bytes` fails with `StorageFull`.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Removes error probabilities, marks of unreadable files, the capacity limit and any scheduled crash.
    pub fn clear_faults(&self) {
        let mut state = self.0.lock();
        state.error_probabilities.clear();
        state.unreadable_paths.clear();
        state.inodes_with_bad_sectors.clear();
        state.capacity_bytes = DEFAULT_CAPACITY_BYTES;
        state.crash_mutation_count = None;
    }

    /// Returns the path and length of every file, sorted by path.
    pub fn list_files(&self) -> Vec<(PathBuf, u64)> {
        let state = self.0.lock();
        state
            .list_disk_files()
            .map(|(path, inode)| (path.clone(), inode.lock().get_length()))
            .collect()
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    /// Returns the number of writes and syncs so far, in the unit of [`Self::schedule_crash`].
    pub fn get_mutation_count(&self) -> u64 {
        self.0.lock().mutation_count
    }

    pub(crate) fn set_delay(&self, delay_range: RangeInclusive<Duration>) {
        self.0.lock().delay_range = delay_range;
    }

    /// Timers round up to a millisecond; rounding down here keeps a zero delay possible.
    pub(crate) fn generate_delay(&self) -> Duration {
        let state = &mut *self.0.lock();
        Duration::from_millis(
            state.random.random_range(state.delay_range.clone()).as_millis() as u64
        )
    }

    /// Increases with each crash.
    pub(crate) fn get_process_id(&self) -> u64 {
        self.0.lock().process_id
    }
}

fn create_not_found_error(path: &Path) -> io::Error {
    io::Error::new(ErrorKind::NotFound, format!("{} does not exist", path.display()))
}

impl DiskState {
    fn crash_process(&mut self) {
        self.process_id += 1;
        self.crash_mutation_count = None;
    }

    fn list_disk_files(&self) -> impl Iterator<Item = (&PathBuf, &Inode)> {
        self.files.iter().filter(|(path, _)| !path.starts_with(TMPFS_DIRECTORY))
    }

    fn get_used_bytes(&self) -> u64 {
        self.list_disk_files().map(|(_, inode)| inode.lock().get_allocated_bytes()).sum()
    }

    fn get_inode(&self, path: &Path) -> io::Result<Inode> {
        self.files.get(path).cloned().ok_or_else(|| create_not_found_error(path))
    }

    fn check_directory(&self, path: &Path) -> io::Result<()> {
        let exists = path.parent().is_none() || self.directories.contains(path);
        exists.then_some(()).ok_or_else(|| create_not_found_error(path))
    }

    fn change_link(&mut self, inode: Inode, removed: Option<&Path>, added: Option<&Path>) {
        let (removed_path, added_path) = (removed.map(Into::into), added.map(Into::into));
        let change = LinkChange { inode, removed_path, added_path };
        change.apply_to(&mut self.files);
        self.unsynced_links.push(change);
    }

    fn inject_fault(&mut self, operation: DiskOperation) -> io::Result<()> {
        if operation != DiskOperation::Read {
            if self.crash_mutation_count == Some(self.mutation_count) {
                self.crash_process();
                return Err(io::Error::other("the process crashed"));
            }
            self.mutation_count += 1;
        }
        match self.error_probabilities.get(&operation) {
            Some(&probability) if self.random.random_bool(probability) => {
                Err(io::Error::other(format!("injected I/O error in operation={operation:?}")))
            }
            _ => Ok(()),
        }
    }

    fn check_space(&mut self, inode: &Inode, length: u64) -> io::Result<()> {
        let added_bytes = length.saturating_sub(inode.lock().get_length());
        let is_in_tmpfs = || {
            (self.files.iter())
                .any(|(path, file)| path.starts_with(TMPFS_DIRECTORY) && Arc::ptr_eq(file, inode))
        };
        if added_bytes > 0
            && self.get_used_bytes() + added_bytes > self.capacity_bytes
            && !is_in_tmpfs()
        {
            return Err(io::Error::new(ErrorKind::StorageFull, "no space left on device"));
        }
        Ok(())
    }
}

#[derive(Clone)]
struct ProcessDisk {
    disk: SimulatedDisk,
    process_id: u64,
}

impl ProcessDisk {
    fn lock_state(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.disk.0.lock();
        if state.process_id != self.process_id {
            return Err(io::Error::other("the process crashed"));
        }
        Ok(state)
    }

    fn start_operation(&self, operation: DiskOperation) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock_state()?;
        state.inject_fault(operation)?;
        Ok(state)
    }
}

impl FileSystem for ProcessDisk {
    fn create_file(&self, path: &Path, mode: IoMode) -> io::Result<Arc<dyn File>> {
        let mut state = self.start_operation(DiskOperation::Write)?;
        state.check_directory(path.parent().unwrap_or(path))?;
        if !state.files.contains_key(path) {
            state.change_link(Inode::default(), None, Some(path));
        }
        let inode = state.get_inode(path)?;
        inode.lock().set_length(0);
        Ok(Arc::new(SimulatedFile { disk: self.clone(), inode, mode }))
    }

    fn open_file(&self, path: &Path, mode: IoMode) -> io::Result<Arc<dyn File>> {
        let state = self.lock_state()?;
        if state.unreadable_paths.contains(path) {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                format!("path={path:?} is unreadable"),
            ));
        }
        let inode = state.get_inode(path)?;
        Ok(Arc::new(SimulatedFile { disk: self.clone(), inode, mode }))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut state = self.start_operation(DiskOperation::Write)?;
        state.check_directory(destination.parent().unwrap_or(destination))?;
        let inode = state.get_inode(source)?;
        state.change_link(inode, Some(source), Some(destination));
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut state = self.start_operation(DiskOperation::Write)?;
        let inode = state.get_inode(path)?;
        state.change_link(inode, Some(path), None);
        Ok(())
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.lock_state()?;
        if !state.directories.contains(path) {
            state.inject_fault(DiskOperation::Write)?;
            state.directories.extend(path.ancestors().map(Into::into));
        }
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let state = self.lock_state()?;
        state.check_directory(path)?;
        let mut names: Vec<String> = (state.files.keys().chain(&state.directories))
            .filter(|entry| entry.parent() == Some(path))
            .filter_map(|entry| Some(entry.file_name()?.to_string_lossy().into_owned()))
            .collect();
        names.sort();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let state = &mut *self.start_operation(DiskOperation::Sync)?;
        state.check_directory(path)?;
        let is_in_directory = |change: &mut LinkChange| {
            let mut paths = change.removed_path.iter().chain(&change.added_path);
            paths.any(|changed_path| changed_path.parent() == Some(path))
        };
        for change in state.unsynced_links.extract_if(.., is_in_directory) {
            change.apply_to(&mut state.durable_files);
        }
        Ok(())
    }

    fn create_async_reader(&self, _queue_depth: usize) -> io::Result<Box<dyn AsyncReader>> {
        Ok(Box::new(DelayedReader(self.disk.clone())))
    }

    fn get_available_bytes(&self, _path: &Path) -> io::Result<u64> {
        let state = self.lock_state()?;
        Ok(state.capacity_bytes.saturating_sub(state.get_used_bytes()))
    }
}

struct SimulatedFile {
    disk: ProcessDisk,
    inode: Inode,
    mode: IoMode,
}

impl SimulatedFile {
    /// Panics where Linux returns `EINVAL`, so that error handling cannot hide the programming error.
    fn assert_alignment(&self, buffer: &[u8], offset: u64) {
        let (address, length) = (buffer.as_ptr().addr(), buffer.len());
        assert!(
            self.mode == IoMode::Buffered
                || (address | length | offset as usize).is_multiple_of(DIRECT_IO_ALIGNMENT),
            "direct I/O is not aligned: address={address:#x}, length={length}, offset={offset}"
        );
    }
}

impl File for SimulatedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.assert_alignment(buffer, offset);
        let state = self.disk.start_operation(DiskOperation::Read)?;
        if state.inodes_with_bad_sectors.iter().any(|inode| Arc::ptr_eq(inode, &self.inode)) {
            return Err(io::Error::other(format!("bad sector at offset={offset}")));
        }
        let content = self.inode.lock();
        if !buffer.is_empty() && offset.saturating_add(buffer.len() as u64) > content.get_length() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        content.read_bytes(buffer, offset);
        Ok(())
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        self.assert_alignment(buffer, offset);
        let mut state = self.disk.lock_state()?;
        state.check_space(&self.inode, offset + buffer.len() as u64)?;
        let result = state.inject_fault(DiskOperation::Write);
        let written_bytes = match result {
            Ok(()) => buffer.len(),
            Err(_) => {
                state.random.random_range(0..=buffer.len() / DIRECT_IO_ALIGNMENT)
                    * DIRECT_IO_ALIGNMENT
            }
        };
        self.inode.lock().write_bytes(&buffer[..written_bytes], offset);
        result
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.disk.lock_state()?;
        let result = state.inject_fault(DiskOperation::Sync);
        if result.is_ok() {
            self.inode.lock().complete_sync();
        } else if state.process_id == self.disk.process_id {
            self.inode.lock().fail_sync();
        }
        result
    }

    fn get_length(&self) -> io::Result<u64> {
        let _state = self.disk.lock_state()?;
        Ok(self.inode.lock().get_length())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = self.disk.start_operation(DiskOperation::Write)?;
        state.check_space(&self.inode, length)?;
        self.inode.lock().set_length(length);
        Ok(())
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        let _state = self.disk.start_operation(DiskOperation::Write)?;
        self.inode.lock().punch_hole(range);
        Ok(())
    }
}
