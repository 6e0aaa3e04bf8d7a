//! Finds the source files of the workspace's crates.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::Result;
use cargo_metadata::Package;
use walkdir::WalkDir;

pub fn get_directory(package: &Package) -> &Path {
    package.manifest_path.parent().expect("it is a file").as_std_path()
}

pub fn get_group(crate_directory: &Path) -> Option<&str> {
    crate_directory.parent()?.file_name()?.to_str()
}

/// Returns the relative path and the text of each Rust file that is not a test module.
pub fn read_sources(source_directory: &Path) -> Result<Vec<(PathBuf, String)>> {
    let mut sources = Vec::new();
    for entry in WalkDir::new(source_directory).sort_by_file_name() {
        let path = entry?.into_path();
        let relative_path = path.strip_prefix(source_directory)?;
        let is_test = relative_path.to_string_lossy().contains("tests");
        if !is_test && path.extension().is_some_and(|extension| extension == "rs") {
            sources.push((relative_path.to_owned(), fs::read_to_string(&path)?));
        }
    }
    Ok(sources)
}
