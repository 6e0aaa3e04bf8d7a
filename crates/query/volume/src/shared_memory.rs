//! Maps the [`InstanceMemory`] that a branch shares with its instance.
//!
//! Invariant: the instance can change every value, but cannot make an access fail.

use std::{io, ops::Deref, os::fd::OwnedFd, ptr};

use pagefork_instance_memory::InstanceMemory;
use rustix::{
    fs::{self, MemfdFlags, SealFlags},
    mm::{self, MapFlags, ProtFlags},
};

pub struct SharedMemory(*mut InstanceMemory);

// SAFETY: the memory consists of atomic integers.
unsafe impl Send for SharedMemory {}
// SAFETY: as above.
unsafe impl Sync for SharedMemory {}

impl SharedMemory {
    /// Also returns the file for the instance.
    pub(crate) fn create_mapping() -> io::Result<(Self, OwnedFd)> {
        let file = fs::memfd_create("instance", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, size_of::<InstanceMemory>() as u64)?;
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Self::map_file(&file)?, file))
    }

    /// Fails unless `file` has the size of the memory, and cannot shrink.
    pub fn map_file(file: &OwnedFd) -> io::Result<Self> {
        let (size_bytes, protection) =
            (size_of::<InstanceMemory>(), ProtFlags::READ | ProtFlags::WRITE);
        if !fs::fcntl_get_seals(file)?.contains(SealFlags::SHRINK)
            || fs::fstat(file)?.st_size != size_bytes as i64
        {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        // SAFETY: the kernel selects an unused address.
        let address = unsafe {
            mm::mmap(ptr::null_mut(), size_bytes, protection, MapFlags::SHARED, file, 0)
        }?;
        Ok(Self(address.cast()))
    }
}

impl Deref for SharedMemory {
    type Target = InstanceMemory;

    fn deref(&self) -> &InstanceMemory {
        // SAFETY: the mapping lasts as long as `self`, its file cannot shrink, and any content is valid.
        unsafe { &*self.0 }
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // SAFETY: no reference to the memory outlives `self`.
        let _ = unsafe { mm::munmap(self.0.cast(), size_of::<InstanceMemory>()) };
    }
}
