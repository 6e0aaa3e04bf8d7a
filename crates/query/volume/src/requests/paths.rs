//! Resolves paths within the data directory. The file system has no links, and no name leads to a parent.

use pagefork_instance_memory::{Errno, FileId};
use pagefork_pagefs::{FileError, FileResult, InodeId, Metadata, Transaction};

/// Its names. The data directory itself has none.
#[derive(Debug, PartialEq)]
pub struct VolumePath<'a>(Vec<&'a [u8]>);

impl<'a> VolumePath<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Errno> {
        let names = bytes.split(|&byte| byte == b'/').filter(|name| !matches!(*name, b"" | b"."));
        let path = Self(names.collect());
        if path.0.contains(&&b".."[..]) || bytes.contains(&0) {
            Err(Errno::NOENT)
        } else {
            Ok(path)
        }
    }

    pub fn is_root_file(&self, name: &str) -> bool {
        self.0 == [name.as_bytes()]
    }

    pub fn get_file_id(&self) -> Option<FileId> {
        FileId::from_names(self.0.iter().copied())
    }

    /// Returns whether a file that has a [`FileId`] can be below it.
    pub fn can_contain_file_ids(&self) -> bool {
        matches!(self.0[..], [b"global" | b"base"] | [b"base", _])
    }

    pub fn is_ancestor_of(&self, other: &Self) -> bool {
        self.0.len() < other.0.len() && other.0.starts_with(&self.0)
    }

    /// Returns the directory that has the last name, and that name.
    pub fn find_parent(&self, files: &Transaction<'_>) -> FileResult<(InodeId, &'a [u8])> {
        let (name, directory_names) = self.0.split_last().ok_or(FileError::NotPermitted)?;
        let mut parent = InodeId::ROOT;
        for directory_name in directory_names {
            parent = files.find_file(parent, directory_name)?.ok_or(FileError::NotFound)?.inode_id;
        }
        Ok((parent, name))
    }

    /// Returns `None` if only the last name is missing.
    pub fn find_file(&self, files: &Transaction<'_>) -> FileResult<Option<Metadata>> {
        if self.0.is_empty() {
            return files.get_metadata(InodeId::ROOT).map(Some);
        }
        let (parent, name) = self.find_parent(files)?;
        files.find_file(parent, name)
    }

    /// Returns `None` if any name of `path` is missing.
    pub fn find_optional_file(
        files: &Transaction<'_>,
        path: &'a str,
    ) -> FileResult<Option<Metadata>> {
        match Self(path.split('/').map(str::as_bytes).collect()).find_file(files) {
            Err(FileError::NotFound) => Ok(None),
            result => result,
        }
    }

    pub fn get_metadata(&self, files: &Transaction<'_>) -> FileResult<Metadata> {
        self.find_file(files)?.ok_or(FileError::NotFound)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn normalize_paths_and_refuse_parents() {
        let parse = |text: &'static str| VolumePath::parse(text.as_bytes());
        assert_eq!(parse("./base//5/./"), parse("base/5"));
        for text in ["..", "base/../global", "base/a\0b"] {
            assert_eq!(parse(text), Err(Errno::NOENT), "{text:?}");
        }
        for (path, other_path, is_ancestor) in
            [("", "a", true), ("a/.", "./a/b", true), ("a", "a", false), ("a", "ab/c", false)]
        {
            assert_eq!(
                parse(path).unwrap().is_ancestor_of(&parse(other_path).unwrap()),
                is_ancestor
            );
        }
    }
}
