//! An unlinked file that leaves part of its volume free, so that an endless statement fails before
//! it stops other transactions, or other nodes on the same disk.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

const MAX_RESERVED_BYTES: u64 = 1 << 30;
const RESERVED_VOLUME_DIVISOR: u64 = 16;
/// The free space is checked after this many written bytes.
const CHECK_INTERVAL_BYTES: usize = 4 << 20;

pub(crate) struct SpillFile {
    file: File,
    unchecked_bytes: usize,
}

impl SpillFile {
    // Never inlined: `tempfile` uses thread-local storage.
    #[inline(never)]
    pub fn create(directory: &Path) -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile_in(directory)?, unchecked_bytes: 0 })
    }

    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    pub fn write_all_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.unchecked_bytes += bytes.len();
        if self.unchecked_bytes >= CHECK_INTERVAL_BYTES {
            self.unchecked_bytes = 0;
            let volume = rustix::fs::fstatvfs(&self.file)?;
            check_free_space(volume.f_bavail * volume.f_frsize, volume.f_blocks * volume.f_frsize)?;
        }
        self.file.write_all_at(bytes, offset)
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }
}

fn check_free_space(available_bytes: u64, volume_bytes: u64) -> io::Result<()> {
    let reserved_bytes = MAX_RESERVED_BYTES.min(volume_bytes / RESERVED_VOLUME_DIVISOR);
    if available_bytes >= reserved_bytes {
        return Ok(());
    }
    let message = format!(
        "the query node's disk has {available_bytes} bytes free, and keeps {reserved_bytes} in reserve"
    );
    Err(io::Error::new(io::ErrorKind::StorageFull, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reserve_a_sixteenth_of_the_volume_up_to_one_gibibyte() {
        for (reserved_bytes, volume_bytes) in [(1 << 20, 16 << 20), (1 << 30, 1 << 40)] {
            check_free_space(reserved_bytes, volume_bytes).unwrap();
            let error = check_free_space(reserved_bytes - 1, volume_bytes).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::StorageFull);
        }
    }
}
