//! The files that an instance's processes have open. Each holds a reference, so that a removed file stays readable.
//!
//! A process closes its files when it exits. One that is killed ends its instance, and the branch's next
//! attachment frees the files that were removed while they were open.

use std::collections::BTreeMap;

use pagefork_instance_memory::{
    Errno, FileId, MAX_HANDLE_COUNT, MAX_PROCESS_COUNT, OpenFlags, Request,
};
use pagefork_pagefs::InodeId;
use pagefork_types::Lsn;

const MAX_FILE_COUNT: usize = MAX_PROCESS_COUNT * MAX_HANDLE_COUNT;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StoredFile {
    pub id: InodeId,
    pub flags: OpenFlags,
    /// That of the path by which it was opened.
    pub file_id: Option<FileId>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OpenFile {
    Stored(StoredFile),
    /// Its content is this number in decimal.
    Lsn(Lsn),
}

/// By process ID and handle.
#[derive(Default)]
pub struct OpenFiles(BTreeMap<(u32, u8), OpenFile>);

impl OpenFiles {
    pub fn check_capacity(&self) -> Result<(), Errno> {
        if self.0.len() < MAX_FILE_COUNT { Ok(()) } else { Err(Errno::NFILE) }
    }

    /// Returns the file that an earlier process with the same ID has left open as this handle.
    pub fn insert_file(&mut self, request: &Request, file: OpenFile) -> Option<OpenFile> {
        self.0.insert((request.process_id, request.handle), file)
    }

    pub fn get_file(&self, request: &Request) -> Result<OpenFile, Errno> {
        self.0.get(&(request.process_id, request.handle)).copied().ok_or(Errno::BADF)
    }

    pub fn remove_file(&mut self, request: &Request) -> Result<OpenFile, Errno> {
        self.0.remove(&(request.process_id, request.handle)).ok_or(Errno::BADF)
    }

    pub fn remove_process(&mut self, process_id: u32) -> Vec<OpenFile> {
        let entries = self.0.extract_if((process_id, 0)..=(process_id, u8::MAX), |_, _| true);
        entries.map(|(_, file)| file).collect()
    }
}

#[cfg(test)]
mod tests {
    use pagefork_instance_memory::Operation;

    use super::*;

    #[test]
    fn keep_the_handles_of_each_process_apart() {
        let create_request =
            |process_id, handle| Request { process_id, ..Request::new(Operation::Read, handle, 0) };
        let mut files = OpenFiles::default();
        for process_id in 0..MAX_PROCESS_COUNT as u32 {
            assert_eq!(files.check_capacity(), Ok(()));
            for handle in 0..=u8::MAX {
                let file = OpenFile::Lsn(Lsn(process_id.into()));
                assert_eq!(files.insert_file(&create_request(process_id, handle), file), None);
            }
        }
        assert_eq!(files.check_capacity(), Err(Errno::NFILE));
        assert_eq!(files.remove_process(7), [OpenFile::Lsn(Lsn(7)); MAX_HANDLE_COUNT]);
        assert_eq!(files.get_file(&create_request(7, 0)), Err(Errno::BADF));
        assert_eq!(files.get_file(&create_request(8, 0)), Ok(OpenFile::Lsn(Lsn(8))));
        assert_eq!(files.check_capacity(), Ok(()));
    }
}
