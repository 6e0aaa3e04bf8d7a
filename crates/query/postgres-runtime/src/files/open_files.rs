//! The files of the data directory that this process has open. A child process cannot use its parent's.
//!
//! Two kinds of request are deferred. A file of the preload table is opened on the node by the first request that needs
//! it. A small file stays open there after its `close`, until the process uses its handle again or exits.

use std::{
    io::{IoSlice, IoSliceMut},
    os::fd::RawFd,
};

use libc::{SEEK_CUR, SEEK_END, SEEK_SET, c_int};
use pagefork_instance_memory::{
    DATA_BYTES, Errno, FileId, FileKind, FileStatus, MAX_HANDLE_COUNT, OpenFlags, Operation,
    PAGE_BYTES, PreloadKey, PreloadTable, Request,
};

use super::read_ahead;
use crate::{global::Global, node::get_client};

/// The descriptor of handle 0. The kernel always selects the lowest free one.
const FIRST_DESCRIPTOR: RawFd = 1 << 30;
/// The size of a segment of `pg_xact`. A removed file keeps its space until the node has closed it.
const MAX_DEFERRED_CLOSE_BYTES: u64 = 256 << 10;
/// A process queues no write before this many, so that a short-lived instance does not allocate the queue's memory.
const MIN_QUEUEING_WRITE_COUNT: u32 = 256;

/// Precedes each read of a file. It may call the node, but must raise no error.
pub static READ_CALLBACK: Global<Option<unsafe fn()>> = Global::new(None);

/// By handle.
static OPEN_FILES: [Global<FileState>; MAX_HANDLE_COUNT] =
    [const { Global::new(FileState::CLOSED) }; _];
static HAS_OPENED_FILE: Global<bool> = Global::new(false);
static WRITE_COUNT: Global<u32> = Global::new(0);

#[derive(Clone, Copy)]
struct FileState {
    is_open: bool,
    is_appending: bool,
    /// The server closes the files in `base` so that their data is freed.
    is_in_base_directory: bool,
    /// Only a write to WAL or to a permanent relation cannot fail for the node's own limits.
    may_queue_writes: bool,
    file_id: Option<FileId>,
    /// Set until the node has opened the file.
    deferred_flags: Option<OpenFlags>,
    position: u64,
    status: FileStatus,
}

impl FileState {
    const CLOSED: Self = Self {
        is_open: false,
        is_appending: false,
        is_in_base_directory: false,
        may_queue_writes: false,
        file_id: None,
        deferred_flags: None,
        position: 0,
        status: FileStatus { kind: FileKind::Other, inode_number: 0, size: 0, size_version: 0 },
    };

    fn get_deferred_open(&self) -> Option<(FileId, OpenFlags)> {
        self.file_id.zip(self.deferred_flags)
    }

    /// Returns `None` unless the preload table has every page of the range.
    fn read_preloaded(&self, buffers: &mut [IoSliceMut], offset: u64) -> Option<usize> {
        let (file_id, mut position) = (self.file_id?, offset);
        for buffer in buffers {
            let mut length = buffer.len() as u64;
            if position.checked_add(length)? > self.status.size {
                let size_version = get_client().memory.get_size_version(self.status.inode_number);
                length = self.status.size.checked_sub(position).filter(|&length| length > 0)?;
                (size_version == self.status.size_version).then_some(())?;
            }
            position.is_multiple_of(PAGE_BYTES as u64).then_some(())?;
            for part in buffer[..length as usize].chunks_mut(PAGE_BYTES) {
                let page_index = Some((position / PAGE_BYTES as u64).try_into().ok()?);
                read_preloaded_page(PreloadKey { file_id, page_index }, part).then_some(())?;
                position += part.len() as u64;
            }
        }
        Some((position - offset) as usize)
    }
}

/// Also accepts a relation's later segments, which have no [`FileId`].
fn is_relation_path(path: &[u8]) -> bool {
    let mut parts = path.splitn(2, |&byte| byte == b'.');
    parts.next().and_then(FileId::from_path).is_some()
        && parts.all(|segment_number| segment_number.iter().all(u8::is_ascii_digit))
}

fn get_preload_table() -> &'static PreloadTable {
    &get_client().memory.preload_table
}

