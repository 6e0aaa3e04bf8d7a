//! Removes the partial objects that a killed command leaves in a directory.
//!
//! `LocalFileSystem` writes an object as `NAME#NUMBER` and renames it. It neither lists nor deletes such files.

use std::{fs, io, path::Path};

use crate::format::{ROOT_DIRECTORY, TENANT_DIRECTORY, parse_object_id};

/// Returns the freed bytes. Blocks. The caller must hold the lock that excludes `create`.
pub fn remove_staged_files(location: &Path) -> io::Result<u64> {
    let is_root = |name: &str| {
        name.split_once('-').is_some_and(|(number, suffix)| {
            number.parse::<u64>().is_ok() && u32::from_str_radix(suffix, 16).is_ok()
        })
    };
    let mut freed_bytes = remove_from_directory(&location.join(ROOT_DIRECTORY), is_root)?;
    for entry in list_entries(&location.join(TENANT_DIRECTORY))? {
        let prefix = format!("{TENANT_DIRECTORY}/{}", entry.file_name().display());
        let is_object = |name: &str| parse_object_id(&format!("{prefix}/{name}").into()).is_some();
        freed_bytes += remove_from_directory(&entry.path(), is_object)?;
    }
    Ok(freed_bytes)
}

fn remove_from_directory(directory: &Path, is_object: impl Fn(&str) -> bool) -> io::Result<u64> {
    let mut freed_bytes = 0;
    for entry in list_entries(directory)? {
        if let Some((name, number)) = entry.file_name().to_string_lossy().split_once('#')
            && number.parse::<u64>().is_ok()
            && is_object(name)
        {
            freed_bytes += entry.metadata()?.len();
            fs::remove_file(entry.path())?;
        }
    }
    Ok(freed_bytes)
}

fn list_entries(directory: &Path) -> io::Result<Vec<fs::DirEntry>> {
    if directory.is_dir() { fs::read_dir(directory)?.collect() } else { Ok(Vec::new()) }
}
