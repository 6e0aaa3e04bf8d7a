use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
    sync::Arc,
};

use crate::{
    AsyncReader, File, FileSystem, IoMode,
    gradual_removal::register_handle,
    os_async_reader::OsAsyncReader,
    os_file::{OsFile, add_path},
};

/// An attempt fails only if the file is replaced at the same time.
const MAX_OPEN_ATTEMPTS: usize = 100;

/// The operating system's file system. Errors name the path, and have the kind `InvalidData` if the
/// stored data is unreadable. New files and directories are private to the user.
pub struct OsFileSystem;

fn open_os_file(path: &Path, mode: IoMode, create: bool) -> io::Result<Arc<dyn File>> {
    let mut options = fs::OpenOptions::new();
    options.read(true).write(true).create(create).truncate(create).mode(0o600);
    if mode == IoMode::Direct {
        options.custom_flags(rustix::fs::OFlags::DIRECT.bits() as i32);
    }
    for _ in 0..MAX_OPEN_ATTEMPTS {
        let file = add_path(options.open(path), "open", path)?;
        if add_path(register_handle(&file), "lock", path)? {
            return Ok(Arc::new(OsFile { file, path: path.to_owned(), mode }));
        }
    }
    add_path(Err(io::Error::other("the opened file has a link count of 0")), "open", path)
}

impl FileSystem for OsFileSystem {
    fn create_file(&self, path: &Path, mode: IoMode) -> io::Result<Arc<dyn File>> {
        open_os_file(path, mode, true)
    }

    fn open_file(&self, path: &Path, mode: IoMode) -> io::Result<Arc<dyn File>> {
        open_os_file(path, mode, false)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        add_path(fs::rename(source, destination), "rename", source)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        // Dropping the last handle frees the file gradually.
        let _file = self.open_file(path, IoMode::Buffered);
        add_path(fs::remove_file(path), "remove", path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
        let result = fs::DirBuilder::new().recursive(true).mode(0o700).create(&path);
        add_path(result, "create directory", &path)?;
        path.ancestors()
            .skip(1)
            .take(missing_count)
            .try_for_each(|parent| self.sync_directory(parent))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = add_path(fs::read_dir(path), "list", path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        add_path(fs::File::open(path).and_then(|directory| directory.sync_all()), "sync", path)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        let statistics = add_path(rustix::fs::statvfs(path).map_err(Into::into), "stat", path)?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }

    fn create_async_reader(&self, queue_depth: usize) -> io::Result<Box<dyn AsyncReader>> {
        Ok(Box::new(OsAsyncReader::new(queue_depth)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distinguish_damaged_data_from_a_lack_of_resources() {
        let is_invalid_data = |errno| {
            let result = Err::<(), _>(io::Error::from_raw_os_error(errno));
            add_path(result, "read", "file".as_ref()).unwrap_err().kind()
                == io::ErrorKind::InvalidData
        };
        assert_eq!([libc::EIO, libc::EBADMSG].map(is_invalid_data), [true; 2]);
        assert_eq!([libc::EAGAIN, libc::ENOMEM, libc::EMFILE].map(is_invalid_data), [false; 3]);
    }
}