/// `output` receives the start of the page.
fn read_preloaded_page(key: PreloadKey, output: &mut [u8]) -> bool {
    if let Some(page) = output.first_chunk_mut() {
        return get_preload_table().read_page(key, page);
    }
    let mut page = [0; PAGE_BYTES];
    let is_found = get_preload_table().read_page(key, &mut page);
    output.copy_from_slice(&page[..output.len()]);
    is_found
}

/// Has the file's handle.
#[derive(Clone, Copy)]
pub struct OpenFile(pub u8);

/// Follows the last access to a file in a process that exits.
pub fn close_all_files() {
    if HAS_OPENED_FILE.take() {
        // The only possible error is that the branch is fenced.
        let _ = get_client().send_request(Request::new(Operation::CloseAll, 0, 0));
    }
}

impl OpenFile {
    pub fn open_path(path: &[u8], flags: OpenFlags) -> Result<Self, Errno> {
        let file =
            (0..=u8::MAX).map(Self).find(|it| !it.get_state().is_open).ok_or(Errno::MFILE)?;
        let is_plain = (OpenFlags::RDWR | OpenFlags::CLOEXEC).contains(flags);
        let file_id = FileId::from_path(path);
        let (status, deferred_flags) =
            match file_id.filter(|_| is_plain).and_then(|it| get_preload_table().find_file(it)) {
                Some(status) => (status.ok_or(Errno::NOENT)?, Some(flags)),
                None => (file.open_on_node(path, flags)?, None),
            };
        file.set_state(FileState {
            is_open: true,
            is_appending: flags.contains(OpenFlags::APPEND),
            is_in_base_directory: path.starts_with(b"base/"),
            may_queue_writes: (status.kind == FileKind::Wal || is_relation_path(path))
                && flags.intersects(OpenFlags::WRONLY | OpenFlags::RDWR)
                && !flags.intersects(OpenFlags::DSYNC),
            file_id,
            deferred_flags,
            position: 0,
            status,
        });
        Ok(file)
    }

    fn open_on_node(self, path: &[u8], flags: OpenFlags) -> Result<FileStatus, Errno> {
        HAS_OPENED_FILE.set(true);
        let request = Request::new(Operation::Open, self.0, flags.bits().into());
        Ok(get_client().send_path_request(request, path)?.status)
    }

    /// Precedes each request that has the handle.
    fn complete_open(self) -> Result<(), Errno> {
        if let Some((file_id, flags)) = self.get_state().get_deferred_open() {
            let status = self.open_on_node(file_id.format_path().as_bytes(), flags)?;
            self.update_state(|it| (it.status, it.deferred_flags) = (status, None));
        }
        Ok(())
    }

    /// Returns `None` for a descriptor of the kernel, and for a closed one.
    pub fn from_descriptor(descriptor: RawFd) -> Option<Self> {
        let handle = descriptor.checked_sub(FIRST_DESCRIPTOR)?.try_into().ok()?;
        Some(Self(handle)).filter(|file| file.get_state().is_open)
    }

    pub fn get_descriptor(self) -> RawFd {
        FIRST_DESCRIPTOR + RawFd::from(self.0)
    }

    fn get_state(self) -> FileState {
        OPEN_FILES[usize::from(self.0)].get()
    }

    fn set_state(self, state: FileState) {
        OPEN_FILES[usize::from(self.0)].set(state);
    }

    fn update_state<T>(self, update: impl FnOnce(&mut FileState) -> T) -> T {
        let mut state = self.get_state();
        let output = update(&mut state);
        self.set_state(state);
        output
    }

    pub fn close_file(self) -> Result<(), Errno> {
        let FileState { is_in_base_directory, deferred_flags, status, .. } = self.get_state();
        self.set_state(FileState::CLOSED);
        read_ahead::end_scan(self.0);
        // The password verifiers are in `pg_wal`.
        let may_stay_open = !is_in_base_directory
            && status.kind != FileKind::Wal
            && status.size <= MAX_DEFERRED_CLOSE_BYTES;
        if deferred_flags.is_some() || may_stay_open {
            return Ok(());
        }
        get_client().send_request(Request::new(Operation::Close, self.0, 0)).map(drop)
    }

    pub fn get_status(self) -> Result<FileStatus, Errno> {
        let FileState { status, file_id, deferred_flags, .. } = self.get_state();
        if let (Some(file_id), Some(_)) = (file_id, deferred_flags) {
            if get_client().memory.get_size_version(status.inode_number) == status.size_version
                && !get_preload_table().is_changed(file_id.into())
            {
                return Ok(status);
            }
            self.complete_open()?;
        }
        self.update_state(|it| {
            get_client().refresh_status(self.0, &mut it.status).and(Ok(it.status))
        })
    }

