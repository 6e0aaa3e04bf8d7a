//! Removes the partial objects that a killed command leaves in a directory.
//!
//! `LocalFileSystem` writes an object as `NAME#NUMBER` and renames it. It neither lists nor deletes such files.

use std::{fs, io, path::Path, time::Duration};

use crate::format::{
    ARCHIVE_DIRECTORY, PointName, ROOT_DIRECTORY, TENANT_DIRECTORY, parse_object_id,
};

/// A follower may still be writing a younger file.
const MIN_AGE_BESIDE_FOLLOWER: Duration = Duration::from_secs(3600);

/// Returns the freed bytes. Blocks. The caller must hold the lock that excludes `create`.
pub fn remove_staged_files(
    location: &Path,
    unused_archive_ids: &[String],
    has_follower: bool,
) -> io::Result<u64> {
    let min_age = if has_follower { MIN_AGE_BESIDE_FOLLOWER } else { Duration::ZERO };
    let is_root = |name: &str| {
        name.split_once('-').is_some_and(|(number, suffix)| {
            number.parse::<u64>().is_ok() && u32::from_str_radix(suffix, 16).is_ok()
        })
    };
    let mut freed_bytes = remove_from_directory(&location.join(ROOT_DIRECTORY), min_age, is_root)?;
    for id in unused_archive_ids {
        let directory = location.join(ARCHIVE_DIRECTORY).join(id);
        freed_bytes += remove_from_directory(&directory, Duration::ZERO, |name| {
            PointName::parse(name).is_some()
        })?;
        // This fails for a directory with other files, which must stay.
        let _ = fs::remove_dir(directory);
    }
    for entry in list_entries(&location.join(TENANT_DIRECTORY))? {
        let prefix = format!("{TENANT_DIRECTORY}/{}", entry.file_name().display());
        freed_bytes += remove_staged_tenant_files(location, &prefix, min_age)?;
    }
    Ok(freed_bytes)
}

/// `prefix` is the tenant's directory within `location`.
pub fn remove_staged_tenant_files(
    location: &Path,
    prefix: &str,
    min_age: Duration,
) -> io::Result<u64> {
    let is_object = |name: &str| parse_object_id(&format!("{prefix}/{name}").into()).is_some();
    remove_from_directory(&location.join(prefix), min_age, is_object)
}

fn remove_from_directory(
    directory: &Path,
    min_age: Duration,
    is_object: impl Fn(&str) -> bool,
) -> io::Result<u64> {
    let mut freed_bytes = 0;
    for entry in list_entries(directory)? {
        if let Some((name, number)) = entry.file_name().to_string_lossy().split_once('#')
            && number.parse::<u64>().is_ok()
            && is_object(name)
            && entry
                .metadata()
                .and_then(|it| it.modified())
                .is_ok_and(|time| time.elapsed().unwrap_or_default() >= min_age)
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
