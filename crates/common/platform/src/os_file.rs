//! An open file of the operating system.

use std::{
    fs, io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use rustix::fs::FallocateFlags;

use crate::{File, IoMode, bulk_transfers::transfer_in_parts, gradual_removal::release_handle};

pub(crate) struct OsFile {
    pub file: fs::File,
    pub path: PathBuf,
    pub mode: IoMode,
}

impl OsFile {
    fn transfer_bytes(
        &self,
        length: usize,
        mut transfer: impl FnMut(Range<usize>) -> io::Result<()>,
    ) -> io::Result<()> {
        match self.mode {
            IoMode::Direct => transfer_in_parts(length, transfer),
            IoMode::Buffered => transfer(0..length),
        }
    }
}

impl Drop for OsFile {
    fn drop(&mut self) {
        // After a failure, a removed file is freed at once.
        let _ = release_handle(&self.file);
    }
}

pub(crate) fn add_path<T>(result: io::Result<T>, operation: &str, path: &Path) -> io::Result<T> {
    result.map_err(|error| {
        // The standard library has no kind for a device's or a file system's report of damaged data.
        let kind = match error.raw_os_error() {
            Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN | libc::ENODATA | libc::EILSEQ) => {
                io::ErrorKind::InvalidData
            }
            _ => error.kind(),
        };
        io::Error::new(kind, format!("cannot {operation} {}: {error}", path.display()))
    })
}

impl File for OsFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let result = self.transfer_bytes(buffer.len(), |range| {
            self.file.read_exact_at(&mut buffer[range.clone()], offset + range.start as u64)
        });
        add_path(result, "read", &self.path)
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        let result = self.transfer_bytes(buffer.len(), |range| {
            self.file.write_all_at(&buffer[range.clone()], offset + range.start as u64)
        });
        add_path(result, "write", &self.path)
    }

    fn sync_data(&self) -> io::Result<()> {
        add_path(self.file.sync_data(), "sync", &self.path)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(add_path(self.file.metadata(), "stat", &self.path)?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        add_path(self.file.set_len(length), "resize", &self.path)
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let result = match add_path(self.file.metadata(), "stat", &self.path)?.nlink() {
            // The other name may belong to a copy of the directory that still needs the range.
            link_count @ 2.. => Err(io::Error::other(format!("it has link_count={link_count}"))),
            _ => rustix::fs::fallocate(&self.file, flags, range.start, range.end - range.start)
                .map_err(Into::into),
        };
        add_path(result, "punch a hole in", &self.path)
    }
}
