//! Requests and replies, and their encoding as the words of a slot.

use rustix::{fs::OFlags, io::Errno};

/// A process numbers its open files itself. `max_files_per_process` is lower.
pub const MAX_HANDLE_COUNT: usize = 256;
pub const MAX_PATH_BYTES: usize = 4096;

pub(crate) type Words = [u64; 4];
/// The flags of `open`.
pub type OpenFlags = OFlags;

macro_rules! define_operations {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        /// A path is relative to the data directory, and is the request's data.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Operation {
            $($(#[$documentation])* $name,)*
        }

        impl Operation {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

define_operations! {
    /// Opens a path as `handle`. `argument` has the [`OpenFlags`].
    Open,
    GetPathStatus,
    /// Returns entries of the directory at a path from the position `argument` on, which is 0 at first.
    ListDirectory,
    CreateDirectory,
    RemoveDirectory,
    RemoveFile,
    /// The data has both paths. `argument` is the length of the old one.
    Rename,
    Close,
    /// Closes every handle of the process.
    CloseAll,
    GetStatus,
    /// Returns up to `length` bytes at the offset `argument`.
    Read,
    /// Like `Open` and then `Read`. The data is the [`OpenFlags`] as four bytes, the path's length as one, and the path.
    OpenAndRead,
    /// Starts to fetch `length` bytes at the offset `argument`, and returns at once.
    Prefetch,
    /// Writes the data at the offset `argument`.
    Write,
    /// Sets the size to `argument`.
    SetSize,
    /// Raises the size to at least `argument`.
    Extend,
    /// Waits until all WAL that has been written is committed.
    SyncWal,
    ReportSchemaChange,
    /// Fails with `EACCES` unless the process may commit. `argument` is the index of its `CommitSlot`.
    PermitCommits,
    /// Waits until the files are persisted. Fails with `ENOSPC` if full disks refuse that.
    PersistData,
    /// Fails with `EALREADY` unless scans must not prune dead rows.
    CheckIsPruningHarmful,
    /// Precedes a writing statement, which frees space if `argument` is 1. Fails with `EDQUOT` at the storage
    /// quota, and with `ENOSPC` once its reserve is used up too.
    BeginWrite,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub operation: Operation,
    /// In the instance's PID namespace. It is only a claim: it selects among the open files and the sessions
    /// of the instance, whose processes can all write each other's shared memory anyway.
    pub process_id: u32,
    /// Below [`MAX_HANDLE_COUNT`].
    pub handle: u8,
    pub argument: u64,
    /// The length of the data, or of the range to read.
    pub length: u32,
}

impl Request {
    pub fn new(operation: Operation, handle: u8, argument: u64) -> Self {
        Self { operation, process_id: 0, handle, argument, length: 0 }
    }

    pub(crate) fn encode(&self) -> Words {
        let header = self.operation as u64 | u64::from(self.handle) << 8;
        [header, self.process_id.into(), self.argument, self.length.into()]
    }

    pub(crate) fn decode([header, process_id, argument, length]: Words) -> Option<Self> {
        Some(Self {
            operation: *Operation::ALL.get(usize::from(header as u8))?,
            process_id: process_id.try_into().ok()?,
            handle: (header >> 8).try_into().ok()?,
            argument,
            length: length.try_into().ok()?,
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FileKind {
    /// A file that is recovered from WAL or is never committed, so that its `fsync` has no effect.
    #[default]
    Other,
    Wal,
    Directory,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileStatus {
    pub kind: FileKind,
    pub inode_number: u32,
    pub size: u64,
    /// `size` is current for as long as `InstanceMemory::get_size_version` returns this value.
    pub size_version: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reply {
    /// The length of the data.
    pub length: u32,
    /// Set by the operations that open, inspect, write or resize a file.
    pub status: FileStatus,
    /// Where a listing continues, or 0 at its end.
    pub next_position: u64,
}

impl From<FileStatus> for Reply {
    fn from(status: FileStatus) -> Self {
        Self { status, ..Self::default() }
    }
}

impl Reply {
    pub(crate) fn encode(result: Result<Self, Errno>) -> Words {
        let Self { length, status, next_position } = result.unwrap_or_default();
        let errno = result.err().map_or(0, |errno| errno.raw_os_error() as u16);
        [
            u64::from(errno) | (status.kind as u64) << 16 | u64::from(length) << 32,
            u64::from(status.inode_number) | u64::from(status.size_version) << 32,
            status.size,
            next_position,
        ]
    }

    pub(crate) fn decode([header, file, size, next_position]: Words) -> Result<Self, Errno> {
        const MAX_ERRNO: u16 = 4095;
        if header as u16 != 0 {
            return Err(Errno::from_raw_os_error((header as u16).min(MAX_ERRNO).into()));
        }
        let kinds = [FileKind::Other, FileKind::Wal, FileKind::Directory];
        let kind = *kinds.get(usize::from((header >> 16) as u16)).ok_or(Errno::IO)?;
        let (inode_number, size_version) = (file as u32, (file >> 32) as u32);
        let status = FileStatus { kind, inode_number, size, size_version };
        Ok(Self { length: (header >> 32) as u32, status, next_position })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_each_encoded_request() {
        for &operation in Operation::ALL {
            let request = Request {
                operation,
                process_id: u32::MAX,
                handle: 0xfe,
                argument: u64::MAX - 1,
                length: u32::MAX - 2,
            };
            assert_eq!(Request::decode(request.encode()), Some(request));
        }
    }

    #[test]
    fn refuse_fields_outside_their_ranges() {
        let operation_count = Operation::ALL.len() as u64;
        for words in
            [[operation_count, 0, 0, 0], [1 << 16, 0, 0, 0], [0, 1 << 32, 0, 0], [0, 0, 0, 1 << 32]]
        {
            assert_eq!(Request::decode(words), None, "words={words:?}");
        }
    }

    #[test]
    fn decode_each_encoded_reply() {
        let status = FileStatus {
            kind: FileKind::Directory,
            inode_number: u32::MAX,
            size: u64::MAX - 1,
            size_version: u32::MAX - 2,
        };
        let reply = Reply { length: u32::MAX - 3, status, next_position: u64::MAX - 4 };
        for result in [Ok(reply), Ok(Reply::default()), Err(Errno::DQUOT)] {
            assert_eq!(Reply::decode(Reply::encode(result)), result);
        }
    }
}
