//! A data directory as `initdb` leaves it, and its copy into an empty branch.

use std::{
    fs, io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use pagefork_pagefs::{BaseImage, FileError, FileResult, InodeId, PAGE_SIZE, Transaction};
use pagefork_types::Result;

use crate::branch::{BASE_IMAGES, Branch, convert_file_error};

/// It has timestamps, and a server starts without it.
const STATISTICS_PATH: &str = "pg_stat/pgstat.stat";
const CONTROL_PATH: &str = "global/pg_control";
const WAL_DIRECTORY: &str = "pg_wal";

pub struct Template {
    /// The files that are the same after each `initdb` of one installation.
    image: Arc<BaseImage>,
    /// The others. A directory precedes its entries.
    own_entries: Vec<TemplateEntry>,
}

struct TemplateEntry {
    /// Relative to the data directory.
    path: PathBuf,
    is_directory: bool,
    size: u64,
    /// Omits the pages of zeros at the end of the file.
    content: Box<[u8]>,
}

impl TemplateEntry {
    fn is_in_image(&self) -> bool {
        self.path != Path::new(CONTROL_PATH) && !self.get_parent().starts_with(WAL_DIRECTORY)
    }

    fn get_parent(&self) -> &Path {
        self.path.parent().expect("an entry is inside the data directory")
    }

    fn create_file(&self, files: &mut Transaction<'_>) -> FileResult<()> {
        let parent = self.get_parent().iter().try_fold(InodeId::ROOT, |parent, name| {
            FileResult::Ok(
                files.find_file(parent, name.as_bytes())?.ok_or(FileError::NotFound)?.inode_id,
            )
        })?;
        let name = self.path.file_name().expect("an entry has a name").as_bytes();
        let id = files.create_file(parent, name, self.is_directory)?.inode_id;
        if !self.is_directory {
            files.set_file_size(id, self.size)?;
            files.write_file(id, 0, &self.content)?;
        }
        Ok(())
    }
}

/// A directory precedes its entries, and the order depends only on the names.
fn read_entries(directory: &Path) -> io::Result<Vec<TemplateEntry>> {
    let (mut entries, mut unread_directories) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(parent) = unread_directories.pop() {
        let mut files = fs::read_dir(directory.join(&parent))?.collect::<io::Result<Vec<_>>>()?;
        files.sort_by_key(fs::DirEntry::file_name);
        for file in files {
            let (path, is_directory) = (parent.join(file.file_name()), file.file_type()?.is_dir());
            let mut content = Vec::new();
            if is_directory {
                unread_directories.push(path.clone());
            } else {
                content = fs::read(file.path())?;
            }
            let size = content.len() as u64;
            let end = content.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1);
            content.truncate(end.next_multiple_of(PAGE_SIZE));
            entries.push(TemplateEntry { path, is_directory, size, content: content.into() });
        }
    }
    Ok(entries)
}

impl Template {
    /// Blocks. No untrusted program may have written to `directory`.
    pub fn read_directory(directory: &Path) -> Result<Self> {
        let (image_entries, own_entries): (Vec<_>, Vec<_>) = (read_entries(directory)?.into_iter())
            .filter(|entry| entry.path != Path::new(STATISTICS_PATH))
            .partition(TemplateEntry::is_in_image);
        let image = BaseImage::create(|files| {
            image_entries.iter().try_for_each(|it| it.create_file(files))
        });
        Ok(Self { image: BASE_IMAGES.add_image(image.map_err(convert_file_error)?), own_entries })
    }
}

impl Branch {
    pub async fn copy_template(&self, template: &Template, system_identifier: u64) -> Result<()> {
        self.check_space_for_template().await?;
        let result = self.state.lock().file_system.install_base_image(template.image.clone());
        result.map_err(convert_file_error)?;
        for entry in &template.own_entries {
            let result = self.run_transaction(|files| entry.create_file(files)).await?;
            result.map_err(convert_file_error)?;
        }
        let result = self.run_transaction(|files| files.reset_identity(system_identifier)).await?;
        result.map_err(convert_file_error)?;
        self.spill_pages().await;
        Ok(())
    }
}
