//! Finds the unlogged relations that an earlier release has stored. Each has an init fork, and a recovery
//! replaces the relation's data with a copy of that file.

use bytes::{Buf, Bytes};

use crate::{FileError, FileResult, InodeId, Transaction, postgres::CONTROL_UNLOGGED_LSN_OFFSET};

const DATABASES_DIRECTORY: &[u8] = b"base";
const INIT_FORK_SUFFIX: &[u8] = b"_init";

impl Transaction<'_> {
    /// Returns the directory of each database.
    pub fn list_databases(&self) -> FileResult<Vec<InodeId>> {
        let parent = self.find_file(InodeId::ROOT, DATABASES_DIRECTORY)?;
        let entries = self.list_all_entries(parent.ok_or(FileError::NotFound)?.inode_id)?;
        Ok(entries.into_iter().filter(|it| it.is_directory).map(|it| it.inode_id).collect())
    }

    /// Returns the names of the init forks in the directory `database`.
    pub fn list_init_forks(&self, database: InodeId) -> FileResult<Vec<Bytes>> {
        let names = self.list_all_entries(database)?.into_iter().map(|entry| entry.name);
        Ok(names.filter(|name| name.ends_with(INIT_FORK_SUFFIX)).collect())
    }

    /// Returns `unloggedLSN` of `pg_control`. After a clean shutdown, it exceeds the page LSNs of all unlogged
    /// GiST indexes, which come from that counter instead of the WAL.
    pub fn read_unlogged_lsn(&self) -> FileResult<u64> {
        let (_, page) = self.read_control_file()?.ok_or(FileError::NotFound)?;
        Ok((&page[CONTROL_UNLOGGED_LSN_OFFSET..]).get_u64_le())
    }
}
