//! The files of the data directory that this process has open. A child process cannot use its parent's.

use std::{
    io::{IoSlice, IoSliceMut},
    os::fd::RawFd,
};

use libc::{SEEK_CUR, SEEK_END, SEEK_SET, c_int};
use pagefork_instance_memory::{
    DATA_BYTES, Errno, FileKind, FileStatus, MAX_HANDLE_COUNT, OpenFlags, Operation, Request,
};

use crate::{global::Global, node::get_client};

/// The descriptor of handle 0. The kernel always selects the lowest free one.
const FIRST_DESCRIPTOR: RawFd = 1 << 30;

/// By handle.
static OPEN_FILES: [Global<FileState>; MAX_HANDLE_COUNT] =
    [const { Global::new(FileState::CLOSED) }; _];
static OPEN_FILE_COUNT: Global<usize> = Global::new(0);

#[derive(Clone, Copy)]
struct FileState {
    is_open: bool,
    is_appending: bool,
    position: u64,
    status: FileStatus,
}

impl FileState {
    const CLOSED: Self = Self {
        is_open: false,
        is_appending: false,
        position: 0,
        status: FileStatus { kind: FileKind::Other, inode_number: 0, size: 0, size_version: 0 },
    };
}

/// Has the file's handle.
#[derive(Clone, Copy)]
pub struct OpenFile(pub u8);

/// Follows the last access to a file in a process that exits.
pub fn close_all_files() {
    if OPEN_FILE_COUNT.take() > 0 {
        // The only possible error is that the branch is fenced.
        let _ = get_client().send_request(Request::new(Operation::CloseAll, 0, 0));
    }
}

impl OpenFile {
    pub fn open_path(path: &[u8], flags: OpenFlags) -> Result<Self, Errno> {
        let file =
            (0..=u8::MAX).map(Self).find(|it| !it.get_state().is_open).ok_or(Errno::MFILE)?;
        let request = Request::new(Operation::Open, file.0, flags.bits().into());
        let status = get_client().send_path_request(request, path)?.status;
        let is_appending = flags.contains(OpenFlags::APPEND);
        file.set_state(FileState { is_open: true, is_appending, position: 0, status });
        OPEN_FILE_COUNT.update(|count| count + 1);
        Ok(file)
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
        self.set_state(FileState::CLOSED);
        OPEN_FILE_COUNT.update(|count| count.saturating_sub(1));
        get_client().send_request(Request::new(Operation::Close, self.0, 0)).map(drop)
    }

    pub fn get_status(self) -> Result<FileStatus, Errno> {
        self.update_state(|it| {
            get_client().refresh_status(self.0, &mut it.status).and(Ok(it.status))
        })
    }

    pub fn read_at(self, buffers: &mut [IoSliceMut], offset: u64) -> Result<isize, Errno> {
        get_client().read_file(self.0, buffers, offset).map(|length| length as isize)
    }

    pub fn write_at(self, buffers: &[IoSlice], offset: u64) -> Result<isize, Errno> {
        let write =
            |it: &mut FileState| get_client().write_file(self.0, buffers, offset, &mut it.status);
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
        let status = get_client().send_request(Request::new(operation, self.0, size))?.status;
        self.update_state(|it| it.status = status);
        Ok(())
    }

    pub fn prefetch_range(self, offset: u64, length: u64) -> Result<(), Errno> {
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
