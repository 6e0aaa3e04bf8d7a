//! A data directory as `initdb` leaves it, and its copy into an empty branch.

use std::{
    fs, io,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
};

use pagefork_pagefs::{InodeId, PAGE_SIZE};
use pagefork_types::Result;
use tokio::task::yield_now;

use crate::branch::{Branch, convert_file_error};

/// The copy lets the thread's other tasks run after this many files.
const FILES_PER_POLL: usize = 16;

/// A directory precedes its entries.
pub struct Template(Vec<TemplateEntry>);

struct TemplateEntry {
    /// `None` for an entry of the data directory itself.
    parent_index: Option<usize>,
    name: Vec<u8>,
    is_directory: bool,
    size: u64,
    /// Omits the pages of zeros at the end of the file.
    content: Box<[u8]>,
}

impl Template {
    /// Blocks. No untrusted program may have written to `directory`.
    pub fn read_directory(directory: &Path) -> io::Result<Self> {
        let mut entries = Vec::new();
        let mut unread_directories = vec![(None, PathBuf::from(directory))];
        while let Some((parent_index, path)) = unread_directories.pop() {
            let mut files = fs::read_dir(path)?.collect::<io::Result<Vec<_>>>()?;
            files.sort_by_key(fs::DirEntry::file_name);
            for file in files {
                let (is_directory, mut content) = (file.file_type()?.is_dir(), Vec::new());
                if is_directory {
                    unread_directories.push((Some(entries.len()), file.path()));
                } else {
                    content = fs::read(file.path())?;
                }
                let size = content.len() as u64;
                let end = content.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
                content.truncate(end.next_multiple_of(PAGE_SIZE));
                let (name, content) = (file.file_name().into_vec(), content.into());
                entries.push(TemplateEntry { parent_index, name, is_directory, size, content });
            }
        }
        Ok(Self(entries))
    }
}

impl Branch {
    pub async fn copy_template(&self, template: &Template, system_identifier: u64) -> Result<()> {
        self.check_space_for_template().await?;
        let mut inode_ids = Vec::with_capacity(template.0.len());
        for entry in &template.0 {
            let parent = entry.parent_index.map_or(InodeId::ROOT, |index| inode_ids[index]);
            let create = self.run_transaction(|files| {
                let id = files.create_file(parent, &entry.name, entry.is_directory)?.inode_id;
                if !entry.is_directory {
                    files.set_file_size(id, entry.size)?;
                    files.write_file(id, 0, &entry.content)?;
                }
                Ok(id)
            });
            inode_ids.push(create.await?.map_err(convert_file_error)?);
            self.spill_pages().await;
            if inode_ids.len().is_multiple_of(FILES_PER_POLL) {
                yield_now().await;
            }
        }
        let result = self.run_transaction(|files| files.reset_identity(system_identifier)).await?;
        result.map_err(convert_file_error)
    }
}
