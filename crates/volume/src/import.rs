//! Copies a local directory tree into a file system, without the kernel.

use std::{
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use pagefork_pagefs::InodeId;
use pagefork_types::{Result, ensure};
use tokio::{fs, io::AsyncReadExt};

use crate::branch::{Branch, convert_file_error};

const BUFFER_BYTES: usize = 256 << 10;

impl Branch {
    pub async fn import_directory(&self, source: PathBuf) -> Result<()> {
        let mut directories = vec![(source, InodeId::ROOT)];
        let mut buffer = vec![0; BUFFER_BYTES];
        while let Some((path, parent)) = directories.pop() {
            let mut entries = fs::read_dir(path).await?;
            while let Some(entry) = entries.next_entry().await? {
                let (name, path, kind) =
                    (entry.file_name(), entry.path(), entry.file_type().await?);
                ensure!(
                    kind.is_dir() || kind.is_file(),
                    InvalidArgument,
                    "{} is neither a file nor a directory",
                    path.display()
                );
                let create = self.run_transaction(|transaction| {
                    transaction.create_file(parent, name.as_bytes(), kind.is_dir())
                });
                let id = create.await?.map_err(convert_file_error)?.inode_id;
                if kind.is_dir() {
                    directories.push((path, id));
                } else {
                    self.import_file(&path, id, &mut buffer).await?;
                }
            }
        }
        Ok(())
    }

    async fn import_file(&self, path: &Path, id: InodeId, buffer: &mut [u8]) -> Result<()> {
        let (mut file, mut offset) = (fs::File::open(path).await?, 0);
        while let length @ 1.. = file.read(buffer).await? {
            let data = &buffer[..length];
            let write =
                self.run_transaction(|transaction| transaction.write_file(id, offset, data));
            write.await?.map_err(convert_file_error)?;
            offset += length as u64;
        }
        Ok(())
    }
}
