//! Finds the data that only a clean shutdown keeps. Recovery replaces the main fork of each unlogged
//! relation with a copy of its init fork.

use crate::{DirectoryEntry, FileResult, InodeId, Transaction, postgres::INIT_FORK_SUFFIX};

const DATABASES_DIRECTORY: &[u8] = b"base";

impl Transaction<'_> {
    /// Returns whether recovery would change an unlogged table, index or sequence of a stopped server.
    pub fn has_unlogged_data(&self) -> FileResult<bool> {
        self.has_relation_file(|directory, entry| {
            self.is_init_fork_of_changed_relation(directory, entry)
        })
    }

    /// Includes a relation whose data is only in a running server's buffers.
    pub fn has_unlogged_relation(&self) -> FileResult<bool> {
        self.has_relation_file(|_, entry| Ok(entry.name.ends_with(INIT_FORK_SUFFIX)))
    }

    fn has_relation_file(
        &self,
        is_match: impl Fn(InodeId, &DirectoryEntry) -> FileResult<bool>,
    ) -> FileResult<bool> {
        let Some(databases) = self.find_file(InodeId::ROOT, DATABASES_DIRECTORY)? else {
            return Ok(false);
        };
        for database in self.list_all_entries(databases.inode_id)? {
            for entry in self.list_all_entries(database.inode_id)? {
                if is_match(database.inode_id, &entry)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn is_init_fork_of_changed_relation(
        &self,
        directory: InodeId,
        entry: &DirectoryEntry,
    ) -> FileResult<bool> {
        let Some(name) = entry.name.strip_suffix(INIT_FORK_SUFFIX) else { return Ok(false) };
        let Some(main_fork) = self.find_file(directory, name)? else { return Ok(false) };
        let size = self.get_metadata(entry.inode_id)?.size;
        let read_fork = |inode_id| self.read_file(inode_id, 0, size as u32);
        Ok(main_fork.size != size || read_fork(main_fork.inode_id)? != read_fork(entry.inode_id)?)
    }
}
