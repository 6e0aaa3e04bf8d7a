use std::{
    fs::{self, File, Metadata, TryLockError},
    io::Write,
    os::unix::fs::{MetadataExt, fchown},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use pagefork_platform::{FileSystem, OsFileSystem};

/// A killed process holds its lock until the kernel has released its memory and finished its I/O.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Excludes other processes from a directory until it is dropped or the process ends.
pub struct DirectoryLock {
    _directory: File,
}

impl DirectoryLock {
    /// Creates `directory` if it is missing.
    pub async fn lock_directory(directory: &Path) -> Result<Self> {
        OsFileSystem.create_directory(directory)?;
        let describe_failure = || format!("cannot lock data directory {}", directory.display());
        let file = File::open(directory).with_context(describe_failure)?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Self { _directory: file }),
                Err(TryLockError::Error(error)) => {
                    return Err(error).with_context(describe_failure);
                }
                Err(TryLockError::WouldBlock) if Instant::now() >= deadline => {
                    bail!("data directory {} is in use by another process", directory.display())
                }
                Err(TryLockError::WouldBlock) => tokio::time::sleep(LOCK_RETRY_DELAY).await,
            }
        }
    }
}

/// Replaces `path` atomically and durably with one line of `text`, with mode 0600.
pub(crate) fn write_private_file(path: &Path, text: &str) -> Result<()> {
    replace_file(path, text, None)
}

/// Like [`write_private_file`], but takes the owner, the group and the mode from `metadata`, if any.
pub(crate) fn replace_file(path: &Path, text: &str, metadata: Option<&Metadata>) -> Result<()> {
    let directory = path.parent().expect("a file path has a parent");
    let write = || {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        if let Some(metadata) = metadata {
            fchown(&file, Some(metadata.uid()), Some(metadata.gid()))?;
            file.as_file().set_permissions(metadata.permissions())?;
        }
        writeln!(file, "{text}")?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        anyhow::Ok(OsFileSystem.sync_directory(directory)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn read_text_file(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
