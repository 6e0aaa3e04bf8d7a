//! The unnamed file that holds the dirty pages beyond the memory budget.
//!
//! Invariant: only [`SpillBatch::write_pages`] waits for a write of the disk, and it needs no lock of a file system.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, OnceLock},
    thread,
};

use bytes::Bytes;
use pagefork_types::{PageNumber, check_free_space};

use crate::format::{PAGE_BYTES, PAGE_SIZE};

pub(crate) struct SpillFile {
    directory: PathBuf,
    /// The first batch creates it.
    file: OnceLock<File>,
}

/// Pages on their way to the disk, each with its slot. A file system has at most one batch at a time.
pub struct SpillBatch {
    pub(crate) file: Arc<SpillFile>,
    pub(crate) pages: Vec<(PageNumber, Bytes, u32)>,
    pub(crate) is_written: bool,
}

impl SpillFile {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, file: OnceLock::new() }
    }

    pub fn read_page(&self, slot: u32) -> io::Result<Bytes> {
        let (file, mut page) = (self.file.get().expect("the slot was written"), vec![0; PAGE_SIZE]);
        file.read_exact_at(&mut page, u64::from(slot) * PAGE_BYTES)?;
        Ok(page.into())
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        // Closing it frees its blocks, which waits for the disk. Without a new thread, this one closes it.
        if let Some(file) = self.file.take() {
            let _ = thread::Builder::new().spawn(|| drop(file));
        }
    }
}

impl SpillBatch {
    /// Blocks. Returns false if the disk has no space or fails.
    pub fn write_pages(&mut self) -> bool {
        self.is_written = self.try_write_pages().is_ok();
        self.is_written
    }

    fn try_write_pages(&self) -> io::Result<()> {
        let SpillFile { directory, file } = &*self.file;
        if file.get().is_none() {
            let _ = file.set(tempfile::tempfile_in(directory)?);
        }
        let file = file.get().expect("the file was created");
        let get_offset = |slot| u64::from(slot) * PAGE_BYTES;
        let size_bytes = file.metadata()?.len();
        if self.pages.iter().any(|&(_, _, slot)| get_offset(slot) >= size_bytes) {
            let volume = rustix::fs::fstatvfs(file)?;
            let [available_bytes, volume_bytes] =
                [volume.f_bavail, volume.f_blocks].map(|count| count * volume.f_frsize);
            check_free_space(available_bytes, volume_bytes, size_bytes)?;
        }
        self.pages.iter().try_for_each(|(_, page, slot)| file.write_all_at(page, get_offset(*slot)))
    }
}
