//! Identifies a file of a relation that is not temporary.

use std::{
    ffi::{CStr, CString},
    hash::{DefaultHasher, Hash, Hasher},
};

use super::layout::{BlockKey, FORK_COUNT, FORK_SUFFIXES};

#[derive(Clone, Copy, PartialEq, Hash)]
pub struct FileKey {
    /// 0 for a shared catalog.
    database_id: u32,
    file_number: u32,
    fork_number: u32,
    segment_number: u32,
}

impl FileKey {
    /// The server opens, truncates and removes these files only by their relative paths.
    pub fn parse_path(path: &CStr) -> Option<Self> {
        let path = path.to_str().ok()?;
        let (database_id, name) = match path.strip_prefix("global/") {
            Some(name) => ("0", name),
            None => path.strip_prefix("base/")?.split_once('/')?,
        };
        let (name, segment_number) = name.split_once('.').unwrap_or((name, "0"));
        let (file_number, suffix) = name.split_at(name.find('_').unwrap_or(name.len()));
        Some(Self {
            database_id: database_id.parse().ok()?,
            file_number: file_number.parse().ok()?,
            fork_number: FORK_SUFFIXES.iter().position(|&it| it == suffix)? as u32,
            segment_number: segment_number.parse().ok()?,
        })
    }

    pub fn format_path(self) -> CString {
        let mut path = match self.database_id {
            0 => format!("global/{}", self.file_number),
            database_id => format!("base/{database_id}/{}", self.file_number),
        };
        path += FORK_SUFFIXES[self.fork_number as usize];
        if self.segment_number > 0 {
            path += &format!(".{}", self.segment_number);
        }
        CString::new(path).expect("the path has no zero byte")
    }

    /// Never returns 0.
    pub fn compute_hash(self) -> u64 {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        hasher.finish() | 1
    }

    pub fn get_block_key(self, block_number: u32) -> BlockKey {
        let part_number = self.segment_number * FORK_COUNT + self.fork_number;
        [self.database_id, self.file_number, part_number, block_number]
    }
}
