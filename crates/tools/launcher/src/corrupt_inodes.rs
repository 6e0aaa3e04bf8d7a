//! Lets a node start although the file system reports the inode of one of its files as corrupt.
//!
//! Such a file can be neither removed nor replaced, so the other files move to a new directory. An empty
//! file takes its name there, which the node treats like any other corrupt file.

use std::{
    ffi::OsString,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use pagefork_platform::{FileSystem, IoMode, OsFileSystem};
use rustix::io::Errno;

/// The subdirectories of log nodes, controllers and storage nodes.
const DIRECTORY_NAMES: [&str; 3] = ["raft", "replication", "layers"];

/// The caller must hold the lock of `data_directory`. A later call completes an interrupted one.
pub fn replace_corrupt_inodes(data_directory: &Path) -> Result<()> {
    // `EIO` can be transient, so it is no evidence of corruption.
    let is_corrupt = |path: &Path| {
        let errno = fs::symlink_metadata(path).err().and_then(|it| Errno::from_io_error(&it));
        matches!(errno, Some(Errno::UCLEAN | Errno::BADMSG))
    };
    DIRECTORY_NAMES.iter().map(|name| data_directory.join(name)).try_for_each(|directory| {
        rebuild_directory(&directory, is_corrupt)
            .with_context(|| format!("cannot check the inodes in {}", directory.display()))
    })
}

fn list_paths(directory: &Path) -> io::Result<Vec<(PathBuf, OsString)>> {
    fs::read_dir(directory)?.map(|entry| entry.map(|it| (it.path(), it.file_name()))).collect()
}

fn rebuild_directory(directory: &Path, is_corrupt: impl Fn(&Path) -> bool) -> io::Result<()> {
    let source = directory.with_extension("rebuilding");
    let parent = directory.parent().expect("the directory is below a data directory");
    if !source.try_exists()? {
        // A storage node repairs an unreadable layer file under another name.
        let blocks_start =
            |path: &Path| path.extension().is_none_or(|it| it != "layers") && is_corrupt(path);
        if !directory.try_exists()? || !list_paths(directory)?.iter().any(|it| blocks_start(&it.0))
        {
            return Ok(());
        }
        fs::rename(directory, &source)?;
        OsFileSystem.sync_directory(parent)?;
    }
    OsFileSystem.create_directory(directory)?;
    let (corrupt_files, intact_files): (Vec<_>, Vec<_>) =
        list_paths(&source)?.into_iter().partition(|(path, _)| is_corrupt(path));
    for (path, name) in intact_files {
        fs::rename(path, directory.join(name))?;
    }
    let create_empty_file =
        |path: PathBuf| OsFileSystem.create_file(&path, IoMode::Buffered)?.sync_data();
    for (path, name) in corrupt_files {
        tracing::error!(path = %path.display(), "an inode is corrupt; check the file system");
        // An empty last segment alone would look like a shorter WAL instead of a corrupt one.
        if name.to_string_lossy().starts_with("wal-") {
            create_empty_file(directory.join("disk"))?;
        }
        create_empty_file(directory.join(name))?;
    }
    OsFileSystem.sync_directory(directory)?;
    OsFileSystem.sync_directory(&source)?;
    fs::rename(
        &source,
        directory.with_extension(format!("corrupt-{:08x}", rand::random::<u32>())),
    )?;
    OsFileSystem.sync_directory(parent)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_only_the_corrupt_files_also_after_an_interruption() {
        const NAMES: [&str; 3] = ["disk", "group-1", "wal-1"];
        for (corrupt_name, expected_lengths) in
            [("none", [1, 1, 1]), ("group-1", [1, 0, 1]), ("wal-1", [0, 1, 0])]
        {
            for initial_name in ["raft", "raft.rebuilding"] {
                let root = tempfile::tempdir().unwrap();
                let (initial_directory, directory) =
                    (root.path().join(initial_name), root.path().join("raft"));
                fs::create_dir(&initial_directory).unwrap();
                NAMES.iter().for_each(|name| fs::write(initial_directory.join(name), "x").unwrap());
                rebuild_directory(&directory, |path| path.ends_with(corrupt_name)).unwrap();
                let lengths = NAMES.map(|name| fs::read(directory.join(name)).unwrap().len());
                assert_eq!(lengths, expected_lengths);
                assert!(!root.path().join("raft.rebuilding").exists());
            }
        }
    }
}
