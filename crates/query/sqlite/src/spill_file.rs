//! The memory and disk space for what a transaction writes outside SQLite's heap.
//!
//! Spill files leave part of their volume free, so that an endless statement fails before it stops
//! other nodes on the same disk. Those of one tenant leave as much free as they hold, so that it fails
//! before it stops other tenants.

use std::{fs::File, io, os::unix::fs::FileExt, path::PathBuf, sync::Arc};

use pagefork_types::{TenantId, check_free_space};

use crate::{
    Limit, Limiter, Permit, SqlResult, memory::MemoryBudget, scan_admission::ScanAdmission,
};

/// A file is charged, and the free space is checked, in steps of this size.
const CHARGE_STEP_BYTES: u64 = 4 << 20;
/// Bounds the file descriptors.
const FILE_LIMIT: Limit = Limit { unit: "temporary files", per_tenant: 1024, per_node: 8192 };
/// Only counts. The volume's free space is the limit.
const DISK_LIMIT: Limit =
    Limit { unit: "bytes of temporary files", per_tenant: usize::MAX, per_node: usize::MAX };

pub(crate) struct ScratchSpace {
    directory: PathBuf,
    pub memory_budget: MemoryBudget,
    pub scan_admission: ScanAdmission,
    file_limiter: Arc<Limiter>,
    disk_limiter: Arc<Limiter>,
}

impl ScratchSpace {
    pub fn new(directory: PathBuf, memory_budget: MemoryBudget) -> Arc<Self> {
        let [file_limiter, disk_limiter] = [FILE_LIMIT, DISK_LIMIT].map(Limiter::new);
        Arc::new(Self {
            directory,
            memory_budget,
            scan_admission: ScanAdmission::default(),
            file_limiter,
            disk_limiter,
        })
    }

    // Never inlined: `tempfile` uses thread-local storage.
    #[inline(never)]
    pub fn create_file(&self, tenant_id: TenantId) -> SqlResult<SpillFile> {
        Ok(SpillFile {
            _file_permit: self.file_limiter.acquire_permit(tenant_id, 1)?,
            disk_permit: self.disk_limiter.create_empty_permit(tenant_id),
            file: Arc::new(tempfile::tempfile_in(&self.directory)?),
        })
    }
}

/// An unlinked file.
pub struct SpillFile {
    file: Arc<File>,
    disk_permit: Permit,
    _file_permit: Permit,
}

impl SpillFile {
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    /// Returns [`Self::read_exact_at`] for another thread.
    pub fn create_reader(&self) -> impl Fn(&mut [u8], u64) -> io::Result<()> + Send + use<> {
        let file = self.file.clone();
        move |buffer, offset| file.read_exact_at(buffer, offset)
    }

    /// Precedes the writes after which the file occupies `size_bytes` on disk.
    pub fn reserve_space(&mut self, size_bytes: u64) -> SqlResult<()> {
        if size_bytes > self.disk_permit.get_amount() as u64 {
            let volume = rustix::fs::fstatvfs(&self.file).map_err(io::Error::from)?;
            check_free_space(
                volume.f_bavail * volume.f_frsize,
                volume.f_blocks * volume.f_frsize,
                self.disk_permit.get_tenant_usage() as u64,
            )?;
            self.disk_permit.grow_to(size_bytes.next_multiple_of(CHARGE_STEP_BYTES) as usize)?;
        }
        Ok(())
    }

    pub fn write_all_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }
}
