//! Maps the [`CommitTable`] that a branch shares with its instance.
//!
//! Invariant: the instance can change every value, but cannot make an access fail.

use std::{io, ops::Deref, os::fd::OwnedFd, ptr};

pub(crate) use pagefork_instance_memory::commit_table::{CommitSlot, CommitTable};
use rustix::{
    fs::{self, MemfdFlags, SealFlags},
    mm::{self, MapFlags, ProtFlags},
};

pub(crate) struct CommitMemory(*mut CommitTable);

// SAFETY: the table consists of atomic integers.
unsafe impl Send for CommitMemory {}
// SAFETY: as above.
unsafe impl Sync for CommitMemory {}

impl CommitMemory {
    /// Also returns the file for the instance.
    pub fn create_mapping() -> io::Result<(Self, OwnedFd)> {
        let file = fs::memfd_create("commits", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        let (size_bytes, protection) =
            (size_of::<CommitTable>(), ProtFlags::READ | ProtFlags::WRITE);
        fs::ftruncate(&file, size_bytes as u64)?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        // SAFETY: the kernel selects an unused address.
        let address = unsafe {
            mm::mmap(ptr::null_mut(), size_bytes, protection, MapFlags::SHARED, &file, 0)
        }?;
        Ok((Self(address.cast()), file))
    }
}

impl Deref for CommitMemory {
    type Target = CommitTable;

    fn deref(&self) -> &CommitTable {
        // SAFETY: the mapping lasts as long as `self`, its file cannot shrink, and any content is valid.
        unsafe { &*self.0 }
    }
}

impl Drop for CommitMemory {
    fn drop(&mut self) {
        // SAFETY: no reference to the table outlives `self`.
        let _ = unsafe { mm::munmap(self.0.cast(), size_of::<CommitTable>()) };
    }
}