    pub fn read_at(self, buffers: &mut [IoSliceMut], offset: u64) -> Result<isize, Errno> {
        if let Some(callback) = READ_CALLBACK.get() {
            // SAFETY: the process runs the statement that has set it.
            unsafe { callback() };
        }
        let state = self.get_state();
        let length = match (state.read_preloaded(buffers, offset), state.get_deferred_open()) {
            (Some(length), _) => length,
            (None, None) if state.is_in_base_directory => {
                read_ahead::read_file(self.0, state.status.inode_number, buffers, offset)?
            }
            (None, None) => get_client().read_file(self.0, buffers, offset)?,
            (None, Some(file)) => {
                HAS_OPENED_FILE.set(true);
                let (length, status) = get_client().open_and_read(self.0, file, buffers, offset)?;
                if let Some(status) = status {
                    self.update_state(|it| (it.status, it.deferred_flags) = (status, None));
                }
                length
            }
        };
        Ok(length as isize)
    }

    pub fn write_at(self, buffers: &[IoSlice], offset: u64) -> Result<isize, Errno> {
        self.complete_open()?;
        WRITE_COUNT.update(|count| count.saturating_add(1));
        let write = |it: &mut FileState| {
            if it.may_queue_writes
                && WRITE_COUNT.get() > MIN_QUEUEING_WRITE_COUNT
                && let [buffer] = buffers
                && let Some(page) = buffer.as_array()
                && get_client().try_queue_write((self.0, it.file_id), page, offset, &mut it.status)
            {
                return Ok(PAGE_BYTES);
            }
            get_client().write_file(self.0, buffers, offset, &mut it.status)
        };
        self.update_state(write).map(|length| length as isize)
    }

    fn advance_position(self, length: isize) {
        self.update_state(|it| it.position += length as u64);
    }

    pub fn read_next(self, buffer: &mut [u8]) -> Result<isize, Errno> {
        let position = self.get_state().position;
        if position >= self.get_status()?.size
            && self.get_state().status.kind != FileKind::Directory
        {
            return Ok(0);
        }
        self.read_at(&mut [IoSliceMut::new(buffer)], position)
            .inspect(|&it| self.advance_position(it))
    }

    pub fn write_next(self, data: &[u8]) -> Result<isize, Errno> {
        if self.get_state().is_appending {
            self.seek_to(0, SEEK_END)?;
        }
        let position = self.get_state().position;
        self.write_at(&[IoSlice::new(data)], position).inspect(|&it| self.advance_position(it))
    }

    pub fn seek_to(self, offset: i64, origin: c_int) -> Result<i64, Errno> {
        let start = match origin {
            SEEK_SET => 0,
            SEEK_CUR => self.get_state().position,
            SEEK_END => self.get_status()?.size,
            _ => return Err(Errno::INVAL),
        };
        let position =
            offset.checked_add_unsigned(start).filter(|&it| it >= 0).ok_or(Errno::INVAL)?;
        self.update_state(|it| it.position = position as u64);
        Ok(position)
    }

    /// `operation` is `SetSize` or `Extend`.
    pub fn resize_file(self, operation: Operation, size: u64) -> Result<(), Errno> {
        self.complete_open()?;
        let status = get_client().send_request(Request::new(operation, self.0, size))?.status;
        self.update_state(|it| it.status = status);
        Ok(())
    }

    pub fn prefetch_range(self, offset: u64, length: u64) -> Result<(), Errno> {
        if read_ahead::is_prefetched(self.0, offset, offset.saturating_add(length)) {
            return Ok(());
        }
        self.complete_open()?;
        let length = length.min(DATA_BYTES as u64) as u32;
        let request = Request { length, ..Request::new(Operation::Prefetch, self.0, offset) };
        get_client().send_request(request).map(drop)
    }

    /// Only WAL waits for a commit. Any other file is recovered from it.
    pub fn sync_file(self) -> Result<(), Errno> {
        if self.get_state().status.kind == FileKind::Wal {
            get_client().send_request(Request::new(Operation::SyncWal, 0, 0))?;
        }
        Ok(())
    }
}
